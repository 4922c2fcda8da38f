"""All that belongs to one step of one worker. Two steps are in flight at once.

While step k sums its gradients and gathers its weights, step k + 1 runs forward on the weights that
are final already. That pass is speculative: its results and errors count only once step k commits.
"""

import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from typing import NamedTuple

import numpy as np

from exactring.job.layout import Layout
from exactring.numerics.model.forward import ALL_UNITS
from exactring.numerics.model.statistics import get_statistic_count
from exactring.step.assignments import Assignment
from exactring.step.context import StepRecords
from exactring.step.rows.requests import RowRequest
from exactring.step.slice_pass import SlicePass
from exactring.system import tracing
from exactring.transport.errors import RingAborted


class StepSlices(NamedTuple):
    own: SlicePass
    checked: SlicePass | None
    row_request: RowRequest | None  # for both


class InFlightStep:
    def __init__(
        self, number: int, assignment: Assignment, layout: Layout, slice_future: Future[StepSlices]
    ) -> None:
        self.number, self.assignment, self._slice_future = number, assignment, slice_future
        self.statistics = self.checked_statistics = np.zeros(get_statistic_count(layout), np.int64)
        self.records = StepRecords()
        self.forward_pass: Future[None] | None = None  # if it runs beside the step before
        self.check: Future[None] | None = None  # if this worker recomputes other positions
        self.on_final_weights: Callable[[], None] = lambda: None
        self.forward_time_s = 0.0  # without the waits for weights
        self._changed = threading.Condition(threading.Lock())
        self._final_unit_count, self._is_cancelled = 0, False
        self._resumed_at_s = 0.0

    @property
    def slices(self) -> StepSlices:
        """It blocks until the records are read, and raises what reading them has raised."""
        return self._slice_future.result()

    @property
    def has_records(self) -> bool:
        """It blocks like slice_pass, and is false instead of raising."""
        return self._slice_future.exception() is None

    def release_units(self, stop_unit: int) -> None:
        """Declare the weights of the units below stop_unit final. Any thread may call it."""
        with self._changed:
            self._final_unit_count = max(self._final_unit_count, stop_unit)
            self._changed.notify()
        if stop_unit == ALL_UNITS:
            self.on_final_weights()

    def cancel(self) -> None:
        with self._changed:
            self._is_cancelled = True
            self._changed.notify()

    def run_forward_pass(self) -> None:
        """Start the slice as release_units permits. Raises RingAborted after cancel."""
        self._wait_for_units(0)
        self.slices.own.start_slice(self._wait_for_units)
        self._stop_timer(ALL_UNITS)

    def run_check(self) -> None:
        """Recompute the checked positions. No weight may change meanwhile."""
        if self.forward_pass:
            self.forward_pass.result()
        if not self._is_cancelled and (checked := self.slices.checked):
            start_s = time.monotonic()
            self.checked_statistics = checked.compute_statistics()
            tracing.record_span("check", start_s)

    def _wait_for_units(self, unit_count: int) -> int:
        self._stop_timer(unit_count)
        with self._changed:
            self._changed.wait_for(
                lambda: self._final_unit_count > unit_count or self._is_cancelled
            )
            if self._is_cancelled:
                raise RingAborted(f"step {self.number} was cancelled")
            self._resumed_at_s = time.monotonic()
            return self._final_unit_count

    def _stop_timer(self, unit_count: int) -> None:
        if self._resumed_at_s:
            self.forward_time_s += time.monotonic() - self._resumed_at_s
            tracing.record_span("forward", self._resumed_at_s, unit_count=unit_count)
