"""The batch and the rates with which a job reaches the same quality soonest on many workers.

A step between machines takes about 0.1 s however small it is, so many workers pay off only with
fewer and larger steps. journal/large-batch.md and journal/muon.md have the trials.
"""

from decimal import Decimal
from typing import Any

from msgspec.structs import replace

from exactring.cluster.launch.local_cluster import MAX_WORKER_COUNT
from exactring.cluster.run_checks import check_range
from exactring.cluster.sizing import RING_STEP_FLOOR_S, estimate_step_ns
from exactring.errors import InputError
from exactring.job.job_file import MAX_DECIMAL_PLACES, describe_job_file
from exactring.job.numerics import get_numerics
from exactring.job.revision import flatten_settings
from exactring.job.spec import Job
from exactring.system.decimal_contexts import build_context
from exactring.tuning.upgrade import upgrade_job

MAX_BATCH_SIZE = 2_097_152
MIN_STEP_COUNT = 1250
MAX_BATCH_FACTOR = 32

_MAX_ONE_MACHINE_WORKER_COUNT = 8  # their steps have no such floor
_MIN_SPEEDUP = 1.2  # less is not worth another job
# A rate grows by the batch factor to this power.
_RATE_EXPONENT, _EMBEDDING_RATE_EXPONENT = Decimal("0.5"), Decimal("0.25")
_DENSE_RATE_NAMES = [f"{prefix}learning_rate" for prefix in ("", "input_", "hidden_", "level_")]
_MAX_RATE = Decimal("0.0625")  # a job with a higher one keeps it
_WARMUP_DIVISOR = 10
_BLOCKS_PER_STEP = 8192  # each is a random read from another machine (journal/whole-week.md)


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
    """Return the job with as many samples, in the steps that suit worker_count workers.

    Larger steps come with version 3 and Muon, whose cost is small beside a step between machines.
    """
    if (factor := choose_batch_factor(job, worker_count)) == 1:
        return job
    if not get_numerics(job.numerics_version).optimizer.has_tensor_rates:
        raise InputError(
            f"--target-workers {worker_count} needs numerics_version = 2 or 3: it writes "
            "version 3, which does not have the model of version 1"
        )
    optimizer, steps = job.optimizer, -(-job.steps // factor)
    keys: dict[str, Any] = dict.fromkeys([*_DENSE_RATE_NAMES, "beta1"])  # AdamW's do not transfer
    if optimizer.algorithm == "muon":
        keys = {
            name: _scale_rate(getattr(optimizer, name), factor, _RATE_EXPONENT)
            for name in _DENSE_RATE_NAMES
        }
    if pilot := describe_job_file(job)["optimizer"].get("pilot"):
        rate = _scale_rate(pilot["learning_rate"], factor, _RATE_EXPONENT)
        keys["pilot"] = pilot | {"learning_rate": rate}
    assert optimizer.embedding_learning_rate
    batch_size = factor * job.global_batch_size
    block_size = max(job.block_size, batch_size // _BLOCKS_PER_STEP)
    return upgrade_job(
        replace(job, steps=steps, global_batch_size=batch_size, block_size=block_size),
        algorithm="muon",
        embedding_learning_rate=_scale_rate(
            optimizer.embedding_learning_rate, factor, _EMBEDDING_RATE_EXPONENT
        ),
        warmup_steps=max(-(-optimizer.warmup_steps // factor), steps // _WARMUP_DIVISOR),
        **keys,
    )


def list_scaled_keys(job: Job, worker_count: int) -> dict[str, object]:
    """Return the job file's keys for worker_count, also those whose defaults follow the batch."""
    keys = flatten_settings(describe_job_file(scale_job(job, worker_count)))
    prefixes = "numerics_version", "steps", "global_batch_size", "data.block_size", "optimizer."
    return {
        name: float(value) if isinstance(value, Decimal) else value
        for name, value in keys.items()
        if name.startswith(prefixes)
    }


def _scale_rate(rate: Decimal, factor: int, exponent: Decimal) -> Decimal:
    return max(rate, min(_multiply_by_power(rate, factor, exponent), _MAX_RATE))


def _multiply_by_power(value: Decimal, factor: int, exponent: Decimal) -> Decimal:
    """Return three digits of the product. The decimal module gives the same on every machine."""
    product = build_context(3).multiply(value, build_context().power(factor, exponent))
    return round(product, MAX_DECIMAL_PLACES).normalize()
