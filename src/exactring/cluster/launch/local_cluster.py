"""The settings and the machine layout of a cluster on one host."""

from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

import msgspec

from exactring.cluster.run_checks import check_range, check_run_settings, encode_path
from exactring.cluster.settings import DEFAULT_FAILURE_TIMEOUT_S, RunSettings, WorkerSettings
from exactring.errors import InputError
from exactring.object_store import parse_path
from exactring.storage.directories.run_directory import MACHINES_DIRECTORY, list_machine_directories
from exactring.system.resources import (
    count_available_cores,
    read_address_space_limit,
    read_available_memory_bytes,
)

MIN_MACHINE_COUNT = 2
DEFAULT_MACHINE_COUNT = 3
MAX_WORKER_COUNT = 4096
MAX_THREAD_COUNT = 1024
# At 62 threads a core, a 5 s timeout lost healthy workers (journal/start-up.md).
NOMINAL_THREADS_PER_CORE = 16
PROCESS_ADDRESS_SPACE_BYTES = 450 << 20  # libraries and thread stacks; no job starts in less

Settings = TypeVar("Settings")


@dataclass(frozen=True, kw_only=True)
class LocalClusterSettings:
    run: RunSettings
    run_directory: Path
    worker_count: int = 1
    thread_count: int | None = None  # None: see choose_thread_count
    machine_count: int | None = None  # None: min(3, worker_count), and at least 2
    credentials: Path | None = None
    is_failure_timeout_fixed: bool = False  # even if it equals the default
    launcher_module: str = "exactring.cluster.launch.launcher_process"  # forks the processes


def check_counts(settings: LocalClusterSettings) -> None:
    check_range("workers", settings.worker_count, 1, MAX_WORKER_COUNT)
    if settings.thread_count is not None:
        check_range("threads", settings.thread_count, 1, MAX_THREAD_COUNT)
    if settings.machine_count is not None:
        check_range("machines", settings.machine_count, MIN_MACHINE_COUNT, MAX_WORKER_COUNT)


def check_settings(settings: LocalClusterSettings) -> None:
    check_counts(settings)
    check_run_settings(settings.run)
    encode_path(settings.run_directory)
    if (min_workers := settings.run.options.min_workers) > settings.worker_count:
        raise InputError(
            f"min_workers = {min_workers} exceeds workers = {settings.worker_count}, "
            "so training could never start"
        )
    _check_memory(settings)


def _check_memory(settings: LocalClusterSettings) -> None:
    """Refuse a job whose state alone exceeds the memory. A lower bound refuses no job that fits."""
    from exactring.job.layout import STATE_BYTES_PER_VALUE, Layout

    parameter_count = Layout(settings.run.job).parameter_count
    machines = plan_machines(settings, url="")
    holder_count = sum(machine.machine_worker_count for machine in machines)
    copy_count = settings.run.options.count_replicas(len(machines), holder_count)
    # A holder has the state and a save's snapshot of it. A computing machine has int8 weights.
    state_bytes = 2 * copy_count * parameter_count * STATE_BYTES_PER_VALUE
    total_bytes = state_bytes + parameter_count * sum(machine.computes for machine in machines)
    worker_bytes = PROCESS_ADDRESS_SPACE_BYTES + state_bytes // holder_count + parameter_count
    for required_bytes, limit_bytes, scope in (
        (total_bytes, read_available_memory_bytes(), "this host or its cgroup has"),
        (worker_bytes, read_address_space_limit(), "`ulimit -v` allows each worker"),
    ):
        if limit_bytes is not None and required_bytes > limit_bytes:
            raise InputError(
                f"{copy_count} copies of {parameter_count:,} parameters need at least "
                f"{required_bytes >> 20:,} MiB of memory, but {scope} {limit_bytes >> 20:,} MiB; "
                "use a smaller model or more machines (see `exactring plan`)"
            )


def choose_failure_timeout_s(settings: LocalClusterSettings, core_count: int) -> float:
    """Lengthen the default timeout when so many workers share a core that heartbeats are late."""
    timeout_s = settings.run.options.failure_timeout_s
    if settings.is_failure_timeout_fixed or timeout_s != DEFAULT_FAILURE_TIMEOUT_S:
        return timeout_s
    load = settings.worker_count * choose_thread_count(settings) / core_count
    return timeout_s * max(1.0, load / NOMINAL_THREADS_PER_CORE)


def choose_thread_count(settings: LocalClusterSettings) -> int:
    """Return the threads per worker: by default its share of the cores, if a step can use them."""
    from exactring.cluster.sizing import count_useful_threads

    if settings.thread_count is not None:
        return settings.thread_count
    core_count = count_available_cores()
    if settings.worker_count == 1 and not settings.run.intervals:  # its checker runs beside it
        core_count //= 1 + round(settings.run.options.recompute_fraction)
    total_count = min(core_count, count_useful_threads(settings.run.job))
    return min(max(1, total_count // settings.worker_count), MAX_THREAD_COUNT)


def choose_machine_count(worker_count: int) -> int:
    return max(MIN_MACHINE_COUNT, min(DEFAULT_MACHINE_COUNT, worker_count))


def plan_machines(settings: LocalClusterSettings, url: str) -> list[WorkerSettings]:
    """Spread the workers evenly. A machine left without one gets a holder-only worker.

    That includes the machines of earlier runs, because their disks hold chunks and votes.
    """
    machine_count = settings.machine_count or choose_machine_count(settings.worker_count)
    if settings.run.intervals:  # they can be recomputed from the bundle, so they need no replica
        machine_count = 1
    quotient, remainder = divmod(settings.worker_count, machine_count)
    worker_counts = {f"machine-{i}": quotient + (i < remainder) for i in range(machine_count)}
    for directory in list_machine_directories(settings.run_directory):
        if directory.name.removeprefix("machine-").isdigit():
            worker_counts.setdefault(directory.name, 0)
    thread_count = choose_thread_count(settings)
    return [
        WorkerSettings(
            coordinator_urls=(url,),
            data_directory=settings.run_directory / MACHINES_DIRECTORY / name,
            machine=name,
            machine_worker_count=max(1, worker_count),
            thread_count=thread_count,
            computes=worker_count > 0,
            credentials=settings.credentials,
        )
        for name, worker_count in worker_counts.items()
    ]


def encode_settings(settings: object) -> bytes:
    """Encode settings for the launcher process, with every path made absolute."""
    return msgspec.msgpack.encode(settings, enc_hook=encode_path)


def decode_settings(content: bytes, settings_type: type[Settings]) -> Settings:
    return msgspec.msgpack.decode(
        content, type=settings_type, dec_hook=lambda _, name: parse_path(name)
    )
