"""Writing the job file of `exactring init`."""

import json
import math
import os
import tempfile
from collections.abc import Callable, Sequence
from decimal import Decimal
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec
import numpy as np

from exactring.datasets.bitmaps import open_bitmaps
from exactring.datasets.bundle_files import check_outside_bundles
from exactring.datasets.manifest import read_data_summary, read_manifest
from exactring.datasets.source import open_source
from exactring.datasets.target_summary import describe_targets
from exactring.errors import InputError, OverflowRefusal
from exactring.ingest.options import normalize_name
from exactring.job.arrays import Batch
from exactring.job.column_selection import list_selected_names
from exactring.job.constraints import describe_constraints, resolve_constraints
from exactring.job.hashes import hash_job
from exactring.job.job_file import describe_job_file
from exactring.job.layout import Layout
from exactring.job.spec import DEFAULT_OBJECTIVE, Constraint, Direction, Job, JobPaths
from exactring.job.targets import list_target_counts
from exactring.numerics.sampling.excluded_records import collect_excluded_records
from exactring.object_store import S3Path, is_directory
from exactring.saved_state.outputs import check_own_file, write_output_file
from exactring.tuning.large_batch import choose_batch_factor, scale_job
from exactring.tuning.settings import (
    FOLD_COUNT,
    LARGE_RECORD_COUNT,
    MAX_UNSELECTED_COLUMN_COUNT,
    Settings,
    build_job,
    choose_settings,
)

if TYPE_CHECKING:
    from exactring.tuning.trials import CrossValidation, Score

DEFAULT_TRIAL_COUNT = 20
WIDE_TRIAL_COUNT = 30  # with the trials that select columns

# A large dataset gets trials only with more columns than this. With 43, other settings gained
# at most 0.001 AUC (journal/init.md); with 400, about 0.003 (journal/column-selection.md).
_MAX_UNTUNED_COLUMN_COUNT = 100
_MAX_CONFIRMATION_COUNT = 4
_MAX_TRIAL_BYTES = 1 << 30  # of records; each running fold holds a copy
_MIN_CLASS_COUNT = 2 * FOLD_COUNT  # with fewer records of a class, trials would compare noise


class InitResult(msgspec.Struct, frozen=True, kw_only=True):
    job_hash: str
    steps: int
    global_batch_size: int
    parameter_count: int
    trial_count: int
    validation_log_loss: float | None  # these two are of the chosen trial; None without trials
    validation_auc: float | None


def write_job_file(
    dataset: Path,
    output_path: Path,
    trial_count: int | None = None,
    report_trial: Callable[[int, "Score"], None] | None = None,
    target_worker_count: int = 1,
    increasing: Sequence[str] = (),
    decreasing: Sequence[str] = (),
    monotonic_targets: Sequence[str] = (),
) -> InitResult:
    """Create the job file output_path for dataset. Equal datasets give equal settings.

    trial_count bounds the settings that are cross-validated; None chooses it by the dataset's size.
    report_trial receives each trial's number and score. The batch suits target_worker_count.
    increasing and decreasing name the columns of model.monotonic, which every trial has too.
    """
    check_output_path(output_path, dataset, "dataset")
    data = read_data_summary(dataset)
    constraints = read_constraints(dataset, increasing, decreasing)
    settings = choose_settings(data)._replace(
        monotonic=constraints, monotonic_targets=normalize_targets(monotonic_targets)
    )
    job = build_job(settings, data)
    scores: dict[Settings, Score] = {}

    choose_batch_factor(job, target_worker_count)  # refuses a bad count before the trials

    def record_trial(tried: Settings, score: "Score") -> None:
        scores[tried] = score
        if report_trial is not None:
            report_trial(len(scores), score)

    if trial_count := _choose_trial_count(job, trial_count):
        from exactring.tuning.search import LocalSearch  # loads the kernels of training
        from exactring.tuning.trials import CrossValidation

        validation = CrossValidation(data, _read_included_records(job, dataset))
        search = LocalSearch(validation, trial_count, record_trial)
        settings = search.find_settings(settings, data)
        if scores and not any(math.isfinite(item.log_loss) for item in scores.values()):
            raise OverflowRefusal(
                f"each of the {len(scores)} trials on {dataset} overflowed, so no job was written; "
                "check the sample weights, or pass --trials 0 and lower the learning rates"
            )
        if scores:
            settings, job = _confirm_settings(settings, scores, validation, dataset)
    job, score = scale_job(job, target_worker_count), scores.get(settings)
    score = score if score and math.isfinite(score.log_loss) else None
    # As `train` loads it, with the counts that depend on the excluded records.
    job_hash = hash_job(load_job_text(_format_job(job, settings, str(dataset.resolve()), "")))
    with write_output_file(output_path, is_exclusive=True) as file:
        file.write(
            _format_job(
                job,
                settings,
                format_relative_path(dataset, output_path),
                format_target_comments(dataset),
            ).encode()
        )
    return InitResult(
        job_hash=job_hash,
        steps=job.steps,
        global_batch_size=job.global_batch_size,
        parameter_count=Layout(job).parameter_count,
        trial_count=len(scores),
        validation_log_loss=score.log_loss if score else None,
        validation_auc=score.auc if score else None,
    )


def load_job_text(text: str) -> Job:
    """Raise InputError for a job file that `train` would refuse. Its paths must be absolute."""
    from exactring.audit.run_settings import load_job_or_bundle

    with tempfile.TemporaryDirectory(prefix="exactring-") as name:
        (draft_path := Path(name) / "job.toml").write_text(text, "utf-8")
        return load_job_or_bundle(draft_path)[0]


def _count_record_bytes(job: Job) -> int:
    data = job.data
    feature_bytes = data.numeric_column_count + 4 * len(data.categorical_names)
    return data.included_count * (feature_bytes + 4 + (2 * len(data.targets or ()) or 1))


def _confirm_settings(
    best: Settings, scores: dict[Settings, "Score"], validation: "CrossValidation", dataset: Path
) -> tuple[Settings, Job]:
    """Return best and its job, or the next best trial if that job learns less than its folds."""
    data, names = (
        read_data_summary(dataset),
        read_manifest(dataset).preprocessing.list_feature_names(),
    )

    def build_candidate(settings: Settings) -> tuple[Settings, Job]:
        columns = {names[index]: index for index in validation.choose_columns(settings).tolist()}
        return settings, build_job(settings, data, columns)

    ranking = sorted(scores, key=lambda settings: (settings != best, scores[settings].error))
    for settings, job in map(build_candidate, ranking[:_MAX_CONFIRMATION_COUNT]):
        source, bitmaps = open_source(job, dataset), open_bitmaps(job, JobPaths(dataset))
        if validation.reaches_score(job, source, bitmaps, scores[settings]):
            return settings, job
    return build_candidate(next(iter(scores)))  # the first trial


def read_constraints(
    dataset: Path, increasing: Sequence[str], decreasing: Sequence[str]
) -> tuple[Constraint, ...]:
    """Return the constraints on the columns of dataset that the options name."""
    options: dict[Direction, Sequence[str]] = {"increasing": increasing, "decreasing": decreasing}
    for direction, names in options.items():
        if isinstance(names, str):
            raise InputError(f"{direction} = {names!r} must not be a single string")
    directions = [(normalize_name(name), item) for item, names in options.items() for name in names]
    if not directions:
        return ()
    return resolve_constraints(
        directions, read_manifest(dataset).preprocessing.index_numeric_columns()
    )


def normalize_targets(names: Sequence[str]) -> tuple[str, ...]:
    if isinstance(names, str):
        raise InputError(f"monotonic_targets = {names!r} must not be a single string")
    return tuple(map(normalize_name, names))


def format_target_comments(dataset: Path) -> str:
    return "".join(f"# {x.format_line()}\n" for x in describe_targets(read_manifest(dataset)))


def format_toml_value(value: object) -> str:
    if isinstance(value, dict):
        pairs = (" = ".join(map(format_toml_value, pair)) for pair in value.items())
        return f"{{{', '.join(pairs)}}}"
    if isinstance(value, list | tuple):
        return f"[{', '.join(map(format_toml_value, value))}]"
    if isinstance(value, Decimal):
        return f"{value:f}"
    return json.dumps(value, ensure_ascii=False).replace("\x7f", "\\u007f")


def check_output_path(output_path: Path, input_directory: Path, input_kind: str) -> None:
    if is_directory(output_path):
        raise InputError(f"--output {output_path} exists and is a directory")
    check_own_file(output_path, rb"\A# Written by `exactring init")  # before any trial
    if output_path.resolve().is_relative_to(input_directory.resolve()):
        raise InputError(f"--output {output_path} is inside the {input_kind} {input_directory}")
    check_outside_bundles(output_path.resolve().parent, f"--output {output_path}")


def _choose_trial_count(job: Job, requested_count: int | None) -> int:
    data = job.data
    count = data.included_count
    byte_count = _count_record_bytes(job)
    if requested_count is not None and requested_count < 0:
        raise InputError(f"--trials {requested_count} must be at least 0")
    if requested_count and byte_count > _MAX_TRIAL_BYTES:
        raise InputError(
            f"--trials {requested_count} needs the dataset in memory, but its {byte_count} bytes "
            f"exceed the limit {_MAX_TRIAL_BYTES}; use --trials 0"
        )
    if requested_count is not None:
        return requested_count
    has_both_classes = any(
        min(item.positive_count, item.record_count - item.positive_count) >= _MIN_CLASS_COUNT
        for item in list_target_counts(job)
    )
    needs_trials = count < LARGE_RECORD_COUNT or data.column_count > _MAX_UNTUNED_COLUMN_COUNT
    if not needs_trials or not has_both_classes or byte_count > _MAX_TRIAL_BYTES:
        return 0
    is_wide = data.column_count > MAX_UNSELECTED_COLUMN_COUNT
    return WIDE_TRIAL_COUNT if is_wide else DEFAULT_TRIAL_COUNT


def _read_included_records(job: Job, dataset: Path) -> Batch:
    excluded = collect_excluded_records(job, open_bitmaps(job, JobPaths(dataset)))
    indices = excluded.find_included(np.arange(excluded.included_count))
    return open_source(job, dataset).read_batch(indices)


def format_relative_path(directory: Path, output_path: Path) -> str:
    """Return directory relative to the job file if both are local, and else absolute."""
    name = str(directory.resolve())
    if not isinstance(directory, S3Path) and not isinstance(output_path, S3Path):
        name = os.path.relpath(name, output_path.resolve().parent)
    return name


def _format_job(job: Job, settings: Settings, dataset: str, comments: str) -> str:
    model, optimizer_keys = job.model, describe_job_file(job)["optimizer"]
    optimizer_lines = "".join(
        f"{name} = {format_toml_value(optimizer_keys[name])}\n"
        for name in sorted(optimizer_keys, key=lambda name: not name.endswith("learning_rate"))
    )
    epoch_count = job.steps * job.global_batch_size / job.data.included_count
    return f"""\
# Written by `exactring init` for {job.data.included_count:,} records: {epoch_count:.1f} epochs.
{comments}numerics_version = {job.numerics_version}
seed = {job.seed}
steps = {job.steps}
global_batch_size = {job.global_batch_size}

[data]
path = {json.dumps(dataset, ensure_ascii=False)}
block_size = {job.block_size}

[model]
hidden_sizes = {list(model.hidden_sizes)}
embedding_size = {settings.embedding_size}
level_table_width = {model.level_table_width}
residual = {json.dumps(model.residual)}
dropout = {model.dropout:f}
column_dropout = {model.column_dropout:f}
monotonic = {format_toml_value(describe_constraints(settings.monotonic))}
monotonic_targets = {format_toml_value(model.monotonic_targets or ())}
columns = {format_toml_value(list_selected_names(job))}
objective = {json.dumps(model.objective or DEFAULT_OBJECTIVE)}

[optimizer]
{optimizer_lines}"""
