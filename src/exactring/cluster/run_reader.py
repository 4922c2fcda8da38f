"""Reading the published state of a run from its coordinators or from its directory."""

import os
import time
from contextlib import suppress
from pathlib import Path

from exactring.cluster.client import (
    RETRY_INTERVAL_S,
    CoordinatorClient,
    UnavailableError,
    UnreachableError,
)
from exactring.cluster.control.quorum import count_required_readers
from exactring.cluster.disk.history import HistoryStore
from exactring.cluster.disk.preprocessing_files import (
    find_dataset_path,
    find_lineage,
    find_notation,
    find_preprocessing_file,
)
from exactring.cluster.disk.run_directory import (
    COORDINATOR_DIRECTORY,
    MACHINES_DIRECTORY,
    STORE_FILE,
    list_machine_directories,
    read_cluster_info,
    read_event_log,
)
from exactring.cluster.record import CommitRecord, History
from exactring.cluster.status import Status
from exactring.errors import InputError
from exactring.ledger.entry import encode_entries
from exactring.locks import is_directory_locked
from exactring.object_store import parse_path

UNKNOWN_HEAD_REASON = "no coordinator is running here, and the run may be ahead of this directory"


class DirectoryReader:
    """Reads a run directory through its coordinator while one runs, and else from its files."""

    def __init__(self, directory: Path, credentials: Path | None = None) -> None:
        self.directory = directory
        self._credentials = credentials
        has_history = (directory / "history").is_dir()
        self._is_local_cluster = not has_history and (directory / MACHINES_DIRECTORY).is_dir()
        self._coordinator_directory = (
            directory if has_history else directory / COORDINATOR_DIRECTORY
        )
        if not (self._is_local_cluster or has_history or is_directory_locked(directory)):
            raise InputError(f"{directory} is not a run directory")

    def find_client(self) -> CoordinatorClient | None:
        """Return a client of the coordinator that serves the directory, if there is one."""
        # Without the lock the file is stale, and its port may now belong to another run.
        info = read_cluster_info(self.directory) if is_directory_locked(self.directory) else None
        if info is None or not info.processes:
            return None
        recorded_credentials = Path(info.credentials) if info.credentials else None
        return CoordinatorClient(info.url, self._credentials or recorded_credentials)

    def list_store_directories(self) -> list[Path]:
        """Return every directory that may hold a history and checkpoints."""
        machine_directories = list_machine_directories(self.directory)
        return [self.directory, self.directory / COORDINATOR_DIRECTORY, *machine_directories]

    def read_status(self) -> Status:
        if client := self.find_client():
            with suppress(UnreachableError):
                return client.read_status()
        if is_directory_locked(self.directory):
            return Status(state="starting", reason="the coordinator does not answer yet")
        return self.read_stored_status()

    def read_stored_status(self) -> Status:
        history = self._read_stored_history(is_head_only=True)
        if history is None:
            return Status(state="stopped", reason="no step has been published")
        record, entry = history.record, history.entries[-1]
        is_final = record.failure is not None or record.step == history.job.steps
        if not is_final and not self._is_head_known(record):
            return Status(state="stopped", reason=UNKNOWN_HEAD_REASON, run_id=record.run_id)
        reason = None if is_final else "no coordinator is running"
        return Status(
            state="failed" if record.failure else "finished" if is_final else "stopped",
            reason=record.failure.message if record.failure else reason,
            exit_code=record.failure.exit_code if record.failure else 0,
            run_id=record.run_id,
            job_hash=record.job_hashes[-1],
            numerics_version=history.job.numerics_version,
            saved_step=record.step,
            total_steps=history.job.steps,
            weights_hash=entry.weights_hash,
            chain_hash=entry.chain_hash,
            loss=entry.loss,
        )

    def read_ledger(self, from_step: int = 0) -> bytes:
        if client := self.find_client():
            with suppress(UnreachableError):
                return client.read_ledger(from_step)
        return encode_entries(self._require_stored_history().entries[from_step:])

    def read_history(self) -> History:
        if client := self.find_client():
            with suppress(UnreachableError):
                return client.read_history()
        return self._require_stored_history()

    def read_events(self) -> bytes:
        return read_event_log(self._coordinator_directory)

    def read_preprocessing_file(self, file_hash: str) -> bytes:
        if (content := find_preprocessing_file(self._coordinator_directory, file_hash)) is not None:
            return content
        raise InputError(
            f"{self.directory} lacks the preprocessing file {file_hash}; "
            "running the job again copies it from the dataset"
        )

    def read_notation(self, dataset_hash: str) -> bytes:
        return find_notation(self._coordinator_directory, dataset_hash)

    def read_lineage(self, settings_hash: str) -> bytes:
        return find_lineage(self._coordinator_directory, settings_hash)

    def read_dataset_path(self, dataset_hash: str) -> str | None:
        content = find_dataset_path(self._coordinator_directory, dataset_hash)
        return os.fsdecode(content) or None

    def stop_job(self, timeout_s: float) -> Status:
        """Save and stop the job if it is running, and return its final status."""
        deadline_s = time.monotonic() + timeout_s
        while is_directory_locked(self.directory):
            if client := self.find_client():
                with suppress(UnreachableError):
                    return client.stop_job(deadline_s - time.monotonic())
            if time.monotonic() >= deadline_s:
                raise UnavailableError(f"no coordinator answers for {self.directory}")
            time.sleep(RETRY_INTERVAL_S)
        return self.read_stored_status()

    def _require_stored_history(self) -> History:
        if history := self._read_stored_history():
            return history
        error_type = UnavailableError if is_directory_locked(self.directory) else InputError
        raise error_type(f"{self.directory} has no published step")

    def _read_stored_history(self, is_head_only: bool = False) -> History | None:
        stores = [HistoryStore(directory) for directory in self.list_store_directories()]
        copies = [(record, store) for store in stores if (record := store.read_published_record())]
        if len({record.run_id for record, _ in copies}) > 1:
            raise InputError(f"{self.directory} holds the data directories of different runs")
        for _, store in sorted(copies, key=lambda copy: copy[0].order, reverse=True):
            if history := store.read_history(is_published=True, is_head_only=is_head_only):
                return None if history.record.lost_head else history
        return None

    def _is_head_known(self, record: CommitRecord) -> bool:
        """Return whether no later step than that of record can have been published from here."""
        if not self._is_local_cluster:
            return (self.directory / STORE_FILE).exists()  # no other coordinator shares the store
        # The coordinator stores its copy before it publishes; the machines learn of it afterwards.
        mirrored = HistoryStore(self._coordinator_directory).read_published_record()
        if mirrored is not None and mirrored.step == record.step:
            return True
        steps = {
            directory.name: history.record.step
            for directory in list_machine_directories(self.directory)
            if (
                history := HistoryStore(directory).read_history(
                    is_published=False, is_head_only=True
                )
            )
        }
        voter_count = sum(member.name in steps for member in record.members)
        has_quorum = voter_count >= count_required_readers(len(record.members), False)
        return has_quorum and max(steps.values(), default=0) <= record.step


RunReader = CoordinatorClient | DirectoryReader


def is_url(run: str | Path) -> bool:
    return isinstance(run, str) and "://" in run and not run.startswith("s3://")


def open_run(run: str | Path, credentials: Path | None = None) -> RunReader:
    """Open a run directory or comma-separated coordinator URLs."""
    if is_url(run):
        return CoordinatorClient(str(run), credentials)
    return DirectoryReader(parse_path(run), credentials)


def find_client(reader: RunReader) -> CoordinatorClient | None:
    return reader if isinstance(reader, CoordinatorClient) else reader.find_client()
