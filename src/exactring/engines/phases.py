"""The time that each phase of a command takes, for its --json output."""

import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar

import msgspec


class TaskTimes(msgspec.Struct):
    """Of the calls of one function on a Dask cluster."""

    name: str
    count: int
    wall_s: float
    total_s: float  # on the workers
    longest_s: float
    submission_count: int  # more than 1 if stragglers were repeated


class Phase(msgspec.Struct, omit_defaults=True):
    name: str
    wall_s: float
    processor_s: float  # of this process
    tasks: list[TaskTimes] = []


class _PhaseLog:
    def __init__(self) -> None:
        self.phases = [Phase("start", 0, 0)]
        self._start_s, self._processor_start_s = time.monotonic(), time.process_time()

    def end_phase(self) -> None:
        now_s, processor_s = time.monotonic(), time.process_time()
        self.phases[-1].wall_s = round(now_s - self._start_s, 2)
        self.phases[-1].processor_s = round(processor_s - self._processor_start_s, 2)
        self._start_s, self._processor_start_s = now_s, processor_s


_current_log: ContextVar[_PhaseLog | None] = ContextVar("phase_log", default=None)


@contextmanager
def record_phases() -> Iterator[list[Phase]]:
    """Yield a list that has the phases of the block, in their order, once that has ended."""
    token = _current_log.set(log := _PhaseLog())
    try:
        yield log.phases
    finally:
        log.end_phase()
        _current_log.reset(token)


def start_phase(name: str) -> None:
    """End the current phase. Outside record_phases, it does nothing."""
    if log := _current_log.get():
        log.end_phase()
        log.phases.append(Phase(name, 0, 0))


def add_task_times(
    name: str, start_s: float, durations_s: Sequence[float], submission_count: int
) -> None:
    """Add tasks that were submitted at the time.monotonic() start_s to the current phase."""
    if log := _current_log.get():
        times_s = time.monotonic() - start_s, sum(durations_s), max(durations_s, default=0)
        wall_s, total_s, longest_s = (round(item, 2) for item in times_s)
        log.phases[-1].tasks.append(
            TaskTimes(name, len(durations_s), wall_s, total_s, longest_s, submission_count)
        )
