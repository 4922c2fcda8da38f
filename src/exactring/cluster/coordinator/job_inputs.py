"""A coordinator's copy of what it was given, which outlives the dataset and a store outage."""

from pathlib import Path

import msgspec

from exactring.cluster.run_blobs import collect_memory_blobs, list_input_copies, list_input_hashes
from exactring.cluster.settings import RunOptions, RunSettings
from exactring.datasets.package import decode_package, hash_package
from exactring.datasets.regular_files import check_regular_file
from exactring.errors import InputError
from exactring.job.hashes import hash_job
from exactring.job.spec import Job, RowMap
from exactring.storage.blob_store import BlobStore, open_run_blobs
from exactring.storage.commit_record import EMPTY_HASH, Hash, hash_content
from exactring.storage.stored_paths import decode_paths
from exactring.system.background import ThreadExecutor
from exactring.system.decoding import DECODE_ERRORS
from exactring.system.files import create_directory, write_durably

_RESTORE_THREAD_COUNT = 4  # so that downloading, hashing and syncing overlap


class _ResolvedJob(msgspec.Struct, frozen=True):
    """What a job file or a backup resolved to at the last start."""

    job: Job
    job_hash: str
    dataset: str | None
    warm_start: str | None
    row_maps: tuple[RowMap, ...]
    lineage_hash: Hash = EMPTY_HASH
    values_hash: Hash = EMPTY_HASH
    resumed_step: int | None = None  # of the backup that the job came from
    package_hash: Hash = EMPTY_HASH


def store_job_inputs(run: RunSettings, store: BlobStore) -> None:
    """Store the blobs of run, and then the job that refers to them."""
    # The leader loads those of a stored run from the machines, if the dataset has others.
    sidecar_hashes = run.package.sidecar_hashes if run.package else ()
    hashes = sorted(collect_memory_blobs(run) if run.is_restored else list_input_hashes(run))
    with ThreadExecutor(_RESTORE_THREAD_COUNT, "blobs") as executor:
        results = list(
            executor.map(lambda x: store.restore_blob(x, list_input_copies(run, x)), hashes)
        )
    for blob_hash, is_stored in zip(hashes, results, strict=True):
        if not is_stored and blob_hash not in sidecar_hashes:
            raise InputError(f"{_describe_missing_blob(run, blob_hash)}, and has no intact copy")
    if run.job_file_hash is None:
        return
    paths = run.paths
    job = _ResolvedJob(
        run.job,
        run.loaded_job_hash or hash_job(run.job),
        str(paths.dataset) if paths.dataset else None,
        str(paths.warm_start) if paths.warm_start else None,
        paths.row_maps,
        hash_content(run.lineage),
        hash_content(run.excluded_values),
        run.expected_ledger[-1].step if run.expected_ledger else None,
        hash_package(run.package) if run.package else EMPTY_HASH,
    )
    create_directory(store.directory)
    write_durably(_get_path(store, run.job_file_hash), msgspec.json.encode(job))


def restore_run_settings(
    run_directory: Path, job_file_hash: str, options: RunOptions
) -> RunSettings | None:
    """Return the settings that store_job_inputs stored; None if any part is absent or damaged."""
    store, blobs = open_run_blobs(run_directory), {EMPTY_HASH: b""}
    try:
        content = _get_path(store, job_file_hash).read_bytes()
        stored, paths = msgspec.json.decode(content, type=_ResolvedJob), decode_paths(content)
        bitmap_hashes = stored.job.list_bitmap_hashes()
        hashes = {*bitmap_hashes, stored.lineage_hash, stored.values_hash, stored.package_hash}
        limits = dict.fromkeys(bitmap_hashes, -(-stored.job.data.record_count // 8))
        blobs |= {x: blob for x in hashes if (blob := store.read_blob(x, limits.get(x)))}
    except (OSError, *DECODE_ERRORS):
        return None
    if hash_job(stored.job) != stored.job_hash or not hashes.issubset(blobs):
        return None
    return RunSettings(
        job=stored.job,
        paths=msgspec.structs.replace(paths, bitmaps={item: blobs[item] for item in bitmap_hashes}),
        options=options,
        lineage=blobs[stored.lineage_hash],
        excluded_values=blobs[stored.values_hash],
        package=decode_package(package) if (package := blobs[stored.package_hash]) else None,
        is_restored=True,
        loaded_job_hash=stored.job_hash,
        required_step=stored.resumed_step,
    )


def _describe_missing_blob(run: RunSettings, blob_hash: str) -> str:
    files = run.package.files if run.package else {}
    name = next((name for name in files if files[name] == blob_hash), None)
    if name is None or run.paths.dataset is None:
        return f"the file {blob_hash} of the exclusions is missing or was altered"
    try:
        check_regular_file(run.paths.dataset / name)
    except OSError as error:
        return f"cannot read dataset file: {error}"
    return f"dataset file {run.paths.dataset / name} was altered"


def _get_path(store: BlobStore, job_file_hash: str) -> Path:
    return store.directory / f"{job_file_hash}.job"
