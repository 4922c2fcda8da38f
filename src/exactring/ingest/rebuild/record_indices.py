"""The global indices of the rows of files from which excluded records may have been deleted."""

import dataclasses
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from exactring.errors import MismatchError
from exactring.ingest.sources.chunk import Chunk, Mask
from exactring.numerics.sampling.excluded_records import ExcludedRecords


class SourceLayout(NamedTuple):
    """Where the rows of one file belong."""

    first_index: int
    stop_index: int  # the next file's first_index: a deleted file has only excluded records
    first_rank: int  # the count of included records before first_index
    row_count: int
    has_excluded_rows: bool  # else it has a row only for each included record


class RecordLocator(NamedTuple):
    """Replaces the exclusions in the scan of a rebuild."""

    excluded: ExcludedRecords
    layouts: Sequence[SourceLayout]  # by source index
    keeps_blank_rows: bool

    def select_rows(self, chunk: Chunk) -> tuple[Chunk, Mask]:
        """Return the included rows, and for each record from their first_index on, whether it is.

        The results for consecutive chunks cover all records, also those that have no row.
        """
        layout, stop_row = self.layouts[chunk.cursor.source_index], chunk.cursor.source_row_count
        if stop_row > layout.row_count:
            raise MismatchError(f"{chunk.source_name} has more than {layout.row_count} rows")
        rows = np.array([stop_row - chunk.row_count, stop_row])
        indices = layout.first_index + rows
        if layout.has_excluded_rows:
            chunk = chunk.take_rows(np.flatnonzero(~self.excluded.build_mask(*indices)))
        else:
            indices = self.excluded.find_included(layout.first_rank + rows[rows < layout.row_count])
        start = int(indices[0]) if rows[0] > 0 else layout.first_index * (chunk.first_index > 0)
        stop = int(indices[1]) if stop_row < layout.row_count else layout.stop_index
        return dataclasses.replace(chunk, first_index=start), ~self.excluded.build_mask(start, stop)
