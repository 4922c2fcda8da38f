"""Choosing between one replay from start to end and intervals that run side by side."""

from dataclasses import replace
from pathlib import Path

from exactring.cluster.launch.local_cluster import (
    MAX_THREAD_COUNT,
    MAX_WORKER_COUNT,
    LocalClusterSettings,
    check_counts,
)
from exactring.cluster.run_checks import check_range
from exactring.cluster.settings import (
    CoordinatorSettings,
    IntervalSettings,
    ReplayedBundle,
    RunSettings,
)
from exactring.cluster.sizing import estimate_interval_bytes, estimate_step_ns, is_faster_than_ring
from exactring.errors import InputError
from exactring.object_store import S3Path, is_present
from exactring.storage.directories.run_directory import (
    COORDINATOR_DIRECTORY,
    INTERVALS_FILE,
    list_machine_directories,
)
from exactring.system.resources import count_available_cores, read_available_memory_bytes

_REQUEST_TIME_S = 0.0025  # of processor time in boto3, which holds the GIL


def plan_local_intervals(
    settings: LocalClusterSettings, requested_count: int | None
) -> LocalClusterSettings:
    """Return the settings of a replay on this host with requested_count intervals at once.

    None chooses as many as have a thread and fit in memory. They share the workers' threads.
    """
    check_counts(settings)
    run, bundle = settings.run, settings.run.replayed_bundle
    assert bundle is not None
    interval_count, thread_count = _count_intervals(run, bundle), count_available_cores()
    if settings.thread_count is not None:
        thread_count = max(settings.worker_count, requested_count or 1) * settings.thread_count
    interval_bytes = estimate_interval_bytes(run.job)
    fitting_count = read_available_memory_bytes() // interval_bytes
    count = min(interval_count, requested_count or min(thread_count, fitting_count))
    has_few_requests = _estimate_request_time_s(run) * 1e9 <= estimate_step_ns(run.job) / 4
    is_preferred = count > 1 and (requested_count is not None or has_few_requests)
    may_grow = _may_continue_in_parallel(run, bundle, requested_count)
    if not _uses_intervals(settings.run_directory, requested_count, is_preferred, may_grow):
        return settings
    if count > max(1, fitting_count):
        raise InputError(
            f"--parallel-intervals {requested_count} needs {count * interval_bytes >> 20:,} MiB "
            f"of memory, but this host or its cgroup has room for {fitting_count} intervals"
        )
    return replace(
        settings,
        run=_add_intervals(run, bundle, max(1, count), is_one_host=True),
        worker_count=1,
        thread_count=min(max(1, thread_count), MAX_THREAD_COUNT),
        launcher_module="exactring.replay.intervals.launcher_process",
    )


def plan_cluster_intervals(
    settings: CoordinatorSettings, requested_count: int | None
) -> CoordinatorSettings:
    """Return the settings of a coordinator that replays with requested_count intervals at once.

    None chooses all intervals, unless one ring over all machines is likely to be faster.
    """
    run, bundle = settings.run, settings.run.replayed_bundle
    assert bundle is not None
    count = _count_intervals(run, bundle)
    if requested_count is None:
        is_preferred = (
            settings.store_url is None
            and estimate_interval_bytes(run.job) <= read_available_memory_bytes()
            and is_faster_than_ring(
                run.job, count, run.options.min_workers, _estimate_request_time_s(run)
            )
        )
    else:
        count, is_preferred = min(count, requested_count), True
    is_preferred &= count > 1
    may_grow = not settings.store_url and _may_continue_in_parallel(run, bundle, requested_count)
    if not _uses_intervals(settings.run_directory, requested_count, is_preferred, may_grow):
        return settings
    if settings.store_url is not None:
        raise InputError(
            "intervals run under one coordinator, which keeps its progress in --run-dir; omit "
            "--store, or use --parallel-intervals 1 and a new --run-dir"
        )
    return replace(settings, run=_add_intervals(run, bundle, max(1, count), is_one_host=False))


def _count_intervals(run: RunSettings, bundle: ReplayedBundle) -> int:
    first_step, until_step = run.origin.step if run.origin else 0, run.options.until_step or 0
    inner_count = sum(first_step < item.step < until_step for item in bundle.checkpoints)
    return inner_count + (first_step < until_step)


def _may_continue_in_parallel(
    run: RunSettings, bundle: ReplayedBundle, requested_count: int | None
) -> bool:
    """A higher --until-step adds intervals, and cannot change the mode."""
    whole_run = replace(run, options=replace(run.options, until_step=bundle.checkpoints[-1].step))
    count = min(_count_intervals(whole_run, bundle), requested_count or 1)
    return count > 1 and _count_intervals(run, bundle) > 0


def _estimate_request_time_s(run: RunSettings) -> float:
    """A ring's machines cache a dataset in a store; an interval requests every block of a step."""
    block_count = run.job.global_batch_size / run.job.block_size
    return block_count * _REQUEST_TIME_S * isinstance(run.paths.dataset, S3Path)


def _uses_intervals(
    run_directory: Path, requested_count: int | None, is_preferred: bool, may_grow: bool
) -> bool:
    """A replay that has begun continues in its mode, because the modes store other files."""
    if requested_count is not None:
        check_range("parallel_intervals", requested_count, 1, MAX_WORKER_COUNT)
    directories = run_directory, run_directory / COORDINATOR_DIRECTORY
    if any(is_present(directory / INTERVALS_FILE) for directory in directories):
        return True
    machine_count = len(list_machine_directories(run_directory))  # intervals use only one
    if machine_count <= 1 and not any(is_present(item / "history") for item in directories):
        return is_preferred or may_grow
    if is_preferred and requested_count is not None:
        raise InputError(
            f"{run_directory} holds a replay from start to end; omit --parallel-intervals "
            f"{requested_count} to continue it, or use a new --run-dir"
        )
    return False


def _add_intervals(
    run: RunSettings, bundle: ReplayedBundle, count: int, is_one_host: bool
) -> RunSettings:
    intervals = IntervalSettings(
        checkpoints=bundle.checkpoints,
        checkpoint_directory=bundle.checkpoint_directory,
        max_parallel_count=count,
        is_one_host=is_one_host,
    )
    return replace(run, intervals=intervals)
