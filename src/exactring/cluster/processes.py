"""Forked child processes that are restarted when they die, and that die with their parent."""

import ctypes
import errno
import logging
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import IO, NoReturn

STOP_SIGNALS = frozenset({signal.SIGTERM, signal.SIGINT})
FAILURE_EXIT_CODE = 1
BLOCKED_LOOP_TIMEOUT_FACTOR = 6  # failure timeouts, after which a worker or coordinator restarts
STABLE_UPTIME_S = 1.0  # a child that lived this long is not in a crash loop
MIN_BACKOFF_S = 0.1
MAX_BACKOFF_S = 10.0
POLL_INTERVAL_S = 1.0
MIN_BLOCKING_CHECK_INTERVAL_S = 0.2
MAX_FORKS_PER_POLL = 64  # so that signals and exits are handled during a large start
_PR_SET_PDEATHSIG = 1
_PR_SET_CHILD_SUBREAPER = 36
_HANDLED_SIGNALS = STOP_SIGNALS | {signal.SIGCHLD}
_logger = logging.getLogger(__name__)


@dataclass(eq=False)
class Child:
    name: str
    run: Callable[[], int]  # runs in the child and returns its exit code
    prepare: Callable[[], None] = lambda: None  # runs in the parent before each fork
    # Given its pid, whether others wait for it indefinitely.
    is_blocking: Callable[[int], bool] = lambda _: False
    defers_sigterm: bool = False  # run unblocks the signal once it can handle it
    spawn: Callable[[], int] | None = None  # replaces the fork and run, and returns the pid
    pid: int | None = None
    start_time_s: float | None = 0.0  # of the running or next process; None: not scheduled
    crash_count: int = 0  # consecutive failures without a stable uptime
    exit_code: int | None = None  # of the last process that has ended


class ProcessGroup:
    """Runs children. The calling process has one thread, and leaves its signals to this class."""

    def __init__(
        self,
        children: Iterable[Child],
        record_other_exit: Callable[[int, int], None] = lambda _pid, _exit_code: None,
    ) -> None:
        """record_other_exit gets the pid and exit code of a collected process that is no Child."""
        self.children, self._record_other_exit = list(children), record_other_exit
        self.stop_signals: list[int] = []
        self._running: dict[int, Child] = {}
        self._checked_at_s = 0.0
        # Blocked signals are received by sigtimedwait, so none is lost around a fork.
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        signal.pthread_sigmask(signal.SIG_BLOCK, _HANDLED_SIGNALS)

    def start_due_children(self) -> bool:
        """Fork the children whose start time has come, and return whether there were any."""
        now_s = time.monotonic()
        due = [child for child, start_s in self._list_scheduled() if start_s <= now_s]
        for child in due[:MAX_FORKS_PER_POLL]:
            child.start_time_s = time.monotonic()
            try:
                child.prepare()
                child.pid = child.spawn() if child.spawn else _fork(child)
                self._running[child.pid] = child
            except OSError as error:
                _logger.error("cannot start %s: %s", child.name, error)
                self.schedule_restart(child, FAILURE_EXIT_CODE)
        return bool(due)

    def wait_for_exits(self, timeout_s: float = POLL_INTERVAL_S) -> list[tuple[Child, int]]:
        """Wait for an exit, a stop signal or a start time; return children and exit codes.

        The exit code of a child that a signal killed is the negative signal number.
        """
        now_s = time.monotonic()
        timeout_s = min([timeout_s] + [start_s - now_s for _, start_s in self._list_scheduled()])
        received = signal.sigtimedwait(_HANDLED_SIGNALS, max(0.0, timeout_s))
        if received is not None and received.si_signo in STOP_SIGNALS:
            self.stop_signals.append(received.si_signo)
        exits = []
        while self._running:
            pid, wait_status = os.waitpid(-1, os.WNOHANG)
            if pid == 0:
                break
            if child := self._running.pop(pid, None):
                child.pid = None
                uptime_s = time.monotonic() - (child.start_time_s or 0.0)
                child.crash_count *= uptime_s < STABLE_UPTIME_S
                child.start_time_s = None
                child.exit_code = os.waitstatus_to_exitcode(wait_status)
                exits.append((child, child.exit_code))
            else:
                self._record_other_exit(pid, os.waitstatus_to_exitcode(wait_status))
        self._kill_blocking_children()
        return exits

    def schedule_restart(self, child: Child, exit_code: int) -> None:
        child.crash_count += 1
        delay_s = compute_backoff_s(child.crash_count)
        _logger.warning("%s exited with code %d; restart in %.1f s", child.name, exit_code, delay_s)
        child.start_time_s = time.monotonic() + delay_s

    def kill_child(self, child: Child) -> bool:
        """Return whether it was running, so that wait_for_exits returns it. Cancel its start."""
        if child.pid is None:
            child.start_time_s = None
        else:
            os.kill(child.pid, signal.SIGKILL)
        return child.pid is not None

    def kill_children(self) -> None:
        for child in (*self.children, *self._running.values()):
            self.kill_child(child)
        while self._running:
            self.wait_for_exits()

    def signal_children(self, signal_number: int) -> None:
        for pid in self._running:
            os.kill(pid, signal_number)

    def _kill_blocking_children(self) -> None:
        if time.monotonic() < self._checked_at_s + MIN_BLOCKING_CHECK_INTERVAL_S:
            return
        for pid, child in self._running.items():
            if child.is_blocking(pid):
                _logger.warning("killing %s, which is paused and blocks its machine", child.name)
                os.kill(pid, signal.SIGKILL)
        self._checked_at_s = time.monotonic()

    def _list_scheduled(self) -> list[tuple[Child, float]]:
        return [
            (child, child.start_time_s)
            for child in self.children
            if child.pid is None and child.start_time_s is not None
        ]


def compute_backoff_s(crash_count: int) -> float:
    """Return the delay before a restart: none at first, then doubling in a crash loop."""
    if crash_count <= 2:
        return 0.0
    return min(MAX_BACKOFF_S, MIN_BACKOFF_S * 2.0 ** min(crash_count - 3, 16))


def start_module(
    name: str,
    arguments: Sequence[str],
    environment: Mapping[str, str] | None = None,
    *,
    stdin: IO[bytes] | int = subprocess.DEVNULL,
    stdout: IO[bytes] | int | None = None,
    stderr: IO[bytes] | None = None,
) -> subprocess.Popen[bytes]:
    """Run a module in a new interpreter with this one's sys.path. sys.argv[1] is this pid."""
    inherited = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path), "OPENBLAS_NUM_THREADS": "1"}
    return subprocess.Popen(
        [sys.executable, "-P", "-m", name, str(os.getpid()), *arguments],
        stdin=stdin,
        stdout=stdout,
        stderr=stderr,
        env={**inherited, **(environment or {})},
    )


def exit_with_parent(parent_pid: int) -> None:
    """Have the kernel kill this process when the thread that started it ends."""
    if ctypes.CDLL(None, use_errno=True).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL, 0, 0, 0):
        raise OSError(ctypes.get_errno(), "prctl(PR_SET_PDEATHSIG) failed")
    if os.getppid() != parent_pid:  # it died before the prctl
        os._exit(FAILURE_EXIT_CODE)


def adopt_orphans() -> None:
    """Become the parent of each descendant whose own parent ends."""
    if ctypes.CDLL(None, use_errno=True).prctl(_PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0):
        raise OSError(ctypes.get_errno(), "prctl(PR_SET_CHILD_SUBREAPER) failed")


def lacks_descriptors() -> bool:
    try:
        os.close(os.eventfd(0))
    except OSError as error:
        return error.errno in (errno.EMFILE, errno.ENFILE)
    return False


def _fork(child: Child) -> int:
    parent_pid = os.getpid()
    for stream in (sys.stdout, sys.stderr):
        with suppress(OSError):  # a log that cannot be written must not prevent a restart
            stream.flush()
    if (pid := os.fork()) == 0:
        run_child(child, parent_pid)
    return pid


def run_child(child: Child, parent_pid: int) -> NoReturn:
    """Call it in a new fork."""
    exit_code = FAILURE_EXIT_CODE
    try:
        exit_with_parent(parent_pid)
        signal.signal(signal.SIGINT, signal.SIG_IGN)  # the parent decides what Ctrl-C does
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        deferred = {signal.SIGTERM} if child.defers_sigterm else set()
        signal.pthread_sigmask(signal.SIG_UNBLOCK, _HANDLED_SIGNALS - deferred)
        exit_code = child.run()
    except BaseException:
        _logger.exception("process %d failed", os.getpid())
    finally:
        os._exit(exit_code)  # never return into the parent's stack
