"""The end of a repeated job without a bundle, whose machines have exited after its first end."""

import asyncio
import time
from contextlib import suppress
from functools import partial

from exactring.cluster.coordinator.candidate import Candidate
from exactring.cluster.coordinator.driver import LeaderDriver
from exactring.cluster.coordinator.finished_outputs import VOTER_TIMEOUT_FACTOR, FinishedOutputs
from exactring.cluster.coordinator.storage import EventLog
from exactring.cluster.settings import CoordinatorSettings, RunSettings
from exactring.cluster.status import Status
from exactring.cluster.store.election import POLL_INTERVAL_S
from exactring.job.hashes import hash_job
from exactring.storage.commit_record import History, hash_content
from exactring.system.background import start_daemon_call


async def wait_for_finished_training(
    settings: CoordinatorSettings, candidate: Candidate, event_log: EventLog
) -> Status:
    """Return if no machine connects, and this directory has published the job's end."""
    timeout_s = VOTER_TIMEOUT_FACTOR * settings.run.options.failure_timeout_s
    outputs, idle_since_s = FinishedOutputs(settings), time.monotonic()
    deadline_s = idle_since_s + timeout_s
    while True:
        await asyncio.sleep(POLL_INTERVAL_S)
        if (driver := candidate.driver) is None or _is_active(driver):
            if driver or candidate.leader_url:  # a leader without workers resigns every 3T
                idle_since_s = time.monotonic()
            deadline_s = time.monotonic() + timeout_s
        elif time.monotonic() >= deadline_s and (history := driver.leader.mirror):
            with suppress(OSError):
                events = await event_log.read_lines()
                read = partial(_read_outcome, settings, outputs, history, events, idle_since_s)
                check = asyncio.wrap_future(start_daemon_call(read, "outcome"))
                await asyncio.wait([check])  # a backup's check takes long, and workers may connect
                is_active = (driver := candidate.driver) and _is_active(driver)
                if not is_active and (status := check.result()):
                    return status
            deadline_s = time.monotonic() + timeout_s


def _is_active(driver: LeaderDriver) -> bool:
    return driver.leader.publisher is not None or driver.has_workers


def _read_outcome(
    settings: CoordinatorSettings,
    outputs: FinishedOutputs,
    history: History,
    events: bytes,
    idle_since_s: float,
) -> Status | None:
    """Return None if this command still has work to do."""
    run, record, entry = settings.run, history.record, history.entries[-1]
    if record.unconfirmed or record.lost_head or not _has_same_job(run, history):
        return None
    if failure := record.failure:  # another store's leader may have passed it with an edit
        return Status(state="failed", exit_code=failure.exit_code, reason=failure.message)
    if record.step < run.job.steps or settings.output:  # only the workers can complete a bundle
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
    return outputs.complete_status(status, record, history.entries, events, idle_since_s)


def _has_same_job(run: RunSettings, history: History) -> bool:
    record = history.record
    has_values = record.values_hash == hash_content(run.excluded_values)
    is_same_revision = record.job_hashes[-1] == hash_job(run.job) and has_values
    return is_same_revision and record.settings_hash == run.hash_settings()
