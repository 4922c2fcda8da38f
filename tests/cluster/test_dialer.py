"""The order and the times of a worker's attempts, on an event loop with a virtual clock."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import aiohttp
import pytest

from exactring.cluster.control.events import RECONNECTION_WAIT_S
from exactring.cluster.machine.events import LeaderMissed
from exactring.cluster.worker.leader import connection


class VirtualTimeLoop(asyncio.SelectorEventLoop):
    def __init__(self):
        super().__init__()
        self._now_s, self._selector.select = 0.0, self._advance_time

    def time(self):
        return self._now_s

    def _advance_time(self, timeout_s):
        self._now_s += timeout_s
        return []


def run_in_virtual_time(coroutine):
    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        return runner.run(coroutine)


@pytest.fixture
def create_dialer(monkeypatch):
    """A URL's name says how it responds. "leader" refuses connections until leads_at_s."""
    monkeypatch.setattr(connection.random, "uniform", lambda _, limit_s: limit_s)

    def create(urls, leads_at_s=0.0, ring_size=0):
        async def connect_socket(url, **_):
            if url.startswith(("silent", "slow")):
                await asyncio.sleep(0.7 if url.startswith("slow") else 1e6)
            elif url.startswith("follower"):
                raise aiohttp.WSServerHandshakeError(Mock(), (), status=503)
            elif asyncio.get_running_loop().time() < leads_at_s:
                raise ConnectionRefusedError
            return AsyncMock()

        settings = SimpleNamespace(coordinator_urls=urls, worker_index=1)
        resources = Mock(settings=settings, failure_timeout_s=5.0, tls=None)
        session = SimpleNamespace(ws_connect=connect_socket)
        return connection._Dialer(resources, session, lambda: ring_size, lambda: True), resources

    return create


@pytest.mark.parametrize("ring_size", [0, 8])
@pytest.mark.parametrize("leads_at_s", [0, 0.3, 1.1, 7, 60])
@pytest.mark.parametrize(
    "urls", [("leader", "silent"), ("silent", "leader"), ("silent-1", "silent-2", "leader")]
)
def test_silent_coordinator_does_not_delay_a_worker_past_a_new_leaders_wait(
    create_dialer, urls, leads_at_s, ring_size
):
    async def measure_connection():
        url, _ = await create_dialer(urls, leads_at_s, ring_size)[0].connect(is_delayed=True)
        return url, asyncio.get_running_loop().time()

    url, connected_at_s = run_in_virtual_time(measure_connection())
    assert url == "leader" and connected_at_s < leads_at_s + RECONNECTION_WAIT_S


def test_worker_prefers_the_first_leader_and_then_the_next_url(create_dialer):
    async def connect_twice():
        dialer, _ = create_dialer(("slow", "leader"))
        return [(await dialer.connect())[0] for _ in range(2)]

    assert run_in_virtual_time(connect_twice()) == ["slow", "leader"]


@pytest.mark.parametrize("url", ["follower", "silent"])
def test_worker_reports_a_missed_leader_only_after_every_url_has_failed(create_dialer, url):
    dialer, resources = create_dialer((url, "leader"), leads_at_s=1.5)
    run_in_virtual_time(dialer.connect())
    reports = {call.args[0] for call in resources.report_contact.call_args_list}
    assert reports == ({LeaderMissed(has_follower=True)} if url == "follower" else set())


def test_search_for_a_successor_ends_when_the_connection_closes(create_dialer, monkeypatch):
    async def measure_search():
        dialer, resources = create_dialer(("leader", "silent"))
        resources.heartbeat_interval_s, resources.leader_interval_s = 1.0, 0.0
        link = connection._Connection(resources, AsyncMock(), None, Mock())
        assert await link.serve("leader", dialer) is None
        return asyncio.get_running_loop().time()

    monkeypatch.setattr(connection._Connection, "_read_messages", lambda *_: asyncio.sleep(0.5))
    monkeypatch.setattr(connection.protocol, "encode_message", lambda _: b"")
    monkeypatch.setattr(connection._Connection, "_write_messages", AsyncMock())
    monkeypatch.setattr(connection, "MessageFraming", Mock())
    assert run_in_virtual_time(measure_search()) == pytest.approx(0.5)
