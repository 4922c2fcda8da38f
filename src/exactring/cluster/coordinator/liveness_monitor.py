"""The child process that ends a coordinator whose port no longer answers.

It adds up intervals, and reads no clock, so a suspension of both processes counts as one interval.
journal/bugs/damaged-coordinator-hangs.md has the reason for each rule.
"""

import errno
import fcntl
import http.client
import logging
import os
import re
import select
import signal
import socket
import ssl
import sys
import termios
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

from exactring.cluster.logs import configure_logging
from exactring.cluster.network.credentials import load_client_context
from exactring.cluster.processes import FAILURE_EXIT_CODE, exit_with_parent
from exactring.errors import InputError

CHECK_INTERVAL_S = 1.0
HEARTBEAT_INTERVAL_S = 0.05
HEARTBEAT = b"."
NO_DESCRIPTORS_HEARTBEAT = b"!"
PROBE_SIGNAL = signal.SIGURG  # its handler does nothing; it stays pending in a frozen process
EXIT_SIGNAL = signal.SIGALRM  # its handler logs all stacks
MIN_HEARTBEAT_COUNT = 15  # in one check interval; an event loop that sends fewer is overloaded
NETWORK_TIMEOUT_S = 2
_FUSE_WAIT_CHANNEL = re.compile(rb"fuse|request_wait_answer")
_logger = logging.getLogger("exactring.monitor")


def is_port_failing(address: tuple[str, int], tls: ssl.SSLContext | None) -> bool:
    """Request /healthz, and wait for as long as the kernel acknowledges the connection.

    The kernel connects and acknowledges for the process, so a failure of either is the network's.
    """
    with ExitStack() as stack:
        try:
            connection = stack.enter_context(socket.create_connection(address, NETWORK_TIMEOUT_S))
            # A failed TLS handshake closes connection.
            tcp_socket = stack.enter_context(connection.dup())
        except OSError:
            return False
        connection.settimeout(None)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000 * NETWORK_TIMEOUT_S)
        try:
            if tls is not None:
                connection = stack.enter_context(tls.wrap_socket(connection))
            connection.sendall(b"GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
            response = stack.enter_context(http.client.HTTPResponse(connection))
            response.begin()
            response.read()
            return response.status != http.HTTPStatus.OK
        except (ConnectionError, ssl.SSLEOFError, http.client.HTTPException) as error:
            if isinstance(error, OSError) and _is_firewall_reset(error, tcp_socket):
                return False
            # A server that refuses the client's certificate closes after the handshake.
            return not isinstance(connection, ssl.SSLSocket)
        except OSError:  # a firewall, or an expired certificate
            return False


def _is_firewall_reset(error: OSError, tcp_socket: socket.socket) -> bool:
    """The kernel acknowledges a request before the process can reset its connection."""
    unacknowledged_count = fcntl.ioctl(tcp_socket, termios.TIOCOUTQ, bytes(4))
    return error.errno == errno.ECONNRESET and any(unacknowledged_count)


class StallMeter:
    """Measures the time in which nothing outside the process pid kept it from answering."""

    def __init__(self, pid: int) -> None:
        self._pid, self._directory = pid, Path(f"/proc/{pid}")
        self._user_time_s = 0.0
        self._responsive_s = 0.0  # in which the event loop had time for a request
        self._blocked_s = 0.0  # since its last heartbeat

    @property
    def stall_s(self) -> float:
        return max(self._responsive_s, self._blocked_s)

    def reset_stall(self) -> None:
        self._responsive_s = self._blocked_s = 0.0

    def add_interval(self, heartbeat_count: int) -> None:
        previous_s = self._user_time_s
        tick_count = int(_read_stat_fields(self._directory)[11])
        self._user_time_s = tick_count / os.sysconf("SC_CLK_TCK")
        if heartbeat_count:
            self._responsive_s += CHECK_INTERVAL_S * (heartbeat_count >= MIN_HEARTBEAT_COUNT)
            self._blocked_s = 0.0
        elif not self._has_pending_signal():
            states = {_read_stat_fields(path)[0] for path in (self._directory / "task").iterdir()}
            # No thread is paused, or waits for a processor or a disk.
            is_idle = states == {b"S"} and not self._is_waiting_for_fuse()
            os.kill(self._pid, PROBE_SIGNAL)
            running_s = min(CHECK_INTERVAL_S, self._user_time_s - previous_s)
            self._blocked_s += CHECK_INTERVAL_S if is_idle else running_s

    def _is_waiting_for_fuse(self) -> bool:
        """Unlike a wait for another file system, that of the event loop has the state of sleep."""
        with suppress(OSError):  # a kernel may lack the file
            return bool(_FUSE_WAIT_CHANNEL.search((self._directory / "wchan").read_bytes()))
        return False

    def _has_pending_signal(self) -> bool:
        mask = (self._directory / "status").read_bytes().partition(b"\nShdPnd:")[2].split()[:1]
        return any(int(digits, 16) >> (PROBE_SIGNAL - 1) & 1 for digits in mask)


def _read_stat_fields(directory: Path) -> list[bytes]:
    """Return the fields after the command's name, of which the first is the state."""
    return (directory / "stat").read_bytes().rpartition(b")")[2].split()


def _read_heartbeats() -> bytes:
    return os.read(0, 1 << 16) if select.select([0], [], [], 0)[0] else b""


def wait_for_stall(
    pid: int, address: tuple[str, int], tls: ssl.SSLContext | None, timeout_s: float
) -> None:
    """Return when the process pid has not answered at address for timeout_s of StallMeter time."""
    meter, thread = StallMeter(pid), ThreadPoolExecutor(1)
    probe = thread.submit(is_port_failing, address, tls)
    while meter.stall_s < timeout_s:
        select.select([], [sys.stderr], [])  # the coordinator waits for the same log
        time.sleep(CHECK_INTERVAL_S)
        heartbeats = _read_heartbeats()
        with suppress(OSError):  # a thread has ended, or /proc is restricted
            meter.add_interval(len(heartbeats))
        if NO_DESCRIPTORS_HEARTBEAT in heartbeats:
            meter.reset_stall()
        if probe.done():
            if not probe.result():
                meter.reset_stall()
            probe = thread.submit(is_port_failing, address, tls)


def main() -> None:
    pid, (host, port, timeout_s, credentials) = int(sys.argv[1]), sys.argv[2:]
    exit_with_parent(pid)
    configure_logging("monitor")
    try:
        tls = load_client_context(Path(credentials)) if credentials else None
        wait_for_stall(pid, (host, int(port)), tls, float(timeout_s))
    except (InputError, RuntimeError) as error:  # the latter: no thread can start
        _logger.warning("cannot monitor the coordinator: %s", error)
    else:
        _logger.error("ending the coordinator: port %s has not answered for %s s", port, timeout_s)
        os.kill(pid, EXIT_SIGNAL)
        time.sleep(CHECK_INTERVAL_S)
        os.kill(pid, signal.SIGKILL)
    os._exit(FAILURE_EXIT_CODE)  # the probe's thread may still wait


if __name__ == "__main__":
    main()
