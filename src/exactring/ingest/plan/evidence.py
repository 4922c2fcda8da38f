"""What the scan of a split reports to the plan. merge_evidence is associative."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np
from msgspec import Struct, field, structs

from exactring.ingest.features import Features
from exactring.ingest.fit.checks.kind_checks import UncertainKindError, check_for_codes
from exactring.ingest.plan.key_cells import CellSample, merge_cell_samples, sample_key_cells
from exactring.ingest.plan.notation_evidence import NotationEvidence, gather_notation_evidence
from exactring.ingest.plan.read_plan import ReadPlan
from exactring.ingest.sources.arrow_types import may_hold_text
from exactring.ingest.sources.chunk import Chunk

INDEX_SUM_MODULUS = 2**63


class ReadEvidence(Struct, frozen=True, kw_only=True, omit_defaults=True):
    row_count: int = 0
    excluded_count: int = 0
    excluded_index_sum: int = 0
    notation: NotationEvidence = field(default_factory=NotationEvidence)
    # That of the excluded cells of the compared columns. It decides nothing.
    excluded_notation: NotationEvidence = field(default_factory=NotationEvidence)
    key_cells: dict[str, CellSample] = field(default_factory=dict)  # of excluded rows too
    has_invalid_cells: bool = False
    code_names: frozenset[str] = frozenset()  # those of integer_names with a cell like 007
    currencies: dict[str, tuple[str, ...]] = field(default_factory=dict)  # by column name
    # The columns of a CSV file that were converted to floats, so that notation lacks their text
    converted_fractions: frozenset[str] = frozenset()
    converted_integers: frozenset[str] = frozenset()
    has_summaries: bool = False
    summary_state: bytes = b""  # of the SummaryFinder after the last row


def gather_evidence(plan: ReadPlan, chunk: Chunk, features: Features | None) -> ReadEvidence:
    """chunk has only the included rows. features are theirs, or None if a cell is invalid."""
    row_count, excluded_index_sum, excluded_notation = chunk.table.num_rows, 0, NotationEvidence()
    if chunk.rows is not None:
        rows = np.delete(np.arange(row_count), chunk.rows)
        excluded_index_sum = int(rows.sum()) + len(rows) * chunk.first_index
        compared = chunk.table.select(sorted(plan.roles.compared))
        excluded_notation = gather_notation_evidence(
            plan, replace(chunk, table=compared, rows=rows)
        )
    if chunk.is_table_repeated:  # its first chunk counted these included rows as excluded
        excluded_index_sum -= int(np.arange(row_count).sum()) + row_count * chunk.first_index
        row_count = 0
    fields = chunk.table.schema if chunk.separator and chunk.row_count else ()
    converted = frozenset(item.name for item in fields if not may_hold_text(item.type))
    currencies = chunk.notation.currencies.copy()  # other threads add to it
    return ReadEvidence(
        row_count=row_count,
        excluded_count=row_count - chunk.row_count,
        excluded_index_sum=excluded_index_sum % INDEX_SUM_MODULUS,
        notation=structs.replace(
            gather_notation_evidence(plan, chunk),
            has_fractions=features is not None and _has_fractions(plan, features),
        ),
        excluded_notation=excluded_notation,
        key_cells=sample_key_cells(plan, chunk),
        has_invalid_cells=features is None,
        code_names=frozenset(_list_code_names(plan, chunk, features)),
        currencies={name: tuple(sorted(items)) for name, items in currencies.items() if items},
        converted_fractions=converted & chunk.fraction_names,
        converted_integers=converted - chunk.fraction_names,
        has_summaries=bool(chunk.summaries),
        summary_state=chunk.cursor.summary_state,
    )


def merge_evidence(earlier: ReadEvidence, later: ReadEvidence) -> ReadEvidence:
    index_sum = earlier.excluded_index_sum + later.excluded_index_sum
    return ReadEvidence(
        row_count=earlier.row_count + later.row_count,
        excluded_count=earlier.excluded_count + later.excluded_count,
        excluded_index_sum=index_sum % INDEX_SUM_MODULUS,
        notation=earlier.notation.add_later(later.notation),
        excluded_notation=earlier.excluded_notation.add_later(later.excluded_notation),
        key_cells=merge_cell_samples(earlier.key_cells, later.key_cells),
        has_invalid_cells=earlier.has_invalid_cells or later.has_invalid_cells,
        code_names=earlier.code_names | later.code_names,
        currencies=earlier.currencies
        | {
            name: tuple(dict.fromkeys(earlier.currencies.get(name, ()) + symbols))
            for name, symbols in later.currencies.items()
        },
        converted_fractions=earlier.converted_fractions | later.converted_fractions,
        converted_integers=earlier.converted_integers | later.converted_integers,
        has_summaries=earlier.has_summaries or later.has_summaries,
        summary_state=later.summary_state or earlier.summary_state,
    )


def _has_fractions(plan: ReadPlan, features: Features) -> bool:
    kinds = (kind for kind in plan.feature_kinds.values() if kind != "text")
    columns = (x for kind, x in zip(kinds, features.values, strict=True) if kind == "number")
    return any((np.floor(values) < values).any() for values in columns)


def _list_code_names(plan: ReadPlan, chunk: Chunk, features: Features | None) -> Sequence[str]:
    if features is None or chunk.row_count == 0 or not plan.integer_names:
        return ()
    numeric_names = (name for name, kind in plan.feature_kinds.items() if kind != "text")
    indices = {name: index for index, name in enumerate(numeric_names)}
    try:
        columns = {name: indices[name] for name in plan.integer_names}
        check_for_codes(chunk, features.values, columns, plan.rules, plan.dialect.reader_version)
    except UncertainKindError as error:
        return list(error.names)
    return ()
