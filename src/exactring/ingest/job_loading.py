"""From a job file to a job, with everything that the file only refers to resolved."""

from collections.abc import Callable
from datetime import date
from decimal import Decimal
from pathlib import Path

from msgspec.structs import replace

from exactring.data.manifest import read_data_summary, read_manifest
from exactring.errors import InputError
from exactring.ingest.options import ColumnFilter, normalize_name
from exactring.job.job_file import (
    ExclusionSection,
    JobFile,
    parse_job_file,
    resolve_job,
    summarize_synthetic,
)
from exactring.job.spec import Exclusion, Job, JobPaths, WarmStart
from exactring.numerics.sampling.ranges import count_indices, merge_ranges


def load_job(
    job_path: Path, read_warm_start: Callable[[Path], WarmStart] | None = None
) -> tuple[Job, JobPaths]:
    """Read the job file. read_warm_start describes the bundle in a directory."""
    job_file, paths = parse_job_file(job_path)
    if paths.dataset is not None:
        data = read_data_summary(paths.dataset)
        default_version = read_manifest(paths.dataset).format_version
    else:
        assert job_file.data.synthetic is not None
        data, default_version = summarize_synthetic(job_file.data.synthetic), 1
    warm_start_hash = None
    if paths.warm_start is not None:
        if read_warm_start is None:
            raise ValueError(f"{job_path} sets model.warm_start: pass read_warm_start")
        warm_start = read_warm_start(paths.warm_start)
        warm_start_hash, default_version = warm_start.weights_hash, warm_start.numerics_version
    if job_file.numerics_version is None:
        job_file = replace(job_file, numerics_version=default_version)
    exclusions = [
        Exclusion(start=start, stop=stop, from_step=section.from_step, reason=section.reason)
        for section in job_file.data.exclusions
        for start, stop in _resolve_section(section, paths.dataset)
    ]
    job = resolve_job(_normalize_column_names(job_file), data, exclusions, warm_start_hash)
    _check_records_remain(job)
    return job, paths


def _resolve_section(section: ExclusionSection, dataset: Path | None) -> list[tuple[int, int]]:
    has_index = (section.start, section.stop) != (None, None)
    has_values = section.values is not None
    has_bounds = (section.minimum, section.maximum) != (None, None)
    if has_index + has_values + has_bounds == 1:
        if section.column is None and section.start is not None and section.stop is not None:
            return [(section.start, section.stop)]
        if section.column is not None and not has_index:
            return _resolve_column(section, dataset)
    raise InputError(
        "each of data.exclusions needs either start and stop, or column and values, "
        "or column and minimum and/or maximum"
    )


def _resolve_column(section: ExclusionSection, dataset: Path | None) -> list[tuple[int, int]]:
    assert section.column is not None
    if dataset is None:
        raise InputError(f"an exclusion names column {section.column!r}, but the data is synthetic")
    column_filter = ColumnFilter(
        column=section.column,
        values=None if section.values is None else [_format_value(item) for item in section.values],
        minimum=None if section.minimum is None else _format_value(section.minimum),
        maximum=None if section.maximum is None else _format_value(section.maximum),
    )
    # Imported here, so that only jobs with such an exclusion load PyArrow.
    from exactring.ingest.key_columns import find_matching_ranges

    ranges = find_matching_ranges(dataset, column_filter)
    return [(start, stop) for start, stop in ranges.tolist()]


def _format_value(value: object) -> str:
    if not isinstance(value, str | int | Decimal | date):
        raise InputError(f"exclusion value {value!r} is not a string, number or date")
    return str(value)


def _normalize_column_names(job_file: JobFile) -> JobFile:
    sizes = {normalize_name(name): size for name, size in job_file.model.embedding_sizes.items()}
    if len(sizes) < len(job_file.model.embedding_sizes):
        raise InputError("model.embedding_sizes names a column twice, ignoring case")
    return replace(job_file, model=replace(job_file.model, embedding_sizes=sizes))


def _check_records_remain(job: Job) -> None:
    ranges = [*job.data.excluded_ranges, *((item.start, item.stop) for item in job.exclusions)]
    if count_indices(merge_ranges(ranges)) == job.data.record_count:
        raise InputError(f"the exclusions cover all {job.data.record_count} records")
