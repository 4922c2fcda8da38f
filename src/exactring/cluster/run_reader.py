"""Reading the published state of a run from its coordinators or from its directory."""

import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import cached_property, partial
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from exactring.cluster.client import (
    RETRY_INTERVAL_S,
    CoordinatorClient,
    UnavailableError,
    UnreachableError,
)
from exactring.cluster.consensus.quorum import (
    ROLLBACK_TOLERANT_MEMBER_COUNT,
    count_read_quorum,
)
from exactring.cluster.logged_failure import find_logged_failure
from exactring.cluster.status import Status
from exactring.cluster.validation_log import add_logged_results
from exactring.compat.run_packages import RecordConverter
from exactring.errors import InputError
from exactring.object_store import is_directory, is_present, parse_path
from exactring.storage.backups.shards import is_backup
from exactring.storage.backups.store import BackupStore
from exactring.storage.blob_store import Copy, open_run_blobs, read_verified
from exactring.storage.commit_record import CommitRecord, History
from exactring.storage.directories.blobs import is_media_error
from exactring.storage.directories.history import HistoryStore
from exactring.storage.directories.run_directory import (
    CLUSTER_FILE,
    COORDINATOR_DIRECTORY,
    MACHINES_DIRECTORY,
    list_machine_directories,
    read_cluster_info,
    read_event_log,
)
from exactring.storage.ledger.entry import LedgerEntry, encode_entries
from exactring.storage.referenced_blobs import list_directory_copies
from exactring.system.locks import is_directory_locked

UNKNOWN_HEAD_REASON = "no coordinator is running here, and the run may be ahead of this directory"


class _StoredHistory(NamedTuple):
    history: History
    is_head: bool  # no reader can have seen a later step


class _ReadableCopy:
    """One of several copies of a history. A media error makes it absent, as other damage does."""

    def __init__(self, directory: Path) -> None:
        self._store = HistoryStore(directory)
        self.media_error: OSError | None = None

    def read_published_record(self) -> CommitRecord | None:
        with self._record_media_error():
            return self._store.read_published_record()
        return None

    def read_stored_record(self) -> CommitRecord | None:
        with self._record_media_error():
            return self._store.read_stored_record()
        return None

    def read_history(self, *, is_published: bool, is_head_only: bool) -> History | None:
        with self._record_media_error():
            return self._store.read_history(is_published=is_published, is_head_only=is_head_only)
        return None

    @contextmanager
    def _record_media_error(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            if not is_media_error(error):
                raise
            self.media_error = error


class DirectoryReader:
    """Reads a run directory through its coordinator while one runs, and else from its files.

    Any one directory may have been restored from a backup, or left behind by its run. So files name
    the head only if the job has ended, or if the directory has the voters, as that of `train` does.
    """

    def __init__(self, directory: Path, credentials: Path | None = None) -> None:
        self.directory = directory
        self._credentials = credentials
        has_history = is_directory(directory / "history")
        self._is_local_cluster = not has_history and is_directory(directory / MACHINES_DIRECTORY)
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
        if self._expects_coordinator():
            return Status(state="starting", reason="the coordinator does not answer yet")
        status = self.read_stored_status()
        with suppress(OSError):
            if status.state == "stopped" and (failure := find_logged_failure(self.read_events())):
                reason, exit_code = failure.message, failure.exit_code
                return replace(status, state="failed", reason=reason, exit_code=exit_code)
        return status

    def read_stored_record(self) -> CommitRecord | None:
        """Return the newest saved record of the files, even if it may not be the head."""
        stored = self._read_stored_history(is_head_only=True)
        return stored.history.record if stored else None

    def read_stored_status(self) -> Status:
        stored = self._read_stored_history(is_head_only=True)
        if stored is None:
            return Status(state="stopped", reason="no step has been published")
        history = stored.history
        record, entry = history.record, history.entries[-1]
        if not stored.is_head and (failure := record.failure):
            message, exit_code = failure.message, failure.exit_code
            return Status(
                state="failed", reason=message, exit_code=exit_code, run_id=record.public_run_id
            )
        if not stored.is_head:
            return Status(state="stopped", reason=UNKNOWN_HEAD_REASON, run_id=record.public_run_id)
        is_final = _is_final(history)
        reason = None if is_final else "no coordinator is running"
        status = Status(
            state="failed" if record.failure else "finished" if is_final else "stopped",
            reason=record.failure.message if record.failure else reason,
            exit_code=record.failure.exit_code if record.failure else 0,
            run_id=record.public_run_id,
            job_hash=record.job_hashes[-1],
            package_hash=record.package_hash,
            numerics_version=history.job.numerics_version,
            saved_step=record.step,
            total_steps=history.job.steps,
            weights_hash=entry.weights_hash,
            chain_hash=entry.chain_hash,
            loss=entry.loss,
        )
        try:
            return add_logged_results(
                status, self.read_events(), record.archives, partial(self._read_entries, history)
            )
        except OSError as error:  # the run does not depend on its event log
            return replace(status, validation_error=f"cannot read the event log: {error}")

    def read_ledger(self, from_step: int = 0) -> bytes:
        if client := self.find_client():
            with suppress(UnreachableError):
                return client.read_ledger(from_step)
        return encode_entries(self._require_stored_history(None).entries[from_step:])

    def read_history(self, until_step: int | None = None) -> History:
        """Return the history up to the head.

        A caller that needs only the steps up to until_step may get an older history that has them.
        """
        if client := self.find_client():
            with suppress(UnreachableError):
                return client.read_history()
        return self._require_stored_history(until_step)

    def read_events(self) -> bytes:
        return read_event_log(self._coordinator_directory)

    def list_blob_copies(self, blob_hash: str) -> list[Copy]:
        converted = self._converter.blobs.get(blob_hash)
        return [[converted]] if converted else self._list_stored_copies(blob_hash)

    def stop_job(self, timeout_s: float) -> Status:
        """Save and stop the job if it is running, and return its final status."""
        deadline_s, started_at_unix_s = time.monotonic() + timeout_s, time.time()
        while self._expects_coordinator():
            if client := self.find_client():
                with suppress(UnreachableError):
                    return client.stop_job(deadline_s - time.monotonic())
            if time.monotonic() >= deadline_s:
                raise UnavailableError(f"no coordinator answers for {self.directory}")
            time.sleep(RETRY_INTERVAL_S)
        status = self.read_stored_status()
        record = HistoryStore(self.directory).read_published_record()
        # The coordinator may have exited before its answer to this request.
        has_stopped = record is not None and (record.stopped_at_unix_s or 0) >= started_at_unix_s
        has_all_machines = is_directory(self.directory / MACHINES_DIRECTORY)
        if status.state == "finished" or has_stopped or has_all_machines:
            return status
        raise UnavailableError(
            f"no coordinator is running in {self.directory}, and the job may be training; "
            "pass the coordinators' URLs"
        )

    def _read_entries(self, history: History) -> list[LedgerEntry]:
        """history may have only its last entry."""
        if len(history.entries) > history.record.step:
            return history.entries
        stored = self._read_stored_history()
        return stored.history.entries if stored else []

    def _list_stored_copies(self, blob_hash: str) -> list[Copy]:
        return list_directory_copies(self.directory, blob_hash)

    def _read_blob(self, blob_hash: str) -> bytes | None:
        return read_verified(blob_hash, self.list_blob_copies(blob_hash))

    @cached_property
    def _converter(self) -> RecordConverter:
        return RecordConverter(
            open_run_blobs(self._coordinator_directory).directory, self._read_blob
        )

    def _convert_history(self, history: History) -> History:
        return replace(history, record=self._converter.convert_record(history.record, history.job))

    def _expects_coordinator(self) -> bool:
        """Return whether `train` or `coordinator` has locked the directory, and not a worker."""
        has_history = is_directory(self.directory / "history")
        is_machine = has_history and not is_present(self.directory / CLUSTER_FILE)
        return not is_machine and is_directory_locked(self.directory)

    def _is_coordinator_running(self) -> bool:
        directory = self._coordinator_directory
        return is_present(directory / CLUSTER_FILE) and is_directory_locked(directory)

    def _require_stored_history(self, until_step: int | None) -> History:
        stored = self._read_stored_history()
        if (
            not (stored and stored.is_head)
            and until_step is None
            and self._is_coordinator_running()
        ):
            raise UnavailableError(f"the coordinator of {self.directory} does not answer")
        if stored is None:
            error_type = UnavailableError if is_directory_locked(self.directory) else InputError
            raise error_type(f"{self.directory} has no published step")
        step = stored.history.record.step
        if stored.is_head or (until_step is not None and until_step <= step):
            return stored.history
        raise UnavailableError(
            f"{self.directory}: {UNKNOWN_HEAD_REASON}. Start the coordinator, or name a step up to "
            f"{step} with --step (for `ledger`, --until-step)"
        )

    def _read_stored_history(self, is_head_only: bool = False) -> _StoredHistory | None:
        """A running coordinator stores a record before it publishes it, and so do its voters."""
        stored = None if self._is_coordinator_running() else self._read_files(is_head_only, False)
        if stored is None or self._is_coordinator_running():
            stored = self._read_files(is_head_only, self._is_coordinator_running())
        if stored and not is_head_only:
            self._add_missing_manifests(stored.history)
        return stored and stored._replace(history=self._convert_history(stored.history))

    def _add_missing_manifests(self, history: History) -> None:
        stores = [HistoryStore(path).checkpoints for path in self.list_store_directories()]
        for item in history.record.checkpoints:
            copies = (store.read_manifest(item.step, item.manifest_hash) for store in stores)
            if item.manifest_hash not in history.manifests and (
                manifest := next(filter(None, copies), None)
            ):
                history.manifests[item.manifest_hash] = manifest

    def _read_files(self, is_head_only: bool, is_running: bool) -> _StoredHistory | None:
        skipped = self._coordinator_directory if is_running else None
        stores = [_ReadableCopy(path) for path in self.list_store_directories() if path != skipped]
        copies = [(record, store) for store in stores if (record := store.read_published_record())]
        if len({record.run_id for record, _ in copies}) > 1:
            raise InputError(f"{self.directory} holds the data directories of different runs")
        for _, store in sorted(copies, key=lambda copy: copy[0].order, reverse=True):
            if history := store.read_history(is_published=True, is_head_only=is_head_only):
                if self._is_local_cluster and not (is_running or _is_final(history)):
                    return self._find_local_head(history, is_head_only)
                return _StoredHistory(history, _is_final(history))
        for error in filter(None, (store.media_error for store in stores)):
            raise error
        return None

    def _find_local_head(self, published: History, is_head_only: bool) -> _StoredHistory:
        """Compare published, the newest history that is marked so, with the voters' records."""
        paths = list_machine_directories(self.directory)
        stores = {path.name: _ReadableCopy(path) for path in paths}
        records = {
            name: record
            for name, store in stores.items()
            if (record := store.read_stored_record()) and record.run_id == published.record.run_id
        }
        # The machines learn of a publication after the readers, and the coordinator's copy may be
        # old. A record that its voters have stored is saved, whether it was published or not.
        newest = max(records.values(), key=lambda record: record.order, default=published.record)
        if newest.step > published.record.step:
            candidates = (record for record in records.values() if record.step == newest.step)
            saved = [record for record in candidates if _is_stored_by_members(record, records)]
            for name in sorted(records, key=lambda name: records[name].order, reverse=True):
                if records[name] in saved and (
                    history := stores[name].read_history(
                        is_published=False, is_head_only=is_head_only
                    )
                ):
                    return _StoredHistory(history, history.record.lost_head is None)
            # A later leader may have overwritten a saved record that a reader has seen.
            if saved or newest.epoch != published.record.epoch:
                return _StoredHistory(published, False)
        record = published.record
        mirrored = _ReadableCopy(self._coordinator_directory).read_published_record()
        voter_count = sum(member.name in records for member in record.members)
        member_count = len(record.members)
        is_small = member_count < ROLLBACK_TOLERANT_MEMBER_COUNT
        has_quorum = voter_count >= (member_count if is_small else count_read_quorum(member_count))
        is_newest = has_quorum and all(item.step <= record.step for item in records.values())
        is_mirrored = mirrored is not None and mirrored.step == record.step
        return _StoredHistory(published, (is_mirrored or is_newest) and record.lost_head is None)


class BackupReader(DirectoryReader):
    """Reads a backup as a stopped run, whose head is the newest complete step."""

    def __init__(self, directory: Path) -> None:
        self.directory = self._coordinator_directory = directory
        self.store = BackupStore(directory)
        self._history: History | None = None  # the one that was read last

    def find_client(self) -> None:
        return None

    def read_status(self) -> Status:
        """Check the head, the archives and the preprocessing files by content."""
        newest_step = self.store.find_newest_step()  # first, since a leader may add a later one
        status = self.read_stored_status()
        reason = "this is a backup" if status.state == "stopped" else status.reason
        assert self._history is not None
        record, job = self._history.record, self._history.job
        checkpoints, archives = self.store.checkpoints, record.archives
        if steps := [item.step for item in archives if not checkpoints.has_intact_chunks(item)]:
            problem = f"the archives of steps {steps} are missing or damaged"
            return replace(status, reason=reason, backup_error=problem)
        if job.data.dataset_hash and record.package_hash is None:
            problem = "the manifest or the notation is missing or damaged"
            return replace(status, reason=reason, backup_error=problem)
        if blob_hash := self.store.find_missing_blob(record, job, self._converter.blobs):
            problem = f"the preprocessing file {blob_hash} is missing or damaged"
            return replace(status, reason=reason, backup_error=problem)
        status = replace(status, reason=reason, backup_step=status.saved_step)
        if newest_step is not None and newest_step > record.step:
            return replace(status, backup_error=f"the later step {newest_step} is damaged")
        return status

    def read_events(self) -> bytes:
        return self.store.read_events()

    def stop_job(self, timeout_s: float) -> Status:
        raise InputError(f"{self.directory} is a backup, not a run directory")

    def _list_stored_copies(self, blob_hash: str) -> list[Copy]:
        return self.store.list_blob_copies(blob_hash)

    def _read_stored_history(self, is_head_only: bool = False) -> _StoredHistory:
        history = self._history = self._convert_history(self.store.read_history())
        return _StoredHistory(history, is_head=True)


def _is_final(history: History) -> bool:
    """An overflow is not final, because an edit may avoid it."""
    return history.record.step == history.job.steps


def _is_stored_by_members(record: CommitRecord, records: dict[str, CommitRecord]) -> bool:
    """records are by machine name. From five members on, one of them may have an old disk."""
    copies = (records.get(member.name) for member in record.members)
    missing_count = sum(not c or c.order < record.order or c.step < record.step for c in copies)
    return missing_count <= (len(record.members) >= ROLLBACK_TOLERANT_MEMBER_COUNT)


RunReader = CoordinatorClient | DirectoryReader


def is_url(run: str | Path) -> bool:
    return isinstance(run, str) and "://" in run and not run.startswith("s3://")


def open_run(run: str | Path, credentials: Path | None = None) -> RunReader:
    """Open a run directory, a backup or comma-separated coordinator URLs."""
    if is_url(run):
        return CoordinatorClient(str(run), credentials)
    path = parse_path(run)
    return BackupReader(path) if is_backup(path) else DirectoryReader(path, credentials)


def find_client(reader: RunReader) -> CoordinatorClient | None:
    return reader if isinstance(reader, CoordinatorClient) else reader.find_client()
