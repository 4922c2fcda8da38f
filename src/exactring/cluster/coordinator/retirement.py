"""Retiring machines: for `retire`, and for `--retire-after` (journal/unattended-coordinator.md)."""

import math

from exactring.cluster.control.events import RetireRequested
from exactring.cluster.control.leader import Leader
from exactring.cluster.coordinator.command_log import CommandLog
from exactring.cluster.coordinator.driver import LeaderDriver
from exactring.cluster.store.election import POLL_INTERVAL_S

MAX_POLL_GAP_S = 2 * POLL_INTERVAL_S


async def retire_machines(
    driver: LeaderDriver, log: CommandLog, names: tuple[str, ...], accepts_unknown_saves: bool
) -> None:
    """Raises StoreError, and then retires nothing."""
    machines = driver.leader.find_machines(names, accepts_unknown_saves)
    await log.record_retirement(driver.term_id, machines, accepts_unknown_saves)
    driver.dispatch(RetireRequested(names, accepts_unknown_saves))


class RetirementTimer:
    """It outlives a term, because a leader without a quorum resigns after 3 failure timeouts."""

    def __init__(self, timeout_s: float) -> None:
        self._timeout_s = timeout_s
        self._record_order = 0, 0
        self._blocking_since_s: dict[str, float] = {}  # by machine name, in observed time
        self._observed_s, self._polled_at_s = 0.0, math.inf

    def list_overdue_machines(self, leader: Leader, now_s: float) -> tuple[str, ...]:
        """Time in which this coordinator was paused or followed another one does not count."""
        self._observed_s += min(max(0.0, now_s - self._polled_at_s), MAX_POLL_GAP_S)
        self._polled_at_s, observed_s = now_s, self._observed_s
        if (order := leader.published_order) > self._record_order:
            self._record_order, self._blocking_since_s = order, {}  # some leader has had a quorum
        if leader.get_status(False).state == "starting":  # the machines are still reconnecting
            return ()
        names = leader.list_blocking_machines()
        since_s = {name: self._blocking_since_s.get(name, observed_s) for name in names}
        self._blocking_since_s = since_s
        return tuple(name for name in names if observed_s >= since_s[name] + self._timeout_s)
