"""Revising a plan with the evidence of its scans, until that evidence confirms it.

Only included rows give evidence, and which rows are included depends on the notation. So the final
plan is a fixed point: the rows that it includes show the kinds and the notation that it has.
The exception is the kind of a key, which all rows decide (key_cells.py).
"""

import contextlib
import functools
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Sequence
from pathlib import Path

from msgspec.structs import replace

from exactring.engines.engine import Engine, map_chunks
from exactring.engines.serialization import hash_value
from exactring.engines.task_runner import TaskRunner
from exactring.errors import InputError
from exactring.ingest.plan.draft import guess_notations
from exactring.ingest.plan.evidence import (
    INDEX_SUM_MODULUS,
    ReadEvidence,
    gather_evidence,
    merge_evidence,
)
from exactring.ingest.plan.key_cells import (
    infer_key_reading,
    list_sampled_texts,
    merge_cell_samples,
)
from exactring.ingest.plan.kinds import assign_kinds, list_doubtful_names, list_provisional_names
from exactring.ingest.plan.notation_decisions import NotationDecider, is_read_alike
from exactring.ingest.plan.notation_evidence import (
    NotationEvidence,
    list_evidence_names,
)
from exactring.ingest.plan.read_plan import ReadPlan, Split
from exactring.ingest.plan.sampling import sample_columns
from exactring.ingest.plan.schema import build_schema
from exactring.ingest.plan.selection_evidence import (
    gather_certain_evidence,
    gather_selection_evidence,
)
from exactring.ingest.plan.split_reader import SelectRows, read_included_rows, skip_unreadable_lines
from exactring.ingest.plan.splitting import assign_first_indices
from exactring.ingest.plan.surveys import survey_columns
from exactring.ingest.values.number_shapes import INTEGER, UNAMBIGUOUS_MARK

_MAX_NOTATION_REVISION_COUNT = 16


def resolve_plan(
    plan: ReadPlan,
    evidence: Sequence[ReadEvidence | None],
    failed_names: Collection[str],
    select_rows: SelectRows | None,
    runner: TaskRunner,
    spill_directory: Path,
) -> ReadPlan:
    """Return the plan for the next scans, which equals plan once that is final.

    evidence has an item for each split, or None if its scan stopped early. failed_names are the
    columns whose values contradict their kind.
    """
    evidence_hash = hash_value(evidence)
    code_names = (name for item in evidence if item for name in item.code_names)
    unresolved_names = {*failed_names, *code_names}
    if any(item and item.has_invalid_cells for item in evidence):  # one error names all columns
        unresolved_names |= {name for name, kind in plan.feature_kinds.items() if kind == "text"}
    unresolved_names &= list_provisional_names(plan)
    currency_names = {name for item in evidence if item for name in item.currencies}
    unresolved_names |= list_doubtful_names(plan, currency_names)
    if evidence_hash == plan.evidence_hash and not unresolved_names:
        return plan
    select_rows = select_rows if plan.has_exclusions else None
    absent = [(plan, index, select_rows) for index, item in enumerate(evidence) if item is None]
    surveys = iter(list(runner.engine.map_tasks(_survey_split, absent)))
    complete = [item or next(surveys) for item in evidence]
    revised = _revise_kinds(plan, complete, select_rows, runner.engine)
    result = _apply_evidence(plan, revised, complete, select_rows, runner.engine)
    # A cell that failed in a wrong notation, or in a wrongly included row, contradicts no kind.
    if unresolved_names and has_same_readings(plan, result):
        is_refused = any(item.has_invalid_cells for item in complete)
        with skip_unreadable_lines() if is_refused else contextlib.nullcontext():
            surveyed = survey_columns(
                revised, unresolved_names, select_rows, runner, spill_directory
            )
            revised = assign_kinds(revised, revised.samples | surveyed)
        result = _apply_evidence(plan, revised, complete, select_rows, runner.engine)
    return replace(result, evidence_hash=evidence_hash if has_same_readings(plan, result) else None)


def resolve_selection_plan(
    plan: ReadPlan, evidence: Sequence[ReadEvidence], select_rows: SelectRows, engine: Engine
) -> ReadPlan:
    """Like resolve_plan, for a plan whose features are stored."""
    revised = _revise_kinds(plan, evidence, select_rows, engine)
    return _apply_evidence(plan, revised, evidence, select_rows, engine)


def has_same_readings(old: ReadPlan, new: ReadPlan) -> bool:
    return all(old.get_split_reading(i) == new.get_split_reading(i) for i in range(len(old.splits)))


def _revise_kinds(
    plan: ReadPlan, evidence: Sequence[ReadEvidence], select_rows: SelectRows | None, engine: Engine
) -> ReadPlan:
    plan = replace(plan, splits=assign_first_indices(_recount_splits(plan, evidence)))
    samples = functools.reduce(merge_cell_samples, (item.key_cells for item in evidence))
    readings = {x: infer_key_reading(plan, x, list_sampled_texts(samples[x])) for x in samples}
    plan = _resample_columns(plan, evidence, select_rows, engine)
    return assign_kinds(replace(plan, key_readings=readings), plan.samples) if readings else plan


def _apply_evidence(
    scanned: ReadPlan,
    plan: ReadPlan,
    evidence: Sequence[ReadEvidence],
    select_rows: SelectRows | None,
    engine: Engine,
) -> ReadPlan:
    """Return plan with its notations, and with a new revision of each split that they change."""
    if _are_kinds_alike(scanned, plan):
        plan = _revise_notations(plan, evidence, select_rows, engine)
        is_stale = [_is_stale(scanned, plan, index, item) for index, item in enumerate(evidence)]
    else:  # the evidence of a column depends on its kind
        plan, is_stale = guess_notations(plan, select_rows), [True] * len(evidence)
    pairs = zip(plan.splits, is_stale, strict=True)
    splits = tuple(replace(split, revision=split.revision + step) for split, step in pairs)
    if max(split.revision for split in splits) > _MAX_NOTATION_REVISION_COUNT + len(plan.samples):
        raise InputError(
            f"the exclusions on the columns {sorted(plan.roles.compared)} select other rows in "
            "each notation that the remaining rows show; pass --decimal-mark or --date-format"
        )
    return replace(plan, splits=splits)


def _survey_split(plan: ReadPlan, index: int, select_rows: SelectRows | None) -> ReadEvidence:
    """Return the evidence of a split without parsing its cells, up to an unreadable line."""
    evidence = ReadEvidence(has_invalid_cells=True)
    names = list_evidence_names(plan) & plan.text_typed_names
    chunks = read_included_rows(plan, index, names, select_rows)
    with skip_unreadable_lines():
        for item in map_chunks(lambda chunk: gather_evidence(plan, chunk, None), chunks):
            evidence = merge_evidence(evidence, item)
    return evidence


def _recount_splits(plan: ReadPlan, evidence: Sequence[ReadEvidence]) -> Iterator[Split]:
    """A summary row restarts the running sums, which the draft assumed to cover whole ranges."""
    states: dict[int, bytes] = {}  # by source index, from its first summary on
    for split, item in zip(plan.splits, evidence, strict=True):
        row_count = item.row_count if split.source_index in plan.separators else split.row_count
        state = states.get(split.source_index, split.summary_state)
        yield replace(split, row_count=row_count, summary_state=state)
        if item.has_summaries or split.source_index in states:
            states[split.source_index] = item.summary_state or state


def _resample_columns(
    plan: ReadPlan, evidence: Sequence[ReadEvidence], select_rows: SelectRows | None, engine: Engine
) -> ReadPlan:
    """Forget what the samples have of rows that are now excluded."""
    index_sum = sum(item.excluded_index_sum for item in evidence) % INDEX_SUM_MODULUS
    totals = sum(item.excluded_count for item in evidence), index_sum
    # In a wrong notation, an exclusion may select every row.
    has_included_rows = totals[0] < sum(item.row_count for item in evidence)
    if select_rows is None or totals == plan.exclusion_totals or not has_included_rows:
        return plan
    samples = sample_columns(plan, select_rows, engine)
    return assign_kinds(replace(plan, exclusion_totals=totals, currencies={}), samples)


def _are_kinds_alike(old: ReadPlan, new: ReadPlan) -> bool:
    are_codes_checked = {*new.integer_names} <= {*old.integer_names}
    kinds = [
        (x.feature_kinds, x.key_kinds, [*map(x.get_notation(0).get_key_currency, x.key_kinds)])
        for x in (old, new)
    ]
    return are_codes_checked and kinds[0] == kinds[1]


def _revise_notations(
    plan: ReadPlan, evidence: Sequence[ReadEvidence], select_rows: SelectRows | None, engine: Engine
) -> ReadPlan:
    decider, by_source = NotationDecider(plan), defaultdict[int, ReadEvidence](ReadEvidence)
    for split, item in zip(plan.splits, evidence, strict=True):
        by_source[split.source_index] = merge_evidence(by_source[split.source_index], item)

    def add_evidence(gather: Callable[..., NotationEvidence], source_indices: set[int]) -> None:
        indices = [i for i, x in enumerate(plan.splits) if x.source_index in source_indices]
        results = engine.map_tasks(gather, [(plan, index, select_rows) for index in indices])
        for index, result in zip(indices, results, strict=True):
            decider.add_evidence(plan.splits[index].source_index, result)

    # The first evidence prevails, and may be in a row that only its own notation includes.
    refused_indices = {i for i, item in by_source.items() if _may_include_wrong_rows(plan, item)}
    add_evidence(gather_certain_evidence, refused_indices)
    for index, item in by_source.items():
        decider.add_evidence(index, item.notation)
    total = functools.reduce(merge_evidence, by_source.values())
    notations = {
        index: replace(
            decider.decide_notation(index),
            text_names=old.text_names | _list_hidden_names(by_source[index], total.notation),
        )
        for index, old in plan.notations.items()
    }
    # Where the included rows of a source show no notation, the exclusions may have removed it.
    open_indices = {
        index
        for index, item in by_source.items()
        if decider.list_open_names(index, item.excluded_notation)
    }
    add_evidence(gather_selection_evidence, open_indices)
    plan = replace(
        plan,
        notations=notations,
        selection_notations={
            index: decider.decide_notation(index) for index in notations if open_indices
        },
        currencies={name: items[0] for name, items in total.currencies.items() if len(items) > 1}
        | plan.currencies,
    )
    return replace(plan, schema=build_schema(plan, by_source))


def _may_include_wrong_rows(plan: ReadPlan, source: ReadEvidence) -> bool:
    cells = source.notation
    names = {*cells.marked_names, *cells.ordered_names, *(name for name, _ in cells.text_shapes)}
    return source.has_invalid_cells and not names.isdisjoint(plan.roles.compared)


def _list_hidden_names(source: ReadEvidence, total: NotationEvidence) -> frozenset[str]:
    """Return the columns whose converted numbers may have had evidence that their text lacks."""
    shapes, marks = source.notation.number_shapes, source.notation.decimal_marks
    fractions = {x for x in marks if marks[x] == "." and shapes.get(x) == UNAMBIGUOUS_MARK}
    settled = INTEGER | UNAMBIGUOUS_MARK
    ambiguous = {name for name, flags in total.number_shapes.items() if not flags & settled}
    return (source.converted_fractions - fractions) | (source.converted_integers & ambiguous)


def _is_stale(old: ReadPlan, new: ReadPlan, index: int, evidence: ReadEvidence) -> bool:
    """Return whether the scan that gave evidence would have another result with the new plan."""
    before, after = (plan.get_notation(old.splits[index].source_index) for plan in (old, new))
    selections = before.get_selection_notation(), after.get_selection_notation()
    if (
        old.currencies != new.currencies
        or before.decisions.text_names != after.decisions.text_names
    ):
        return True
    if evidence.has_invalid_cells:
        return (
            before.decisions != after.decisions
            or selections[0].decisions != selections[1].decisions
        )
    return not (
        is_read_alike(before, after, evidence.notation)
        and is_read_alike(*selections, evidence.notation.add_later(evidence.excluded_notation))
    )
