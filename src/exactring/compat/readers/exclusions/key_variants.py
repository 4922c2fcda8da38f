"""Variants of excluded keys: other spellings with the same folded form (journal/weekly.md).

A variant is excluded too, unless it is a distinct key: one file had both spellings when the
exclusion was given, or --lift-exclusion named it. Reader versions 1 to 3 did not record that for
fractions like 1,2 and 1.2, so for their exclusions a later file with both spellings counts too.
"""

import functools
import heapq
import itertools
import operator
import threading
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import replace
from typing import TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.compat.readers.exclusions.carried_exclusions import (
    StoredMatcher,
    hash_column_keys,
    match_valid_cells,
    parse_valid_dates,
)
from exactring.compat.readers.exclusions.legacy_layouts import match_released_layouts
from exactring.compat.readers.exclusions.local_days import remove_midnight_offsets
from exactring.compat.readers.exclusions.packed_days import refuse_packed_days
from exactring.compat.readers.exclusions.unreadable_dates import refuse_unreadable_dates
from exactring.compat.readers.version_rules import (
    get_frozen_notation,
)
from exactring.datasets.manifest import RESERVED_CATEGORY_COUNT
from exactring.datasets.stored_exclusions import StoredExclusion
from exactring.datasets.stored_notation import CellReading
from exactring.ingest.fit.vocabularies.vocabulary import Vocabularies
from exactring.ingest.keys.key_folding import (
    fold_keys,
    list_cell_forms,
    list_flag_forms,
    list_folded_forms,
)
from exactring.ingest.sources.arrow_types import has_text_type
from exactring.ingest.sources.chunk import Column, Mask, convert_to_mask
from exactring.ingest.values.dates import has_date_format, list_date_formats
from exactring.ingest.values.keys import CellKeys, encode_keys, encode_named_keys
from exactring.ingest.values.numbers import match_pattern
from exactring.ingest.values.text import (
    SPACES,
    build_text_array,
)
from exactring.job.arrays import Int32Array, Int64Array

MAX_LISTED_COUNT = 5
_T = TypeVar("_T")
_FRACTION = r"^-?\d+[.,]\d+$"
_NUMERIC_DATE = r"^(?:\d{4}[-./]\d\d[-./]\d\d|\d\d?[-./]\d\d?[-./]\d{4})(?:$|[ T])"
_GROUPED = r"^-?[1-9]\d{0,2},\d{3}$"
_GROUPED_READING = CellReading(shape="grouped")  # 1,500 is folded as it is written
_FLAG_WORDS = frozenset({*"01tfyn", "true", "false", "yes", "no"})


class VariantSearch:
    """Finds the variants of the keys of index among canonical keys. Thread-safe."""

    def __init__(self, index: "FoldedIndex") -> None:
        self._index, self._has_second_forms = index, index.has_second_forms
        self._has_exact_key = np.zeros(index.group_count, np.bool_)
        self._variants: set[tuple[str, int]] = set()  # with a group of each

    def add_keys(self, keys: pa.Array) -> None:
        self._add_forms(keys, *list_cell_forms(keys, self._has_second_forms))

    def _add_forms(self, keys: pa.Array, folded: pa.Array, rows: Int64Array) -> None:
        groups = self._index.find_groups(folded)
        if (groups >= 0).any():
            keys, groups = keys.take(rows[groups >= 0]), groups[groups >= 0]
            is_exact = self._index.match_keys(keys)
            self._has_exact_key[groups[is_exact]] = True
            variants = keys.filter(~is_exact).to_pylist()
            self._variants.update(zip(variants, groups[~is_exact].tolist(), strict=True))

    def add_cells(self, column: Column, encoded: CellKeys) -> None:
        """Like add_keys, with the spellings of numbers and dates, and with T and F as flags."""
        keys = encoded.get_keys().drop_null()
        spellings = encoded.texts.filter(encoded.numbers.is_valid()).drop_null()
        spellings = pa.concat_arrays([keys, spellings])
        folded, rows = list_cell_forms(spellings, self._has_second_forms, len(keys))
        self._add_forms(spellings, folded, rows)
        if self._has_second_forms:
            flags, flag_rows = list_flag_forms(folded)
            # If both T and 1 are excluded, a spelling of one says nothing about the other.
            has_no_group = self._index.find_groups(folded.take(flag_rows)) < 0
            self._add_forms(spellings, flags.filter(has_no_group), rows[flag_rows[has_no_group]])
            self._add_forms(encoded.get_keys(), *_list_packed_dates(column, encoded))

    def list_variants(self, is_distinct: bool) -> list[str]:
        """Return those beside their excluded key if is_distinct is true, and else the others."""
        has_key = self._has_exact_key
        distinct = {key for key, group in self._variants if has_key[group]}
        return sorted(distinct if is_distinct else {key for key, _ in self._variants} - distinct)


class FoldedIndex:
    """Canonical keys, in groups of one folded form."""

    def __init__(self, keys: pa.Array, has_second_forms: bool) -> None:
        self._keys, self.has_second_forms = keys, has_second_forms
        folded = pc.unique(list_folded_forms(keys, has_second_forms)[0])
        self._groups, self.group_count = Vocabularies([folded]), len(folded)

    @functools.cached_property
    def _key_table(self) -> Vocabularies:
        return Vocabularies([self._keys])

    def find_groups(self, folded_keys: pa.Array) -> Int32Array:
        """Return the index of each one's group, or a negative number."""
        return self._groups.find_categories(folded_keys) - RESERVED_CATEGORY_COUNT

    def match_keys(self, keys: pa.Array) -> Mask:
        return self._key_table.find_categories(keys) >= RESERVED_CATEGORY_COUNT


class VariantMatcher:
    """Says which rows of the column name have a variant of an excluded key. Thread-safe.

    keys are those of this command's options, and carried has the exclusions of --preprocessing.
    """

    STATE_FIELDS = "_is_group_matched", "_examples", "distinct_keys"

    def __init__(
        self, name: str, keys: pa.Array, carried: Iterable[StoredExclusion], has_second_forms: bool
    ) -> None:
        self.name, self._index = name, FoldedIndex(keys, has_second_forms)
        digests = {item.kind: item.digests for item in carried if item.column == name}
        self._has_folded_digests = "folded" in digests
        self._carried = _build_matcher(name, digests.get("text", b"") + digests.get("folded", b""))
        self._key_digests = digests.get("text", b"")
        self._distinct = _build_matcher(name, digests.get("distinct", b""))
        self._is_group_matched = np.zeros(self._index.group_count, np.bool_)
        self._examples: list[str] = []
        self.distinct_keys: set[str] = set()  # that were found beside one of keys
        self._search_result: pa.Array | None = None
        self._distinct_fractions: pa.Array | None = None
        self._released_digests = digests.get("released", b"")
        self._released_distinct_keys: pa.Array | None = None
        self._has_only_flags: bool | None = None
        self._lock = threading.Lock()

    def match_rows(self, column: Column) -> Mask:
        """column must lack the rows that have an excluded key itself."""
        encoded = _encode_variant_keys(column)
        keys, texts = encoded.get_keys().fill_null(""), encoded.texts.fill_null("")
        # +7 is a variant of 007 by its number, and of +007 by its text.
        respelled = np.flatnonzero(convert_to_mask(pc.not_equal(keys, texts)))
        spellings = pa.concat_arrays([keys, texts.take(respelled)])
        folded, sources = list_cell_forms(spellings, self._index.has_second_forms, len(keys))
        if self._index.has_second_forms:
            flags, flag_rows = self._list_flag_forms(column, folded)
            dates, date_rows = _list_packed_dates(column, encoded)
            folded, sources = (
                pa.concat_arrays([folded, flags, dates]),
                np.concatenate([sources, sources[flag_rows], date_rows]),
            )
        owners = np.append(np.arange(len(keys)), respelled)[sources]
        groups = self._index.find_groups(folded)
        is_carried = np.zeros(len(keys), np.bool_)
        is_carried[owners[self._match_carried(spellings.take(sources), folded)]] = True
        if self._index.has_second_forms and not column.notation.applies_mark_to_keys:
            if self._released_digests:
                match_forms = functools.partial(self._match_digests, self._carried)
                is_carried |= match_released_layouts(keys, match_forms)
            for items in (keys, texts):
                is_carried[is_carried] = ~self._keep_distinct_fractions(
                    column, items.filter(is_carried)
                )
            is_carried[is_carried] = ~self._keep_released_keys(column, keys.filter(is_carried))
        rows = np.union1d(np.flatnonzero(is_carried), owners[groups >= 0])  # of keys
        for items in (keys, texts):
            rows = rows[~self._match_digests(self._distinct, items.take(rows))]
        if len(new_rows := rows[~is_carried[rows]]) > 0:
            is_distinct = pc.is_in(keys.take(new_rows), self._search_distinct_keys(column))
            distinct_rows = new_rows[convert_to_mask(is_distinct)]
            self.distinct_keys.update(keys.take(distinct_rows).to_pylist())
            rows = np.setdiff1d(rows, distinct_rows)
        if self._index.has_second_forms and match_pattern(texts.take(rows), _GROUPED).any():
            get_frozen_notation(column.notation).record_selection(self.name, [_GROUPED_READING])
        self._is_group_matched[groups[np.isin(owners, rows) & (groups >= 0)]] = True
        with self._lock:
            examples = {*self._examples, *keys.take(rows).to_pylist()}
            self._examples = heapq.nsmallest(MAX_LISTED_COUNT + 1, examples)
        return np.isin(encoded.codes, rows)

    def check_included_cells(self, column: Column) -> None:
        """Raise CellError for a cell that may be a variant, although it cannot be compared."""
        if self._index.has_second_forms:
            refuse_unreadable_dates(column, self._match_forms)
            if column.notation.get_kind(self.name) != "date":
                refuse_packed_days(column, self._match_forms)

    def match_released_keys(self, match_cells: Callable[[Column], Mask], column: Column) -> Mask:
        """Return the rows of match_cells, except distinct keys that only equal one as a number.

        Reader versions 1 to 3 compared texts, so they kept 1,500 beside an excluded 1500.
        """
        is_match = match_cells(column).copy()
        if len(rows := np.flatnonzero(is_match)) > 0:
            texts, _, codes = encode_named_keys(column.take_rows(rows))
            texts = texts.fill_null("")
            is_kept = ~self._match_digests(self._carried_keys, texts)
            is_new = is_kept & ~self._match_digests(self._distinct, texts)
            is_kept[is_new] = self._keep_distinct_fractions(column, texts.filter(is_new))
            is_match[rows] = ~is_kept[codes]
        return is_match

    @functools.cached_property
    def _carried_keys(self) -> StoredMatcher | None:
        return _build_matcher(self.name, self._key_digests)

    def match_found_keys(self, keys: pa.Array) -> Mask:
        """Return which of the constructor's keys had a variant that was excluded."""
        folded, owners = list_folded_forms(keys, self._index.has_second_forms)
        is_matched = self._is_group_matched[self._index.find_groups(folded)]
        return np.isin(np.arange(len(keys)), owners[is_matched])

    def describe_variants(self) -> list[str]:
        messages = [describe_distinct_keys(self.name, self.distinct_keys)] * bool(
            self.distinct_keys
        )
        if self._examples:
            messages.append(
                f"{describe_keys(self.name, self._examples)}; those records are excluded too. "
                "With --preprocessing, --lift-exclusion COLUMN=VALUE keeps one that is another key"
            )
        return messages

    def _match_forms(self, forms: pa.Array) -> Mask:
        return (self._index.find_groups(forms) >= 0) | self._match_digests(self._carried, forms)

    def _match_carried(self, keys: pa.Array, folded: pa.Array) -> Mask:
        if self._has_folded_digests:
            return self._match_digests(self._carried, folded)
        is_match = convert_to_mask(pc.not_equal(keys, folded)).copy()  # the others matched as text
        is_match[is_match] = self._match_digests(self._carried, folded.filter(is_match))
        return is_match

    def _match_digests(self, matcher: StoredMatcher | None, keys: pa.Array) -> Mask:
        if matcher is None or len(keys) == 0:
            return np.zeros(len(keys), np.bool_)
        return matcher.match_hashes(hash_column_keys(self.name, keys))

    def _search_distinct_keys(self, column: Column) -> pa.Array:
        """Read the column of the whole input, at the first variant and only once."""
        with self._lock:
            if self._search_result is None:
                self._search_result = _list_distinct_keys(column, self._index)
            return self._search_result

    def _keep_distinct_fractions(self, column: Column, keys: pa.Array) -> Mask:
        """Return which of keys are distinct fractions, and add those to distinct_keys."""
        if not pc.match_substring_regex(keys, _FRACTION).true_count:
            return np.zeros(len(keys), np.bool_)
        with self._lock:
            if self._distinct_fractions is None:
                self._distinct_fractions = build_text_array(self._search_fractions(column))
            is_distinct = convert_to_mask(pc.is_in(keys, self._distinct_fractions))
            self.distinct_keys.update(keys.filter(is_distinct).to_pylist())
        return is_distinct

    def _keep_released_keys(self, column: Column, keys: pa.Array) -> Mask:
        """Like _keep_distinct_fractions, for the other forms that reader version 3 lacked."""
        if not self._released_digests or len(self._remove_released_variants(keys)) == 0:
            return np.zeros(len(keys), np.bool_)
        with self._lock:
            if self._released_distinct_keys is None:
                self._released_distinct_keys = self._search_beside_released_keys(column)
            is_distinct = convert_to_mask(pc.is_in(keys, self._released_distinct_keys))
            self.distinct_keys.update(keys.filter(is_distinct).to_pylist())
        return is_distinct

    def _remove_released_variants(self, keys: pa.Array) -> pa.Array:
        if len(keys) == 0:
            return keys
        return keys.filter(~self._match_digests(self._carried, fold_keys(keys)))

    def _search_beside_released_keys(self, column: Column) -> pa.Array:
        matcher, parts = _build_matcher(self.name, self._released_digests), [build_text_array([])]
        for _, encoded in read_keys(column, encode_named_keys):
            texts = encoded.texts.drop_null()
            parts.append(texts.filter(self._match_digests(matcher, texts)))
        index = FoldedIndex(pc.unique(pa.concat_arrays(parts)), has_second_forms=True)
        return self._remove_released_variants(_list_distinct_keys(column, index))

    def _search_fractions(self, column: Column) -> Iterator[str]:
        """Yield each fraction whose file has all the carried keys that it is a variant of.

        Those keys must have the other decimal mark.
        """
        for _, parts in itertools.groupby(
            read_keys(column, encode_named_keys), operator.itemgetter(0)
        ):
            exact_keys: set[str] = set()
            matched_forms = defaultdict[str, set[str]](set)
            for _, encoded in parts:
                keys = encoded.texts.drop_null()
                keys = keys.filter(pc.match_substring_regex(keys, _FRACTION))
                is_exact = self._match_digests(self._carried_keys, keys)
                exact_keys.update(keys.filter(is_exact).to_pylist())
                keys = keys.filter(~is_exact & ~self._match_digests(self._distinct, keys))
                if len(keys) > 0:
                    forms, rows = list_cell_forms(keys)
                    for index in np.flatnonzero(self._match_digests(self._carried, forms)):
                        matched_forms[keys[rows[index]].as_py()].add(forms[index].as_py())
            for key, items in matched_forms.items():
                if all(item in exact_keys and ("," in item) != ("," in key) for item in items):
                    yield key

    def _list_flag_forms(self, column: Column, folded: pa.Array) -> tuple[pa.Array, Int64Array]:
        """Return the results of list_flag_forms that are forms of an excluded key.

        T and F are also grades and sexes, so that needs a column with nothing but flags.
        """
        forms, rows = list_flag_forms(folded)
        if len(rows) == 0:
            return forms, rows
        is_match = self._match_forms(forms)
        with self._lock:
            if is_match.any() and self._has_only_flags is None:
                self._has_only_flags = _has_only_flags(column)
        is_match &= bool(self._has_only_flags)
        return forms.filter(is_match), rows[is_match]


def _list_distinct_keys(column: Column, index: FoldedIndex) -> pa.Array:
    """Return the variants that share an input file with their key of index."""
    keys, files = [], read_keys(column, lambda part: (part, _encode_variant_keys(part)))
    for _, parts in itertools.groupby(files, operator.itemgetter(0)):
        search = VariantSearch(index)
        for _, (part, encoded) in parts:
            search.add_cells(part, encoded)
        keys += search.list_variants(is_distinct=True)
    return build_text_array(keys)


def _encode_variant_keys(column: Column) -> CellKeys:
    """Like encode_named_keys, but 1,500 stays as it is written if its comma may group thousands.

    It may if no input has shown the mark of such keys, or if one of them was a variant before.
    """
    encoded, notation, name = encode_named_keys(column), column.notation, column.name
    is_amount = notation.get_feature_kind(name) == "number"
    if is_amount or not (notation.applies_mark_to_keys and has_text_type(column.cells)):
        return encoded
    rows = np.empty(len(encoded.texts), np.int64)
    rows[encoded.codes] = np.arange(len(encoded.codes))
    cells = pc.utf8_trim(column.cells.take(rows), SPACES).cast(pa.large_string())
    if not (is_grouped := match_pattern(cells, _GROUPED)).any():
        return encoded
    if _GROUPED_READING not in get_frozen_notation(notation).get_stored_readings(name):
        has_decimal_comma = notation.find_key_format(name, "1,234").decimal_mark == ","
        if not (
            has_decimal_comma and get_frozen_notation(notation).is_mark_inherited(name, "1,234")
        ):
            return encoded
        get_frozen_notation(notation).record_selection(name, [_GROUPED_READING])
    is_converted = is_grouped & convert_to_mask(pc.not_equal(cells, encoded.texts))
    texts = pc.if_else(is_converted, cells, encoded.texts)
    return CellKeys(texts, pc.if_else(is_converted, None, encoded.numbers), encoded.codes)


def _list_packed_dates(column: Column, encoded: CellKeys) -> tuple[pa.Array, Int64Array]:
    """Return the forms 20200315 and 202003 of each date, and the index in encoded of each."""
    is_date = convert_to_mask(encoded.texts.is_valid())
    if column.notation.get_kind(column.name) != "date":
        is_date = match_pattern(encoded.texts, _NUMERIC_DATE)
    if len(rows := np.flatnonzero(is_date[encoded.codes])) == 0:
        return build_text_array([]), rows
    cells = remove_midnight_offsets(column.take_rows(rows))
    seconds = np.full(len(is_date), np.nan)
    seconds[encoded.codes[rows]] = parse_valid_dates(cells)
    indices = np.flatnonzero(np.isfinite(seconds))
    days = pa.array(seconds[indices].astype("datetime64[s]").astype("datetime64[D]"))
    forms = pc.replace_substring(days.cast(pa.large_string()), "-", "")
    months = pc.utf8_slice_codeunits(forms, 0, 6)
    # With the pattern %d%m%y, the key 201012 is a day and not December 2010.
    formats = tuple(x for x in list_date_formats(column.rules, column.name) if x != "%Y%m")
    other_dates = [x for x in pc.unique(months).to_pylist() if has_date_format(x, formats)]
    is_month = ~convert_to_mask(pc.is_in(months, build_text_array(other_dates)))
    return pa.concat_arrays([forms, months.filter(is_month)]), np.append(indices, indices[is_month])


def _has_only_flags(column: Column) -> bool:
    """Return whether the column of the whole input is one of flags, and not of letter codes."""
    keys: set[str] = set()
    for _, encoded in read_keys(column, encode_keys):
        keys.update(encoded.texts.drop_null().to_pylist())
        if not _FLAG_WORDS.issuperset(map(str.lower, keys)):
            return False
    letters = {key.lower() for key in keys if len(key) == 1 and key.isalpha()}
    is_single_code = len(keys) == 1 == len(letters) and min(keys).isupper()
    return not is_single_code and (letters <= {"t", "f"} or letters <= {"y", "n"})


def read_keys(column: Column, encode_cells: Callable[[Column], _T]) -> Iterator[tuple[int, _T]]:
    """Yield the valid cells of the column in the whole input, in parts with their file's index."""
    results: list[_T] = []

    def add_cells(part: Column) -> Mask:
        results.append(encode_cells(part))
        return np.zeros(len(part.cells), np.bool_)

    for file_index, parts in enumerate(
        get_frozen_notation(column.notation).read_files(column.name)
    ):
        for cells in map(column.notation.normalize_cells, parts):
            match_valid_cells(replace(column, cells=cells), add_cells)
            if results:
                yield file_index, results.pop()


def _build_matcher(name: str, digests: bytes) -> StoredMatcher | None:
    item = StoredExclusion(column=name, kind="text", digests=digests)
    return StoredMatcher(item) if digests else None


def format_key_list(keys: Sequence[str] | set[str]) -> str:
    listed = ", ".join(map(repr, heapq.nsmallest(MAX_LISTED_COUNT, keys)))
    return listed + ", ..." * (len(keys) > MAX_LISTED_COUNT)


def describe_keys(column_name: str, variants: Sequence[str] | set[str]) -> str:
    return (
        f"column {column_name!r} has keys that differ from an excluded one only in their "
        f"spelling: {format_key_list(variants)}"
    )


def describe_distinct_keys(column_name: str, keys: Sequence[str] | set[str]) -> str:
    return (
        f"{describe_keys(column_name, keys)}. The excluded spelling occurs beside them, so they "
        "are other keys and stay; if they are not, exclude them too"
    )
