"""The Python API. docs/reference/python-api.md has examples.

Every function may be called from any thread and without a main guard. Failures raise the
subclasses of exactring.errors.ExactringError.
"""

import dataclasses
import decimal
import os
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, nullcontext
from functools import partial
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

import exactring.system.background  # noqa: F401 - must precede each import of ThreadPoolExecutor
from exactring.system.imports import pause_garbage_collection

with pause_garbage_collection():
    from exactring.audit.export import export_bundle
    from exactring.audit.replay import replay_bundle
    from exactring.audit.run_settings import load_run_settings
    from exactring.audit.verify import Verification
    from exactring.cluster.launch.launcher import run_local_cluster
    from exactring.cluster.launch.local_cluster import LocalClusterSettings
    from exactring.cluster.settings import RunOptions
    from exactring.cluster.status import Status, check_final_status
    from exactring.compat.dispatch import prepare_dataset
    from exactring.errors import InputError, MismatchError
    from exactring.ingest.options import ColumnFilter, Dialect, PrepareOptions, convert_to_builtin
    from exactring.ingest.result import PrepareResult
    from exactring.ingest.sources.listing import Inputs, select_snapshot
    from exactring.object_store import parse_path
    from exactring.replay.result import ReplayResult
    from exactring.saved_state.sources import Step, open_saved_run
    from exactring.scoring import prediction_files
    from exactring.scoring.against import AgainstColumns
    from exactring.scoring.loaded_model import ModelPackage, open_model
    from exactring.scoring.metrics import Metrics
    from exactring.scoring.prediction import Model, evaluate_model, predict_probabilities
    from exactring.scoring.requirements import (
        assign_targets,
        check_requirements,
        parse_requirements,
    )
    from exactring.scoring.validation import enable_validation
    from exactring.system.decimal_contexts import build_context
    from exactring.tuning.job_writer import InitResult, write_job_file
    from exactring.tuning.next_job import write_next_job_file

__all__ = [
    "Dialect",
    "InitResult",
    "Metrics",
    "Model",
    "PrepareOptions",
    "PrepareResult",
    "ReplayResult",
    "RunOptions",
    "Status",
    "Verification",
    "evaluate",
    "export",
    "init",
    "load_model",
    "predict",
    "prepare",
    "replay",
    "train",
    "write_predictions",
]

PathName = str | os.PathLike[str]


@contextmanager
def _use_default_decimal_context() -> Iterator[None]:
    """Keep the caller's precision, rounding and traps from changing a job or its hash."""
    with decimal.localcontext(build_context()):
        yield


@_use_default_decimal_context()
def prepare(
    inputs: Inputs,
    output_directory: PathName,
    *,
    label: str | Sequence[str] | PrepareOptions,
    dialect: Dialect | None = None,
    snapshot: int | str | None = None,
    workers: int | None = None,
    scheduler: str | None = None,
) -> PrepareResult:
    """Encode inputs as a dataset. label names one or more label columns, or has all the options.

    inputs is a path, an Arrow table or a data frame, or a sequence of those. snapshot is the
    version of the Delta Lake table or the snapshot ID of the Iceberg table among them. scheduler
    is the address of a Dask cluster, which then runs the tasks.
    """
    options = label if isinstance(label, PrepareOptions) else PrepareOptions(label=label)
    return prepare_dataset(
        select_snapshot(inputs, snapshot),
        output_directory,
        options,
        dialect,
        convert_to_builtin(workers),
        scheduler=scheduler,
    )


@_use_default_decimal_context()
def init(
    dataset: PathName,
    output_path: PathName,
    *,
    trials: int | None = None,
    warm_start: PathName | None = None,
    target_workers: int = 1,
    increasing: Sequence[str] = (),
    decreasing: Sequence[str] = (),
    monotonic_targets: Sequence[str] = (),
) -> InitResult:
    """Create the job file output_path, with every setting chosen for dataset.

    trials is the most settings to try; None means 20 to 30, or 0 for a large, narrow dataset.
    warm_start is a bundle, whose model and settings the job continues without trials.
    target_workers chooses the batch and the rates that reach equal quality soonest on that many.
    increasing and decreasing name the numeric columns in which the probability is monotonic.
    monotonic_targets names the labels and the event whose probability that is.
    """
    trials, target_workers = convert_to_builtin(trials), convert_to_builtin(target_workers)
    increasing, decreasing, monotonic_targets = map(
        convert_to_builtin, (increasing, decreasing, monotonic_targets)
    )
    settings = target_workers, increasing, decreasing, monotonic_targets
    if warm_start is not None:
        paths = parse_path(dataset), parse_path(warm_start), parse_path(output_path)
        return write_next_job_file(*paths, trials, *settings)
    return write_job_file(parse_path(dataset), parse_path(output_path), trials, None, *settings)


@_use_default_decimal_context()
def train(
    job: PathName,
    run_directory: PathName,
    *,
    workers: int = 1,
    threads: int | None = None,
    machines: int | None = None,
    options: RunOptions | None = None,
    validate: PathName | Sequence[PathName] = (),
    dataset: PathName | None = None,
    credentials: PathName | None = None,
    on_status: Callable[[Status], None] | None = None,
) -> Status:
    """Train or resume the job file or bundle job on this host, and return the final status.

    validate names the files or tables on which up to 16 steps are evaluated, for step="best".
    on_status is called a few times a second. An exception from it, or KeyboardInterrupt, ends the
    cluster; calling train again resumes from the saved step.
    """
    directory, options = parse_path(run_directory), options or RunOptions()
    values = {name: convert_to_builtin(value) for name, value in vars(options).items()}
    options = dataclasses.replace(RunOptions(**values), backup_path=_to_path(options.backup_path))
    run = load_run_settings(parse_path(job), options, directory, dataset=_to_path(dataset))
    if paths := _to_paths(validate, "validate"):
        run = enable_validation(run, directory, paths)
    settings = LocalClusterSettings(
        run=run,
        run_directory=directory,
        worker_count=convert_to_builtin(workers),
        thread_count=convert_to_builtin(threads),
        machine_count=convert_to_builtin(machines),
        credentials=_to_path(credentials),
    )
    status = run_local_cluster(settings, on_status)
    check_final_status(status)
    return status


@_use_default_decimal_context()
def export(
    run: PathName,
    output_directory: PathName,
    *,
    credentials: PathName | None = None,
    signing_key: PathName | None = None,
    step: Step = None,
) -> Verification:
    """Write the audit bundle of the saved step. run is a directory or coordinator URLs."""
    return export_bundle(
        os.fspath(run),
        parse_path(output_directory),
        _to_path(credentials),
        _to_path(signing_key),
        convert_to_builtin(step),
    )


@_use_default_decimal_context()
def replay(
    bundle: PathName,
    run_directory: PathName,
    *,
    workers: int = 1,
    threads: int | None = None,
    from_step: int = 0,
    until_step: int | None = None,
    parallel_intervals: int | None = None,
    recompute_fraction: float | None = None,
    dataset: PathName | None = None,
    credentials: PathName | None = None,
    signing_key: PathName | None = None,
    on_status: Callable[[Status], None] | None = None,
) -> ReplayResult:
    """Recompute the bundle's steps. Raises MismatchError at the first one that differs."""
    result = replay_bundle(
        parse_path(bundle),
        parse_path(run_directory),
        dataset=_to_path(dataset),
        from_step=convert_to_builtin(from_step),
        until_step=convert_to_builtin(until_step),
        parallel_interval_count=convert_to_builtin(parallel_intervals),
        recompute_fraction=convert_to_builtin(recompute_fraction),
        worker_count=convert_to_builtin(workers),
        thread_count=convert_to_builtin(threads),
        credentials=_to_path(credentials),
        signing_key_path=_to_path(signing_key),
        run_cluster=partial(run_local_cluster, on_status=on_status),
    )
    if result.verdict == "mismatch":
        raise MismatchError(result.message)
    return result


@_use_default_decimal_context()
def load_model(
    run: PathName,
    *,
    step: Step = None,
    threads: int | None = None,
    credentials: PathName | None = None,
) -> Model:
    """Load the model of a run or bundle, to call its predict many times.

    step is that of a retained checkpoint, or "best" for the best validated one; by default the
    saved step. threads defaults to all cores.
    """
    step, threads = convert_to_builtin(step), convert_to_builtin(threads)
    return Model(open_saved_run(os.fspath(run), _to_path(credentials), step), threads)


@_use_default_decimal_context()
def evaluate(
    run: PathName,
    inputs: Inputs,
    *,
    dialect: Dialect | None = None,
    snapshot: int | str | None = None,
    allow_unknown: Sequence[str] = (),
    missing_values: Sequence[str] = (),
    credentials: PathName | None = None,
    weighted: bool = False,
    by: str | Sequence[str] | None = None,
    step: Step = None,
    against: PathName | None = None,
    against_column: AgainstColumns = None,
    excluded_filters: Sequence[ColumnFilter] = (),
    excluded_rows: Sequence[tuple[int, int]] = (),
    require: str | Sequence[str] = (),
    scheduler: str | None = None,
) -> Metrics:
    """Return the saved model's metrics on labelled rows. run may also be a bundle.

    against is another run or bundle, whose model is compared with this one on the same rows.
    Raises MismatchError if a condition of require, such as "auc>=0.8", fails.
    """
    requirements = parse_requirements(require, against is not None or against_column is not None)
    with (
        _open_model(run, step, credentials, scheduler) as model,
        nullcontext()
        if against is None
        else _open_model(against, None, credentials, scheduler) as other,
    ):
        requirements = assign_targets(requirements, model, other, against_column)
        metrics = evaluate_model(
            model,
            select_snapshot(inputs, snapshot),
            dialect=dialect,
            allow_unknown=allow_unknown,
            missing_values=missing_values,
            weighted=weighted,
            by=by,
            against=other,
            against_column=against_column,
            excluded_filters=excluded_filters,
            excluded_rows=excluded_rows,
            scheduler=scheduler,
        ).metrics
    check_requirements(requirements, metrics)
    return metrics


@_use_default_decimal_context()
def predict(
    run: PathName,
    inputs: Inputs,
    *,
    dialect: Dialect | None = None,
    snapshot: int | str | None = None,
    allow_unknown: Sequence[str] = (),
    missing_values: Sequence[str] = (),
    credentials: PathName | None = None,
    step: Step = None,
    scheduler: str | None = None,
) -> NDArray[np.float64]:
    """Return the result of Model.predict for inputs. run may also be a bundle."""
    with _open_model(run, step, credentials, scheduler) as model:
        return predict_probabilities(
            model,
            select_snapshot(inputs, snapshot),
            scheduler,
            dialect=dialect,
            allow_unknown=allow_unknown,
            missing_values=missing_values,
        )


@_use_default_decimal_context()
def write_predictions(
    run: PathName,
    inputs: PathName | Sequence[PathName],
    output: PathName,
    *,
    keys: Sequence[str] = (),
    reasons: int = 0,
    dialect: Dialect | None = None,
    snapshot: int | str | None = None,
    allow_unknown: Sequence[str] = (),
    missing_values: Sequence[str] = (),
    credentials: PathName | None = None,
    step: Step = None,
    scheduler: str | None = None,
) -> prediction_files.Prediction:
    """Write the file of `exactring predict`. Unlike predict, it keeps no scores in memory."""
    paths = _to_paths(inputs, "inputs", "; for rows in memory, call predict")
    if isinstance(keys, str) or reasons < 0:
        raise InputError(f"keys = {keys!r} must be a list, and reasons = {reasons} at least 0")
    with _open_model(run, step, credentials, scheduler) as model:
        return prediction_files.write_predictions(
            model,
            paths,
            parse_path(output),
            key_names=convert_to_builtin(keys),
            reason_count=convert_to_builtin(reasons),
            dialect=dialect,
            snapshot=snapshot,
            allow_unknown=allow_unknown,
            missing_values=missing_values,
            scheduler=scheduler,
        )


def _open_model(
    run: PathName, step: Step, credentials: PathName | None, scheduler: str | None
) -> ModelPackage:
    name = str(run) if isinstance(run, Path) else os.fspath(run)
    return open_model(name, _to_path(credentials), convert_to_builtin(step), None, scheduler)


def _to_paths(value: PathName | Sequence[PathName], name: str, advice: str = "") -> list[Path]:
    names = [value] if isinstance(value, str | os.PathLike) else value
    if not isinstance(names, Sequence) or not all(isinstance(x, str | os.PathLike) for x in names):
        raise InputError(f"{name} must be paths{advice}")
    return list(map(parse_path, names))


def _to_path(name: PathName | None) -> Path | None:
    return None if name is None else parse_path(name)
