"""The learning rate and AdamW's bias correction of each step, in integers."""

import math

from exactring.job.spec import Job

RATE_FRACTION = 48
SECOND_MOMENT_SHIFT = 7  # beta2 = 1 - 2**-7

_FIRST_MOMENT_SHIFT = 3  # of a version without the key beta1
_LAST_CORRECTED_STEP = 2048  # beta2**2048 is about 1e-7


def compute_learning_rate(job: Job, step: int) -> int:
    """Return the learning rate of step (1 to job.steps) with RATE_FRACTION fraction bits."""
    if not 1 <= step <= job.steps:
        raise ValueError(f"step = {step} must be between 1 and {job.steps}")
    optimizer = job.optimizer
    # Plain integers: every worker runs this in every step, where Fraction is measurably slow.
    numerator, denominator = optimizer.learning_rate.as_integer_ratio()
    if step <= optimizer.warmup_steps:
        numerator, denominator = numerator * step, denominator * optimizer.warmup_steps
    elif optimizer.decay == "linear":
        numerator *= job.steps - step + 1
        denominator *= job.steps - optimizer.warmup_steps
    return (numerator << RATE_FRACTION) // denominator


def get_momentum_shift(job: Job) -> int:
    """Return s with beta1 = 1 - 2**-s."""
    beta1 = job.optimizer.beta1
    return beta1.as_integer_ratio()[1].bit_length() - 1 if beta1 else _FIRST_MOMENT_SHIFT


def compute_step_size(learning_rate: int, step: int, momentum_shift: int) -> int:
    """Return learning_rate * sqrt(1 - beta2**step) / (1 - beta1**step), in the same format."""
    if step > _LAST_CORRECTED_STEP:
        return learning_rate
    first, second = (_compute_bias(shift, step) for shift in (momentum_shift, SECOND_MOMENT_SHIFT))
    return learning_rate * math.isqrt(second << RATE_FRACTION) // first


def _compute_bias(shift: int, step: int) -> int:
    """Return 1 - (1 - 2**-shift)**step with RATE_FRACTION fraction bits, rounded up."""
    numerator: int = ((1 << shift) - 1) ** step
    return (1 << RATE_FRACTION) - (numerator << RATE_FRACTION >> shift * step)
