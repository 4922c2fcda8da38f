"""What a replay's run directory shows by its own ledger and checkpoints, whatever it claims."""

from collections import deque
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from exactring.cluster.client import UnavailableError
from exactring.cluster.run_reader import DirectoryReader
from exactring.cluster.settings import RunSettings
from exactring.errors import InputError, MismatchError
from exactring.job.layout import Layout
from exactring.job.spec import Job
from exactring.object_store import is_directory, is_present
from exactring.object_store.transient_errors import is_transient_error
from exactring.replay.replay_directory import format_replay_id
from exactring.replay.result import RESULT_NAME, read_replay_result
from exactring.saved_state.bundle import Bundle
from exactring.saved_state.chunk_reader import ChunkUnavailableError
from exactring.saved_state.sources import ClusterSource
from exactring.saved_state.weights import check_masters, extract_master
from exactring.storage.commit_record import CheckpointId, History
from exactring.storage.directories.history import HistoryStore
from exactring.storage.directories.run_directory import (
    CLUSTER_FILE,
    INTERVALS_FILE,
    MACHINES_DIRECTORY,
    STORE_FILE,
)
from exactring.storage.ledger.comparison import describe_differing_moments
from exactring.storage.ledger.entry import LedgerEntry


class ReplayEvidence(NamedTuple):
    from_step: int
    saved_step: int  # the directory has the run's entries of steps from_step + 1 to saved_step
    mismatch: str | None = None
    origin: CheckpointId | None = None  # the checkpoint of from_step, whose moments were trusted
    checkpoints: Sequence[CheckpointId] = ()  # those after from_step
    has_chunks: bool = False  # False for a coordinator's directory
    signer: str | None = None  # the fingerprint of the key that signed the result
    other_bundle_hash: str | None = None  # if the result names another bundle of this ledger


def read_replay_evidence(
    directory: Path, job: Job, entries: list[LedgerEntry], bundle: Bundle | None
) -> ReplayEvidence:
    """Compare directory with a run's job, ledger entries and, for a bundle, checkpoints.

    Raises MismatchError if the directory does not hold what its result file claims.
    """
    (claim, signer), chain_hash = read_replay_result(directory), entries[-1].chain_hash
    if claim.bundle_chain_hash != chain_hash:
        raise InputError(f"--replay {directory} replayed another ledger than that of the run")
    from_step, step = claim.from_step, claim.saved_step or 0
    expected = {item.step: item for item in bundle.summary.checkpoints} if bundle else {}
    other_hash = (
        claim.bundle_hash if bundle and claim.bundle_hash != bundle.compute_hash() else None
    )
    # The ledger does not cover the moments, so a result that depends on them is of one bundle.
    has_other_origin = claim.origin and expected.get(from_step, claim.origin) != claim.origin
    if has_other_origin or (
        other_hash and claim.message == describe_differing_moments(claim.first_differing_step or 0)
    ):
        raise InputError(
            f"--replay {directory} replayed another bundle, {claim.bundle_hash}, and its result "
            "depends on the optimizer moments in that one"
        )
    evidence = ReplayEvidence(from_step, from_step, signer=signer, other_bundle_hash=other_hash)
    if claim.verdict == "mismatch":
        return evidence._replace(mismatch=claim.message)
    if step <= from_step:
        return evidence
    has_chunks = is_directory(directory / MACHINES_DIRECTORY)
    if not has_chunks and _is_follower_directory(directory, step):
        raise InputError(
            f"--replay {directory} lacks the ledger up to step {step}; pass the directory of the "
            "coordinator that led last"
        )
    try:
        history = DirectoryReader(directory).read_history(until_step=0)
        bound_hash, earlier_hash = (
            RunSettings(job=job, replay_id=format_replay_id(name, from_step)).hash_settings()
            for name in (claim.bundle_hash or "", chain_hash)
        )
        if history.record.settings_hash not in (bound_hash, earlier_hash):
            raise MismatchError(f"its run is not a replay of this ledger from step {from_step}")
        if len(history.entries) <= step or history.entries != entries[: len(history.entries)]:
            raise MismatchError(f"its ledger is not that of the run up to step {step}")
        own_checkpoints = [item for item in history.record.checkpoints if item.step > from_step]
        if has_chunks:
            _check_chunks(directory, history, own_checkpoints)
    except (InputError, UnavailableError, ChunkUnavailableError, MismatchError) as error:
        if is_transient_error(error) or isinstance(error.__cause__, PermissionError):
            raise
        raise MismatchError(
            f"--replay {directory} does not support its {RESULT_NAME}: {error}"
        ) from error
    last_step = step if signer else history.record.step  # a signature covers only the claim
    if history.record.settings_hash != earlier_hash:  # it also compared those that it did not keep
        compared = expected.values() if bundle and not other_hash else claim.matched_checkpoints
        own_checkpoints += [item for item in compared if from_step < item.step <= last_step]
    for item in own_checkpoints:
        if expected.get(item.step, item) != item:
            return evidence._replace(mismatch=describe_differing_moments(item.step))
    return evidence._replace(
        saved_step=last_step,
        # An origin that the result does not name joins no interval.
        origin=(claim.origin or CheckpointId(from_step, "")) if from_step else None,
        checkpoints=claim.matched_checkpoints if signer else own_checkpoints,
        has_chunks=has_chunks,
    )


def _is_follower_directory(directory: Path, step: int) -> bool:
    """A coordinator with --store writes its leader's verdict, but a ledger only as leader."""
    has_own_store = any(is_present(directory / name) for name in (STORE_FILE, INTERVALS_FILE))
    if has_own_store or not is_present(directory / CLUSTER_FILE):
        return False
    record = HistoryStore(directory).read_published_record()
    return record is None or record.step < step


def _check_chunks(directory: Path, history: History, checkpoints: Sequence[CheckpointId]) -> None:
    """Check each checkpoint's bytes against its manifest, and its weights against the ledger."""
    source, layout = ClusterSource(directory), Layout(history.job)
    for checkpoint in checkpoints:
        masters = map(extract_master, source.read_states(history, checkpoint))
        entry = history.entries[checkpoint.step]
        deque(check_masters(layout, entry, masters, "the checkpoint"), maxlen=0)
