"""Measuring, for each heartbeat, whether this worker makes progress and where its time goes.

The worker only measures. The leader compares the workers and decides
(control/health/health_monitor.py).
"""

import asyncio
import contextlib
import os
import random
import threading
import time
from typing import NoReturn

from exactring.cluster.processes import lacks_descriptors
from exactring.cluster.protocol import Activity, Heartbeat, TimeUsage
from exactring.cluster.worker.disk_probe import DiskProbe
from exactring.cluster.worker.resources import Resources
from exactring.cluster.worker.training_thread import TrainingThread
from exactring.step.executor import StepExecutor
from exactring.transport.wait_timer import WaitTimer

# A thread that polls a lock or a file uses less.
_MIN_COMPUTING_SHARE = 0.01
_COMPUTE_THREAD_NAMES = ("training", "compute", "loops")
_THREAD_CLOCK_FLAGS = 6  # CPUCLOCK_PERTHREAD_MASK | CPUCLOCK_SCHED
_STEAL_COLUMN, _BUSY_COLUMNS = 8, (1, 2, 3, 6, 7)  # user, nice, system, irq, softirq
_PROCESSOR_COUNT = os.cpu_count() or 1
_MAX_REPORTED_FRAMES = 16
_MEAN_TIMER_INTERVAL = 0.04  # failure timeouts
_TIMER_TOLERANCE_S = 0.02  # the GIL and the scheduler delay a timer by this much


class HealthMeter:
    """All its methods run on the event loop."""

    def __init__(self, resources: Resources, training: TrainingThread) -> None:
        self._resources, self._training = resources, training
        self._sampled_at_s = self._progressed_at_s = self._unblocked_at_s = time.monotonic()
        self._progress_counts: tuple[int, int] = (0, 0)
        self._processor_time_s = time.process_time()
        self._thread_times_s: dict[int, float] = {}
        self._machine_times_s = _read_machine_times_s() or (0.0, 0.0)
        self._disk_probe: DiskProbe | None = None
        self._suspended_s = 0.0  # since the last heartbeat
        self._waits = WaitTimer()  # of the last heartbeat's executor, with its totals at that time
        self._wait_totals: tuple[float, int, dict[int, float]] = (0.0, 0, {})

    async def measure_suspensions(self) -> NoReturn:
        """Sample with a timer, whose random intervals cannot lock onto a periodic pause.

        A late timer counts with its whole interval, which may have had many short pauses.
        """
        while True:
            interval_s = (
                random.uniform(0, 2 * _MEAN_TIMER_INTERVAL) * self._resources.failure_timeout_s
            )
            due_at_s = time.monotonic() + interval_s
            await asyncio.sleep(interval_s)
            delay_s = time.monotonic() - due_at_s
            self._suspended_s += interval_s + delay_s if delay_s > _TIMER_TOLERANCE_S else 0.0

    def start_disk_probe(self) -> None:
        settings = self._resources.settings
        if settings.worker_index == 0:
            self._disk_probe = self._disk_probe or DiskProbe(settings.data_directory)
            self._disk_probe.start_probe()

    def restart_timers(self) -> None:
        """Call it when the whole process was suspended, which is not one thread's fault."""
        self._progressed_at_s = self._unblocked_at_s = time.monotonic()
        self._resources.watchdog.restart_timers()

    def create_heartbeat(self) -> Heartbeat:
        now_s, watchdog = time.monotonic(), self._resources.watchdog
        generation = self._training.generation
        executor, loop = (generation.executor, generation.step_loop) if generation else (None, None)
        duration_s, self._sampled_at_s = now_s - self._sampled_at_s, now_s
        activity = self._get_activity(executor)
        counts = watchdog.progress_count, executor.finished_task_count if executor else 0
        if counts != self._progress_counts:
            self._progress_counts, self._progressed_at_s = counts, now_s
        is_computing = self._measure_compute_time_s() > _MIN_COMPUTING_SHARE * duration_s
        if activity != "working" or is_computing or self._progressed_at_s == now_s:
            self._unblocked_at_s = now_s
        elif any(map(_is_runnable, self._thread_times_s)):
            # Only this interval is omitted, because a thread that polls is runnable at times too.
            self._unblocked_at_s = min(now_s, self._unblocked_at_s + duration_s)
        frames = (
            executor.list_missing_frames() if executor and self._progressed_at_s < now_s else []
        )
        prefetcher = self._training.page_prefetcher
        return Heartbeat(
            disk_stall_s=watchdog.measure_stall_s(),
            activity=activity,
            no_progress_s=now_s - self._progressed_at_s,
            blocked_s=now_s - self._unblocked_at_s,
            step_s=loop.recent_step_s if loop else 0.0,
            missing_frames=tuple(frames[:_MAX_REPORTED_FRAMES]),
            lacks_descriptors=lacks_descriptors(),
            page_error=prefetcher.page_error if prefetcher else None,
            awaits_publication=generation is not None and generation.saver.awaits_publication,
            has_unwritten_save=generation is not None and generation.saver.has_unwritten_save,
            store_problem=prefetcher.store_problem if prefetcher else None,
            usage=self._measure_usage(executor, duration_s),
            probe_stall_s=self._disk_probe.measure_stall_s() if self._disk_probe else 0.0,
        )

    def _get_activity(self, executor: StepExecutor | None) -> Activity:
        if not self._training.is_busy:
            return "idle"
        if (generation := self._training.generation) and generation.cancellation.is_cancelled:
            return "working"  # it has nobody left to wait for
        if executor and executor.is_waiting_for_peers:
            return "peers"
        return self._resources.watchdog.find_wait_reason() or "working"

    def _measure_compute_time_s(self) -> float:
        """Return the processor time that the threads which train have used since the last call."""
        previous, self._thread_times_s = self._thread_times_s, {}
        for thread in threading.enumerate():
            if thread.native_id and thread.name.startswith(_COMPUTE_THREAD_NAMES):
                # Unlike pthread_getcpuclockid, this is safe for a thread that has just ended.
                with contextlib.suppress(OSError):
                    clock_id = ~thread.native_id << 3 | _THREAD_CLOCK_FLAGS
                    self._thread_times_s[thread.native_id] = time.clock_gettime(clock_id)
        return sum(time_s - previous.get(key, 0.0) for key, time_s in self._thread_times_s.items())

    def _measure_usage(self, executor: StepExecutor | None, duration_s: float) -> TimeUsage:
        watchdog = self._resources.watchdog
        if executor and executor.waits is not self._waits:
            self._waits, self._wait_totals = executor.waits, (0.0, 0, {})
        waited_s, byte_count, transit_times_s = self._wait_totals
        waits = self._waits
        self._wait_totals = waits.total_s, waits.received_byte_count, dict(waits.transit_times_s)
        transit_by_rank = {
            rank: max(0.0, time_s - transit_times_s.get(rank, 0.0))
            for rank, time_s in self._wait_totals[2].items()
        }
        slowest_rank = max(transit_by_rank, key=transit_by_rank.__getitem__, default=0)
        processor_time_s, self._processor_time_s = self._processor_time_s, time.process_time()
        previous_times_s = self._machine_times_s
        self._machine_times_s = _read_machine_times_s() or previous_times_s
        stolen_s, busy_s = (
            max(0.0, now_s - previous_s)
            for now_s, previous_s in zip(self._machine_times_s, previous_times_s, strict=True)
        )
        suspended_s, self._suspended_s = max(self._suspended_s, stolen_s / _PROCESSOR_COUNT), 0.0
        waiting_s = max(0.0, self._wait_totals[0] - waited_s)
        return TimeUsage(
            duration_s=duration_s,
            suspended_s=suspended_s,
            working_s=max(0.0, duration_s - waiting_s - watchdog.take_wait_time_s()),
            processor_s=self._processor_time_s - processor_time_s,
            waiting_s=waiting_s,
            transit_s=sum(transit_by_rank.values()),
            slowest_rank=slowest_rank,
            slowest_transit_s=transit_by_rank.get(slowest_rank, 0.0),
            received_byte_count=max(0, self._wait_totals[1] - byte_count),
            stolen_s=stolen_s,
            busy_s=busy_s,
        )


def _is_runnable(thread_id: int) -> bool:
    """Return whether the thread runs or waits for a processor."""
    try:
        with open(f"/proc/self/task/{thread_id}/stat", "rb") as file:
            return file.read().rpartition(b")")[2].startswith(b" R")
    except OSError:  # it has ended, or no descriptor is free
        return False


def _read_machine_times_s() -> tuple[float, float] | None:
    """Return the steal time and the busy time since boot, each summed over all processors."""
    try:
        with open("/proc/stat", "rb") as file:
            columns = file.readline().split()
    except OSError:
        return None
    tick_s = 1 / os.sysconf("SC_CLK_TCK")
    busy_tick_count = sum(int(columns[index]) for index in _BUSY_COLUMNS)
    return int(columns[_STEAL_COLUMN]) * tick_s, busy_tick_count * tick_s
