"""Retiring machines: for `retire`, and for `--retire-after` (journal/unattended-coordinator.md)."""

from exactring.cluster.control.events import RetireRequested
from exactring.cluster.control.leader import Leader
from exactring.cluster.coordinator.command_log import CommandLog
from exactring.cluster.coordinator.driver import LeaderDriver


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
        self._record_order: tuple[int, int] | None = None
        self._blocking_since_s: dict[str, float] = {}  # by machine name

    def list_overdue_machines(self, leader: Leader, now_s: float) -> tuple[str, ...]:
        record = leader.published.record if leader.published else leader.discovered_record
        if (order := record.order if record else None) != self._record_order:
            self._record_order, self._blocking_since_s = order, {}  # some leader has had a quorum
        if leader.get_status(False).state == "starting":  # the machines are still reconnecting
            return ()
        names = leader.list_blocking_machines()
        since_s = {name: self._blocking_since_s.get(name, now_s) for name in names}
        self._blocking_since_s = since_s
        overdue = tuple(name for name in names if now_s >= since_s[name] + self._timeout_s)
        return overdue if overdue and not leader.find_retirement_problem(overdue) else ()
