"""A directory's durable copy of a run's history: promise, commit record, job and ledger.

One small state file is replaced atomically and refers to the rest by checksum, so a crash leaves
either the old or the new history. Several processes may share a directory.
"""

import secrets
import zlib
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from exactring.checkpoint.manifest import hash_manifest
from exactring.checkpoint.store import CheckpointStore
from exactring.cluster.control.acceptance import accepts_commit
from exactring.cluster.protocol import Commit, MachineState, Promise
from exactring.cluster.record import CommitRecord, History, find_first_missing_step
from exactring.decoding import DECODE_ERRORS
from exactring.errors import InputError
from exactring.files import create_directory, sync_directory, sync_file, write_durably
from exactring.job.spec import Job, decode_job, hash_job
from exactring.ledger.entry import LedgerEntry, decode_entries, encode_entries
from exactring.locks import wait_for_lock

FORMAT_VERSION = 1


class DamagedHistoryError(OSError):
    """The history is missing or does not match its checksums."""


class _Blob(msgspec.Struct, frozen=True):
    """The first byte_count bytes of a file; anything after them is an unfinished append."""

    name: str
    byte_count: int = 0
    checksum: int = 0


class _State(msgspec.Struct, frozen=True, kw_only=True):
    disk_id: str
    promised_epoch: int = 0
    promised_leader_id: str = ""
    settings_hash: str | None = None
    record: CommitRecord | None = None
    published: CommitRecord | None = None
    job: _Blob | None = None
    ledger: _Blob | None = None


class _Envelope(msgspec.Struct, frozen=True):
    format_version: int
    checksum: int
    state: msgspec.Raw


class HistoryStore:
    def __init__(self, directory: Path) -> None:
        self.checkpoints = CheckpointStore(directory / "checkpoints")
        self._directory = directory / "history"
        self._lock_path = directory / "history.lock"
        self._disk_id: str | None = None
        self._durable_state: _State | None = None

    def open_for_writing(self) -> str:
        """Return the disk id. An empty or damaged history gets a new one: it has no vote."""
        create_directory(self._lock_path.parent)
        with wait_for_lock(self._lock_path):
            self._disk_id = None
            try:
                state = self._read_state()
                for blob in filter(None, (state.job, state.ledger)):
                    self._read_blob(blob)
            except DamagedHistoryError:
                if self._directory.exists():
                    self._directory.rename(f"{self._directory}.damaged-{secrets.token_hex(4)}")
                create_directory(self._directory)
                state = _State(disk_id=secrets.token_hex(16))
                self._write_state(state)
        self._disk_id = state.disk_id
        return state.disk_id

    def read_promise(self) -> tuple[int, str]:
        state = self._read_state()
        return state.promised_epoch, state.promised_leader_id

    def read_machine_state(self) -> MachineState:
        """Return the state, which the leader takes as proof that it is durable."""
        state = self._read_state()
        if state != self._durable_state:
            # Its writer may have died, or failed, between the rename and the directory's fsync.
            sync_directory(self._directory)
            self._durable_state = state
        chunks = {}
        for checkpoint in state.record.checkpoints if state.record else ():
            step, manifest_hash = checkpoint.step, checkpoint.manifest_hash
            if manifest := self.checkpoints.read_manifest(step, manifest_hash):
                chunks[manifest_hash] = self.checkpoints.list_chunks(step, manifest)
        return _describe_state(state, chunks)

    def read_published_record(self) -> CommitRecord | None:
        try:
            return self._read_state().published
        except DamagedHistoryError:
            return None

    def read_history(self, *, is_published: bool, is_head_only: bool = False) -> History | None:
        """Return the newest published or the newest stored history; None if absent or damaged."""
        try:
            state = self._read_state()
            record = state.published if is_published else state.record
            if record is None or state.job is None or state.ledger is None:
                return None
            job = decode_job(self._read_blob(state.job), self._directory)
            if state.record and state.record.job_hashes[-1] != record.job_hashes[-1]:
                job = self._read_job_revision(record.job_hashes[-1])
            ledger = self._read_blob(state.ledger)
            if is_head_only:  # `status` has no time to decode a long ledger
                ledger = ledger.split(b"\n")[record.step]
            entries = decode_entries(ledger)[: record.step + 1]
        except DamagedHistoryError:
            return None
        manifests = (
            self.checkpoints.read_manifest(item.step, item.manifest_hash)
            for item in record.checkpoints
        )
        return History(record, job, entries, {hash_manifest(m): m for m in manifests if m})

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

    def store_commit(self, commit: Commit, entries: list[LedgerEntry]) -> None:
        """Store the record, unless it is stale or entries do not fit; the state shows which."""
        with wait_for_lock(self._lock_path):
            state = self._read_state()
            if accepts_commit(_describe_state(state, {}), commit, entries):
                self._write_state(
                    self._extend(state, commit.record, commit.job, entries, commit.manifests)
                )

    def mark_published(self, order: tuple[int, int]) -> None:
        with wait_for_lock(self._lock_path):
            state = self._read_state()
            if state.record and state.record.order == order:
                self._write_state(replace(state, published=state.record))
                self._delete_unused_files(state, state.record)

    def store_published(self, history: History) -> None:
        """Store a published history in one step, as a coordinator does for its own copy."""
        with wait_for_lock(self._lock_path):
            state = self._read_state()
            first_step = find_first_missing_step(state.record, history.entries)
            has_job = state.record and state.record.job_hashes[-1] == history.record.job_hashes[-1]
            manifests = [
                history.manifests[item.manifest_hash]
                for item in history.record.checkpoints
                if item.manifest_hash in history.manifests
                and not self.checkpoints.read_manifest(item.step, item.manifest_hash)
            ]
            job, entries = None if has_job else history.job, history.entries[first_step:]
            state = self._extend(state, history.record, job, entries, manifests)
            self._write_state(replace(state, published=history.record))
            self._delete_unused_files(state, history.record)

    def _extend(
        self,
        state: _State,
        record: CommitRecord,
        job: Job | None,
        entries: list[LedgerEntry],
        manifests: list[bytes],
    ) -> _State:
        by_hash = {hash_manifest(manifest): manifest for manifest in manifests}
        for checkpoint in record.checkpoints:
            if checkpoint.manifest_hash in by_hash:
                self.checkpoints.write_manifest(checkpoint.step, by_hash[checkpoint.manifest_hash])
        if job is not None:
            state = replace(state, job=self._write_blob("job", ".json", msgspec.json.encode(job)))
        if state.ledger is None or (entries and entries[0].step == 0):
            state = replace(
                state, ledger=self._write_blob("ledger", ".jsonl", encode_entries(entries))
            )
        elif entries:
            state = replace(state, ledger=self._append_blob(state.ledger, encode_entries(entries)))
        return replace(state, record=record)

    def _delete_unused_files(self, state: _State, record: CommitRecord) -> None:
        used_names = {"state.json", *(blob.name for blob in (state.job, state.ledger) if blob)}
        for path in self._directory.iterdir():
            if path.name not in used_names:
                path.unlink()
        # Only a new save frees steps: a recomputation may be writing an old step right now.
        if state.published is None or state.published.recent_saves != record.recent_saves:
            oldest_step = min(item.step for item in record.recent_saves)
            self.checkpoints.delete_steps(oldest_step, {item.step for item in record.checkpoints})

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

    def _write_state(self, state: _State) -> None:
        content = msgspec.json.encode(state)
        envelope = _Envelope(
            FORMAT_VERSION, zlib.crc32(content, FORMAT_VERSION), msgspec.Raw(content)
        )
        write_durably(self._directory / "state.json", msgspec.json.encode(envelope))
        self._durable_state = state

    def _read_job_revision(self, job_hash: str) -> Job:
        """Return a replaced revision. Its file is deleted only when a later record is published."""
        for path in self._directory.glob("job-*.json"):
            with suppress(FileNotFoundError, *DECODE_ERRORS):
                job = decode_job(path.read_bytes(), path)
                if hash_job(job) == job_hash:
                    return job
        raise DamagedHistoryError(f"{self._directory} has no job file with {job_hash=}")

    def _read_blob(self, blob: _Blob) -> bytes:
        path = self._directory / blob.name
        try:
            content = path.read_bytes()[: blob.byte_count]
        except FileNotFoundError as error:
            raise DamagedHistoryError(f"{path} is missing") from error
        if (len(content), zlib.crc32(content)) != (blob.byte_count, blob.checksum):
            raise DamagedHistoryError(f"{path} does not match its checksum")
        return content

    def _write_blob(self, stem: str, suffix: str, content: bytes) -> _Blob:
        name = f"{stem}-{secrets.token_hex(4)}{suffix}"
        write_durably(self._directory / name, content)
        return _Blob(name, len(content), zlib.crc32(content))

    def _append_blob(self, blob: _Blob, content: bytes) -> _Blob:
        path = self._directory / blob.name
        if not path.exists() or path.stat().st_size < blob.byte_count:
            raise DamagedHistoryError(f"{path} is missing or truncated")
        with path.open("r+b") as file:
            file.seek(file.truncate(blob.byte_count))
            file.write(content)
            sync_file(file)
        return _Blob(blob.name, blob.byte_count + len(content), zlib.crc32(content, blob.checksum))


def _describe_state(state: _State, chunks: dict[str, list[int]]) -> MachineState:
    return MachineState(
        promised_epoch=state.promised_epoch,
        promised_leader_id=state.promised_leader_id,
        settings_hash=state.settings_hash,
        record=state.record,
        published=state.published,
        chunks=chunks,
    )
