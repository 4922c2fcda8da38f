"""Merging the scans' candidates into the levels of each numeric feature."""

from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np

from exactring.datasets.manifest import NumericColumn
from exactring.engines.task_files import write_task_file
from exactring.engines.task_runner import Task, TaskRunner
from exactring.ingest.encode.part_writer import FORMAT_VERSION
from exactring.ingest.features import NumericKind
from exactring.ingest.fit.checks.identifiers import is_numeric_identifier
from exactring.ingest.fit.checks.sentinels import Sentinels, find_sentinels
from exactring.ingest.fit.columns import add_value_range
from exactring.ingest.fit.quantiles import fit_levels
from exactring.ingest.fit.value_samples import (
    MAX_RANK,
    list_column_groups,
    thin_candidates,
    unite_candidates,
    write_candidates,
)
from exactring.ingest.scan.parsed_rows import ParsedRows
from exactring.ingest.scan.parsing import ScanPlan
from exactring.ingest.scan.task import Scan, ScannedRows, map_parsed_rows
from exactring.job.arrays import Int64Array

_MAX_RANK_STEP = 4  # so that a repeated task writes at most 16 times as many candidates


class FittedNumeric(NamedTuple):
    column: NumericColumn
    sentinels: list[Sentinels]
    is_identifier: bool
    rank: int  # of its sample


def fit_numeric_columns(
    runner: TaskRunner, plan: ScanPlan, scans: Sequence[Scan]
) -> list[FittedNumeric]:
    """A column whose values lie in a small part of the input needs more candidates from there."""
    paths, ranks = [scan.path for scan in scans], np.array([x.result.sample_ranks for x in scans])
    limits = np.full(ranks.shape[1], MAX_RANK)
    while True:
        fitted, highest = fit_candidates(runner, plan, paths), ranks.max(axis=0)
        united = np.array([item.rank for item in fitted], np.int64)
        if not (is_incomplete := united < highest).any():
            return fitted
        limits = np.where(is_incomplete, np.maximum(united, highest - _MAX_RANK_STEP), limits)
        indices = np.flatnonzero((ranks > limits).any(axis=1)).tolist()
        tasks = [Task(scans[i].path.name, (plan, scans[i].locate_rows(), limits)) for i in indices]
        completed = runner.run_tasks(_sample_again, limits, tasks)
        for index, item in zip(indices, completed, strict=True):
            ranks[index], paths[index] = item


def fit_candidates(runner: TaskRunner, plan: ScanPlan, paths: list[Path]) -> list[FittedNumeric]:
    """Fit the candidates in the task files paths, whether or not they are complete."""
    kinds, identity = list(plan.numeric_kinds.items()), [path.name for path in paths]
    inputs = dict.fromkeys(list_column_groups(len(kinds)), paths)
    if len(batches := runner.split_batches(paths)) > 1:
        tasks = [Task((group.start, x[0].name), (x, group)) for group in inputs for x in batches]
        thinned = iter(list(runner.run_tasks(thin_candidates, identity, tasks)))
        inputs = {group: [next(thinned).path for _ in batches] for group in inputs}
    tasks = [
        Task(group.start, (group_paths, group, dict(kinds[group.start : group.stop])))
        for group, group_paths in inputs.items()
    ]
    completed = runner.run_tasks(_fit_group, identity, tasks)
    return [item for group in completed for item in group.result]


def _fit_group(
    _: Path, paths: list[Path], group: range, kinds: dict[str, NumericKind]
) -> list[FittedNumeric]:
    samples = zip(kinds.items(), unite_candidates(paths, group), strict=True)
    return [
        FittedNumeric(
            add_value_range(fit_levels(name, kind, values, counts, FORMAT_VERSION), values, counts),
            find_sentinels(values, counts, kind),
            kind == "number" and is_numeric_identifier(name, values, counts),
            rank,
        )
        for (name, kind), (values, counts, rank) in samples
    ]


def _sample_again(path: Path, plan: ScanPlan, scan: ScannedRows, limits: Int64Array) -> np.ndarray:
    with write_task_file(path) as writer:

        def sample_rows(rows: ParsedRows) -> Int64Array:
            position = rows.first_index, rows.is_included, plan.min_record_count
            return write_candidates(writer, rows.features.values, *position, limits)

        ranks: Int64Array = np.max(list(map_parsed_rows(sample_rows, plan, scan)), axis=0)
        return ranks
