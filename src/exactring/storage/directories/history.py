"""A directory's durable copy of a run's history: promise, commit record, job and ledger.

One small state file is replaced atomically and refers to the rest by checksum, so a crash leaves
either the old or the new history. Several processes may share a directory.
"""

import itertools
import secrets
import zlib
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from exactring.errors import CorruptionError
from exactring.job.spec import Job
from exactring.storage.checkpoints.file_deletion import delete_matching_files
from exactring.storage.checkpoints.manifest import hash_manifest
from exactring.storage.commit_defects import find_content_defect
from exactring.storage.commit_record import (
    CommitRecord,
    History,
    Retention,
    continues_record,
    find_first_missing_step,
    list_revision_blobs,
)
from exactring.storage.directories.blobs import (
    Blob,
    DamagedHistoryError,
    append_blob,
    is_media_error,
    write_blob,
)
from exactring.storage.directories.history_reader import HistoryReader
from exactring.storage.directories.machine_record import (
    MachineRecord,
    RunEntry,
    read_run_entry,
    update_machine_record,
    update_run_entry,
)
from exactring.storage.directories.state_file import HistoryState
from exactring.storage.ledger.entry import (
    LedgerEntry,
    encode_entries,
)
from exactring.system.files import (
    create_directory,
    find_file,
    list_directory,
)
from exactring.system.locks import wait_for_lock

_ENTRIES_PER_BLOCK = 2000
_FILE_NAME_PATTERN = r"state\.json|(job|ledger)-[0-9a-f]{8}\.jsonl?|restore-[0-9a-f]{16}\.marker"


class HistoryStore(HistoryReader):
    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self._lock_path = directory / "history.lock"
        self._collected_epoch = 0

    def open_for_writing(self) -> str:
        """Return the disk id. An empty or damaged history gets a new one: it has no vote."""
        create_directory(self.directory)
        with wait_for_lock(self._lock_path):
            self._state_file.expected_disk_id = settings_hash = None
            try:
                state = self._state_file.read_state()
                settings_hash = state.record.settings_hash if state.record else state.settings_hash
                for blob in filter(None, (state.job, state.ledger)):
                    self._check_blob(blob)
            except DamagedHistoryError:
                state = self._create_empty_history(self._bind_chunks(settings_hash))
        self._state_file.expected_disk_id = state.disk_id
        return state.disk_id

    def rename_corrupt_history(self) -> None:
        with wait_for_lock(self._lock_path):
            self._state_file.expected_disk_id = self._create_empty_history().disk_id

    def rename_retired_history(self) -> None:
        """Raises DamagedHistoryError if another worker of the machine has already done it."""
        with wait_for_lock(self._lock_path):
            self._state_file.read_state()
            self._create_empty_history(reason="retired")

    def delete_run(self) -> None:
        """Delete the history and the chunks, and the directory unless it has the user's files."""
        self.blobs.delete_all()
        delete_matching_files(self._history_directory, _FILE_NAME_PATTERN)
        self.checkpoints.delete_other_steps(lambda _: False)
        directories = self._history_directory, self.checkpoints.directory, self.directory
        for delete in (self._lock_path.unlink, *(path.rmdir for path in directories)):
            with suppress(OSError):
                delete()

    def store_promise(self, epoch: int, leader_id: str, settings_hash: str | None = None) -> None:
        with wait_for_lock(self._lock_path):
            state = self._state_file.read_state()
            if epoch > state.promised_epoch:
                state = replace(
                    state,
                    promised_epoch=epoch,
                    promised_leader_id=leader_id,
                    settings_hash=settings_hash or state.settings_hash,
                )
                self._state_file.write_state(state)

    def mark_published(self, order: tuple[int, int], frees_checkpoints: bool = True) -> None:
        with wait_for_lock(self._lock_path):
            state = self._state_file.read_state()
            if (record := state.record) and record.order == order:
                state = self._state_file.write_records(
                    state, replace(state, published=record), is_head=True
                )
                self._delete_unused_files(state)
                if frees_checkpoints:
                    self.delete_checkpoints(record.retention)
                else:
                    self._delete_superseded_manifests(record, record)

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

    def begin_generation(
        self,
        generation: tuple[str, int],
        step: int,
        retention: Retention | None,
        last_recorded_step: int | None,
    ) -> None:
        """Delete the saves that no record will name. Call it before writing any at or after step.

        generation is a run id and a number. Only the machine's first worker to begin it deletes.
        One that is late, as after a pause, would delete what the others have saved since.
        """

        def delete_saves(record: MachineRecord) -> MachineRecord:
            previous = record.generation
            if previous and previous[0] == generation[0] and previous >= generation:
                return record
            if retention:  # a joiner has missed the publications
                self.delete_checkpoints(retention)
            if last_recorded_step is not None:
                self.checkpoints.delete_later_chunks(last_recorded_step, step)
            return replace(record, generation=generation)

        update_machine_record(self.directory, delete_saves, is_durable=False)

    def store_published(self, history: History) -> None:
        """Store a published history in one step, as a coordinator does for its own copy."""
        self.store_history(history, is_published=True)

    def store_history(self, history: History, *, is_published: bool) -> None:
        """An unpublished history is ignored if it contradicts the published record."""
        with wait_for_lock(self._lock_path):
            state = self._state_file.read_state()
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
            if defect := find_content_defect(stored, history.record, job, entries):
                raise CorruptionError(f"the history in memory is damaged: {defect.reason}")
            state = self._extend(state, history.record, job, entries, manifests)
            self._state_file.write_state(
                replace(state, published=history.record) if is_published else state
            )
            if is_published:
                self._delete_unused_files(state)
                self.delete_checkpoints(history.record.retention)

    def mark_earlier_publication(self, history: History) -> None:
        """Store that history is published, if the stored record is that one or continues it."""
        record = history.record
        with wait_for_lock(self._lock_path):
            state = self._state_file.read_state()
            stored, ledger, job_hash = state.record, state.ledger, record.job_hashes[-1]
            if not (stored and ledger) or (state.published or record).order > record.order:
                return
            if stored.step < record.step or job_hash not in stored.job_hashes:
                return
            if self._read_entry(ledger, record.step).chain_hash == record.chain_hash:
                if stored.job_hashes[-1] != job_hash:
                    self._write_job(history.job)
                self._state_file.write_state(replace(state, published=record))

    def repair_history(self, source: History) -> bool:
        """Rewrite a damaged job or ledger from source. Return False if source lacks that part."""
        with wait_for_lock(self._lock_path):
            previous = state = self._state_file.read_state()
            if not (state.record and state.job and state.ledger):
                return True
            record, ledger = state.record, state.ledger
            if not self._is_intact(state.job):
                if record.job_hashes[-1] != source.record.job_hashes[-1]:
                    return False
                state = replace(state, job=self._write_job(source.job))
            if not self._is_intact(ledger):
                if (blocks := self._rebuild_ledger(record, ledger, source.entries)) is None:
                    return False
                ledger = write_blob(self._history_directory, "ledger", ".jsonl", blocks)
                state = replace(state, ledger=ledger)
            if state != previous:
                self._state_file.write_state(state)
        return True

    def _is_intact(self, blob: Blob) -> bool:
        try:
            next(self._read_blocks(blob), None)
        except OSError as error:
            if not (isinstance(error, DamagedHistoryError) or is_media_error(error)):
                raise
            return False
        return True

    def _rebuild_ledger(
        self, record: CommitRecord, ledger: Blob, entries: list[LedgerEntry]
    ) -> Iterable[bytes] | None:
        """Return the blocks of entries up to record, and any later ones of ledger if intact."""
        if find_first_missing_step(record, entries) > 0:
            return _encode_blocks(entries[: record.step + 1])
        content = encode_entries(entries)
        path = self._history_directory / ledger.name
        with suppress(FileNotFoundError), path.open("rb") as file:
            file.seek(len(content))
            content += file.read(max(0, ledger.byte_count - len(content)))
        is_equal = (len(content), zlib.crc32(content)) == (ledger.byte_count, ledger.checksum)
        return [content] if is_equal else None

    def _write_job(self, job: Job) -> Blob:
        return write_blob(self._history_directory, "job", ".json", [msgspec.json.encode(job)])

    def _bind_chunks(self, settings_hash: str | None) -> str | None:
        """Return the job of any chunks, which the next job would otherwise delete as its own."""
        entry = read_run_entry(self.directory)
        paths = self.checkpoints.list_step_directories()
        if any(list_directory(path, "*.chunks") for path in paths):
            return settings_hash or (entry.summary.settings_hash if entry.summary else None)
        if entry != RunEntry():
            update_run_entry(self.directory, lambda _: RunEntry())
        return None

    def _create_empty_history(
        self, settings_hash: str | None = None, reason: str = "damaged"
    ) -> HistoryState:
        if find_file(self._history_directory):
            self._history_directory.rename(
                f"{self._history_directory}.{reason}-{secrets.token_hex(4)}"
            )
        create_directory(self._history_directory)
        state = HistoryState(disk_id=secrets.token_hex(16), settings_hash=settings_hash)
        self._state_file.write_state(state)
        return state

    def _check_blob(self, blob: Blob) -> None:
        """A media error may pass, so the directory keeps its vote, and the blob is replaced."""
        try:
            next(self._read_blocks(blob), None)
        except OSError as error:
            if not is_media_error(error):
                raise

    def _extend(
        self,
        state: HistoryState,
        record: CommitRecord,
        job: Job | None,
        entries: Sequence[LedgerEntry],
        manifests: list[bytes],
    ) -> HistoryState:
        by_hash = {hash_manifest(manifest): manifest for manifest in manifests}
        for checkpoint in record.checkpoints:
            if (manifest := by_hash.get(checkpoint.manifest_hash)) is not None:
                # If record arrives late, a later publication may be deleting its step.
                with suppress(FileNotFoundError):
                    self.checkpoints.write_manifest(checkpoint.step, manifest)
        if job is not None:
            state = replace(state, job=self._write_job(job))
        directory, blocks = self._history_directory, self._track_blocks(_encode_blocks(entries))
        if state.ledger is None or (entries and entries[0].step == 0):
            state = replace(state, ledger=write_blob(directory, "ledger", ".jsonl", blocks))
        elif entries:
            state = replace(state, ledger=append_blob(directory, state.ledger, blocks))
        return replace(state, record=record)

    def _delete_superseded_manifests(
        self, record: CommitRecord, published: CommitRecord | None
    ) -> None:
        """A voter in a crash loop and a quarantined machine store records, but get no Published.

        It depends only on the stored records, so it also completes an interrupted deletion.
        """
        kept_steps = {*record.retention.steps, *(published.retention.steps if published else ())}
        self.checkpoints.delete_orphan_manifests(record.retention.first_step, kept_steps)

    def _delete_unused_files(self, state: HistoryState) -> None:
        used_names = {
            "state.json",
            *(item.name for item in (state.job, state.ledger, state.marker) if item),
        }
        delete_matching_files(self._history_directory, _FILE_NAME_PATTERN, used_names)
        # The records of one epoch name the same blobs. A later leader may be storing its own.
        if (
            record := state.record
        ) and self._collected_epoch < record.epoch == state.promised_epoch:
            with suppress(OSError):
                self.blobs.collect_garbage(
                    list_revision_blobs(record, self._read_job(state, record))
                )
            self._collected_epoch = record.epoch


def _encode_blocks(entries: Iterable[LedgerEntry]) -> Iterator[bytes]:
    iterator = iter(entries)
    while block := encode_entries(itertools.islice(iterator, _ENTRIES_PER_BLOCK)):
        yield block
