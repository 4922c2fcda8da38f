"""The settings of a run that resumes a backup, or that restarts while that backup is unreadable."""

import dataclasses
import logging
from pathlib import Path

import msgspec

from exactring.audit.dataset_check import check_dataset
from exactring.cluster.coordinator.job_inputs import restore_run_settings
from exactring.cluster.run_reader import BackupReader
from exactring.cluster.settings import Origin, RunOptions, RunSettings
from exactring.datasets.manifest import MANIFEST_NAME, Manifest
from exactring.datasets.package import SIDECAR_NAMES, Package, read_dataset_package
from exactring.datasets.record_set_files import get_bitmap_name
from exactring.errors import ExactringError
from exactring.job.spec import hash_json
from exactring.object_store import StoreUnavailableError, is_regular_file
from exactring.saved_state.bundle import is_bundle
from exactring.saved_state.run_files import RunFiles
from exactring.storage.backups.shards import is_backup
from exactring.storage.commit_record import History
from exactring.storage.directories.blobs import is_media_error
from exactring.storage.directories.history import HistoryStore
from exactring.system.background import start_daemon_call

PROBE_TIMEOUT_S = 5.0
_logger = logging.getLogger(__name__)


def find_backup_settings(
    path: Path, options: RunOptions, coordinator_directories: list[Path], dataset: Path | None
) -> RunSettings | None:
    """Return None unless path is a backup, or was one at the last start in these directories."""
    dataset = dataset and dataset.resolve()
    source_hash = hash_json(["backup", str(path.absolute()), str(dataset)])
    stored = (restore_run_settings(item, source_hash, options) for item in coordinator_directories)
    previous = next(filter(None, stored), None)
    has_run = any(map(_has_run, coordinator_directories))
    if previous is None and not is_backup(path):
        return None
    try:
        if previous and not start_daemon_call(lambda: _probe_backup(path), "backup").result(
            PROBE_TIMEOUT_S
        ):
            return None
        settings, manifest = _read_settings(path.resolve(), options, dataset, has_run)
    except (OSError, ExactringError) as error:
        is_outage = isinstance(error, OSError | StoreUnavailableError)
        if previous and (has_run or is_outage):
            _logger.warning("cannot read %s: %r; continuing the run of the last start", path, error)
            return previous
        if isinstance(error, OSError):
            raise ExactringError(f"cannot read the backup {path}: {error}") from error
        raise
    if manifest:
        check_dataset(manifest, settings.paths.dataset, len(settings.expected_ledger) - 1)
    if options.backup_path is None:
        _logger.warning("the resumed run has no backups; pass --backup %s to continue them", path)
    return dataclasses.replace(settings, job_file_hash=source_hash)


def _has_run(directory: Path) -> bool:
    try:
        return HistoryStore(directory).read_published_record() is not None
    except OSError as error:
        if not is_media_error(error):
            raise
        return True  # the leader replaces that history from a machine


def _probe_backup(path: Path) -> bool:
    """Return False if a job file or bundle has replaced the backup; raise if path is gone."""
    if is_backup(path):
        return True
    if is_regular_file(path) or is_bundle(path):
        return False
    raise FileNotFoundError(f"{path} has no backup")


def _read_settings(
    path: Path, options: RunOptions, dataset: Path | None, has_run: bool
) -> tuple[RunSettings, Manifest | None]:
    reader = BackupReader(path)
    history = reader.read_history()
    job, files = history.job, RunFiles(reader, history.record, dataset)
    paths, package, manifest = files.read_paths(), None, None
    bitmap_bytes = -(-job.data.record_count // 8)
    bitmaps = {
        item: files.read_file(get_bitmap_name(item), item, bitmap_bytes)
        for item in job.list_bitmap_hashes()
    }
    if job.data.dataset_hash is not None:
        package = _read_package(files, history, files.dataset)
        content = files.read_file(MANIFEST_NAME, job.data.dataset_hash)
        manifest = msgspec.json.decode(content, type=Manifest)
    has_origin = history.record.step or job.model.warm_start_hash
    settings = RunSettings(
        job=job,
        paths=msgspec.structs.replace(paths, bitmaps=bitmaps),
        options=options,
        expected_ledger=tuple(history.entries),
        lineage=files.read_lineage(),
        package=package,
        resumed_backup=path,
        loaded_job_hash=history.record.job_hashes[-1],
        origin=_build_origin(reader, history, has_run) if has_origin else None,
    )
    return settings, manifest


def _read_package(files: RunFiles, history: History, dataset: Path | None) -> Package:
    """Raises MismatchError unless the backup or dataset has each sidecar."""
    if history.record.package_hash is None and dataset:  # an earlier release stored no hash
        _logger.warning("the backup has lost its notation, so the run takes that of %s", dataset)
        return read_dataset_package(dataset, history.job.data.dataset_hash)
    package = files.read_package()
    for name in package.files.keys() & SIDECAR_NAMES:
        files.read_file(name, package.files[name])
    return package


def _build_origin(reader: BackupReader, history: History, has_run: bool) -> Origin:
    """Only the first start hashes the archives. Later ones have them on the machines."""
    store, (*archives, head) = reader.store.checkpoints, history.record.checkpoints
    manifests = {
        item.step: history.manifests[item.manifest_hash]
        for item in archives
        if item.manifest_hash in history.manifests and (has_run or store.has_intact_chunks(item))
    }
    lost = tuple(item for item in archives if item.step not in manifests)
    for item in lost:
        _logger.warning("the backup's archive of step %d is missing or damaged", item.step)
    return Origin(
        head.step, history.manifests[head.manifest_hash], store.directory, manifests, lost
    )
