"""The end of a repeated ring replay, whose machines have exited after its first end."""

import asyncio
import time
from contextlib import suppress

from exactring.cluster.coordinator.candidate import Candidate
from exactring.cluster.coordinator.storage import CoordinatorStorage, EventLog
from exactring.cluster.settings import RunSettings
from exactring.cluster.status import Status
from exactring.cluster.store.backend import StoreError
from exactring.cluster.store.election import POLL_INTERVAL_S
from exactring.cluster.validation_log import add_logged_results
from exactring.storage.commit_record import CommitRecord

VOTER_TIMEOUT_FACTOR = 2  # failure timeouts, in which machines that still run have connected


async def wait_for_finished_replay(
    run: RunSettings, candidate: Candidate, storage: CoordinatorStorage, event_log: EventLog
) -> Status:
    """Return if a leader lacks its voters, and the store has the replay's last step.

    A step is stored only if it has matched the bundle, and no voter can have a later one.
    """
    timeout_s = VOTER_TIMEOUT_FACTOR * run.options.failure_timeout_s
    deadline_s = time.monotonic() + timeout_s
    while True:
        await asyncio.sleep(POLL_INTERVAL_S)
        if (driver := candidate.driver) is None or driver.leader.published:
            deadline_s = time.monotonic() + timeout_s
        if time.monotonic() < deadline_s:
            continue
        with suppress(StoreError, OSError):
            if (record := await storage.read_stored_record()) and _has_last_step(run, record):
                status = _build_status(run, record, await event_log.read_lines())
                is_validated = status.best_step is not None and not status.pending_validation_steps
                if is_validated or not run.validation_inputs:
                    return status
        deadline_s = time.monotonic() + timeout_s


def _has_last_step(run: RunSettings, record: CommitRecord) -> bool:
    return (
        record.settings_hash == run.hash_settings()
        and record.step == run.options.until_step
        and record.failure is None
    )


def _build_status(run: RunSettings, record: CommitRecord, event_log: bytes) -> Status:
    entry = run.expected_ledger[record.step]
    status = Status(
        state="finished" if record.step == run.job.steps else "stopped",
        run_id=record.public_run_id,
        job_hash=record.job_hashes[-1],
        saved_step=record.step,
        total_steps=run.job.steps,
        weights_hash=entry.weights_hash,
        chain_hash=record.chain_hash,
        loss=entry.loss,
    )
    return add_logged_results(status, event_log, record.archives, lambda: run.expected_ledger)
