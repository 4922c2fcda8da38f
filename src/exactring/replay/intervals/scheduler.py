"""Which machine recomputes which interval. It has no sockets, clocks or disks."""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from msgspec.structs import replace

from exactring.cluster import sizing
from exactring.cluster.coordinator.done_delivery import ACKNOWLEDGEMENT_TIMEOUT_FACTOR
from exactring.cluster.settings import RunSettings
from exactring.cluster.status import State
from exactring.errors import ExactringError, InputError, MismatchError
from exactring.replay.intervals.messages import (
    Assignment,
    MachineReport,
    Reply,
    Task,
    TaskReport,
)
from exactring.replay.intervals.progress import MAX_ATTEMPT_COUNT, Interval, Progress
from exactring.storage.checkpoints.manifest import hash_manifest
from exactring.storage.commit_record import CheckpointId, MachineId

MIN_POLL_INTERVAL_S = 0.2
POLL_INTERVAL_PER_MACHINE_S = 0.01  # so that all machines send 100 reports a second at most
# These two are multiples of the failure timeout.
STALL_TIMEOUT_FACTOR = 12  # after that long without a new step, an idle machine duplicates any task
STOP_TIMEOUT_FACTOR = 12  # for the runners' last snapshots

LogEvent = Callable[[str, dict[str, object]], None]


@dataclass
class Machine:
    report: MachineReport
    reported_at_s: float
    slot_count: int  # the most tasks that it may run at once
    steps: dict[Task, int] = field(default_factory=dict)  # its tasks, and their last matched steps
    knows_stop: bool = False
    knows_end: bool = False

    @property
    def disk_id(self) -> str:
        return self.report.machine.disk_id

    @property
    def is_leaving(self) -> bool:
        return self.report.worker_count > 0 and self.report.thread_count == 0

    @property
    def has_free_slot(self) -> bool:
        return len(self.steps) < self.slot_count


class Scheduler:
    def __init__(
        self,
        run: RunSettings,
        progress: Progress,
        log_event: LogEvent,
        damaged: Iterable[CheckpointId] = (),
        is_restart: bool = False,
    ) -> None:
        """The intervals whose last state is in damaged run again, but stay matched meanwhile.

        With is_restart, there may be machines that have reported only to an earlier coordinator.
        """
        assert run.intervals is not None and run.options.until_step is not None
        self._run, self._settings, self._until_step = run, run.intervals, run.options.until_step
        self.progress, self._log_event = progress, log_event
        self.machines: dict[str, Machine] = {}  # those that report, by disk id
        self._now_s, self._stop_deadline_s = 0.0, math.inf
        self._started_at_s = math.inf
        self._expects_machines = is_restart and not run.intervals.is_one_host
        self._lost_machines: dict[str, Machine] = {}  # by disk id
        self._names: dict[str, list[str]] = {}  # by disk id, in the order of their first reports
        self._cloned_disk_ids: set[str] = set()
        self._input_errors: dict[str, str] = {}  # by disk id, until that machine computes a step
        self.computed_step_count = 0  # by all machines; a step counts for its leading copy only
        self._leading_steps: dict[Task, int] = {}
        self._advanced_at_s: dict[Task, float] = {}  # when each last made a step or was assigned
        self._interval_bytes = sizing.estimate_interval_bytes(run.job)
        self._useful_thread_count = sizing.count_useful_threads(run.job)
        self._efficient_thread_count = sizing.count_efficient_threads(run.job)
        self._damaged = set(damaged)
        for interval in progress.intervals:
            snapshots = interval.snapshots.items()
            interval.snapshots = {key: item for key, item in snapshots if item not in self._damaged}
        self._open_tasks = self._list_open_tasks()

    @property
    def is_stopping(self) -> bool:
        return self._stop_deadline_s < math.inf

    @property
    def is_done(self) -> bool:
        is_idle = not any(machine.steps for machine in self.machines.values())
        is_stopped = self.is_stopping and (is_idle or self._now_s >= self._stop_deadline_s)
        has_failed = self.has_bad_input or self._find_erratic_task() is not None
        return not self._open_tasks or is_stopped or has_failed

    @property
    def has_bad_input(self) -> bool:
        """One machine may have a bad copy of the data; a second one points to the dataset."""
        return bool(self._open_tasks) and len(self._input_errors) >= 2

    @property
    def is_end_delivered(self) -> bool:
        """Each machine knows of the end, has left, or has been silent for too long."""
        timeout_s = ACKNOWLEDGEMENT_TIMEOUT_FACTOR * self._run.options.failure_timeout_s
        if self._expects_machines and self._now_s - self._started_at_s <= timeout_s:
            return False
        return all(
            item.knows_end or item.is_leaving or self._now_s - item.reported_at_s > timeout_s
            for item in (self._lost_machines | self.machines).values()
        )

    def request_stop(self, waits_for_snapshots: bool = True) -> None:
        timeout_s = STOP_TIMEOUT_FACTOR * self._run.options.failure_timeout_s * waits_for_snapshots
        self._stop_deadline_s = min(self._stop_deadline_s, self._now_s + timeout_s)

    def describe_state(self) -> tuple[State, str | None, int]:
        """Return the state, its reason and the exit code."""
        if task := self._find_erratic_task():
            reason = (
                f"{task.attempt} attempts at steps {task.start_step + 1} to {task.stop_step} each "
                "gave another result; check the machines' hardware, and run it again"
            )
            return "failed", reason, ExactringError.exit_code
        if self.has_bad_input:
            return "failed", "; ".join(self._input_errors.values()), InputError.exit_code
        if not self._open_tasks:
            if mismatch := self.progress.find_mismatch(self._until_step):
                return "failed", mismatch.message, MismatchError.exit_code
            return "finished" if self._until_step == self._run.job.steps else "stopped", None, 0
        if self.is_done:
            return "stopped", None, 0
        if self.is_stopping and all(item.knows_stop for item in self.machines.values()):
            return "running", "writing the last snapshots", 0
        if self._input_errors and not self.machines:
            return "paused", "; ".join(self._input_errors.values()), 0
        if not self.machines:
            return "starting", "waiting for workers", 0
        if problem := self._find_problem():
            return "paused", problem, 0
        running_count = len(self._list_running_tasks())
        reports = [(m.report.machine, t) for m in self.machines.values() for t in m.report.tasks]
        problems = [f"machine {m.name} waits: {t.problem}" for m, t in reports if t.problem]
        if problems and len(problems) == len(reports):
            return "paused", problems[0], 0
        reason = f"{running_count} of {len(self._open_tasks)} open intervals"
        return "running", "; ".join([reason, *problems[:1]]), 0

    def handle_report(self, report: MachineReport, now_s: float) -> Reply:
        """Record the results in report. The caller must store the progress before it replies."""
        self.advance_clock(now_s)
        report = replace(report, machine=self._separate_clone(report.machine))
        machine = Machine(report, now_s, self._count_slots(report))
        self.machines[machine.disk_id] = machine
        for item in report.tasks:
            if interval := self._open_tasks.get(item.task):
                self._record_results(machine, interval, item)
        machine.steps = {
            item.task: item.step
            for item in report.tasks
            if item.is_running and item.task in self._open_tasks
        }
        if any(machine.steps.values()):
            self._input_errors.pop(machine.disk_id, None)
        if report.input_error is not None:
            self._record_input_error(machine)
        elif not (self.is_stopping or self.is_done or self._find_problem()):
            self._assign_tasks(machine)
        machine.knows_stop, machine.knows_end = self.is_stopping, self.is_done
        return Reply(
            assignments=[] if machine.knows_end else self._list_assignments(machine),
            retained_steps=self._list_retained_steps(machine),
            poll_interval_s=self._get_poll_interval_s(),
            is_stopping=self.is_stopping,
            is_done=machine.knows_end,
        )

    def advance_clock(self, now_s: float) -> None:
        """Forget the silent machines, so that their tasks are assigned again."""
        self._now_s, self._started_at_s = now_s, min(self._started_at_s, now_s)
        timeout_s = self._run.options.failure_timeout_s + 2 * self._get_poll_interval_s()
        for machine in list(self.machines.values()):
            if now_s - machine.reported_at_s > timeout_s:
                self._lost_machines[machine.disk_id] = self.machines.pop(machine.disk_id)
                if not machine.knows_end:
                    self._log_event("machine_lost", {"machine": machine.report.machine.name})

    def _separate_clone(self, machine: MachineId) -> MachineId:
        """Give each further machine from one disk image its own disk id.

        A renamed machine keeps its id. It is no clone, since its earlier name does not return.
        """
        names = self._names.setdefault(machine.disk_id, [])
        if machine.name not in names:
            names.append(machine.name)
        elif machine.name != names[-1]:
            self._cloned_disk_ids.add(machine.disk_id)
        if machine.disk_id in self._cloned_disk_ids and machine.name != names[0]:
            return MachineId(machine.name, f"{machine.disk_id}/{machine.name}")
        return machine

    def _record_input_error(self, machine: Machine) -> None:
        name, reason = machine.report.machine.name, machine.report.input_error
        self._input_errors[machine.disk_id] = f"machine {name}: {reason}"
        self._lost_machines.pop(machine.disk_id, None)
        del self.machines[machine.disk_id]
        self._log_event("machine_lost", {"machine": name, "reason": reason})

    def _get_poll_interval_s(self) -> float:
        return max(MIN_POLL_INTERVAL_S, POLL_INTERVAL_PER_MACHINE_S * len(self.machines))

    def _list_open_tasks(self) -> dict[Task, Interval]:
        intervals = self.progress.list_open_intervals(self._until_step, self._damaged)
        return {self.progress.build_task(item, self._until_step): item for item in intervals}

    def _list_running_tasks(self) -> set[Task]:
        tasks = {task for machine in self.machines.values() for task in machine.steps}
        return tasks & self._open_tasks.keys()

    def _find_erratic_task(self) -> Task | None:
        return next((task for task in self._open_tasks if task.attempt >= MAX_ATTEMPT_COUNT), None)

    def _find_problem(self) -> str | None:
        machines, min_workers = self.machines.values(), self._run.options.min_workers
        if (worker_count := sum(item.report.worker_count for item in machines)) < min_workers:
            return f"{worker_count} workers are available, but min_workers = {min_workers}"
        if not any(item.slot_count or item.steps for item in machines):
            return (
                f"no computing machine has the {self._interval_bytes >> 20:,} MiB of memory that "
                "an interval needs; --parallel-intervals 1 spreads the state over all machines"
            )
        return None

    def _count_slots(self, report: MachineReport) -> int:
        if self._settings.is_one_host:  # the count of intervals was chosen for this host
            return self._settings.max_parallel_count if report.thread_count else 0
        count = -(-report.thread_count // self._efficient_thread_count)
        return min(count, report.memory_bytes // self._interval_bytes)

    def _record_results(self, machine: Machine, interval: Interval, report: TaskReport) -> None:
        task, snapshot = report.task, report.snapshot
        if report.step > (leading_step := self._leading_steps.get(task, interval.matched_step)):
            self.computed_step_count += report.step - leading_step
            self._leading_steps[task], self._advanced_at_s[task] = report.step, self._now_s
        if snapshot and task.start_step < snapshot.step <= task.stop_step:
            interval.record_snapshot(machine.disk_id, snapshot)
            self._damaged.discard(CheckpointId(snapshot.step, hash_manifest(snapshot.manifest)))
        if report.mismatch:
            interval.record_mismatch(machine.disk_id, report.mismatch)
        if not (snapshot or report.mismatch):
            return
        self._open_tasks = self._list_open_tasks()
        if len(interval.mismatches) > task.attempt:
            reason = interval.mismatches[-1].message
            self._log_task_event("check_failed", machine, task, reason=reason)
        elif task not in self._open_tasks:
            self._log_task_event("interval_matched", machine, task)

    def _assign_tasks(self, machine: Machine) -> None:
        others = [item for item in self.machines.values() if item is not machine]
        tasks = [task for task in self._open_tasks if self._may_attempt(machine, task, others)]
        # Its own snapshots first. The sort is stable, so the lowest steps are next.
        tasks.sort(key=lambda task: machine.disk_id not in self._open_tasks[task].snapshots)
        running_tasks = self._list_running_tasks()
        free_count = max(0, self._settings.max_parallel_count - len(running_tasks))
        pending_tasks = [
            task
            for task in tasks
            if task not in running_tasks and not self._is_reserved(machine, task, others)
        ][:free_count]
        if pending_tasks or len(machine.steps) > 1:
            self._drop_trailing_copies(machine, others)
        idle_counts = (len(item.steps) for item in others if item.has_free_slot)
        max_count = min(machine.slot_count, min(idle_counts, default=machine.slot_count) + 1)
        for task in pending_tasks[: max(0, max_count - len(machine.steps))]:
            self._start_task(machine, task)
        if machine.slot_count and not machine.steps:
            self._start_copy(machine, [task for task in tasks if task in running_tasks], others)

    def _may_attempt(self, machine: Machine, task: Task, others: list[Machine]) -> bool:
        """A mismatch is confirmed by another machine, if there is one."""
        is_reporter = self._open_tasks[task].mismatch_disk_id == machine.disk_id
        # After a restart of the coordinator, the others have a failure timeout to report again.
        is_starting = self._now_s - self._started_at_s < self._run.options.failure_timeout_s
        expects_others = is_starting and not self._settings.is_one_host
        return not (is_reporter and (expects_others or any(item.slot_count for item in others)))

    def _is_reserved(self, machine: Machine, task: Task, others: list[Machine]) -> bool:
        """Return whether another machine is about to continue task from its snapshot."""
        snapshots = self._open_tasks[task].snapshots
        if not snapshots or machine.disk_id in snapshots:
            return False
        return any(item.disk_id in snapshots and item.has_free_slot for item in others)

    def _drop_trailing_copies(self, machine: Machine, others: list[Machine]) -> None:
        for task, step in list(machine.steps.items()):
            if any(item.steps.get(task, -1) >= step for item in others):
                del machine.steps[task]

    def _start_copy(self, machine: Machine, tasks: list[Task], others: list[Machine]) -> None:
        """An idle machine duplicates a task, so that a slow or lost machine costs less time."""
        candidates, stall_timeout_s = [], STALL_TIMEOUT_FACTOR * self._run.options.failure_timeout_s
        for task in tasks:
            steps = [item.steps[task] for item in others if task in item.steps]
            has_snapshot = machine.disk_id in self._open_tasks[task].snapshots
            advanced_at_s = self._advanced_at_s.setdefault(task, self._now_s)
            is_stalled = self._now_s - advanced_at_s > stall_timeout_s
            # Until the first copy has loaded its checkpoint, a second would halve its bandwidth.
            if has_snapshot or is_stalled or (len(steps) == 1 and steps[0] > 0):
                candidates.append(((has_snapshot, task.stop_step - max(steps)), task))
        if candidates:
            self._start_task(machine, max(candidates, key=lambda item: item[0])[1])

    def _start_task(self, machine: Machine, task: Task) -> None:
        machine.steps[task], self._advanced_at_s[task] = 0, self._now_s
        snapshot = self._open_tasks[task].snapshots.get(machine.disk_id)
        from_step = snapshot.step if snapshot else task.start_step
        self._log_task_event("interval_assigned", machine, task, from_step=from_step)

    def _list_assignments(self, machine: Machine) -> list[Assignment]:
        """Divide the machine's threads among its tasks; the lowest steps get the remainder."""
        tasks = sorted(machine.steps, key=lambda task: task.start_step)
        quotient, remainder = divmod(machine.report.thread_count, max(1, len(tasks)))
        return [
            Assignment(
                task,
                max(1, min(quotient + (index < remainder), self._useful_thread_count)),
                self._open_tasks[task].snapshots.get(machine.disk_id),
            )
            for index, task in enumerate(tasks)
        ]

    def _list_retained_steps(self, machine: Machine) -> list[int]:
        intervals = self.progress.intervals
        checkpoints = [item.snapshots.get(machine.disk_id) for item in intervals]
        if self._settings.is_one_host:  # `report` and `export` read them
            checkpoints += [item.saved for item in intervals]
        return sorted({item.step for item in checkpoints if item})

    def _log_task_event(self, event: str, machine: Machine, task: Task, **fields: object) -> None:
        steps = {"start_step": task.start_step, "stop_step": task.stop_step}
        self._log_event(event, {"machine": machine.report.machine.name} | steps | fields)
