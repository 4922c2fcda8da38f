import contextlib
import socket
import ssl
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from exactring.cluster.network.certificates import create_credentials
from exactring.cluster.network.credentials import load_tls_contexts
from exactring.transport.endpoint import (
    Endpoint,
    TlsContexts,
    make_generation_key,
    open_link,
    open_request_connection,
)
from exactring.transport.sockets import LISTEN_BACKLOG, create_listener
from tests.support.waiting import wait_until

HOST = "127.0.0.1"


def echo_frames(connection):
    while True:
        connection.send_frame(connection.receive_frame(4 << 20))


def build_contexts(directory):
    create_credentials(directory)
    return load_tls_contexts(directory)


@pytest.fixture
def endpoint(tmp_path):
    with contextlib.closing(Endpoint(HOST, 0, build_contexts(tmp_path / "own"), echo_frames)) as e:
        yield e


def connect(endpoint):
    return contextlib.closing(open_request_connection(HOST, endpoint.port, endpoint.tls, 60))


def check_echo(endpoint, payload=b"payload"):
    with connect(endpoint) as connection:
        connection.send_frame(payload)
        assert connection.receive_frame(len(payload)) == payload


def dial_link(endpoint, key, is_local=False):
    options = {"key": key, "link_id": 3, "is_local": is_local, "register": lambda _: None}
    return contextlib.closing(open_link(HOST, endpoint.port, endpoint.tls, 60, **options))


@pytest.mark.parametrize("byte_count", [0, 1, 3_000_001])
def test_frames_arrive_whole(endpoint, byte_count):
    check_echo(endpoint, np.random.default_rng(0).bytes(byte_count))


def test_peers_without_the_clusters_credentials_are_refused(endpoint, tmp_path):
    anonymous = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    foreign = build_contexts(tmp_path / "foreign").client
    for client in (anonymous, foreign):
        client.check_hostname, client.verify_mode = False, ssl.CERT_NONE
    for tls in (None, TlsContexts(None, anonymous), TlsContexts(None, foreign)):
        with pytest.raises(OSError):
            open_request_connection(HOST, endpoint.port, tls, 60)
    check_echo(endpoint)


def test_garbage_and_idle_connections_do_no_harm():
    generator = np.random.default_rng(1)
    with contextlib.ExitStack() as stack:
        endpoint = stack.enter_context(contextlib.closing(Endpoint(HOST, 0, None, echo_frames)))
        for index in range(300):
            stream = stack.enter_context(socket.create_connection((HOST, endpoint.port)))
            if index % 10 == 0:
                stream.sendall((index % 31).to_bytes(8, "little") + generator.bytes(40))
        check_echo(endpoint)


def test_an_oversized_frame_is_refused(endpoint):
    with connect(endpoint) as connection:
        connection.send_frame(bytes(100))
        with pytest.raises(OSError, match="exceeds max_bytes=99"):
            connection.receive_frame(99)


def test_close_unblocks_a_receiver(endpoint):
    with connect(endpoint) as connection, ThreadPoolExecutor(1) as executor:
        future = executor.submit(connection.receive_frame, 10)
        wait_until(future.running)
        connection.close()
        assert isinstance(future.exception(), OSError)
        assert not isinstance(future.exception(), TimeoutError)


@pytest.mark.parametrize("is_local", [False, True])
def test_only_links_inside_a_machine_drop_tls(endpoint, is_local):
    key, adopted = make_generation_key("run", 1), []
    with dial_link(endpoint, key, is_local) as link:
        link.send_frame(b"early")
        endpoint.claim_links(key, lambda *arguments: adopted.append(arguments))
        [(link_id, connection)] = wait_until(lambda: adopted)
        with contextlib.closing(connection):
            assert (link_id, connection.receive_frame(5)) == (3, b"early")
            assert isinstance(connection.socket, ssl.SSLSocket) != is_local


def test_links_of_other_generations_and_runs_are_not_adopted(endpoint):
    key, adopted = make_generation_key("run", 2), []
    endpoint.claim_links(key, lambda _, connection: adopted.append(connection))
    with (
        dial_link(endpoint, make_generation_key("run", 1)),
        dial_link(endpoint, make_generation_key("other run", 2)),
        dial_link(endpoint, key) as link,
    ):
        link.send_frame(b"current")
        [connection] = wait_until(lambda: adopted)
        with contextlib.closing(connection):
            assert connection.receive_frame(7) == b"current"


def test_the_backlog_does_not_depend_on_the_build_of_python(monkeypatch):
    monkeypatch.setattr(socket, "SOMAXCONN", 16)
    with create_listener("127.0.0.1", 0) as listener:
        info = listener.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 32)
    backlog = int.from_bytes(info[28:], sys.byteorder)  # tcpi_sacked of a listener
    assert backlog == min(int(Path("/proc/sys/net/core/somaxconn").read_text()), LISTEN_BACKLOG)
