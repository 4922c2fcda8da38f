"""The defaults of the keys of [optimizer]. journal/muon.md has the trials of version 3."""

import math
from decimal import Decimal
from fractions import Fraction
from typing import Literal, NamedTuple

Algorithm = Literal["muon", "adamw"]

MIN_LEARNING_RATE = "0.0000001"
BETA1_VALUES = Decimal("0.875"), Decimal("0.9375")
# Muon's update takes as long as the products of about 5,000 samples, whatever the model's size.
MIN_MUON_BATCH_SIZE = 16_384

_EMBEDDING_RATE_FACTOR = 16
_EMBEDDING_RATE_SUM = Fraction(1, 2)
_FULL_RATE_UNIT_COUNT = 1024
_FULL_RATE_STEPS, _LOWEST_RATE_STEPS = 1000, 12_000
_MUON_FULL_RATE_STEPS = 1250
_MAX_DERIVED_RATE = Fraction("0.032")


class RateFactors(NamedTuple):
    """The default rates of version 3, as multiples of learning_rate."""

    input: int
    hidden: int
    level: int


RATE_FACTORS = {"muon": RateFactors(16, 8, 16), "adamw": RateFactors(1, 1, 2)}


def choose_algorithm(batch_size: int) -> Algorithm:
    return "muon" if batch_size >= MIN_MUON_BATCH_SIZE else "adamw"


def choose_learning_rate(algorithm: Algorithm, step_count: int, unit_count: int) -> Decimal:
    """Return the default rate. At that of a small, short job, a large or long one loses units."""
    if algorithm == "muon":
        share = min(Fraction(1), Fraction(_MUON_FULL_RATE_STEPS, step_count))
        return _round_rate(Fraction("0.001") * math.isqrt(math.floor(share * 10**6)) / 10**3)
    size_share = Fraction(_FULL_RATE_UNIT_COUNT, unit_count)
    length_share = Fraction(_FULL_RATE_STEPS, min(step_count, _LOWEST_RATE_STEPS))
    return _round_rate(Fraction("0.006") * min(Fraction(1), size_share, length_share))


def choose_pilot_rate(step_count: int) -> Decimal:
    """Return the default of optimizer.pilot.learning_rate (journal/forward-sampling.md)."""
    share = min(Fraction(1), Fraction(_FULL_RATE_STEPS, step_count))
    return _round_rate(Fraction("0.016") * math.isqrt(math.floor(share * 10**6)) / 10**3)


def derive_rate(learning_rate: Decimal, factor: int) -> Decimal:
    """Return factor times learning_rate, unless that is a rate at which few jobs train."""
    rate = Fraction(learning_rate)
    return max(learning_rate, _round_rate(min(factor * rate, _MAX_DERIVED_RATE)))


def choose_embedding_rate(learning_rate: Decimal, epoch_count: Fraction) -> Decimal:
    """Return the default of optimizer.embedding_learning_rate.

    A rare key moves by this rate times its errors in every epoch. A bound on the rate times
    epoch_count keeps a long job from memorizing the labels of such keys.
    """
    rate = min(
        _EMBEDDING_RATE_FACTOR * Fraction(learning_rate),
        _EMBEDDING_RATE_SUM / max(epoch_count, Fraction(1)),
    )
    return _round_rate(rate)


def _round_rate(rate: Fraction) -> Decimal:
    return max(1, math.floor(rate / Fraction(MIN_LEARNING_RATE))) * Decimal(MIN_LEARNING_RATE)
