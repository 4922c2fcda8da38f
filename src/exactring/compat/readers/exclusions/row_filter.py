"""Which rows of a chunk the exclusions by value of one `prepare` select together."""

import contextlib
import functools
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Sequence
from dataclasses import replace

import msgspec
import numpy as np
import pyarrow as pa

from exactring.compat.readers.exclusions.carried_exclusions import (
    StoredMatcher,
    digest_tokens,
    match_valid_cells,
)
from exactring.compat.readers.exclusions.cell_readings import (
    ReadingMatcher,
    list_long_ends,
    list_value_readings,
    record_rounded_cells,
    record_selection,
)
from exactring.compat.readers.exclusions.day_readings import record_days
from exactring.compat.readers.exclusions.key_variants import VariantMatcher
from exactring.compat.readers.exclusions.legacy_dates import ReleasedDateMatcher
from exactring.compat.readers.exclusions.matchers import build_matcher
from exactring.compat.readers.exclusions.option_values import build_value_column, list_filter_texts
from exactring.compat.readers.exclusions.range_variants import build_range_variant_matchers
from exactring.compat.readers.version_rules import (
    get_frozen_notation,
)
from exactring.datasets.manifest import ValueRules
from exactring.datasets.stored_exclusions import (
    VARIANT_KINDS,
    StoredExclusion,
    extend_exclusions,
    subtract_items,
)
from exactring.datasets.stored_notation import CellReading
from exactring.ingest.options import ColumnFilter, normalize_name
from exactring.ingest.sources.chunk import CellError, Chunk, Column, Mask, convert_to_mask
from exactring.ingest.values.keys import find_hidden_keys, list_global_codes
from exactring.ingest.values.notation import FixedNotation, Notation
from exactring.ingest.values.text import build_text_array


class RowFilter:
    """The result does not depend on the order of the exclusions. Thread-safe.

    notations has that of each of filters. carried are the exclusions of an earlier dataset.
    key_names are the normalized names of the --key columns.
    """

    STATE_FIELDS = "_filter_matchers", "_variant_matchers", "_range_variants", "_names_with_codes"

    def __init__(
        self,
        filters: Sequence[ColumnFilter],
        notations: Sequence[FixedNotation | None],
        carried: Sequence[StoredExclusion],
        rules: ValueRules,
        reader_version: int,
        key_names: Collection[str],
    ) -> None:
        self._key_names = key_names
        self._names_with_codes: set[str] = set()  # in which a range skipped a --missing-value
        self._carried, self._rules = carried, rules
        pairs = zip(filters, notations, strict=True)
        self._filter_matchers = [build_matcher(item, rules, notation) for item, notation in pairs]
        self._filter_names = [normalize_name(item.column) for item in filters]
        # By column name and by whether they are of the ends of ranges.
        self._given_readings = readings = defaultdict[tuple[str, bool], set[CellReading]](set)
        for name, item, notation in zip(self._filter_names, filters, notations, strict=True):
            if notation is not None:
                values = build_value_column(item.column, list_filter_texts(item), rules, notation)
                readings[name, item.values is None] |= list_value_readings(values)
        functions = [
            (
                name,
                matcher.match_rows,
                item.values is None,
                False,
                matcher.list_items() if item.values is None else [],
            )
            for name, item, matcher in zip(
                self._filter_names, filters, self._filter_matchers, strict=True
            )
        ]
        released = (
            msgspec.structs.replace(i, kind="text") for i in carried if i.kind == "released"
        )
        exact_items = subtract_items(carried, released)
        functions += [
            (
                item.column,
                StoredMatcher(item).match_rows,
                item.kind == "range",
                item.kind == "text",
                [item],
            )
            for item in exact_items
            if item.kind not in VARIANT_KINDS
        ]
        # With its column's name, and whether it is a range.
        self._matchers: list[tuple[str, Callable[[Column], Mask], bool]] = [
            (
                name,
                ReadingMatcher(
                    match, readings[name, is_range], is_range, has_digests, list_long_ends(items)
                ).match_rows,
                is_range,
            )
            for name, match, is_range, has_digests, items in functions
        ]
        names = {item.column for item in carried if item.kind == "text"}
        names |= {name for name in {*self._filter_names} if len(self.list_keys(name)) > 0}
        self._variant_matchers = [
            VariantMatcher(name, self.list_keys(name), carried, reader_version > 3)
            for name in sorted(names)
        ]
        by_name = {matcher.name: matcher for matcher in self._variant_matchers}
        for stored in subtract_items(carried, exact_items) if exact_items != (*carried,) else ():
            name, match = stored.column, StoredMatcher(stored).match_rows
            match = ReadingMatcher(match, readings[name, False], False, True).match_rows
            match_released = functools.partial(by_name[name].match_released_keys, match)
            self._matchers.append((name, match_released, False))
        self._matchers += [
            (item.column, ReleasedDateMatcher(item, carried).match_rows, False)
            for item in carried
            if item.kind == "released"
        ]
        self._given_ranges = [
            (item, matcher)
            for column_filter, matcher in zip(filters, self._filter_matchers, strict=True)
            if column_filter.values is None
            for item in matcher.list_items()
        ]
        ranges = [*carried, *(item for item, _ in self._given_ranges)]
        self._range_counts = Counter(item for item in ranges if item.kind == "range")
        self._range_variants = build_range_variant_matchers(ranges, carried, rules)

    def record_readings(self, notation: Notation) -> None:
        """Record how the values of filters were read, also of those that select no cell."""
        for (name, is_range), readings in self._given_readings.items():
            record_selection(notation, name, readings, is_range)

    def list_keys(self, name: str) -> pa.Array:
        """Return the keys that filters name in this column."""
        pairs = zip(self._filter_names, self._filter_matchers, strict=True)
        parts = [matcher.text_keys for other, matcher in pairs if other == name]
        return pa.concat_arrays([build_text_array([]), *parts])

    def list_items(self) -> tuple[StoredExclusion, ...]:
        """Return all exclusions in the form that carries over."""
        added = [item for matcher in self._filter_matchers for item in matcher.list_items()]
        added += [
            digest_tokens(matcher.name, "distinct", build_text_array(matcher.distinct_keys))
            for matcher in self._variant_matchers
            if matcher.distinct_keys
        ]
        added += [item for matcher in self._range_variants for item in matcher.list_items()]
        return extend_exclusions(self._carried, added)

    def match_rows(self, chunk: Chunk, is_excluded: Mask, checks_cells: bool) -> Mask:
        """Return is_excluded with the rows that an exclusion selects.

        If checks_cells is true, a cell that an exclusion cannot compare raises CellError, unless
        another exclusion selects its row.
        """
        get_column = _cache_columns(chunk, self._rules, chunk.notation.get_selection_notation())
        match_counts, is_exact = (
            is_excluded.astype(np.int32),
            get_frozen_notation(chunk.notation).reader_version > 3,
        )
        # The rows in which no variant is sought, by column. Reader version 3 had one mask for all.
        has_value = defaultdict[str, Mask]((is_excluded & (not is_exact)).copy)
        unchecked: list[tuple[str, Callable[[Column], Mask], Mask, Mask]] = []
        for name, match_cells, is_range in self._matchers:
            is_match, is_invalid = match_valid_cells(get_column(name), match_cells)
            match_counts += is_match
            has_value[name if is_exact else ""] |= is_match & (not is_range)
            if is_range or is_invalid.any():
                is_code = is_invalid & (is_exact and is_range and name not in self._key_names)
                if is_code.any():  # only in a --key column does a range refuse a missing value
                    keys = find_hidden_keys(get_column(name), list_global_codes(self._rules, name))
                    is_code &= convert_to_mask(keys.is_valid())
                unchecked.append((name, match_cells, is_match, is_code))
        for name in {name for name, _, _ in self._matchers} if is_exact and checks_cells else ():
            record_days(get_column(name))
        for variants in (
            self._variant_matchers if get_frozen_notation(chunk.notation).reader_version > 2 else ()
        ):
            rows = np.flatnonzero(~has_value[variants.name if is_exact else ""])
            column = get_column(variants.name).take_rows(rows)
            match_counts[rows] += match_valid_cells(column, variants.match_rows)[0]
        is_selected = match_counts > 0
        for spellings in self._range_variants if is_exact else ():
            match_counts += spellings.match_rows(get_column(spellings.name), is_selected)
        is_excluded = match_counts > 0
        for name, match_cells, is_match, is_code in unchecked if checks_cells else ():
            if (is_code & (match_counts == 0)).any():
                self._names_with_codes.add(name)
            if len(rows := np.flatnonzero((match_counts == is_match) & ~is_code)) > 0:
                is_excluded[rows] |= match_cells(get_column(name).take_rows(rows))
        for spellings in self._range_variants if is_exact and checks_cells else ():
            # A range may be both carried and given.
            own_count = self._range_counts[spellings.item]
            if len(rows := np.flatnonzero(match_counts == own_count)) > 0:
                spellings.check_selected_cells(get_column(spellings.name).take_rows(rows))
        for variants in self._variant_matchers if checks_cells else ():
            if len(rows := np.flatnonzero(~is_excluded)) > 0:
                variants.check_included_cells(get_column(variants.name).take_rows(rows))
        for name in {
            item[0] for item in self._matchers if not item[2] and is_exact and checks_cells
        }:
            with contextlib.suppress(CellError):  # an excluded row may have an invalid cell
                record_rounded_cells(get_column(name), ~is_excluded)
        return is_excluded

    def list_functions(self) -> dict[tuple[str, int], Callable[[Column], Mask]]:
        """Return what matches each exclusion, by column name and index. Variants come last."""
        functions = {(item[0], i): item[1] for i, item in enumerate(self._matchers)}
        for index, item in enumerate(self._range_variants, len(functions)):
            functions[item.name, index] = item.match_rows
        return functions | {(item.name, -1): item.match_rows for item in self._variant_matchers}

    def describe_misses(self) -> list[str]:
        """Describe the values and ranges without a matching record, and the variants of keys."""
        by_name = {matcher.name: matcher for matcher in self._variant_matchers}
        for name, matcher in zip(self._filter_names, self._filter_matchers, strict=True):
            if len(matcher.text_keys) > 0:
                matcher.add_matches(by_name[name].match_found_keys(matcher.text_keys))
        matched_ranges = {x.item for x in self._range_variants if x.has_excluded_variants()}
        for item, matcher in self._given_ranges:
            if item in matched_ranges:
                matcher.add_matches(np.ones(1, np.bool_))
        messages = [item.describe_misses() for item in self._filter_matchers]
        messages += [text for item in self._range_variants for text in item.describe_variants()]
        messages += [text for item in self._variant_matchers for text in item.describe_variants()]
        messages += [
            f"an excluded range on column {name!r} covers a --missing-value of all columns. Those "
            "cells are missing, so their records stay; if it is a key there, exclude it as a value"
            for name in sorted(self._names_with_codes)
        ]
        return list(filter(None, messages))


def match_in_any_notation(
    chunk: Chunk, rules: ValueRules, filters: Sequence[RowFilter], notations: Sequence[Notation]
) -> tuple[Mask, dict[str, Mask]]:
    """Return the rows that one exclusion selects in each of notations.

    Also return, by column, the rows whose cell only some of notations can read, and all of those
    select. filters has the same exclusions, with their values read in each of notations.
    """
    getters = [_cache_columns(chunk, rules, notation) for notation in notations]
    tables = [item.list_functions() for item in filters]
    is_excluded = np.zeros(chunk.row_count, np.bool_)
    dependent: dict[str, Mask] = {}
    for key in (key for key in tables[0] if all(key in table for table in tables)):
        rows = np.flatnonzero(~is_excluded)
        results = [
            match_valid_cells(get_column(key[0]).take_rows(rows), table[key])
            for get_column, table in zip(getters, tables, strict=True)
        ]
        is_match, is_invalid = np.array(results).transpose(1, 0, 2)
        is_excluded[rows] = is_match.all(axis=0)
        is_dependent = dependent.setdefault(key[0], np.zeros_like(is_excluded))
        is_dependent[rows] |= is_match.any(axis=0) & (is_match | is_invalid).all(axis=0)
    return is_excluded, {name: mask & ~is_excluded for name, mask in dependent.items()}


def _cache_columns(chunk: Chunk, rules: ValueRules, notation: Notation) -> Callable[[str], Column]:
    chunk = replace(chunk, notation=notation)
    return functools.cache(lambda name: chunk.get_column(name, rules))
