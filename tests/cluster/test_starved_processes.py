"""A host with dozens of machines on each core (journal/thousand-processes.md)."""

import asyncio
import hashlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from random import Random
from types import SimpleNamespace

import aiohttp
import pytest
from aiohttp import web

from exactring.cluster import protocol
from exactring.cluster.coordinator.server import ACCEPT_BATCH_SIZE
from exactring.cluster.network.certificates import create_credentials
from exactring.cluster.network.credentials import load_server_context, load_tls_contexts
from exactring.cluster.settings import WorkerSettings
from exactring.cluster.worker import health
from exactring.cluster.worker.health import HealthMeter
from exactring.cluster.worker.leader.connection import _Dialer
from exactring.cluster.worker.watchdog import Watchdog
from exactring.transport.sockets import LISTEN_BACKLOG, create_listener

WORKER_COUNT = 30
HANDSHAKE_TIME_S = 0.04  # four times the QUEUE_TIME_S that the connect timeout has for each worker


@contextmanager
def run_in_thread(function):
    """Call function with an event that is set when the context ends."""
    stop_event = threading.Event()
    with ThreadPoolExecutor(thread_name_prefix="training") as executor:
        future = executor.submit(function, stop_event)
        try:
            yield
        finally:
            stop_event.set()
            future.result()


async def serve_slow_handshakes(listener, credentials, stop_event):
    async def serve_worker(request):
        await (socket := web.WebSocketResponse()).prepare(request)
        await socket.receive()
        return socket

    tls, application = load_server_context(credentials), web.Application()
    tls.sni_callback = lambda *_: time.sleep(HANDSHAKE_TIME_S * (not stop_event.is_set()))
    application.add_routes([web.get(protocol.WORKER_PATH, serve_worker)])
    await (runner := web.AppRunner(application, shutdown_timeout=0.1)).setup()
    await web.SockSite(runner, listener, ssl_context=tls, backlog=ACCEPT_BATCH_SIZE).start()
    listener.listen(LISTEN_BACKLOG)
    await asyncio.to_thread(stop_event.wait)
    await runner.cleanup()


async def count_connected_workers(resources, timeout_s):
    async with aiohttp.ClientSession() as session:
        dialers = [
            _Dialer(resources, session, lambda: WORKER_COUNT, lambda: False)
            for _ in range(WORKER_COUNT)
        ]
        tasks = [asyncio.create_task(dialer.connect(is_delayed=True)) for dialer in dialers]
        done, pending = await asyncio.wait(tasks, timeout=timeout_s)
        for task in pending:
            task.cancel()
        return len([task.result() for task in done])


@pytest.mark.slow
def test_all_workers_connect_to_a_coordinator_with_slow_handshakes(tmp_path):
    create_credentials(credentials := tmp_path / "credentials")
    listener = create_listener("127.0.0.1", 0)
    url = f"https://127.0.0.1:{listener.getsockname()[1]}"
    resources = SimpleNamespace(
        settings=WorkerSettings(coordinator_urls=(url,), data_directory=tmp_path, machine="a"),
        tls=load_tls_contexts(credentials),
        failure_timeout_s=0.05,
        report_contact=lambda _: None,
    )

    def run_server(stop_event):
        asyncio.run(serve_slow_handshakes(listener, credentials, stop_event))

    with run_in_thread(run_server):
        timeout_s = 8 * WORKER_COUNT * HANDSHAKE_TIME_S
        assert asyncio.run(count_connected_workers(resources, timeout_s)) == WORKER_COUNT


def test_runnable_training_thread_is_not_reported_as_blocked(monkeypatch):
    def compute_hashes(stop_event):
        while not stop_event.is_set():
            hashlib.pbkdf2_hmac("sha256", b"", b"", 100_000)

    read_clock = time.clock_gettime  # scaled to the share of one among 200 threads on a core
    monkeypatch.setattr(time, "clock_gettime", lambda clock_id: read_clock(clock_id) / 200)
    training = SimpleNamespace(is_busy=True, generation=None, page_prefetcher=None)
    meter = HealthMeter(SimpleNamespace(watchdog=Watchdog()), training)
    with run_in_thread(compute_hashes):
        time.sleep(0.2)
        assert meter.create_heartbeat().blocked_s == 0


@pytest.mark.parametrize("stopped_s", [0.15, 1.5])
def test_measured_suspension_is_the_share_of_time_in_short_or_long_pauses(monkeypatch, stopped_s):
    now_s, period_s, duration_s = 0.0, stopped_s / 0.75, 600.0

    async def sleep_between_pauses(interval_s):
        nonlocal now_s
        now_s += interval_s
        now_s += max(0.0, stopped_s - now_s % period_s)
        if now_s > duration_s:
            raise TimeoutError

    monkeypatch.setattr(health, "time", SimpleNamespace(monotonic=lambda: now_s, process_time=int))
    monkeypatch.setattr(health, "asyncio", SimpleNamespace(sleep=sleep_between_pauses))
    monkeypatch.setattr(health, "random", Random(0))
    meter = HealthMeter(SimpleNamespace(failure_timeout_s=5.0), None)
    with pytest.raises(TimeoutError):
        asyncio.run(meter.measure_suspensions())
    assert 0.65 < meter._suspended_s / duration_s < 0.85
