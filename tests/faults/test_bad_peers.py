"""Peers without credentials or with malformed frames, aimed at the test's own cluster only."""

import asyncio
import contextlib
import random
import socket
import ssl
import struct

import aiohttp
import msgspec
import pytest

from tests.faults.cluster import COORDINATOR_PORT, WORKER_PORT
from tests.faults.disks import inspect_disk
from tests.faults.processes import PRODUCT, TIMEOUT_S, run_command
from tests.faults.traffic import load_tls_context

pytestmark = pytest.mark.slow

STOP_REQUEST = b"POST /v1/stop HTTP/1.1\r\nHost: exactring\r\nContent-Length: 0\r\n\r\n"
STATUS_REQUEST = b"GET /v1/status HTTP/1.1\r\nHost: exactring\r\nConnection: close\r\n\r\n"


def build_frame(content):
    return struct.pack("<Q", len(content)) + content


def build_hello(purpose, generation=0):
    return build_frame(struct.pack("<8sB8sQI", b"EXRING\0\2", purpose, b"", generation, 0))


def exchange_bytes(address, tls, request):
    """Send request and return what arrives until the peer closes the connection."""
    response = b""
    with (
        socket.create_connection(address, TIMEOUT_S) as stream,
        contextlib.suppress(ConnectionError, ssl.SSLError),
        tls.wrap_socket(stream) if tls else stream as connection,
    ):
        connection.sendall(request)
        while content := connection.recv(65_536):
            response += content
    return response


async def send_control_message(url, tls, message):
    """Return once the coordinator has closed the WebSocket."""
    async with (
        asyncio.timeout(TIMEOUT_S),
        aiohttp.ClientSession() as session,
        session.ws_connect(f"{url}/v1/worker", ssl=tls) as connection,
    ):
        with contextlib.suppress(ConnectionError):
            send = connection.send_str if isinstance(message, str) else connection.send_bytes
            await send(message)
        async for _ in connection:
            pass


def list_worker_pids(cluster):
    return [sorted(cluster.processes[machine].list_pids()) for machine in cluster.machines]


def test_peers_without_the_cluster_credentials_are_refused(start_cluster, tmp_path):
    cluster = start_cluster(machine_count=2, uses_tls=True)
    pids = list_worker_pids(cluster)
    coordinator = cluster.network.get_address("coordinator-0"), COORDINATOR_PORT
    worker = cluster.network.get_address("machine-0"), WORKER_PORT
    run_command(*PRODUCT, "credentials", "--output", tmp_path / "other")
    anonymous, foreign = (
        ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT),
        load_tls_context(tmp_path / "other"),
    )
    for tls in (anonymous, foreign):
        tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    for tls in (None, anonymous, foreign):
        for request in (STATUS_REQUEST, STOP_REQUEST):
            assert b"HTTP" not in exchange_bytes(coordinator, tls, request)
        for purpose in range(3):
            assert build_frame(b"\0")[:8] not in exchange_bytes(worker, tls, build_hello(purpose))
    member = load_tls_context(cluster.credentials)
    assert b"saved_step" in exchange_bytes(coordinator, member, STATUS_REQUEST)
    assert list_worker_pids(cluster) == pids
    cluster.finish()


def test_malformed_and_oversized_frames_do_no_harm(start_cluster):
    cluster = start_cluster(machine_count=2, uses_tls=True)
    pids = list_worker_pids(cluster)
    tls, generator = load_tls_context(cluster.credentials), random.Random(1)
    worker = cluster.network.get_address("machine-0"), WORKER_PORT
    deep_nesting = b"\x91" * 100_000
    payloads = [
        b"",
        b"\xdd\xff\xff\xff\xff",
        deep_nesting,
        msgspec.msgpack.encode({"type": "Hello"}),
    ]
    payloads += [generator.randbytes(size) for size in (1, 64, 4096)]
    for frame in [struct.pack("<Q", 2**63), build_hello(9), *map(build_frame, payloads)]:
        assert exchange_bytes(worker, tls, frame) == b""
        assert exchange_bytes(worker, tls, build_hello(0) + frame) in (b"", build_frame(b"\0"))
    for message in [*payloads, "text", bytes(129 << 20)]:
        asyncio.run(send_control_message(cluster.urls, tls, message))
    coordinator = cluster.network.get_address("coordinator-0"), COORDINATOR_PORT
    for from_step in ("-1", "x", "9" * 5000):
        request = STATUS_REQUEST.replace(b"status", f"ledger?from_step={from_step}".encode())
        assert exchange_bytes(coordinator, tls, request).startswith(b"HTTP/1.1 400")
    cluster.wait_for_all_machines()
    assert list_worker_pids(cluster) == pids
    cluster.finish()


def test_disk_of_another_run_is_refused_and_left_unchanged(start_cluster):
    other, cluster = start_cluster(machine_count=2), start_cluster(machine_count=2)
    other.stop()
    directory = other.get_directory("machine-0")
    disk = inspect_disk("machine-0", directory)
    options = ["--coordinator", cluster.urls, "--data-dir", directory, "--machine", "machine-9"]
    assert b"run" in cluster.run_product("worker", *options, expected_exit_code=2).stderr
    assert inspect_disk("machine-0", directory) == disk
    cluster.finish()
