"""Builders of synthetic jobs."""

import msgspec

from exactring.job.job_file import (
    DataSection,
    JobFile,
    ModelSection,
    OptimizerSection,
    resolve_job,
    summarize_synthetic,
)
from exactring.job.spec import SyntheticSpec


def build_job(
    *,
    numerics_version=1,
    seed=7,
    steps=20,
    global_batch_size=64,
    record_count=10_007,
    numeric_column_count=8,
    categorical_cardinalities=(50, 5000),
    hidden_sizes=(48, 33),
    block_size=None,
    exclusions=(),
    optimizer=None,
    **model_options,
):
    synthetic = SyntheticSpec(
        record_count=record_count,
        numeric_column_count=numeric_column_count,
        categorical_cardinalities=tuple(categorical_cardinalities),
    )
    job_file = JobFile(
        numerics_version=numerics_version,
        seed=seed,
        steps=steps,
        global_batch_size=global_batch_size,
        data=DataSection(synthetic=synthetic, block_size=block_size),
        model=ModelSection(hidden_sizes=tuple(hidden_sizes), **model_options),
        optimizer=msgspec.convert(msgspec.to_builtins(optimizer or {}), OptimizerSection),
    )
    return resolve_job(job_file, summarize_synthetic(synthetic), exclusions)
