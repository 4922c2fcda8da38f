"""The dataset that `rebuild` repeats."""

from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from typing import Literal, NamedTuple, Protocol

import numpy as np

from exactring.datasets.manifest import ColumnKind, ValueRules
from exactring.datasets.stored_exclusions import (
    StoredExclusion,
    StoredExclusions,
)
from exactring.datasets.stored_lineage import CellHashes, DatasetLineage
from exactring.datasets.stored_notation import CellReading, ExclusionReading, StoredNotation
from exactring.errors import InputError
from exactring.ingest.sources.chunk import Chunk, Mask
from exactring.numerics.sampling.excluded_records import ExcludedRecords

# What the input has for excluded records. "unchanged": rows with any cells. "blank": some are CSV
# rows of bare separators, which are otherwise no records. "absent": no row for any of them.
ExcludedRowForm = Literal["unchanged", "blank", "absent"]


class IncludedRows(NamedTuple):
    chunk: Chunk  # the included rows only
    is_included: Mask  # for each record from chunk.first_index on


class RowChecker(Protocol):
    """Checks of `rebuild` that the dataset hash does not imply. They raise MismatchError."""

    column_names: list[str]  # that the original's exclusions read
    unapplied_items: set[StoredExclusion]  # that select an included row, and so are a job's

    def check_rows(self, rows: IncludedRows, rules: ValueRules) -> None:
        """Called in every pass, on any thread."""

    def check_excluded_rows(self, chunk: Chunk, is_excluded: Mask, rules: ValueRules) -> None:
        """Like check_rows, for a chunk that still has the rows of its excluded records."""

    def finish_checks(self, directory: Path) -> None:
        """directory has the manifest and the key files of the rebuilt dataset."""

    def check_cell_hashes(self, hashes: list[CellHashes]) -> None:
        """hashes has an item for each source."""


class OriginalDataset(NamedTuple):
    """The dataset that `rebuild` repeats. Its excluded records replace every exclusion option."""

    dataset_hash: str
    excluded_records: ExcludedRecords
    exclusions: StoredExclusions
    checker: RowChecker
    complete_lineage: Callable[[DatasetLineage], DatasetLineage]  # that of the rebuilt dataset
    key_kinds: dict[str, ColumnKind]  # by column, if its manifest has them
    row_form: ExcludedRowForm = "unchanged"
    notation: StoredNotation | None = None  # decides what only erased records showed
    cell_readings: dict[str, tuple[CellReading, ...]] | None = None  # of its exclusions
    exclusion_readings: dict[str, ExclusionReading] | None = None


def restore_indices(chunk: Chunk, excluded: ExcludedRecords) -> IncludedRows:
    """Give a chunk of an input without the excluded records those that follow each of its rows."""
    ranks = np.array([chunk.first_index, chunk.first_index + chunk.row_count])
    if ranks[1] > excluded.included_count:
        raise InputError(f"the input has more than {excluded.included_count} rows")
    bounds = excluded.find_included(ranks[ranks < excluded.included_count]).tolist()
    start, stop = bounds[0] if ranks[0] > 0 else 0, [*bounds, excluded.record_count][1]
    return IncludedRows(replace(chunk, first_index=start), ~excluded.build_mask(start, stop))
