"""The driver of a Lifecycle: it turns signals, exits and reports into events, and forks."""

import logging
import signal
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace
from functools import partial

from exactring.cluster.machine import events
from exactring.cluster.machine.events import ProcessExit, ProcessId, Role
from exactring.cluster.machine.lifecycle import Lifecycle
from exactring.cluster.machine.paused_workers import PauseMonitor
from exactring.cluster.machine.peer_registry import read_peers
from exactring.cluster.machine.supervisor_link import ReportChannel, SupervisorLink
from exactring.cluster.processes import POLL_INTERVAL_S, Child, ProcessGroup
from exactring.cluster.settings import WorkerSettings
from exactring.errors import ExactringError, InputError
from exactring.system.locks import DirectoryLock

Program = Callable[[WorkerSettings, SupervisorLink], int]  # runs in a fork; returns its exit code

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class Programs:
    by_role: Mapping[Role, Program]
    compile_kernels: Callable[[], int] | None  # runs in a fork; None if they are cached
    load_kernels: Callable[[], object]  # runs in the supervisor, so that its forks share them


def select_worker_settings(settings: WorkerSettings, index: int) -> WorkerSettings:
    return replace(settings, worker_index=index, port=settings.port and settings.port + index)


class Supervisor:
    """Its process must have only one thread."""

    def __init__(self, settings: WorkerSettings, programs: Programs, lock: DirectoryLock) -> None:
        self._settings, self._programs, self._lock = settings, programs, lock
        self._lifecycle = Lifecycle(
            settings.machine_worker_count,
            read_peers(settings.data_directory).failure_timeout_s,
            settings.exit_when_done,
        )
        self._group, self._channel = ProcessGroup(()), ReportChannel()
        self._children: dict[ProcessId, Child] = {}
        self._events: list[events.Event] = []
        self._compiler: Child | None = None
        if compile_kernels := programs.compile_kernels:
            self._compiler = Child("the compiler", compile_kernels, defers_sigterm=True)
            self._group.children.append(self._compiler)

    def run_machine(self) -> events.Exit:
        try:
            while True:
                self._collect_events()
                while self._events:
                    event = self._events.pop(0)
                    for action in self._lifecycle.handle_event(event, time.monotonic()):
                        if isinstance(action, events.Exit):
                            return action
                        self._perform_action(action)
        finally:
            self._group.kill_children()

    def _collect_events(self) -> None:
        group, compiler = self._group, self._compiler
        group.start_due_children()
        is_compiled = compiler is None or compiler.exit_code is not None
        if is_loading := is_compiled and not self._lifecycle.are_kernels_loaded:
            self._programs.load_kernels()
        timeout_s = min(POLL_INTERVAL_S, self._lifecycle.deadline_s - time.monotonic())
        exit_codes = dict(group.wait_for_exits(0.0 if is_loading else timeout_s))
        self._events += (events.StopRequested(n == signal.SIGINT) for n in group.stop_signals)
        group.stop_signals.clear()
        self._events += self._channel.receive_reports()
        for process, child in self._children.items():
            if child in exit_codes:
                self._events.append(events.ProcessExited(process, exit_codes[child]))
        self._events.append(events.KernelsLoaded() if is_loading else events.Tick())

    def _perform_action(self, action: events.Action) -> None:
        match action:
            case events.StartProcess(process, None):
                self._get_child(process).start_time_s = 0.0
            case events.StartProcess(process, int(exit_code)):
                self._group.schedule_restart(self._get_child(process), exit_code)
            case events.KillProcess(process):
                exited = [e.process for e in self._events if isinstance(e, events.ProcessExited)]
                if not (self._group.kill_child(self._get_child(process)) or process in exited):
                    self._events.append(events.ProcessExited(process, -signal.SIGKILL))
            case events.AnnounceLeave():
                self._channel.announce_leave()
                self._group.signal_children(signal.SIGTERM)

    def _get_child(self, process: ProcessId) -> Child:
        if process not in self._children:
            is_worker = process.role is Role.WORKER
            monitor = PauseMonitor(lambda: self._lifecycle.failure_timeout_s)
            # Only a worker or an agent has state in memory, for which a pause is tolerated.
            is_stateless = process.role not in (Role.WORKER, Role.AGENT)
            self._children[process] = child = Child(
                f"{self._settings.machine}.{process.index}" if is_worker else f"the {process.role}",
                partial(self._run_program, process),
                self._lock.refresh,
                lambda pid: monitor.is_blocking(
                    pid, is_stateless or self._channel.is_machine_leaving
                ),
                defers_sigterm=True,
            )
            self._group.children.append(child)
        return self._children[process]

    def _run_program(self, process: ProcessId) -> int:
        self._lock.close()
        channel, settings = self._channel, select_worker_settings(self._settings, process.index)
        channel.process = process
        if channel.is_machine_leaving:
            signal.raise_signal(signal.SIGTERM)  # it stays pending until the program unblocks it
        try:
            return self._programs.by_role[process.role](settings, channel)
        except InputError as error:
            return report_failure(channel, error)
        except OSError as error:  # such as a full disk; the process is restarted
            _logger.error("the %s failed: %s", process.role, error)
            return ExactringError.exit_code


def report_failure(supervisor: SupervisorLink, error: ExactringError) -> int:
    """End the machine with error, unless it is leaving. Return the exit code of this process."""
    if supervisor.is_machine_leaving:
        _logger.error("%s", error)
    message = str(error).encode(errors="backslashreplace").decode()  # a path may not be UTF-8
    supervisor.send_report(events.ProcessFailed(error.exit_code, message))
    return ProcessExit.RELEASED
