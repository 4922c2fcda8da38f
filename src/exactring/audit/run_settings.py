"""From a JOB or BUNDLE argument to the settings of a run: training, resumption or replay."""

import dataclasses
import logging
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec

from exactring.audit.backup_settings import find_backup_settings
from exactring.audit.dataset_check import check_dataset
from exactring.audit.lineage import collect_lineage
from exactring.audit.repeated_load import load_confirmed_job
from exactring.audit.verify import check_bundle
from exactring.audit.warm_start import read_warm_start, resolve_warm_start
from exactring.cluster.coordinator.job_inputs import restore_run_settings
from exactring.cluster.settings import Origin, ReplayedBundle, RunOptions, RunSettings
from exactring.compat.job_loading import collect_value_exclusions, load_job
from exactring.compat.run_packages import RecordConverter
from exactring.datasets.bundle_files import SUMMARY_NAME, check_outside_bundles
from exactring.datasets.lineage_revisions import encode_job_values
from exactring.datasets.manifest import hash_manifest, read_manifest
from exactring.datasets.package import Package, SidecarError, decode_package, read_dataset_package
from exactring.datasets.remote_dataset import read_records_version
from exactring.datasets.stored_exclusions import StoredExclusion, StoredExclusions
from exactring.errors import ExactringError, InputError, MismatchError
from exactring.ingest.training_counts import count_training_records
from exactring.job.hashes import hash_job, hash_job_settings
from exactring.job.job_file import parse_job_file
from exactring.job.spec import Job, JobPaths, hash_json
from exactring.object_store import (
    AccessDeniedError,
    S3Path,
    StoreUnavailableError,
    is_present,
    parse_path,
)
from exactring.object_store.client import PROBE_LIMITS
from exactring.object_store.operations import read_version
from exactring.replay.replay_directory import REPLAY_MARKER_NAME, reserve_replay_directory
from exactring.saved_state.bundle import CHECKPOINTS_NAME, PREPROCESSING_NAME, Bundle, is_bundle
from exactring.storage.blob_store import open_run_blobs
from exactring.storage.directories.history import HistoryStore
from exactring.storage.directories.run_directory import COORDINATOR_DIRECTORY
from exactring.system.background import start_daemon_call
from exactring.system.files import hash_file
from exactring.system.path_probe import RESOLVE_TIMEOUT_S, resolve_path

_logger = logging.getLogger(__name__)


def load_job_or_bundle(path: Path, dataset: Path | None = None) -> tuple[Job, JobPaths]:
    """Return the job of a job file or bundle. dataset overrides the path that it names."""
    if not is_bundle(path):
        return _load_job_file(path, dataset)[:2]
    return _load_bundle_job(Bundle(path.resolve()), dataset)


def _load_bundle_job(bundle: Bundle, dataset: Path | None) -> tuple[Job, JobPaths]:
    recorded_path = parse_path(bundle.summary.dataset_path) if bundle.summary.dataset_path else None
    dataset = recorded_path if dataset is None else dataset.resolve()
    return bundle.job, JobPaths(dataset, bitmap_directory=bundle.directory / PREPROCESSING_NAME)


def _load_job_file(path: Path, dataset: Path | None) -> tuple[Job, JobPaths, StoredExclusions]:
    distinct: list[StoredExclusion] = []
    job, paths = load_job(path, read_warm_start, distinct.append, dataset)
    exclusions = initial = collect_value_exclusions(path, paths.dataset, distinct)
    if paths.warm_start is not None:
        initial = collect_value_exclusions(path, paths.dataset, distinct, is_initial=True)
    if dataset is not None:
        paths = msgspec.structs.replace(paths, dataset=dataset.resolve())
    if paths.warm_start is not None:
        job, paths = resolve_warm_start(job, paths, initial)
    return job, paths, exclusions


def load_run_settings(
    path: Path,
    options: RunOptions,
    run_directory: Path,
    *,
    dataset: Path | None = None,
    replay_from_step: int | None = None,
) -> RunSettings:
    """Return the settings for a job file, a backup, or a bundle, which is verified first.

    A bundle is replayed from replay_from_step; if that is None, training resumes at its end.
    """
    try:
        check_outside_bundles(run_directory.resolve().parent, f"--run-dir {run_directory}")
    except RuntimeError as error:  # a loop of symbolic links
        raise InputError(f"--run-dir {run_directory}: {error}") from error
    if options.backup_path and not isinstance(backup := parse_path(options.backup_path), S3Path):
        options = dataclasses.replace(options, backup_path=resolve_path(backup))
        check = partial(check_outside_bundles, backup, f"--backup {backup}")
        with suppress(OSError):  # the job starts during an outage
            start_daemon_call(check, "backup").result(RESOLVE_TIMEOUT_S)
    if replay_from_step is None and is_present(run_directory / REPLAY_MARKER_NAME):
        raise InputError(f"{run_directory} holds a replay; train in another --run-dir")
    if replay_from_step is None:
        directories = _list_coordinator_directories(run_directory)
        if resumed := find_backup_settings(path, options, directories, dataset):
            return resumed
    if replay_from_step is None and not is_bundle(path):
        return _load_job_file_settings(path, options, run_directory, dataset)

    check_bundle(bundle := Bundle(path.resolve()))
    job, paths = _load_bundle_job(bundle, dataset)
    from_step = bundle.summary.step
    if replay_from_step is not None:
        from_step = replay_from_step
        options = _limit_to_ledger(options, bundle, from_step)
    if bundle.job.data.dataset_hash is not None:
        manifest = read_manifest(bundle.directory / PREPROCESSING_NAME)
        check_dataset(manifest, paths.dataset, from_step)
        counts = count_training_records(job, paths, manifest.format_version)
        if counts != job.training_counts:
            raise MismatchError(
                f"the job has training_counts = {job.training_counts}, but its data has {counts}"
            )
    settings = RunSettings(
        job=job,
        paths=paths,
        options=options,
        expected_ledger=tuple(bundle.read_entries()),
        lineage=bundle.read_lineage(),
        package=bundle.read_package() if job.data.dataset_hash else None,
        origin=_find_origin(bundle, from_step, keeps_archives=replay_from_step is None),
        loaded_job_hash=bundle.summary.job_hash,
    )
    if replay_from_step is None:
        return settings
    return dataclasses.replace(
        settings,
        replay_id=reserve_replay_directory(run_directory, bundle, from_step),
        replayed_bundle=ReplayedBundle(
            bundle.compute_hash(), bundle.summary.checkpoints, bundle.directory / CHECKPOINTS_NAME
        ),
    )


def _list_coordinator_directories(run_directory: Path) -> list[Path]:
    """Return that of `coordinator`, and that of `train`."""
    return [run_directory, run_directory / COORDINATOR_DIRECTORY]


def _load_job_file_settings(
    path: Path, options: RunOptions, run_directory: Path, dataset: Path | None
) -> RunSettings:
    """While the job's object store is down, an unchanged job file resolves as it did before."""
    declared, job_file_hash = parse_job_file(path)[1], None
    location = dataset.resolve() if dataset else declared.dataset
    if isinstance(location, S3Path) or isinstance(declared.warm_start, S3Path):
        parts = [hash_file(path), *map(str, (location, declared.dataset, declared.warm_start))]
        if not isinstance(location, S3Path):  # it can be replaced during the outage
            parts += map(_hash_local_manifest, (location, declared.dataset))
        job_file_hash = hash_json(parts)
        for directory in _list_coordinator_directories(run_directory):
            restored = restore_run_settings(directory, job_file_hash, options)
            if restored and (error := _find_store_error(location, declared.warm_start)):
                _logger.warning("the job is that of the last start, because %s", error)
                return restored
    job_hash, (job, paths, exclusions) = load_confirmed_job(
        partial(_load_job_file, path, dataset), _list_stored_job_hashes(run_directory)
    )
    lineage = collect_lineage(job, paths, exclusions)
    return RunSettings(
        job=job,
        paths=paths,
        options=options,
        lineage=lineage,
        excluded_values=encode_job_values(exclusions, paths.dataset),
        package=_choose_package(job, paths.dataset, run_directory),
        job_file_hash=job_file_hash,
        loaded_job_hash=job_hash,
    )


def _list_stored_job_hashes(run_directory: Path) -> set[str]:
    hashes: set[str] = set()
    for directory in _list_coordinator_directories(run_directory):
        with suppress(OSError, ExactringError):
            record = HistoryStore(directory).read_published_record()
            hashes.update(record.job_hashes if record else ())
    return hashes


def _choose_package(job: Job, dataset: Path | None, run_directory: Path) -> Package | None:
    """Return that of the run in run_directory, or else that of dataset."""
    if dataset is None or job.data.dataset_hash is None:
        return None
    stored, job_hashes = _find_stored_package(job, run_directory)
    try:
        package = read_dataset_package(dataset, job.data.dataset_hash)
    except SidecarError as error:
        # The values of an edit would have been read in a notation that is not the dataset's.
        if stored is None or hash_job(job) not in job_hashes:
            raise
        _logger.warning("%s. The run continues with its own copy", error)
        return stored
    if stored not in (None, package):
        _logger.warning("%s has another package hash than the run, which keeps its own", dataset)
    return stored or package


def _find_stored_package(job: Job, run_directory: Path) -> tuple[Package | None, tuple[str, ...]]:
    """Return the package and the job hashes of job's run, if the directory has them."""
    for directory in _list_coordinator_directories(run_directory):
        with suppress(OSError):  # the leader also asks the machines
            record = HistoryStore(directory).read_published_record()
            if record is None or record.settings_hash != hash_job_settings(job):
                continue
            store = open_run_blobs(directory)
            converter = RecordConverter(store.directory, store.read_blob)
            if (blob_hash := converter.convert_record(record, job).package_hash) and (
                content := converter.blobs.get(blob_hash) or store.read_blob(blob_hash)
            ):
                return decode_package(content), record.job_hashes
    return None, ()


def _hash_local_manifest(dataset: Path | None) -> str:
    """Return an empty string unless dataset is local and has a readable manifest."""
    if dataset is not None and not isinstance(dataset, S3Path):
        with suppress(InputError):
            return hash_manifest(read_manifest(dataset))
    return ""


def _find_store_error(
    dataset: Path | None, warm_start: Path | None
) -> StoreUnavailableError | None:
    """Expired credentials have various error codes, so only a denial by policy is no outage."""
    try:
        if isinstance(dataset, S3Path):
            read_records_version(dataset, PROBE_LIMITS)
        elif isinstance(warm_start, S3Path):
            read_version((warm_start / SUMMARY_NAME).object_name, PROBE_LIMITS)
    except (AccessDeniedError, InputError):
        return None
    except StoreUnavailableError as error:
        return error
    return None


def _limit_to_ledger(options: RunOptions, bundle: Bundle, from_step: int) -> RunOptions:
    last_step = bundle.summary.step
    until_step = last_step if options.until_step is None else options.until_step
    if until_step > last_step:
        raise InputError(f"--until-step {until_step} is past the bundle's last step {last_step}")
    if from_step and from_step >= until_step:
        raise InputError(f"--from-step {from_step} must be below the last step {until_step}")
    return dataclasses.replace(options, until_step=until_step)


def _find_origin(bundle: Bundle, step: int, keeps_archives: bool) -> Origin | None:
    if step == 0 and bundle.job.model.warm_start_hash is None:
        return None
    # No run of a warm-started job can be exported without step 0.
    earlier_count = int(step > 0 and bundle.job.model.warm_start_hash is not None)
    earlier = bundle.summary.checkpoints[: -1 if keeps_archives else earlier_count]
    archives = {item.step: bundle.read_manifest(item.step) for item in earlier}
    return Origin(step, bundle.read_manifest(step), bundle.directory / CHECKPOINTS_NAME, archives)
