"""The coordinator's side of liveness_monitor.py: that process's start, heartbeats and end."""

import asyncio
import ctypes
import faulthandler
import logging
import os
import signal
import socket
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress

from exactring.cluster.coordinator import liveness_monitor as monitor
from exactring.cluster.network.addresses import is_wildcard
from exactring.cluster.processes import (
    BLOCKED_LOOP_TIMEOUT_FACTOR,
    STOP_SIGNALS,
    lacks_descriptors,
    start_module,
)
from exactring.cluster.settings import CoordinatorSettings

# The heartbeats of this time take more iterations of the event loop than a full accept queue does.
MIN_STALL_TIMEOUT_S = 30.0
_STDERR_DESCRIPTOR = 2
_logger = logging.getLogger(__name__)


@contextmanager
def monitor_liveness(settings: CoordinatorSettings, listener: socket.socket) -> Iterator[None]:
    """End this process if listener stops answering. Enter it on the main thread's event loop."""
    with ExitStack() as stack:
        _install_signal_handlers(stack)
        try:
            connection = _start_monitor(stack, settings, listener)
        except OSError as error:
            _logger.warning("cannot monitor the coordinator: %s", error)
        else:
            _send_heartbeat(connection)
        yield


def find_local_address(settings: CoordinatorSettings, listener: socket.socket) -> tuple[str, str]:
    """Return the host and port for a child process. The advertised name may not work here."""
    flags = socket.NI_NUMERICHOST | socket.NI_NUMERICSERV
    host, port = socket.getnameinfo(listener.getsockname(), flags)
    # A wildcard of either family includes IPv4, and ::1 may not exist.
    return "127.0.0.1" if is_wildcard(host) and settings.host in ("::", "0.0.0.0") else host, port


def _install_signal_handlers(stack: ExitStack) -> None:
    previous_handler = signal.signal(monitor.PROBE_SIGNAL, lambda *_: None)
    stack.callback(signal.signal, monitor.PROBE_SIGNAL, previous_handler)
    if os.getpid() == 1:  # a container's first process gets only signals that have a handler
        library = ctypes.CDLL(None)
        library.signal(monitor.EXIT_SIGNAL, library["_exit"])
    faulthandler.register(monitor.EXIT_SIGNAL, _STDERR_DESCRIPTOR, chain=True)
    stack.callback(faulthandler.unregister, monitor.EXIT_SIGNAL)


def _start_monitor(
    stack: ExitStack, settings: CoordinatorSettings, listener: socket.socket
) -> socket.socket:
    """Return the socket for the heartbeats."""
    host, port = find_local_address(settings, listener)
    timeout_s = BLOCKED_LOOP_TIMEOUT_FACTOR * settings.run.options.failure_timeout_s
    timeout_s = max(MIN_STALL_TIMEOUT_S, timeout_s)
    arguments = host, port, f"{timeout_s:g}", str(settings.credentials or "")
    sender, receiver = map(stack.enter_context, socket.socketpair())
    # The child inherits the mask, so a stop signal to the process group does not end it.
    previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS)
    try:
        process = start_module(monitor.__name__, arguments, stdin=receiver.fileno())
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)
        receiver.close()
    stack.callback(process.wait)
    stack.callback(process.kill)
    return sender


def _send_heartbeat(connection: socket.socket) -> None:
    """Repeat until connection is closed. A task would skip every other iteration of a slow loop."""
    if connection.fileno() < 0:
        return
    heartbeat = monitor.NO_DESCRIPTORS_HEARTBEAT if lacks_descriptors() else monitor.HEARTBEAT
    with suppress(OSError):  # the monitor is paused, or was killed
        connection.send(heartbeat, socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL)
    asyncio.get_running_loop().call_later(monitor.HEARTBEAT_INTERVAL_S, _send_heartbeat, connection)
