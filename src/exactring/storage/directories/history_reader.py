"""Reading a directory's copy of a run's history. It takes no lock, and writes nothing."""

import itertools
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import suppress
from pathlib import Path

import msgspec

from exactring.job.hashes import hash_job, hash_job_settings
from exactring.job.spec import Job, decode_job
from exactring.storage.blob_store import BlobStore
from exactring.storage.checkpoints.store import CheckpointStore
from exactring.storage.commit_record import (
    CommitRecord,
    History,
)
from exactring.storage.directories.blobs import (
    Blob,
    DamagedHistoryError,
    is_media_error,
    read_block,
    read_blocks,
)
from exactring.storage.directories.run_paths import HISTORY_DIRECTORY
from exactring.storage.directories.state_file import HistoryState, StateFile
from exactring.storage.ledger.entry import (
    LedgerEntry,
    decode_entries,
)
from exactring.storage.page_cache import evict_cached_pages
from exactring.system.decoding import DECODE_ERRORS
from exactring.system.files import find_file, list_directory, walk_files


class HistoryDelta(msgspec.Struct, frozen=True):
    """What a non-voter lacks of a peer's published history."""

    record: CommitRecord
    job: Job | None
    manifests: list[bytes]
    ledger: bytes  # one block of JSON Lines from the requested offset; it may go past the record


class HistoryReader:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.checkpoints = CheckpointStore(directory / "checkpoints")
        self._history_directory = directory / HISTORY_DIRECTORY
        self.blobs = BlobStore(self._history_directory / "revisions")
        self.record_progress: Callable[[], None] = lambda: None  # for each block of a job or ledger
        self._state_file = StateFile(self._history_directory)
        self._unreadable_names: set[str] = set()  # of the blobs whose last read had a media error

    def has_state_file(self) -> bool:
        return find_file(self._state_file.path) is not None

    def read_disk_id(self) -> str:
        return self._state_file.expected_disk_id or self._state_file.read_state().disk_id

    def is_restored(self) -> bool:
        return self._state_file.is_restored(self._state_file.read_state())

    def read_promise(self) -> tuple[int, str]:
        state = self._state_file.read_state()
        return state.promised_epoch, state.promised_leader_id

    def read_settings_hash(self) -> str | None:
        return self._state_file.read_state().settings_hash

    def has_job_ended(self) -> bool:
        """Return whether the published record is the last, or that of a stop."""
        state = self._state_file.read_state()
        if (record := state.published) is None:
            return False
        return record.is_stopped or bool(self.read_finished_job_hashes())

    def read_finished_job_hashes(self) -> tuple[str, ...]:
        """Return the job's revisions if its last step is published, or that of its replay."""
        state = self._state_file.read_state()
        record = state.published
        if record is None or (state.job and state.job.name in self._unreadable_names):
            return ()
        job = self._read_job(state, record)
        # Only a replay has another settings hash than its job, and it ends with its bundle.
        is_replayed = record.step == record.resumed_step and (
            record.settings_hash != hash_job_settings(job)
        )
        return record.job_hashes if record.step == job.steps or is_replayed else ()

    def read_job_files(self) -> Iterator[Job]:
        """Yield each revision that decodes. It needs no state file, and verifies no checksum."""
        for path in list_directory(self._history_directory, "job-*.json"):
            with suppress(FileNotFoundError, *DECODE_ERRORS):
                yield decode_job(path.read_bytes(), path)

    def discard_cached_files(self) -> None:
        """Make the state durable, and have the next reads of the history come from the device."""
        state = self._state_file.read_durable_state()
        records = filter(None, (state.record, state.published))
        for item in {item for record in records for item in record.checkpoints}:
            evict_cached_pages(self.checkpoints.get_manifest_path(item.step, item.manifest_hash))
        for path in walk_files(self._history_directory):
            evict_cached_pages(path)

    def count_history_bytes(self) -> int:
        """Return the size of the ledger and of those blobs that can be found."""
        byte_count = self.read_ledger_size()
        for blob_hash in self.blobs.list_stored_hashes():
            with suppress(OSError):
                byte_count += self.blobs.get_path(blob_hash).stat().st_size
        return byte_count

    def read_ledger_size(self) -> int:
        ledger = self._state_file.read_state().ledger
        return ledger.byte_count if ledger else 0

    def read_delta(
        self,
        ledger_offset: int,
        job_hash: str,
        manifest_hashes: Collection[str],
    ) -> HistoryDelta | None:
        """Return the published history without the parts that the arguments name, if any."""
        state = self._state_file.read_state()
        if (record := state.published) is None or state.ledger is None:
            return None
        job = None if job_hash == record.job_hashes[-1] else self._read_job(state, record)
        manifests = self._read_manifests(record, manifest_hashes)
        with (self._history_directory / state.ledger.name).open("rb") as file:
            file.seek(ledger_offset)  # the receiver checks the chain instead of the checksum
            ledger = read_block(file, state.ledger.byte_count)
        return HistoryDelta(record, job, list(manifests.values()), ledger)

    def read_records(self) -> tuple[CommitRecord | None, CommitRecord | None]:
        """Return the stored and the published record of one read, or raise DamagedHistoryError."""
        state = self._state_file.read_state()
        return state.record, state.published

    def read_published_record(self) -> CommitRecord | None:
        try:
            return self._state_file.read_state().published
        except DamagedHistoryError:
            return None

    def read_stored_record(self) -> CommitRecord | None:
        """Return the newest record, published or not; None if absent or damaged."""
        try:
            return self._state_file.read_state().record
        except DamagedHistoryError:
            return None

    def read_history(self, *, is_published: bool, is_head_only: bool = False) -> History | None:
        """Return the newest published or the newest stored history; None if absent or damaged."""
        try:
            state = self._state_file.read_state()
            record = state.published if is_published else state.record
            if record is None or state.job is None or state.ledger is None:
                return None
            job = self._read_job(state, record)
            if is_head_only:  # `status` has no time to decode a long ledger
                entries = [self._read_entry(state.ledger, record.step)]
            else:
                pages = map(decode_entries, self._read_blocks(state.ledger))
                entries = list(itertools.chain.from_iterable(pages))[: record.step + 1]
        except DamagedHistoryError:
            return None
        return History(record, job, entries, self._read_manifests(record))

    def read_ledger_pages(self, last_step: int) -> Iterator[list[LedgerEntry]]:
        """Yield the stored entries up to last_step."""
        ledger = self._state_file.read_state().ledger
        for block in self._read_blocks(ledger) if ledger else ():
            yield [entry for entry in decode_entries(block) if entry.step <= last_step]

    def _read_blocks(self, blob: Blob) -> Iterator[bytes]:
        self._unreadable_names.discard(blob.name)
        try:
            yield from self._track_blocks(read_blocks(self._history_directory, blob))
        except OSError as error:
            if is_media_error(error):
                self._unreadable_names.add(blob.name)
            raise

    def _track_blocks(self, blocks: Iterable[bytes]) -> Iterator[bytes]:
        for block in blocks:
            self.record_progress()
            yield block

    def _read_entry(self, ledger: Blob, step: int) -> LedgerEntry:
        return decode_entries(_find_line(self._read_blocks(ledger), step))[0]

    def _is_readable(self, state: HistoryState) -> bool:
        names = (blob.name for blob in (state.job, state.ledger) if blob)
        return self._unreadable_names.isdisjoint(names)

    def _read_manifests(
        self, record: CommitRecord, omitted_hashes: Collection[str] = ()
    ) -> dict[str, bytes]:
        items = (item for item in record.checkpoints if item.manifest_hash not in omitted_hashes)
        return {
            item.manifest_hash: manifest
            for item in items
            if (manifest := self.checkpoints.read_manifest(item.step, item.manifest_hash))
        }

    def _read_job(self, state: HistoryState, record: CommitRecord) -> Job:
        if state.job and state.record and state.record.job_hashes[-1] == record.job_hashes[-1]:
            return decode_job(b"".join(self._read_blocks(state.job)), self._history_directory)
        return self._read_job_revision(record.job_hashes[-1])

    def _read_job_revision(self, job_hash: str) -> Job:
        """Return a replaced revision. Its file is deleted only when a later record is published."""
        for job in self.read_job_files():
            if hash_job(job) == job_hash:
                return job
        raise DamagedHistoryError(f"{self._history_directory} has no job file with {job_hash=}")


def _find_line(blocks: Iterable[bytes], index: int) -> bytes:
    for block in blocks:
        if index < (line_count := block.count(b"\n")):
            return block.split(b"\n")[index]
        index -= line_count
    raise DamagedHistoryError("the ledger ends before its record's step")
