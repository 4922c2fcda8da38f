"""A follower preempts the lease only if the leader's port refuses, or steps wait for its answer."""

import asyncio
import itertools
from contextlib import AsyncExitStack, closing
from types import SimpleNamespace

import pytest
from aiohttp import web

from exactring.cluster.coordinator.candidate import Candidate
from exactring.cluster.coordinator.forwarding import Forwarder
from exactring.cluster.coordinator.job_guard import JobGuard
from exactring.cluster.coordinator.leader_probe import MIN_SILENCE_S, LeaderProbe
from exactring.cluster.coordinator.storage import CoordinatorStorage, EventLog
from exactring.cluster.settings import CoordinatorSettings, RunSettings
from exactring.cluster.store.election import POLL_INTERVAL_S, ControlStore
from exactring.system.locks import DirectoryLock
from tests.support.cluster.coordinator_storage import JOB, MemoryBackend
from tests.support.ports import find_free_ports


def start_follower(stack, store, directory):
    settings = CoordinatorSettings(
        run=RunSettings(job=JOB),
        run_directory=directory,
        host="",
        port=0,
        store_url="etcd://127.0.0.1:1/unused",
    )
    storage = CoordinatorStorage(store, stack.enter_context(closing(DirectoryLock(directory))))
    event_log, forwarder = stack.enter_context(closing(EventLog(directory))), Forwarder(settings)
    stack.push_async_callback(forwarder.close)
    guard, probe = JobGuard(settings, storage, forwarder), LeaderProbe(store, forwarder)
    candidate = Candidate(settings, storage, event_log, guard, probe, forwarder=forwarder)
    for coroutine in candidate.run(), probe.probe_leader():
        stack.callback(asyncio.create_task(coroutine).cancel)
    return probe


@pytest.mark.parametrize("has_answered", [False, True])
def test_a_refused_connection_ends_only_a_term_that_has_answered(tmp_path, has_answered):
    backend, [port] = MemoryBackend(), find_free_ports(1)
    leader, follower = (
        ControlStore(backend, url, get_time_s=lambda: 0.0)  # no lease expires
        for url in (f"http://127.0.0.1:{port}", "follower")
    )
    leader.poll()

    async def run_follower():
        async with AsyncExitStack() as stack, asyncio.timeout(60):
            await (runner := web.AppRunner(web.Application())).setup()
            if has_answered:
                await web.TCPSite(runner, "127.0.0.1", port).start()
            start_follower(stack, follower, tmp_path)
            while has_answered and runner.server.requests_count < 2:
                await asyncio.sleep(0.01)
            await asyncio.sleep(3 * POLL_INTERVAL_S)
            assert follower.term_id is None
            await runner.cleanup()
            while has_answered and follower.term_id is None:
                await asyncio.sleep(0.01)

    asyncio.run(run_follower())
    assert leader.write_value(leader.term_id, "key", b"value") != has_answered


@pytest.mark.parametrize("missing_sign", [None, "stalled_worker", "silence", "old_lease"])
def test_a_silent_leader_is_preempted_only_with_all_three_signs(tmp_path, missing_sign):
    backend, [port], clock = MemoryBackend(), find_free_ports(1), SimpleNamespace(now_s=0.0)
    leader, follower = (
        ControlStore(backend, url, get_time_s=lambda: clock.now_s)
        for url in (f"http://127.0.0.1:{port}", "follower")
    )
    leader.poll()

    async def run_follower():
        (may_answer := asyncio.Event()).set()

        async def answer_probe(_):
            await may_answer.wait()
            return web.Response()

        (application := web.Application()).add_routes([web.get("/healthz", answer_probe)])
        async with AsyncExitStack() as stack, asyncio.timeout(60):
            await (runner := web.AppRunner(application, shutdown_timeout=0.1)).setup()
            stack.push_async_callback(runner.cleanup)
            await web.TCPSite(runner, "127.0.0.1", port).start()
            probe = start_follower(stack, follower, tmp_path)
            while runner.server.requests_count < 2:
                await asyncio.sleep(0.01)
            if missing_sign != "silence":
                may_answer.clear()
            clock.now_s += MIN_SILENCE_S * (missing_sign != "old_lease")
            for index in itertools.count():
                if follower.term_id or (missing_sign and index * 0.1 > 2 * MIN_SILENCE_S):
                    break
                if missing_sign != "stalled_worker":
                    probe.record_stalled_worker()
                await asyncio.sleep(0.1)

    asyncio.run(run_follower())
    assert leader.write_value(leader.term_id, "key", b"value") == bool(missing_sign)
