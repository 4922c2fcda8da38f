"""The sigmoid cross-entropy: its loss, derivative, prediction, initial bias and bounds.

The tables are indexed by logit + LOGIT_LIMIT. The decimal module rounds exp and ln correctly, so
they are the same on every platform.
"""

from decimal import Decimal
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from exactring.job.arrays import TARGET_FRACTION, Int32Array, Int64Array
from exactring.job.layout import ERROR_FRACTION
from exactring.numerics.model.formats import LOGIT_FRACTION, LOGIT_LIMIT, LOSS_FRACTION
from exactring.system.decimal_contexts import build_context

Integers = TypeVar("Integers", int, Int64Array)

# Of one target with the sample weight 1. checks/bounds.py proves the accumulators from them.
MAX_LOSS = (LOGIT_LIMIT + 1) << (LOSS_FRACTION - LOGIT_FRACTION)
MAX_ERROR = 1 << ERROR_FRACTION

_LOG_FRACTION = 8
_LN_2 = 726_817  # with MASTER_FRACTION - _LOG_FRACTION fraction bits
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


def compute_loss(logit: Integers, target: Integers) -> Integers:
    """Return the loss of a clipped logit, at LOSS_FRACTION + TARGET_FRACTION.

    Kernels call it with scalars, and metrics with arrays.
    """
    complement = (1 << TARGET_FRACTION) - target
    positive_loss: Integers = SOFTPLUS_TABLE[LOGIT_LIMIT - logit] * target
    negative_loss: Integers = SOFTPLUS_TABLE[LOGIT_LIMIT + logit] * complement
    return positive_loss + negative_loss


def compute_derivative(logit: int, target: int) -> int:
    """Return the derivative of the loss by a clipped logit, at TARGET_FRACTION."""
    sigmoid: int = SIGMOID_TABLE[LOGIT_LIMIT + logit] << TARGET_FRACTION - ERROR_FRACTION
    return sigmoid - target


def compute_prior_logit(positive_count: int, record_count: int) -> int:
    """Return the initial bias: ln((positive_count + 1) / (negative_count + 1)), within 0.003."""
    positive_log, negative_log = (
        int((count + 1) ** (1 << _LOG_FRACTION)).bit_length()
        for count in (positive_count, record_count - positive_count)
    )
    return (positive_log - negative_log) * _LN_2


def compute_probabilities(logits: Int32Array) -> NDArray[np.float64]:
    """Return the sigmoid of the clipped logits: multiples of 2**-40, never 0 or 1."""
    indices = np.clip(logits, -LOGIT_LIMIT, LOGIT_LIMIT) + LOGIT_LIMIT
    return _PROBABILITY_TABLE[indices] / (1 << _PROBABILITY_FRACTION)
