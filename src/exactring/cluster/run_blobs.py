"""The blobs of what a coordinator was given, and the places that have copies of them."""

from collections.abc import Iterator

from msgspec.structs import replace

from exactring.cluster.settings import RunSettings
from exactring.datasets.bitmaps import get_downloaded_bitmap
from exactring.datasets.manifest import compute_max_vocabulary_bytes
from exactring.datasets.package import SIDECAR_NAMES, encode_package, hash_package
from exactring.datasets.record_set_files import list_exclusion_hashes, list_record_set_names
from exactring.object_store import parse_path
from exactring.storage.backups.store import BackupStore
from exactring.storage.blob_store import Copy, list_file_copies
from exactring.storage.commit_record import CommitRecord, hash_content
from exactring.storage.stored_paths import encode_paths


def add_input_hashes(record: CommitRecord, run: RunSettings) -> CommitRecord:
    """Return the first record of a run, with the hashes of run's blobs."""
    record = replace(record, values_hash=hash_content(run.excluded_values))
    return add_package_and_paths(replace_lineage(record, run.lineage), run)


def replace_lineage(record: CommitRecord, lineage: bytes) -> CommitRecord:
    hashes = list_exclusion_hashes(lineage)
    return replace(record, lineage_hash=hash_content(lineage), exclusion_hashes=hashes)


def add_package_and_paths(record: CommitRecord, run: RunSettings) -> CommitRecord:
    """The package is that of the first start, and the paths are those of the last."""
    if record.package_hash is None and run.package is not None:
        package_hash, sidecar_hashes = hash_package(run.package), run.package.sidecar_hashes
        record = replace(record, package_hash=package_hash, sidecar_hashes=sidecar_hashes)
    paths, dataset_path = encode_paths(run.paths), run.paths.dataset and str(run.paths.dataset)
    return replace(
        record, paths_hash=hash_content(paths) if paths else None, dataset_path=dataset_path
    )


def collect_memory_blobs(run: RunSettings) -> dict[str, bytes]:
    package = encode_package(run.package) if run.package else b""
    documents = run.lineage, run.excluded_values, package, encode_paths(run.paths)
    return {hash_content(item): item for item in documents if item} | run.paths.bitmaps


def list_input_hashes(run: RunSettings) -> set[str]:
    return {
        *collect_memory_blobs(run),
        *(run.package.files.values() if run.package else ()),
        *run.job.list_bitmap_hashes(),
        *list_exclusion_hashes(run.lineage),
    }


def list_input_copies(run: RunSettings, blob_hash: str) -> Iterator[Copy]:
    """Yield the copies in memory, the resumed bundle or backup, the dataset and --backup."""
    if content := collect_memory_blobs(run).get(blob_hash) or get_downloaded_bitmap(blob_hash):
        yield [content]
    if run.resumed_backup:
        yield from BackupStore(run.resumed_backup).list_blob_copies(blob_hash)
    files = run.package.files if run.package else {}
    package_names = [name for name in files if files[name] == blob_hash]
    max_bytes = compute_max_vocabulary_bytes(sum(run.job.data.categorical_cardinalities))
    for directory in filter(None, (run.paths.bitmap_directory, run.paths.dataset)):
        for name in () if package_names else list_record_set_names(blob_hash):
            yield from list_file_copies(directory / name)
        for name in package_names or SIDECAR_NAMES:
            yield from list_file_copies(directory / name, max_bytes)
    if run.options.backup_path:
        yield from BackupStore(parse_path(run.options.backup_path)).list_blob_copies(blob_hash)
