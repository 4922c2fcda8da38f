"""Moving a job to numerics version 3, with forward sampling only where it pays."""

from decimal import Decimal
from typing import Any

import msgspec
from msgspec.structs import replace

from exactring.job.job_file import JobFile, describe_job_file, resolve_job
from exactring.job.spec import Job
from exactring.numerics.pilot.cost import is_forward_sampling_faster


def upgrade_job(job: Job, **optimizer_keys: Any) -> Job:
    """Return job in version 3, with optimizer_keys replaced. None selects a key's default."""
    optimizer = job.optimizer
    if optimizer.algorithm:
        return _replace_keys(job, optimizer_keys)
    input_rate = optimizer.input_learning_rate or optimizer.learning_rate
    version_2_keys = {"algorithm": "adamw", "level_learning_rate": min(2 * input_rate, Decimal(1))}
    version_2_keys |= {
        "input_learning_rate": input_rate,
        "hidden_learning_rate": optimizer.learning_rate,
    }
    return choose_sampling(_replace_keys(job, version_2_keys | optimizer_keys))


def choose_sampling(job: Job) -> Job:
    """Return job, which has forward sampling, with it only if it saves enough arithmetic."""
    if job.optimizer.backward_sampling and is_forward_sampling_faster(job):
        return job
    return _replace_keys(job, {"forward_sampling": False, "pilot": None})


def _replace_keys(job: Job, optimizer_keys: dict[str, Any]) -> Job:
    table: dict[str, Any] = describe_job_file(job) | {"numerics_version": 3}
    table["optimizer"] |= optimizer_keys
    table["model"] = {"hidden_sizes": job.model.hidden_sizes}  # no other key affects a default
    job_file = msgspec.convert(table, JobFile)
    optimizer = resolve_job(job_file, job.data, (), training_counts=job.training_counts).optimizer
    return replace(job, numerics_version=3, optimizer=optimizer)
