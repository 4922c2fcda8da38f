"""The end of a repeated ring replay, whose machines have exited after its first end."""

import asyncio
import time
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from exactring.cluster.coordinator.candidate import Candidate
from exactring.cluster.coordinator.finished_outputs import VOTER_TIMEOUT_FACTOR, FinishedOutputs
from exactring.cluster.coordinator.replay_participants import (
    find_participation_problem,
    read_own_result,
)
from exactring.cluster.coordinator.storage import CoordinatorStorage, EventLog
from exactring.cluster.settings import CoordinatorSettings, RunSettings
from exactring.cluster.status import Status
from exactring.cluster.store.backend import StoreError
from exactring.cluster.store.election import POLL_INTERVAL_S
from exactring.cluster.validation_log import add_logged_results
from exactring.errors import InputError, MismatchError
from exactring.storage.commit_record import CommitRecord, Failure
from exactring.system.background import start_daemon_call


async def wait_for_finished_replay(
    settings: CoordinatorSettings,
    candidate: Candidate,
    storage: CoordinatorStorage,
    event_log: EventLog,
) -> Status:
    """Return if a leader lacks its voters, and the store has the replay's last step.

    A step is stored only if it has matched the bundle, and no voter can have a later one. The last
    step is also the one before an overflow, or before a mismatch that a leader has recorded.
    A directory that took no part in that replay gets a refusal, since it would sign others' work.
    """
    run = settings.run
    timeout_s = VOTER_TIMEOUT_FACTOR * run.options.failure_timeout_s
    outputs, idle_since_s = FinishedOutputs(settings), time.monotonic()
    deadline_s = idle_since_s + timeout_s
    while True:
        await asyncio.sleep(POLL_INTERVAL_S)
        if (driver := candidate.driver) is None or driver.leader.published:
            if driver or candidate.leader_url:  # a leader without workers resigns every 3T
                idle_since_s = time.monotonic()
            deadline_s = time.monotonic() + timeout_s
        if time.monotonic() < deadline_s:
            continue
        with suppress(StoreError, OSError):
            record = await storage.read_stored_record()
            if record and record.settings_hash == run.hash_settings():
                is_last_step, failure = record.step == run.options.until_step, record.failure
                if not (is_last_step or failure):
                    failure = await _read_mismatch(settings, storage, record)
                has_ended = is_last_step or failure
                if has_ended and (
                    problem := await find_participation_problem(settings, storage, record)
                ):
                    return Status(state="failed", exit_code=InputError.exit_code, reason=problem)
                events = await event_log.read_lines()
                status = _build_status(run, record, events)
                if failure:
                    return replace(
                        status, state="failed", exit_code=failure.exit_code, reason=failure.message
                    )
                if is_last_step:
                    outputs.validated_outcome = await storage.read_validated_outcome()
                    arguments = status, record, run.expected_ledger, events, idle_since_s
                    complete = partial(outputs.complete_status, *arguments)
                    check = asyncio.wrap_future(start_daemon_call(complete, "outcome"))
                    await asyncio.wait([check])
                    is_active = candidate.driver and candidate.driver.leader.published
                    if not is_active and (outcome := check.result()):
                        storage.rows_hash = outputs.rows_hash
                        return outcome
        deadline_s = time.monotonic() + timeout_s


async def _read_mismatch(
    settings: CoordinatorSettings, storage: CoordinatorStorage, record: CommitRecord
) -> Failure | None:
    """A record has no mismatch, since other machines may compute that step correctly."""
    result = await asyncio.to_thread(read_own_result, settings, record)
    if result and result.verdict == "mismatch":
        return Failure(MismatchError.exit_code, result.message)
    outcome, expected = await storage.read_outcome(), (record.public_run_id, record.step)
    is_mismatch = outcome is not None and outcome.exit_code == MismatchError.exit_code
    if outcome and is_mismatch and (outcome.run_id, outcome.saved_step) == expected:
        return Failure(outcome.exit_code, outcome.reason or "")  # another leader has found it
    return None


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
