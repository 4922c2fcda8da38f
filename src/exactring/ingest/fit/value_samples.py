"""The quantile sample of each numeric column, united from the candidates that scans write.

The sample is that of QuantileSampler, so it depends only on the global indices. A scan cannot know
its final rank. It writes the values down to a rank that leaves a margin, and the union tells
whether that was low enough.
"""

import math
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np

from exactring.engines.task_files import TaskFileWriter, read_sections, write_task_file
from exactring.ingest.features import Float32Array
from exactring.ingest.fit import quantiles
from exactring.ingest.sources.chunk import Mask, allocate_array
from exactring.job.arrays import Bytes, Int64Array
from exactring.kernels.jit import compile_kernel

MAX_RANK = 64
_GROUP_COUNT, _MAX_GROUP_SIZE = 4, 128  # each group has an entry for each chunk
# A column's candidates are this share of the rows, within these multiples of the sample's size.
_CANDIDATE_SHARE, _MIN_MARGIN, _MAX_MARGIN = 1 / 32, 1.25, 8


@compile_kernel("void(float32[:, ::1], int64[::1])")
def _count_present(values: Float32Array, counts: Int64Array) -> None:
    for column in range(len(values)):
        count = np.int32(0)
        for row in range(values.shape[1]):
            count = np.int32(count + (values[column, row] == values[column, row]))
        counts[column] = count


@compile_kernel(
    "void(float32[:, ::1], int64[::1], uint8[::1], int64[::1], float32[::1], uint8[::1],"
    " int64[::1])"
)
def _take_candidates(
    values: Float32Array,
    rows: Int64Array,
    ranks: Bytes,
    min_ranks: Int64Array,
    taken: Float32Array,
    taken_ranks: Bytes,
    offsets: Int64Array,
) -> None:
    """rows are in the order of falling ranks. Column i gets offsets[i] to offsets[i + 1]."""
    size = offsets[0] = 0
    for column in range(len(values)):
        for index in range(len(rows)):
            if ranks[index] < min_ranks[column]:
                break
            value = values[column, np.uint64(rows[index])]
            taken[np.uint64(size)], taken_ranks[np.uint64(size)] = value, ranks[index]
            size += value == value
        offsets[column + 1] = size


def list_column_groups(column_count: int, group_count: int = _GROUP_COUNT) -> list[range]:
    """Return the columns of each task that fits features."""
    size = min(_MAX_GROUP_SIZE, math.ceil(column_count / group_count)) or 1
    return [range(column_count)[start : start + size] for start in range(0, column_count, size)]


def write_candidates(
    writer: TaskFileWriter,
    values: Float32Array,
    first_index: int,
    is_included: Mask,
    min_record_count: int,
    rank_limits: Int64Array | int = MAX_RANK,
) -> Int64Array:
    """Write candidates from the included rows of a chunk, and return each column's lowest rank."""
    size, counts = quantiles.MAX_SAMPLE_SIZE, np.empty(len(values), np.int64)
    record_count = max(min_record_count, first_index + len(is_included))
    _count_present(values, counts)
    goal = min(max(record_count * _CANDIDATE_SHARE, _MIN_MARGIN * size), _MAX_MARGIN * size)
    excess = np.maximum(1, counts / max(1, len(is_included)) * record_count / goal)
    min_ranks: Int64Array = np.minimum(np.log2(excess).astype(np.int64), rank_limits)
    if not counts.any():
        return min_ranks
    indices = first_index + np.flatnonzero(is_included)
    rows, ranks = quantiles.select_ranked_rows(indices, min_ranks[counts > 0].min())
    order = np.argsort(~ranks, kind="stable")
    capacity = int(np.minimum(counts, len(rows)).sum()) + 1
    taken, taken_ranks = (allocate_array((capacity,), item) for item in (np.float32, np.uint8))
    offsets = np.empty(len(values) + 1, np.int64)
    _take_candidates(values, rows[order], ranks[order], min_ranks, taken, taken_ranks, offsets)
    entries = {}
    for group in list_column_groups(len(values)):
        bounds = offsets[group.start : group.stop + 1]
        part = slice(bounds[0], bounds[-1])
        entries[f"sample-{group.start}"] = taken[part], taken_ranks[part], bounds - bounds[0]
    writer.add_entries(entries)
    return min_ranks


def unite_candidates(
    paths: Sequence[Path], group: range
) -> Iterator[tuple[Float32Array, Int64Array, int]]:
    """Yield for each column of group the distinct values of its sample, their counts and its rank.

    A sample is incomplete if write_candidates returned a higher rank for any chunk.
    """
    sampler = _read_candidates(paths, group)
    for column in range(len(group)):
        yield *sampler.count_values(column), sampler.get_rank(column)


def thin_candidates(path: Path, paths: Sequence[Path], group: range) -> None:
    """Write a task file that stands for paths in unite_candidates."""
    with write_task_file(path) as writer:
        arrays = _read_candidates(paths, group).export_ranked_values()
        writer.add_entries({f"sample-{group.start}": arrays})


def _read_candidates(paths: Sequence[Path], group: range) -> quantiles.QuantileSampler:
    sampler = quantiles.QuantileSampler(len(group))
    for arrays in read_sections(paths, f"sample-{group.start}"):
        sampler.add_ranked_values(*arrays)
    return sampler
