"""The ledger entries of computed steps, for training and for the replay of an interval."""

from msgspec.structs import replace

from exactring.job.spec import Job
from exactring.numerics.sampling.step_samples import StepSamples
from exactring.numerics.step_summary import StepSummary
from exactring.numerics.weights_hash import WeightsDigest
from exactring.storage.ledger.entry import LedgerEntry, link_entry


def build_start_entry(job: Job, recorded: LedgerEntry | None, digest: WeightsDigest) -> LedgerEntry:
    """Return the entry for loaded weights: that of step 0, or else recorded with their hashes."""
    entry = LedgerEntry(
        step=0, weights_hash=digest.weights_hash, tensor_hashes=digest.tensor_hashes
    )
    entry = link_entry(job, None, entry)
    if recorded is None:
        return entry
    return replace(recorded, weights_hash=entry.weights_hash, tensor_hashes=entry.tensor_hashes)


def build_step_entry(
    job: Job,
    previous: LedgerEntry,
    step: int,
    samples: StepSamples,
    summary: StepSummary,
    digest: WeightsDigest,
) -> LedgerEntry:
    """Return the entry of step, linked to previous."""
    entry = LedgerEntry(
        step=step,
        weights_hash=digest.weights_hash,
        samples_hash=samples.samples_hash,
        sample_count=samples.sample_count,
        data_cursor=samples.next_cursor,
        loss=summary.loss,
        bound_counts=summary.bound_counts,
        tensor_hashes=digest.tensor_hashes,
        backward_count=summary.backward_count,
        backward_digest=summary.backward_digest,
    )
    return link_entry(job, previous, entry)
