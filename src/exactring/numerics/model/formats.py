"""The constants of the network arithmetic in numerics.md, and each layer's parameters."""

from fractions import Fraction
from typing import NamedTuple

from exactring.job.layout import INT8_LIMIT, Layout
from exactring.job.spec import Job

ACTIVATION_LIMIT = 255
LOGIT_FRACTION = 8
LOGIT_LIMIT = 12 << LOGIT_FRACTION
LOSS_FRACTION = 20
SAMPLE_WEIGHT_FRACTION = 8
MANTISSA_LIMIT = INT8_LIMIT
MAX_EXPONENT = 12  # a delta is mantissa * 2**exponent at DELTA_FRACTION
MAX_ROUNDING_SHIFT = 24  # MANTISSA_LIMIT + 1 shifted by this is 2**31
OUTPUT_PRODUCT_SHIFT = 10  # keeps error * output weight inside int32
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


def get_output_fraction(layout: Layout) -> int:
    """Return the fraction bits of the output layer's compute weights."""
    return layout.tensors[2 * (layout.layer_count - 1)].compute_fraction
