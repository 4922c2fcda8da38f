"""The lineage, package and paths of a run of an earlier release, whose record does not name them.

Those releases kept files named HASH.KIND beside the blobs of a coordinator or a backup.
"""

import sys
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from exactring.datasets.manifest import Manifest
from exactring.datasets.package import (
    Package,
    build_package,
    decode_source_lineage,
    encode_package,
)
from exactring.datasets.stored_distributions import DISTRIBUTIONS_NAME, StoredDistributions
from exactring.datasets.stored_notation import NOTATION_NAME, StoredNotation
from exactring.errors import InputError
from exactring.job.hashes import hash_job_settings
from exactring.job.spec import Job, JobPaths
from exactring.object_store import parse_path
from exactring.storage.backups.shards import read_file
from exactring.storage.commit_record import EMPTY_HASH, CommitRecord, hash_content
from exactring.storage.stored_paths import decode_paths, encode_paths
from exactring.system.decoding import DECODE_ERRORS

_SIDECAR_TYPES = {NOTATION_NAME: StoredNotation, DISTRIBUTIONS_NAME: StoredDistributions}


class RecordConverter:
    """directory has the files HASH.KIND. It is only read: the new blobs are collected in blobs."""

    def __init__(self, directory: Path, read_blob: Callable[[str], bytes | None]) -> None:
        self._directory, self._read_blob = directory, read_blob
        self.blobs: dict[str, bytes] = {EMPTY_HASH: b""}

    def convert_record(
        self, record: CommitRecord, job: Job, fallback: Package | None = None
    ) -> CommitRecord:
        """fallback supplies a lost file of the package. Without it, package_hash stays None."""
        if record.paths_hash or record.dataset_path:
            return record
        if record.lineage_hash is None:
            names = (f"{item}.lineage" for item in (record.job_hashes[-1], hash_job_settings(job)))
            lineage = next(filter(None, map(self._read_file, names)), b"")
            record = replace(record, lineage_hash=self._add_blob(lineage))
        paths = self._read_paths(job)
        record = replace(record, dataset_path=paths.dataset and str(paths.dataset))
        if paths.warm_start:
            record = replace(record, paths_hash=self._add_blob(encode_paths(paths)))
        if record.package_hash is None and (package := self._build_package(record, job, fallback)):
            package_hash = self._add_blob(encode_package(package))
            return replace(record, package_hash=package_hash, sidecar_hashes=package.sidecar_hashes)
        return record

    def _build_package(
        self, record: CommitRecord, job: Job, fallback: Package | None
    ) -> Package | None:
        dataset_hash, lineage_hash = job.data.dataset_hash, record.lineage_hash or EMPTY_HASH
        if dataset_hash is None or (content := self._read_blob(dataset_hash)) is None:
            return None
        manifest, hashes = msgspec.json.decode(content, type=Manifest), {}
        # Every release stored the notation of a dataset of format 2 or 3.
        is_lost = manifest.format_version > 1
        for name, sidecar_type in _SIDECAR_TYPES.items():
            sidecar = self._read_sidecar(f"{dataset_hash}.{Path(name).stem}", sidecar_type)
            if sidecar:
                hashes[name], is_lost = self._add_blob(sidecar), False
            elif is_lost or sidecar is None:
                if fallback is None:
                    return None
                hashes |= {name: fallback.files[name]} if name in fallback.files else {}
        self._add_blob(self._read_file(f"{record.job_hashes[-1]}.lineage"))  # a second copy
        lineage = self.blobs.get(lineage_hash) or self._read_blob(lineage_hash)
        package = build_package(manifest, hashes, decode_source_lineage(lineage or b""))
        if fallback and not lineage:
            return replace(package, training_files=fallback.training_files)
        return package

    def _read_sidecar(self, name: str, sidecar_type: type) -> bytes | None:
        """Return no bytes if the run has none, and None if it is damaged."""
        content = self._read_file(name)
        if not (checksum := self._read_file(f"{name}.sha256")):  # only d4ffc713 wrote one
            try:
                return content and msgspec.json.decode(content, type=sidecar_type) and content
            except DECODE_ERRORS:
                return None
        # The blob with that hash is a second copy, which also shows a damaged checksum.
        if checksum == hash_content(content).encode():
            return content
        second_copy = self._read_blob(checksum[:64].decode()) if checksum.isalnum() else None
        return second_copy or self._read_blob(hash_content(content)) or None

    def _read_paths(self, job: Job) -> JobPaths:
        paths = JobPaths()
        with suppress(InputError, *DECODE_ERRORS):  # no checksum covers these files
            if job.model.warm_start_hash is not None:
                paths = decode_paths(self._read_file(f"{hash_job_settings(job)}.job"))
        with suppress(InputError):
            if job.data.dataset_hash and (path := self._read_file(f"{job.data.dataset_hash}.path")):
                dataset = parse_path(path.decode(sys.getfilesystemencoding(), "replace"))
                paths = replace(paths, dataset=dataset)
        return paths

    def _read_file(self, name: str) -> bytes:
        return read_file(self._directory / name)

    def _add_blob(self, content: bytes) -> str:
        self.blobs[blob_hash := hash_content(content)] = content
        return blob_hash
