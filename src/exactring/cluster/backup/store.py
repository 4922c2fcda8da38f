"""A backup in a directory or an object store. Its manifests are named by step.

So no writer can replace a newer manifest, not even a leader that was deposed meanwhile.
"""

import logging
import re
import shutil
from collections.abc import Collection, Iterator
from pathlib import Path

import msgspec

from exactring.cluster.backup.shards import (
    CHECKPOINTS_NAME,
    MARKER_NAME,
    ShardStore,
    is_backup,
    list_files,
    write_file,
)
from exactring.cluster.record import CheckpointId, CommitRecord, Hash, History
from exactring.decoding import DECODE_ERRORS
from exactring.errors import InputError, MismatchError
from exactring.job.revision import find_revision_problem
from exactring.job.spec import Job, hash_job, hash_job_settings
from exactring.ledger.entry import decode_entries, encode_entries, find_broken_link
from exactring.object_store import S3Path

BACKUP_FORMAT_VERSION = 1
RETAINED_MANIFEST_COUNT = 2  # a reader may still be loading the older one
PREPROCESSING_NAME = "preprocessing"  # a copy of that of the coordinator's directory
_MANIFESTS_NAME, _LEDGERS_NAME, _EVENTS_NAME = "manifests", "ledgers", "events"
_STEP_NAME = re.compile(r"step-(\d{9,})\b.*")

_logger = logging.getLogger(__name__)


class _Marker(msgspec.Struct, frozen=True):
    format_version: int
    settings_hash: Hash


class BackupManifest(msgspec.Struct, frozen=True):
    record: CommitRecord  # recent_saves is only the head; archives may still lack their index
    job: Job

    @property
    def order(self) -> tuple[int, int]:
        return get_backup_order(self.record)


def get_backup_order(record: CommitRecord) -> tuple[int, int]:
    """Return a key that grows with the step, and with each revision of the job."""
    return record.step, len(record.job_hashes)


class BackupStore:
    """Its methods raise OSError for a directory, and StoreUnavailableError for an object store."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.checkpoints = ShardStore(directory / CHECKPOINTS_NAME)

    def claim_directory(self, job: Job) -> BackupManifest | None:
        """Reserve the directory for job, and return its newest complete manifest.

        Raises InputError if it holds anything but a backup that job can continue.
        """
        marker = _Marker(BACKUP_FORMAT_VERSION, hash_job_settings(job))
        if not is_backup(self.directory):
            if list_files(self.directory).keys() - {MARKER_NAME, "lost+found"}:
                raise InputError(f"--backup {self.directory} is neither empty nor a backup")
            write_file(self.directory / MARKER_NAME, msgspec.json.encode(marker))
        newest = next(self._read_manifests(), None)
        problem = "it is of another job" if self._read_marker() != marker else None
        if newest and not problem and hash_job(job) not in newest.record.job_hashes:
            problem = find_revision_problem(newest.job, job, newest.record.step)
        if problem:
            raise InputError(f"--backup {self.directory} cannot take this job: {problem}")
        return newest

    def read_history(self, max_unverified_step: int | None = None) -> History:
        """Return the newest intact backup, with those of its archives that are complete.

        The chunks of a step above max_unverified_step are read and hashed, if that is given.
        """
        self._read_marker()
        for manifest in self._read_manifests():
            record = manifest.record
            try:
                entries = decode_entries(self._get_ledger_path(record).read_bytes())
            except (FileNotFoundError, *DECODE_ERRORS):
                entries = []
            head = [(entry.step, entry.chain_hash) for entry in entries[-1:]]
            is_linked = find_broken_link(None, entries) is None
            needs_hashing = max_unverified_step is not None and record.step > max_unverified_step
            if not (is_linked and head == [(record.step, record.chain_hash)]):
                _logger.warning("the backup of step %d has a damaged ledger", record.step)
            elif needs_hashing and not self.checkpoints.has_intact_chunks(record.checkpoints[-1]):
                _logger.warning("the backup of step %d has a damaged shard", record.step)
            else:
                found = {item: self.checkpoints.read_manifest(item) for item in record.checkpoints}
                manifests = {item.manifest_hash: value for item, value in found.items() if value}
                archives = tuple(item for item in record.archives if found[item])
                record = msgspec.structs.replace(record, archives=archives)
                return History(record, manifest.job, entries, manifests)
        if list_files(self.directory / _MANIFESTS_NAME):
            raise MismatchError(f"every backup in {self.directory} is damaged")
        raise InputError(f"{self.directory} has no complete backup yet")

    def read_events(self) -> bytes:
        paths = list_files(self.directory / _EVENTS_NAME).values()
        return b"".join(path.read_bytes() for path in paths)

    def copy_preprocessing(self, source: Path) -> None:
        """Copy the files of source. One that is named by its hash is copied only once."""
        stored = list_files(self.directory / PREPROCESSING_NAME)
        for name, path in list_files(source).items():
            if name not in stored or path.suffix == ".path":
                write_file(self.directory / PREPROCESSING_NAME / name, path.read_bytes())

    def write_events(self, events: bytes) -> None:
        """Store one coordinator's event log, under the time of its first event."""
        if events:
            start_unix_s = msgspec.json.decode(events[: events.index(b"\n")])["time"]
            write_file(self.directory / _EVENTS_NAME / f"{start_unix_s:018.6f}.jsonl", events)

    def write_manifest(self, history: History, archives: Collection[CheckpointId]) -> None:
        """Complete the backup of history, whose head checkpoint has its index."""
        record = msgspec.structs.replace(
            history.record,
            recent_saves=(history.record.checkpoints[-1],),
            spare_saves=(),
            archives=tuple(sorted(archives, key=lambda item: item.step)),
        )
        entries = history.entries[: record.step + 1]
        write_file(self._get_ledger_path(record), encode_entries(entries))
        name = "step-{:09d}-{:06d}.json".format(*get_backup_order(record))
        content = msgspec.json.encode(BackupManifest(record, history.job))
        write_file(self.directory / _MANIFESTS_NAME / name, content)

    def delete_old_steps(self, head_step: int, retained_steps: Collection[int]) -> None:
        """Delete what precedes the newest manifests up to head_step, except retained_steps."""
        steps = {step for step, _ in self._list_steps(_MANIFESTS_NAME) if step <= head_step}
        first_step = min(sorted(steps)[-RETAINED_MANIFEST_COUNT:], default=0)
        for name in (_MANIFESTS_NAME, _LEDGERS_NAME, CHECKPOINTS_NAME):
            for step, path in self._list_steps(name):
                if step < first_step and not (name == CHECKPOINTS_NAME and step in retained_steps):
                    _delete_path(path)

    def _list_steps(self, directory_name: str) -> list[tuple[int, Path]]:
        files = list_files(self.directory / directory_name)
        matches = ((_STEP_NAME.fullmatch(name), path) for name, path in files.items())
        return sorted((int(match[1]), path) for match, path in matches if match)

    def _read_marker(self) -> _Marker:
        path = self.directory / MARKER_NAME
        try:
            marker = msgspec.json.decode(path.read_bytes(), type=_Marker)
        except DECODE_ERRORS as error:
            raise InputError(f"{path} is malformed: {error}") from error
        if marker.format_version != BACKUP_FORMAT_VERSION:
            raise InputError(
                f"{path} has format_version {marker.format_version}; this release reads "
                f"{BACKUP_FORMAT_VERSION}"
            )
        return marker

    def _read_manifests(self) -> Iterator[BackupManifest]:
        """Yield those whose head checkpoint is complete, from the newest to the oldest."""
        for step, path in reversed(self._list_steps(_MANIFESTS_NAME)):
            try:
                manifest = msgspec.json.decode(path.read_bytes(), type=BackupManifest)
            except (FileNotFoundError, *DECODE_ERRORS) as error:
                _logger.warning("ignoring %s: %s", path, error)
                continue
            record, head = manifest.record, manifest.record.checkpoints[-1]
            is_consistent = hash_job(manifest.job) == record.job_hashes[-1]
            is_consistent &= head.step == record.step == step
            if is_consistent and self.checkpoints.read_manifest(head):
                yield manifest
            else:
                _logger.warning("ignoring %s, which is altered or lacks a file", path)

    def _get_ledger_path(self, record: CommitRecord) -> Path:
        return self.directory / _LEDGERS_NAME / f"step-{record.step:09d}-{record.chain_hash}.jsonl"


def _delete_path(path: Path) -> None:
    if not path.is_dir():
        path.unlink(missing_ok=True)
    elif isinstance(path, S3Path):
        for child in path.iterdir():
            child.unlink()
    else:
        shutil.rmtree(path, ignore_errors=True)
