"""Explaining why a recomputed entry differs from the recorded one."""

from collections.abc import Sequence

from exactring.storage.ledger.entry import LedgerEntry


def describe_mismatch(
    expected: LedgerEntry, actual: LedgerEntry, tensor_names: Sequence[str]
) -> str:
    """Name the step and the earliest cause: job, samples, tensors or statistics."""
    pairs = zip(tensor_names, expected.tensor_hashes, actual.tensor_hashes, strict=False)
    differing_tensors = [name for name, left, right in pairs if left != right]
    if expected.job_input_hash != actual.job_input_hash:
        cause = "the job differs" if actual.step == 0 else "the job's exclusions differ"
    elif (expected.samples_hash, expected.data_cursor) != (actual.samples_hash, actual.data_cursor):
        cause = "the samples differ"
    elif expected.backward_digest != actual.backward_digest:
        cause = "the samples that ran backward differ"
    elif differing_tensors:
        cause = f"tensors {', '.join(differing_tensors)} differ"
    elif expected.weights_hash != actual.weights_hash:
        cause = f"weights_hash is {actual.weights_hash}, expected {expected.weights_hash}"
    else:
        cause = "the loss or the bound counters differ"
    return f"step {actual.step} does not match the ledger: {cause}"


def describe_differing_moments(step: int) -> str:
    return f"step {step} does not match the bundle's checkpoint: the optimizer moments differ"
