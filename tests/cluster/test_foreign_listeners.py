"""Without credentials, no client talks to a loopback listener of another user."""

import asyncio
import os
import socket
from contextlib import closing

import pytest
from aiohttp.test_utils import make_mocked_request

from exactring.cluster.client import CoordinatorClient, UnreachableError
from exactring.cluster.coordinator.forwarding import Forwarder
from exactring.cluster.network.addresses import format_url
from exactring.cluster.run_reader import DirectoryReader
from exactring.cluster.settings import CoordinatorSettings, RunSettings
from exactring.storage.directories.run_directory import ClusterInfo, ProcessInfo, write_cluster_info
from exactring.system.locks import DirectoryLock
from exactring.transport import sockets
from exactring.transport.endpoint import open_request_connection
from tests.support.cluster.access import OTHER_UID, act_as_other_user, requires_ipv6, requires_root
from tests.support.commands import start_command
from tests.support.jobs import build_job

pytestmark = requires_root


@pytest.fixture(params=["127.0.0.1", pytest.param("::1", marks=requires_ipv6)])
def listener(request):
    with act_as_other_user():
        listener = sockets.create_listener(request.param, 0)
    listener.settimeout(120)
    with listener:
        yield listener


def get_url(listener):
    return format_url(*listener.getsockname()[:2], False)


def accept_connection(listener):
    with act_as_other_user():
        return listener.accept()[0]


def receive_request(listener):
    with accept_connection(listener) as connection:
        return connection.recv(1)


def test_a_command_sends_nothing(listener):
    with pytest.raises(UnreachableError, match=f"belongs to uid {OTHER_UID}"):
        CoordinatorClient(get_url(listener), timeout_s=5).read_status()
    assert receive_request(listener) == b""


def test_a_chunk_reader_sends_nothing(listener):
    with pytest.raises(PermissionError, match=f"belongs to uid {OTHER_UID}"):
        open_request_connection(*listener.getsockname()[:2], None, 5)
    assert receive_request(listener) == b""


def test_a_follower_forwards_nothing(listener, tmp_path):
    async def forward_request():
        forwarder = Forwarder(
            CoordinatorSettings(
                run=RunSettings(job=build_job()), run_directory=tmp_path, host="", port=0
            )
        )
        try:
            return await forwarder.forward(make_mocked_request("GET", "/"), get_url(listener))
        finally:
            await forwarder.close()

    assert asyncio.run(forward_request()) is None
    assert receive_request(listener) == b""


def test_a_worker_sends_nothing(listener, tmp_path):
    with start_command("worker", "--coordinator", get_url(listener), "--data-dir", tmp_path):
        assert receive_request(listener) == b""


@pytest.mark.parametrize("is_accepted", [False, True])
def test_the_owner_of_a_named_run_directory_is_trusted(
    listener, tmp_path, monkeypatch, is_accepted
):
    monkeypatch.setattr(sockets, "_trusted_server_uids", {0})
    process = ProcessInfo("coordinator", os.getpid(), None, str(tmp_path))
    write_cluster_info(tmp_path, ClusterInfo(get_url(listener), [process]))
    os.chown(tmp_path / "cluster.json", OTHER_UID, OTHER_UID)
    with (
        closing(DirectoryLock(tmp_path)),
        socket.create_connection(listener.getsockname()[:2]) as client,
        accept_connection(listener) if is_accepted else listener,
    ):
        with pytest.raises(PermissionError):
            sockets.check_server_user(client)
        assert DirectoryReader(tmp_path).find_client() is not None
        sockets.check_server_user(client)


def test_a_server_that_has_answered_and_closed_is_not_taken_for_root(listener):
    with socket.create_connection(listener.getsockname()[:2]) as client:
        accept_connection(listener).close()
        with pytest.raises(ConnectionResetError):
            sockets.check_server_user(client)
