"""Summing the scans' counts of keys, and dividing the totals by column."""

from collections.abc import Sequence
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa

from exactring.datasets.manifest import OTHER_CATEGORY
from exactring.engines.task_files import Arrays, TaskFileWriter, write_task_file
from exactring.engines.task_runner import Completed, Task, TaskRunner
from exactring.ingest.fit.vocabularies.key_counts import split_counts, sum_groups
from exactring.ingest.fit.vocabularies.shuffle import (
    Partitions,
    export_counts,
    list_partitions,
    sum_partitions,
)
from exactring.ingest.fit.vocabularies.stored import StoredVocabularies
from exactring.ingest.plan.kinds import count_key_classes
from exactring.ingest.plan.read_plan import KindProfile
from exactring.ingest.scan.parsing import ScanPlan
from exactring.ingest.scan.task import Scan
from exactring.ingest.sources.chunk import convert_to_numpy


class KeyTotals(msgspec.Struct):
    """Of the keys of some partitions that no stored vocabulary has. Arrays are by column.

    For column C, the task's file has the frequent ones in section frequent-C. Sections stored-C
    and stored-(C + column count) have the categories and counts of the included and excluded rows.
    """

    distinct_counts: np.ndarray
    value_counts: np.ndarray
    classes: list[dict[str, KindProfile]]


def sum_key_counts(
    runner: TaskRunner, plan: ScanPlan, scans: Sequence[Scan], min_count: int
) -> list[Completed[KeyTotals]]:
    paths = [scan.path for scan in scans]
    groups = list_partitions(runner, paths, sum(scan.result.written_key_count for scan in scans))
    tasks = [Task(group.compute_identity(), (plan, group, min_count)) for group in groups]
    return list(runner.run_tasks(_sum_group, [path.name for path in paths], tasks))


def _sum_group(path: Path, plan: ScanPlan, partitions: Partitions, min_count: int) -> KeyTotals:
    column_count = len(plan.categorical_names)
    distinct_counts, value_counts = np.zeros((2, column_count), np.int64)
    classes = []
    with write_task_file(path) as writer:
        for totals in sum_partitions(partitions, plan.scratch_directory):
            if plan.vocabularies is not None:
                totals = _write_stored_keys(writer, plan.vocabularies, totals)
            columns, counts = convert_to_numpy(totals["column"]), convert_to_numpy(totals["count"])
            classes.append(count_key_classes(plan.read_plan, totals["key"], columns))
            distinct_counts += np.bincount(columns, minlength=column_count)
            value_counts += sum_groups(columns, counts, column_count)
            is_frequent = counts >= min_count
            parts = split_counts(totals.filter(is_frequent), columns[is_frequent], column_count)
            writer.add_entries(
                {f"frequent-{i}": export_counts(part) for i, part in enumerate(parts) if len(part)}
            )
    return KeyTotals(distinct_counts, value_counts, classes)


def _write_stored_keys(
    writer: TaskFileWriter, vocabularies: StoredVocabularies, totals: pa.RecordBatch
) -> pa.RecordBatch:
    """Return the totals of the included rows' other keys."""
    columns, column_count = convert_to_numpy(totals["column"]), len(vocabularies.columns)
    categories = vocabularies.find_categories(totals["key"], columns % column_count)
    is_stored = categories != OTHER_CATEGORY
    stored = pa.record_batch({"category": categories, "count": totals["count"]}).filter(is_stored)
    entries: dict[str, Arrays] = {
        f"stored-{index}": list(map(convert_to_numpy, part.columns))
        for index, part in enumerate(split_counts(stored, columns[is_stored], 2 * column_count))
        if len(part) > 0
    }
    writer.add_entries(entries)
    return totals.filter(~is_stored & (columns < column_count))
