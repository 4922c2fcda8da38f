"""Scanning the input until the merged evidence confirms the plans that it was read with."""

import itertools
from collections.abc import Sequence
from contextlib import closing
from pathlib import Path
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from exactring.datasets.stored_schema import read_schema
from exactring.engines.phases import start_phase
from exactring.engines.task_runner import Completed, Task, TaskRunner
from exactring.errors import InputError
from exactring.ingest.dataset_output import is_io_error
from exactring.ingest.fit import diagnosis
from exactring.ingest.fit.checks.sentinels import Sentinels
from exactring.ingest.fit.columns import refuses_sentinels
from exactring.ingest.fit.diagnosis import Diagnosis, Problem, merge_problems
from exactring.ingest.fit.labels import LabelValues, read_positive_labels
from exactring.ingest.fit.numeric_stage import FittedNumeric, fit_candidates
from exactring.ingest.fit.vocabularies.totals import KeyTotals, sum_key_counts
from exactring.ingest.keys.accounting import check_options
from exactring.ingest.keys.plan import (
    CarriedExclusions,
    adopt_stored_keys,
    plan_keys,
    resolve_key_plan,
)
from exactring.ingest.options import PrepareOptions
from exactring.ingest.parent import ParentPackage
from exactring.ingest.plan.kinds import list_uncertain_names
from exactring.ingest.plan.read_plan import ReadPlan
from exactring.ingest.plan.resolution import resolve_plan
from exactring.ingest.rebuild.record_indices import RecordLocator
from exactring.ingest.scan.downloads import DownloadLog
from exactring.ingest.scan.parsed_rows import compute_cache_budget
from exactring.ingest.scan.parsing import ScanPlan
from exactring.ingest.scan.target_parsing import TargetPlan, plan_targets
from exactring.ingest.scan.task import Scan, scan_splits
from exactring.ingest.sources.file_hashes import get_file_size
from exactring.object_store import S3Path, block_downloads

Evidence = TypeVar("Evidence")

# Small splits share a task. The grouping does not depend on the workers, so neither do the parts.
MIN_TASK_CELL_COUNT = 1 << 20
_MAX_TASK_COUNT = 4000
MIN_PROCESS_CELL_COUNT = 1 << 27  # with fewer, the imports cost more than processes gain


class ScannedInput(NamedTuple):
    plan: ScanPlan
    scans: list[Scan]
    totals: list[Completed[KeyTotals]]
    downloads: DownloadLog

    def count_records(self) -> int:
        return sum(scan.result.record_count for scan in self.scans)

    def count_included(self) -> int:
        return sum(scan.result.included_count for scan in self.scans)


def scan_input(
    runner: TaskRunner,
    draft: ReadPlan,
    options: PrepareOptions,
    parent: ParentPackage | None,
    carried: CarriedExclusions | None,
    scratch_directory: Path,
    downloads: DownloadLog,
    locator: RecordLocator | None = None,
) -> ScannedInput:
    """Raises InputError with all problems of the rows. A revision repeats only what it affects."""
    start_phase("exclusions")
    if locator and carried and not parent:
        draft = _adopt_key_orders(draft, carried.directory)
    read_plan = adopt_stored_keys(draft, options, carried)
    key_plan = plan_keys(read_plan, options, carried, scratch_directory)
    uncertain_names, scans = list[str](), list[Scan]()
    while True:
        start_phase("scan")
        label_values, target_plan = _plan_labels(read_plan, options, parent, locator is not None)
        plan = ScanPlan(
            read_plan=read_plan,
            key_plan=key_plan,
            label_values=label_values,
            target_plan=target_plan,
            vocabularies=parent.vocabularies if parent else None,
            scratch_directory=scratch_directory,
            locator=locator,
            downloads_twice=downloads.downloads_twice,
        )
        for table in (x for item in key_plan.columns for x in (item.carried, item.given) if x.path):
            runner.engine.share_file(Path(table.path))
        earlier_paths = {scan.path for scan in scans}
        scans = _run_scans(runner, plan, _group_splits(plan))
        start_phase("resolve")
        for scan in scans:
            downloads.add_scan(scan.path.name, scan.result.downloads)
        for path in earlier_paths - {scan.path for scan in scans}:
            (scratch_directory / path.stem).unlink(missing_ok=True)  # its cached rows
        read_plan = _revise_read_plan(runner, plan, scans, uncertain_names)
        evidence = _list_by_split(plan, scans, [scan.result.key_evidence for scan in scans])
        if locator is not None:  # the bundle has the final types and distinct keys
            evidence = []
        key_plan = resolve_key_plan(
            key_plan, read_plan, options, carried, scratch_directory, evidence
        )
        if (read_plan, key_plan) != (plan.read_plan, plan.key_plan):
            continue
        check_options(key_plan)
        if problems := _list_problems(scans):
            raise _build_error(runner, plan, options, scans, problems)
        start_phase("count")
        totals = sum_key_counts(runner, plan, scans, options.min_category_count)
        classes = (item for total in totals for item in total.result.classes)
        if not (uncertain_names := list_uncertain_names(read_plan, classes)):
            return ScannedInput(plan, scans, totals, downloads)


def is_worth_processes(plan: ReadPlan, process_count: int) -> bool:
    cell_count = len(plan.spellings) * sum(split.row_count or 0 for split in plan.splits)
    has_files = all(source.table is None for source in plan.sources)
    return has_files and len(plan.splits) >= process_count and cell_count >= MIN_PROCESS_CELL_COUNT


def list_refused_sentinels(
    plan: ScanPlan, options: PrepareOptions, fitted: Sequence[FittedNumeric]
) -> dict[str, list[Sentinels]]:
    """Return the codes that stop `prepare`, for each column that has any."""
    refused: dict[str, list[Sentinels]] = {}
    for name, sentinels in ((x.column.name, item) for x in fitted for item in x.sentinels):
        if refuses_sentinels(name, sentinels, options.numeric, plan.read_plan.rules):
            refused.setdefault(name, []).append(sentinels)
    return refused


def _adopt_key_orders(draft: ReadPlan, directory: Path) -> ReadPlan:
    """A rebuild skips the excluded cells, which alone may show a key's order of day and month."""
    try:
        schema = read_schema(directory)
    except InputError as error:
        if isinstance(error.__cause__, OSError):
            raise
        return draft  # compare_sidecars reports the invalid file
    names = (draft.roles.keys - schema.feature_kinds.keys()) & schema.date_orders.keys()
    orders = {name: schema.date_orders[name] for name in sorted(names)}
    return replace(draft, stored=replace(draft.stored, date_orders=orders))


def _plan_labels(
    plan: ReadPlan, options: PrepareOptions, parent: ParentPackage | None, is_rebuild: bool
) -> tuple[LabelValues, TargetPlan | None]:
    first = next(split for split in (*plan.splits, None) if not split or split.row_count != 0)
    if first is None:
        raise InputError("the input has no rows")
    reading = plan.rules, plan.get_notation(first.source_index)
    if options.has_target_matrix:
        stored = parent.files.preprocessing if parent else None
        return LabelValues(()), plan_targets(options, *reading, stored)
    labels = read_positive_labels(plan.label or "", options.positive_labels, *reading)
    values = parent.describe_labels(options, labels) if parent else LabelValues(labels)
    # The dataset hash checks the labels of a rebuild.
    return LabelValues(*values[:2], None) if is_rebuild else values, None


def _group_splits(plan: ScanPlan) -> list[range]:
    splits, column_count = plan.read_plan.splits, len(plan.read_plan.spellings)
    limit = max(MIN_TASK_CELL_COUNT // column_count, plan.min_record_count // _MAX_TASK_COUNT)
    starts = [0]
    for index, split in enumerate(splits):
        if split.first_index - splits[starts[-1]].first_index <= limit:
            continue
        # One task reads an object that fits its cache, since the file's hash needs all of it.
        source = plan.read_plan.sources[split.source_index]
        is_inner = split.first_row > 0 and isinstance(source.path, S3Path) and not source.sha256
        if not (is_inner and get_file_size(source) <= block_downloads.MAX_CACHE_BYTES):
            starts.append(index)
    return list(itertools.starmap(range, itertools.pairwise([*starts, len(splits)])))


def _run_scans(runner: TaskRunner, plan: ScanPlan, groups: Sequence[range]) -> list[Scan]:
    """Return the scans of groups, or of the first ones if those show enough problems."""
    splits, tasks = plan.read_plan.splits, []
    budget = 0 if runner.engine.is_distributed else compute_cache_budget(plan.scratch_directory)
    # The last split of a CSV file is not counted in advance.
    sizes = [split.row_count for split in splits]
    sizes_or_largest = [max(filter(None, sizes), default=1) if x is None else x for x in sizes]
    row_bytes = budget / max(1, sum(sizes_or_largest))
    for group in groups:
        cache_bytes = int(row_bytes * sum(sizes_or_largest[group.start : group.stop]))
        readings = list(map(plan.read_plan.get_split_reading, group))
        tasks.append(Task(readings, (plan, group, cache_bytes)))
    identity = plan.key_plan.columns, plan.label_values, plan.target_plan
    scans, searched_count = list[Scan](), 0
    with closing(runner.run_tasks(scan_splits, identity, tasks)) as completed:
        for group, (result, path) in zip(groups, completed, strict=True):
            scans.append(Scan(group, result, path))
            searched_count += result.record_count if searched_count else result.searched_count
            if searched_count > diagnosis.MAX_ROW_COUNT:
                break
    return scans


def _revise_read_plan(
    runner: TaskRunner, plan: ScanPlan, scans: Sequence[Scan], uncertain_names: Sequence[str]
) -> ReadPlan:
    names = {problem.name for scan in scans for problem in scan.result.problems}
    try:
        return resolve_plan(
            plan.read_plan,
            _list_by_split(plan, scans, [scan.result.read_evidence for scan in scans]),
            {*names, *uncertain_names},
            plan.match_included_rows,
            runner,
            plan.scratch_directory,
        )
    except InputError as error:
        messages = (problem.message for scan in scans for problem in scan.result.problems)
        if is_io_error(error) or str(error) not in messages:
            raise
        return plan.read_plan  # the diagnosis has this error, after the problems above it


def _list_by_split(
    plan: ScanPlan, scans: Sequence[Scan], by_scan: Sequence[Sequence[Evidence]]
) -> list[Evidence | None]:
    """Return None for each split that was not read to its end."""
    by_split: list[Evidence | None] = [None] * len(plan.read_plan.splits)
    for scan, items in zip(scans, by_scan, strict=True):
        by_split[scan.split_indices.start : scan.split_indices.start + len(items)] = items
    return by_split


def _list_problems(scans: Sequence[Scan]) -> list[Problem]:
    """Return those up to the first line that cannot be read, whatever the split into tasks."""
    problems = [problem for scan in scans for problem in scan.result.problems]
    stop = next((index + 1 for index, item in enumerate(problems) if not item.name), None)
    return merge_problems(problems[:stop])


def _build_error(
    runner: TaskRunner,
    plan: ScanPlan,
    options: PrepareOptions,
    scans: Sequence[Scan],
    problems: list[Problem],
) -> InputError:
    read_plan, has_parent = plan.read_plan, plan.vocabularies is not None
    is_sampled = problems[0].name and not has_parent
    fitted = fit_candidates(runner, plan, [scan.path for scan in scans]) if is_sampled else []
    split_count = sum(len(scan.result.read_evidence) for scan in scans)
    is_complete = split_count == len(read_plan.splits) or not problems[-1].name
    columns = plan.label, read_plan.feature_kinds, read_plan.spellings
    return Diagnosis(*columns, read_plan.rules, has_parent, options.has_target_matrix).build_error(
        problems, list_refused_sentinels(plan, options, fitted), is_complete
    )
