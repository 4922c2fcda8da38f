"""The counts of keys on their way from the scans to the tasks that sum one partition of them."""

import itertools
from collections.abc import Iterator, Sequence
from contextlib import closing
from pathlib import Path

import pyarrow as pa

from exactring.engines.shared_files import create_task_directory
from exactring.engines.task_files import Arrays, TaskFileWriter, read_sections
from exactring.ingest.fit.vocabularies.key_counts import PARTITION_COUNT, KeyCounter, build_counts
from exactring.ingest.sources.chunk import convert_to_numpy
from exactring.ingest.sources.lines import export_texts, import_texts

MIN_SUMMED_KEY_COUNT = 1 << 18  # of one task


class CountWriter(KeyCounter):
    """Spills to the file of a scan."""

    def __init__(self, writer: TaskFileWriter) -> None:
        super().__init__(Path())
        self._writer, self._written_counts = writer, list[int]()

    def finish_counts(self) -> int:
        """Write the remaining counts, and return the number of all that were written."""
        self._spill_pending()
        return sum(self._written_counts)

    def _write_partitions(self, parts: list[pa.RecordBatch]) -> None:
        entries = {f"counts-{i}": export_counts(part) for i, part in enumerate(parts) if len(part)}
        self._writer.add_entries(entries)
        self._written_counts.append(sum(map(len, parts)))


def list_partition_groups(written_count: int) -> list[range]:
    """Return the partitions of each task. written_count is the sum of finish_counts."""
    count = min(PARTITION_COUNT, -(-written_count // MIN_SUMMED_KEY_COUNT))
    return [range(start, PARTITION_COUNT, count) for start in range(count)]


def sum_partitions(
    paths: Sequence[Path], partitions: range, spill_directory: Path
) -> Iterator[pa.RecordBatch]:
    """Yield the total of each key of partitions in the scans' files paths."""
    with (
        create_task_directory(spill_directory) as directory,
        closing(KeyCounter(directory / "counts", depth=1)) as counter,
    ):
        for arrays in read_sections(paths, *(f"counts-{index}" for index in partitions)):
            counter.add_counts(import_counts(arrays))
        yield from itertools.chain.from_iterable(counter.list_partitions())


def export_counts(counts: pa.RecordBatch) -> Arrays:
    keys, *numbers = counts.columns
    return [*export_texts(keys), *map(convert_to_numpy, numbers)]


def import_counts(arrays: Arrays) -> pa.RecordBatch:
    offsets, content, columns, counts = arrays
    return build_counts(import_texts(offsets, content), columns, counts)
