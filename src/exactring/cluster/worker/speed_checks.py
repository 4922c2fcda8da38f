"""Measuring the resource for which a machine was evicted, before it is admitted again."""

import contextlib
import os
import socket
import struct
import time

from exactring.cluster.network.chunk_transfer import EchoRequest, send_request
from exactring.cluster.protocol import SpeedRequirement
from exactring.cluster.worker.resources import Resources
from exactring.errors import ExactringError
from exactring.files import write_durably
from exactring.transport.connection import Connection
from exactring.transport.endpoint import open_request_connection

CHECK_DURATION = 0.4  # failure timeouts
_ECHO_BYTES = 1 << 20
_MAX_DISK_BYTES = 64 << 20
_MAX_RETRANSMITTED_SHARE = 0.01
_MIN_RETRANSMITTED_COUNT = 3
_TCP_INFO = struct.Struct("=100xI52xI")  # tcpi_total_retrans and tcpi_data_segs_out


def check_speed(
    resources: Resources, requirement: SpeedRequirement, addresses: list[tuple[str, int]]
) -> None:
    """Raise ExactringError below requirement.minimum. addresses are those of healthy workers."""
    duration_s, minimum = CHECK_DURATION * resources.failure_timeout_s, requirement.minimum
    if requirement.resource == "processor":
        if (share := _measure_running_share(duration_s)) < minimum:
            raise ExactringError(f"it runs {share:.0%} of the time, and needs {minimum:.0%}")
        return
    if requirement.resource == "disk":
        rate = _measure_disk_rate(resources, min(int(minimum * duration_s), _MAX_DISK_BYTES))
    elif resources.settings.worker_index > 0:  # the machine's workers share its link
        return
    else:
        rate = _measure_link_rate(resources, addresses[0], duration_s)
    if rate < minimum:
        raise ExactringError(f"it moves {rate / 1e6:.1f} MB/s, and needs {minimum / 1e6:.1f} MB/s")


def serve_echoes(connection: Connection, timeout_s: float) -> None:
    """Send each frame back, until the peer closes the connection, which raises OSError."""
    connection.socket.settimeout(timeout_s)
    while True:
        connection.send_frame(connection.receive_frame(_ECHO_BYTES))


def _measure_running_share(duration_s: float) -> float:
    started_at_s, processor_time_s = time.monotonic(), time.thread_time()
    while (elapsed_s := time.monotonic() - started_at_s) < duration_s:
        os.urandom(1 << 16)  # it computes without the GIL
    return (time.thread_time() - processor_time_s) / elapsed_s


def _measure_disk_rate(resources: Resources, byte_count: int) -> float:
    settings, content = resources.settings, os.urandom(byte_count)
    path = settings.data_directory / f"probation-{settings.worker_index}"
    started_at_s = time.monotonic()
    write_durably(path, content)
    duration_s = time.monotonic() - started_at_s
    path.unlink()
    return byte_count / duration_s


def _measure_link_rate(resources: Resources, address: tuple[str, int], duration_s: float) -> float:
    """Return the bytes per second of echoes, which use one direction at a time."""
    connection = open_request_connection(*address, resources.tls, resources.failure_timeout_s)
    with contextlib.closing(connection):
        send_request(connection, EchoRequest())
        started_at_s, byte_count = time.monotonic(), 0
        while (elapsed_s := time.monotonic() - started_at_s) < duration_s:
            connection.send_frame(bytes(_ECHO_BYTES))
            byte_count += 2 * len(connection.receive_frame(_ECHO_BYTES))
            resources.watchdog.count_progress()
        info = connection.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    # A bulk transfer hides a loss, which costs a step's short frames a retransmission timeout.
    retransmitted_count, sent_count = _TCP_INFO.unpack(info)
    if retransmitted_count > max(_MIN_RETRANSMITTED_COUNT, _MAX_RETRANSMITTED_SHARE * sent_count):
        raise ExactringError(f"it retransmits {retransmitted_count} of {sent_count} packets")
    return byte_count / elapsed_s
