"""The master weights and moments of the chunks that one worker holds."""

import bisect
import functools
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from exactring.errors import CorruptionError, InputError
from exactring.job.arrays import Bytes, Int32Array, Int64Array, SparseRows
from exactring.job.layout import STATE_BYTES_PER_VALUE, Layout
from exactring.job.spec import Job
from exactring.kernels.backend import get_backend_index
from exactring.kernels.task_queue import NO_THREAD_STATE
from exactring.kernels.threads import ThreadPool
from exactring.numerics.checksummed_arrays import ChecksummedArrays, sum_regions
from exactring.numerics.digest_trees import LEAF_VALUE_COUNT, DigestTrees
from exactring.numerics.optimizers.coefficients import CoefficientTables
from exactring.numerics.optimizers.initialization import initialize_master
from exactring.numerics.optimizers.monotonic import build_bound_table
from exactring.numerics.optimizers.quantization import get_master_limit, to_compute_bytes
from exactring.numerics.optimizers.update import (
    COLUMN_COUNT,
    COMMITTED_OFFSET,
    COMPUTE_WIDTH,
    MOMENT_DISTANCE,
    PLACEMENT_COLUMN_COUNT,
    ROW_CHUNK,
    SLOT,
    SPARE_OFFSET,
    TENSOR,
    VALUE_COUNT,
    StateArrays,
    locate_rows,
    restore_rows,
    sum_counts,
    update_chunks,
    update_rows,
)
from exactring.numerics.word_arena import WordArena

_LEAF_SHIFT = LEAF_VALUE_COUNT.bit_length() - 1
# A change of the held chunks copies the kept ones only if their size leaves this range.
_MIN_ARENA_USAGE, _INITIAL_ARENA_USAGE = 0.3, 0.6
_NO_DIFFERENCES = np.empty(0, np.uint8)
_CHECKSUM_MASK = (1 << 32) - 1


class _UndoRecord(NamedTuple):
    row_table: Int64Array
    old_state: Int32Array  # shape (2, value count): masters, moments


class HeldState:
    """A committed state, and at most one pending update on top of it.

    apply_dense, apply_sparse and hash_chunks may run concurrently on distinct chunks. The methods
    that read the committed state may run beside each other, but not beside a method that writes.
    """

    def __init__(self, job: Job, layout: Layout) -> None:
        self._job, self._layout, self._backend = job, layout, get_backend_index()
        self._get_coefficients = functools.lru_cache(1)(CoefficientTables(job, layout).build_table)
        self._counts = np.zeros((layout.chunk_count, 2), np.int64)
        self._bounds = build_bound_table(job, layout)
        self._checksummed_bounds = ChecksummedArrays("bounds of the weights", *self._bounds)
        self._undo_log: list[_UndoRecord] = []
        self.chunk_indices: Int64Array = np.empty(0, np.int64)  # held, ascending
        self._placements = _build_placements(layout)
        is_dense = np.arange(layout.chunk_count) < layout.dense_chunk_count
        self._region_sizes = 2 * self._placements[:, MOMENT_DISTANCE] * (1 + is_dense)
        # One array for all held chunks, so that random rows hit few huge pages.
        self._arena = WordArena(0)
        self._words = self._arena.words
        # Where each chunk's state is with the pending update: a dense chunk's spare buffer.
        self._newest_offsets = self._placements[:, COMMITTED_OFFSET].copy()
        self.trees = DigestTrees(self._placements[:, SLOT].copy(), layout.chunk_value_counts)
        # By chunk, the sum of the words of its state, without and with the pending update.
        self._committed_checksums, self._newest_checksums = np.zeros(
            (2, layout.chunk_count), np.int64
        )
        self._checksum_tables()

    def set_chunks(self, chunk_indices: Int64Array) -> None:
        """Hold exactly chunk_indices. Chunks that stay keep their state, and new ones are zero.

        After a MemoryError, the object must be discarded.
        """
        if self._undo_log or len(self._find_pending_dense_chunks()):
            raise RuntimeError("set_chunks needs the pending update committed or rolled back")
        held = np.unique(np.asarray(chunk_indices, np.int64))
        if len(held) and not 0 <= held[0] <= held[-1] < self._layout.chunk_count:
            raise ValueError(f"chunk_indices must be below {self._layout.chunk_count}: {held}")
        if np.array_equal(held, self.chunk_indices):
            return
        self._verify_tables()
        kept = np.intersect1d(held, self.chunk_indices)
        for chunk_index in np.setdiff1d(self.chunk_indices, held).tolist():
            self._free_chunk(chunk_index)
        word_count = int(self._region_sizes[held].sum())
        is_oversized = word_count < _MIN_ARENA_USAGE * self._arena.capacity
        if is_oversized or not all(map(self._allocate_chunk, np.setdiff1d(held, kept).tolist())):
            self._replace_arena(held, kept, word_count)
        self.chunk_indices = held
        self._placements[held, SLOT] = np.arange(len(held))
        self._newest_offsets = self._placements[:, COMMITTED_OFFSET].copy()
        trees = DigestTrees(self._placements[:, SLOT].copy(), self._layout.chunk_value_counts)
        trees.copy_trees(self.trees, kept)
        self.trees = trees
        self._checksum_tables()

    def initialize_chunk(self, chunk_index: int, master: Int32Array | None = None) -> None:
        """Set the state of step 0. master replaces the random weights, for a warm start."""
        if master is None:
            master = initialize_master(self._job, self._layout, chunk_index)
        tensor = self._layout.tensors[self._layout.chunks[chunk_index].tensor_index]
        limit = get_master_limit(tensor)
        if master.min() < -limit or master.max() > limit:
            raise InputError(f"{tensor.name} has an initial weight of magnitude above {limit}")
        self._replace_state(chunk_index, master.reshape(-1), 0)

    def load_chunk(self, chunk_index: int, buffer: Bytes | bytes | bytearray | memoryview) -> None:
        """Set the committed state from the result of export_chunk."""
        data = np.frombuffer(buffer, np.uint8)
        expected_size = STATE_BYTES_PER_VALUE * self._layout.chunk_value_counts[chunk_index]
        if data.size != expected_size:
            raise ValueError(f"chunk {chunk_index} has {data.size} bytes, expected {expected_size}")
        self._replace_state(chunk_index, *data.view("<i4").reshape(2, -1))

    def export_chunk(self, chunk_index: int) -> Bytes:
        """Return a copy of the committed state: all int32 masters, then all moment words."""
        value_count = self._layout.chunk_value_counts[chunk_index]
        return self._read_committed(chunk_index)[:, :value_count].flatten().view(np.uint8)

    def get_compute_bytes(self, chunk_indices: Int64Array) -> Bytes:
        """Return the compute bytes of the committed master weights."""
        layout = self._layout
        parts = [
            to_compute_bytes(layout, i, self._read_committed(i)[0, : layout.chunk_value_counts[i]])
            for i in chunk_indices
        ]
        return np.concatenate(parts) if parts else np.empty(0, np.uint8)

    def describe_arrays(self, step: int) -> StateArrays:
        """Return what the update kernels need, until the next set_chunks."""
        return StateArrays(
            self._words,
            self._placements,
            self._get_coefficients(step),
            self._counts,
            self.trees.arrays.changed_leaves,
            self._newest_offsets,
            self._newest_checksums,
            *self._bounds,
            self._backend,
        )

    def apply_dense(
        self, step: int, chunk_indices: Int64Array, totals: Int64Array, differences: Bytes | None
    ) -> None:
        """Compute the pending update of dense chunks, and their differences if requested."""
        value_count, byte_count = update_chunks(
            self.describe_arrays(step),
            np.ascontiguousarray(chunk_indices, np.int64),
            totals,
            _NO_DIFFERENCES if differences is None else differences,
        )
        if value_count < 0:
            raise ValueError(f"chunk_indices = {chunk_indices} must be dense and held")
        _check_size("totals", totals, value_count)
        if differences is not None:
            _check_size("differences", differences, byte_count)

    def apply_sparse(
        self,
        step: int,
        totals: SparseRows,
        with_differences: bool,
        thread_state_address: int = NO_THREAD_STATE,
    ) -> SparseRows | None:
        """Apply the pending update of embedding rows. The differences have the rows of totals."""
        row_table = np.empty((len(totals.rows), 3), np.int64)
        row_starts = self._layout.embedding_chunk_row_starts
        value_count = locate_rows(self._placements, row_starts, totals.rows, row_table)
        if value_count < 0:
            raise ValueError("totals.rows must be ascending, unique and inside held chunks")
        _check_size("totals.values", totals.values, value_count)
        differences = np.zeros(value_count, np.uint8) if with_differences else _NO_DIFFERENCES
        old_state = np.empty((2, value_count), np.int32)
        arrays = self.describe_arrays(step)
        update_rows(
            thread_state_address,
            arrays,
            row_table,
            totals.values,
            differences,
            old_state,
            _LEAF_SHIFT,
        )
        self._undo_log.append(_UndoRecord(row_table, old_state))
        return SparseRows(totals.rows, differences) if with_differences else None

    def hash_chunks(
        self, chunk_indices: Int64Array, thread_state_address: int = NO_THREAD_STATE
    ) -> Bytes:
        """Return the digests, of shape (n, 32), of the master weights with any pending update."""
        chunk_indices = np.ascontiguousarray(chunk_indices, np.int64)
        return self.trees.compute_roots(
            chunk_indices, self._words, self._newest_offsets, thread_state_address
        )

    def get_pending_counts(self, chunk_indices: Int64Array) -> Int64Array:
        """Return for each tensor (overflowing totals, updated weights at the constraint)."""
        return sum_counts(self._placements, self._counts, chunk_indices, len(self._layout.tensors))

    def get_newest_checksums(self) -> Int64Array:
        """Return each chunk's 32-bit checksum with the pending update, or 0 if it is not held."""
        checksums: Int64Array = self._newest_checksums & _CHECKSUM_MASK
        return checksums

    def verify_checksums(self, pool: ThreadPool) -> None:
        """Raise CorruptionError if the state or a cached digest has changed by itself.

        It reads the committed state of the dense chunks, and the newest of the embedding chunks.
        """
        self._verify_tables()
        self._checksummed_bounds.verify_checksums()
        self.trees.verify_checksums()
        held, placements = self.chunk_indices, self._placements
        is_dense = held < self._layout.dense_chunk_count
        expected = np.where(is_dense, self._committed_checksums[held], self._newest_checksums[held])
        regions = placements[held, COMMITTED_OFFSET], 2 * placements[held, MOMENT_DISTANCE]
        actual = sum_regions(pool.get_thread_state_address(), self._words, *regions)
        if len(damaged := held[(actual - expected) & _CHECKSUM_MASK != 0]):
            raise CorruptionError(f"the state of chunks {damaged} changed in memory")

    def commit(self) -> None:
        """Raises CorruptionError if the tables that locate the state have changed by themselves."""
        self._verify_tables()
        pending, placements = self._find_pending_dense_chunks(), self._placements
        if (self._newest_offsets[pending] != placements[pending, SPARE_OFFSET]).any():
            raise CorruptionError("the offset of a chunk's pending state changed in memory")
        placements[pending, SPARE_OFFSET] = placements[pending, COMMITTED_OFFSET]
        placements[pending, COMMITTED_OFFSET] = self._newest_offsets[pending]
        self._committed_checksums[:] = self._newest_checksums
        self._checksummed_tables.update_checksums()
        self._forget_pending()

    def rollback(self) -> None:
        """Discard whatever part of an update has been applied since the last commit."""
        changed_chunks = [self._find_pending_dense_chunks()]
        for record in reversed(self._undo_log):
            restore_rows(self._words, 0, self._placements, *record)
            changed_chunks.append(np.unique(record.row_table[:, ROW_CHUNK]))
        self.trees.arrays.changed_leaves[self._placements[np.concatenate(changed_chunks), SLOT]] = 1
        self._newest_checksums[:] = self._committed_checksums
        self._forget_pending()

    def _checksum_tables(self) -> None:
        trees = self.trees.arrays
        self._checksummed_tables = ChecksummedArrays(
            "tables of chunk offsets", self._placements, trees.slots, trees.leaf_counts
        )

    def _verify_tables(self) -> None:
        self._checksummed_tables.verify_checksums()

    def _allocate_chunk(self, chunk_index: int) -> bool:
        """Return whether the arena had room for chunk_index."""
        size = int(self._region_sizes[chunk_index])
        if (offset := self._arena.allocate_region(size)) is None:
            return False
        self._placements[chunk_index, COMMITTED_OFFSET] = offset
        if chunk_index < self._layout.dense_chunk_count:
            self._placements[chunk_index, SPARE_OFFSET] = offset + size // 2
        return True

    def _free_chunk(self, chunk_index: int) -> None:
        offsets = self._placements[chunk_index, [COMMITTED_OFFSET, SPARE_OFFSET]]
        self._arena.free_region(
            int(offsets[offsets >= 0].min()), int(self._region_sizes[chunk_index])
        )
        self._placements[chunk_index, [SLOT, COMMITTED_OFFSET, SPARE_OFFSET]] = -1
        self._committed_checksums[chunk_index] = self._newest_checksums[chunk_index] = 0

    def _replace_arena(self, held: Int64Array, kept: Int64Array, word_count: int) -> None:
        """Allocate the chunks in held, of word_count words, and copy the state of those in kept."""
        states = {chunk_index: self._get_state(chunk_index) for chunk_index in kept.tolist()}
        capacity = min(int(word_count / _INITIAL_ARENA_USAGE), int(self._region_sizes.sum()))
        self._arena = WordArena(capacity)
        self._words = self._arena.words
        for chunk_index in held.tolist():
            is_allocated = self._allocate_chunk(chunk_index)
            assert is_allocated, f"chunk {chunk_index} does not fit {capacity} words"
        for chunk_index, state in states.items():
            self._get_state(chunk_index)[:] = state

    def _find_pending_dense_chunks(self) -> Int64Array:
        return np.flatnonzero(self._newest_offsets != self._placements[:, COMMITTED_OFFSET])

    def _get_state(self, chunk_index: int) -> Int32Array:
        """Return a view of the masters and the moments as two rows, with their zero padding."""
        placement = self._placements[chunk_index]
        if placement[SLOT] < 0:
            raise ValueError(f"chunk {chunk_index} is not held")
        offset = placement[COMMITTED_OFFSET]
        return self._words[offset : offset + 2 * placement[MOMENT_DISTANCE]].reshape(2, -1)

    def _read_committed(self, chunk_index: int) -> Int32Array:
        """Like _get_state, but on a copy with the old rows if some are updated in place."""
        state = self._get_state(chunk_index)
        records = self._find_undo_records(chunk_index)
        if records:
            state = state.copy()
            offset = self._placements[chunk_index, COMMITTED_OFFSET]
            for record in reversed(records):
                restore_rows(state.reshape(-1), offset, self._placements, *record)
        return state

    def _find_undo_records(self, chunk_index: int) -> list[_UndoRecord]:
        records = []
        for row_table, old_state in self._undo_log:
            start, stop = (
                bisect.bisect_left(row_table[:, ROW_CHUNK], chunk_index + k) for k in (0, 1)
            )
            if start < stop:
                records.append(_UndoRecord(row_table[start:stop], old_state))
        return records

    def _replace_state(self, chunk_index: int, master: Int32Array, moments: Any) -> None:
        committed_offset = self._placements[chunk_index, COMMITTED_OFFSET]
        is_pending = self._newest_offsets[chunk_index] != committed_offset
        if is_pending or self._find_undo_records(chunk_index):
            raise RuntimeError(f"chunk {chunk_index} has a pending update")
        _check_size("master", master, self._layout.chunk_value_counts[chunk_index])
        state = self._get_state(chunk_index)
        state[0, : master.size], state[1, : master.size] = master, moments
        checksum = int(np.sum(master, dtype=np.int32)) + int(np.sum(moments, dtype=np.int32))
        self._committed_checksums[chunk_index] = self._newest_checksums[chunk_index] = checksum
        self.trees.arrays.changed_leaves[self._placements[chunk_index, SLOT]] = 1

    def _forget_pending(self) -> None:
        self._newest_offsets[:] = self._placements[:, COMMITTED_OFFSET]
        self._counts[:] = 0
        self._undo_log.clear()


def _build_placements(layout: Layout) -> Int64Array:
    """Return the placement table of a worker that holds no chunk."""
    placements = np.full((layout.chunk_count, PLACEMENT_COLUMN_COUNT), -1, np.int64)
    placements[:, TENSOR], *_, placements[:, COLUMN_COUNT] = layout.chunk_table.T
    placements[:, VALUE_COUNT] = value_counts = layout.chunk_value_counts
    placements[:, COMPUTE_WIDTH] = layout.chunk_compute_byte_counts // value_counts
    placements[:, MOMENT_DISTANCE] = value_counts + -value_counts % LEAF_VALUE_COUNT
    return placements


def _check_size(name: str, array: NDArray[Any], expected_size: int) -> None:
    if array.size != expected_size:
        raise ValueError(f"{name} has {array.size} elements, expected {expected_size}")
