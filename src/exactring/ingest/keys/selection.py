"""The rows of a chunk that `prepare` does not exclude, and their keys."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.datasets.manifest import ValueRules
from exactring.ingest.keys.canonical import (
    NUMBER_PATTERN,
    ColumnKeys,
    read_keys,
    read_numbers,
    read_written_texts,
)
from exactring.ingest.keys.earlier_forms import add_earlier_forms
from exactring.ingest.keys.evidence import ColumnEvidence, KeyEvidence
from exactring.ingest.keys.given import MAX_EXAMPLE_COUNT
from exactring.ingest.keys.matching import VALUES, ColumnPlan, KeyMatches, match_keys, unite_masks
from exactring.ingest.keys.plan import KeyPlan
from exactring.ingest.keys.profiling import list_examples, profile_keys
from exactring.ingest.keys.ranges import get_range_kind
from exactring.ingest.keys.shapes import match_float_cells
from exactring.ingest.plan.read_plan import PlannedNotation
from exactring.ingest.sources.chunk import Chunk, Column, Mask, convert_to_mask, convert_to_numpy
from exactring.ingest.sources.lines import clear_texts
from exactring.ingest.values.notation import FixedNotation, NumberFormat
from exactring.ingest.values.numbers import match_pattern
from exactring.numerics.sampling.ranges import convert_ranges_to_mask, merge_ranges

_MAX_ROUNDING_ERROR = 0.005  # relative, of a number with three significant digits


class Selection(NamedTuple):
    is_included: Mask
    keys: list[pa.Array]  # for each of KeyPlan.key_names, each row's line; null if it is excluded
    evidence: KeyEvidence


class _MatchedColumn(NamedTuple):
    plan: ColumnPlan
    cells: Column
    keys: ColumnKeys
    matches: KeyMatches

    def match_rows(self) -> Mask:
        is_selected: Mask = unite_masks(self.keys, self.matches.selected)[self.keys.codes]
        return is_selected


def select_rows(
    key_plan: KeyPlan,
    rules: ValueRules,
    chunk: Chunk,
    is_included: Mask | None = None,
) -> Selection:
    """Raises CellError for a cell that does not fit, unless an exclusion selects its row.

    In a rebuild, is_included replaces the result of the exclusions.
    """
    is_rebuild = is_included is not None
    columns = [_match_column(column, rules, chunk, is_rebuild) for column in key_plan.columns]
    if is_included is None:
        selections = [_match_indices(key_plan, chunk), *(item.match_rows() for item in columns)]
        match_counts = np.sum(selections, axis=0)
        is_included = match_counts == 0
        for column, is_selected in zip(columns, selections[1:], strict=True):
            _refuse_cells(column, match_counts == is_selected)
    lines = {x.plan.name: x.keys for x in columns if x.plan.name in key_plan.key_names}
    keys = _format_lines([lines[name] for name in key_plan.key_names], is_included)
    evidence = {x.plan.name: _gather_evidence(x, is_included, chunk.first_index) for x in columns}
    return Selection(is_included, keys, KeyEvidence(evidence))


def format_selection(
    key_plan: KeyPlan, rules: ValueRules, chunk: Chunk, is_included: Mask, is_rebuild: bool
) -> Selection:
    """Return the result of an earlier select_rows without its evidence. It matches no key."""
    plans = {column.name: column for column in key_plan.columns}
    keys = [_read_column(plans[x], rules, chunk, is_rebuild)[1] for x in key_plan.key_names]
    return Selection(is_included, _format_lines(keys, is_included), KeyEvidence())


def _format_lines(columns: list[ColumnKeys], is_included: Mask) -> list[pa.Array]:
    lines = [keys.format_lines() for keys in columns]
    return lines if is_included.all() else [clear_texts(item, is_included) for item in lines]


def match_included_rows(
    key_plan: KeyPlan, rules: ValueRules, chunk: Chunk, is_rebuild: bool = False
) -> Mask:
    """Like select_rows, but a cell that cannot be compared selects nothing."""
    is_excluded = _match_indices(key_plan, chunk)
    for column in key_plan.columns:
        if column.compares_keys or column.excludes_missing:
            is_excluded = is_excluded | _match_column(column, rules, chunk, is_rebuild).match_rows()
    return ~is_excluded


def _match_indices(key_plan: KeyPlan, chunk: Chunk) -> Mask:
    start = chunk.first_index
    return convert_ranges_to_mask(
        merge_ranges(key_plan.excluded_rows), start, start + chunk.row_count
    )


def _read_column(
    plan: ColumnPlan, rules: ValueRules, chunk: Chunk, is_rebuild: bool
) -> tuple[Column, ColumnKeys]:
    assert isinstance(chunk.notation, PlannedNotation)
    notation = chunk.notation.get_selection_notation()
    cells = replace(chunk, notation=notation.copy_without_history()).get_column(plan.name, rules)
    return cells, read_keys(cells, plan.kind, plan.stored.type, is_rebuild=is_rebuild)


def _match_column(
    plan: ColumnPlan, rules: ValueRules, chunk: Chunk, is_rebuild: bool = False
) -> _MatchedColumn:
    cells, keys = _read_column(plan, rules, chunk, is_rebuild)
    assert isinstance(cells.notation, PlannedNotation)
    has_numeric_range = any(get_range_kind(item) == "number" for item in plan.ranges)
    if cells.cells.type == pa.float32() or (plan.kind == "text" and has_numeric_range):
        keys = replace(keys, numbers=read_numbers(cells))
    if plan.has_earlier_forms:
        keys = add_earlier_forms(keys, cells, plan.stored)
    matches = match_keys(plan, keys)
    if plan.compares_keys and any(
        name == plan.name for name, _ in cells.notation.decisions.assumed_shapes
    ):
        with_comma = replace(cells, notation=FixedNotation(plan.kind, NumberFormat(",")))
        other = match_keys(plan, read_keys(with_comma, plan.kind, plan.stored.type))
        is_ambiguous = unite_masks(keys, other.selected) & ~unite_masks(keys, matches.selected)
        problem = "whose mark could be decimal or group thousands; pass --decimal-mark"
        matches.problems.append((is_ambiguous, problem))
    return _MatchedColumn(plan, cells, keys, matches)


def _refuse_cells(column: _MatchedColumn, is_checked: Mask) -> None:
    """is_checked has the rows that no exclusion on another column, or by index, selects."""
    plan, cells, keys, matches = column
    is_invalid = keys.is_invalid & ~unite_masks(keys, matches.selected)
    if len(rows := np.flatnonzero(is_invalid[keys.codes] & is_checked)) > 0:
        read_keys(cells.take_rows(rows), plan.kind, plan.stored.type, is_strict=True)
    for is_refused, problem in matches.problems:
        cells.refuse_rows(is_refused[keys.codes] & is_checked, problem)


def _gather_evidence(column: _MatchedColumn, is_included: Mask, first_index: int) -> ColumnEvidence:
    plan, cells, keys, matches = column
    row_counts = included_counts = np.bincount(keys.codes, minlength=len(keys.keys))
    if not is_included.all():
        included_counts = np.bincount(keys.codes[is_included], minlength=len(keys.keys))
    evidence = profile_keys(plan, keys, included_counts * ~matches.is_distinct, matches)
    if plan.as_amounts:
        amounts = read_keys(replace(cells, notation=FixedNotation("number")), "number")
        evidence.as_amounts = profile_keys(
            plan.as_amounts, amounts, included_counts * ~matches.is_distinct, matches
        )
    evidence.selected_counts = {
        name: int(row_counts @ mask) for name, mask in matches.selected.items()
    }
    evidence.carried_count = int(row_counts @ matches.has_carried_value)
    if cells.cells.type == pa.float32():
        has_two_numbers = convert_to_mask(pc.not_equal(keys.keys, keys.numbers))
        evidence.counts["float32"] = int(included_counts @ has_two_numbers)
    evidence.misordered_ranges = matches.misordered_ranges
    evidence.examples["variant"] = list_examples(keys, matches.is_variant)
    evidence.carried_rows = (matches.carried_rows,) * (len(matches.carried_rows) > 0)
    evidence.given_rows = (matches.given_rows,) * (len(matches.given_rows) > 0)
    if len(matches.variants.rows) > 0:
        evidence.variant_rows = (matches.variants.rows,)
        evidence.variant_keys = (keys.keys.take(matches.variants.key_indices),)
    if matches.selected and (is_retained := column.match_rows() & is_included).any():
        evidence.retained_index = first_index + int(is_retained.argmax())
    if plan.compares_keys:
        _count_floats(column, is_included, evidence)
    if plan.unlifted:
        _count_lifted_rows(column, match_keys(plan.unlifted, keys), evidence)
    return evidence


def _count_lifted_rows(
    column: _MatchedColumn, unlifted: KeyMatches, evidence: ColumnEvidence
) -> None:
    plan, cells, keys, matches = column
    row_counts = np.bincount(keys.codes, minlength=len(keys.keys))
    selected = matches.selected | {VALUES: matches.has_carried_value}
    masks = {x: mask & ~selected[x] for x, mask in unlifted.selected.items() if x in selected}
    evidence.lifted_counts = {name: int(row_counts @ mask) for name, mask in masks.items()}
    evidence.lifted_rows = frozenset(
        [*unlifted.given_rows.tolist(), *unlifted.variants.rows.tolist()]
    )
    if plan.stored.type == "integer" and VALUES in masks:
        evidence.lifted_texts = frozenset(
            read_written_texts(cells).filter(masks[VALUES]).to_pylist()
        )


def _count_floats(column: _MatchedColumn, is_included: Mask, evidence: ColumnEvidence) -> None:
    """Without excluded values, only the floats near the end of a range count."""
    plan, cells, keys, _ = column
    is_float, is_inexact = match_float_cells(cells.cells)
    if not is_float.any():
        return
    is_relevant = is_included & bool(plan.carried or plan.given)
    numbers = pc.if_else(match_pattern(keys.keys, NUMBER_PATTERN), keys.keys, None)
    values = convert_to_numpy(numbers.cast(pa.float64()))[keys.codes]
    for item in (item for item in plan.ranges if get_range_kind(item) == "number"):
        for end in filter(None, (item.minimum, item.maximum)):
            is_relevant |= np.isclose(values, float(end), rtol=_MAX_ROUNDING_ERROR)
    rows = np.flatnonzero(is_inexact & is_float & is_relevant)
    evidence.counts |= {"float": int((is_float & is_relevant).sum()), "inexact": len(rows)}
    examples = cells.cells.take(rows[:MAX_EXAMPLE_COUNT]).to_pylist()
    evidence.examples["inexact"] = tuple(map(str, examples))
