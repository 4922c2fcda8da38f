"""Telling the leader, through the store, that some workers reach only a follower."""

import time

from exactring.cluster.control.leader import ISOLATION_LIMIT
from exactring.cluster.coordinator.driver import LeaderDriver
from exactring.cluster.coordinator.storage import CoordinatorStorage
from exactring.cluster.store.election import WAITING_WORKERS_KEY


class WaitingWorkers:
    def __init__(self, storage: CoordinatorStorage, failure_timeout_s: float) -> None:
        self.is_report_due = False  # this follower has refused a worker that finds no leader
        self._storage, self._failure_timeout_s = storage, failure_timeout_s
        self._report: bytes | None = None  # the last one that was read
        self._term_id: str | None = None
        self._may_resign_at_s = self._read_due_at_s = 0.0

    async def exchange_reports(self, driver: LeaderDriver | None) -> None:
        """End the term of driver if it needs machines that cannot reach it. Raises StoreError."""
        storage, now_s = self._storage, time.monotonic()
        is_report_due, self.is_report_due = self.is_report_due, False
        if driver is None:
            if is_report_due:
                await storage.call_store(storage.store.report_waiting_workers)
            return
        if driver.term_id != self._term_id:  # the workers have not tried this leader yet
            self._term_id = driver.term_id
            self._may_resign_at_s = now_s + ISOLATION_LIMIT * self._failure_timeout_s
        if now_s < self._read_due_at_s:
            return
        self._read_due_at_s = now_s + self._failure_timeout_s / 2
        report = await storage.call_store(lambda: storage.store.read_value(WAITING_WORKERS_KEY))
        is_new, self._report = report != self._report, report
        if is_new and now_s >= self._may_resign_at_s and driver.leader.needs_absent_machines():
            driver.end_term("machines that the job needs reach only another coordinator")
