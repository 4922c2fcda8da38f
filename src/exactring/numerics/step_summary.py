"""What a step's totals say: its loss, its bound counters, and whether it overflowed."""

from typing import NamedTuple

from msgspec import UNSET, UnsetType

from exactring.job.arrays import Int64Array
from exactring.job.layout import Layout, Tensor
from exactring.job.pilot import resolve_tensor
from exactring.job.spec import Job
from exactring.numerics.model.statistics import summarize_backward_samples, summarize_statistics
from exactring.numerics.optimizers.coefficients import get_total_limit


class StepSummary(NamedTuple):
    loss: float
    bound_counts: dict[str, int]
    overflow: str | None  # if set, the step must not be applied
    backward_count: int | UnsetType = UNSET  # these two as in a ledger entry
    backward_digest: str | UnsetType = UNSET


def summarize_step(
    job: Job, layout: Layout, step: int, statistics: Int64Array, update_counts: Int64Array
) -> StepSummary:
    """Summarize the sum of statistics over all slices, and of update_counts over all chunks."""
    loss, bound_counts, overflow = summarize_statistics(job, layout, statistics)
    overflow_counts, constrained_counts = update_counts.reshape(-1, 2).T.tolist()
    for tensor, count in zip(layout.tensors, overflow_counts, strict=True):
        if count and overflow is None:
            overflow = _describe_total_overflow(job, layout, tensor, count)
    is_sampled = job.optimizer.backward_sampling or job.optimizer.forward_sampling
    return StepSummary(
        loss,
        {**bound_counts, "weight_constraint": sum(constrained_counts)},
        None if overflow is None else f"overflow at step {step}: {overflow}",
        *(summarize_backward_samples(statistics) if is_sampled else ()),
    )


def _describe_total_overflow(job: Job, layout: Layout, tensor: Tensor, overflow_count: int) -> str:
    table_name = "optimizer.pilot" if tensor.kind == "pilot" else "optimizer"
    job, own_tensor = resolve_tensor(job, layout, tensor)
    limit = get_total_limit(job, own_tensor) / (job.global_batch_size << tensor.sum_fraction)
    remedy = " or the sample weights" if job.data.has_weights else ""
    return (
        f"{overflow_count} mean gradients of {tensor.name} exceed the limit {limit:.4g}; "
        f"lower {table_name}.learning_rate = {job.optimizer.learning_rate:f}{remedy}"
    )
