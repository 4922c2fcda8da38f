"""Which keys of one column its exclusions select."""

from dataclasses import replace
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow.compute as pc

from exactring.datasets.manifest import ColumnKind
from exactring.datasets.stored_exclusions import StoredExclusion
from exactring.datasets.stored_keys import StoredKeyColumn
from exactring.ingest.keys.canonical import ColumnKeys
from exactring.ingest.keys.digest_tables import (
    DigestTable,
    build_rows,
    contains_rows,
    digest_texts,
    find_rows,
)
from exactring.ingest.keys.forms import list_key_forms
from exactring.ingest.keys.ranges import describe_range, match_range
from exactring.ingest.sources.chunk import Mask
from exactring.job.arrays import Int64Array

VALUES, MISSING = "values", "missing"  # the names of the exclusions that are no range
_NO_INDICES: Int64Array = np.empty(0, np.int64)


class ColumnPlan(msgspec.Struct, frozen=True, kw_only=True):
    """One column's type and exclusions. "given" are those of this command or job."""

    stored: StoredKeyColumn  # its type is None while any cell fits
    kind: ColumnKind
    carried: DigestTable = DigestTable()
    given: DigestTable = DigestTable()
    carried_ranges: tuple[StoredExclusion, ...] = ()
    given_ranges: tuple[StoredExclusion, ...] = ()
    excludes_missing: bool = False
    distinct: DigestTable = DigestTable()  # the digests of the variants that are other keys
    new_distinct: DigestTable = DigestTable()  # those that this input has beside a given key
    has_distinct_variants: bool = True  # false if 007 can only be the number 7
    has_flag_letters: bool = False
    global_codes: tuple[str, ...] = ()
    given_sample: bytes = b""

    @property
    def name(self) -> str:
        return self.stored.name

    @property
    def ranges(self) -> tuple[StoredExclusion, ...]:
        return (*dict.fromkeys((*self.carried_ranges, *self.given_ranges)),)

    @property
    def compares_keys(self) -> bool:
        return bool(self.carried or self.given or self.ranges)


class Variants(NamedTuple):
    """The keys that a given exclusion selects only as variants."""

    key_indices: Int64Array
    rows: Int64Array  # of the given table; for a range, -1 - its index in ColumnPlan.ranges


class KeyMatches(NamedTuple):
    """Each mask has one item for each key."""

    selected: dict[str, Mask]  # by the name of the exclusion
    is_variant: Mask  # no exclusion has the selected key as it is written
    carried_rows: Int64Array  # of that table, one for each key that it selects
    given_rows: Int64Array  # as in Variants, of the keys that are no variants
    variants: Variants  # including those of ColumnPlan.new_distinct
    misordered: dict[str, Mask]  # see RangeMatch
    problems: list[tuple[Mask, str]]


def match_keys(column: ColumnPlan, keys: ColumnKeys) -> KeyMatches:
    matches = _match_in_utc(column, keys)
    if keys.local_days.null_count < len(keys.local_days):
        local = _match_in_utc(column, replace(keys, days=pc.coalesce(keys.local_days, keys.days)))
        matches.problems.append(
            (
                unite_masks(keys, matches.selected) != unite_masks(keys, local.selected),
                "which an excluded day covers either in UTC or in the cell's time zone, but not in "
                "both. Exclude a range whose ends have the offset, like "
                "2020-03-15T00:00+01:00..2020-03-15T23:59:59+01:00, or export days",
            )
        )
    return matches


def unite_masks(keys: ColumnKeys, masks: dict[str, Mask]) -> Mask:
    united: Mask = np.logical_or.reduce([np.zeros(len(keys.keys), np.bool_), *masks.values()])
    return united


def _match_in_utc(column: ColumnPlan, keys: ColumnKeys) -> KeyMatches:
    # A key is exact if an exclusion selects it as it is written.
    is_exact, is_carried, has_value = np.zeros((3, len(keys.keys)), np.bool_)
    carried_keys = carried_rows = _NO_INDICES
    given_rows, variant_keys, variant_rows = [_NO_INDICES], [_NO_INDICES], [_NO_INDICES]
    selected, misordered, problems = {}, {}, []
    if column.carried or column.given:
        selected[VALUES] = has_value
        forms = list_key_forms(
            column.name, keys, column.has_flag_letters, column.stored.is_converted
        )
        for table, is_given in (column.carried, False), (column.given, True):
            rows, is_found = find_rows(content := table.load_rows(), forms.digests)
            rows, indices = rows[is_found], forms.key_indices[is_found]
            own = digest_texts(column.name, keys.keys.take(indices))
            is_same = contains_rows(content, build_rows(forms.digests[is_found], own, False))
            is_same |= forms.is_time[is_found] | (not column.has_distinct_variants)
            has_value[indices] = True
            is_exact[indices[is_same]] = True
            if is_given:
                given_rows.append(rows[is_same])
                variant_keys.append(indices[~is_same])
                variant_rows.append(rows[~is_same])
            else:
                carried_keys, firsts = np.unique(indices, return_index=True)
                is_carried[indices], carried_rows = True, rows[firsts]
    for index, item in enumerate(column.ranges):
        match = match_range(item, keys, column.global_codes)
        selected[describe_range(item)] = match.is_inside | match.is_variant
        misordered[describe_range(item)] = match.is_misordered
        is_exact |= match.is_inside
        problems += match.problems
        if item in column.carried_ranges:
            is_carried |= match.is_variant
        else:
            given_rows.append(np.full(int(match.is_inside.any()), -1 - index))
            variant_keys.append(np.flatnonzero(match.is_variant))
            variant_rows.append(np.full(len(variant_keys[-1]), -1 - index))
    is_variant = unite_masks(keys, selected) & ~is_exact
    is_distinct, is_new_distinct = np.zeros((2, len(is_variant)), np.bool_)
    if is_variant.any():
        digests = digest_texts(column.name, keys.keys.filter(is_variant))
        is_distinct[is_variant] = find_rows(column.distinct.load_rows(), digests)[1]
        is_new_distinct[is_variant] = find_rows(column.new_distinct.load_rows(), digests)[1]
    is_kept = is_distinct | is_new_distinct
    selected = {name: mask & ~is_kept for name, mask in selected.items()}
    if column.excludes_missing:
        selected[MISSING] = keys.is_missing
    indices, rows = np.concatenate(variant_keys), np.concatenate(variant_rows)
    is_undecided = ~(is_exact | is_distinct | is_carried)[indices]
    return KeyMatches(
        selected,
        is_variant & ~is_kept,
        carried_rows[~is_kept[carried_keys]],
        np.concatenate([*given_rows, rows[(is_carried & ~is_kept)[indices]]]),
        Variants(indices[is_undecided], rows[is_undecided]),
        misordered,
        [(mask & ~unite_masks(keys, selected), problem) for mask, problem in problems],
    )
