"""The exclusions of options and jobs: which rows each selects, and what carries over."""

import itertools
import math
from dataclasses import replace
from typing import Protocol

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.compat.readers.exclusions.carried_exclusions import (
    append_fractions,
    digest_filters,
    digest_keys,
    digest_tokens,
    digest_values,
    encode_date_tokens,
    format_date_tokens,
    match_missing,
    match_valid_cells,
    subtract_exclusions,
)
from exactring.compat.readers.exclusions.filters import (
    RowMatcher,
    classify_values,
    describe_misses,
    parse_date_values,
)
from exactring.compat.readers.exclusions.legacy_items import has_distinct_float
from exactring.compat.readers.exclusions.option_values import (
    build_value_column,
    list_filter_texts,
    read_date,
    remove_shared_periods,
)
from exactring.compat.readers.exclusions.ranges import ValueRange
from exactring.datasets.manifest import RESERVED_CATEGORY_COUNT, ValueRules
from exactring.datasets.stored_exclusions import StoredExclusion, StoredExclusions, subtract_items
from exactring.ingest.fit.vocabularies.vocabulary import Vocabularies
from exactring.ingest.options import ColumnFilter, normalize_name
from exactring.ingest.sources.arrow_types import SECONDS_PER_DAY
from exactring.ingest.sources.chunk import Column, Mask, convert_to_mask
from exactring.ingest.values.dates import count_period_days, list_date_formats
from exactring.ingest.values.keys import (
    FRACTION_PATTERN,
    encode_keys,
    encode_named_keys,
    parse_format_fractions,
    parse_second_fractions,
)
from exactring.ingest.values.notation import FixedNotation
from exactring.ingest.values.numbers import match_pattern
from exactring.ingest.values.text import build_text_array

_ZERO_DATE = "^0000-00-00"  # a database's placeholder, which is compared as text


class FilterMatcher(Protocol):
    """Says which rows match a ColumnFilter, and remembers which values did. Thread-safe."""

    text_keys: pa.Array  # the keys whose variants are excluded too

    def match_rows(self, column: Column) -> Mask:
        """Raises CellError for a cell that cannot be compared."""

    def add_matches(self, is_matched: Mask) -> None:
        """Count these of text_keys as matched, because another spelling of theirs was."""

    def describe_misses(self) -> str | None:
        """Return which of the filter's values matched nothing, or None if all did."""

    def list_items(self) -> list[StoredExclusion]:
        """Return the form in which the exclusion carries over."""

    def subtract_stored(self, stored: StoredExclusions) -> ColumnFilter | None:
        """Return the filter without the values that stored excludes, or None if none is left."""


def build_matcher(
    column_filter: ColumnFilter,
    rules: ValueRules,
    notation: FixedNotation | None,
    is_job: bool = False,
) -> FilterMatcher:
    """notation is that of the filter's texts. None repeats reader versions 1 to 3.

    `prepare` then stores no second forms: it keeps their records, which `rebuild` would refuse.
    """
    if notation is None:
        return _ReleasedMatcher(column_filter, rules, stores_second_forms=is_job)
    if not notation.has_shared_periods:  # so 2023-05 is a month
        rules = remove_shared_periods(rules)
    if column_filter.values is None:
        bounds = ValueRange(column_filter, rules, notation)
        if bounds.kind != "text" or not bounds.minimum or bounds.minimum != bounds.maximum:
            return _RangeMatcher(column_filter, rules, bounds)
        # It carries over as a value, so it has the variants of one from the start.
        column_filter = ColumnFilter(column=column_filter.column, values=[bounds.minimum])
    return _ValueMatcher(column_filter, rules, notation)


class _ReleasedMatcher(RowMatcher):
    def __init__(
        self, column_filter: ColumnFilter, rules: ValueRules, stores_second_forms: bool
    ) -> None:
        super().__init__(column_filter, rules)
        self._rules, self._stores_second_forms = rules, stores_second_forms

    def list_items(self) -> list[StoredExclusion]:
        return digest_filters([self._filter], self._rules, self._stores_second_forms)

    def subtract_stored(self, stored: StoredExclusions) -> ColumnFilter | None:
        return subtract_exclusions(self._filter, stored, self._rules)


class _ValueMatcher:
    """Each value is read alone, so the other values of a list do not change what it selects."""

    STATE_FIELDS = "_has_matched", "_is_matched"

    def __init__(
        self, column_filter: ColumnFilter, rules: ValueRules, notation: FixedNotation
    ) -> None:
        self._filter, self._name = column_filter, normalize_name(column_filter.column)
        texts = dict.fromkeys(list_filter_texts(column_filter))
        self._matches_missing, self._values = "" in texts, list(filter(None, texts))
        column = build_value_column(column_filter.column, self._values, rules, notation)
        encoded = encode_keys(column)
        keys, spellings = (a.take(encoded.codes) for a in (encoded.get_keys(), encoded.texts))
        is_iso_date = match_pattern(column.cells, r"^\d{4}-\d\d-\d\d(?:[ T].+)?$")
        is_iso_date = is_iso_date & ~match_pattern(column.cells, _ZERO_DATE)
        self._read_dates(column, is_iso_date, notation)
        self._date_table = Vocabularies([pc.unique(self._dates)])
        # 01/02/2020 is another day in a file with the other order, so its text is no key.
        has_key = convert_to_mask(keys.is_valid()).copy()
        has_key[self._date_indices] = is_iso_date[self._date_indices] & (notation.kind != "date")
        self._key_indices = np.flatnonzero(has_key)  # into _values, as is _date_indices
        self._keys, self._spellings = keys.filter(has_key), spellings.filter(has_key)
        distinct = pc.dictionary_encode(self._keys)
        self._table, self._key_codes = Vocabularies([distinct.dictionary]), distinct.indices
        is_respelled = convert_to_mask(pc.not_equal(self._keys, self._spellings))
        self.text_keys = pa.concat_arrays([self._keys, self._spellings.filter(is_respelled)])
        codes = np.asarray(self._key_codes)
        self._text_key_codes = np.concatenate([codes, codes[is_respelled]])
        self._key_count, self._has_matched = len(distinct.dictionary), False
        self._is_matched = np.zeros(self._key_count + len(self._dates), np.bool_)

    def match_rows(self, column: Column) -> Mask:
        is_match = np.zeros(len(column.cells), np.bool_)
        if self._matches_missing:
            is_match |= match_missing(column)
        if self._key_count > 0:
            *spellings, codes = encode_named_keys(column)
            for keys in (item for item in spellings if item.null_count < len(item)):
                indices = self._table.find_categories(keys.fill_null("")) - RESERVED_CATEGORY_COUNT
                self._is_matched[indices[indices >= 0]] = True
                is_match |= (indices >= 0)[codes]
        if len(self._dates) > 0:
            is_match |= self._match_dates(column, is_match)
        if is_match.any():
            self._has_matched = True
        return is_match

    def add_matches(self, is_matched: Mask) -> None:
        self._is_matched[self._text_key_codes[is_matched]] = True
        self._has_matched |= bool(is_matched.any())

    def describe_misses(self) -> str | None:
        is_missed = np.ones(len(self._values), np.bool_)
        is_missed[self._key_indices[self._is_matched[self._key_codes]]] = False
        is_missed[self._date_indices[self._is_matched[self._key_count :]]] = False
        return describe_misses(self._filter.column, self._values, is_missed, self._has_matched)

    def list_items(self) -> list[StoredExclusion]:
        items = [StoredExclusion(column=self._name, kind="missing")] * self._matches_missing
        if len(self._dates) > 0:
            items.append(digest_tokens(self._name, "date", self._dates))
        return items + digest_keys(self._name, self._keys, self._spellings)

    def subtract_stored(self, stored: StoredExclusions) -> ColumnFilter | None:
        digests = {i.kind: i.digest_array for i in stored.items if i.column == self._name}
        is_left = np.ones(len(self._values), np.bool_)
        if "date" in digests:
            own = digest_tokens(self._name, "date", self._dates).digest_array
            is_left[self._date_indices] = False
            is_left[self._date_indices[~np.isin(own, digests["date"])]] = True
        if "text" in digests:
            for keys in (self._keys, self._spellings):
                own = digest_tokens(self._name, "text", keys).digest_array
                is_left[self._key_indices[np.isin(own, digests["text"])]] = False
        if "number" in digests:  # of reader versions 1 to 3
            is_number = np.array(list(map(has_distinct_float, self._keys.to_pylist())), np.bool_)
            if numbers := self._keys.filter(is_number).to_pylist():
                own = digest_values(self._name, "number", numbers).digest_array
                is_stored = np.isin(own, digests["number"]).reshape(-1, len(numbers)).all(axis=0)
                is_left[self._key_indices[is_number][is_stored]] = False
        is_missing_left = self._matches_missing and "missing" not in digests
        if is_left.all() and is_missing_left == self._matches_missing:
            return self._filter
        values = [*itertools.compress(self._values, is_left), *[""] * is_missing_left]
        return ColumnFilter(column=self._filter.column, values=values) if values else None

    def _read_dates(self, column: Column, is_iso_date: Mask, notation: FixedNotation) -> None:
        """A date stands for its whole day, and a period for each of its days.

        Outside a column of dates only ISO dates count, because S12020 may be an identifier.
        """
        targets: list[tuple[int, float, bool]] = []
        formats = list_date_formats(column.rules, column.name)
        for index in np.flatnonzero(is_iso_date | (notation.kind == "date")).tolist():
            text = column.cells[index].as_py()
            start = read_date(column.spelling, text, column.rules, notation.date_order)
            if math.isnan(start):
                if is_iso_date[index] and notation.kind != "text":
                    parse_date_values([text])  # raises InputError
            elif ":" in text or start % SECONDS_PER_DAY:
                targets.append((index, start, False))
            else:
                days = range(count_period_days(text, start, formats))
                targets += [(index, start + day * SECONDS_PER_DAY, True) for day in days]
        indices, seconds, is_day = np.array(targets, np.float64).reshape(-1, 3).T.copy()
        self._date_indices = indices.astype(np.int64)
        tokens = format_date_tokens(seconds, is_day.astype(np.bool_))
        dates = replace(column, cells=column.cells.take(self._date_indices))
        instants = append_fractions(tokens, parse_second_fractions(dates))
        has_fraction = match_pattern(dates.cells, FRACTION_PATTERN)
        has_fraction = has_fraction | convert_to_mask(parse_format_fractions(dates).is_valid())
        self._dates = pc.if_else(has_fraction, instants, tokens)

    def _match_dates(self, column: Column, is_selected: Mask) -> Mask:
        """A cell that another value selects, as is_selected says, need not be a date."""
        is_match, is_invalid = match_valid_cells(column, self._match_date_tokens)
        if (is_invalid & ~is_selected).any():
            cells = pc.if_else(is_invalid & is_selected, None, column.cells)
            return self._match_date_tokens(replace(column, cells=cells))  # raises CellError
        return is_match

    def _match_date_tokens(self, column: Column) -> Mask:
        is_match = np.zeros(len(column.cells), np.bool_)
        for tokens, codes in encode_date_tokens(column):
            is_found = self._date_table.find_categories(tokens) >= RESERVED_CATEGORY_COUNT
            if is_found.any():
                is_match |= is_found[codes]
                is_matched = convert_to_mask(pc.is_in(self._dates, tokens.filter(is_found)))
                self._is_matched[self._key_count :][is_matched] = True
        return is_match


class _RangeMatcher:
    STATE_FIELDS = ("_has_matched",)

    def __init__(self, column_filter: ColumnFilter, rules: ValueRules, bounds: ValueRange) -> None:
        self._filter, self._rules, self._has_matched = column_filter, rules, False
        self._range = bounds
        self._point = self._build_point_matcher()
        self.text_keys = build_text_array([])

    def match_rows(self, column: Column) -> Mask:
        is_match = self._range.match_rows(column)
        if self._point:  # which also names a --missing-value
            is_match |= self._point.match_rows(column)
        self.add_matches(is_match)
        return is_match

    def add_matches(self, is_matched: Mask) -> None:
        if is_matched.any():
            self._has_matched = True

    def describe_misses(self) -> str | None:
        return describe_misses(self._filter.column, [], np.zeros(0, np.bool_), self._has_matched)

    def list_items(self) -> list[StoredExclusion]:
        if point := self._point:
            return point.list_items()
        minimum, maximum = self._range.minimum, self._range.maximum
        name = normalize_name(self._filter.column)
        return [StoredExclusion(column=name, kind="range", minimum=minimum, maximum=maximum)]

    def subtract_stored(self, stored: StoredExclusions) -> ColumnFilter | None:
        if point := self._point:
            return None if point.subtract_stored(stored) is None else self._filter
        return self._filter if subtract_items(self.list_items(), stored.items) else None

    def _build_point_matcher(self) -> _ValueMatcher | None:
        """A range of one value may be an erasure request, so it is hashed like that value."""
        name, bounds = normalize_name(self._filter.column), self._range
        minimum, maximum = bounds.minimum, bounds.maximum
        is_period = bounds.kind == "date" != classify_values([minimum or ""])
        if minimum and minimum == maximum and not is_period:
            point = ColumnFilter(column=name, values=[minimum])
            return _ValueMatcher(point, self._rules, FixedNotation(bounds.kind))
        return None
