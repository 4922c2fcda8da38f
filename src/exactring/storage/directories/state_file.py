"""history/state.json: a directory's promise and commit records, replaced atomically."""

import zlib
from pathlib import Path

import msgspec
from msgspec.structs import replace

from exactring.errors import InputError
from exactring.storage.commit_record import CommitRecord, Membership, RestoreMarker
from exactring.storage.directories.blobs import Blob, DamagedHistoryError
from exactring.storage.directories.restore_markers import create_marker, delete_markers, is_restored
from exactring.storage.directories.run_paths import DIRECTORY_VERSION
from exactring.system.clock_marks import ClockMark
from exactring.system.decoding import DECODE_ERRORS
from exactring.system.files import sync_directory, write_durably


class HistoryState(msgspec.Struct, frozen=True, kw_only=True):
    disk_id: str
    promised_epoch: int = 0
    promised_leader_id: str = ""
    settings_hash: str | None = None
    record: CommitRecord | None = None
    published: CommitRecord | None = None
    retiring_record: CommitRecord | None = None  # published after disk_id was last in use
    job: Blob | None = None
    ledger: Blob | None = None
    marker: RestoreMarker | None = None
    stop: tuple[float, ClockMark] | None = None  # a record's stopped_at_unix_s, and that moment


class _Envelope(msgspec.Struct, frozen=True):
    format_version: int
    checksum: int
    state: msgspec.Raw


class StateFile:
    def __init__(self, history_directory: Path) -> None:
        self.path = history_directory / "state.json"
        self.expected_disk_id: str | None = None  # a state with another counts as damaged
        self._durable_state: HistoryState | None = None

    def read_state(self) -> HistoryState:
        path = self.path
        try:
            envelope = msgspec.json.decode(path.read_bytes(), type=_Envelope)
            if zlib.crc32(envelope.state, envelope.format_version) != envelope.checksum:
                raise DamagedHistoryError(f"{path} does not match its checksum")
            if envelope.format_version > DIRECTORY_VERSION:
                raise InputError(f"{path} has format {envelope.format_version}, of a newer release")
            state = msgspec.json.decode(envelope.state, type=HistoryState)
        except (FileNotFoundError, NotADirectoryError, *DECODE_ERRORS) as error:
            raise DamagedHistoryError(f"{path} is unreadable: {error}") from error
        if self.expected_disk_id not in (None, state.disk_id):
            raise DamagedHistoryError(f"{path} has been replaced by that of another disk")
        return state

    def read_durable_state(self) -> HistoryState:
        state = self.read_state()
        if state != self._durable_state:
            # Its writer may have died, or failed, between the rename and the directory's fsync.
            sync_directory(self.path.parent)
            self._durable_state = state
        return state

    def is_restored(self, state: HistoryState) -> bool:
        """Without the lock, another thread may have replaced the marker of state."""
        marker = state.marker
        return is_restored(self.path.parent, marker) and self.read_state().marker == marker

    def write_records(
        self, previous: HistoryState, state: HistoryState, is_head: bool = False
    ) -> HistoryState:
        """Write state, with a new restore marker if the voters change.

        A restored disk keeps its marker until is_head: a leader has published state.record.
        A peer's record may be outdated too.
        """
        directory = self.path.parent
        if is_restored(directory, previous.marker):
            is_due = is_head
        else:
            is_due = previous.marker is None or _get_voters(state) != _get_voters(previous)
        if is_due:
            state = replace(state, marker=create_marker(directory))
        self.write_state(state)
        if is_due:
            delete_markers(directory, kept=state.marker)
        return state

    def write_state(self, state: HistoryState) -> None:
        content = msgspec.json.encode(state)
        envelope = _Envelope(
            DIRECTORY_VERSION, zlib.crc32(content, DIRECTORY_VERSION), msgspec.Raw(content)
        )
        write_durably(self.path, msgspec.json.encode(envelope))
        self._durable_state = state


def _get_voters(state: HistoryState) -> Membership:
    return state.record.members if state.record else ()
