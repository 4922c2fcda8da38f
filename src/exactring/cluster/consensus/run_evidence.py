"""What a coordinator process has learned of its job's runs. It outlasts terms and connections.

The Leader adds what machines report. The server answers its requests for the two external
witnesses, --backup and --output, each of which is unknown until it has been read, and asks the
other coordinators that the workers list.
"""

from collections.abc import Iterable
from contextlib import suppress

from msgspec import Struct

from exactring.storage.checksummed_json import decode_value, encode_value
from exactring.storage.commit_record import CommitRecord, History, RetainedRun
from exactring.system.decoding import DECODE_ERRORS

MAX_COORDINATOR_URL_COUNT = 32  # bounds the record


class RelayedStop(Struct, frozen=True):
    """A stop that another coordinator has received while this process was running."""

    at_unix_s: float
    epoch: int  # a record of a later one, without this stop, has resumed the job
    run_id: str | None = None  # None if its coordinator knows of no run yet

    def applies_to_run(self, run_id: str) -> bool:
        return self.run_id in (None, run_id)


class _RecordSet:
    """Keeps only the records that no other one supersedes."""

    def __init__(self) -> None:
        self._records: dict[bytes, CommitRecord] = {}  # by their checksummed encoding

    def list_records(self) -> list[CommitRecord]:
        return list(self._records.values())

    def add_record(self, record: CommitRecord) -> None:
        if not any(_supersedes(kept, record) for kept in self._records.values()):
            items = self._records.items()
            self._records = {key: kept for key, kept in items if not _supersedes(record, kept)}
            self._records[encode_value(record)] = record

    def repair_records(self) -> None:
        keys, self._records = list(self._records), {}
        for key in keys:
            with suppress(*DECODE_ERRORS):
                self._records[key] = decode_value(key, CommitRecord)


class RunEvidence:
    def __init__(
        self,
        has_backup: bool = False,
        resumes_backup: bool = False,
        has_output: bool = False,
        has_output_records: bool = False,
    ) -> None:
        self.has_backup = has_backup
        self.has_voter_records = has_backup or has_output_records  # else beside --output
        self.resumes_backup = resumes_backup  # the run's origin is that same backup
        self.resumed_run_ids: set[str] = set()  # in the origin of `train`, which has no witness
        self._has_output = has_output
        self.is_output_unknown = has_output  # it may have the bundle of the finished job
        self.has_bundle = False
        self.is_awaited = False  # the leader has no head only because a witness is unknown
        self.reported_run_ids: dict[str, str | None] = {}  # of this job, by machine name
        self.unreadable_runs: dict[str, tuple[str, ...]] = {}  # directory names, by machine name
        self.listed_runs: list[RetainedRun] = []  # of this job, from the records of other runs
        self.outdated_order: tuple[int, int] | None = None  # of a stored record known to be old
        self.voter_record: CommitRecord | None = None  # to be written before the next read
        self.is_backup_only = False  # voter_record is not written beside --output
        self.request_count = self.answered_count = 0  # of the reads of the backup
        self.backup_problem: str | None = None  # why the last attempt failed
        self.needs_backup_history = False
        self.has_tried_backup_history = False
        self.lacks_backup_history = False  # the backup has answered, and has no intact step
        self.backup_history: History | None = None
        self._publications, self._proposals, self._backup = _RecordSet(), _RecordSet(), _RecordSet()
        self.coordinator_urls: set[str] = set()  # they may include this coordinator's own
        self._listed_urls: set[str] = set()  # by the workers that have connected to this process
        self.unread_urls: set[str] = set()  # no attempt has ended since the last request
        self.former_urls: tuple[str, ...] = ()  # of the run's record
        self.asked_former_urls: set[str] = set()  # an attempt has ended
        self.checked_former_urls: set[str] = (
            set()
        )  # a leader has seen the result; reads wait for it
        self.stop_times_s: dict[float, float] = {}  # by at_unix_s, in the time of Context.now_s
        self.process_ids: dict[str, str] = {}  # of the coordinator that last answered, by URL
        self.relayed_stop: RelayedStop | None = None
        self._coordinators = _RecordSet()
        self._discarded_run_ids: set[str] = set()

    @property
    def is_backup_unknown(self) -> bool:
        """No read of the backup that began after the last request has succeeded."""
        return self.has_voter_records and self.answered_count < self.request_count

    @property
    def has_unread_witness(self) -> bool:
        return self.is_backup_unknown or self.is_output_unknown or bool(self.unread_urls)

    def start_term(self) -> None:
        """A bit flip in a record must not outlast a term."""
        for records in (self._publications, self._proposals, self._backup, self._coordinators):
            records.repair_records()
        self.request_reads()

    def request_reads(self) -> None:
        self.is_output_unknown, self.is_awaited = self._has_output, False
        self.unread_urls = set(self.coordinator_urls)
        self.request_backup_read()

    def add_coordinator_urls(self, urls: Iterable[str], is_listed: bool = False) -> None:
        """If there is no room, a URL that a worker lists replaces one that only records have."""
        for url in urls:
            if is_listed:
                self._listed_urls.add(url)
            if url in self.coordinator_urls:
                continue
            if len(self.coordinator_urls) == MAX_COORDINATOR_URL_COUNT:
                if not (is_listed and (unlisted := self.coordinator_urls - self._listed_urls)):
                    continue
                self.coordinator_urls.remove(min(unlisted))
                self.process_ids.pop(min(unlisted), None)
            self.coordinator_urls.add(url)
            self.unread_urls.add(url)

    def add_coordinator_record(self, record: CommitRecord) -> None:
        self._coordinators.add_record(record)
        self._publications.add_record(record)

    def add_notice(self, record: CommitRecord, coordinator_urls: Iterable[str] = ()) -> None:
        """Add a publication that has crossed a former URL, which may now serve another run."""
        known = [item for item in self.list_publications() if item.run_id == record.run_id]
        if known and not record.unconfirmed and not any(_supersedes(x, record) for x in known):
            self.add_coordinator_urls(coordinator_urls)
            self.add_coordinator_record(record)

    def request_backup_read(
        self, voter_record: CommitRecord | None = None, is_backup_only: bool = False
    ) -> None:
        self.request_count, self.voter_record = self.request_count + 1, voter_record
        self.is_backup_only = is_backup_only

    def add_backup_records(self, records: Iterable[CommitRecord], request_count: int) -> None:
        """request_count is that at the start of the read."""
        for record in records:
            self._backup.add_record(record)
        self.answered_count, self.backup_problem = request_count, None
        if not self.is_backup_unknown:
            self.voter_record = None

    def release_backup_history(self) -> None:
        self.needs_backup_history = self.has_tried_backup_history = False
        self.lacks_backup_history = False
        self.backup_history = None

    def add_record(self, record: CommitRecord, is_published: bool) -> None:
        (self._publications if is_published else self._proposals).add_record(record)

    def discard_run(self, run_id: str | None) -> None:
        """Ignore run_id from now on: it is that of another job, or the operator has given it up."""
        if run_id:
            self._discarded_run_ids.add(run_id)

    def list_publications(self) -> list[CommitRecord]:
        return self._list_kept(self._publications)

    def list_proposals(self) -> list[CommitRecord]:
        """Return the stored records that may or may not have been published."""
        return self._list_kept(self._proposals)

    def list_backup_records(self) -> list[CommitRecord]:
        """--output has no checkpoint to resume, so a run that nothing else knows is left out."""
        records = self._list_kept(self._backup)
        if self.has_backup or not records:
            return records
        run_ids = {record.run_id for record in self._publications.list_records()}
        return [record for record in records if record.run_id in run_ids]

    def list_external_records(self) -> list[CommitRecord]:
        """Return those of the backup and of other coordinators, which no machine need have."""
        return self.list_backup_records() + self._list_kept(self._coordinators)

    def _list_kept(self, records: _RecordSet) -> list[CommitRecord]:
        return [r for r in records.list_records() if r.run_id not in self._discarded_run_ids]


def _supersedes(record: CommitRecord, other: CommitRecord) -> bool:
    return (
        record.run_id == other.run_id
        and record.order >= other.order
        and record.head_step >= other.head_step
        and bool(record.unconfirmed) <= bool(other.unconfirmed)
        and set(record.retired_disk_ids).issuperset(other.retired_disk_ids)
    )
