"""The verdict of a replay, and its result file."""

import re
from contextlib import suppress
from pathlib import Path
from typing import Literal

import msgspec
from msgspec.structs import replace

from exactring.cluster.client import UnavailableError
from exactring.cluster.run_reader import DirectoryReader
from exactring.cluster.settings import RunSettings
from exactring.cluster.status import State, Status
from exactring.datasets.regular_files import read_regular_file
from exactring.errors import InputError, MismatchError, OverflowRefusal, build_error
from exactring.object_store import is_present, is_regular_file
from exactring.object_store.transient_errors import is_transient_error
from exactring.replay.replay_directory import format_replay_id
from exactring.saved_state.signatures import (
    SigningKey,
    check_signature,
    encode_public_key,
    get_signature_path,
)
from exactring.storage.commit_record import CheckpointId
from exactring.storage.directories.run_directory import REPLAY_RESULT_FILE
from exactring.storage.ledger.comparison import describe_differing_moments
from exactring.system.decoding import DECODE_ERRORS
from exactring.system.files import sync_directory, write_durably

RESULT_NAME = REPLAY_RESULT_FILE
SIGNED_RESULT_NAME = "replay-result.signed.json"

Verdict = Literal["complete", "partial", "interrupted", "mismatch"]


class ReplayResult(msgspec.Struct, frozen=True, kw_only=True):
    verdict: Verdict
    message: str
    complete: bool  # every step of the bundle's ledger was recomputed and matched
    first_differing_step: int | None
    from_step: int  # steps from_step + 1 to saved_step were recomputed and matched
    saved_step: int | None
    checked_step_count: int
    origin: CheckpointId | None  # the checkpoint of from_step, whose moments were trusted
    matched_checkpoints: list[CheckpointId]  # recomputed, moments included
    bundle_step: int
    bundle_chain_hash: str
    state: State
    weights_hash: str | None  # of saved_step
    chain_hash: str | None
    bundle_hash: str | None = None
    signer_public_key: str | None = None  # in PEM, if the result file has a signature


def conclude_replay(
    run: RunSettings,
    run_directory: Path,
    status: Status,
    signing_key: SigningKey | None = None,
) -> ReplayResult:
    """Judge a replay that has ended with status, and store the result in run_directory."""
    if status.state == "failed" and status.exit_code == OverflowRefusal.exit_code:
        # A replay computes only the steps that the ledger has, so none of them may overflow.
        reason = f"the ledger has a step that cannot be applied: {status.reason}"
        status = replace(status, reason=reason, exit_code=MismatchError.exit_code)
    if status.state == "failed" and status.exit_code != MismatchError.exit_code:
        raise build_error(status.exit_code, status.reason or "the replay failed")
    if status.saved_step is None and status.state != "failed":
        status = _add_published_step(run, run_directory, status)
    bundle, head = run.replayed_bundle, run.expected_ledger[-1]
    assert bundle is not None
    expected = {checkpoint.step: checkpoint for checkpoint in bundle.checkpoints}
    from_step = run.origin.step if run.origin else 0
    passed = [x for x in bundle.checkpoints if from_step < x.step <= (status.saved_step or 0)]
    recomputed = passed  # the leader publishes no step at or after a checkpoint that differs
    if run.replay_id != format_replay_id(bundle.bundle_hash, from_step):  # earlier releases did
        saved = _list_saved_checkpoints(run, run_directory)
        recomputed = [item for item in saved if item.step > from_step and item.step in expected]
    difference = _find_difference(run, status, recomputed, expected)
    verdict, message = _decide_verdict(run, from_step, status.saved_step, difference)
    if not difference and (steps := sorted(item.step for item in {*passed} - {*recomputed})):
        message += f"; an earlier release began it, so the moments of steps {steps} are unchecked"
    step_match = re.search(r"step (\d+)", difference or "")
    result = ReplayResult(
        verdict=verdict,
        message=message,
        complete=verdict == "complete",
        first_differing_step=int(step_match[1]) if step_match else None,
        from_step=from_step,
        saved_step=status.saved_step,
        checked_step_count=max(0, (status.saved_step or 0) - from_step),
        origin=expected[from_step] if from_step else None,
        matched_checkpoints=[item for item in recomputed if item == expected[item.step]],
        bundle_step=head.step,
        bundle_chain_hash=head.chain_hash,
        state=status.state,
        weights_hash=status.weights_hash,
        chain_hash=status.chain_hash,
        bundle_hash=bundle.bundle_hash,
        signer_public_key=encode_public_key(signing_key).decode() if signing_key else None,
    )
    if (kept := _find_kept_result(run_directory, result)) is not None:
        note = f"; {RESULT_NAME} keeps the earlier verdict {kept.verdict!r}"
        return result if kept.verdict == verdict else replace(result, message=message + note)
    if signing_key is None:
        _keep_signed_result(run_directory)
    _write_result(run_directory / RESULT_NAME, msgspec.json.encode(result), signing_key)
    return result


def _keep_signed_result(run_directory: Path) -> None:
    """Copy a signed result to SIGNED_RESULT_NAME, because only its signer could make it again."""
    path, copy_path = run_directory / RESULT_NAME, run_directory / SIGNED_RESULT_NAME
    if is_regular_file(path) and is_regular_file(get_signature_path(path)):
        write_durably(get_signature_path(copy_path), get_signature_path(path).read_bytes())
        write_durably(copy_path, path.read_bytes())


def _write_result(path: Path, content: bytes, signing_key: SigningKey | None) -> None:
    """A crash may leave no result, but none whose signature is missing or of another result."""
    signature_path = get_signature_path(path)
    if signing_key is not None or is_present(signature_path):
        for earlier_path in (path, signature_path):
            earlier_path.unlink(missing_ok=True)
            sync_directory(path.parent)
    if signing_key is not None:
        write_durably(signature_path, signing_key.sign(content))
    write_durably(path, content)


def read_replay_result(run_directory: Path) -> tuple[ReplayResult, str | None]:
    """Return the result and its signer's fingerprint. Raises MismatchError for a bad signature."""
    path = run_directory / RESULT_NAME
    try:
        content = read_regular_file(path)
        result = msgspec.json.decode(content, type=ReplayResult)
    except (OSError, *DECODE_ERRORS) as error:
        raise InputError(f"{run_directory} has no result of `replay`: {error}") from error
    if result.signer_public_key is None and not is_present(get_signature_path(path)):
        return result, None
    return result, check_signature(path, content, (result.signer_public_key or "").encode())


def _find_kept_result(run_directory: Path, result: ReplayResult) -> ReplayResult | None:
    """Return the stored result if replacing it by result would lose evidence."""
    try:
        stored, signer = read_replay_result(run_directory)
    except (InputError, MismatchError) as error:
        if is_transient_error(error) or isinstance(error.__cause__, PermissionError):
            raise  # the result may be intact
        return None
    if stored.bundle_hash not in (None, result.bundle_hash):
        return None
    has_same_end = (stored.verdict, stored.saved_step) == (result.verdict, result.saved_step)
    if stored == result or (has_same_end and signer and not result.signer_public_key):
        return stored
    stored_step = stored.first_differing_step if stored.verdict == "mismatch" else stored.saved_step
    if stored_step is None or result.verdict == "mismatch":
        return None
    return stored if result.saved_step is None or result.saved_step < stored_step else None


def _add_published_step(run: RunSettings, run_directory: Path, status: Status) -> Status:
    """Without voters the newest step is unknown, but every published one has matched."""
    try:
        record = DirectoryReader(run_directory).read_history(until_step=0).record
    except (InputError, UnavailableError):
        return status
    entries = run.expected_ledger[record.step : record.step + 1]
    if record.settings_hash != run.hash_settings() or record.failure or not entries:
        return status
    with suppress(InputError, MismatchError):
        if (read_replay_result(run_directory)[0].saved_step or 0) >= record.step:
            return status  # an earlier command has recomputed and reported those steps
    hashes = {"weights_hash": entries[0].weights_hash, "chain_hash": record.chain_hash}
    return replace(status, saved_step=record.step, **hashes)


def _list_saved_checkpoints(run: RunSettings, run_directory: Path) -> list[CheckpointId]:
    try:
        record = DirectoryReader(run_directory).read_history(until_step=0).record
    except (InputError, UnavailableError):  # nothing is saved, or this coordinator never led
        return []
    if record.settings_hash != run.hash_settings():
        raise InputError(
            f"{run_directory} has adopted run {record.run_id}, which is not this replay; "
            "use a new --run-dir"
        )
    return record.checkpoints


def _find_difference(
    run: RunSettings,
    status: Status,
    recomputed: list[CheckpointId],
    expected: dict[int, CheckpointId],
) -> str | None:
    if status.state == "failed":
        return status.reason or "the replay failed"
    step, ledger = status.saved_step, run.expected_ledger
    if step is not None and (step >= len(ledger) or status.chain_hash != ledger[step].chain_hash):
        return f"step {step} does not match the ledger: the chain hash differs"
    # The ledger does not cover the moments, from which the next interval starts.
    for checkpoint in recomputed:
        if checkpoint != expected[checkpoint.step]:
            return describe_differing_moments(checkpoint.step)
    return None


def _decide_verdict(
    run: RunSettings,
    from_step: int,
    saved_step: int | None,
    difference: str | None,
) -> tuple[Verdict, str]:
    if difference is not None:
        return "mismatch", difference
    last_step = run.expected_ledger[-1].step
    checked = f"steps {from_step + 1} to {saved_step}" if (saved_step or 0) > from_step else "none"
    if saved_step is None or saved_step < (run.options.until_step or 0):
        return "interrupted", f"checked {checked} of {last_step}; run it again to continue"
    if (from_step, saved_step) != (0, last_step):
        return "partial", f"checked only {checked} of {last_step}, which match"
    message = f"recomputed steps 0 to {saved_step}; every hash matches"
    if last_step < run.job.steps:
        message += f"; the bundle ends before the job's last step {run.job.steps}"
    return "complete", message
