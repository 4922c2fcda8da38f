"""The first plan: a guess from headers, footers and first rows, which the scans then check."""

import itertools
from collections.abc import Sequence

from msgspec.structs import replace

from exactring.datasets.manifest import ValueRules
from exactring.datasets.stored_schema import StoredSchema
from exactring.engines.engine import Engine
from exactring.errors import InputError
from exactring.ingest.options import Dialect, PrepareOptions, normalize_name
from exactring.ingest.plan.kinds import assign_kinds
from exactring.ingest.plan.notation_decisions import NotationDecider
from exactring.ingest.plan.notation_evidence import (
    gather_notation_evidence,
    list_evidence_names,
)
from exactring.ingest.plan.read_plan import ReadPlan, list_partition_names
from exactring.ingest.plan.roles import build_roles, check_columns, list_inferred_names
from exactring.ingest.plan.row_counting import RecordDownloads, count_csv_rows
from exactring.ingest.plan.sampling import iterate_included_rows, sample_columns
from exactring.ingest.plan.split_reader import SelectRows, read_split
from exactring.ingest.plan.splitting import SourceLayout, read_layout
from exactring.ingest.sources.listing import Source, Warn

_MAX_FOOTER_COUNT = 8  # of one task, which costs a Dask scheduler as much as a footer does a worker
_MAX_SEARCHED_ROW_COUNT = 1 << 18  # beyond them, a wrong guess costs less than a sequential search


def draft_plan(
    sources: Sequence[Source],
    options: PrepareOptions,
    dialect: Dialect,
    rules: ValueRules,
    engine: Engine,
    warn: Warn,
    *,
    stored: StoredSchema | None = None,
    compared_columns: Sequence[str] = (),
    has_exclusions: bool = False,
    keeps_blank_rows: bool = False,
    record_downloads: RecordDownloads | None = None,
) -> ReadPlan:
    """Return the plan for the first scan.

    With options.preprocessing, stored gives the features. compared_columns and has_exclusions
    describe the exclusions that options lacks.
    """
    roles = build_roles(options, compared_columns)
    ignored_names = frozenset(map(normalize_name, options.ignore))
    stored = stored or StoredSchema()
    stored_names = stored.feature_kinds if roles.has_stored_features else ()
    plan = ReadPlan(
        sources=tuple(sources),
        dialect=dialect,
        rules=rules,
        stored=stored,
        label=normalize_name(options.get_first_target()),
        target_kinds={normalize_name(x): kind for x, kind in options.get_target_kinds().items()},
        weight=None if options.weight is None else normalize_name(options.weight),
        roles=roles,
        required_columns=(*options.list_named_columns(), *compared_columns, *stored_names),
        ignored_columns=None if roles.has_stored_features else ignored_names,
        keeps_blank_rows=keeps_blank_rows,
        partition_names=list_partition_names(sources, dialect),
        has_exclusions=bool(has_exclusions or roles.compared or options.excluded_rows),
    )
    indices, size = (
        range(len(sources)),
        min(_MAX_FOOTER_COUNT, -(-len(sources) // engine.worker_count)) or 1,
    )
    batches = ((plan, indices[start : start + size]) for start in indices[::size])
    results = itertools.chain.from_iterable(engine.map_tasks(_read_layouts, batches))
    layouts = {index: layout for index, layout in enumerate(results) if layout}
    for message in itertools.chain.from_iterable(layout.warnings for layout in layouts.values()):
        warn(message)
    splits = tuple(split for item in layouts.values() for split in item.splits)
    separators = {index: item.separator for index, item in layouts.items() if item.separator}
    plan = replace(plan, splits=splits, separators=separators)
    plan = count_csv_rows(plan, engine, record_downloads)
    splits = plan.splits
    # The header of a CSV file without rows may have any columns.
    filled_indices = {split.source_index for split in splits if split.row_count != 0}
    do_columns_differ = len({layout.read_names for layout in layouts.values()}) > 1
    if do_columns_differ and next(read_split(plan, len(splits) - 1), None) is None:
        filled_indices.discard(splits[-1].source_index)
    if not (layouts := {index: layouts[index] for index in sorted(filled_indices)}):
        raise InputError("the input has no rows")
    check_columns(plan, options, layouts)
    first = next(iter(layouts.values()))
    roles = replace(roles, inferred=list_inferred_names(plan, first))
    plan = replace(
        plan,
        spellings=first.spellings,
        roles=roles,
        text_typed_names=frozenset().union(*(item.text_typed_names for item in layouts.values())),
    )
    return guess_notations(assign_kinds(plan, sample_columns(plan, None, engine)), None)


def _read_layouts(plan: ReadPlan, indices: range) -> list[SourceLayout | None]:
    return [read_layout(plan, index) for index in indices]


def guess_notations(plan: ReadPlan, select_rows: SelectRows | None) -> ReadPlan:
    """Return plan with the notation of its first chunk, or of the next ones if that is open."""
    decider = NotationDecider(plan)
    names = list_evidence_names(plan) & plan.text_typed_names
    # A scan reads categories in any notation, so only the other columns need a search.
    kinds = {name: {plan.get_feature_kind(name), plan.key_kinds.get(name)} for name in names}
    needed = {name for name in names if kinds[name] & {"number", "date"}}
    chunks = iterate_included_rows(plan, names, select_rows) if needed else ()
    for chunk in itertools.takewhile(
        lambda item: item.first_index < _MAX_SEARCHED_ROW_COUNT, chunks
    ):
        source_index, evidence = chunk.cursor.source_index, gather_notation_evidence(plan, chunk)
        decider.add_evidence(source_index, evidence)
        if chunk.row_count and needed.isdisjoint(decider.list_open_names(source_index, evidence)):
            break
    notations = {index: decider.decide_notation(index) for index in range(len(plan.sources))}
    selection = plan.notations | plan.selection_notations  # select_rows must select the same rows
    return replace(plan, notations=notations, selection_notations=selection, currencies={})
