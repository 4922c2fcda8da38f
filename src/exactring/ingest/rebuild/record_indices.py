"""The global indices of the rows of files from which excluded records may have been deleted."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from exactring.datasets.manifest import ValueRules
from exactring.errors import InputError
from exactring.ingest.keys.selection import Selection
from exactring.ingest.rebuild.blank_rows import (
    BlankedColumns,
    UnselectedRecord,
    find_first_unselected,
)
from exactring.ingest.sources.chunk import Chunk, Mask
from exactring.job.arrays import Int64Array
from exactring.numerics.sampling.excluded_records import ExcludedRecords
from exactring.numerics.sampling.ranges import convert_ranges_to_mask, merge_ranges

MAX_DELETED_RECORD_COUNT = 1 << 18  # in one chunk; each needs the memory of an encoded record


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
    recorded_rows: Int64Array = merge_ranges(
        []
    )  # the merged ranges of the lineage's --exclude-rows
    classes: Mapping[str, Sequence[str]] = {}  # as in BlankedColumns

    @property
    def has_exclusions(self) -> bool:
        return self.excluded.included_count < self.excluded.record_count

    def match_included_rows(self, chunk: Chunk) -> Mask:
        layout, mask = self.layouts[chunk.cursor.source_index], np.ones(chunk.row_count, np.bool_)
        if layout.has_excluded_rows:
            stop = layout.first_index + chunk.cursor.source_row_count
            mask &= ~self.excluded.build_mask(stop - chunk.row_count, stop)
        if records := chunk.record_range:
            indices = self._find_indices(chunk, np.arange(chunk.row_count))
            mask &= (records.start <= indices) & (indices < records.stop)
        return mask

    def find_unselected_record(
        self,
        chunk: Chunk,
        match_included_rows: Callable[[Chunk], Mask],
        rules: ValueRules,
        blanked_columns: BlankedColumns,
    ) -> UnselectedRecord | None:
        """Return the least excluded record with a row in chunk that no recorded exclusion selects.

        match_included_rows applies the recorded exclusions by value.
        """
        layout = self.layouts[chunk.cursor.source_index]
        if not (layout.has_excluded_rows and self.has_exclusions):
            return None
        stop = layout.first_index + chunk.cursor.source_row_count
        start = stop - chunk.row_count
        is_unselected = self.excluded.build_mask(start, stop)
        is_unselected = is_unselected & ~convert_ranges_to_mask(self.recorded_rows, start, stop)
        if len(rows := np.flatnonzero(is_unselected)) > 0:
            rows = rows[match_included_rows(chunk.take_rows(rows))]
        return find_first_unselected(chunk, rows, start, rules, blanked_columns)

    def locate_records(self, chunk: Chunk) -> IncludedRecords:
        records = chunk.record_range or self.find_records(chunk)
        included = chunk.take_rows(np.flatnonzero(self.match_included_rows(chunk)))
        is_excluded = self.excluded.build_mask(records.start, records.stop)
        return IncludedRecords(included, records.start, ~is_excluded)

    def find_records(self, chunk: Chunk) -> range:
        """The results for consecutive tables cover all records, also those that have no row."""
        layout, stop_row = self.layouts[chunk.cursor.source_index], chunk.cursor.source_row_count
        if stop_row > layout.row_count:
            raise InputError(f"{chunk.source_name} has more than {layout.row_count} rows")
        is_first, is_last = stop_row == chunk.row_count, stop_row == layout.row_count
        indices = self._find_indices(chunk, np.array([0] if is_last else [0, chunk.row_count]))
        start = layout.first_index * (chunk.first_index > 0) if is_first else int(indices[0])
        return range(start, layout.stop_index if is_last else int(indices[1]))

    def _find_indices(self, chunk: Chunk, rows: Int64Array) -> Int64Array:
        """Return the global indices of the ascending rows, which count from the start of chunk."""
        layout = self.layouts[chunk.cursor.source_index]
        source_rows = rows + (chunk.cursor.source_row_count - chunk.row_count)
        if layout.has_excluded_rows:
            return layout.first_index + source_rows
        return self.excluded.find_included(layout.first_rank + source_rows)


def split_long_chunks(locator: RecordLocator | None, chunks: Iterator[Chunk]) -> Iterator[Chunk]:
    """Repeat each chunk that stands for too many deleted records, once for each range of them."""

    def iterate_chunks(locator: RecordLocator) -> Iterator[Chunk]:
        for chunk in chunks:
            records, size = locator.find_records(chunk), chunk.row_count + MAX_DELETED_RECORD_COUNT
            if len(records) <= size:
                yield chunk
                continue
            for offset in range(0, len(records), size):
                record_range = records[offset : offset + size]
                yield replace(chunk, record_range=record_range, is_table_repeated=offset > 0)

    return chunks if locator is None else iterate_chunks(locator)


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
