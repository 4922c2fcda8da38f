"""Quantile levels from order statistics of a sample that depends only on the global indices."""

import threading
from collections.abc import Sequence

import numpy as np
from llvmlite import ir
from numba import types

from exactring.datasets.manifest import NumericColumn
from exactring.ingest.features import Float32Array, NumericKind
from exactring.job.arrays import MISSING_LEVEL, Bytes, Int8Array, Int64Array
from exactring.kernels.ir.intrinsics import (
    INT16,
    INT32,
    INT64,
    CallSite,
    Value,
    define_intrinsic,
    emit_shuffle,
)
from exactring.kernels.ir.vectors import count_trailing_zeros
from exactring.kernels.jit import compile_kernel, helper_kernel
from exactring.kernels.random import draw_bits

MAX_SAMPLE_SIZE = 1 << 17
_COLUMNS_PER_LOCK = 32
_LEVEL_COUNT = 255
_LOG_FRACTION = 20
_FAN_OUT = 16
_TABLE_SIZE = _FAN_OUT**2
_TILE_ROW_COUNT = 256


@define_intrinsic(types.int64)
def _count_not_above(site: CallSite, array: Value, index: Value, value: Value) -> Value:
    """Return how many of the _FAN_OUT float32 from array[index] on are at most value."""
    builder, vector_type = site.builder, ir.VectorType(ir.FloatType(), _FAN_OUT)
    pointer = builder.bitcast(site.get_pointer(array, index), vector_type.as_pointer())
    first_lane = builder.insert_element(vector_type(None), value, INT32(0))
    values = emit_shuffle(builder, first_lane, first_lane, [0] * _FAN_OUT)
    mask = builder.fcmp_ordered("<=", builder.load(pointer, align=4), values)
    return builder.zext(builder.ctpop(builder.bitcast(mask, INT16)), INT64)


@compile_kernel(
    "void(float32[:, ::1], float32[:, ::1], float32[:, ::1], int8[:, ::1], int8[:, ::1])"
)
def _find_levels(
    values: Float32Array,
    coarse_edges: Float32Array,
    edges: Float32Array,
    tables: Int8Array,
    levels: Int8Array,
) -> None:
    for start in range(0, len(levels), _TILE_ROW_COUNT):
        for column in range(len(values)):
            for row in range(start, min(start + _TILE_ROW_COUNT, len(levels))):
                value = values[column, np.uint64(row)]
                rank = _FAN_OUT * _count_not_above(coarse_edges, column * _FAN_OUT, value)
                rank += _count_not_above(edges, column * _TABLE_SIZE + rank, value)
                level = tables[column, np.uint64(rank)]
                levels[np.uint64(row), column] = MISSING_LEVEL if np.isnan(value) else level


@compile_kernel("int64(int64[::1], int64, int64[::1], uint8[::1])")
def _select_rows(indices: Int64Array, min_rank: int, rows: Int64Array, ranks: Bytes) -> int:
    """Store the rows whose rank is at least min_rank, which has probability 2**-min_rank."""
    row_count = 0
    for row in range(len(indices)):
        rank = count_trailing_zeros(draw_bits(np.uint64(0), indices[row]))
        rows[row_count], ranks[row_count] = row, rank
        row_count += rank >= min_rank
    return row_count


@helper_kernel
def _extend_sample(
    values: Float32Array,
    rows: Int64Array,
    ranks: Bytes,
    sample: Float32Array,
    kept_ranks: Bytes,
    state: Int64Array,
) -> None:
    """Append the values of rows, and thin the sample whenever it is full."""
    size, min_rank = state[0], state[1]
    for index in range(len(rows)):
        value, rank = values[np.uint64(rows[index])], ranks[index]
        sample[np.uint64(size)], kept_ranks[np.uint64(size)] = value, rank
        size += (rank >= min_rank) & (not np.isnan(value))
        while size == len(sample):
            min_rank, size = min_rank + 1, 0
            for item in range(len(sample)):
                rank = kept_ranks[item]
                sample[np.uint64(size)], kept_ranks[np.uint64(size)] = sample[item], rank
                size += rank >= min_rank
    state[0], state[1] = size, min_rank


@compile_kernel(
    "void(float32[:, ::1], int64[::1], uint8[::1], float32[:, ::1], uint8[:, ::1], int64[:, ::1])"
)
def _extend_samples(
    values: Float32Array,
    rows: Int64Array,
    ranks: Bytes,
    samples: Float32Array,
    sample_ranks: Bytes,
    states: Int64Array,
) -> None:
    for column in range(len(values)):
        _extend_sample(
            values[column], rows, ranks, samples[column], sample_ranks[column], states[column]
        )


@compile_kernel(
    "void(float32[::1], int64[::1], uint8[::1], int64[::1], float32[:, ::1], uint8[:, ::1],"
    " int64[:, ::1])"
)
def _extend_ragged_samples(
    values: Float32Array,
    rows: Int64Array,
    ranks: Bytes,
    offsets: Int64Array,
    samples: Float32Array,
    sample_ranks: Bytes,
    states: Int64Array,
) -> None:
    for column in range(len(states)):
        start, stop = offsets[column], offsets[column + 1]
        sample, kept_ranks, state = samples[column], sample_ranks[column], states[column]
        _extend_sample(values, rows[start:stop], ranks[start:stop], sample, kept_ranks, state)


class LevelTables:
    def __init__(self, columns: Sequence[NumericColumn]) -> None:
        self._edges = np.full((len(columns), _TABLE_SIZE), np.inf, np.float32)
        self._levels = np.zeros((len(columns), _TABLE_SIZE), np.int8)
        for index, column in enumerate(columns):
            self._edges[index, : len(column.edges)] = column.edges
            self._levels[index, : len(column.levels)] = column.levels
        self._coarse_edges = self._edges[:, _FAN_OUT - 1 :: _FAN_OUT].copy()

    def write_levels(self, values: Float32Array, levels: Int8Array) -> None:
        """values is indexed by column and row, and levels by row and column."""
        _find_levels(values, self._coarse_edges, self._edges, self._levels, levels)


def select_ranked_rows(indices: Int64Array, min_rank: int) -> tuple[Int64Array, Bytes]:
    """Return the positions of the global indices that have at least min_rank, and their ranks."""
    rows, ranks = np.empty(len(indices), np.int64), np.empty(len(indices), np.uint8)
    row_count = _select_rows(indices, min_rank, rows, ranks)
    return rows[:row_count], ranks[:row_count]


def _allocate_samples(column_count: int, size: int) -> tuple[Float32Array, Bytes]:
    return np.zeros((column_count, size), np.float32), np.zeros((column_count, size), np.uint8)


class QuantileSampler:
    """Keeps each column's values of at least the lowest rank that leaves MAX_SAMPLE_SIZE or fewer.

    That set is the same in whatever order the chunks arrive. add_values is thread-safe.
    """

    STATE_FIELDS = "_samples", "_states"

    def __init__(self, column_count: int) -> None:
        self._locks = [
            (threading.Lock(), slice(start, start + _COLUMNS_PER_LOCK))
            for start in range(0, column_count, _COLUMNS_PER_LOCK)
        ]
        # The samples grow with the rows, so that a small table of many columns needs little memory.
        self._samples = {
            columns.start: _allocate_samples(len(range(column_count)[columns]), 1)
            for _, columns in self._locks
        }
        self._states = np.zeros((column_count, 2), np.int64)  # size and lowest rank

    def add_values(self, values: Float32Array, indices: Int64Array) -> None:
        """Add values, by column and row, whose rows have these global indices."""
        rows, ranks = select_ranked_rows(indices, self._states[:, 1].min(initial=64))
        for lock, columns in self._locks:
            with lock:
                samples = self._reserve_samples(columns, len(rows))
                _extend_samples(values[columns], rows, ranks, *samples, self._states[columns])

    def add_ranked_values(
        self,
        values: Float32Array,
        ranks: Bytes,
        offsets: Int64Array,
        min_ranks: Int64Array | None = None,
    ) -> None:
        """Add to each column i the values from offsets[i] to offsets[i + 1].

        min_ranks are those to which another sampler has thinned them. They are not thread-safe.
        """
        for column, rank in enumerate([] if min_ranks is None else min_ranks):
            if rank > self.get_rank(column):
                kept_values, kept_ranks = self._get_sample(column)
                count = len(kept := np.flatnonzero(kept_ranks >= rank))
                kept_values[:count], kept_ranks[:count] = kept_values[kept], kept_ranks[kept]
                self._states[column] = count, rank
        rows, row_count = np.arange(len(values)), int(np.diff(offsets).max())
        for lock, columns in self._locks:
            with lock:
                state = *self._reserve_samples(columns, row_count), self._states[columns]
                _extend_ragged_samples(values, rows, ranks, offsets[columns.start :], *state)

    def export_ranked_values(self) -> tuple[Float32Array, Bytes, Int64Array, Int64Array]:
        """Return the arguments of add_ranked_values."""
        values, ranks = zip(*map(self._get_sample, range(len(self._states))), strict=True)
        sizes, min_ranks = self._states.T
        return (
            np.concatenate(values),
            np.concatenate(ranks),
            np.append(0, sizes.cumsum()),
            min_ranks,
        )

    def _get_sample(self, column: int) -> tuple[Float32Array, Bytes]:
        offset, size = column % _COLUMNS_PER_LOCK, self._states[column, 0]
        values, ranks = self._samples[column - offset]
        return values[offset, :size], ranks[offset, :size]

    def get_rank(self, column: int) -> int:
        """Return the lowest rank that the column's sample still keeps."""
        return int(self._states[column, 1])

    def _reserve_samples(self, columns: slice, row_count: int) -> tuple[Float32Array, Bytes]:
        """Return the values and ranks of columns, with room for row_count more or at full size."""
        old = self._samples[columns.start]
        size, old_size = int(self._states[columns, 0].max()) + row_count + 1, old[0].shape[1]
        if old_size < min(size, MAX_SAMPLE_SIZE + 1):
            new = _allocate_samples(len(old[0]), min(4 * size, MAX_SAMPLE_SIZE + 1))
            new[0][:, :old_size], new[1][:, :old_size] = old
            self._samples[columns.start] = new
        return self._samples[columns.start]

    def count_values(self, column: int) -> tuple[Float32Array, Int64Array]:
        """Return a sample's distinct values in increasing order, and their counts."""
        values = self._get_sample(column)[0] + np.float32(0)  # no -0.0
        return np.unique(values, return_counts=True)


def _approximate_log2(values: Int64Array) -> Int64Array:
    """Return log2 of positive values with _LOG_FRACTION bits, linear between powers of two."""
    exponents = np.frexp(values)[1].astype(np.int64) - 1
    return ((exponents - 1) << _LOG_FRACTION) + (values << _LOG_FRACTION >> exponents)


def _spread_tails(doubled_ranks: Int64Array, counts: Int64Array) -> Int64Array:
    """Return levels between the ranks and their log odds, by the share of the commonest value.

    By rank alone, the values 1, 2 and 3 of a count that is 96% zero get the levels 121, 126 and
    127, which a model cannot tell apart. Their log odds are far apart.
    """
    total, largest_count = int(counts.sum()), int(counts.max())
    log_odds = _approximate_log2(doubled_ranks) - _approximate_log2(2 * total - doubled_ranks)
    by_log_odds = (log_odds << _LOG_FRACTION) // np.abs(log_odds).max()
    by_rank = (doubled_ranks - total << _LOG_FRACTION) // total
    positions: Int64Array = (
        largest_count * by_log_odds + (total - largest_count) * by_rank
    ) // total
    return (positions * (_LEVEL_COUNT // 2) + (1 << _LOG_FRACTION - 1)) >> _LOG_FRACTION


def fit_levels(
    name: str, kind: NumericKind, values: Float32Array, counts: Int64Array, format_version: int
) -> NumericColumn:
    """Give each of the increasing values a level from the middle of its ranks.

    counts has the sample's count of each value. format_version is that of the dataset.
    """
    doubled_ranks = 2 * np.cumsum(counts) - counts
    levels = _LEVEL_COUNT * doubled_ranks // (2 * max(1, counts.sum())) - _LEVEL_COUNT // 2
    if format_version > 1 and len(counts) > 1:
        levels = _spread_tails(doubled_ranks, counts)
    levels, first_rows = np.unique(levels, return_index=True)
    return NumericColumn(
        name=name,
        kind=kind,
        edges=tuple(values[first_rows[1:]].tolist()),
        levels=tuple(levels.tolist()) or (0,),
    )
