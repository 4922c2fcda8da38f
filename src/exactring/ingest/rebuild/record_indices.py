"""The global indices of the rows of files from which excluded records may have been deleted."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from exactring.errors import InputError
from exactring.ingest.keys.selection import Selection
from exactring.ingest.sources.chunk import Chunk, Mask
from exactring.numerics.sampling.excluded_records import ExcludedRecords


class IncludedRecords(NamedTuple):
    chunk: Chunk  # the included rows; its own first_index counts the rows of the input
    first_index: int
    is_included: Mask  # for each record from first_index on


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

    @property
    def has_exclusions(self) -> bool:
        return self.excluded.included_count < self.excluded.record_count

    def match_included_rows(self, chunk: Chunk) -> Mask:
        layout = self.layouts[chunk.cursor.source_index]
        if not layout.has_excluded_rows:
            return np.ones(chunk.row_count, np.bool_)
        stop = layout.first_index + chunk.cursor.source_row_count
        return ~self.excluded.build_mask(stop - chunk.row_count, stop)

    def locate_records(self, chunk: Chunk) -> IncludedRecords:
        """The results for consecutive chunks cover all records, also those that have no row."""
        layout, stop_row = self.layouts[chunk.cursor.source_index], chunk.cursor.source_row_count
        if stop_row > layout.row_count:
            raise InputError(f"{chunk.source_name} has more than {layout.row_count} rows")
        rows = np.array([stop_row - chunk.row_count, stop_row])
        indices = layout.first_index + rows
        if not layout.has_excluded_rows:
            indices = self.excluded.find_included(layout.first_rank + rows[rows < layout.row_count])
        start = int(indices[0]) if rows[0] > 0 else layout.first_index * (chunk.first_index > 0)
        stop = int(indices[1]) if stop_row < layout.row_count else layout.stop_index
        included = chunk.take_rows(np.flatnonzero(self.match_included_rows(chunk)))
        return IncludedRecords(included, start, ~self.excluded.build_mask(start, stop))


def restore_selection(selection: Selection, records: IncludedRecords) -> Selection:
    """Convert a selection from the rows of a chunk to the records that the chunk stands for."""
    rows, offsets = np.flatnonzero(selection.is_included), np.flatnonzero(records.is_included)
    for evidence in selection.evidence.columns.values():
        if evidence.retained_index is not None:
            rank = np.searchsorted(rows, evidence.retained_index - records.chunk.first_index)
            evidence.retained_index = records.first_index + int(offsets[rank])
    indices = np.zeros(len(records.is_included), np.int64)
    indices[offsets] = rows
    keys = [item.take(pa.array(indices, mask=~records.is_included)) for item in selection.keys]
    return selection._replace(is_included=records.is_included, keys=keys)
