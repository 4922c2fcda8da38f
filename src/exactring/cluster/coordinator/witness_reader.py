"""Reading --backup and --output into the RunEvidence of a coordinator, for as long as it takes."""

import asyncio
import time
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TypeVar

from exactring.cluster.consensus.run_evidence import RunEvidence
from exactring.cluster.control.events import TICK_INTERVAL_S
from exactring.cluster.control.leader import Leader
from exactring.cluster.coordinator import output_records
from exactring.cluster.coordinator.backups import get_backup_path
from exactring.cluster.coordinator.output_records import OutputRecords, has_sibling
from exactring.cluster.settings import CoordinatorSettings
from exactring.cluster.store.store_url import normalize_store_url
from exactring.errors import ExactringError, InputError, MismatchError
from exactring.object_store.client import PreconditionError
from exactring.storage.backups.store import BackupStore
from exactring.storage.backups.voter_records import VoterRecords
from exactring.storage.commit_record import CommitRecord, Coordination, History
from exactring.system.background import start_daemon_call
from exactring.system.files import hash_file

FIRST_READ_TIMEOUT_S = 2.0  # half of the lease; the term then starts, and the read goes on
READ_TIMEOUT_S = 120.0  # a network file system can block a call indefinitely
HISTORY_TIMEOUT_S = 3600.0  # the backup's last step is checked by content
RETRY_INTERVAL_S = 0.5

Result = TypeVar("Result")


class WitnessReader:
    def __init__(self, settings: CoordinatorSettings) -> None:
        run, output = settings.run, settings.output
        self._run, self._settings_hash = run, run.hash_settings()
        # `train` has all disks, so it needs no witness.
        self._backup_path = None if run.expected_machines else get_backup_path(run)
        self._output_path = output.directory if output and not output.is_written else None
        records_path = output.directory if output and has_sibling(output.directory) else None
        self._output_records = OutputRecords(records_path) if records_path else None
        self._job_path = None if run.expected_ledger else settings.job_path  # no bundle or backup
        self.evidence = RunEvidence(
            has_backup=self._backup_path is not None,
            resumes_backup=run.resumed_backup is not None
            and run.resumed_backup == self._backup_path,
            has_output=self._output_path is not None,
            has_output_records=self._output_records is not None,
        )
        self.coordination = Coordination(
            backup_path=str(self._backup_path) if self._backup_path else None,
            store_url=settings.store_url and normalize_store_url(settings.store_url),
            output_path=str(records_path) if records_path else None,
            has_retire_after=run.options.retire_after_s is not None,
        )
        self._final_read: Future[bool] | None = None

    async def has_final_record(self, run_id: str) -> bool | None:
        """Return None if the backup does not answer. A blocked read is not repeated beside it."""
        stores: list[VoterRecords | OutputRecords] = []
        stores += [VoterRecords(self._backup_path)] if self._backup_path else []
        stores += [self._output_records] if self._output_records and self._uses_output() else []
        with suppress(OSError, ExactringError):
            async with asyncio.timeout(FIRST_READ_TIMEOUT_S):
                while self._final_read and not self._final_read.done():
                    await asyncio.sleep(TICK_INTERVAL_S / 10)
                read = partial(any, (store.has_final_record(run_id) for store in stores))
                self._final_read = start_daemon_call(read, "witness")
                return await asyncio.wrap_future(self._final_read)
        return None

    def _uses_output(self) -> bool:
        """With a backup, only if an earlier leader of the run had none."""
        publications = self.evidence.list_publications()
        return not self._backup_path or any(r.coordination.output_path for r in publications)

    async def start_term(self, stored_record: CommitRecord | None) -> RunEvidence:
        """A leader with stored_record awaits no witness later, although its store may be old."""
        evidence, deadline_s = self.evidence, time.monotonic() + FIRST_READ_TIMEOUT_S
        evidence.start_term()
        if stored_record:  # the records beside --output count only for a known run
            evidence.add_record(stored_record, is_published=True)
        if self._run.expected_machines and (path := self._run.resumed_backup):
            with suppress(OSError, ExactringError):  # a restart needs no backup
                read = partial(self._read_records, path, None)
                records = await _call_in_thread(read, FIRST_READ_TIMEOUT_S)
                evidence.resumed_run_ids = {record.run_id for record in records}
        while self._has_unread_records(stored_record) and time.monotonic() < deadline_s:
            await asyncio.sleep(TICK_INTERVAL_S / 10)
        return evidence

    def _has_unread_records(self, stored_record: CommitRecord | None) -> bool:
        """With a backup, _check_output reads those beside --output."""
        evidence = self.evidence
        has_both = bool(stored_record and self._backup_path and self._output_records)
        is_output_unread = has_both and evidence.is_output_unknown and not evidence.has_bundle
        return evidence.is_backup_unknown or is_output_unread

    async def serve_requests(self, get_leader: Callable[[], Leader | None]) -> None:
        calls = [self._check_output(self._output_path, get_leader)] if self._output_path else []
        if self._backup_path or self._output_records:
            calls.append(self._serve_records(get_leader))
        if self._backup_path:
            calls.append(self._serve_history(self._backup_path))
        if self._job_path:
            calls.append(self._watch_job_file(self._job_path, get_leader))
        await asyncio.gather(*calls)

    async def _watch_job_file(self, path: Path, get_leader: Callable[[], Leader | None]) -> None:
        """The skipped voters may have published an edit, of which the file is the only witness."""
        first_hash = None
        while True:
            publisher = leader.publisher if (leader := get_leader()) else None
            is_withheld = publisher and publisher.latest and publisher.latest.record.unconfirmed
            if first_hash is None or is_withheld:
                with suppress(OSError, ExactringError):
                    file_hash = await _call_in_thread(partial(hash_file, path))
                    if file_hash != (first_hash := first_hash or file_hash):
                        break
            await asyncio.sleep(RETRY_INTERVAL_S)
        raise ExactringError(
            f"{path} has changed since this coordinator started, and another one may have "
            "published that edit; repeat the command"
        )

    async def _check_output(self, directory: Path, get_leader: Callable[[], Leader | None]) -> None:
        """A bundle stays unknown. A leader that waits for it exits, so the next start checks it."""
        evidence, has_bundle, due_at_s = self.evidence, False, 0.0
        records: list[CommitRecord] = []
        while not (has_bundle and (evidence.is_awaited or self._has_rival(get_leader()))):
            await asyncio.sleep(TICK_INTERVAL_S)
            self._add_output_notices(records)  # a machine may report their run after the read
            is_due = time.monotonic() >= due_at_s and self._has_rival(get_leader())
            if (evidence.is_output_unknown or is_due) and not has_bundle:
                due_at_s = time.monotonic() + RETRY_INTERVAL_S
                try:
                    has_bundle = await _call_in_thread(
                        partial(output_records.has_bundle, directory)
                    )
                    if self._backup_path and self._output_records and not has_bundle:
                        # The voters' records may predate the first one that names --output.
                        read = partial(self._read_output, self._output_records, None)
                        records = await _call_in_thread(read)
                except (OSError, ExactringError):
                    await asyncio.sleep(RETRY_INTERVAL_S)
                else:
                    self._add_output_notices(records)
                    evidence.is_output_unknown = evidence.has_bundle = has_bundle
        raise ExactringError(f"--output {directory} now has a bundle; repeat the command")

    def _has_rival(self, leader: Leader | None) -> bool:
        """Return whether an earlier store may finish the job first, without a backup to say so."""
        if leader is None or leader.published is None or self._backup_path:
            return False
        record = leader.published.record
        return record.coordination.has_earlier_store and record.step < self._run.job.steps

    async def _serve_records(self, get_leader: Callable[[], Leader | None]) -> None:
        """Also read every failure timeout while the leader lacks voters."""
        evidence, due_at_s = self.evidence, 0.0
        while True:
            await asyncio.sleep(TICK_INTERVAL_S)
            is_due = (
                (leader := get_leader()) and leader.lacks_voters and time.monotonic() >= due_at_s
            )
            if not (is_due or evidence.is_backup_unknown):
                continue
            request_count, voter_record = evidence.request_count, evidence.voter_record
            try:
                records = await self._exchange_records(voter_record)
            except (OSError, ExactringError) as error:
                evidence.backup_problem = str(error) or repr(error)
                await asyncio.sleep(RETRY_INTERVAL_S)
            else:
                evidence.add_backup_records(records, request_count)
                due_at_s = time.monotonic() + self._run.options.failure_timeout_s

    async def _exchange_records(self, voter_record: CommitRecord | None) -> list[CommitRecord]:
        """Return those of the backup. Beside it, those of --output count only as publications."""
        records: list[CommitRecord] = []
        if self._output_records and self._uses_output():
            output_record = None if self.evidence.is_backup_only else voter_record
            read = partial(self._read_output, self._output_records, output_record)
            records = await _call_in_thread(read)
        if (path := self._backup_path) is None:
            return records
        self._add_output_notices(records)
        return await _call_in_thread(partial(self._read_records, path, voter_record))

    def _add_output_notices(self, records: list[CommitRecord]) -> None:
        for record in records:
            if not record.coordination.backup_path:
                self.evidence.add_notice(record)

    async def _serve_history(self, path: Path) -> None:
        evidence = self.evidence
        while True:
            await asyncio.sleep(RETRY_INTERVAL_S)
            if not evidence.needs_backup_history or evidence.backup_history:
                continue
            history, is_unknown = None, False
            try:
                history = await _call_in_thread(partial(_read_history, path), HISTORY_TIMEOUT_S)
            except (OSError, ExactringError):
                is_unknown = True
            if evidence.needs_backup_history:
                evidence.backup_history, evidence.has_tried_backup_history = history, True
                evidence.lacks_backup_history = history is None and not is_unknown
            await asyncio.sleep(self._run.options.failure_timeout_s)

    def _read_records(self, path: Path, voter_record: CommitRecord | None) -> list[CommitRecord]:
        store, voter_records = BackupStore(path), VoterRecords(path)
        if voter_record:
            is_witness = True
            try:
                store.claim_directory(self._run.job, may_be_outdated=True)
            except PreconditionError:  # a leader has replaced a file meanwhile
                raise
            except InputError:  # it may have another revision of this job
                is_witness = bool(self._read_records(path, None))
            if is_witness:
                is_final = voter_record.head_step == self._run.job.steps
                voter_records.write_record(voter_record, is_final)
        records = *(item.record for item in store.read_manifests()), *voter_records.read_records()
        return [record for record in records if record.settings_hash == self._settings_hash]

    def _read_output(
        self, records: OutputRecords, voter_record: CommitRecord | None
    ) -> list[CommitRecord]:
        if voter_record:
            records.write_record(voter_record, voter_record.head_step == self._run.job.steps)
        return [
            item for item in records.read_records() if item.settings_hash == self._settings_hash
        ]


def _read_history(path: Path) -> History | None:
    """Return None if the backup answers, and has no intact step."""
    try:
        return BackupStore(path).read_history()
    except PreconditionError:  # a leader has replaced a file meanwhile
        raise
    except (InputError, MismatchError):
        return None


async def _call_in_thread(call: Callable[[], Result], timeout_s: float = READ_TIMEOUT_S) -> Result:
    future = asyncio.wrap_future(start_daemon_call(call, "witness"))
    return await asyncio.wait_for(future, timeout_s)
