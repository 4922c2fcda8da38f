"""A backup in a directory or an object store. Its manifests are named by step.

So no writer can replace a newer manifest, not even a leader that was deposed meanwhile.
"""

import functools
import hashlib
import itertools
import logging
import re
import secrets
import time
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import msgspec

from exactring.datasets.regular_files import MAX_DOCUMENT_BYTES
from exactring.errors import ExactringError, InputError, MismatchError
from exactring.job.hashes import hash_job, hash_job_settings
from exactring.job.revision import find_revision_problem
from exactring.job.spec import Job
from exactring.object_store import S3Path, is_regular_file
from exactring.storage.backups.shards import (
    CHECKPOINTS_NAME,
    MANIFEST_NAME,
    MANIFESTS_NAME,
    MARKER_NAME,
    ShardStore,
    list_files,
    read_file,
    write_file,
)
from exactring.storage.backups.upload_owner import UploadOwner
from exactring.storage.blob_store import BlobStore, Copy, open_run_blobs, read_verified
from exactring.storage.checksummed_json import decode_value, encode_value
from exactring.storage.commit_record import (
    EMPTY_HASH,
    CheckpointId,
    CommitRecord,
    Hash,
    History,
)
from exactring.storage.directories.blobs import is_media_error
from exactring.storage.ledger.entry import (
    LedgerEntry,
    decode_entries,
    encode_entries,
    find_broken_link,
)
from exactring.storage.referenced_blobs import list_referenced_blobs
from exactring.system.decoding import DECODE_ERRORS
from exactring.system.tree_sync import sync_tree

BACKUP_FORMAT_VERSION = 2  # the records of format 1 name no package
RETAINED_MANIFEST_COUNT = 2  # a reader may still be loading the older one
MANIFEST_COPY_COUNT = 2  # so that one damaged file does not move the backup back
MANIFEST_TIMEOUT_S = 300.0  # after its ledger. A later manifest may find its shards deleted.
_LEDGERS_NAME, _EVENTS_NAME, _SPARE_BLOBS_NAME = "ledgers", "events", "preprocessing-copies"
_ADDED_BLOBS_NAME, _WRITER_NAME = "preprocessing-additions", "[0-9a-f]" * 16
_STEP_NAMES = {  # by directory name; any other name is of the user's own file
    CHECKPOINTS_NAME: re.compile(r"step-(\d{9,})"),
    _LEDGERS_NAME: re.compile(r"step-(\d{9,})-[0-9a-f]{64}\.jsonl"),
    MANIFESTS_NAME: MANIFEST_NAME,
}
_MAX_ENTRY_BYTES = 1 << 20  # as in a bundle; an entry has 11 bytes for each tensor
_MAX_EVENT_LOG_BYTES = 4 << 30

# Whether the second lineage excludes all that the first does, by the content of their tables.
HasAllValues = Callable[[bytes, bytes], bool]

_logger = logging.getLogger(__name__)


class _Marker(msgspec.Struct, frozen=True):
    format_version: int
    settings_hash: Hash


class _StoredMarker(_Marker, frozen=True):
    crc32: int | None = None  # earlier releases wrote none


class _TimedEvent(msgspec.Struct, frozen=True):
    time: Annotated[float, msgspec.Meta(ge=0, lt=1e11)]


class BackupManifest(msgspec.Struct, frozen=True):
    record: CommitRecord  # recent_saves is only the head; archives may still lack their index
    job: Job
    record_hash: Hash | None = None  # None in the manifests of earlier releases


def describe_content(record: CommitRecord) -> tuple[object, ...]:
    """Return the fields of record that determine its backup."""
    head = record.step, record.chain_hash, record.data_cursor, record.checkpoints[-1]
    fields = (
        record.public_run_id,
        *_describe_revision(record),
        *head,
        record.archives,
        record.failure,
    )
    blobs = record.package_hash, record.sidecar_hashes, record.exclusion_hashes, record.paths_hash
    return (*fields, *blobs, record.dataset_path) if any(blobs) or record.dataset_path else fields


def _describe_revision(record: CommitRecord) -> tuple[object, ...]:
    return record.job_hashes[-1], record.lineage_hash, record.values_hash


class BackupStore:
    """Its methods raise OSError for a directory, and StoreUnavailableError for an object store."""

    def __init__(self, directory: Path, is_writer: bool = False) -> None:
        self.directory, self._is_writer = directory, is_writer
        self.checkpoints = ShardStore(directory / CHECKPOINTS_NAME)
        self.blobs = open_run_blobs(directory)
        # One damaged file must not cost a backup what no dataset can replace.
        self.spare_blobs = BlobStore(directory / _SPARE_BLOBS_NAME)
        self._checks = self.checkpoints.content_checks
        self._is_claimed = False  # so files without a marker were written while it was emptied
        self._writer_id = secrets.token_hex(8)
        self._protected_hashes: set[str] = set()  # of blobs that no late deletion can take

    def claim_directory(
        self, job: Job, may_be_outdated: bool = False, is_leader: bool = True
    ) -> BackupManifest | None:
        """Reserve the directory for job, and return its newest manifest that job can continue.

        Raises InputError if it holds anything else. may_be_outdated says that the run may have
        a later revision than job. Unless is_leader, the caller may yet be refused for its job or
        release, so only an empty directory is written to.
        """
        marker = _Marker(BACKUP_FORMAT_VERSION, hash_job_settings(job))
        names = list_files(self.directory).keys() - {"lost+found"}
        (stored_marker, is_backup), manifests = self._read_marker(), list(self.read_manifests())
        if stored_marker is None and not manifests and self._is_writer:
            list(BackupStore(self.directory).read_manifests())  # raises if that job is unknown
        if names and not (manifests or is_backup or self._is_claimed):
            raise InputError(f"--backup {self.directory} is neither empty nor a backup")
        newest, problem = None, None
        for manifest in manifests:
            if (may_be_outdated and hash_job(job) in manifest.record.job_hashes) or (
                reason := find_revision_problem(manifest.job, job, manifest.record.step)
            ) is None:
                newest = newest or manifest
            elif (
                newest is None and hash_job_settings(manifest.job) != marker.settings_hash
            ) or self._is_newest_intact(manifest, manifests):
                problem = reason
                break
        # A marker alone binds nothing: the job that wrote it may have been refused afterwards.
        is_foreign = stored_marker and stored_marker.settings_hash != marker.settings_hash
        if names - {MARKER_NAME} and newest is None and is_foreign:
            problem = "it is of another job"
        if problem:
            raise self._build_refusal(problem)
        if stored_marker != marker and (is_leader or not names):
            write_file(self.directory / MARKER_NAME, encode_value(marker))
        self._is_claimed = True
        return newest

    def read_manifests(self, step: int | None = None) -> Iterator[BackupManifest]:
        """Yield the well-formed manifests, or those of step, from the newest to the oldest.

        One with a media error is skipped only if another of its step or a later one is readable.
        A writer also skips a single one, which earlier releases had no copy of unless for an edit.
        """
        failed_step, read_error, has_result, may_skip = -1, None, False, self._is_writer
        for named_step, _, path in reversed(self._list_manifests()):
            if step not in (None, named_step):
                continue
            if not has_result and named_step < failed_step:
                break
            try:
                manifest = self._read_manifest(named_step, path)
            except OSError as error:
                if not is_media_error(error):
                    raise
                _logger.warning("cannot read %s: %s", path, error)
                if not may_skip:
                    failed_step = named_step
                    read_error = OSError(error.errno, error.strerror, str(path))
                may_skip = False
                continue
            if manifest:
                has_result = True
                yield manifest
        if read_error and not has_result:
            raise read_error

    def find_newest_step(self) -> int | None:
        """Return the highest step that has a manifest, intact or not."""
        return max((step for step, _, _ in self._list_manifests()), default=None)

    def sync_files(self) -> None:
        """Make the files durable that an earlier attempt or process has written."""
        if not isinstance(self.directory, S3Path):
            sync_tree(self.directory)

    def is_intact(self, manifest: BackupManifest) -> bool:
        """Return whether the ledger and the chunks of manifest's own step match their hashes."""
        record, path = manifest.record, self._get_ledger_path(manifest.record)
        has_ledger = self._checks.run_check(
            path, record.chain_hash, [path], lambda: bool(self._read_ledger(record))
        )
        return has_ledger and self.checkpoints.has_intact_chunks(record.checkpoints[-1])

    def read_history(self) -> History:
        """Return the newest intact step. Its manifests omit the archives that lack a file."""
        self._read_marker()
        listing = None
        # A leader that writes meanwhile deletes the steps that are being read.
        while listing != (listing := self._list_manifests()):
            manifests = list(self.read_manifests())
            for index, manifest in enumerate(manifests):
                record = manifest.record
                if not (entries := self._read_ledger(record)):
                    _logger.warning("the backup of step %d has a damaged ledger", record.step)
                elif not self.checkpoints.has_intact_chunks(record.checkpoints[-1]):
                    _logger.warning("the backup of step %d has a damaged shard", record.step)
                elif history := self._build_history(
                    functools.reduce(self._adopt_revision, manifests[:index][::-1], manifest),
                    entries,
                ):
                    return history
        if listing:
            raise MismatchError(f"every backup in {self.directory} is damaged")
        raise InputError(f"{self.directory} has no complete backup yet")

    def read_events(self) -> bytes:
        """A log whose first line was damaged is stored under two names, so lines may repeat."""
        directory = self.directory / _EVENTS_NAME
        while True:
            files = list_files(directory)
            logs = [_read_unless_unreadable(path, _MAX_EVENT_LOG_BYTES) for path in files.values()]
            # A leader that writes meanwhile deletes the earlier version of its log.
            if b"" not in logs or list_files(directory).keys() == files.keys():
                break
        contents = (log if log.endswith(b"\n") else log + b"\n" for log in logs if log)
        return b"".join(dict.fromkeys(line for log in contents for line in log.splitlines(True)))

    def check_job_values(self, stored: BackupManifest, lineage: bytes) -> None:
        """Raise InputError if lineage lacks a value that the job file of stored excludes."""
        from exactring.datasets.lineage_revisions import find_removed_column  # loads NumPy

        values_hash = stored.record.values_hash
        values = values_hash != EMPTY_HASH and self.read_blob(values_hash)
        if values and (column := find_removed_column(values, lineage)) and self.is_intact(stored):
            raise self._build_refusal(_describe_missing_value(column))

    def check_revision(self, record: CommitRecord, has_all_values: HasAllValues) -> None:
        """Raise InputError if, with record, a reader would lack its or the backup's exclusions.

        The backup must have the lineage of record. claim_directory compares the excluded records.
        """
        manifests = list(self.read_manifests())
        for manifest in manifests:
            stored, problem = manifest.record, None
            if column := self._find_missing_column(stored, record, has_all_values):
                problem = _describe_missing_value(column)
            elif stored.step > record.step and (
                stored.job_hashes[-1] != record.job_hashes[-1]
                or self._find_missing_column(record, stored, has_all_values)
            ):
                problem = (
                    f"its step {stored.step} has other exclusions, and remains the newest until "
                    "the run reaches that step"
                )
            if problem and self._is_newest_intact(manifest, manifests):
                raise self._build_refusal(problem)

    def list_blob_copies(self, blob_hash: str) -> list[Copy]:
        def read_added_copy() -> Iterator[bytes]:
            stores = (item for item in self._list_added_blobs() if item.has_blob(blob_hash))
            yield from next(stores, self.blobs).open_copy(blob_hash)

        copies = [store.open_copy(blob_hash) for store in (self.blobs, self.spare_blobs)]
        return [*copies, read_added_copy()]

    def has_blob(self, blob_hash: str) -> bool:
        """Return whether the blob is intact, or was deleted late and has an added copy."""
        return self.blobs.has_blob(blob_hash) or (
            blob_hash not in self.blobs.list_stored_hashes()
            and any(store.has_blob(blob_hash) for store in self._list_added_blobs())
        )

    def import_blobs(
        self, source: BlobStore, hashes: Collection[str], spare_hashes: Collection[str]
    ) -> list[str]:
        """Write and read back the blobs that differ. Return those that source lacks too."""
        missing_hashes = []
        added_blobs = BlobStore(self.directory / _ADDED_BLOBS_NAME / self._writer_id)
        for store, expected in (
            (self.blobs, hashes),
            (self.spare_blobs, spare_hashes),
            (added_blobs, self._list_added_hashes(hashes)),
        ):
            differing = expected
            with suppress(OSError):  # an unreadable file is replaced
                differing = store.list_missing_hashes(expected) if expected else ()
            for blob_hash in differing:
                if not store.import_blob(source, blob_hash):
                    missing_hashes.append(blob_hash)
                elif not store.has_blob(blob_hash):
                    raise ExactringError(
                        f"{store.get_path(blob_hash)} differs from what was written"
                    )
        self._protected_hashes = set(hashes).difference(missing_hashes)
        return missing_hashes

    def find_missing_blob(
        self, record: CommitRecord, job: Job, converted: Mapping[str, bytes]
    ) -> str | None:
        """Return the hash of a blob that an export of job needs, and that is absent or damaged.

        converted has the blobs that were derived from the files of an earlier release.
        """
        hashes = list_referenced_blobs(record, job, lambda x: converted.get(x) or self.read_blob(x))
        hashes = self.blobs.list_missing_hashes(item for item in hashes if item not in converted)
        return next(itertools.filterfalse(self.has_blob, hashes), None)

    def write_events(self, events: bytes) -> None:
        """Store one coordinator's event log, under the time of its first well-formed event.

        The name also has its size, so a delayed write replaces no later version.
        """
        if (start_time := _find_start_time(events)) is None:
            return
        directory, prefix = self.directory / _EVENTS_NAME, f"{start_time:018.6f}"
        write_file(directory / (name := f"{prefix}-{len(events):012d}.jsonl"), events)
        with suppress(OSError, ExactringError):  # the backup is only larger than it need be
            for other_name, path in list_files(directory, f"{prefix}-{'[0-9]' * 12}.jsonl").items():
                if other_name < name:
                    path.unlink(missing_ok=True)

    def write_results(self, result_lines: Collection[bytes]) -> bool:
        """Store the validation results that differ, and return whether there were any."""
        is_written = False
        for line in result_lines:
            name = f"result-{hashlib.sha256(line).hexdigest()}.jsonl"
            if _read_unless_unreadable(path := self.directory / _EVENTS_NAME / name) != line:
                write_file(path, line)
                is_written = True
        return is_written

    def has_history(self, history: History, archives: Collection[CheckpointId]) -> bool:
        """Return whether the newest manifests of history's step are intact, and describe it."""
        manifests = self.read_manifests(history.record.step)
        stored = list(itertools.islice(manifests, MANIFEST_COPY_COUNT))
        expected = [describe_content(_build_record(history.record, archives))] * MANIFEST_COPY_COUNT
        return [describe_content(item.record) for item in stored] == expected and self.is_intact(
            stored[0]
        )

    def write_manifest(self, history: History, archives: Collection[CheckpointId]) -> None:
        """Complete the backup of history, whose head checkpoint has its index."""
        record = _build_record(history.record, archives)
        # Listed before the check of the revision, so that a deposed leader cannot outrank an edit.
        numbers = [number for step, number, _ in self._list_manifests() if step == record.step]
        newest = self.claim_directory(history.job)
        manifest, is_intact = BackupManifest(record, history.job, _hash_record(record)), False
        with suppress(OSError):  # an unreadable ledger is replaced
            is_intact = self.is_intact(manifest)
        if not is_intact:
            entries = history.entries[: record.step + 1]
            write_file(self._get_ledger_path(record), encode_entries(entries))
        if not self.checkpoints.has_valid_upload(record.checkpoints[-1]):
            raise ExactringError(f"the upload of step {record.step} was cancelled or is damaged")
        # An edit skips the numbers that a deposed leader may have chosen.
        is_edit = newest and _describe_revision(newest.record) != _describe_revision(record)
        first_number = max(numbers, default=0) + 1 + (MANIFEST_COPY_COUNT if is_edit else 0)
        for number in range(first_number, first_number + MANIFEST_COPY_COUNT):
            name = f"step-{record.step:09d}-{number:06d}.json"
            write_file(self.directory / MANIFESTS_NAME / name, msgspec.json.encode(manifest))

    def delete_old_steps(self, head_step: int, retained_steps: Collection[int]) -> None:
        """Delete all but the newest intact steps up to head_step, except retained_steps.

        A damaged step among those keeps its manifest, which may have an edit.
        """
        steps = {step for step, _, _ in self._list_manifests() if step <= head_step}
        # A manifest may lack its shards: see MANIFEST_TIMEOUT_S.
        uploaded_steps = list(filter(self.checkpoints.list_step_files, sorted(steps, reverse=True)))
        kept_steps = self._choose_kept_steps(uploaded_steps)
        first_step, other_steps = min(kept_steps, default=0), {*uploaded_steps} - {*kept_steps}
        for step, path in (*self._list_steps(MANIFESTS_NAME), *self._list_steps(_LEDGERS_NAME)):
            if step < first_step:
                self.checkpoints.delete_file(path)
        for step, _ in self._list_steps(CHECKPOINTS_NAME):
            if (step < first_step or step in other_steps) and step not in retained_steps:
                with suppress(OSError):  # a worker of another user may own the directory
                    self.checkpoints.delete_step(step)
        self._collect_blobs()

    def delete_abandoned_uploads(
        self,
        head_step: int,
        retained_steps: Collection[int],
        failed_steps: Collection[int],
        owner: UploadOwner,
    ) -> None:
        """Delete what interrupted backups have left before head_step, except retained_steps.

        failed_steps are those that owner has uploaded, and whose manifest it has not in flight.
        """
        named_steps = {step for step, _, _ in self._list_manifests()}
        newest_step, manifests = max(named_steps, default=0), list(self.read_manifests())
        retained_steps = {*retained_steps, *(c.step for m in manifests for c in m.record.archives)}
        pending_steps = []
        for step, _ in self._list_steps(CHECKPOINTS_NAME):
            if step >= head_step or step in named_steps or step in retained_steps:
                continue
            if step < newest_step or not self._may_get_manifest(step, failed_steps, owner):
                self._delete_upload(step)
            else:
                pending_steps.append(step)
        if len(named_steps) > RETAINED_MANIFEST_COUNT and newest_step <= head_step:
            newest = next(self.read_manifests(newest_step), None)
            if newest and self.is_intact(newest):
                self.delete_old_steps(newest_step, retained_steps)
        for step in pending_steps:
            # A writer looks for the cancellation after its ledger and after its manifest. So it
            # either sees that and confirms nothing, or the listings below show its file.
            self.checkpoints.cancel_uploads(step)
            if not self._has_recent_ledger(step) and all(
                step != named_step for named_step, _, _ in self._list_manifests()
            ):
                self._delete_upload(step)

    def delete_interrupted_uploads(
        self,
        head_step: int,
        retained_steps: Collection[int],
        state_byte_count: int,
        owner: UploadOwner,
    ) -> None:
        """Make room to repeat an upload from head_step on, or of a new one of retained_steps."""
        stored_steps = {c.step for m in self.read_manifests() for c in m.record.archives}
        new_steps = set(retained_steps) - stored_steps
        for step, _ in self._list_steps(CHECKPOINTS_NAME):
            if step >= head_step or step in new_steps:
                self.checkpoints.delete_unindexed_uploads(
                    step, state_byte_count, owner.is_from_exited_process
                )

    def _collect_blobs(self) -> None:
        """Delete none unless every manifest shows what it needs. A new one may be in flight."""
        cutoff_unix_s = time.time() - MANIFEST_TIMEOUT_S  # first, since this process may be paused
        manifest_count, manifests = len(self._list_manifests()), list(self.read_manifests())
        hashes: set[str] = set()
        for record, job in ((item.record, item.job) for item in manifests):
            if job.data.dataset_hash and not (
                record.package_hash and self.blobs.has_blob(record.package_hash)
            ):
                return
            hashes.update(list_referenced_blobs(record, job, self.blobs.read_blob))
        if hashes and manifest_count <= len(manifests):
            for store in self.blobs, self.spare_blobs, *self._list_added_blobs():
                store.collect_garbage(hashes, cutoff_unix_s)

    def _list_added_hashes(self, hashes: Collection[str]) -> set[str]:
        """Return those that the newest manifest does not need, so that a leader may delete them.

        Its request can arrive at any later time, so they get a copy in a directory of this writer.
        """
        added_hashes = set(hashes) - self._protected_hashes
        if not (added_hashes and (newest := next(self.read_manifests(), None))):
            return set()
        with suppress(OSError):
            added_hashes -= {*list_referenced_blobs(newest.record, newest.job, self.read_blob)}
        return added_hashes

    def _list_added_blobs(self) -> list[BlobStore]:
        directories = list_files(self.directory / _ADDED_BLOBS_NAME, _WRITER_NAME).values()
        return list(map(BlobStore, directories))

    def _choose_kept_steps(self, steps: list[int]) -> list[int]:
        """Return the first of steps and the next intact ones; the first ones if too few are."""

        def may_be_intact(step: int) -> bool:
            with suppress(OSError):  # a failed read is not damage
                return any(map(self.is_intact, self.read_manifests(step)))
            return True

        if len(steps) > RETAINED_MANIFEST_COUNT:
            intact_steps = filter(may_be_intact, steps[1:])
            kept_steps = [steps[0], *itertools.islice(intact_steps, RETAINED_MANIFEST_COUNT - 1)]
            if len(kept_steps) == RETAINED_MANIFEST_COUNT:
                return kept_steps
        return steps[:RETAINED_MANIFEST_COUNT]

    def _is_newest_intact(self, manifest: BackupManifest, manifests: list[BackupManifest]) -> bool:
        """A damaged one of a later step may have been written before manifest's edit."""
        return next(filter(self.is_intact, manifests), None) is manifest

    def _adopt_revision(self, intact: BackupManifest, skipped: BackupManifest) -> BackupManifest:
        """Return intact with the revision of skipped if that keeps all of intact's exclusions."""
        record, other = intact.record, skipped.record
        if (
            (skipped.job == intact.job and other.file_hashes == record.file_hashes)
            or find_revision_problem(intact.job, skipped.job, record.step)
            or (record.lineage_hash and not other.lineage_hash)  # an earlier release wrote it
            or self._find_missing_column(record, other)
        ):
            return intact
        names = "step", "data_cursor", "chain_hash", "recent_saves", "archives"
        fields = {name: getattr(record, name) for name in names}
        return BackupManifest(msgspec.structs.replace(other, failure=None, **fields), skipped.job)

    def _has_recent_ledger(self, step: int) -> bool:
        ages_s = (time.time() - path.stat().st_mtime_ns / 1e9 for path in self._list_ledgers(step))
        return any(abs(age_s) < MANIFEST_TIMEOUT_S for age_s in ages_s)

    def _list_ledgers(self, step: int) -> list[Path]:
        return [path for named_step, path in self._list_steps(_LEDGERS_NAME) if named_step == step]

    def _delete_upload(self, step: int) -> None:
        self.checkpoints.delete_step(step, self._list_ledgers(step))

    def _may_get_manifest(
        self, step: int, failed_steps: Collection[int], owner: UploadOwner
    ) -> bool:
        """Another leader may be paused, and the request of one that has exited may be delayed."""
        names = list_files(self.checkpoints.get_step_directory(step), "*.shard")
        other_names = [name for name in names if not name.startswith(owner.prefix)]
        if not other_names:
            return step not in failed_steps
        return (
            (len(other_names) < len(names) and step not in failed_steps)
            or not all(map(owner.is_from_exited_process, other_names))
            or step in dict(self._list_steps(_LEDGERS_NAME))  # written before the manifest
        )

    def _build_refusal(self, problem: str) -> InputError:
        return InputError(f"--backup {self.directory} cannot take this job: {problem}")

    def _find_missing_column(
        self,
        expected: CommitRecord,
        record: CommitRecord,
        has_all_values: HasAllValues = lambda *_: False,
    ) -> str | None:
        """Return a column with a value that only expected excludes, if both lineages are intact."""
        from exactring.datasets.lineage_revisions import find_missing_column  # loads NumPy

        if expected.lineage_hash == record.lineage_hash:
            return None
        first, second = map(self._read_lineage, (expected, record))
        if not first or second is None:
            return None
        column = find_missing_column(first, second)
        return None if column is None or has_all_values(first, second) else column

    def read_blob(self, blob_hash: str) -> bytes | None:
        return read_verified(blob_hash, self.list_blob_copies(blob_hash))

    def _read_lineage(self, record: CommitRecord) -> bytes | None:
        if record.lineage_hash is None:
            return None
        return b"" if record.lineage_hash == EMPTY_HASH else self.read_blob(record.lineage_hash)

    def _list_manifests(self) -> list[tuple[int, int, Path]]:
        """Return the step, the number within that step and the path of each, in order."""
        files = list_files(self.directory / MANIFESTS_NAME)
        matches = ((MANIFEST_NAME.fullmatch(name), path) for name, path in files.items())
        return sorted((int(match[1]), int(match[2]), path) for match, path in matches if match)

    def _list_steps(self, directory_name: str) -> list[tuple[int, Path]]:
        files = list_files(self.directory / directory_name)
        pattern = _STEP_NAMES[directory_name]
        matches = ((pattern.fullmatch(name), path) for name, path in files.items())
        return sorted((int(match[1]), path) for match, path in matches if match)

    def _read_manifest(self, step: int, path: Path) -> BackupManifest | None:
        try:
            manifest = msgspec.json.decode(read_file(path), type=BackupManifest)
        except DECODE_ERRORS as error:
            _logger.warning("ignoring %s: %s", path, error)
            return None
        record = manifest.record
        has_job = hash_job(manifest.job) == record.job_hashes[-1]
        has_checksum = manifest.record_hash == _hash_record(record) or (
            manifest.record_hash is None and not any(map(self._is_misnamed, record.archives))
        )
        if has_job and has_checksum and record.checkpoints[-1].step == record.step == step:
            return manifest
        _logger.warning("ignoring %s, which is altered", path)
        return None

    def _read_marker(self) -> tuple[_Marker | None, bool]:
        """Return the marker unless it is missing or damaged, and whether a backup may have it.

        The manifests name its job too.
        """
        path = self.directory / MARKER_NAME
        if (content := _read_unless_unreadable(path)) is None:
            return None, True
        try:
            marker: _StoredMarker = decode_value(content, _StoredMarker)
        except DECODE_ERRORS:
            return None, b'"settings_hash":' in content or b',"crc32":' in content
        if 1 <= marker.format_version <= BACKUP_FORMAT_VERSION:
            return _Marker(marker.format_version, marker.settings_hash), True
        if marker.crc32 is None:  # every later format has a checksum
            return None, True
        raise InputError(
            f"{path} has format_version {marker.format_version}; this release reads "
            f"1 to {BACKUP_FORMAT_VERSION}"
        )

    def _is_misnamed(self, archive: CheckpointId) -> bool:
        """Return whether an index has only archive's step or only its hash, so one was altered."""
        name, directory = f"{archive.manifest_hash}.index", self.checkpoints.get_step_directory
        if own_names := list_files(directory(archive.step), "*.index"):
            return name not in own_names
        return any(is_regular_file(path / name) for _, path in self._list_steps(CHECKPOINTS_NAME))

    def _read_ledger(self, record: CommitRecord) -> list[LedgerEntry]:
        """Return no entries unless they form the chain that record names."""
        content = read_file(self._get_ledger_path(record), (record.step + 1) * _MAX_ENTRY_BYTES)
        try:
            entries = decode_entries(content)
        except DECODE_ERRORS:
            return []
        head = [(entry.step, entry.chain_hash) for entry in entries[-1:]]
        is_linked = find_broken_link(None, entries) is None
        return entries if is_linked and head == [(record.step, record.chain_hash)] else []

    def _build_history(self, stored: BackupManifest, entries: list[LedgerEntry]) -> History | None:
        checkpoints, read_manifest = stored.record.checkpoints, self.checkpoints.read_manifest
        manifests = {c.manifest_hash: value for c in checkpoints if (value := read_manifest(c))}
        has_head = checkpoints[-1].manifest_hash in manifests
        return History(stored.record, stored.job, entries, manifests) if has_head else None

    def _get_ledger_path(self, record: CommitRecord) -> Path:
        return self.directory / _LEDGERS_NAME / f"step-{record.step:09d}-{record.chain_hash}.jsonl"


def _read_unless_unreadable(path: Path, max_byte_count: int = MAX_DOCUMENT_BYTES) -> bytes | None:
    """Return None after a media error, for a file whose content the backup has elsewhere too."""
    try:
        return read_file(path, max_byte_count)
    except OSError as error:
        if not is_media_error(error):
            raise
        _logger.warning("cannot read %s: %s", path, error)
        return None


def _find_start_time(events: bytes) -> float | None:
    for line in events.splitlines():
        with suppress(*DECODE_ERRORS):
            return msgspec.json.decode(line, type=_TimedEvent).time
    return None


def _describe_missing_value(column: str) -> str:
    return f"it has an excluded value or range of {column=} that the run lacks"


def _build_record(record: CommitRecord, archives: Collection[CheckpointId]) -> CommitRecord:
    return msgspec.structs.replace(
        record,
        recent_saves=(record.checkpoints[-1],),
        spare_saves=(),
        pinned_saves=(),
        archives=tuple(sorted(archives, key=lambda item: item.step)),
    )


def _hash_record(record: CommitRecord) -> str:
    return hashlib.sha256(msgspec.json.encode(describe_content(record))).hexdigest()
