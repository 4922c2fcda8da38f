"""The counts of keys on their way from the scans to the tasks that sum one partition of them."""

import itertools
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from exactring.engines.shared_files import create_task_directory
from exactring.engines.task_files import Arrays, TaskFileWriter, read_sections, write_task_file
from exactring.engines.task_runner import Task, TaskRunner
from exactring.ingest.fit.vocabularies.key_counts import PARTITION_COUNT, KeyCounter, build_counts
from exactring.ingest.sources.chunk import convert_to_numpy
from exactring.ingest.sources.lines import pack_texts, unpack_texts

MIN_SUMMED_KEY_COUNT = 1 << 18  # of one task
_SUM_TASK_COUNT = 8  # for each combined partition


class CountWriter(KeyCounter):
    """Spills to the file of a scan."""

    def __init__(self, writer: TaskFileWriter, depth: int = 0) -> None:
        super().__init__(Path(), depth)
        self._writer, self._written_counts = writer, list[int]()

    def finish_counts(self) -> int:
        """Write the remaining counts, and return the number of all that were written."""
        self._spill_pending()
        return sum(self._written_counts)

    def _write_partitions(self, parts: list[pa.RecordBatch]) -> None:
        entries = {f"counts-{i}": export_counts(part) for i, part in enumerate(parts) if len(part)}
        self._writer.add_entries(entries)
        self._written_counts.append(sum(map(len, parts)))


class Partitions(NamedTuple):
    """All the counts of some keys."""

    paths: list[Path]
    indices: range
    depth: int = 0  # of the CountWriter of paths

    def compute_identity(self) -> object:
        return [*self.indices], self.paths[0].name

    def read_counts(self) -> Iterator[pa.RecordBatch]:
        names = (f"counts-{index}" for index in self.indices)
        return map(import_counts, read_sections(self.paths, *names))


def list_partitions(runner: TaskRunner, paths: list[Path], written_count: int) -> list[Partitions]:
    """Return the input of each task that sums. written_count is the sum of finish_counts.

    On a cluster, each partition of each batch of paths is first summed and partitioned again. That
    gives more tasks, of which none reads all paths (journal/dask-engine.md).
    """
    count = min(PARTITION_COUNT, -(-written_count // MIN_SUMMED_KEY_COUNT))
    groups = [range(start, PARTITION_COUNT, count) for start in range(count)]
    if len(batches := runner.split_batches(paths)) == 1:
        return [Partitions(paths, group) for group in groups]
    items = [Partitions(batch, group) for group in groups for batch in batches]
    tasks = [Task(item.compute_identity(), (item,)) for item in items]
    combined = [x.path for x in runner.run_tasks(_combine_counts, [x.name for x in paths], tasks)]
    return [
        Partitions(combined[start : start + len(batches)], group, depth=1)
        for start in range(0, len(combined), len(batches))
        for group in (range(x, PARTITION_COUNT, _SUM_TASK_COUNT) for x in range(_SUM_TASK_COUNT))
    ]


def _combine_counts(path: Path, partitions: Partitions) -> int:
    with write_task_file(path) as writer:
        counter = CountWriter(writer, partitions.depth + 1)
        for counts in partitions.read_counts():
            counter.add_counts(counts)
        return counter.finish_counts()


def sum_partitions(partitions: Partitions, spill_directory: Path) -> Iterator[pa.RecordBatch]:
    """Yield the total of each key."""
    with (
        create_task_directory(spill_directory) as directory,
        closing(KeyCounter(directory / "counts", partitions.depth + 1)) as counter,
    ):
        for counts in partitions.read_counts():
            counter.add_counts(counts)
        yield from itertools.chain.from_iterable(counter.list_partitions())


def export_counts(counts: pa.RecordBatch) -> Arrays:
    numbers = map(convert_to_numpy, counts.columns[1:])
    narrowed = (array.astype(np.min_scalar_type(array.max(initial=0))) for array in numbers)
    return [*pack_texts(counts["key"]), *narrowed]


def import_counts(arrays: Arrays) -> pa.RecordBatch:
    *texts, columns, counts = arrays
    return build_counts(unpack_texts(*texts), columns.astype(np.int32), counts.astype(np.int64))
