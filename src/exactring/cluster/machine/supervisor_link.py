"""The channel between a supervisor and its forks."""

import mmap
import os
import signal
import socket
from collections.abc import Iterator
from contextlib import suppress

import msgspec

from exactring.cluster.machine.events import ProcessId, Report, Reported

_MAX_REPORT_BYTES = 1 << 18


class SupervisorLink:
    """A process's side of the channel. This base class serves one that has no supervisor."""

    @property
    def is_machine_leaving(self) -> bool:
        return False

    def send_report(self, report: Report) -> None:
        """Any thread may call it, and it never blocks."""

    def verify_shared_memory(self) -> None:
        """End the process if memory that it shares with other machines has changed."""


class ReportChannel(SupervisorLink):
    """The supervisor creates it before its forks, each of which sets process."""

    def __init__(self) -> None:
        self.process: ProcessId | None = None
        self._supervisor_pid = os.getpid()
        self._leave_flag = mmap.mmap(-1, 1)
        socket_type = socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK
        self._receiver, self._sender = socket.socketpair(socket.AF_UNIX, socket_type)

    @property
    def is_machine_leaving(self) -> bool:
        return bool(self._leave_flag[0])

    def announce_leave(self) -> None:
        self._leave_flag[0] = True

    def send_report(self, report: Report) -> None:
        assert self.process is not None
        with suppress(OSError):  # the supervisor is paused, and its buffer is full
            self._sender.send(msgspec.msgpack.encode(Reported(self.process, report)))
            os.kill(self._supervisor_pid, signal.SIGCHLD)  # it waits for signals only

    def receive_reports(self) -> Iterator[Reported]:
        with suppress(BlockingIOError):
            while True:
                yield msgspec.msgpack.decode(self._receiver.recv(_MAX_REPORT_BYTES), type=Reported)
