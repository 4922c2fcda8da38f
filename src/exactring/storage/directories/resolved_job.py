"""What a job file resolved to at a coordinator's last start, for a restart in a store outage."""

from pathlib import Path

import msgspec

from exactring.cluster.settings import RunOptions, RunSettings
from exactring.job.hashes import hash_job, hash_job_settings
from exactring.job.spec import Job, JobPaths, RowMap
from exactring.object_store import parse_path
from exactring.storage.commit_record import EMPTY_HASH, Hash, hash_content
from exactring.storage.directories.preprocessing_files import (
    PREPROCESSING_DIRECTORY,
    copy_preprocessing_files,
    find_hashed_files,
    find_lineage,
)
from exactring.system.decoding import DECODE_ERRORS
from exactring.system.files import create_directory, write_durably

RESOLVED_JOB_KIND = "job"


class _ResolvedJob(msgspec.Struct, frozen=True):
    job: Job
    job_hash: str
    dataset: str | None
    warm_start: str | None
    row_maps: tuple[RowMap, ...]
    lineage_hash: Hash | None = None  # None if an earlier release stored it
    values_hash: Hash = EMPTY_HASH
    resumed_step: int | None = None  # of the backup that the job came from


def store_job_inputs(run: RunSettings, run_directory: Path) -> None:
    """Copy the dataset's small files, and then store the job that refers to them."""
    if run.is_restored:
        return
    copy_preprocessing_files(run, run_directory)
    paths = run.paths
    warm_start = str(paths.warm_start) if paths.warm_start else None
    job = _ResolvedJob(
        run.job,
        hash_job(run.job),
        str(paths.dataset) if paths.dataset else None,
        warm_start,
        paths.row_maps,
        hash_content(run.lineage),
        hash_content(run.excluded_values),
        run.expected_ledger[-1].step if run.expected_ledger else None,
    )
    for name in filter(None, (run.job_file_hash, warm_start and hash_job_settings(run.job))):
        create_directory(run_directory / PREPROCESSING_DIRECTORY)
        write_durably(_get_path(run_directory, name), msgspec.json.encode(job))


def decode_parent_paths(content: bytes) -> JobPaths:
    """Decode the file that store_job_inputs names by a warm start's hash_job_settings."""
    try:
        stored = msgspec.json.decode(content, type=_ResolvedJob)
    except DECODE_ERRORS:
        return JobPaths()
    return JobPaths(
        None, parse_path(stored.warm_start) if stored.warm_start else None, stored.row_maps
    )


def restore_run_settings(
    run_directory: Path, job_file_hash: str, options: RunOptions
) -> RunSettings | None:
    """Return the settings that store_job_inputs stored; None if any part is absent or damaged."""
    try:
        content = _get_path(run_directory, job_file_hash).read_bytes()
        stored = msgspec.json.decode(content, type=_ResolvedJob)
    except (OSError, *DECODE_ERRORS):
        return None
    hashes = stored.job.list_bitmap_hashes()
    required = {*hashes, stored.lineage_hash or EMPTY_HASH, stored.values_hash}
    files = find_hashed_files(run_directory, required) | {EMPTY_HASH: b""}
    if hash_job(stored.job) != stored.job_hash or not required.issubset(files):
        return None
    bitmaps, lineage_hash = {item: files[item] for item in hashes}, stored.lineage_hash
    lineage = files[lineage_hash] if lineage_hash else find_lineage(run_directory, stored.job_hash)
    warm_start = parse_path(stored.warm_start) if stored.warm_start else None
    dataset = parse_path(stored.dataset) if stored.dataset else None
    return RunSettings(
        job=stored.job,
        paths=JobPaths(dataset, warm_start, stored.row_maps, bitmaps),
        options=options,
        lineage=lineage,
        excluded_values=files[stored.values_hash],
        is_restored=True,
        required_step=stored.resumed_step,
    )


def _get_path(run_directory: Path, job_file_hash: str) -> Path:
    return run_directory / PREPROCESSING_DIRECTORY / f"{job_file_hash}.{RESOLVED_JOB_KIND}"
