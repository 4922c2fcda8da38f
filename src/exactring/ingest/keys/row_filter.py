"""The exclusions of `prepare`, applied to rows for an existing model."""

import dataclasses
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from exactring.engines.engine import Engine
from exactring.errors import InputError
from exactring.ingest.keys.digest_tables import DigestTable
from exactring.ingest.keys.plan import KeyPlan, plan_keys
from exactring.ingest.keys.selection import select_rows
from exactring.ingest.options import ColumnFilter, PrepareOptions
from exactring.ingest.plan.draft import draft_plan
from exactring.ingest.plan.read_plan import PlannedNotation, ReadPlan
from exactring.ingest.sources.chunk import Chunk


class RowFilter(NamedTuple):
    key_plan: KeyPlan
    read_plan: ReadPlan  # has the kinds and the notation of the compared columns

    def apply_exclusions(self, chunk: Chunk) -> tuple[Chunk, list[str]]:
        """Also return the columns whose exclusions select a row."""
        planned = chunk
        if not isinstance(chunk.notation, PlannedNotation):  # that of a frozen reader
            notation = self.read_plan.get_notation(chunk.cursor.source_index)
            planned = dataclasses.replace(chunk, notation=notation)
        selection = select_rows(self.key_plan, self.read_plan.rules, planned)
        evidence, names = selection.evidence, self.read_plan.key_kinds
        matched = [x for x in names if any(evidence.get_column(x).selected_counts.values())]
        return chunk.take_rows(np.flatnonzero(selection.is_included)), matched


def build_row_filter(
    plan: ReadPlan,
    excluded_filters: Sequence[ColumnFilter],
    excluded_rows: Sequence[tuple[int, int]],
    engine: Engine,
) -> RowFilter:
    """plan is that of plan_input, with a label."""
    assert plan.label is not None
    options = PrepareOptions(
        label=plan.label,
        excluded_filters=excluded_filters,
        excluded_rows=excluded_rows,
        preprocessing=Path(),  # so that plan.stored gives the features; it is not read
    )
    settings = plan.dialect, plan.rules, engine
    draft = draft_plan(plan.sources, options, *settings, lambda _: None, stored=plan.stored)
    with tempfile.TemporaryDirectory(prefix="exactring-") as name:
        key_plan = plan_keys(draft, options, None, Path(name))
        columns = tuple(
            replace(item, given=DigestTable(content=item.given.load_rows().tobytes()))
            for item in key_plan.columns
        )
    for problem in filter(None, (item.problem for item in key_plan.summaries)):
        raise InputError(problem)
    return RowFilter(
        replace(key_plan, columns=columns, summaries=()), replace(draft, sources=(), splits=())
    )
