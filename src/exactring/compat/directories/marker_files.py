"""Moving the loose files of a data directory of version 1 into its machine record."""

import re
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from msgspec import Struct
from msgspec.structs import replace

from exactring.object_store import is_present
from exactring.storage.checksummed_json import decode_value
from exactring.storage.commit_record import DeletedRun
from exactring.storage.directories.machine_record import (
    MachineRecord,
    PeerList,
    RunEntry,
    RunSummary,
    RunSwitch,
    read_machine_record,
    update_machine_record,
)
from exactring.storage.directories.run_deletion import retry_on_full_disk
from exactring.storage.directories.run_paths import (
    HISTORY_DIRECTORY,
    RUNS_DIRECTORY,
    list_run_directories,
)
from exactring.system.decoding import DECODE_ERRORS
from exactring.system.files import list_directory, sync_directory

# The patterns of their content, by name. They matter only while their writers run.
_OBSOLETE_FILES = {"generation": rb"(\S+ [0-9]{20}.*)?", "peers.lock": b"", "votes.lock": b""}

Value = TypeVar("Value")


class _SwitchRequest(Struct):
    current_name: str
    next_name: str | None


class _DeletedRuns(Struct):
    runs: dict[str, DeletedRun]


class _MarkerReader:
    """A file that does not decode is damaged or the user's own, so it is ignored, and stays."""

    def __init__(self) -> None:
        self._paths: list[Path] = []

    def read_value(self, path: Path, value_type: type[Value]) -> Value | None:
        with suppress(FileNotFoundError, IsADirectoryError, NotADirectoryError, *DECODE_ERRORS):
            value: Value = decode_value(path.read_bytes(), value_type)
            self._paths.append(path)
            return value
        return None

    def add_obsolete_files(self, directory: Path) -> None:
        for name, pattern in _OBSOLETE_FILES.items():
            with suppress(OSError):
                if re.fullmatch(pattern, (directory / name).read_bytes()):
                    self._paths.append(directory / name)

    def delete_files(self) -> None:
        """Delete the files that were read, in reverse order."""
        while self._paths:
            (path := self._paths.pop()).unlink()
            sync_directory(path.parent)


def convert_marker_files(directory: Path, delete_caches: Callable[[], None]) -> None:
    """A file is deleted once the record has its content. Adding that again changes nothing."""
    run_files, address_files = _MarkerReader(), _MarkerReader()
    previous = read_machine_record(directory)
    record = _add_switch(previous, directory, run_files)  # first, so that it is deleted last
    record = _add_deleted_runs(record, directory, run_files)
    record = _add_run_entries(record, directory, run_files)
    record = _add_addresses(record, directory, address_files)

    def free_space() -> None:
        delete_caches()
        address_files.delete_files()  # a leader sends the addresses again

    if record != previous:
        retry_on_full_disk(lambda: update_machine_record(directory, lambda _: record), free_space)
    address_files.delete_files()
    run_files.delete_files()


def _add_switch(record: MachineRecord, directory: Path, reader: _MarkerReader) -> MachineRecord:
    if (request := reader.read_value(directory / "switch.json", _SwitchRequest)) is None:
        return record
    is_moved = is_present(directory / RUNS_DIRECTORY / request.current_name / HISTORY_DIRECTORY)
    return replace(record, switch=RunSwitch(request.current_name, request.next_name, is_moved))


def _add_deleted_runs(
    record: MachineRecord, directory: Path, reader: _MarkerReader
) -> MachineRecord:
    deleted = reader.read_value(directory / "deleted-runs.json", _DeletedRuns)
    return record.add_deleted_runs(deleted.runs if deleted else {})


def _add_run_entries(
    record: MachineRecord, directory: Path, reader: _MarkerReader
) -> MachineRecord:
    """During a switch, the record's current run is the previous one, wherever its files are."""
    names: dict[Path, str | None] = {path: path.name for path in list_run_directories(directory)}
    names[directory] = None
    if switch := record.switch:
        names[directory / RUNS_DIRECTORY / switch.previous_name] = None
        names[directory] = switch.next_name if switch.is_previous_moved else None
    for path, name in names.items():
        previous = record.get_run_entry(name)
        if (entry := _add_run_files(previous, path, reader)) != previous:
            record = record.replace_run_entry(name, entry)
    for path in list_run_directories(directory, prefix="."):  # their deletion was interrupted
        _add_run_files(RunEntry(), path, reader)
    return record


def _add_run_files(entry: RunEntry, path: Path, reader: _MarkerReader) -> RunEntry:
    def read_epoch(name: str) -> int:
        promise = reader.read_value(path / name, tuple[int, str])
        return promise[0] if promise else -1

    reader.add_obsolete_files(path)
    return replace(
        entry,
        summary=reader.read_value(path / "history.summary", RunSummary) or entry.summary,
        ended_epoch=max(entry.ended_epoch, read_epoch("history.done")),
        trained_epoch=max(entry.trained_epoch, read_epoch("history.resumed")),
    )


def _add_addresses(record: MachineRecord, directory: Path, reader: _MarkerReader) -> MachineRecord:
    ports = dict(record.worker_ports)
    for path in list_directory(directory, "worker-*.port"):
        index = path.stem.removeprefix("worker-")
        if index.isdecimal() and (port := reader.read_value(path, int)) and 0 < port < 1 << 16:
            ports[int(index)] = port
    peers = reader.read_value(directory / "peers.json", PeerList)
    return replace(record, worker_ports=ports, peers=peers or record.peers)
