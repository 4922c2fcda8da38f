"""The reads of ModelFile, served from one sequential pass over all chunks."""

from collections import deque
from collections.abc import Iterable, Iterator

import numpy as np

from exactring.datasets.manifest import OTHER_CATEGORY
from exactring.job.arrays import Int32Array
from exactring.job.layout import Layout


class ModelStream:
    """Dense chunks must be read first, then embedding rows, each in ascending order.

    The row of OTHER_CATEGORY can be read at any time while its table is the current one.
    """

    def __init__(self, layout: Layout, masters: Iterator[Int32Array]) -> None:
        self.layout, self._masters = layout, enumerate(masters)
        self._tensor_index = -1
        self._buffers: deque[tuple[int, Int32Array]] = deque()  # row_start and rows
        self._row_end = 0  # of the last buffer
        self._other_row = np.empty((0, 0), np.int32)

    def read_chunks(self, chunk_indices: Iterable[int]) -> Iterator[Int32Array]:
        for chunk_index in chunk_indices:
            yield next(master for index, master in self._masters if index == chunk_index)

    def read_rows(self, tensor_index: int, row_start: int, row_count: int) -> Int32Array:
        row_end = row_start + row_count
        while (self._tensor_index, self._row_end) < (tensor_index, row_end):
            self._buffer_next_chunk()
            while self._buffers and (
                self._tensor_index < tensor_index
                or self._buffers[0][0] + len(self._buffers[0][1]) <= row_start
            ):
                self._buffers.popleft()
        if (row_start, row_count) == (OTHER_CATEGORY, 1):
            return self._other_row
        first_row = self._buffers[0][0]
        assert first_row <= row_start, "embedding rows must be read in ascending order"
        rows = np.concatenate([rows for _, rows in self._buffers])
        return rows[row_start - first_row : row_end - first_row]

    def _buffer_next_chunk(self) -> None:
        chunk_index, master = next(self._masters)
        chunk = self.layout.chunks[chunk_index]
        if chunk.tensor_index != self._tensor_index:
            self._buffers.clear()
        self._tensor_index, self._row_end = chunk.tensor_index, chunk.row_start + chunk.row_count
        rows = master.reshape(chunk.row_count, -1)
        self._buffers.append((chunk.row_start, rows))
        if chunk.row_start <= OTHER_CATEGORY < self._row_end:
            self._other_row = rows[OTHER_CATEGORY - chunk.row_start][None]
