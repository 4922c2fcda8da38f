"""Which keys of one column its exclusions select."""

from collections.abc import Iterator
from dataclasses import replace
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.datasets.manifest import ColumnKind
from exactring.datasets.stored_exclusions import StoredExclusion
from exactring.datasets.stored_keys import StoredKeyColumn
from exactring.ingest.keys.canonical import ColumnKeys, match_date_like
from exactring.ingest.keys.digest_tables import (
    DigestTable,
    Rows,
    build_rows,
    contains_rows,
    digest_texts,
    find_rows,
)
from exactring.ingest.keys.forms import list_key_forms
from exactring.ingest.keys.ranges import (
    UNREADABLE_DATE,
    describe_range,
    digest_layouts,
    digest_order_mark,
    has_own_spelling,
    match_range,
)
from exactring.ingest.sources.chunk import Mask, convert_to_mask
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
    undecided_ranges: tuple[StoredExclusion, ...] = ()  # whose variants this input decides on
    excludes_missing: bool = False
    distinct: DigestTable = DigestTable()  # the digests of the variants that are other keys
    new_distinct: DigestTable = DigestTable()  # those that this input has beside a given key
    has_distinct_variants: bool = True  # false if 007 can only be the number 7
    has_flag_variants: bool = False  # if so, N may be another key than 0 even then
    has_flag_letters: bool = False
    has_packed_months: bool = True  # false if 201012 may be a day
    has_given_dates: bool = False
    global_codes: tuple[str, ...] = ()
    given_sample: bytes = b""
    has_earlier_forms: bool = False  # reader version 5 compared none
    # With --lift-exclusion: the carried exclusions before it. Its given values are the lifted ones.
    unlifted: "ColumnPlan | None" = None
    # The column as an earlier reader version described it, if that took its codes for amounts.
    as_amounts: "ColumnPlan | None" = None
    companions: bytes = b""  # see ColumnEvidence; those of earlier inputs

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
    is_distinct: Mask  # a variant that is another key
    has_carried_value: Mask
    carried_rows: Int64Array  # of that table, one for each key that it selects
    given_rows: Int64Array  # as in Variants, of the keys that are no variants
    variants: Variants  # including those of ColumnPlan.new_distinct
    misordered_ranges: frozenset[str]  # see RangeMatch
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


def digest_variants(column: ColumnPlan, keys: pa.Array, rows: Int64Array) -> Rows:
    """Return the digests that make these keys distinct. rows are those of Variants."""
    digests = digest_texts(column.name, keys).copy()
    for index, item in enumerate(column.ranges):
        digests[rows == -1 - index] = digest_layouts(item, keys.filter(rows == -1 - index))
    return digests


def unite_masks(keys: ColumnKeys, masks: dict[str, Mask]) -> Mask:
    united: Mask = np.logical_or.reduce([np.zeros(len(keys.keys), np.bool_), *masks.values()])
    return united


class _Candidates(NamedTuple):
    """The keys that the exclusion name has as they are written, or as variants."""

    name: str
    is_decided: bool  # an earlier input decided which of its variants are other keys
    key_indices: Int64Array
    rows: Int64Array  # as in Variants
    is_exact: Mask


def _list_value_candidates(column: ColumnPlan, keys: ColumnKeys) -> Iterator[_Candidates]:
    flags = column.has_flag_letters, column.stored.is_converted, column.has_packed_months
    forms = list_key_forms(column.name, keys, *flags)
    for table, is_carried in (column.carried, True), (column.given, False):
        rows, is_found = find_rows(content := table.load_rows(), forms.digests)
        indices = forms.key_indices[is_found]
        own = digest_texts(column.name, keys.keys.take(indices))
        is_exact = contains_rows(content, build_rows(forms.digests[is_found], own, False))
        is_exact |= forms.is_exact[is_found]
        if not column.has_distinct_variants:
            is_word = convert_to_mask(pc.ascii_is_alpha(keys.keys.take(indices)))
            is_exact |= ~(is_word & column.has_flag_variants)
        yield _Candidates(VALUES, is_carried, indices, rows[is_found], is_exact)


def _match_in_utc(column: ColumnPlan, keys: ColumnKeys) -> KeyMatches:
    candidates = [*_list_value_candidates(column, keys)] if column.carried or column.given else []
    misordered, problems, given_rows = {}, [], [_NO_INDICES]
    for index, item in enumerate(column.ranges):
        match, name = match_range(item, keys, column.global_codes), describe_range(item)
        indices = np.flatnonzero(match.is_inside | match.is_variant)
        rows, is_undecided = np.full(len(indices), -1 - index), item in column.undecided_ranges
        candidates.append(
            _Candidates(name, not is_undecided, indices, rows, match.is_inside[indices])
        )
        problems += match.problems
        if is_undecided and has_own_spelling(item, keys.keys.filter(match.is_inside)):
            given_rows.append(rows[:1])
        if match.is_misordered.any():
            misordered[item] = match.is_misordered
    if column.has_given_dates:
        problems.append(
            (
                match_date_like(keys.keys)
                & convert_to_mask(keys.times.is_null())
                & keys.is_present,
                UNREADABLE_DATE,
            )
        )
    is_exact, is_decided, is_distinct, has_carried_value = np.zeros((4, len(keys.keys)), np.bool_)
    for part in candidates:
        is_exact[part.key_indices[part.is_exact]] = True
    selected = {part.name: np.zeros_like(is_exact) for part in candidates}
    carried_rows, variants = _NO_INDICES, [(_NO_INDICES, _NO_INDICES)]
    for part in sorted(candidates, key=lambda part: not part.is_decided):
        indices, rows, is_variant = part.key_indices, part.rows, ~is_exact[part.key_indices]
        was_kept, is_kept = np.zeros((2, len(rows)), np.bool_)
        if is_variant.any():
            digests = digest_variants(column, keys.keys.take(indices[is_variant]), rows[is_variant])
            own = digest_texts(column.name, keys.keys.take(indices[is_variant]))
            table = column.distinct.load_rows()
            was_kept[is_variant] = find_rows(table, digests)[1] | find_rows(table, own)[1]
            is_kept[is_variant] = find_rows(column.new_distinct.load_rows(), digests)[1]
        is_kept |= was_kept
        selected[part.name][indices[~is_kept]] = is_distinct[indices[is_kept]] = True
        if not part.is_decided:
            is_open = is_variant & ~was_kept & ~is_decided[indices]
            given_rows.append(
                rows[(rows >= 0) & (part.is_exact | (is_decided[indices] & is_variant))]
            )
            variants.append((indices[is_open], rows[is_open]))
            continue
        is_decided[indices[~is_kept]] = True
        if part.name == VALUES:
            has_carried_value[indices[~is_kept]] = True
            carried_rows = rows[~is_kept][np.unique(indices[~is_kept], return_index=True)[1]]
    is_variant = unite_masks(keys, selected) & ~is_exact
    selected |= {MISSING: keys.is_missing} if column.excludes_missing else {}
    problems = [(mask & ~unite_masks(keys, selected), problem) for mask, problem in problems]
    for item, mask in misordered.items():
        if find_rows(column.distinct.load_rows(), digest_order_mark(item))[1].any():
            others = {name: x for name, x in selected.items() if name != describe_range(item)}
            problem = (
                f"which is in the excluded range {describe_range(item)} only by its spelling, "
                "unlike any earlier key. Exclude it as a value, or lift the range and give it again"
            )
            problems.append((mask & ~unite_masks(keys, others), problem))
    return KeyMatches(
        selected,
        is_variant,
        is_distinct,
        has_carried_value,
        carried_rows,
        np.unique(np.concatenate(given_rows)),
        Variants(*np.hstack(variants)),
        frozenset(map(describe_range, misordered)),
        problems,
    )
