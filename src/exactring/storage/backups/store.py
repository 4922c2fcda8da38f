"""A backup in a directory or an object store. Its manifests are named by step.

So no writer can replace a newer manifest, not even a leader that was deposed meanwhile.
"""

import functools
import hashlib
import itertools
import logging
import re
import time
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import msgspec

from exactring.errors import ExactringError, InputError, MismatchError
from exactring.job.hashes import hash_job, hash_job_settings
from exactring.job.revision import find_revision_problem
from exactring.job.spec import Job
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
from exactring.storage.commit_record import (
    EMPTY_HASH,
    CheckpointId,
    CommitRecord,
    Hash,
    History,
)
from exactring.storage.ledger.entry import (
    LedgerEntry,
    decode_entries,
    encode_entries,
    find_broken_link,
)
from exactring.storage.referenced_blobs import list_referenced_blobs
from exactring.system.decoding import DECODE_ERRORS

BACKUP_FORMAT_VERSION = 2  # the records of format 1 name no package
RETAINED_MANIFEST_COUNT = 2  # a reader may still be loading the older one
MANIFEST_TIMEOUT_S = 300.0  # after its ledger. A later manifest may find its shards deleted.
_LEDGERS_NAME, _EVENTS_NAME, _SPARE_BLOBS_NAME = "ledgers", "events", "preprocessing-copies"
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

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.checkpoints = ShardStore(directory / CHECKPOINTS_NAME)
        self.blobs = open_run_blobs(directory)
        # One damaged file must not cost a backup what no dataset can replace.
        self.spare_blobs = BlobStore(directory / _SPARE_BLOBS_NAME)
        self._checks = self.checkpoints.content_checks
        self._is_claimed = False  # so files without a marker were written while it was emptied

    def claim_directory(self, job: Job, may_be_outdated: bool = False) -> BackupManifest | None:
        """Reserve the directory for job, and return its newest manifest that job can continue.

        Raises InputError if it holds anything else. may_be_outdated says that the run may have
        a later revision than job.
        """
        marker = _Marker(BACKUP_FORMAT_VERSION, hash_job_settings(job))
        names = list_files(self.directory).keys() - {"lost+found"}
        stored_marker, manifests = self._read_marker(), list(self.read_manifests())
        if names and not (manifests or stored_marker or self._is_claimed):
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
        if stored_marker != marker:
            write_file(self.directory / MARKER_NAME, msgspec.json.encode(marker))
        self._is_claimed = True
        return newest

    def read_manifests(self, step: int | None = None) -> Iterator[BackupManifest]:
        """Yield the well-formed manifests, or those of step, from the newest to the oldest."""
        for named_step, _, path in reversed(self._list_manifests()):
            if step not in (None, named_step):
                continue
            try:
                manifest = msgspec.json.decode(read_file(path), type=BackupManifest)
            except DECODE_ERRORS as error:
                _logger.warning("ignoring %s: %s", path, error)
                continue
            record = manifest.record
            has_job = hash_job(manifest.job) == record.job_hashes[-1]
            has_checksum = manifest.record_hash == _hash_record(record) or (
                manifest.record_hash is None and not any(map(self._is_misnamed, record.archives))
            )
            if (
                has_job
                and has_checksum
                and record.checkpoints[-1].step == record.step == named_step
            ):
                yield manifest
            else:
                _logger.warning("ignoring %s, which is altered", path)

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
        paths = list_files(self.directory / _EVENTS_NAME).values()
        logs = (read_file(path, _MAX_EVENT_LOG_BYTES) for path in paths)
        return b"".join(dict.fromkeys(line for log in logs for line in log.splitlines(True)))

    def check_job_values(self, stored: BackupManifest, lineage: bytes) -> None:
        """Raise InputError if lineage lacks a value that the job file of stored excludes."""
        from exactring.datasets.lineage_revisions import find_removed_column  # loads NumPy

        values_hash = stored.record.values_hash
        values = values_hash != EMPTY_HASH and self._read_blob(values_hash)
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
        return [store.open_copy(blob_hash) for store in (self.blobs, self.spare_blobs)]

    def import_blobs(
        self, source: BlobStore, hashes: Collection[str], spare_hashes: Collection[str]
    ) -> list[str]:
        """Write and read back the blobs that differ. Return those that source lacks too."""
        missing_hashes = []
        for store, expected in (self.blobs, hashes), (self.spare_blobs, spare_hashes):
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
        return missing_hashes

    def find_missing_blob(self, record: CommitRecord, job: Job) -> str | None:
        """Return the hash of a blob that an export of job needs, and that is absent or damaged."""
        hashes = list_referenced_blobs(record, job, self.blobs.read_blob)
        return next(iter(self.blobs.list_missing_hashes(hashes)), None)

    def write_events(self, events: bytes) -> None:
        """Store one coordinator's event log, under the time of its first well-formed event."""
        for line in events.splitlines():
            with suppress(*DECODE_ERRORS):
                name = f"{msgspec.json.decode(line, type=_TimedEvent).time:018.6f}.jsonl"
                return write_file(self.directory / _EVENTS_NAME / name, events)
        return None

    def has_history(self, history: History, archives: Collection[CheckpointId]) -> bool:
        """Return whether the newest manifest of history's step is intact, and describes history."""
        stored = next(self.read_manifests(history.record.step), None)
        expected = describe_content(_build_record(history.record, archives))
        return bool(
            stored and describe_content(stored.record) == expected and self.is_intact(stored)
        )

    def write_manifest(self, history: History, archives: Collection[CheckpointId]) -> None:
        """Complete the backup of history, whose head checkpoint has its index."""
        record = _build_record(history.record, archives)
        # Listed before the check of the revision, so that a deposed leader cannot outrank an edit.
        numbers = [number for step, number, _ in self._list_manifests() if step == record.step]
        newest = self.claim_directory(history.job)
        if not self.is_intact(
            manifest := BackupManifest(record, history.job, _hash_record(record))
        ):
            entries = history.entries[: record.step + 1]
            write_file(self._get_ledger_path(record), encode_entries(entries))
        if not self.checkpoints.has_valid_upload(record.checkpoints[-1]):
            raise ExactringError(f"the upload of step {record.step} was cancelled or is damaged")
        # A reader skips a damaged manifest, so the one before it must have an edit too.
        is_edit = newest and _describe_revision(newest.record) != _describe_revision(record)
        for offset in (1, 2) if is_edit else (1,):
            name = f"step-{record.step:09d}-{max(numbers, default=0) + offset:06d}.json"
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
            for store in self.blobs, self.spare_blobs:
                store.collect_garbage(hashes, cutoff_unix_s)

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

    def _read_blob(self, blob_hash: str) -> bytes | None:
        return read_verified(blob_hash, self.list_blob_copies(blob_hash))

    def _read_lineage(self, record: CommitRecord) -> bytes | None:
        if record.lineage_hash is None:
            return None
        return b"" if record.lineage_hash == EMPTY_HASH else self._read_blob(record.lineage_hash)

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

    def _read_marker(self) -> _Marker | None:
        """Return None for a missing or damaged marker, whose job the manifests name too."""
        path = self.directory / MARKER_NAME
        try:
            marker = msgspec.json.decode(read_file(path), type=_Marker)
        except DECODE_ERRORS:
            return None
        if not 1 <= marker.format_version <= BACKUP_FORMAT_VERSION:
            raise InputError(
                f"{path} has format_version {marker.format_version}; this release reads "
                f"1 to {BACKUP_FORMAT_VERSION}"
            )
        return marker

    def _is_misnamed(self, archive: CheckpointId) -> bool:
        """Return whether an index has only archive's step or only its hash, so one was altered."""
        name, directory = f"{archive.manifest_hash}.index", self.checkpoints.get_step_directory
        if own_names := list_files(directory(archive.step), "*.index"):
            return name not in own_names
        return any((path / name).is_file() for _, path in self._list_steps(CHECKPOINTS_NAME))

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
