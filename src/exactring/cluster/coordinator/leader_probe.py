"""A follower's detection of a dead leader before its lease expires (journal/leader-failover.md)."""

import asyncio
from contextlib import suppress
from typing import NoReturn

from exactring.cluster.coordinator.forwarding import Forwarder
from exactring.cluster.store.election import POLL_INTERVAL_S, ControlStore

PROBE_INTERVAL_S = 0.1
MIN_SILENCE_S = 2 * POLL_INTERVAL_S  # without an answer, and without a renewal of the lease


class LeaderProbe:
    """A port that has never answered in its term proves nothing: a firewall may reject it."""

    def __init__(self, store: ControlStore, forwarder: Forwarder) -> None:
        self._store, self._forwarder = store, forwarder
        self.dead_term_id: str | None = None  # its leader has answered, and is now dead or silent
        self._answered_term_id: str | None = None
        self._silence_s = 0.0  # counted in intervals, so a stall of this process adds nothing
        self._has_died = asyncio.Event()

    async def probe_leader(self) -> NoReturn:
        while True:
            await asyncio.sleep(PROBE_INTERVAL_S)
            if self._store.term_id is not None or (lease := self._store.last_lease) is None:
                continue
            is_listening = await self._probe_port(lease.url)
            if is_listening:
                self._answered_term_id, self.dead_term_id = lease.term_id, None
                self._silence_s = 0.0
            elif is_listening is False:
                self._report_death(lease.term_id)

    def record_stalled_worker(self) -> None:
        """A silent leader may only be busy, so it keeps its lease unless steps wait for it."""
        silence_s = min(self._silence_s, self._store.measure_lease_age_s())
        if (lease := self._store.last_lease) and silence_s >= MIN_SILENCE_S:
            self._report_death(lease.term_id)

    async def wait_for_death(self, timeout_s: float) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                await self._has_died.wait()
        self._has_died.clear()

    async def _probe_port(self, url: str) -> bool | None:
        request = asyncio.create_task(self._forwarder.probe_port(url))
        try:
            while not request.done():
                self._silence_s += PROBE_INTERVAL_S
                await asyncio.wait([request], timeout=PROBE_INTERVAL_S)
            return request.result()
        finally:
            request.cancel()

    def _report_death(self, term_id: str) -> None:
        if term_id == self._answered_term_id != self.dead_term_id:
            self.dead_term_id = term_id
            self._has_died.set()
