"""The blobs that an export of a run needs, and their copies in its directories."""

from collections.abc import Callable
from pathlib import Path

from exactring.datasets.package import decode_package
from exactring.job.spec import Job
from exactring.storage.blob_store import Copy, open_run_blobs
from exactring.storage.commit_record import CommitRecord, list_revision_blobs
from exactring.storage.directories.history_reader import HistoryReader
from exactring.storage.directories.run_directory import (
    COORDINATOR_DIRECTORY,
    list_machine_directories,
)


def list_referenced_blobs(
    record: CommitRecord, job: Job, read_blob: Callable[[str], bytes | None]
) -> list[str]:
    """The result lacks the vocabularies if read_blob returns None for the package."""
    hashes = [record.package_hash, record.paths_hash, *list_revision_blobs(record, job)]
    if record.package_hash and (package := read_blob(record.package_hash)):
        hashes += decode_package(package).files.values()
    return list(dict.fromkeys(filter(None, [*hashes, *job.list_bitmap_hashes()])))


def list_directory_copies(directory: Path, blob_hash: str) -> list[Copy]:
    """Return those in a run directory of `train` or `coordinator`, or in a data directory."""
    machine_directories = directory, *list_machine_directories(directory)
    stores = [open_run_blobs(directory), open_run_blobs(directory / COORDINATOR_DIRECTORY)]
    stores += (HistoryReader(path).blobs for path in machine_directories)
    return [store.open_copy(blob_hash) for store in stores]
