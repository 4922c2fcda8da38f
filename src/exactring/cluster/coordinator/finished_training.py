"""The end of a repeated job without a bundle, whose machines have exited after its first end."""

import asyncio
import time
from contextlib import suppress
from functools import partial

from exactring.cluster.coordinator.candidate import Candidate
from exactring.cluster.coordinator.finished_replay import VOTER_TIMEOUT_FACTOR
from exactring.cluster.coordinator.storage import EventLog
from exactring.cluster.settings import CoordinatorSettings, RunSettings
from exactring.cluster.status import Status
from exactring.cluster.store.election import POLL_INTERVAL_S
from exactring.cluster.validation_log import add_logged_results
from exactring.errors import ExactringError
from exactring.job.hashes import hash_job
from exactring.storage.commit_record import History, hash_content
from exactring.system.background import start_daemon_call


async def wait_for_finished_training(
    settings: CoordinatorSettings, candidate: Candidate, event_log: EventLog
) -> Status:
    """Return if no machine connects, and this directory has published the job's end."""
    timeout_s = VOTER_TIMEOUT_FACTOR * settings.run.options.failure_timeout_s
    deadline_s = time.monotonic() + timeout_s
    while True:
        await asyncio.sleep(POLL_INTERVAL_S)
        if (driver := candidate.driver) is None or driver.leader.publisher or driver.has_workers:
            deadline_s = time.monotonic() + timeout_s
        elif time.monotonic() >= deadline_s and (history := driver.leader.mirror):
            with suppress(OSError, ExactringError):
                read = partial(_read_outcome, settings, history, await event_log.read_lines())
                if status := await asyncio.wrap_future(start_daemon_call(read, "outcome")):
                    return status
            deadline_s = time.monotonic() + timeout_s


def _read_outcome(settings: CoordinatorSettings, history: History, events: bytes) -> Status | None:
    """Return None if this command still has work to do."""
    run, record, entry = settings.run, history.record, history.entries[-1]
    if record.unconfirmed or record.lost_head or not _has_same_job(run, history):
        return None
    if failure := record.failure:  # another store's leader may have passed it with an edit
        return Status(state="failed", exit_code=failure.exit_code, reason=failure.message)
    # Only the workers can complete a bundle or a backup, or validate other rows.
    needs_workers = settings.output or run.options.backup_path or run.validation_inputs
    if record.step < run.job.steps or needs_workers:
        return None
    status = Status(
        state="finished",
        run_id=record.public_run_id,
        job_hash=record.job_hashes[-1],
        package_hash=record.package_hash,
        numerics_version=run.job.numerics_version,
        saved_step=record.step,
        total_steps=run.job.steps,
        weights_hash=entry.weights_hash,
        chain_hash=record.chain_hash,
        loss=entry.loss,
    )
    return add_logged_results(status, events, record.archives, lambda: history.entries)


def _has_same_job(run: RunSettings, history: History) -> bool:
    record = history.record
    has_values = record.values_hash == hash_content(run.excluded_values)
    is_same_revision = record.job_hashes[-1] == hash_job(run.job) and has_values
    return is_same_revision and record.settings_hash == run.hash_settings()
