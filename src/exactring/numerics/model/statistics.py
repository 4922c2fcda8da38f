"""A step's statistics: integers that add over samples, so every split gives the same totals."""

from typing import NamedTuple

from exactring.job.arrays import Int64Array
from exactring.job.layout import DELTA_FRACTION, Layout
from exactring.job.spec import Job
from exactring.numerics.model.formats import LOSS_FRACTION, MANTISSA_LIMIT, compute_max_exponent

LOSS_INDEX = 0
CLIPPED_LOGITS_INDEX = 1
# The kept samples under backward sampling, and the digest of their positions modulo 2**64.
BACKWARD_COUNT_INDEX, BACKWARD_DIGEST_INDEX = 2, 3
# Hidden layer i has these two counts at an offset of i * LAYER_STRIDE.
FIRST_SATURATION_INDEX = 5  # activations at their upper bound
FIRST_OVERFLOW_INDEX = 6  # samples whose deltas overflow
LAYER_STRIDE = 2
EMBEDDING_LAYER = -1  # the layer index of the overflow count of the embedding deltas
# The last statistics serve the checks of docs/internals/integrity.md, and wrap modulo 2**64.
BALANCE_INDEX = -1  # the values produced minus the values used; see block_checksums.py
DENSE_TOTAL_INDEX = -2  # the sum of all dense gradient sums, predicted from their factors
EMBEDDING_TOTAL_INDEX = -3  # the same for the embedding gradient sums
ROW_DIGEST_INDEX = -4  # of the inputs and deltas of each backward row in each layer
GRADIENT_CHECKSUM_INDEX = -5  # of all gradient sums by position; see gradient_checksums.py
CHECK_STATISTIC_COUNT = 5
PILOT_OVERFLOW_INDEX = -6  # samples whose deltas overflow in the pilot, if there is one
# The columns of a row's trace: a digest of its loss, inputs and deltas, and the indices of the
# threads that ran it forward and backward. See checked_rows.py.
TRACE_COLUMN_COUNT = 3
TRACE_DIGEST, TRACE_FORWARD_THREAD, TRACE_BACKWARD_THREAD = range(TRACE_COLUMN_COUNT)


class StepStatistics(NamedTuple):
    loss: float  # the mean weighted loss, correctly rounded from integers
    bound_counts: dict[str, int]  # values that reached a declared bound; zero counts included
    overflow: str | None  # names the tensor and the settings to change


def get_statistic_count(layout: Layout) -> int:
    layer_stop = FIRST_SATURATION_INDEX + LAYER_STRIDE * (layout.layer_count - 1)
    return layer_stop + bool(layout.pilot) + CHECK_STATISTIC_COUNT


def store_pilot_terms(pilot_statistics: Int64Array, terms: Int64Array) -> None:
    """Write what the statistics of a pilot job add to those of its main job into terms."""
    first_index = FIRST_OVERFLOW_INDEX + LAYER_STRIDE * EMBEDDING_LAYER
    overflow_counts = pilot_statistics[first_index:-CHECK_STATISTIC_COUNT:LAYER_STRIDE]
    terms[PILOT_OVERFLOW_INDEX] = overflow_counts.sum()
    terms[ROW_DIGEST_INDEX] = pilot_statistics[ROW_DIGEST_INDEX]
    terms[DENSE_TOTAL_INDEX] = pilot_statistics[[DENSE_TOTAL_INDEX, EMBEDDING_TOTAL_INDEX]].sum()


def summarize_statistics(job: Job, layout: Layout, totals: Int64Array) -> StepStatistics:
    """Interpret the sum of the statistics of all slices of one step."""
    counts: list[int] = totals.tolist()
    bound_counts = {
        f"hidden.{index}.activation": counts[FIRST_SATURATION_INDEX + LAYER_STRIDE * index]
        for index in range(layout.layer_count - 1)
    }
    bound_counts["output.logit"] = counts[CLIPPED_LOGITS_INDEX]
    loss = counts[LOSS_INDEX] / (job.global_batch_size << LOSS_FRACTION)
    return StepStatistics(loss, bound_counts, _describe_overflow(job, layout, counts))


def summarize_backward_samples(totals: Int64Array) -> tuple[int, str]:
    """Return the count of the samples that backward sampling kept, and their positions' digest."""
    count, digest = totals[[BACKWARD_COUNT_INDEX, BACKWARD_DIGEST_INDEX]].tolist()
    return count, f"{digest % 2**64:016x}"


def _describe_overflow(job: Job, layout: Layout, counts: list[int]) -> str | None:
    for index in reversed(range(EMBEDDING_LAYER, layout.layer_count - 1)):
        if sample_count := counts[FIRST_OVERFLOW_INDEX + LAYER_STRIDE * index]:
            tensor = "embedding" if index == EMBEDDING_LAYER else f"hidden.{index}"
            limit = (MANTISSA_LIMIT << compute_max_exponent(job, layout)) >> DELTA_FRACTION
            weight_advice = ", or scale the sample weights down" if job.data.has_weights else ""
            return (
                f"the deltas of {tensor} exceed {limit} in {sample_count} of "
                f"{job.global_batch_size} samples; lower optimizer.learning_rate or raise "
                f"optimizer.weight_decay{weight_advice}"
            )
    if layout.pilot and (sample_count := counts[PILOT_OVERFLOW_INDEX]):
        return (
            f"the deltas of the pilot exceed their limit in {sample_count} of "
            f"{job.global_batch_size} samples; lower optimizer.pilot.learning_rate"
        )
    return None
