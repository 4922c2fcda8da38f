"""The parent of a local cluster's coordinator and workers, started by launcher.py.

It imports once and forks, and so does each of its fork servers. Standard input holds the settings.
The first Status that this process or a child writes to standard output is the outcome, and standard
error is the run's log.
"""

import logging
import os
import signal
import socket
import sys
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

import msgspec

from exactring.cluster.coordinator.internal_errors import DamagedProcessError
from exactring.cluster.coordinator.server import run_coordinator
from exactring.cluster.launch.file_check import LibraryCheck, compare_files_with_disk
from exactring.cluster.launch.fork_server import SERVER_ARGUMENT, ForkServer, serve_forks
from exactring.cluster.launch.kernel_cache import WORKER_MODULE, fill_kernel_cache
from exactring.cluster.launch.local_cluster import (
    DEFAULT_MACHINE_COUNT,
    LocalClusterSettings,
    choose_failure_timeout_s,
    decode_settings,
    encode_settings,
    plan_machines,
)
from exactring.cluster.launch.machine_programs import load_kernels, lock_data_directory, run_worker
from exactring.cluster.launch.module_check import ModuleCheck
from exactring.cluster.logs import configure_logging
from exactring.cluster.machine.paused_workers import PauseMonitor
from exactring.cluster.machine.supervisor import Program, select_worker_settings
from exactring.cluster.machine.supervisor_link import SupervisorLink
from exactring.cluster.network.addresses import format_url, open_listener, split_url
from exactring.cluster.processes import Child, ProcessGroup, exit_with_parent
from exactring.cluster.settings import CoordinatorSettings, WorkerSettings
from exactring.cluster.status import Status
from exactring.errors import ExactringError, InputError
from exactring.kernels.jit import find_cache_root
from exactring.object_store.transient_errors import reclassify_disk_faults
from exactring.storage.directories.run_directory import (
    COORDINATOR_DIRECTORY,
    ClusterInfo,
    ProcessInfo,
    write_cluster_info,
)
from exactring.system.locks import DirectoryLock
from exactring.system.resources import count_available_cores

HOST = "127.0.0.1"
PREDECESSOR_TIMEOUT_S = 30.0  # for a killed cluster of 1,000 processes to release its locks
MAX_CRASH_COUNT = 8  # exceptions in a row right after a start, about 3 s of restarts
MAX_ERROR_COUNT = 8  # coordinators that exit after internal errors; more point to a bug
# Beside many workers on each core, a coordinator of equal priority gets too little processor time.
CROWDED_WORKERS_PER_CORE = 4
CROWDED_NICENESS = 10
MAX_INTERPRETER_COUNT = DEFAULT_MACHINE_COUNT  # each takes 200 MB; further machines share them
_logger = logging.getLogger("exactring.launcher")


@dataclass(frozen=True)
class _WorkerRequest:
    settings: WorkerSettings
    is_crowded: bool


class _WorkerProgram(SupervisorLink):
    """What an interpreter loads for its workers, and runs in each."""

    def __init__(self, worker_main: Program) -> None:
        load_kernels()
        self._worker_main, self._library_check = worker_main, LibraryCheck()

    def run_worker(self, content: bytes) -> int:
        request = decode_settings(content, _WorkerRequest)
        if request.is_crowded:
            os.nice(CROWDED_NICENESS)
        try:
            return self._worker_main(request.settings, self)
        except InputError as error:
            report_error(error)
            return error.exit_code
        except OSError as error:  # such as a full disk; the worker is restarted
            _logger.error("the worker failed: %s", error)
            return ExactringError.exit_code

    def verify_shared_memory(self) -> None:
        try:
            self._library_check.verify_libraries()
        except ExactringError as error:
            report_error(error)
            os._exit(InputError.exit_code)  # after which the launcher ends the cluster


class Launcher:
    def __init__(
        self,
        settings: LocalClusterSettings,
        previous_url: str,
        coordinator_main: Callable[..., Status],
        worker_main: Program,
    ) -> None:
        self._settings, self._coordinator_main = settings, coordinator_main
        self._timeout_s = choose_failure_timeout_s(settings, count_available_cores())
        # Held here, so that the URL stays valid and requests queue while the coordinator restarts.
        self._listener = _open_listener(previous_url)
        port = self._listener.getsockname()[1]
        self._url = format_url(HOST, port, settings.credentials is not None)
        self._machines = plan_machines(settings, self._url)
        self._locks: list[DirectoryLock] = []
        self._coordinator = Child("coordinator", self._run_coordinator)
        self._error_count = 0
        self._coordinator_directory = settings.run_directory / COORDINATOR_DIRECTORY
        self._descriptions: dict[Child, tuple[str | None, Path]] = {
            self._coordinator: (None, self._coordinator_directory)
        }
        self._servers: list[ForkServer] = []
        interpreter_count = min(len(self._machines), MAX_INTERPRETER_COUNT)
        is_crowded = settings.worker_count > CROWDED_WORKERS_PER_CORE * count_available_cores()
        for machine_index, machine in enumerate(self._machines):
            lock = lock_data_directory(machine.data_directory, PREDECESSOR_TIMEOUT_S)
            self._locks.append(lock)
            for index in range(machine.machine_worker_count):
                item = select_worker_settings(machine, index)
                request = encode_settings(_WorkerRequest(item, is_crowded))
                child = Child(
                    f"{item.machine}.{index}",
                    partial(self._run_worker, request),
                    lock.refresh,
                    PauseMonitor(lambda: self._timeout_s).is_blocking,
                )
                if interpreter_index := machine_index % interpreter_count:
                    child.spawn = partial(self._request_worker, interpreter_index - 1, request)
                self._descriptions[child] = item.machine, item.data_directory
        DirectoryLock(self._coordinator_directory, PREDECESSOR_TIMEOUT_S).close()
        if not fill_kernel_cache([WORKER_MODULE]):
            compare_files_with_disk()  # the imports below compile and store the missing kernels
        environment = {"EXACTRING_CACHE_DIR": str(find_cache_root())}
        for _ in range(interpreter_count - 1):
            self._servers.append(ForkServer(settings.launcher_module, environment))
        self._program, self._module_check = _WorkerProgram(worker_main), ModuleCheck()
        for server in self._servers:
            server.wait_until_ready()
        compare_files_with_disk()  # last, so that it covers what each interpreter has read

    def run(self) -> None:
        group = ProcessGroup(self._descriptions, self._record_server_exit)
        try:
            self._supervise_processes(group)
        finally:
            for server in self._servers:
                server.stop_process()
            group.kill_children()  # nothing that they could still write would be published
            self._write_cluster_info()

    def _supervise_processes(self, group: ProcessGroup) -> None:
        while self._start_due_children(group):
            pass
        self._write_cluster_info()
        is_stopping = False
        while True:
            exits = group.wait_for_exits()
            if group.stop_signals and not is_stopping:
                is_stopping = True
                if self._coordinator.pid is None:
                    return
                os.kill(self._coordinator.pid, signal.SIGTERM)
            for child, exit_code in exits:
                if child is self._coordinator and (exit_code == 0 or is_stopping):
                    return
                self._error_count += child is self._coordinator and exit_code > 0
                if exit_code == InputError.exit_code:
                    raise InputError(f"{child.name} cannot take part; see the log")
                if exit_code > 0 and child.crash_count >= MAX_CRASH_COUNT:
                    raise ExactringError(f"{child.name} fails at every start")
                if exit_code != 0 or not is_stopping:
                    group.schedule_restart(child, exit_code)
            if exits and not is_stopping and not self._module_check.is_intact():
                raise ExactringError(
                    "the program changed in this process's memory; repeat the command to resume"
                )
            if self._start_due_children(group) or exits:
                self._write_cluster_info()

    def _start_due_children(self, group: ProcessGroup) -> bool:
        has_started = group.start_due_children()
        for server in self._servers:
            server.finish_batch()
        return has_started

    def _record_server_exit(self, pid: int, exit_code: int) -> None:
        for server in self._servers:
            server.record_exit(pid, exit_code)

    def _write_cluster_info(self) -> None:
        processes = [
            ProcessInfo("worker" if machine else "coordinator", child.pid, machine, str(directory))
            for child, (machine, directory) in self._descriptions.items()
            if child.pid is not None
        ]
        credentials = self._settings.credentials
        info = ClusterInfo(self._url, processes, None if credentials is None else str(credentials))
        try:
            write_cluster_info(self._settings.run_directory, info)
        except OSError as error:
            _logger.warning("cannot write cluster.json: %s", error)

    def _run_coordinator(self) -> int:
        self._close_files()
        configure_logging("coordinator")
        machine_names = tuple(machine.machine for machine in self._machines)
        options = replace(self._settings.run.options, failure_timeout_s=self._timeout_s)
        settings = CoordinatorSettings(
            run=replace(self._settings.run, options=options, expected_machines=machine_names),
            run_directory=self._coordinator_directory,
            host=HOST,
            port=self._listener.getsockname()[1],
            credentials=self._settings.credentials,
            exit_when_done=True,
        )
        try:
            _report_status(self._coordinator_main(settings, listener=self._listener))
        except ExactringError as error:
            if isinstance(error, DamagedProcessError) and self._error_count < MAX_ERROR_COUNT:
                _logger.error("%s", error)
                return error.exit_code
            report_error(error)
        return 0

    def _run_worker(self, request: bytes) -> int:
        self._close_files()
        self._listener.close()
        return self._program.run_worker(request)

    def _request_worker(self, server_index: int, request: bytes) -> int:
        return self._servers[server_index].fork_worker(request)

    def _close_files(self) -> None:
        for lock in self._locks:
            lock.close()
        for server in self._servers:
            server.close_socket()


def _open_listener(previous_url: str) -> socket.socket:
    """Keep the URL of the previous run in this directory, if its port is free."""
    with suppress(InputError):
        return open_listener(HOST, split_url(previous_url).port or 0)
    return open_listener(HOST, 0)


def _report_status(status: Status) -> None:
    os.write(sys.stdout.fileno(), msgspec.json.encode(status) + b"\n")


def report_error(error: ExactringError) -> None:
    _report_status(Status(state="failed", reason=str(error), exit_code=error.exit_code))


def run_launcher(coordinator_main: Callable[..., Status], worker_main: Program) -> None:
    parent_pid, previous_url = sys.argv[1:]
    exit_with_parent(int(parent_pid))
    signal.signal(signal.SIGINT, signal.SIG_DFL)  # no traceback for Ctrl-C during the compilation
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # a caller that ignores it would break waitpid
    try:
        configure_logging("launcher")
        if previous_url == SERVER_ARGUMENT:
            serve_forks(lambda: _WorkerProgram(worker_main).run_worker)
        settings = decode_settings(sys.stdin.buffer.read(), LocalClusterSettings)
        with reclassify_disk_faults():
            launcher = Launcher(settings, previous_url, coordinator_main, worker_main)
        launcher.run()
    except ExactringError as error:
        report_error(error)
    os._exit(0)  # tearing down Numba's state would take longer than a small job's steps


if __name__ == "__main__":
    run_launcher(run_coordinator, run_worker)
