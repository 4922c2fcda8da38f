"""The exclusions of `prepare`, applied to rows for an existing model."""

import dataclasses
import functools
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from exactring.datasets.manifest import KeyColumn
from exactring.datasets.stored_exclusions import StoredExclusion, StoredExclusions
from exactring.datasets.stored_keys import StoredKeyColumn
from exactring.engines.engine import Engine, map_chunks
from exactring.ingest.keys.accounting import account_exclusions
from exactring.ingest.keys.digest_tables import DigestTable
from exactring.ingest.keys.evidence import KeyEvidence
from exactring.ingest.keys.evidence import merge_evidence as merge_key_evidence
from exactring.ingest.keys.plan import (
    CarriedExclusions,
    KeyPlan,
    adopt_stored_keys,
    plan_keys,
    resolve_key_plan,
)
from exactring.ingest.keys.selection import match_included_rows, select_rows
from exactring.ingest.options import ColumnFilter, PrepareOptions, normalize_name
from exactring.ingest.plan.draft import draft_plan
from exactring.ingest.plan.evidence import ReadEvidence, gather_evidence, merge_evidence
from exactring.ingest.plan.notation_evidence import list_evidence_names
from exactring.ingest.plan.read_plan import ReadPlan
from exactring.ingest.plan.resolution import has_same_readings, resolve_selection_plan
from exactring.ingest.plan.split_reader import read_included_rows
from exactring.ingest.sources.chunk import CellError, Chunk
from exactring.ingest.sources.listing import Warn


class RowFilter(NamedTuple):
    key_plan: KeyPlan
    read_plan: ReadPlan  # has the kinds and the notation of the compared columns

    def apply_exclusions(self, chunk: Chunk) -> tuple[Chunk, list[str]]:
        """Also return the columns whose exclusions select a row."""
        notation = self.read_plan.get_notation(chunk.cursor.source_index)
        planned = dataclasses.replace(chunk, notation=notation)
        selection = select_rows(self.key_plan, self.read_plan.rules, planned)
        evidence, names = selection.evidence, self.read_plan.key_kinds
        matched = [x for x in names if any(evidence.get_column(x).selected_counts.values())]
        return chunk.take_rows(np.flatnonzero(selection.is_included)), matched


def build_row_filter(
    plan: ReadPlan,
    key_columns: Sequence[KeyColumn],
    excluded_filters: Sequence[ColumnFilter],
    excluded_rows: Sequence[tuple[int, int]],
    engine: Engine,
    warn: Warn,
) -> RowFilter:
    """plan is that of plan_input, with a label, and key_columns are those of the model.

    With excluded_filters, this reads the input until its evidence confirms the plans.
    """
    assert plan.label is not None
    options = PrepareOptions(
        label=plan.label,
        keys=sorted(
            {normalize_name(item.column) for item in excluded_filters}
            & {item.name for item in key_columns}
        ),
        excluded_filters=excluded_filters,
        excluded_rows=excluded_rows,
        preprocessing=Path(),  # so that plan.stored gives the features; it is not read
    )
    settings = plan.dialect, plan.rules, engine
    read_plan = draft_plan(plan.sources, options, *settings, lambda _: None, stored=plan.stored)
    typed_columns = tuple(
        StoredKeyColumn(
            name=item.name, kind="date" if item.type == "day" else "number", type=item.type
        )
        for item in key_columns
        if item.type in ("integer", "day")
    )
    distinct_items = tuple(
        StoredExclusion(column=name, kind="distinct", digests=digests)
        for name, digests in (plan.stored.distinct_keys or {}).items()
    )
    stored = StoredExclusions(items=distinct_items, columns=typed_columns)
    carried = CarriedExclusions(stored, Path())
    read_plan = adopt_stored_keys(read_plan, options, carried)
    with tempfile.TemporaryDirectory(prefix="exactring-") as name:
        key_plan = plan_keys(read_plan, options, carried, directory := Path(name))
        while excluded_filters:
            scanned, inlined = read_plan, _inline_tables(key_plan)
            tasks = ((scanned, inlined, index) for index in range(len(scanned.splits)))
            read_evidence, evidence = zip(*engine.map_tasks(_scan_split, tasks), strict=True)
            select = functools.partial(match_included_rows, inlined, scanned.rules)
            read_plan = resolve_selection_plan(scanned, read_evidence, select, engine)
            key_plan = resolve_key_plan(key_plan, read_plan, options, carried, directory, evidence)
            if has_same_readings(scanned, read_plan) and _inline_tables(key_plan) == inlined:
                has_days = any(item.stored.type == "day" for item in key_plan.columns)
                if has_days and any(item.has_invalid_cells for item in read_evidence):
                    # Times are no days, and `evaluate` has no --allow-unmatched to accept them.
                    untyped = [
                        replace(x, type="instant") if x.type == "day" else x for x in key_columns
                    ]
                    return build_row_filter(
                        plan, untyped, excluded_filters, excluded_rows, engine, warn
                    )
                _report_exclusions(key_plan, read_plan, options, evidence, warn)
                break
        return RowFilter(_inline_tables(key_plan), replace(read_plan, sources=(), splits=()))


def _report_exclusions(
    key_plan: KeyPlan,
    plan: ReadPlan,
    options: PrepareOptions,
    evidence: Sequence[KeyEvidence],
    warn: Warn,
) -> None:
    """Refuse and warn as `prepare` does. Scoring itself names a column without any match."""
    messages: list[str] = []
    counts = account_exclusions(key_plan, plan, options, None, evidence, messages.append).counts
    names = plan.roles.compared - {item.column for item in counts if any(item.record_counts)}
    prefixes = tuple(f"the exclusion on column {name!r} matches no record" for name in names)
    for message in messages:
        if not message.startswith(prefixes):
            warn(message)


def _inline_tables(key_plan: KeyPlan) -> KeyPlan:
    columns = tuple(
        replace(item, given=DigestTable(content=item.given.load_rows().tobytes()))
        for item in key_plan.columns
    )
    return replace(key_plan, columns=columns, summaries=())


def _scan_split(plan: ReadPlan, key_plan: KeyPlan, index: int) -> tuple[ReadEvidence, KeyEvidence]:
    """Return the evidence that a scan of `prepare` has. Scoring refuses the invalid cells."""

    def scan_chunk(chunk: Chunk) -> tuple[ReadEvidence, KeyEvidence]:
        try:
            selection, is_invalid = select_rows(key_plan, plan.rules, chunk), False
        except CellError:
            is_included = match_included_rows(key_plan, plan.rules, chunk)
            selection, is_invalid = select_rows(key_plan, plan.rules, chunk, is_included), True
        included = chunk.take_rows(np.flatnonzero(selection.is_included))
        evidence = replace(gather_evidence(plan, included, None), has_invalid_cells=is_invalid)
        return evidence, selection.evidence

    total, keys = ReadEvidence(), KeyEvidence()
    chunks = read_included_rows(
        plan, index, list_evidence_names(plan) & plan.text_typed_names, None
    )
    for read_evidence, evidence in map_chunks(scan_chunk, chunks):
        total, keys = merge_evidence(total, read_evidence), merge_key_evidence(keys, evidence)
    return total, keys
