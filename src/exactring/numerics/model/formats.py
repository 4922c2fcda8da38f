"""The constants of the network arithmetic in numerics.md, and each layer's parameters."""

from fractions import Fraction
from typing import NamedTuple

from exactring.job.layout import INT8_LIMIT, Layout
from exactring.job.numerics import get_numerics
from exactring.job.spec import Job

ACTIVATION_LIMIT = 255
LOGIT_FRACTION = 8
LOGIT_LIMIT = 12 << LOGIT_FRACTION
LOSS_FRACTION = 20
SAMPLE_WEIGHT_FRACTION = 8
MANTISSA_LIMIT = INT8_LIMIT
MAX_EXPONENT = 18  # of any job; a delta is mantissa * 2**exponent at DELTA_FRACTION
_UNWEIGHTED_MAX_EXPONENT = 12
MAX_ROUNDING_SHIFT = 24  # MANTISSA_LIMIT + 1 shifted by this is 2**31
DROPOUT_FRACTION = 16
UNIT_DROPOUT_SCALE = 1 << DROPOUT_FRACTION
MISSING_BASIS = 16  # the factor on a level table's increment for the missing level; the largest


class HiddenLayer(NamedTuple):
    fan_in: int
    fan_out: int
    weight_fraction: int
    is_residual: bool


class Dropout(NamedTuple):
    keep_limit: int  # a unit is kept if its DROPOUT_FRACTION random bits are below this
    scale: int  # the reciprocal of the keep probability, at DROPOUT_FRACTION
    column_drop_limit: int  # a column is dropped if its random bits are below this


NO_DROPOUT = Dropout(UNIT_DROPOUT_SCALE, UNIT_DROPOUT_SCALE, 0)


def describe_hidden_layers(job: Job, layout: Layout) -> list[HiddenLayer]:
    """Layer 0 is never residual: its input is signed and has another scale."""
    weights = layout.tensors[: 2 * (layout.layer_count - 1) : 2]
    return [
        HiddenLayer(
            tensor.column_count,
            tensor.row_count,
            tensor.compute_fraction,
            job.model.residual and index > 0 and tensor.column_count == tensor.row_count,
        )
        for index, tensor in enumerate(weights)
    ]


def describe_dropout(job: Job) -> Dropout:
    keep_limit = UNIT_DROPOUT_SCALE - int(Fraction(job.model.dropout) * UNIT_DROPOUT_SCALE)
    scale = (UNIT_DROPOUT_SCALE**2 + keep_limit // 2) // keep_limit
    column_drop_limit = int(Fraction(job.model.column_dropout or 0) * UNIT_DROPOUT_SCALE)
    return Dropout(keep_limit, scale, column_drop_limit)


def compute_max_exponent(job: Job, layout: Layout) -> int:
    """Return the largest exponent of a delta that is not an overflow."""
    if not get_numerics(job.numerics_version).model.normalizes_weights:
        return _UNWEIGHTED_MAX_EXPONENT
    # The sums of the level tables are the largest, and must fit 63 bits; see checks/bounds.py.
    weights = layout.tensors[0]
    term_count = job.global_batch_size * weights.row_count
    free_bit_count = 43 + weights.compute_fraction - (term_count - 1).bit_length()
    return min(max(free_bit_count, _UNWEIGHTED_MAX_EXPONENT), MAX_EXPONENT)


def compute_output_product_shift(layout: Layout) -> int:
    """Return the shift that keeps the sum over the targets of error * weight inside int32."""
    return max(10, 8 + (layout.target_count - 1).bit_length())


def get_output_fraction(layout: Layout) -> int:
    """Return the fraction bits of the output layer's compute weights."""
    return layout.tensors[2 * (layout.layer_count - 1)].compute_fraction
