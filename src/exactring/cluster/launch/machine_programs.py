"""The `worker` command: its checks, and the program of each process that it supervises."""

import errno
import gc
import importlib
import os
import time
from collections.abc import Mapping
from contextlib import closing
from functools import partial
from pathlib import Path

from exactring.cluster.launch.kernel_cache import (
    WORKER_MODULE,
    fill_kernel_cache,
    is_kernel_cache_filled,
)
from exactring.cluster.launch.kernel_pages import copy_kernel_pages_at_fork
from exactring.cluster.logs import configure_logging
from exactring.cluster.machine.events import ProcessExit, Role
from exactring.cluster.machine.handover.leaderless_handover import run_leaderless_handover
from exactring.cluster.machine.supervisor import Program, Programs, Supervisor
from exactring.cluster.machine.supervisor_link import SupervisorLink
from exactring.cluster.network.addresses import open_listener, split_url
from exactring.cluster.network.credentials import (
    check_listen_host,
    is_loopback,
    load_client_context,
)
from exactring.cluster.settings import WorkerSettings
from exactring.compat.directories.migration import migrate_directory
from exactring.errors import IncompleteHandoverError, InputError, build_error
from exactring.object_store import RequestRefusedError, StoreUnavailableError, is_directory
from exactring.object_store.transient_errors import reclassify_disk_faults
from exactring.storage.directories.history import HistoryStore
from exactring.storage.directories.run_directory import COORDINATOR_DIRECTORY, MACHINES_DIRECTORY
from exactring.storage.directories.run_switch import enter_directory, is_switch_requested
from exactring.system.files import TEMPORARY_SUFFIX
from exactring.system.locks import LOCK_FILE, LOCK_TIMEOUT_S, DirectoryLock
from exactring.system.resources import raise_open_file_limit

MAX_PORT = 65_535
MAX_NAME_LENGTH = 255
PORT_TIMEOUT_S = 30.0  # a killed worker keeps its port until the kernel has freed its memory
_PORT_POLL_INTERVAL_S = 0.05


def run_supervisor(settings: WorkerSettings, interval_programs: Mapping[Role, Program]) -> None:
    """Run settings.machine_worker_count workers until they end or a stop signal arrives.

    Worker i listens on settings.port + i. Call this in a process that has only one thread.
    """
    _check_settings(settings)
    has_predecessor = os.path.exists(settings.data_directory / LOCK_FILE)
    with reclassify_disk_faults():
        lock = lock_data_directory(settings.data_directory)
    with closing(lock):
        for index in range(settings.machine_worker_count if settings.port else 1):
            _wait_for_port(settings.host, settings.port + index, PORT_TIMEOUT_S * has_predecessor)
        programs = Programs(
            {
                Role.WORKER: _run_supervised_worker,
                Role.SWITCH: _switch_runs,
                Role.LEADERLESS_HANDOVER: run_leaderless_handover,
                **interval_programs,
            },
            None if is_kernel_cache_filled(WORKER_MODULE) else _compile_kernels,
            load_kernels,
        )
        outcome = Supervisor(settings, programs, lock).run_machine()
    if outcome.exit_code == IncompleteHandoverError.exit_code:
        raise IncompleteHandoverError(
            f"keep {settings.data_directory}, because it was not handed over: {outcome.message}"
        )
    if outcome.exit_code:
        raise build_error(outcome.exit_code, outcome.message)


def _wait_for_port(host: str, port: int, timeout_s: float) -> None:
    """Raise InputError unless the port is free within timeout_s."""
    deadline_s = time.monotonic() + timeout_s
    while True:
        try:
            return open_listener(host, port).close()
        except InputError as error:
            is_in_use = getattr(error.__cause__, "errno", None) == errno.EADDRINUSE
            if not is_in_use or time.monotonic() >= deadline_s:
                raise
        time.sleep(_PORT_POLL_INTERVAL_S)


def lock_data_directory(directory: Path, timeout_s: float = LOCK_TIMEOUT_S) -> DirectoryLock:
    """Lock and migrate directory, and delete the unfinished files of workers that were killed."""
    lock = DirectoryLock(directory, timeout_s)
    for suffix in (".chunks", ".manifest"):
        for path in directory.glob(f"checkpoints/step-*/.*{suffix}*{TEMPORARY_SUFFIX}"):
            path.unlink(missing_ok=True)

    def free_space() -> None:
        _compile_kernels()
        load_kernels()
        from exactring.cluster.worker.engine import delete_caches

        delete_caches(directory)

    migrate_directory(directory, free_space)
    return lock


def load_kernels() -> None:
    """Import everything that a worker runs, so that its forks share the pages."""
    # OpenBLAS would start a thread for each core at import; workers have their own threads.
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    raise_open_file_limit()
    gc.disable()  # a collection during the imports would leave holes that the forks fill
    importlib.import_module(WORKER_MODULE)
    from exactring.kernels.backend import run_known_answer_test

    copy_kernel_pages_at_fork()
    run_known_answer_test()
    gc.freeze()  # so that a fork's collector does not write to, and so copy, the shared objects
    gc.enable()


def run_worker(settings: WorkerSettings, supervisor: SupervisorLink) -> int:
    from exactring.cluster.worker import process

    configure_logging(f"{settings.machine}.{settings.worker_index}")
    HistoryStore(settings.data_directory).checkpoints.delete_abandoned_writes()
    return process.run_worker(settings, supervisor)


def _compile_kernels() -> int:
    fill_kernel_cache([WORKER_MODULE])
    return 0


def _run_supervised_worker(settings: WorkerSettings, supervisor: SupervisorLink) -> int:
    if is_switch_requested(settings.data_directory):  # by a process that has crashed since
        return ProcessExit.SWITCH_REQUESTED
    return run_worker(settings, supervisor)


def _switch_runs(settings: WorkerSettings, _supervisor: SupervisorLink) -> int:
    from exactring.cluster.worker.engine import delete_caches

    directory = settings.data_directory
    enter_directory(directory, partial(delete_caches, directory)).close()
    return ProcessExit.NEEDS_WORKERS


def _check_settings(settings: WorkerSettings) -> None:
    """Refuse what would otherwise make every worker fail and be restarted forever."""
    for kind, name in (("machine", settings.machine), ("zone", settings.zone)):
        if name is not None and not (0 < len(name) <= MAX_NAME_LENGTH and name.isprintable()):
            raise InputError(
                f"{kind} name {name!r} must have 1 to {MAX_NAME_LENGTH} printable characters"
            )
    train_names = f"{COORDINATOR_DIRECTORY}/history", f"{MACHINES_DIRECTORY}/machine-0"
    if all(os.path.exists(settings.data_directory / name) for name in train_names):
        raise InputError(
            f"{settings.data_directory} is a run directory of `train`; its data directories are "
            f"in {MACHINES_DIRECTORY}/"
        )
    check_listen_host(settings.host, settings.credentials)
    if settings.credentials is not None:
        load_client_context(settings.credentials)
    for url in settings.coordinator_urls:
        if settings.credentials is None and not is_loopback(split_url(url).hostname or ""):
            raise InputError(f"coordinator {url} is not on loopback, so it needs --credentials")
    if settings.dataset is not None and _is_dataset_missing(settings.dataset):
        raise InputError(f"dataset {settings.dataset} is not a directory")
    last_port = settings.port + settings.machine_worker_count - 1
    if last_port > MAX_PORT:
        raise InputError(f"the workers need ports {settings.port} to {last_port}, past {MAX_PORT}")


def _is_dataset_missing(dataset: Path) -> bool:
    try:
        return not is_directory(dataset)
    except RequestRefusedError:
        raise
    except StoreUnavailableError:
        return False  # the machine trains from its cache and its peers until the store is back
