"""A directory's durable copy of a run's history: promise, commit record, job and ledger.

One small state file is replaced atomically and refers to the rest by checksum, so a crash leaves
either the old or the new history. Several processes may share a directory.
"""

import itertools
import secrets
import shutil
import zlib
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import closing, suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from exactring.cluster.chunk_listing import encode_listing
from exactring.cluster.consensus.acceptance import (
    accepts_commit,
    find_commit_defect,
    find_content_defect,
)
from exactring.cluster.consensus.vote_transfers import merge_transfers
from exactring.cluster.protocol import (
    ENTRIES_PER_PAGE,
    Commit,
    CommitDefect,
    MachineState,
    Promise,
    Start,
    StoreFilePart,
)
from exactring.errors import CorruptionError, InputError
from exactring.job.hashes import hash_job
from exactring.job.spec import Job, decode_job
from exactring.storage.checkpoints.file_deletion import delete_matching_files
from exactring.storage.checkpoints.manifest import hash_manifest
from exactring.storage.checkpoints.store import CheckpointStore
from exactring.storage.commit_record import (
    CommitRecord,
    History,
    Membership,
    RestoreMarker,
    Retention,
    VoteTransfer,
    continues_record,
    find_first_missing_step,
)
from exactring.storage.directories.blobs import (
    Blob,
    DamagedHistoryError,
    append_blob,
    is_media_error,
    read_block,
    read_blocks,
    write_blob,
)
from exactring.storage.directories.file_systems import read_file_system_id
from exactring.storage.directories.ledger_spool import LedgerSpool, encode_page
from exactring.storage.directories.restore_markers import create_marker, delete_markers, is_restored
from exactring.storage.directories.revision_files import REVISION_FILES_NAME, RevisionFileStore
from exactring.storage.directories.run_summary import SUMMARY_FILE, read_run_summary
from exactring.storage.ledger.entry import (
    LedgerEntry,
    decode_entries,
    encode_entries,
    find_broken_link,
)
from exactring.system.decoding import DECODE_ERRORS
from exactring.system.files import (
    create_directory,
    sync_directory,
    write_durably,
)
from exactring.system.locks import wait_for_lock

FORMAT_VERSION = 1
_FILE_NAME_PATTERN = r"state\.json|(job|ledger)-[0-9a-f]{8}\.jsonl?|restore-[0-9a-f]{16}\.marker"


class HistoryDelta(msgspec.Struct, frozen=True):
    """What a non-voter lacks of a peer's published history."""

    record: CommitRecord
    job: Job | None
    manifests: list[bytes]
    ledger: bytes  # one block of JSON Lines from the requested offset; it may go past the record
    files: list[bytes] = []  # of record.file_hashes


class _State(msgspec.Struct, frozen=True, kw_only=True):
    disk_id: str
    promised_epoch: int = 0
    promised_leader_id: str = ""
    settings_hash: str | None = None
    record: CommitRecord | None = None
    published: CommitRecord | None = None
    job: Blob | None = None
    ledger: Blob | None = None
    vote_transfers: tuple[VoteTransfer, ...] = ()
    marker: RestoreMarker | None = None


class _Envelope(msgspec.Struct, frozen=True):
    format_version: int
    checksum: int
    state: msgspec.Raw


class HistoryStore:
    def __init__(self, directory: Path) -> None:
        self.checkpoints = CheckpointStore(directory / "checkpoints")
        self._directory = directory / "history"
        self.revision_files = RevisionFileStore(self._directory / REVISION_FILES_NAME)
        self._lock_path = directory / "history.lock"
        self._disk_id: str | None = None
        self._durable_state: _State | None = None
        self._unreadable_names: set[str] = set()  # of the blobs whose last read had a media error

    def open_for_writing(self) -> str:
        """Return the disk id. An empty or damaged history gets a new one: it has no vote."""
        create_directory(self._lock_path.parent)
        with wait_for_lock(self._lock_path):
            self._disk_id = settings_hash = None
            try:
                state = self._read_state()
                settings_hash = state.record.settings_hash if state.record else state.settings_hash
                for blob in filter(None, (state.job, state.ledger)):
                    self._check_blob(blob)
            except DamagedHistoryError:
                state = self._create_empty_history(self._bind_chunks(settings_hash))
        self._disk_id = state.disk_id
        return state.disk_id

    def set_aside_history(self) -> None:
        with wait_for_lock(self._lock_path):
            self._disk_id = self._create_empty_history().disk_id

    def delete_history(self) -> None:
        """The user's own files stay, and so does their directory."""
        self.revision_files.delete_files()
        delete_matching_files(self._directory, _FILE_NAME_PATTERN)
        with suppress(OSError):
            self._directory.rmdir()

    def has_state_file(self) -> bool:
        return (self._directory / "state.json").exists()

    def read_disk_id(self) -> str:
        return self._disk_id or self._read_state().disk_id

    def read_promise(self) -> tuple[int, str]:
        state = self._read_state()
        return state.promised_epoch, state.promised_leader_id

    def read_vote_transfers(self) -> tuple[VoteTransfer, ...]:
        return _describe_state(self._read_state()).vote_transfers

    def read_settings_hash(self) -> str | None:
        return self._read_state().settings_hash

    def has_job_ended(self) -> bool:
        """Return whether the published record is the last, or that of a stop."""
        state = self._read_state()
        if (record := state.published) is None:
            return False
        is_stopped = record.failure is not None or record.stopped_at_unix_s is not None
        return is_stopped or bool(self.read_finished_job_hashes())

    def read_finished_job_hashes(self) -> tuple[str, ...]:
        """Return the job's revisions if its last step is published."""
        state = self._read_state()
        record = state.published
        if record is None or (state.job and state.job.name in self._unreadable_names):
            return ()
        return record.job_hashes if record.step == self._read_job(state, record).steps else ()

    def read_job_files(self) -> Iterator[Job]:
        """Yield each revision that decodes. It needs no state file, and verifies no checksum."""
        for path in self._directory.glob("job-*.json"):
            with suppress(FileNotFoundError, *DECODE_ERRORS):
                yield decode_job(path.read_bytes(), path)

    def read_machine_state(self, *, has_listing: bool = False) -> MachineState:
        """Return the state, which the leader takes as proof that it is durable."""
        state = self._read_state()
        if state != self._durable_state:
            # Its writer may have died, or failed, between the rename and the directory's fsync.
            sync_directory(self._directory)
            self._durable_state = state
        listing = None
        if has_listing:
            states = self.checkpoints.list_states()
            listing = {step: encode_listing(keys) for step, keys in states.items() if keys}
        manifest_hashes = tuple(self._read_manifests(state.record)) if state.record else ()
        return replace(
            _describe_state(state),
            manifest_hashes=manifest_hashes,
            file_hashes=self.revision_files.list_intact_hashes(),
            partial_file_sizes=self.revision_files.list_partial_sizes(),
            is_history_readable=self._is_readable(state),
            is_restored=self._is_restored(state),
            listing=listing,
            free_byte_count=shutil.disk_usage(self._directory).free,
            file_system_id=read_file_system_id(self._directory.stat().st_dev),
        )

    def read_ledger_size(self) -> int:
        ledger = self._read_state().ledger
        return ledger.byte_count if ledger else 0

    def read_delta(
        self,
        ledger_offset: int,
        job_hash: str,
        manifest_hashes: Collection[str],
        file_hashes: Collection[str] = (),
    ) -> HistoryDelta | None:
        """Return the published history without the parts that the arguments name, if any."""
        state = self._read_state()
        if (record := state.published) is None or state.ledger is None:
            return None
        job = None if job_hash == record.job_hashes[-1] else self._read_job(state, record)
        manifests = self._read_manifests(record, manifest_hashes)
        with (self._directory / state.ledger.name).open("rb") as file:
            file.seek(ledger_offset)  # the receiver checks the chain instead of the checksum
            ledger = read_block(file, state.ledger.byte_count)
        files = self.revision_files.read_record_files(record, file_hashes)
        return HistoryDelta(record, job, list(manifests.values()), ledger, files)

    def read_published_record(self) -> CommitRecord | None:
        try:
            return self._read_state().published
        except DamagedHistoryError:
            return None

    def read_stored_record(self) -> CommitRecord | None:
        """Return the newest record, published or not; None if absent or damaged."""
        try:
            return self._read_state().record
        except DamagedHistoryError:
            return None

    def read_history(self, *, is_published: bool, is_head_only: bool = False) -> History | None:
        """Return the newest published or the newest stored history; None if absent or damaged."""
        try:
            state = self._read_state()
            record = state.published if is_published else state.record
            if record is None or state.job is None or state.ledger is None:
                return None
            job = self._read_job(state, record)
            if is_head_only:  # `status` has no time to decode a long ledger
                entries = decode_entries(_find_line(self._read_blocks(state.ledger), record.step))
            else:
                pages = map(decode_entries, self._read_blocks(state.ledger))
                entries = list(itertools.chain.from_iterable(pages))[: record.step + 1]
        except DamagedHistoryError:
            return None
        return History(record, job, entries, self._read_manifests(record))

    def read_ledger_pages(self, last_step: int) -> Iterator[list[LedgerEntry]]:
        """Yield the stored entries up to last_step."""
        ledger = self._read_state().ledger
        for block in self._read_blocks(ledger) if ledger else ():
            yield [entry for entry in decode_entries(block) if entry.step <= last_step]

    def store_promise(self, promise: Promise) -> None:
        with wait_for_lock(self._lock_path):
            state = self._read_state()
            if promise.epoch > state.promised_epoch:
                state = replace(
                    state,
                    promised_epoch=promise.epoch,
                    promised_leader_id=promise.leader_id,
                    settings_hash=promise.settings_hash or state.settings_hash,
                )
                self._write_state(state)

    def store_vote_transfers(self, transfers: Iterable[VoteTransfer]) -> bool:
        """Return whether any of transfers was new."""
        with wait_for_lock(self._lock_path):
            state = self._read_state()
            if is_new := (merged := _add_transfers(state, transfers)) != _add_transfers(state, ()):
                self._write_records(state, merged)
        return is_new

    def release_vote(self, transfer: VoteTransfer) -> None:
        """Store transfer, and refuse the promised leader, which would count the vote here."""
        with wait_for_lock(self._lock_path):
            state = self._read_state()
            released = replace(_add_transfers(state, [transfer]), promised_leader_id="")
            self._write_records(state, released)

    def store_file_part(self, request: StoreFilePart) -> None:
        with wait_for_lock(self._lock_path):
            self._read_state()  # a wiped directory must not be created again
            self.revision_files.store_part(request)

    def store_commit(self, commit: Commit, entries: Sequence[LedgerEntry]) -> CommitDefect | None:
        """Store the record, unless it has a defect, is stale or entries do not fit."""
        with wait_for_lock(self._lock_path):
            state = self._read_state()
            if defect := find_commit_defect(state.record, commit, entries):
                return defect
            if accepts_commit(_describe_state(state), commit, entries):
                self._write_records(
                    state, self._extend(state, commit.record, commit.job, entries, commit.manifests)
                )
                self._delete_superseded_manifests(commit.record, state.published)
        return None

    def mark_published(self, order: tuple[int, int], frees_checkpoints: bool = True) -> None:
        with wait_for_lock(self._lock_path):
            state = self._read_state()
            if (record := state.record) and record.order == order:
                state = self._write_records(state, replace(state, published=record), is_head=True)
                self._delete_unused_files(state)
                if frees_checkpoints:
                    self.delete_checkpoints(record.retention)
                else:
                    self._delete_superseded_manifests(record, record)

    def store_delta(
        self,
        delta: HistoryDelta,
        leader_id: str,
        later_blocks: Iterable[bytes] = (),
        record_progress: Callable[[], None] = lambda: None,
    ) -> bool:
        """Store a published record as leader_id's commit would; return whether it was accepted.

        later_blocks continue delta.ledger, and are consumed only as far as the record needs them.
        It deletes no chunks, because it may arrive long after the record's publication.
        record_progress is called for each page of entries that is processed under the lock.
        """
        with closing(LedgerSpool(self._directory.parent)) as entries:
            blocks = itertools.chain([delta.ledger], later_blocks)
            is_linked = _spool_linked_entries(blocks, delta.record.step, entries)
            entries.record_progress = record_progress
            return is_linked and self._store_copy(delta, leader_id, entries)

    def _store_copy(
        self, delta: HistoryDelta, leader_id: str, entries: Sequence[LedgerEntry]
    ) -> bool:
        record = delta.record
        if delta.job is not None and hash_job(delta.job) != record.job_hashes[-1]:
            return False
        commit = Commit(record, leader_id, delta.job, delta.manifests)
        with wait_for_lock(self._lock_path):
            previous = state = self._read_state()
            if state.record != record:
                if not accepts_commit(_describe_state(state), commit, entries):
                    return False
                state = self._extend(state, record, delta.job, entries, delta.manifests)
            self.revision_files.store_files(delta.files)
            state = self._write_records(previous, replace(state, published=record))
            self._delete_unused_files(state)
            self._delete_superseded_manifests(record, record)
        return True

    def delete_checkpoints(self, retention: Retention) -> None:
        """Delete the steps outside retention, except what a slow disk has written last.

        The archives of this directory's own published record stay, whatever retention says.
        """
        published = self.read_published_record()
        kept_steps = {
            *retention.steps,
            *(item.step for item in (published.archives if published else ())),
        }
        latest_steps = self.checkpoints.find_latest_writes(max(retention.steps))
        self.checkpoints.delete_steps(retention.first_step, {*kept_steps, *latest_steps})

    def begin_generation(self, start: Start, run_id: str, step: int) -> None:
        """Delete the saves that no record will name. Call it before writing any at or after step.

        Only the machine's first worker to begin a generation deletes. One that is late, as after
        a pause, would delete what the others have saved since.
        """
        path, prefix = self._lock_path.with_name("generation"), f"{run_id} ".encode()
        marker = prefix + b"%020d" % start.generation
        with wait_for_lock(path), path.open("r+b") as file:
            previous = file.read(len(marker))
            if previous.startswith(prefix) and previous >= marker:
                return
            if start.retention:  # a joiner has missed the publications
                self.delete_checkpoints(start.retention)
            if start.last_recorded_step is not None:
                self.checkpoints.delete_later_chunks(start.last_recorded_step, step)
            file.seek(0)
            file.write(marker)

    def store_published(self, history: History) -> None:
        """Store a published history in one step, as a coordinator does for its own copy."""
        self.store_history(history, is_published=True)

    def store_history(self, history: History, *, is_published: bool) -> None:
        """An unpublished history is ignored if it contradicts the published record."""
        with wait_for_lock(self._lock_path):
            state = self._read_state()
            if state.published and not (is_published or continues_record(history, state.published)):
                return
            stored = state.record if self._is_readable(state) else None
            first_step = find_first_missing_step(stored, history.entries)
            has_job = stored and stored.job_hashes[-1] == history.record.job_hashes[-1]
            manifests = [
                history.manifests[item.manifest_hash]
                for item in history.record.checkpoints
                if item.manifest_hash in history.manifests
                and not self.checkpoints.read_manifest(item.step, item.manifest_hash)
            ]
            job, entries = None if has_job else history.job, history.entries[first_step:]
            commit = Commit(history.record, "", job, manifests)
            if defect := find_content_defect(stored, commit, entries):
                raise CorruptionError(f"the history in memory is damaged: {defect.reason}")
            state = self._extend(state, history.record, job, entries, manifests)
            self._write_state(replace(state, published=history.record) if is_published else state)
            if is_published:
                self._delete_unused_files(state)
                self.delete_checkpoints(history.record.retention)

    def _bind_chunks(self, settings_hash: str | None) -> str | None:
        """Return the job of any chunks, which the next job would otherwise delete as its own."""
        directory = self._directory.parent
        if not any(self.checkpoints.directory.glob("step-*/*.chunks")):
            (directory / SUMMARY_FILE).unlink(missing_ok=True)
            return None
        summary = read_run_summary(directory)
        return settings_hash or (summary.settings_hash if summary else None)

    def _create_empty_history(self, settings_hash: str | None = None) -> _State:
        if self._directory.exists():
            self._directory.rename(f"{self._directory}.damaged-{secrets.token_hex(4)}")
        create_directory(self._directory)
        state = _State(disk_id=secrets.token_hex(16), settings_hash=settings_hash)
        self._write_state(state)
        return state

    def _check_blob(self, blob: Blob) -> None:
        """A media error may pass, so the directory keeps its vote, and the blob is replaced."""
        try:
            next(self._read_blocks(blob), None)
        except OSError as error:
            if not is_media_error(error):
                raise

    def _read_blocks(self, blob: Blob) -> Iterator[bytes]:
        self._unreadable_names.discard(blob.name)
        try:
            yield from read_blocks(self._directory, blob)
        except OSError as error:
            if is_media_error(error):
                self._unreadable_names.add(blob.name)
            raise

    def _is_readable(self, state: _State) -> bool:
        names = (blob.name for blob in (state.job, state.ledger) if blob)
        return self._unreadable_names.isdisjoint(names)

    def _extend(
        self,
        state: _State,
        record: CommitRecord,
        job: Job | None,
        entries: Sequence[LedgerEntry],
        manifests: list[bytes],
    ) -> _State:
        by_hash = {hash_manifest(manifest): manifest for manifest in manifests}
        for checkpoint in record.checkpoints:
            if (manifest := by_hash.get(checkpoint.manifest_hash)) is not None:
                # If record arrives late, a later publication may be deleting its step.
                with suppress(FileNotFoundError):
                    self.checkpoints.write_manifest(checkpoint.step, manifest)
        if job is not None:
            state = replace(
                state, job=write_blob(self._directory, "job", ".json", [msgspec.json.encode(job)])
            )
        if state.ledger is None or (entries and entries[0].step == 0):
            state = replace(
                state,
                ledger=write_blob(self._directory, "ledger", ".jsonl", _encode_blocks(entries)),
            )
        elif entries:
            state = replace(
                state, ledger=append_blob(self._directory, state.ledger, _encode_blocks(entries))
            )
        return replace(state, record=record)

    def _delete_superseded_manifests(
        self, record: CommitRecord, published: CommitRecord | None
    ) -> None:
        """A voter in a crash loop and a quarantined machine store records, but get no Published.

        It depends only on the stored records, so it also completes an interrupted deletion.
        """
        kept_steps = {*record.retention.steps, *(published.retention.steps if published else ())}
        self.checkpoints.delete_lone_manifests(record.retention.first_step, kept_steps)

    def _delete_unused_files(self, state: _State) -> None:
        used_names = {
            "state.json",
            *(item.name for item in (state.job, state.ledger, state.marker) if item),
        }
        delete_matching_files(self._directory, _FILE_NAME_PATTERN, used_names)

    def _read_state(self) -> _State:
        path = self._directory / "state.json"
        try:
            envelope = msgspec.json.decode(path.read_bytes(), type=_Envelope)
            if zlib.crc32(envelope.state, envelope.format_version) != envelope.checksum:
                raise DamagedHistoryError(f"{path} does not match its checksum")
            if envelope.format_version != FORMAT_VERSION:
                raise InputError(f"{path} has format {envelope.format_version}, of a newer release")
            state = msgspec.json.decode(envelope.state, type=_State)
        except (FileNotFoundError, NotADirectoryError, *DECODE_ERRORS) as error:
            raise DamagedHistoryError(f"{path} is unreadable: {error}") from error
        if self._disk_id not in (None, state.disk_id):
            raise DamagedHistoryError(f"{path} has been replaced by that of another disk")
        return state

    def _is_restored(self, state: _State) -> bool:
        """Without the lock, another thread may have replaced the marker of state."""
        return (
            is_restored(self._directory, state.marker) and self._read_state().marker == state.marker
        )

    def _write_records(self, previous: _State, state: _State, is_head: bool = False) -> _State:
        """Renew the marker if the votes change.

        A restored disk keeps it until is_head: a leader has published state.record. A peer's
        record may be outdated too.
        """
        if is_restored(self._directory, previous.marker):
            is_due = is_head
        else:
            is_due = previous.marker is None or _get_votes(state) != _get_votes(previous)
        if is_due:
            state = replace(state, marker=create_marker(self._directory))
        self._write_state(state)
        if is_due:
            delete_markers(self._directory, kept=state.marker)
        return state

    def _write_state(self, state: _State) -> None:
        content = msgspec.json.encode(state)
        envelope = _Envelope(
            FORMAT_VERSION, zlib.crc32(content, FORMAT_VERSION), msgspec.Raw(content)
        )
        write_durably(self._directory / "state.json", msgspec.json.encode(envelope))
        self._durable_state = state

    def _read_manifests(
        self, record: CommitRecord, omitted_hashes: Collection[str] = ()
    ) -> dict[str, bytes]:
        items = (item for item in record.checkpoints if item.manifest_hash not in omitted_hashes)
        return {
            item.manifest_hash: manifest
            for item in items
            if (manifest := self.checkpoints.read_manifest(item.step, item.manifest_hash))
        }

    def _read_job(self, state: _State, record: CommitRecord) -> Job:
        if state.job and state.record and state.record.job_hashes[-1] == record.job_hashes[-1]:
            return decode_job(b"".join(self._read_blocks(state.job)), self._directory)
        return self._read_job_revision(record.job_hashes[-1])

    def _read_job_revision(self, job_hash: str) -> Job:
        """Return a replaced revision. Its file is deleted only when a later record is published."""
        for job in self.read_job_files():
            if hash_job(job) == job_hash:
                return job
        raise DamagedHistoryError(f"{self._directory} has no job file with {job_hash=}")


def _encode_blocks(entries: Iterable[LedgerEntry]) -> Iterator[bytes]:
    iterator = iter(entries)
    while block := encode_entries(itertools.islice(iterator, ENTRIES_PER_PAGE)):
        yield block


def _find_line(blocks: Iterable[bytes], index: int) -> bytes:
    for block in blocks:
        if index < (line_count := block.count(b"\n")):
            return block.split(b"\n")[index]
        index -= line_count
    raise DamagedHistoryError("the ledger ends before its record's step")


def _spool_linked_entries(blocks: Iterable[bytes], last_step: int, spool: LedgerSpool) -> bool:
    """Append the entries of blocks up to last_step, and return whether they form a chain."""
    previous = None
    for block in blocks:
        try:
            entries = decode_entries(block)
        except DECODE_ERRORS:  # the offset was inside a line
            return False
        page = unchecked = [entry for entry in entries if entry.step <= last_step]
        if previous is None and page and page[0].step:  # accepts_commit checks that link
            previous, unchecked = page[0], page[1:]
        if find_broken_link(previous, unchecked) is not None:
            return False
        spool.append_page(encode_page(page), len(page))
        if not page or (previous := page[-1]).step == last_step:
            break
    return True


def _get_votes(state: _State) -> tuple[Membership, tuple[VoteTransfer, ...]]:
    return state.record.members if state.record else (), state.vote_transfers


def _add_transfers(state: _State, transfers: Iterable[VoteTransfer]) -> _State:
    merged = merge_transfers((*transfers, *state.vote_transfers), [state.published])
    return replace(state, vote_transfers=merged)


def _describe_state(state: _State) -> MachineState:
    return MachineState(
        promised_epoch=state.promised_epoch,
        promised_leader_id=state.promised_leader_id,
        settings_hash=state.settings_hash,
        record=state.record,
        published=state.published,
        vote_transfers=merge_transfers(state.vote_transfers, [state.published]),
    )
