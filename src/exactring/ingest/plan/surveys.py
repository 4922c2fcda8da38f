"""Classifying all distinct values of the columns whose kind is uncertain after a scan."""

from collections.abc import Collection
from pathlib import Path

from msgspec.structs import replace

from exactring.engines.engine import map_chunks
from exactring.engines.task_files import write_task_file
from exactring.engines.task_runner import Task, TaskRunner
from exactring.ingest.features import FeatureParser
from exactring.ingest.fit.vocabularies.shuffle import (
    CountWriter,
    Partitions,
    list_partitions,
    sum_partitions,
)
from exactring.ingest.plan.kinds import merge_profiles
from exactring.ingest.plan.read_plan import ColumnSample, KindProfile, ReadPlan
from exactring.ingest.plan.sampling import export_profile
from exactring.ingest.plan.split_reader import SelectRows, read_included_rows
from exactring.ingest.sources.chunk import convert_to_numpy
from exactring.ingest.values.text import get_text_rules


def survey_columns(
    plan: ReadPlan,
    names: Collection[str],
    select_rows: SelectRows | None,
    runner: TaskRunner,
    spill_directory: Path,
) -> dict[str, ColumnSample]:
    """Return the samples of names with the distinct values of all included rows."""
    names = sorted(names)
    tasks = [
        Task(plan.get_split_reading(index), (plan, index, names, select_rows))
        for index in range(len(plan.splits))
    ]
    counted = list(runner.run_tasks(_count_values, (names, plan.exclusion_totals), tasks))
    paths = [item.path for item in counted]
    groups = list_partitions(runner, paths, sum(item.result for item in counted))
    tasks = [
        Task(group.compute_identity(), (plan, names, group, spill_directory)) for group in groups
    ]
    classified = runner.run_tasks(_classify_values, [path.name for path in paths], tasks)
    profiles = merge_profiles(item.result for item in classified)
    return {
        name: replace(
            plan.samples[name], profile=profiles.get(name, KindProfile({}, {})), is_complete=True
        )
        for name in names
    }


def _count_values(
    path: Path, plan: ReadPlan, index: int, names: list[str], select_rows: SelectRows | None
) -> int:
    parser = FeatureParser({}, names, get_text_rules(plan.rules))
    with write_task_file(path) as writer:
        counter, chunks = CountWriter(writer), read_included_rows(plan, index, names, select_rows)
        for features in map_chunks(parser.parse_chunk, chunks):
            counter.add_features(features)
        return counter.finish_counts()


def _classify_values(
    _path: Path,
    plan: ReadPlan,
    names: list[str],
    partitions: Partitions,
    spill_directory: Path,
) -> dict[str, KindProfile]:
    profiles = plan.build_profiles(names)
    for totals in sum_partitions(partitions, spill_directory):
        profiles.add_texts(totals["key"], convert_to_numpy(totals["column"]))
    return {name: export_profile(profiles, name) for name in names}
