"""The tasks of one Dask stage, and copies of the late ones (journal/dask-engine.md)."""

import asyncio
import functools
import itertools
import math
import queue
import statistics
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import CancelledError
from typing import Any, NamedTuple

import dask
from distributed import KilledWorker
from distributed.comm.addressing import get_address_host

from exactring.engines.dask_worker import CallResult, unpack_value
from exactring.engines.engine import ClusterError, EngineUsageError

# The last tasks of a stage are repeated once none has ended for this long, and for this multiple
# of their median duration. Dask itself waits five minutes for a silent worker.
MIN_STRAGGLER_TIMEOUT_S, STRAGGLER_FACTOR = 10.0, 3
# With this many tasks at a time, some machine is slow. So the last quarter of them get a copy as
# soon as they are late.
MIN_BACKUP_WORKER_COUNT, _BACKUP_DIVISOR, _MIN_BACKUP_DELAY_S = 16, 4, 1.0
POLL_INTERVAL_S = 0.25
SCHEDULER_TIMEOUT_S = 120.0
_MAX_COPY_COUNT = 4  # of one task, on workers that are not silent


class WorkerState(NamedTuple):
    thread_count: int  # 0 if Dask has paused it, and it runs no task
    is_idle: bool
    is_silent: bool
    lost_keys: list[Any]  # of a silent or paused one: the tasks that it has, running or finished


def call_scheduler(client: Any, method: Callable[..., Any], *arguments: object) -> Any:
    """Call a method of client. Raises TimeoutError if the scheduler is paused or cut off."""
    return client.sync(lambda: method(*arguments), callback_timeout=SCHEDULER_TIMEOUT_S)


def read_worker_states(client: Any) -> dict[str, WorkerState]:
    """Return them by address."""

    def describe_workers(timeout_s: float, dask_scheduler: Any) -> dict[str, Any]:
        import time  # the function is pickled by value

        from distributed.scheduler import heartbeat_interval

        timeout_s += heartbeat_interval(len(dask_scheduler.workers))
        states = {}
        for address, worker in dask_scheduler.workers.items():
            is_silent = time.time() > worker.last_seen + timeout_s
            is_paused = worker.status.name != "running" and not worker.executing
            tasks = [*worker.processing] if is_silent or is_paused else []
            keys = [task.key for task in (*tasks, *(worker.has_what if is_silent else ()))]
            is_idle = not (worker.processing or is_paused)
            states[address] = 0 if is_paused else worker.nthreads, is_idle, is_silent, keys
        return states

    states = call_scheduler(
        client, client.run_on_scheduler, describe_workers, MIN_STRAGGLER_TIMEOUT_S
    )
    return {address: WorkerState(*fields) for address, fields in states.items()}


class Stage:
    """The first copy of a task that ends gives its outcome.

    The others are not cancelled: Dask cannot stop them, and would count their workers as idle.
    finished_counts has by host the tasks whose result came from there, also in earlier stages.
    """

    def __init__(
        self,
        client: Any,
        run_checked: Callable[..., Any],
        name: str,
        calls: Sequence[bytes],
        worker_count: int,
        finished_counts: Counter[str],
    ) -> None:
        self._client, self._name, self._calls = client, name, calls
        self._run_task = functools.partial(run_checked, "run_call")
        self._worker_count, self._finished_counts = worker_count, finished_counts
        self._futures: dict[int, list[Any]] = {}  # of the unfinished tasks
        self._finished = queue.SimpleQueue[tuple[int, float, CallResult | BaseException]]()
        self._progress_s = self._checked_s = 0.0
        self._last_start_s = math.inf  # of the tasks' first copies
        self.submission_count, self.durations_s = 0, list[float]()
        self.outcomes: dict[int, tuple[Any, BaseException | None]] = {}  # a result or an error

    def start_tasks(self) -> None:
        """A few tasks go to the fastest machines, and share none if they can."""
        count, workers = len(self._calls), None
        if count * _BACKUP_DIVISOR <= self._worker_count and self._finished_counts:
            workers = self._choose_idle_workers(read_worker_states(self._client), count)
        self._submit_tasks(range(count), workers if workers and len(workers) == count else None)
        if count <= self._worker_count:
            self._last_start_s = time.monotonic()

    def collect_outcome(self) -> bool:
        """Return False if no task has ended within POLL_INTERVAL_S."""
        try:
            index, end_s, outcome = self._finished.get(timeout=POLL_INTERVAL_S)
        except queue.Empty:
            return False
        if self._futures.pop(index, None):
            self._progress_s = time.monotonic()
            if len(self._futures) == self._worker_count:
                self._last_start_s = end_s
            if isinstance(outcome, BaseException):
                self.outcomes[index] = None, outcome
            else:  # now, and not after an earlier task that is late
                content, raw_byte_count, duration_s, address = outcome
                self.outcomes[index] = unpack_value(content, raw_byte_count), None
                self.durations_s.append(duration_s)
                self._finished_counts[get_address_host(address)] += 1
        return True

    def repeat_stragglers(self) -> None:
        if (
            now_s := time.monotonic()
        ) < self._checked_s + POLL_INTERVAL_S or not self._finished.empty():
            return
        self._checked_s, median_s = now_s, statistics.median(self.durations_s or [0])
        timeout_s = max(MIN_STRAGGLER_TIMEOUT_S, STRAGGLER_FACTOR * median_s)
        max_count = min(_MAX_COPY_COUNT - 1, (now_s - self._progress_s) / timeout_s)
        # If all tasks start at once, half of them are expected to exceed the median.
        delay_s = median_s * (1 if len(self._calls) > self._worker_count else 1.5)
        width = min(len(self._calls), self._worker_count)
        if (
            width >= MIN_BACKUP_WORKER_COUNT
            and len(self._futures) * _BACKUP_DIVISOR <= width
            and now_s > self._last_start_s + max(_MIN_BACKUP_DELAY_S, delay_s)
        ):
            max_count = max(max_count, 1)
        states = read_worker_states(self._client)
        lost_keys = {key for state in states.values() for key in state.lost_keys}
        counts = ((sum(x.key not in lost_keys for x in xs), i) for i, xs in self._futures.items())
        due = sorted(item for item in counts if item[0] <= max_count)
        if due and (workers := self._choose_idle_workers(states, len(due))):
            self._submit_tasks([index for _, index in due[: len(workers)]], workers)

    def cancel_tasks(self) -> None:
        if self._futures:
            futures = [future for items in self._futures.values() for future in items]
            call_scheduler(self._client, self._client.cancel, futures)

    def _choose_idle_workers(self, states: Mapping[str, WorkerState], count: int) -> list[str]:
        """Return up to count: in turns from the faster half of the hosts, then from the others."""
        by_host = defaultdict[str, list[str]](list)
        for address, state in states.items():
            if state.is_idle and not state.is_silent:
                by_host[get_address_host(address)].append(address)
        groups = [by_host[x] for x in sorted(by_host, key=lambda x: -self._finished_counts[x])]
        halves = groups[: (middle := -(-len(groups) // 2))], groups[middle:]
        rows = (row for half in halves for row in itertools.zip_longest(*half))
        return [address for row in rows for address in row if address][:count]

    def _submit_tasks(self, indices: Sequence[int], workers: Sequence[str] | None) -> None:
        # Its advice is for embedded data, but each task has only a few KiB of checksums.
        with dask.config.set({"distributed.admin.large-graph-warning-threshold": "1GB"}):
            futures = self._client.map(
                self._run_task,
                [self._calls[index] for index in indices],
                key=[(self._name, index, self.submission_count) for index in indices],
                workers=workers,
                allow_other_workers=workers is not None,
            )
        self.submission_count, self._progress_s = self.submission_count + 1, time.monotonic()
        for index, future in zip(indices, futures, strict=True):
            self._futures.setdefault(index, []).append(future)
            self._client.loop.add_callback(self._receive_outcome, index, future)

    async def _receive_outcome(self, index: int, future: Any) -> None:
        """Each download has its own coroutine, so that a silent worker does not block the rest."""
        try:
            outcome = await future
        except KilledWorker as error:
            outcome = ClusterError(
                f"{error.allowed_failures + 1} Dask workers died while they ran task {index} of "
                f"{self._name}, the last at {error.last_worker.address}; see their logs, and check "
                "their --memory-limit"
            )
        except (CancelledError, asyncio.CancelledError) as error:
            outcome = ClusterError(f"the Dask scheduler has stopped or cancelled a task: {error}")
        except ImportError as error:
            outcome = EngineUsageError(str(error))
        except Exception as error:
            is_raised_by_task = future.status == "error"
            outcome = error if is_raised_by_task else ClusterError(f"Dask has failed: {error!r}")
        self._finished.put((index, time.monotonic(), outcome))
