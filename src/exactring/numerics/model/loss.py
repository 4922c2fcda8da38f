"""Tables of the sigmoid and of the binary cross-entropy, indexed by logit + LOGIT_LIMIT.

The decimal module rounds exp and ln correctly, so the tables are the same on every platform.
"""

from decimal import Decimal

import numpy as np
from numpy.typing import NDArray

from exactring.job.arrays import Int32Array, Int64Array
from exactring.job.layout import ERROR_FRACTION
from exactring.numerics.model.formats import LOGIT_FRACTION, LOGIT_LIMIT, LOSS_FRACTION
from exactring.system.decimal_contexts import build_context

_PROBABILITY_FRACTION = 40
_CONTEXT = build_context(19)  # one machine word; a test compares the tables with 50 digits


def _round_to_fixed(values: list[Decimal], fraction: int) -> Int64Array:
    return np.array([round(_CONTEXT.multiply(value, 1 << fraction)) for value in values], np.int64)


def _build_tables() -> tuple[Int64Array, Int64Array, Int64Array]:
    logits = np.arange(LOGIT_LIMIT + 1)
    exponents = [_CONTEXT.divide(-logit, 1 << LOGIT_FRACTION) for logit in logits.tolist()]
    denominators = [_CONTEXT.add(1, _CONTEXT.exp(exponent)) for exponent in exponents]
    sigmoids = [_CONTEXT.divide(1, denominator) for denominator in denominators]

    def tabulate_sigmoid(fraction: int) -> Int64Array:
        upper = _round_to_fixed(sigmoids, fraction)
        return np.concatenate([(1 << fraction) - upper[:0:-1], upper])

    tail = _round_to_fixed([_CONTEXT.ln(value) for value in denominators], LOSS_FRACTION)
    softplus = np.concatenate([tail[:0:-1], tail + (logits << LOSS_FRACTION - LOGIT_FRACTION)])
    return tabulate_sigmoid(ERROR_FRACTION), tabulate_sigmoid(_PROBABILITY_FRACTION), softplus


# SOFTPLUS_TABLE holds ln(1 + e**logit): the loss of label 0, and of label 1 at the negated logit.
SIGMOID_TABLE, _PROBABILITY_TABLE, SOFTPLUS_TABLE = _build_tables()


def compute_probabilities(logits: Int32Array) -> NDArray[np.float64]:
    """Return the sigmoid of the clipped logits: multiples of 2**-40, never 0 or 1."""
    indices = np.clip(logits, -LOGIT_LIMIT, LOGIT_LIMIT) + LOGIT_LIMIT
    return _PROBABILITY_TABLE[indices] / (1 << _PROBABILITY_FRACTION)
