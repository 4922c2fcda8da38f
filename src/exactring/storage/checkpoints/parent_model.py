"""Step 0 of a warm start: the parent's model file, with the embedding rows of the new job."""

from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from exactring.datasets.manifest import OTHER_CATEGORY
from exactring.job.arrays import Int32Array, Int64Array
from exactring.job.layout import Layout
from exactring.job.packed_integers import pack_pairs, unpack_pairs
from exactring.job.spec import Job, RowMap
from exactring.storage.checkpoints.model_file import ModelFile
from exactring.storage.checkpoints.model_stream import ModelStream

NEW_ROW = -1


def build_row_map(parent_rows: Int64Array, parent_row_count: int) -> RowMap:
    """parent_rows has each row's number in the parent's table, ascending, or else NEW_ROW."""
    rows = np.flatnonzero(parent_rows != NEW_ROW)
    runs = [_list_runs(rows, parent_rows[rows]), _list_runs(parent_rows[rows], rows)]
    return RowMap(
        parent_row_count=parent_row_count, runs=pack_pairs(runs[0]), parent_runs=pack_pairs(runs[1])
    )


def _list_runs(rows: Int64Array, other_rows: Int64Array) -> Int64Array:
    """Return the half-open ranges of rows within which both arrays are consecutive."""
    cuts = np.flatnonzero((np.diff(rows) != 1) | (np.diff(other_rows) != 1))
    return np.column_stack((rows[np.r_[0, cuts + 1]], rows[np.r_[cuts, -1]] + 1))


class ParentModel:
    """Reads the chunks of layout, which is that of job, from source.

    source is the bundle's directory, with which reads are thread-safe, or a stream of its model.
    row_maps has one item for each embedding table, or none if the vocabularies are the parent's.
    A new key starts as a copy of the unknown keys' row, so step 0 scores it as the parent does.
    """

    def __init__(
        self, source: Path | ModelStream, job: Job, layout: Layout, row_maps: Sequence[RowMap]
    ) -> None:
        self._layout, parent_layout = layout, layout
        if row_maps:
            counts = tuple(item.parent_row_count for item in row_maps)
            data = replace(job.data, categorical_cardinalities=counts)
            parent_layout = Layout(replace(job, data=data))
        self._file = ModelFile(source, parent_layout) if isinstance(source, Path) else source
        self._runs = [
            [unpack_pairs(runs, item.parent_row_count) for runs in (item.runs, item.parent_runs)]
            for item in row_maps
        ]

    def read_chunks(self, chunk_indices: Iterable[int]) -> Iterator[Int32Array]:
        """Like ModelFile.read_chunks. chunk_indices is ascending, or has one band."""
        indices = list(chunk_indices)
        first_mapped = self._layout.dense_chunk_count if self._runs else self._layout.chunk_count
        yield from self._file.read_chunks(index for index in indices if index < first_mapped)
        yield from (self._read_embeddings(index) for index in indices if index >= first_mapped)

    def _read_embeddings(self, chunk_index: int) -> Int32Array:
        tensor_index, row_start, row_count, _, width = self._layout.chunks[chunk_index]
        runs, parent_runs = self._runs[tensor_index - self._layout.dense_tensor_count]
        rows = np.arange(row_start, row_start + row_count)
        run_indices = np.searchsorted(runs[:, 0], rows, side="right") - 1
        is_kept = rows < runs[run_indices, 1]
        sources = (rows - runs[run_indices, 0] + parent_runs[run_indices, 0])[is_kept]
        master = np.empty((row_count, width), np.int32)
        if len(sources) < row_count:
            master[:] = self._file.read_rows(tensor_index, OTHER_CATEGORY, 1)
        if len(sources) > 0:
            first, last = int(sources[0]), int(sources[-1])
            span = self._file.read_rows(tensor_index, first, last + 1 - first)
            master[is_kept] = span[sources - first]
        return master.reshape(-1)
