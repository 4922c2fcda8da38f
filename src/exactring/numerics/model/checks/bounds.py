"""The proof, from the job alone, that no accumulator overflows for any split of any batch.

Each bound is the largest possible sum of magnitudes, so it also covers every partial sum.
"""

import math
from collections.abc import Iterator
from typing import NamedTuple

from exactring.errors import OverflowRefusal
from exactring.job.arrays import MAX_SAMPLE_WEIGHT, UNIT_SAMPLE_WEIGHT
from exactring.job.layout import (
    ACTIVATION_FRACTION,
    DELTA_FRACTION,
    INPUT_FRACTION,
    INT8_LIMIT,
    INT16_LIMIT,
    INT32_LIMIT,
    LEVEL_DELTA_FRACTION,
    MASTER_FRACTION,
    Layout,
)
from exactring.job.pilot import build_pilot_job
from exactring.job.spec import Job
from exactring.job.targets import compute_weight_shift
from exactring.numerics.model import formats
from exactring.numerics.model.formats import ACTIVATION_LIMIT, MANTISSA_LIMIT
from exactring.numerics.model.gradients.keep_probability import compute_thresholds
from exactring.numerics.objectives.registry import get_objective
from exactring.numerics.optimizers.schedule import get_momentum_shift

_INT64_LIMIT = 2**63 - 1
_BACKWARD_LIMIT = MANTISSA_LIMIT << formats.MAX_ROUNDING_SHIFT


class _Bound(NamedTuple):
    name: str
    magnitude: int
    limit: int
    settings: str  # what the user reduces to make it fit


def prove_bounds(job: Job, layout: Layout) -> dict[str, float]:
    """Return the worst-case headroom of each accumulator in bits, or raise OverflowRefusal."""
    headroom_bits = {}
    for bound in _list_bounds(job, layout):
        if bound.magnitude > bound.limit:
            raise OverflowRefusal(
                f"the {bound.name} accumulator can reach {bound.magnitude}, above its limit "
                f"{bound.limit}; reduce {bound.settings}"
            )
        headroom_bits[bound.name] = math.floor(10 * math.log2(bound.limit / bound.magnitude)) / 10
    return headroom_bits


def _list_bounds(job: Job, layout: Layout) -> Iterator[_Bound]:
    yield from _bound_sample_sums(job, layout)
    yield from _bound_batch_sums(job, layout)
    for bound in _list_bounds(build_pilot_job(job), layout.pilot) if layout.pilot else ():
        settings = bound.settings.replace("model.", "optimizer.pilot.")
        yield bound._replace(name=f"pilot.{bound.name}", settings=settings)


def _compute_largest_error(job: Job) -> int:
    largest_error = (
        _get_largest_sample_weight(job) * get_objective(job).MAX_ERROR // UNIT_SAMPLE_WEIGHT
    )
    if job.optimizer.backward_sampling:  # it multiplies an error up to its threshold
        return max(largest_error, int(compute_thresholds(job).max()))
    return largest_error


def _get_largest_sample_weight(job: Job) -> int:
    """Return the bound of a weight that is divided by its keep probability and 2**weight_shift."""
    is_weighted = job.data.has_weights or job.optimizer.forward_sampling
    return MAX_SAMPLE_WEIGHT if is_weighted else UNIT_SAMPLE_WEIGHT


def _bound_sample_sums(job: Job, layout: Layout) -> Iterator[_Bound]:
    dropout_scale = formats.describe_dropout(job).scale
    settings = "model.hidden_sizes or model.dropout" if job.model.dropout else "model.hidden_sizes"

    def apply_dropout(magnitude: int) -> int:
        return (magnitude * dropout_scale >> formats.DROPOUT_FRACTION) + 1

    for index, layer in enumerate(formats.describe_hidden_layers(job, layout)):
        input_limit = ACTIVATION_LIMIT if index else INT8_LIMIT
        fraction = layer.weight_fraction + (ACTIVATION_FRACTION if index else INPUT_FRACTION)
        row_sum = (layer.fan_in * INT8_LIMIT) + (layer.is_residual << layer.weight_fraction)
        bias = (INT32_LIMIT >> (MASTER_FRACTION - fraction)) + 1
        forward = apply_dropout(row_sum * input_limit + bias) + (1 << fraction)
        input_settings = settings if index else "the column count or model.embedding_size"
        yield _Bound(f"hidden.{index}.forward", forward, INT32_LIMIT, input_settings)
        if index or job.model.embedding_sizes or layout.level_tensors:
            column_sum = (layer.fan_out * INT8_LIMIT) + (layer.is_residual << layer.weight_fraction)
            backward = apply_dropout(column_sum * MANTISSA_LIMIT)
            yield _Bound(f"hidden.{index}.backward", backward, _BACKWARD_LIMIT, settings)

    shift = formats.get_output_fraction(layout) + ACTIVATION_FRACTION - formats.LOGIT_FRACTION
    total = job.model.hidden_sizes[-1] * ACTIVATION_LIMIT * INT16_LIMIT
    logit = (total >> shift) + (INT32_LIMIT >> (MASTER_FRACTION - formats.LOGIT_FRACTION)) + 2
    yield _Bound("output.forward", logit, INT32_LIMIT, "model.hidden_sizes")
    shift = formats.compute_output_product_shift(layout)
    product = ((_compute_largest_error(job) * INT16_LIMIT >> shift) + 1) * layout.target_count
    yield _Bound("output.backward", apply_dropout(product), _BACKWARD_LIMIT, "model.dropout")


def _bound_batch_sums(job: Job, layout: Layout) -> Iterator[_Bound]:
    max_exponent = formats.compute_max_exponent(job, layout)
    largest_weight = _get_largest_sample_weight(job) << compute_weight_shift(job)
    largest_loss = get_objective(job).MAX_LOSS * largest_weight // UNIT_SAMPLE_WEIGHT
    largest_terms = {
        "hidden.gradient": (MANTISSA_LIMIT << max_exponent) * ACTIVATION_LIMIT,
        "output.gradient": _compute_largest_error(job) * ACTIVATION_LIMIT,
        "loss": largest_loss * layout.target_count,
    }
    if job.optimizer.algorithm == "muon":  # a geometric series of totals
        shift = get_momentum_shift(job)
        largest_terms["hidden.momentum"] = largest_terms["hidden.gradient"] << shift
    if layout.dense_chunk_count < layout.chunk_count:
        largest_terms["embedding.gradient"] = MANTISSA_LIMIT << max_exponent
    if layout.level_tensors:
        layer = formats.describe_hidden_layers(job, layout)[0]
        total = layer.fan_out * INT8_LIMIT * MANTISSA_LIMIT << max_exponent
        delta = (total >> layer.weight_fraction + DELTA_FRACTION - LEVEL_DELTA_FRACTION) + 1
        largest_terms["levels.gradient"] = delta * formats.MISSING_BASIS
    for name, term in largest_terms.items():
        yield _Bound(name, term * job.global_batch_size, _INT64_LIMIT, "global_batch_size")
