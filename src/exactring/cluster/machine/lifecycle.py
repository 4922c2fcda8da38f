"""A machine's launch, leave and run switch, as a state machine without processes, clocks or disks.

Each phase has a set of processes, and starts them once those of the previous phase have exited.
A leave can begin in any phase, and outlasts changes of phase (journal/machine-lifecycle.md).
"""

import enum
import math

from exactring.cluster.machine import events
from exactring.cluster.machine.events import Action, Event, Exit, ProcessExit, ProcessId, Role
from exactring.cluster.machine.leave import REQUIRED_COPY_COUNT, Leave
from exactring.errors import ExactringError, IncompleteHandoverError

DONE_TIMEOUT_FACTOR = 2  # failure timeouts; then the other workers have missed the end of the job
COORDINATOR_TIMEOUT_S = 900.0  # with --exit-when-done, for any coordinator's answer
COORDINATOR_TIMEOUT_FACTOR = 180  # failure timeouts, if that is longer

_HANDOVER = ProcessId(Role.LEADERLESS_HANDOVER)


class Phase(enum.Enum):
    LOADING = enum.auto()  # the kernels; no process has written to the disk yet
    TRAINING = enum.auto()
    SWITCHING = enum.auto()
    REPLAYING = enum.auto()  # the intervals of a parallel replay
    CONFIRMING = enum.auto()  # the end of a leave, in which no process writes to the disk


class _Contact(enum.Enum):
    """What a process has last reported of the coordinators."""

    UNKNOWN = enum.auto()
    LEADER = enum.auto()
    FOLLOWER = enum.auto()
    NONE = enum.auto()


_NEXT_PHASES: dict[int, Phase] = {
    ProcessExit.SWITCH_REQUESTED: Phase.SWITCHING,
    ProcessExit.NEEDS_AGENT: Phase.REPLAYING,
    ProcessExit.NEEDS_WORKERS: Phase.TRAINING,
}


class Lifecycle:
    def __init__(self, worker_count: int, failure_timeout_s: float, exit_when_done: bool) -> None:
        self.failure_timeout_s, self._exit_when_done = failure_timeout_s, exit_when_done
        self._phase_processes = {
            Phase.TRAINING: [ProcessId(Role.WORKER, index) for index in range(worker_count)],
            Phase.SWITCHING: [ProcessId(Role.SWITCH)],
            Phase.REPLAYING: [ProcessId(Role.AGENT), ProcessId(Role.HANDOVER_SERVICE)],
        }
        self.phase, self.are_kernels_loaded = Phase.LOADING, False
        self._contacts: dict[ProcessId, _Contact] = {}  # of the phase's unfinished processes
        self._running: set[ProcessId] = set()
        self._killed: set[ProcessId] = set()  # whose exit is awaited
        self._crash_exit_codes: dict[ProcessId, int] = {}
        self._expects_leader = False  # according to the last leader
        self._leave: Leave | None = None
        self._done_at_s = math.inf  # the first worker's exit for the job's end
        self._unanswered_since_s = math.inf  # no process has reached a coordinator since
        self._actions: list[Action] = []
        self._exit: Exit | None = None

    @property
    def deadline_s(self) -> float:
        """The time at which the driver must send a Tick."""
        timeout_s = self.failure_timeout_s
        if self._leave:
            return self._leave.compute_deadline_s(timeout_s)
        if self._done_at_s < math.inf:
            return self._done_at_s + DONE_TIMEOUT_FACTOR * timeout_s
        wait_s = max(COORDINATOR_TIMEOUT_S, COORDINATOR_TIMEOUT_FACTOR * timeout_s)
        return self._unanswered_since_s + wait_s if self._exit_when_done else math.inf

    def handle_event(self, event: Event, now_s: float) -> list[Action]:
        if self._exit:
            return []
        self._actions = []
        match event:
            case events.KernelsLoaded():
                self.are_kernels_loaded = True
            case events.StopRequested(is_interrupt):
                self._request_stop(is_interrupt, now_s)
            case events.Reported(process, report) if process in self._running:
                self._receive_report(process, report, now_s)
            case events.ProcessExited(process, exit_code) if process in self._running:
                self._running.remove(process)
                self._receive_exit(process, exit_code, now_s)
            case events.ProcessExited(process):
                self._killed.remove(process)
        awaits_check = self._leave and not self._leave.last_check  # an empty disk needs no leader
        if self.phase is Phase.LOADING and self.are_kernels_loaded and not awaits_check:
            self._enter_phase(Phase.TRAINING)
        if self._leave and not self._exit:
            self._advance_leave(self._leave, now_s)
        elif not self._exit:
            self._advance_job(now_s)
        if self._exit:
            return [self._exit]
        self._reconcile_processes()
        return self._actions

    def _request_stop(self, is_interrupt: bool, now_s: float) -> None:
        if self._leave is None:
            self._leave = Leave(now_s)
            self._actions.append(events.AnnounceLeave())
            for process, contact in self._contacts.items():
                if contact is _Contact.NONE:  # a coordinator may have started since that report
                    self._contacts[process] = _Contact.UNKNOWN
        elif is_interrupt:
            self._abandon_leave(self._leave)

    def _receive_report(self, process: ProcessId, report: events.Report, now_s: float) -> None:
        match report:
            case events.LeaderHeard(failure_timeout_s, expects_leader):
                self.failure_timeout_s, self._expects_leader = failure_timeout_s, expects_leader
                self._contacts[process] = _Contact.LEADER
            case events.LeaderMissed(has_follower):
                self._contacts[process] = _Contact.FOLLOWER if has_follower else _Contact.NONE
            case events.CopiesAdvanced(confirmed_count) if self._leave:
                self._leave.record_progress(confirmed_count, now_s)
            case events.BackupAwaited() if self._leave:
                self._leave.restart_timer(now_s)
            case events.CopiesChecked() if self._leave:
                self._leave.record_check(report, now_s)
                if self.phase in (Phase.LOADING, Phase.CONFIRMING):
                    self._evaluate_final_check(self._leave, report, now_s)
            case events.ProcessFailed(exit_code, message) if not self._leave:
                self._exit = Exit(exit_code, message)

    def _evaluate_final_check(
        self, leave: Leave, check: events.CopiesChecked, now_s: float
    ) -> None:
        """Receivers that have vanished get one failure timeout, as for their own run switch."""
        lacks_receivers = (
            check.receiver_count < REQUIRED_COPY_COUNT
            and now_s >= leave.had_receivers_at_s + self.failure_timeout_s
        )
        if leave.has_copies and not check.has_vote:
            self._exit = Exit(0)
        elif self.phase is Phase.CONFIRMING and (leave.has_copies or lacks_receivers):
            self._abandon_leave(leave)

    def _receive_exit(self, process: ProcessId, exit_code: int, now_s: float) -> None:
        if exit_code in _NEXT_PHASES:
            self._enter_phase(_NEXT_PHASES[exit_code])
        elif exit_code == ProcessExit.HANDED_OVER and self._leave:
            self._exit = Exit(0)
        elif exit_code == ProcessExit.RELEASED and self._leave:
            self._contacts.pop(process, None)
        elif exit_code == ProcessExit.DONE:
            self._contacts.pop(process, None)
            self._done_at_s = min(self._done_at_s, now_s)
        else:
            self._crash_exit_codes[process] = exit_code
            if process in self._contacts:
                self._contacts[process] = _Contact.UNKNOWN

    def _advance_job(self, now_s: float) -> None:
        if contacts := set(self._contacts.values()) - {_Contact.UNKNOWN}:
            since_s = min(self._unanswered_since_s, now_s)
            self._unanswered_since_s = since_s if contacts == {_Contact.NONE} else math.inf
        if self._done_at_s < math.inf:
            if now_s >= self.deadline_s or not self._contacts or self.phase is Phase.REPLAYING:
                self._exit = Exit(0)
        elif now_s >= self.deadline_s:
            duration_s = now_s - self._unanswered_since_s
            self._exit = Exit(
                ExactringError.exit_code,
                f"no coordinator has answered for {duration_s:.0f} s, so the job may have "
                "ended without this machine. Without --exit-when-done, it waits indefinitely",
            )

    def _advance_leave(self, leave: Leave, now_s: float) -> None:
        """The workers stay while a leader may come: only it moves votes and names replacements."""
        is_serving = self.phase in (Phase.TRAINING, Phase.REPLAYING)
        is_unanswered = set(self._contacts.values()) == {_Contact.NONE}
        is_unneeded = not self._contacts or (is_unanswered and not self._expects_leader)
        is_overdue = now_s >= self.deadline_s
        has_switch_failed = self.phase is Phase.SWITCHING and bool(self._crash_exit_codes)
        if is_serving and leave.has_copies and (is_overdue or is_unneeded):
            leave.restart_timer(now_s)  # the workers may have written to the disk since that check
            self._enter_phase(Phase.CONFIRMING)
        elif is_overdue:
            self._abandon_leave(leave)
        elif (is_serving and is_unneeded) or has_switch_failed:
            self._enter_phase(Phase.CONFIRMING)

    def _abandon_leave(self, leave: Leave) -> None:
        self._exit = Exit(IncompleteHandoverError.exit_code, leave.describe_remainder())

    def _enter_phase(self, phase: Phase) -> None:
        self._kill_processes(self._running)
        self.phase, self._crash_exit_codes, self._done_at_s = phase, {}, math.inf
        self._contacts = dict.fromkeys(self._phase_processes.get(phase, ()), _Contact.UNKNOWN)

    def _kill_processes(self, processes: set[ProcessId]) -> None:
        self._actions += map(events.KillProcess, sorted(processes))
        self._killed, self._running = self._killed | processes, self._running - processes

    def _reconcile_processes(self) -> None:
        required = set(self._contacts)
        has_leader = _Contact.LEADER in self._contacts.values()
        if self._leave and not has_leader and self.phase is not Phase.SWITCHING:
            required.add(_HANDOVER)
        self._kill_processes(self._running - required)
        if not self._killed:
            for process in sorted(required - self._running):
                exit_code = self._crash_exit_codes.pop(process, None)
                self._actions.append(events.StartProcess(process, exit_code))
            self._running = required
