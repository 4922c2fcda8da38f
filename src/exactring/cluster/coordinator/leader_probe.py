"""A follower's detection of a dead leader before its lease expires (journal/leader-failover.md)."""

import asyncio
from contextlib import suppress
from typing import NoReturn

from exactring.cluster.coordinator.forwarding import Forwarder
from exactring.cluster.store.election import ControlStore

PROBE_INTERVAL_S = 0.1


class LeaderProbe:
    """A port that has never answered in its term proves nothing: a firewall may reject it."""

    def __init__(self, store: ControlStore, forwarder: Forwarder) -> None:
        self._store, self._forwarder = store, forwarder
        self.dead_term_id: str | None = None  # its leader has answered, and now refuses connections
        self._has_died = asyncio.Event()

    async def probe_leader(self) -> NoReturn:
        answered_term_id = None
        while True:
            await asyncio.sleep(PROBE_INTERVAL_S)
            if self._store.term_id is not None or (lease := self._store.last_lease) is None:
                continue
            is_listening = await self._forwarder.probe_port(lease.url)
            if is_listening:
                answered_term_id, self.dead_term_id = lease.term_id, None
            elif is_listening is False and lease.term_id == answered_term_id != self.dead_term_id:
                self.dead_term_id = lease.term_id
                self._has_died.set()

    async def wait_for_death(self, timeout_s: float) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                await self._has_died.wait()
        self._has_died.clear()
