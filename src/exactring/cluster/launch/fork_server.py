"""A separate interpreter that forks the workers of some machines of `train`.

Forks of one parent share its memory, so a bit that flips there would reach a worker and its checker
alike (journal/bugs/KB14-shared-launcher.md). The launcher adopts each worker, and supervises it as
it does its own forks.
"""

import os
import signal
import socket
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import NoReturn

from exactring.cluster.launch.file_check import compare_files_with_disk
from exactring.cluster.launch.module_check import ModuleCheck
from exactring.cluster.machine.paused_workers import PauseMonitor
from exactring.cluster.processes import (
    FAILURE_EXIT_CODE,
    STOP_SIGNALS,
    Child,
    adopt_orphans,
    run_child,
    start_module,
)
from exactring.errors import ExactringError

SERVER_ARGUMENT = "--fork-server"
REPLY_TIMEOUT_S = 30.0
PAUSE_CHECK_INTERVAL_S = 1.0
MAX_FAILED_START_COUNT = 3  # as after the removal of the installation
MIN_CHECK_INTERVAL_S = 1.0  # between the checks of the modules, each of which takes 40 ms
_MAX_MESSAGE_BYTES = 1 << 16
_ADOPTION_POLL_INTERVAL_S = 0.005
_NO_PID = b"0"  # the server is ready, or its fork has failed
_END_OF_BATCH = b"end"


class ForkServer:
    """The launcher's side. module_name must call serve_forks if it gets SERVER_ARGUMENT."""

    def __init__(self, module_name: str, environment: dict[str, str]) -> None:
        self._start_module = partial(start_module, module_name, [SERVER_ARGUMENT], environment)
        self._failed_start_count = 0  # in a row
        adopt_orphans()
        self._start_process()

    def wait_until_ready(self) -> None:
        self._is_ready = bool(self._socket.recv(_MAX_MESSAGE_BYTES))
        if not self._is_ready:
            raise ExactringError(f"a fork server exited with code {self._process.wait()}")

    def fork_worker(self, request: bytes) -> int:
        """Return the pid of a worker that waits for finish_batch. Raises OSError."""
        if not self._is_ready:
            self._socket.setblocking(False)
            try:
                self._is_ready = bool(self._socket.recv(_MAX_MESSAGE_BYTES))
            except BlockingIOError:
                raise OSError("its fork server is still starting") from None
            if self._is_ready:
                self._failed_start_count = 0
                compare_files_with_disk()
            else:
                self._count_failed_start()
        self._socket.settimeout(PAUSE_CHECK_INTERVAL_S)
        try:
            self._has_open_batch = True
            self._socket.send(request)
            reply = self._receive_reply()
        except TimeoutError:
            reply = self.stop_process()
        except ConnectionError:
            reply = b""
        if not reply:
            self.stop_process()
            self._start_process()
        if not (pid := int(reply or _NO_PID)):
            raise OSError("its fork server has ended, or cannot fork")
        return pid

    def finish_batch(self) -> None:
        """Adopt and start the forked workers. One fork of the server serves all of them."""
        if self._has_open_batch:
            self._has_open_batch = False
            with suppress(OSError):  # the batch has ended with its server
                self._socket.send(_END_OF_BATCH)

    def record_exit(self, pid: int, exit_code: int) -> None:
        """Keep the exit_code of a pid that ProcessGroup has collected, if it is the server's."""
        if pid == self._process.pid and self._process.returncode is None:
            self._process.returncode = exit_code

    def stop_process(self) -> bytes:
        """Return the unread reply, if any. A worker that replies later exits."""
        reply, is_running = b"", False
        self._socket.setblocking(False)
        with suppress(ConnectionError):
            try:
                is_running = bool(self._socket.recv(1, socket.MSG_PEEK))
            except BlockingIOError:
                is_running = True
            self._socket.shutdown(socket.SHUT_RDWR)
            reply = self._socket.recv(_MAX_MESSAGE_BYTES)
        if is_running:  # otherwise ProcessGroup collects it, and its pid may have been reused
            self._process.kill()
            self._process.wait()
        self._process.returncode = -signal.SIGKILL
        return reply

    def close_socket(self) -> None:
        self._socket.close()

    def _receive_reply(self) -> bytes:
        """Raises TimeoutError, early for a paused server: the launcher supervises nothing here."""
        deadline_s = time.monotonic() + REPLY_TIMEOUT_S
        monitor = PauseMonitor(lambda: PAUSE_CHECK_INTERVAL_S / 2)
        while True:
            try:
                return self._socket.recv(_MAX_MESSAGE_BYTES)
            except TimeoutError:
                if time.monotonic() >= deadline_s or monitor.is_blocking(self._process.pid, True):
                    raise

    def _count_failed_start(self) -> None:
        """As for a worker, a death by signal does not count."""
        if (exit_code := self._process.poll()) is None:
            raise OSError("its fork server is still exiting")
        self._failed_start_count += exit_code >= 0
        if self._failed_start_count >= MAX_FAILED_START_COUNT:
            raise ExactringError("a fork server fails at every start")

    def _start_process(self) -> None:
        own_end, server_end = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self._socket, self._is_ready, self._has_open_batch = own_end, False, False
        with server_end:
            self._process: subprocess.Popen[bytes] = self._start_module(stdin=server_end.fileno())


def serve_forks(load_program: Callable[[], Callable[[bytes], int]]) -> NoReturn:
    """Run the loaded program in a fork for each request on standard input, which is a socket."""
    for number in STOP_SIGNALS:  # it ends with the launcher
        signal.signal(number, signal.SIG_IGN)
    launcher_pid, channel = os.getppid(), socket.socket(fileno=os.dup(0))
    with open(os.devnull, "rb") as null_file:
        os.dup2(null_file.fileno(), 0)
    run_program = load_program()
    module_check, checked_at_s = ModuleCheck(), time.monotonic()
    channel.send(_NO_PID)
    while channel.recv(1, socket.MSG_PEEK):
        if time.monotonic() >= checked_at_s + MIN_CHECK_INTERVAL_S:
            if not module_check.is_intact():
                os._exit(FAILURE_EXIT_CODE)  # the launcher starts another server
            checked_at_s = time.monotonic()
        batch, server_pid = partial(_fork_batch, launcher_pid, channel, run_program), os.getpid()
        try:
            if (pid := os.fork()) == 0:
                run_child(Child("batch", batch), server_pid)
            os.waitpid(pid, 0)
        except OSError:
            if channel.recv(_MAX_MESSAGE_BYTES) != _END_OF_BATCH:
                channel.send(_NO_PID)
    os._exit(0)


def _fork_batch(launcher_pid: int, channel: socket.socket, run: Callable[[bytes], int]) -> int:
    """The exit of this process makes its workers the launcher's children, and lets them start."""
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    batch_pid = os.getpid()
    while (request := channel.recv(_MAX_MESSAGE_BYTES)) not in (b"", _END_OF_BATCH):
        try:
            if os.fork():
                continue
        except OSError:
            channel.send(_NO_PID)
            continue
        with channel:  # a worker that the launcher does not know must not run
            channel.send(str(os.getpid()).encode())
        while os.getppid() == batch_pid:
            time.sleep(_ADOPTION_POLL_INTERVAL_S)
        run_child(Child("worker", partial(run, request)), launcher_pid)
    return 0
