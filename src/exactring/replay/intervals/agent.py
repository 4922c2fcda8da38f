"""One machine's part in an interval replay: it reports, and forks a runner for each assignment."""

import logging
import multiprocessing
import os
import signal
import time
from contextlib import suppress
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

import exactring.replay.intervals.runner  # noqa: F401 (the forks share its kernels)
from exactring.cluster.client import UnavailableError
from exactring.cluster.processes import Child, ProcessGroup
from exactring.cluster.settings import WorkerSettings
from exactring.errors import ExactringError, InputError
from exactring.replay.intervals.client import IntervalClient
from exactring.replay.intervals.messages import Assignment, MachineReport, Reply, Task, TaskReport
from exactring.replay.intervals.runner_process import (
    MAX_SILENT_TIME_S,
    RunnerArguments,
    execute_new_interpreter,
    run_assignment,
)
from exactring.storage.checkpoints.store import CheckpointStore
from exactring.storage.commit_record import MachineId
from exactring.storage.directories.history import HistoryStore
from exactring.system.resources import read_available_memory_bytes

REPORT_TIMEOUT_S = 5.0
RETRY_INTERVAL_S = 0.2
LEAVE_TIMEOUT_S = 60.0  # for the runners' snapshots after SIGTERM
MAX_CRASH_COUNT = 8  # without a step that no earlier runner has reached

_logger = logging.getLogger(__name__)


class NotIntervalReplayError(Exception):
    """The coordinator's URL now serves another kind of run."""


@dataclass
class _Runner:
    child: Child
    connection: Connection
    thread_count: Any  # a ctypes integer in shared memory
    report: TaskReport
    snapshot_step: int  # of its newest complete snapshot, or its first step
    silent_time_s: float = 0.0


class Agent:
    def __init__(self, settings: WorkerSettings, snapshot_directory: Path) -> None:
        """Call it in a process that has one thread. It deletes files in snapshot_directory."""
        self._settings, self._store = settings, CheckpointStore(snapshot_directory)
        disk_id = HistoryStore(settings.data_directory).open_for_writing()
        self._machine = MachineId(settings.machine, disk_id)
        self._memory_bytes = read_available_memory_bytes()
        urls = ",".join(settings.coordinator_urls)
        self._client = IntervalClient(urls, settings.credentials, REPORT_TIMEOUT_S)
        self._group = ProcessGroup(())
        self._runners: dict[Task, _Runner] = {}
        self._highest_steps: dict[Task, int] = {}
        self._crash_count = 0
        self._retained_steps: list[int] | None = None  # None until the first reply

    def run_assignments(self) -> bool:
        """Return False after a stop signal, or True at the end if settings.exit_when_done."""
        try:
            deadline_s = float("inf")
            while time.monotonic() < deadline_s:
                if self._group.stop_signals:
                    deadline_s = min(deadline_s, time.monotonic() + LEAVE_TIMEOUT_S)
                    self._signal_runners(signal.SIGTERM)
                self._group.start_due_children()
                reply = self._send_report()
                if reply is not None:
                    self._apply_reply(reply)
                self._delete_snapshots()
                if reply and reply.is_done and self._settings.exit_when_done:
                    return True
                is_forced = signal.SIGINT in self._group.stop_signals[1:]
                is_running = any(runner.report.is_running for runner in self._runners.values())
                if is_forced or (self._group.stop_signals and not is_running):
                    break
                self._wait_for_runners(reply.poll_interval_s if reply else RETRY_INTERVAL_S)
            return False
        except InputError as error:
            with suppress(NotIntervalReplayError):
                self._send_report(str(error))
            raise
        finally:
            self._group.kill_children()

    def _send_report(self, input_error: str | None = None) -> Reply | None:
        settings = self._settings
        worker_count = settings.machine_worker_count * settings.computes
        report = MachineReport(
            machine=self._machine,
            worker_count=worker_count,
            thread_count=0 if self._group.stop_signals else worker_count * settings.thread_count,
            memory_bytes=self._memory_bytes,
            input_error=input_error,
            tasks=[runner.report for runner in self._runners.values()],
        )
        try:
            return self._client.send_report(report)
        except UnavailableError:
            return None
        except InputError as error:
            _logger.warning("the coordinator assigns no intervals: %s", error)
            time.sleep(RETRY_INTERVAL_S)
            raise NotIntervalReplayError(str(error)) from error

    def _apply_reply(self, reply: Reply) -> None:
        assignments = {item.task: item for item in reply.assignments}
        self._retained_steps = reply.retained_steps
        for task, runner in list(self._runners.items()):
            runner.report = replace(runner.report, snapshot=None)
            if task not in assignments or not runner.report.is_running:
                _signal_runner(runner, signal.SIGKILL)
                runner.connection.close()
                del self._runners[task]
        self._group.children = [runner.child for runner in self._runners.values()]
        for task, assignment in assignments.items():
            if task in self._runners:
                self._runners[task].thread_count.value = assignment.thread_count
            elif not self._group.stop_signals:
                self._start_runner(assignment)
        if reply.is_stopping:
            self._signal_runners(signal.SIGTERM)

    def _start_runner(self, assignment: Assignment) -> None:
        receiver, sender = multiprocessing.Pipe(duplex=False)
        thread_count = multiprocessing.RawValue("i", assignment.thread_count)
        task, snapshot_id = assignment.task, assignment.snapshot_id
        has_read_dataset = any(item.replay_hash == task.replay_hash for item in self._highest_steps)
        urls = ",".join(self._client.urls)
        arguments = RunnerArguments(
            self._settings, assignment, urls, self._store.directory, has_read_dataset
        )

        def run_child() -> int:
            if task.attempt:
                execute_new_interpreter(arguments, sender)
            return run_assignment(arguments, sender, thread_count)

        child = Child(f"interval {task.start_step} to {task.stop_step}", run_child)
        self._group.children.append(child)
        self._group.start_due_children()
        sender.close()
        if child.pid is None:  # the fork failed; the next reply assigns the task again
            self._group.children.remove(child)
            return
        first_step = snapshot_id.step if snapshot_id else task.start_step
        self._runners[task] = _Runner(child, receiver, thread_count, TaskReport(task), first_step)

    def _wait_for_runners(self, timeout_s: float) -> None:
        """Wait for timeout_s or the exit of a runner, and update the runners' reports."""
        exit_codes = dict(self._group.wait_for_exits(timeout_s))
        for task, runner in self._runners.items():
            runner.silent_time_s += timeout_s  # not the clock, which runs on during a suspension
            self._receive_messages(runner)
            if runner.report.step > self._highest_steps.get(task, 0):
                self._highest_steps[task], self._crash_count = runner.report.step, 0
            if runner.child in exit_codes:
                runner.report = replace(runner.report, is_running=False)
                self._count_crash(runner.child, exit_codes[runner.child])
            elif runner.silent_time_s > MAX_SILENT_TIME_S:
                _signal_runner(runner, signal.SIGKILL)

    def _receive_messages(self, runner: _Runner) -> None:
        with suppress(EOFError, OSError):  # it has exited, maybe inside a message
            while runner.connection.poll():
                content = runner.connection.recv_bytes()
                message: TaskReport | str = msgspec.msgpack.decode(content, type=TaskReport | str)
                if isinstance(message, str):
                    raise InputError(message)
                runner.silent_time_s, previous = 0.0, runner.report
                runner.snapshot_step = (
                    message.snapshot.step if message.snapshot else runner.snapshot_step
                )
                runner.report = TaskReport(
                    previous.task,
                    max(message.step, previous.step),
                    message.snapshot or previous.snapshot,
                    message.mismatch or previous.mismatch,
                    previous.is_running,
                    message.problem,
                )

    def _count_crash(self, child: Child, exit_code: int) -> None:
        if exit_code not in (0, -signal.SIGTERM):
            _logger.warning("the runner of %s exited with code %d", child.name, exit_code)
            self._crash_count += 1
            if self._crash_count >= MAX_CRASH_COUNT * max(1, len(self._runners)):
                raise ExactringError(
                    f"the runner of {child.name} keeps exiting with code {exit_code}; if it lacks "
                    "memory, lower --parallel-intervals"
                )

    def _signal_runners(self, signal_number: int) -> None:
        for runner in self._runners.values():
            _signal_runner(runner, signal_number)

    def _delete_snapshots(self) -> None:
        """Keep what the coordinator knows of, and each runner's newest and unfinished snapshots."""
        if self._retained_steps is None:
            return
        ranges = [
            range(max(runner.snapshot_step, task.start_step + 1), task.stop_step + 1)
            for task, runner in self._runners.items()
        ]
        retained_steps = set(self._retained_steps)
        self._store.delete_other_steps(
            lambda step: step in retained_steps or any(step in steps for steps in ranges)
        )


def _signal_runner(runner: _Runner, signal_number: int) -> None:
    if runner.child.pid is not None:
        os.kill(runner.child.pid, signal_number)
