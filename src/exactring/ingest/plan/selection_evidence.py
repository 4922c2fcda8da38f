"""Further evidence of a source in which the notation decides which rows are excluded."""

from dataclasses import replace

import numpy as np
import pyarrow as pa

from exactring.ingest.plan.notation_evidence import (
    NotationEvidence,
    gather_notation_evidence,
    list_evidence_names,
)
from exactring.ingest.plan.read_plan import PlannedNotation, ReadPlan, SourceNotation
from exactring.ingest.plan.split_reader import SelectRows, read_included_rows, skip_unreadable_lines
from exactring.ingest.sources.chunk import Chunk, Mask
from exactring.ingest.values.notation import DATE_ORDER_PATTERNS, NumberFormat


def gather_selection_evidence(
    plan: ReadPlan, index: int, select_rows: SelectRows
) -> NotationEvidence:
    """Return the evidence of the rows that only one decimal mark excludes, then of selecting cells.

    A row that an index or another column excludes in any case gives none.
    """
    of_rows, of_cells = NotationEvidence(), NotationEvidence()
    current = plan.get_notation(plan.splits[index].source_index).get_selection_notation()
    by_mark = [_assume_notation(plan, mark, current.decisions.date_orders) for mark in ".,"]
    for chunk in read_included_rows(plan, index, list_evidence_names(plan), None):
        with_point, with_comma = (select_rows(replace(chunk, notation=item)) for item in by_mark)
        rows = chunk.take_rows(np.flatnonzero(with_point != with_comma))
        of_rows = of_rows.add_later(gather_notation_evidence(plan, rows))
        for name in sorted(plan.roles.compared):
            indices = np.flatnonzero(_match_selecting_cells(plan, chunk, name, select_rows))
            cells = replace(chunk, table=chunk.table.select([name]), rows=indices)
            of_cells = of_cells.add_later(gather_notation_evidence(plan, cells))
    return of_rows.add_later(of_cells)


def gather_certain_evidence(
    plan: ReadPlan, index: int, select_rows: SelectRows
) -> NotationEvidence:
    """Return the evidence of the rows that every notation includes, up to an unreadable line."""
    evidence = NotationEvidence()
    with skip_unreadable_lines():
        for chunk in read_included_rows(plan, index, list_evidence_names(plan), None):
            masks = [select_rows(replace(chunk, notation=x)) for x in list_notations(plan)]
            rows = chunk.take_rows(np.flatnonzero(np.all(masks, axis=0)))
            evidence = evidence.add_later(gather_notation_evidence(plan, rows))
    return evidence


def _match_selecting_cells(
    plan: ReadPlan, chunk: Chunk, name: str, select_rows: SelectRows
) -> Mask:
    """Return the rows that some notation excludes only because of their cell in the column name."""
    emptied = chunk.table.drop_columns(name).append_column(
        name, pa.nulls(chunk.row_count, pa.string())
    )
    is_selecting = np.zeros(chunk.row_count, np.bool_)
    for notation in list_notations(plan):
        assumed = replace(chunk, notation=notation)
        is_selecting |= ~select_rows(assumed) & select_rows(replace(assumed, table=emptied))
    return is_selecting


def list_notations(plan: ReadPlan) -> list[PlannedNotation]:
    return [
        _assume_notation(plan, mark, dict.fromkeys(plan.roles.compared, order))
        for mark in ".,"
        for order in DATE_ORDER_PATTERNS
    ]


def _assume_notation(plan: ReadPlan, mark: str, date_orders: dict[str, str]) -> PlannedNotation:
    decisions = SourceNotation(
        number_format=NumberFormat(mark), decimal_mark=mark, date_orders=date_orders
    )
    return PlannedNotation(plan, decisions)
