"""The end of a repeated job without a bundle, whose machines have exited after its first end."""

import asyncio
import time
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from exactring.cluster.coordinator.candidate import Candidate
from exactring.cluster.coordinator.driver import LeaderDriver
from exactring.cluster.coordinator.finished_outputs import VOTER_TIMEOUT_FACTOR, FinishedOutputs
from exactring.cluster.coordinator.storage import CoordinatorStorage, EventLog
from exactring.cluster.settings import CoordinatorSettings, RunSettings
from exactring.cluster.status import Status
from exactring.cluster.store.backend import StoreError
from exactring.cluster.store.election import POLL_INTERVAL_S
from exactring.job.hashes import hash_job
from exactring.storage.commit_record import CommitRecord, History, hash_content
from exactring.storage.ledger.entry import LedgerEntry
from exactring.system.background import start_daemon_call


class _Head(NamedTuple):
    record: CommitRecord
    entries: Sequence[LedgerEntry]  # of this directory, which may end before record
    last: LedgerEntry | Status | None  # with the weights hash and the loss of record's step


async def wait_for_finished_training(
    settings: CoordinatorSettings,
    candidate: Candidate,
    storage: CoordinatorStorage,
    event_log: EventLog,
) -> Status:
    """Return if no machine connects, and this directory or the shared store has the job's end."""
    timeout_s = VOTER_TIMEOUT_FACTOR * settings.run.options.failure_timeout_s
    outputs, idle_since_s = FinishedOutputs(settings), time.monotonic()
    deadline_s = idle_since_s + timeout_s
    while True:
        await asyncio.sleep(POLL_INTERVAL_S)
        if (driver := candidate.driver) is None or _is_active(driver):
            if driver or candidate.leader_url:  # a leader without workers resigns every 3T
                idle_since_s = time.monotonic()
            deadline_s = time.monotonic() + timeout_s
        elif time.monotonic() >= deadline_s:
            with suppress(OSError, StoreError):
                head = await _read_head(settings, storage, driver.leader.mirror)
                events = await event_log.read_lines()
                outputs.validated_outcome = await storage.read_validated_outcome()
                read = partial(_read_outcome, settings, outputs, head, events, idle_since_s)
                check = asyncio.wrap_future(start_daemon_call(read, "outcome"))
                await asyncio.wait([check])  # a backup's check takes long, and workers may connect
                is_active = (driver := candidate.driver) and _is_active(driver)
                if not is_active and (status := check.result()):
                    storage.rows_hash = outputs.rows_hash
                    return status
            deadline_s = time.monotonic() + timeout_s


def _is_active(driver: LeaderDriver) -> bool:
    return driver.leader.publisher is not None or driver.has_workers


async def _read_head(
    settings: CoordinatorSettings, storage: CoordinatorStorage, mirror: History | None
) -> _Head | None:
    """Another coordinator of a shared store may have ended the job."""
    record = await storage.read_stored_record() if settings.store_url else None
    if record and not (mirror and mirror.record.order >= record.order):
        outcome, entries = await storage.read_outcome(), mirror.entries if mirror else []
        lasts = (item for item in (*entries[-1:], outcome) if item)
        last = next((item for item in lasts if item.chain_hash == record.chain_hash), None)
        return _Head(record, entries, last)
    return _Head(mirror.record, mirror.entries, mirror.entries[-1]) if mirror else None


def _read_outcome(
    settings: CoordinatorSettings,
    outputs: FinishedOutputs,
    head: _Head | None,
    events: bytes,
    idle_since_s: float,
) -> Status | None:
    """Return None if this command still has work to do."""
    if head is None:
        return None
    run, record, last = settings.run, head.record, head.last
    if record.unconfirmed or record.lost_head or not _has_same_job(run, record):
        return None
    if failure := record.failure:  # another store's leader may have passed it with an edit
        return Status(state="failed", exit_code=failure.exit_code, reason=failure.message)
    until_step = run.job.steps if run.options.until_step is None else run.options.until_step
    is_finished = record.step == run.job.steps
    if settings.output or not (last if is_finished else record.step >= until_step):
        return None  # only the workers can complete a bundle
    status = Status(
        state="finished",
        run_id=record.public_run_id,
        job_hash=record.job_hashes[-1],
        package_hash=record.package_hash,
        numerics_version=run.job.numerics_version,
        saved_step=record.step,
        total_steps=run.job.steps,
        weights_hash=last.weights_hash if last else None,
        chain_hash=record.chain_hash,
        loss=last.loss if last else None,
    )
    outcome = outputs.complete_status(status, record, head.entries, events, idle_since_s)
    if outcome and not is_finished:  # no voter confirms that no other leader has gone further
        reason = "until_step was reached"
        return Status(
            state="stopped", reason=reason, run_id=status.run_id, total_steps=run.job.steps
        )
    return outcome


def _has_same_job(run: RunSettings, record: CommitRecord) -> bool:
    has_values = record.values_hash == hash_content(run.excluded_values)
    is_same_revision = record.job_hashes[-1] == hash_job(run.job) and has_values
    return is_same_revision and record.settings_hash == run.hash_settings()
