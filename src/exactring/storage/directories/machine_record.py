"""The machine record: all that a data directory stores besides its runs' histories and chunks."""

from collections.abc import Callable
from pathlib import Path
from typing import Self

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from exactring.errors import InputError
from exactring.storage.commit_record import DeletedRun, Hash, MachineId, Natural, RetainedRun
from exactring.storage.directories.mirrored_file import MirroredFile
from exactring.storage.directories.run_paths import DIRECTORY_VERSION, split_run_path


class RunSummary(Struct, frozen=True):
    """Which run a directory's chunks belong to, for when its history is damaged."""

    settings_hash: Hash
    run_id: str | None = None
    epoch: Natural = 0  # of the stored record
    has_ended: bool = False  # according to the published record
    finished_job_hashes: tuple[Hash, ...] = ()
    job_hashes: tuple[Hash, ...] = ()  # of the stored record


class RunEntry(Struct, frozen=True):
    summary: RunSummary | None = None
    ended_epoch: int = -1  # the promised epoch when a leader last announced the job's end
    trained_epoch: int = -1  # the promised epoch when this machine last began to train


class Votes(Struct, frozen=True):
    """What a machine has promised and stored in runs other than its current one."""

    promised_epoch: Natural = 0
    disk_ids: tuple[str, ...] = ()  # under which records of those runs name it
    restored_disk_ids: tuple[str, ...] = ()  # those of the runs that were copied or restored
    runs: tuple[RetainedRun, ...] = ()


class RunSwitch(Struct, frozen=True):
    previous_name: str  # under which the current run becomes inactive
    next_name: str | None  # None: the directory starts empty
    is_previous_moved: bool = False  # from then on, the current files are those of the next run


class Peer(Struct, frozen=True, array_like=True):
    machine: MachineId
    address: tuple[str, int]
    zone: str | None


class JobSpace(Struct, frozen=True):
    """The disk space that the rest of a job needs, from which any set of machines has its share."""

    state_byte_count: int  # of one copy of one checkpoint
    archive_count: int  # of the later ones; 0 once the job has finished
    replica_count: int | None  # None: every machine is a holder
    min_machine_count: int  # that have --min-workers
    machine_count: int
    stable_count: int


class PeerList(Struct, frozen=True):
    """The machines that a leader named last, and those that have sent a notice since."""

    machines: list[Peer]
    failure_timeout_s: float
    coordinator_urls: tuple[str, ...] = ()  # of this machine, when a leader last sent a list
    former_machines: tuple[MachineId, ...] = ()  # its peers under earlier coordinator_urls
    job_space: JobSpace | None = None  # as in the leader's Peers
    former_urls: tuple[str, ...] = ()  # earlier coordinator_urls, the latest last


class MachineRecord(Struct, frozen=True, kw_only=True):
    format_version: int = DIRECTORY_VERSION
    current_run: RunEntry = RunEntry()
    inactive_runs: dict[str, RunEntry] = {}  # by the name of the run's directory
    deleted_runs: dict[str, DeletedRun] = {}  # by run id
    votes: Votes = Votes()  # of the runs whose directories are gone
    switch: RunSwitch | None = None  # requested, and not yet complete
    generation: tuple[str, Natural] | None = None  # a run id, and the highest that a worker began
    worker_ports: dict[int, int] = {}  # by worker index
    peers: PeerList | None = None

    def get_run_entry(self, name: str | None) -> RunEntry:
        """name is that of an inactive run, or None for the current one."""
        return self.current_run if name is None else self.inactive_runs.get(name, RunEntry())

    def replace_run_entry(self, name: str | None, entry: RunEntry) -> Self:
        if name is None:
            return replace(self, current_run=entry)
        return replace(self, inactive_runs=self.inactive_runs | {name: entry})

    def add_deleted_runs(self, runs: dict[str, DeletedRun]) -> Self:
        newest = {key: max(run, self.deleted_runs.get(key, run)) for key, run in runs.items()}
        return replace(self, deleted_runs=self.deleted_runs | newest)


class _Header(Struct):
    format_version: int


def get_record_file(directory: Path) -> MirroredFile:
    return MirroredFile(directory, "machine")


def read_machine_record(directory: Path) -> MachineRecord:
    """Return an empty record if no copy is intact. It raises OSError if that is unknown."""
    return _decode_record(directory, get_record_file(directory).read_value())


def update_machine_record(
    directory: Path, update: Callable[[MachineRecord], MachineRecord], *, is_durable: bool = True
) -> None:
    """Store update(record) atomically. update is called once, under the record's lock.

    Without is_durable, nothing is synced, and a power loss may revert the update.
    """

    def update_value(value: bytes | None) -> bytes:
        previous = _decode_record(directory, value)
        record = update(previous)
        _assert_monotonicity(previous, record)
        return msgspec.json.encode(record)

    get_record_file(directory).update_value(update_value, is_durable=is_durable)


def repair_machine_record(directory: Path) -> None:
    """Rewrite a copy that is absent, damaged or outdated."""
    update_machine_record(directory, lambda record: record)


def read_run_entry(path: Path) -> RunEntry:
    """path is a data directory, or one of its inactive runs."""
    directory, name = split_run_path(path)
    return read_machine_record(directory).get_run_entry(name)


def update_run_entry(path: Path, update: Callable[[RunEntry], RunEntry]) -> None:
    """path is a data directory, or one of its inactive runs."""
    directory, name = split_run_path(path)

    def update_record(record: MachineRecord) -> MachineRecord:
        return record.replace_run_entry(name, update(record.get_run_entry(name)))

    update_machine_record(directory, update_record)


def store_worker_port(directory: Path, worker_index: int, port: int) -> None:
    ports = {worker_index: port}
    update_machine_record(directory, lambda r: replace(r, worker_ports=r.worker_ports | ports))


def _decode_record(directory: Path, value: bytes | None) -> MachineRecord:
    if value is None:
        return MachineRecord()
    if (version := msgspec.json.decode(value, type=_Header).format_version) != DIRECTORY_VERSION:
        raise InputError(f"{directory} has format {version}, of a newer release")
    return msgspec.json.decode(value, type=MachineRecord)


def _assert_monotonicity(previous: MachineRecord, record: MachineRecord) -> None:
    for run_id, run in previous.deleted_runs.items():
        assert run_id in record.deleted_runs, f"deleted_runs loses {run_id=}"
        assert record.deleted_runs[run_id].step >= run.step, f"the step of {run_id=} decreases"
    assert record.votes.promised_epoch >= previous.votes.promised_epoch, "promised_epoch decreases"
    if previous.generation and record.generation and previous.generation[0] == record.generation[0]:
        assert record.generation >= previous.generation, f"{previous.generation=} decreases"
    if previous.switch and previous.switch.is_previous_moved:
        assert record.switch in (None, previous.switch), f"{previous.switch=} is replaced midway"
        return
    for name in (None, *previous.inactive_runs):
        old, new = previous.get_run_entry(name), record.get_run_entry(name)
        if new != RunEntry():  # an empty entry says that the run's files are gone
            assert new.ended_epoch >= old.ended_epoch, f"ended_epoch of run {name=} decreases"
            assert new.trained_epoch >= old.trained_epoch, f"trained_epoch of run {name=} decreases"
