"""The batch and the rates with which a job reaches the same quality soonest on many workers.

A step between machines takes about 0.1 s however small it is, so many workers pay off only with
fewer and larger steps. journal/large-batch.md has the trials behind each constant.
"""

from decimal import Decimal

from msgspec import UNSET
from msgspec.structs import replace

from exactring.cluster.launch.local_cluster import MAX_WORKER_COUNT
from exactring.cluster.run_checks import check_range
from exactring.cluster.sizing import RING_STEP_FLOOR_S, estimate_step_ns
from exactring.errors import InputError
from exactring.job.job_file import MAX_DECIMAL_PLACES
from exactring.job.numerics import get_numerics
from exactring.job.spec import Job
from exactring.system.decimal_contexts import build_context

MAX_BATCH_SIZE = 2_097_152
MIN_STEP_COUNT = 2500
MAX_BATCH_FACTOR = 16

_MAX_ONE_MACHINE_WORKER_COUNT = 8  # their steps have no such floor
_MIN_SPEEDUP = 1.2  # less is not worth another job
# Each rate grows by the batch factor to this power. A higher rate above the first layer turns
# units off, because their inputs are never negative.
_RATE_EXPONENT, _INPUT_RATE_EXPONENT = Decimal("0.25"), Decimal("1")
_DECAY_EXPONENT = Decimal("-0.5")  # the first layer's decay grows with its rate
_MAX_RATE = Decimal("0.0625")  # a job with a higher one keeps it
_WARMUP_DIVISOR = 10


def choose_batch_factor(job: Job, worker_count: int) -> int:
    """Return how many of job's steps become one step on worker_count workers of one core."""
    check_range("target_workers", worker_count, 1, MAX_WORKER_COUNT)
    max_factor = min(
        MAX_BATCH_FACTOR, job.steps // MIN_STEP_COUNT, MAX_BATCH_SIZE // job.global_batch_size
    )
    if max_factor <= 1 or worker_count <= _MAX_ONE_MACHINE_WORKER_COUNT:
        return 1
    compute_s = estimate_step_ns(job) / 1e9 / worker_count
    speedup = (compute_s + RING_STEP_FLOOR_S) / (compute_s + RING_STEP_FLOOR_S / max_factor)
    # Not a factor in between: its steps would be slower, and so many that more units turn off.
    return max_factor if speedup >= _MIN_SPEEDUP else 1


def scale_job(job: Job, worker_count: int) -> Job:
    """Return the job with as many samples, in the steps that suit worker_count workers."""
    if (factor := choose_batch_factor(job, worker_count)) == 1:
        return job
    if not get_numerics(job.numerics_version).optimizer.has_tensor_rates:
        raise InputError(
            f"--target-workers {worker_count} needs numerics_version = 2: version 1 has no "
            "optimizer.input_learning_rate, without which a larger batch loses quality"
        )
    optimizer, steps = job.optimizer, -(-job.steps // factor)
    input_rate = optimizer.input_learning_rate or optimizer.learning_rate
    rate = _scale_rate(optimizer.learning_rate, factor, _RATE_EXPONENT)
    input_rate = _scale_rate(input_rate, factor, _INPUT_RATE_EXPONENT)
    embedding_rate = optimizer.embedding_learning_rate
    optimizer = replace(
        optimizer,
        learning_rate=rate,
        embedding_learning_rate=embedding_rate
        and _scale_rate(embedding_rate, factor, _RATE_EXPONENT),
        input_learning_rate=UNSET if input_rate == rate else input_rate,
        weight_decay=_multiply_by_power(optimizer.weight_decay, factor, _DECAY_EXPONENT),
        warmup_steps=max(-(-optimizer.warmup_steps // factor), steps // _WARMUP_DIVISOR),
    )
    batch_size = factor * job.global_batch_size
    return replace(job, steps=steps, global_batch_size=batch_size, optimizer=optimizer)


def list_scaled_keys(job: Job, worker_count: int) -> dict[str, int | float]:
    """Return the job file's keys for worker_count, also those whose defaults follow the batch."""
    scaled = scale_job(job, worker_count)
    optimizer = scaled.optimizer
    rates = {
        "learning_rate": optimizer.learning_rate,
        "input_learning_rate": optimizer.input_learning_rate,
        "embedding_learning_rate": optimizer.embedding_learning_rate,
    }
    return {
        "steps": scaled.steps,
        "global_batch_size": scaled.global_batch_size,
        "data.block_size": scaled.block_size,
        **{f"optimizer.{name}": float(rate) for name, rate in rates.items() if rate},
        "optimizer.weight_decay": float(optimizer.weight_decay),
        "optimizer.warmup_steps": optimizer.warmup_steps,
    }


def _scale_rate(rate: Decimal, factor: int, exponent: Decimal) -> Decimal:
    return max(rate, min(_multiply_by_power(rate, factor, exponent), _MAX_RATE))


def _multiply_by_power(value: Decimal, factor: int, exponent: Decimal) -> Decimal:
    """Return three digits of the product. The decimal module gives the same on every machine."""
    product = build_context(3).multiply(value, build_context().power(factor, exponent))
    return round(product, MAX_DECIMAL_PLACES).normalize()
