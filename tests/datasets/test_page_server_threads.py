"""A worker's threads do not grow with the number of machines that request its pages."""

import threading
from contextlib import closing
from types import SimpleNamespace

import pytest

from exactring.cluster.network.certificates import create_credentials
from exactring.cluster.network.chunk_transfer import receive_request
from exactring.cluster.network.credentials import load_tls_contexts
from exactring.cluster.worker.pages.page_requests import PageClient, serve_requests
from exactring.transport.endpoint import Endpoint
from tests.support.waiting import wait_until

MAX_THREAD_COUNT = 12


@pytest.mark.parametrize("has_tls", [False, True])
@pytest.mark.parametrize("peer_count", [20, 40])
def test_idle_page_connections_need_no_threads(tmp_path, peer_count, has_tls):
    create_credentials(tmp_path / "credentials")
    tls = load_tls_contexts(tmp_path / "credentials") if has_tls else None
    cache, connections = SimpleNamespace(list_cached_shards=lambda: {3}), []

    def serve_request(connection):
        connections.append(connection)
        return serve_requests(connection, receive_request(connection), cache, lambda: None)

    with closing(Endpoint("127.0.0.1", 0, tls, serve_request)) as endpoint:
        earlier_threads = set(threading.enumerate())
        clients = [PageClient(tls) for _ in range(peer_count)]
        for client in clients * 3:
            assert client.list_shards(("127.0.0.1", endpoint.port)) == {3}
        assert len(connections) == peer_count
        wait_until(
            lambda: len(set(threading.enumerate()) - earlier_threads) <= MAX_THREAD_COUNT, 10
        )
        for client in clients:
            client.retain_peers(())
        wait_until(lambda: all(connection.socket.fileno() < 0 for connection in connections))
