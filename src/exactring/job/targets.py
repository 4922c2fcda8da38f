"""The totals of a job's targets and sample weights."""

from exactring.job.arrays import UNIT_SAMPLE_WEIGHT
from exactring.job.numerics import get_numerics
from exactring.job.spec import Job, TargetCounts


def list_target_counts(job: Job) -> tuple[TargetCounts, ...]:
    """Return the totals of the included records. One binary label is a target without a mask."""
    counts = job.get_training_counts()
    label = TargetCounts(
        record_count=counts.record_count,
        positive_count=counts.positive_count,
        weight_sums=counts.weight_sums,
    )
    return counts.targets or (label,)


def compute_mean_weight_bits(job: Job) -> int:
    """Return log2 of the mean sample weight of all unmasked targets, rounded down; 0 if unknown."""
    targets = list_target_counts(job)
    if not targets[0].weight_sums:
        return 0
    weight_sum = sum(sum(counts.weight_sums or ()) for counts in targets)
    mean_weight = weight_sum // max(1, sum(counts.record_count for counts in targets))
    return mean_weight.bit_length() - UNIT_SAMPLE_WEIGHT.bit_length()


def compute_weight_shift(job: Job) -> int:
    """Return the log2 of the number by which all errors are divided."""
    definition = get_numerics(job.numerics_version).model
    return max(0, compute_mean_weight_bits(job)) if definition.normalizes_weights else 0
