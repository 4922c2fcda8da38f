"""Recomputes single rows of another worker's slice from their records; see checked_rows.py."""

import numpy as np

from exactring.job.arrays import Batch, Bytes
from exactring.job.layout import Layout
from exactring.job.spec import Job
from exactring.kernels.buffers import allocate_arrays
from exactring.kernels.threads import ThreadPool
from exactring.numerics.model.checks.checked_rows import count_record_bytes, unpack_records
from exactring.numerics.model.gradients.embedding_gradients import EmbeddingGradients
from exactring.numerics.model.micro_batch import ForwardRows, MicroBatch
from exactring.numerics.model.network import Network
from exactring.numerics.model.statistics import TRACE_DIGEST

_GROUP_ROW_COUNT = 256  # rows that run together


class RowChecker:
    """Runs the training kernels on buffers of its own, and discards the gradients."""

    def __init__(self, job: Job, layout: Layout, network: Network, pool: ThreadPool) -> None:
        """network is a trainer's, which keeps its level tables and weight sums current."""
        widths, level_count = layout.embedding_widths, network.numeric_column_count
        self._record_bytes = count_record_bytes(layout, level_count)
        self._digests, self._positions, levels, categories, *targets, storage = allocate_arrays(
            [
                *[((_GROUP_ROW_COUNT,), np.int64)] * 2,
                ((_GROUP_ROW_COUNT, level_count), np.int8),
                ((_GROUP_ROW_COUNT, len(widths)), np.int32),
                ((_GROUP_ROW_COUNT, layout.target_byte_count), np.uint8),
                ((_GROUP_ROW_COUNT,), np.int32),
                ((_GROUP_ROW_COUNT * int(widths.sum()),), np.uint8),
            ]
        )
        # The records' embedding rows form tables of their own, in which record i has category i.
        categories[:] = np.arange(_GROUP_ROW_COUNT)[:, None]
        self._batch = Batch(levels, categories, *targets)
        self._tables = storage, _GROUP_ROW_COUNT * (widths.cumsum() - widths), widths
        network = network._replace(
            storage=storage,
            table_offsets=self._tables[1],
            table_row_starts=_GROUP_ROW_COUNT * np.arange(len(widths) + 1),
        )
        self._micro_batch = MicroBatch(
            job, layout, network, pool, takes_kept_rows=False, sums_gradients=False
        )
        self._deltas = EmbeddingGradients(layout, pool, _GROUP_ROW_COUNT * bool(len(widths))).deltas
        self._row_count = 0  # of the last group

    def find_mismatches(self, step: int, records: Bytes) -> list[int]:
        """Return the positions of the records whose digests differ from this worker's."""
        table, positions = records.reshape(-1, self._record_bytes), []
        for start in range(0, len(table), _GROUP_ROW_COUNT):
            positions += self._check_group(step, table[start : start + _GROUP_ROW_COUNT])
        return positions

    def _check_group(self, step: int, records: Bytes) -> list[int]:
        row_count, batch = len(records), self._batch
        inputs = batch.levels, batch.labels, batch.weights
        unpack_records(records, self._digests, self._positions, *inputs, *self._tables)
        if row_count == self._row_count:  # in a small step, start takes as long as its kernel
            self._micro_batch.repeat(step)
        else:
            self._row_count, batch = 0, Batch._make([array[:row_count] for array in batch])
            rows = ForwardRows(self._positions[:row_count], batch)
            self._micro_batch.start(step, rows, self._deltas, first_sample=0, is_layered=False)
            self._row_count = row_count
        actual, expected = (
            self._micro_batch.get_traces()[:, TRACE_DIGEST],
            self._digests[:row_count],
        )
        if actual.tolist() == expected.tolist():
            return []
        mismatches: list[int] = self._positions[:row_count][actual != expected].tolist()
        return mismatches
