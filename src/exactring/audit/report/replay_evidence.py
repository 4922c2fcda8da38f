"""What a replay's run directory shows by its own ledger and checkpoints, whatever it claims."""

from collections import deque
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from exactring.audit.replay import RESULT_NAME, read_replay_result
from exactring.audit.run_settings import format_replay_id
from exactring.cluster.client import UnavailableError
from exactring.cluster.disk.run_directory import MACHINES_DIRECTORY
from exactring.cluster.record import CheckpointId, History
from exactring.cluster.run_reader import DirectoryReader
from exactring.cluster.settings import RunSettings
from exactring.errors import InputError, MismatchError
from exactring.job.layout import Layout
from exactring.job.spec import Job
from exactring.ledger.entry import LedgerEntry
from exactring.saved_state.chunk_reader import ChunkUnavailableError
from exactring.saved_state.sources import ClusterSource
from exactring.saved_state.weights import check_masters, extract_master


class ReplayEvidence(NamedTuple):
    from_step: int
    saved_step: int  # the directory has the run's entries of steps from_step + 1 to saved_step
    mismatch: str | None = None
    origin: CheckpointId | None = None  # the checkpoint of from_step, whose moments were trusted
    checkpoints: Sequence[CheckpointId] = ()  # those after from_step
    has_chunks: bool = False  # False for a coordinator's directory
    signer: str | None = None  # the fingerprint of the key that signed the result


def read_replay_evidence(
    directory: Path, job: Job, entries: list[LedgerEntry], checkpoints: Sequence[CheckpointId]
) -> ReplayEvidence:
    """Compare directory with a run's job, ledger entries and, for a bundle, checkpoints.

    Raises MismatchError if the directory does not hold what its result file claims.
    """
    (claim, signer), chain_hash = read_replay_result(directory), entries[-1].chain_hash
    if claim.bundle_chain_hash != chain_hash:
        raise InputError(f"--replay {directory} replayed another ledger than that of the run")
    from_step, step = claim.from_step, claim.saved_step or 0
    if claim.verdict == "mismatch":
        return ReplayEvidence(from_step, from_step, claim.message)
    if step <= from_step:
        return ReplayEvidence(from_step, from_step)
    has_chunks = (directory / MACHINES_DIRECTORY).is_dir()
    try:
        history = DirectoryReader(directory).read_history(until_step=0)
        settings = RunSettings(job=job, replay_id=format_replay_id(chain_hash, from_step))
        if history.record.settings_hash != settings.hash_settings():
            raise MismatchError(f"its run is not a replay of this ledger from step {from_step}")
        if len(history.entries) <= step or history.entries != entries[: len(history.entries)]:
            raise MismatchError(f"its ledger is not that of the run up to step {step}")
        own_checkpoints = [item for item in history.record.checkpoints if item.step > from_step]
        if has_chunks:
            _check_chunks(directory, history, own_checkpoints)
    except (InputError, UnavailableError, ChunkUnavailableError, MismatchError) as error:
        raise MismatchError(
            f"--replay {directory} does not support its {RESULT_NAME}: {error}"
        ) from error
    expected = {item.step: item for item in checkpoints}
    for item in own_checkpoints:
        if expected.get(item.step, item) != item:
            message = f"step {item.step} does not match the bundle's checkpoint"
            return ReplayEvidence(from_step, from_step, message)
    origin = None
    if from_step:
        # Without a bundle only the claim names the origin; an unnamed one joins no interval.
        origin = expected.get(from_step) or claim.origin or CheckpointId(from_step, "")
    last_step = step if signer else history.record.step  # a signature covers only the claim
    return ReplayEvidence(from_step, last_step, None, origin, own_checkpoints, has_chunks, signer)


def _check_chunks(directory: Path, history: History, checkpoints: Sequence[CheckpointId]) -> None:
    """Check each checkpoint's bytes against its manifest, and its weights against the ledger."""
    source, layout = ClusterSource(directory), Layout(history.job)
    for checkpoint in checkpoints:
        masters = map(extract_master, source.read_states(history, checkpoint))
        entry = history.entries[checkpoint.step]
        deque(check_masters(layout, entry, masters, "the checkpoint"), maxlen=0)
