"""The job file of `init --warm-start`: a bundle's settings, for a later dataset."""

import math
from collections.abc import Iterator, Sequence
from decimal import Decimal
from fractions import Fraction
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from exactring.audit.warm_start import can_warm_start
from exactring.datasets.manifest import read_data_summary
from exactring.errors import InputError
from exactring.job.constraints import describe_constraints, list_default_targets
from exactring.job.default_rates import MIN_LEARNING_RATE
from exactring.job.hashes import hash_job
from exactring.job.job_file import (
    MAX_DECIMAL_PLACES,
    MAX_STEPS,
    describe_job_file,
)
from exactring.job.layout import Layout
from exactring.job.spec import Job
from exactring.saved_state.bundle import Bundle
from exactring.saved_state.outputs import write_output_file
from exactring.tuning.job_writer import (
    InitResult,
    check_output_path,
    format_relative_path,
    format_target_comments,
    format_toml_value,
    load_job_text,
    normalize_targets,
    read_constraints,
)
from exactring.tuning.large_batch import scale_job
from exactring.tuning.settings import choose_headroom_bits
from exactring.tuning.upgrade import upgrade_job

_RATE_DIVISOR = 4


def write_next_job_file(
    dataset: Path,
    bundle_directory: Path,
    output_path: Path,
    trial_count: int | None = None,
    target_worker_count: int = 1,
    increasing: Sequence[str] = (),
    decreasing: Sequence[str] = (),
    monotonic_targets: Sequence[str] = (),
) -> InitResult:
    """Create the job file output_path, which continues the bundle's model on dataset."""
    if trial_count:
        raise InputError(
            f"--trials {trial_count} cannot go with --warm-start: the bundle's model may have "
            "trained on the validation records"
        )
    check_output_path(output_path, dataset, "dataset")
    check_output_path(output_path, bundle_directory, "bundle")
    parent = Bundle(bundle_directory).job
    data = read_data_summary(dataset)
    table = _choose_table(parent, data.included_count, target_worker_count)
    names = {item.event or item.name for item in data.targets or ()}
    kept = [name for name in table["model"].pop("monotonic_targets", ()) if name in names]
    if parent.model.monotonic and (parent.model.monotonic_targets or ()) == list_default_targets(
        parent.data
    ):
        kept = list(list_default_targets(data))  # also the targets that this dataset adds
    if headroom_bits := max(choose_headroom_bits(data), parent.optimizer.headroom_bits or 0):
        table["optimizer"]["headroom_bits"] = headroom_bits
    if targets := normalize_targets(monotonic_targets) or kept:
        table["model"]["monotonic_targets"] = targets
    if constraints := read_constraints(dataset, increasing, decreasing):
        table["model"]["monotonic"] = describe_constraints(constraints)  # must be the bundle's
    table["data"]["path"] = str(dataset.resolve())
    table["model"]["warm_start"] = str(bundle_directory.resolve())
    job = load_job_text("".join(_format_table(table)))
    table["data"]["path"] = format_relative_path(dataset, output_path)
    table["model"]["warm_start"] = format_relative_path(bundle_directory, output_path)
    count = job.data.included_count
    header = (
        f"# Written by `exactring init --warm-start` for {count:,} records: "
        f"{job.steps * job.global_batch_size / count:.1f} epochs.\n"
    )
    with write_output_file(output_path, is_exclusive=True) as file:
        file.write(
            "".join([header, format_target_comments(dataset), *_format_table(table)]).encode()
        )
    return InitResult(
        job_hash=hash_job(job),
        steps=job.steps,
        global_batch_size=job.global_batch_size,
        parameter_count=Layout(job).parameter_count,
        trial_count=0,
        validation_log_loss=None,
        validation_auc=None,
    )


def _choose_table(parent: Job, record_count: int, worker_count: int) -> dict[str, Any]:
    """Keep the parent's settings and epochs, at lower rates (journal/weekly.md)."""
    steps = math.ceil(
        parent.steps * Fraction(record_count, parent.get_training_counts().record_count)
    )
    job = scale_job(replace(parent, steps=min(steps, MAX_STEPS)), worker_count)
    table = describe_job_file(upgrade_job(job) if can_warm_start(job.numerics_version, 3) else job)
    del table["data"]["synthetic"]
    # The rates of a parent with a warm start are already divided, unless Muon's have replaced them.
    has_new_rates = job.optimizer.algorithm == "muon" != parent.optimizer.algorithm
    is_divided = parent.model.warm_start_hash is not None and not has_new_rates
    return _divide_rates(table, 1 if is_divided else _RATE_DIVISOR)


def _divide_rates(table: dict[str, Any], divisor: int) -> dict[str, Any]:
    if divisor == 1:
        return table
    optimizer = dict(table["optimizer"])
    for name in [name for name in optimizer if name.endswith("learning_rate")]:
        rate = round(optimizer[name] / Decimal(divisor), MAX_DECIMAL_PLACES).normalize()
        optimizer[name] = max(rate, Decimal(MIN_LEARNING_RATE))
    return table | {"optimizer": optimizer}


def _format_table(table: dict[str, Any]) -> Iterator[str]:
    """Yield the lines of a TOML file in which each dict of table is a section."""
    for name, value in sorted(table.items(), key=lambda item: isinstance(item[1], dict)):
        if isinstance(value, dict):
            yield f"\n[{name}]\n"
            yield from (f"{key} = {format_toml_value(item)}\n" for key, item in value.items())
        else:
            yield f"{name} = {format_toml_value(value)}\n"
