"""One machine's workers: compile once, fork them, and restart those that die."""

import gc
import logging
import math
import os
import signal
import sys
import time
from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from dataclasses import replace
from functools import partial
from pathlib import Path

from exactring.cluster.launch.kernel_cache import WORKER_MODULE, fill_kernel_cache
from exactring.cluster.launch.kernel_pages import copy_kernel_pages_at_fork
from exactring.cluster.logs import configure_logging
from exactring.cluster.machine.handover.final_attempts import attempt_handover, finish_handover
from exactring.cluster.machine.paused_workers import PauseMonitor
from exactring.cluster.machine.peer_registry import is_job_running, read_peers
from exactring.cluster.network.addresses import open_listener, split_url
from exactring.cluster.network.credentials import (
    check_listen_host,
    is_loopback,
    load_client_context,
    load_tls_contexts,
)
from exactring.cluster.processes import (
    HANDED_OVER_EXIT_CODE,
    INTERVAL_REPLAY_EXIT_CODE,
    LEADER_LOST_EXIT_CODE,
    UNRELEASED_EXIT_CODE,
    Child,
    ProcessGroup,
)
from exactring.cluster.settings import WorkerSettings
from exactring.compat.directories.migration import migrate_directory
from exactring.errors import ExactringError, InputError
from exactring.object_store import RequestRefusedError, StoreUnavailableError
from exactring.object_store.transient_errors import reclassify_disk_faults
from exactring.storage.directories.history import HistoryStore
from exactring.storage.directories.run_directory import COORDINATOR_DIRECTORY, MACHINES_DIRECTORY
from exactring.storage.directories.run_switch import is_switch_requested
from exactring.system.files import TEMPORARY_SUFFIX
from exactring.system.locks import LOCK_TIMEOUT_S, DirectoryLock
from exactring.system.resources import raise_open_file_limit

STOP_TIMEOUT_S = 120.0
DONE_TIMEOUT_FACTOR = 2  # failure timeouts; then the other workers have missed the end of the job
MAX_LEAVE_RESTART_COUNT = 2  # after a stop signal: one for killed workers, and one for a switch
SNAPSHOT_DIRECTORY = "intervals"
MAX_PORT = 65_535
MAX_NAME_LENGTH = 255

WorkerMain = Callable[[WorkerSettings], int]


def run_supervisor(settings: WorkerSettings) -> None:
    """Run settings.machine_worker_count workers until they end or a stop signal arrives.

    Worker i listens on settings.port + i. Call this in a process that has only one thread.
    """
    _check_settings(settings)
    with reclassify_disk_faults():
        lock = lock_data_directory(settings.data_directory)
    with closing(lock):
        # Until a ProcessGroup takes the signal over.
        signal.signal(signal.SIGTERM, lambda *_: _leave_before_start(settings))
        signal.pthread_sigmask(signal.SIG_UNBLOCK, {signal.SIGTERM})  # see cli/__init__.py
        run_worker = load_worker()
        for item in list_worker_settings(settings):
            open_listener(item.host, item.port).close()  # a port in use is a usage error

        def run_child(worker_settings: WorkerSettings) -> int:
            lock.close()
            return run_named_worker(run_worker, worker_settings, _print_error)

        def read_timeout_s() -> float:
            return read_peers(settings.data_directory).failure_timeout_s

        noticed_at_s, restart_count = 0.0, 0
        while True:
            group = ProcessGroup(
                Child(
                    format_worker_name(item),
                    partial(run_child, item),
                    lock.refresh,
                    PauseMonitor(item.data_directory, read_timeout_s).is_blocking,
                    defers_sigterm=True,
                )
                for item in list_worker_settings(settings)
            )
            if signal.signal(signal.SIGTERM, signal.SIG_DFL) == signal.SIG_IGN:
                signal.raise_signal(signal.SIGTERM)  # group receives it after its first forks
            try:
                is_interval_replay = _supervise_workers(group, read_timeout_s)
            finally:
                noticed_at_s = noticed_at_s if restart_count else time.monotonic()
                group.terminate_children(STOP_TIMEOUT_S)
            exit_codes = {child.exit_code for child in group.children}
            is_exiting = not is_interval_replay or group.stop_signals
            if is_exiting and exit_codes.isdisjoint((0, HANDED_OVER_EXIT_CODE)):
                if _needs_restart(settings, group, restart_count):
                    restart_count += 1
                    signal.signal(signal.SIGTERM, signal.SIG_IGN)  # raised for the next group
                    continue
                # A worker that was killed, or that awaited its restart, has reported nothing.
                may_have_lost_leader = UNRELEASED_EXIT_CODE not in exit_codes and is_job_running()
                has_lost_leader = LEADER_LOST_EXIT_CODE in exit_codes or may_have_lost_leader
                _finish_handover(settings, noticed_at_s, has_lost_leader)
            if is_exiting or _replay_intervals(settings, read_timeout_s):
                return


def _needs_restart(settings: WorkerSettings, group: ProcessGroup, restart_count: int) -> bool:
    """Return whether a leaving machine must start its workers again, to ask a leader for peers."""
    is_interrupted = signal.SIGINT in group.stop_signals[1:]
    if not group.stop_signals or is_interrupted or restart_count >= MAX_LEAVE_RESTART_COUNT:
        return False
    directory = settings.data_directory
    with suppress(OSError):  # finish_handover reports an unreadable disk
        if is_switch_requested(directory):
            return True
    report_codes = UNRELEASED_EXIT_CODE, LEADER_LOST_EXIT_CODE
    if restart_count or any(child.exit_code in report_codes for child in group.children):
        return False
    return not attempt_handover(directory, load_tls_contexts(settings.credentials))


def _finish_handover(
    settings: WorkerSettings, noticed_at_s: float, has_lost_leader: bool = False
) -> None:
    signal.pthread_sigmask(signal.SIG_UNBLOCK, {signal.SIGINT})  # another Ctrl-C interrupts it
    tls = load_tls_contexts(settings.credentials)
    finish_handover(settings.data_directory, tls, noticed_at_s, has_lost_leader)


def _leave_before_start(settings: WorkerSettings) -> None:
    """Exit if the known peers confirm everything. Otherwise workers must start, to ask a leader."""
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    if attempt_handover(settings.data_directory, load_tls_contexts(settings.credentials)):
        os._exit(0)


def _replay_intervals(settings: WorkerSettings, read_timeout_s: Callable[[], float]) -> bool:
    """Return False if the coordinator is replaced by one that needs the workers again."""
    from exactring.replay.intervals.agent import Agent, NotIntervalReplayError
    from exactring.replay.intervals.handover_service import HandoverService

    service, is_done = HandoverService(settings), False
    # It has no state in memory, and the peers need it, so it is killed after any long pause.
    monitor = PauseMonitor(settings.data_directory, read_timeout_s)
    service.child.is_blocking = lambda pid, _: monitor.is_blocking(pid, is_terminating=True)
    with suppress(NotIntervalReplayError):
        Agent(settings, settings.data_directory / SNAPSHOT_DIRECTORY, service).run_assignments()
        is_done = True
    if service.noticed_at_s is None:
        return is_done
    if service.child.exit_code != HANDED_OVER_EXIT_CODE:
        _finish_handover(settings, service.noticed_at_s)
    return True


def lock_data_directory(directory: Path, timeout_s: float = LOCK_TIMEOUT_S) -> DirectoryLock:
    """Lock and migrate directory, and delete the unfinished files of workers that were killed."""
    lock = DirectoryLock(directory, timeout_s)
    for suffix in (".chunks", ".manifest"):
        for path in directory.glob(f"checkpoints/step-*/.*{suffix}*{TEMPORARY_SUFFIX}"):
            path.unlink(missing_ok=True)

    def free_space() -> None:
        load_worker()
        from exactring.cluster.worker.engine import delete_caches

        delete_caches(directory)

    migrate_directory(directory, free_space)
    return lock


def load_worker() -> WorkerMain:
    """Import and compile everything that a worker runs, so that its forks share the pages."""
    # OpenBLAS would start a thread for each core at import; workers have their own threads.
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    raise_open_file_limit()
    fill_kernel_cache([WORKER_MODULE])
    gc.disable()  # a collection during the imports would leave holes that the forks fill
    from exactring.cluster.worker.process import run_worker
    from exactring.kernels.backend import run_known_answer_test

    copy_kernel_pages_at_fork()
    run_known_answer_test()
    gc.freeze()  # so that a fork's collector does not write to, and so copy, the shared objects
    gc.enable()
    return run_worker


def list_worker_settings(settings: WorkerSettings) -> Sequence[WorkerSettings]:
    return [
        replace(settings, worker_index=index, port=settings.port and settings.port + index)
        for index in range(settings.machine_worker_count)
    ]


def format_worker_name(settings: WorkerSettings) -> str:
    return f"{settings.machine}.{settings.worker_index}"


def run_named_worker(
    run_worker: WorkerMain, settings: WorkerSettings, report: Callable[[ExactringError], None]
) -> int:
    configure_logging(format_worker_name(settings))
    HistoryStore(settings.data_directory).checkpoints.delete_abandoned_writes()
    try:
        return run_worker(settings)
    except InputError as error:
        report(error)
        return error.exit_code
    except OSError as error:  # such as a full disk; the worker is restarted
        logging.getLogger(__name__).error("the worker failed: %s", error)
        return ExactringError.exit_code


def _supervise_workers(group: ProcessGroup, read_timeout_s: Callable[[], float]) -> bool:
    """Return whether the coordinator assigns the intervals of a replay instead of ranks."""
    finished_count, deadline_s = 0, math.inf
    while not group.stop_signals and finished_count < len(group.children):
        if time.monotonic() > deadline_s:
            break
        group.start_due_children()
        for child, exit_code in group.wait_for_exits():
            if exit_code == InputError.exit_code:
                raise InputError(f"worker {child.name} cannot take part, for the reason above")
            if exit_code == INTERVAL_REPLAY_EXIT_CODE:
                return True
            if exit_code == 0:
                finished_count += 1
                deadline_s = time.monotonic() + DONE_TIMEOUT_FACTOR * read_timeout_s()
            else:
                group.schedule_restart(child, exit_code)
    return False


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
        return not dataset.is_dir()
    except RequestRefusedError:
        raise
    except StoreUnavailableError:
        return False  # the machine trains from its cache and its peers until the store is back


def _print_error(error: ExactringError) -> None:
    print(f"error: {error}", file=sys.stderr, flush=True)
