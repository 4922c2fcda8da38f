"""Running a local cluster with its progress on standard error."""

import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from exactring.cluster.launch.launcher import run_local_cluster
from exactring.cluster.launch.local_cluster import (
    LocalClusterSettings,
    check_settings,
    choose_thread_count,
    plan_machines,
)
from exactring.cluster.status import Status

LINE_INTERVAL_S = 10.0  # when standard error is not a terminal


def run_with_progress(settings: LocalClusterSettings) -> Status:
    """Like run_local_cluster, for a command: SIGTERM and Ctrl-C save and stop."""
    check_settings(settings)
    print(_describe_layout(settings), file=sys.stderr)
    validated_steps: set[int | None] = {None}
    with _show_bar() if sys.stderr.isatty() else _show_lines() as show_status:

        def report_status(status: Status, is_shown: bool = True) -> None:
            if status.validation_step not in validated_steps and settings.run.validation_inputs:
                validated_steps.add(status.validation_step)
                _print_validation(status)
            if is_shown:
                show_status(status)

        status = run_local_cluster(settings, report_status, handles_signals=True)
        report_status(status, status.state != "failed")
    return status


def _describe_layout(settings: LocalClusterSettings) -> str:
    thread_count = choose_thread_count(settings)
    if intervals := settings.run.intervals:
        return f"Intervals at once: {intervals.max_parallel_count}. Threads in all: {thread_count}."
    return (
        f"Workers: {settings.worker_count}. Threads of each: {thread_count}. "
        f"The {len(plan_machines(settings, ''))} machines are "
        "separate directories on this one host, so they do not protect against its loss."
    )


def _print_validation(status: Status) -> None:
    auc = "" if status.validation_auc is None else f"auc {status.validation_auc:.4f}, "
    text = f"{auc}log_loss {status.validation_log_loss:.5f}"
    print(f"validation at step {status.validation_step}: {text}", file=sys.stderr)


def describe_progress(status: Status) -> str:
    parts = [f"{status.state}: {status.reason}" if status.reason else status.state]
    if status.saved_step is not None:
        parts.append(f"saved step {status.saved_step} of {status.total_steps}")
    if status.loss is not None:
        parts.append(f"loss {status.loss:.5f}")
    if status.samples_per_second:
        parts.append(f"{status.samples_per_second:,.0f} samples/s")
    return ", ".join(parts)


@contextmanager
def _show_lines() -> Iterator[Callable[[Status], None]]:
    printed_state, printed_at_s = "", 0.0

    def show_status(status: Status) -> None:
        nonlocal printed_state, printed_at_s
        if status.state != printed_state or time.monotonic() - printed_at_s >= LINE_INTERVAL_S:
            printed_state, printed_at_s = status.state, time.monotonic()
            print(describe_progress(status), file=sys.stderr)

    yield show_status


@contextmanager
def _show_bar() -> Iterator[Callable[[Status], None]]:
    from rich.console import Console
    from rich.progress import BarColumn, Progress, TextColumn, TimeRemainingColumn

    columns = BarColumn(20), TimeRemainingColumn(), TextColumn("{task.description}", markup=False)
    with Progress(*columns, console=Console(stderr=True), speed_estimate_period=120) as progress:
        task = progress.add_task("starting", total=None)

        def show_status(status: Status) -> None:
            if status.saved_step is not None and progress.tasks[0].total is None:
                # Steps of earlier runs must not count toward the speed estimate.
                progress.reset(task, total=status.total_steps, completed=status.saved_step)
            description = describe_progress(status)
            progress.update(task, completed=status.saved_step, description=description)

        yield show_status
