"""Keeping a coordinator that does not lead from answering for a job that it was not given."""

import asyncio
import logging
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

import msgspec

from exactring.cluster.coordinator.forwarding import Forwarder
from exactring.cluster.coordinator.replay_participants import find_participation_problem
from exactring.cluster.coordinator.storage import CoordinatorStorage
from exactring.cluster.run_checks import find_foreign_run_problem
from exactring.cluster.settings import CoordinatorSettings
from exactring.cluster.status import Status
from exactring.cluster.store.backend import StoreError
from exactring.cluster.store.election import POLL_INTERVAL_S
from exactring.datasets.lineage_revisions import find_removed_column
from exactring.errors import InputError
from exactring.job.hashes import hash_job
from exactring.job.revision import describe_refusal, find_revision_problem
from exactring.job.spec import Job
from exactring.storage.commit_record import CommitRecord, hash_content
from exactring.storage.directories.blobs import is_media_error
from exactring.storage.directories.history import HistoryStore
from exactring.storage.directories.run_directory import FOLLOWED_JOB_FILE
from exactring.system.decoding import DECODE_ERRORS
from exactring.system.files import write_durably
from exactring.system.version import UNREPORTED_VERSION, find_version_problem

REVISION_PATH = "/v1/revision"
_logger = logging.getLogger(__name__)


class Revision(msgspec.Struct, frozen=True):
    """A published record and its job."""

    record: CommitRecord
    job: Job
    version: str = UNREPORTED_VERSION  # of the leader


def find_directory_problem(settings: CoordinatorSettings) -> Status | None:
    """Return a refusal if the run directory has led or followed a run with other settings."""
    directory = settings.run_directory
    job = None
    with _ignore_media_error():
        mirror = HistoryStore(directory).read_history(is_published=True, is_head_only=True)
        job = mirror.job if mirror else None
    with _ignore_media_error(), suppress(FileNotFoundError, *DECODE_ERRORS):
        followed = msgspec.json.decode((directory / FOLLOWED_JOB_FILE).read_bytes(), type=Revision)
        if hash_job(followed.job) == followed.record.job_hashes[-1]:
            job = job or followed.job
    problem = find_foreign_run_problem(settings.run, job, None)
    return _build_refusal(problem) if problem else None


@contextmanager
def _ignore_media_error() -> Iterator[None]:
    """A bad sector counts as other damage does. The store's record names the job too."""
    try:
        yield
    except OSError as error:
        if not is_media_error(error):
            raise


class JobGuard:
    """Compares this coordinator's job with the store's record and with the leader's revision."""

    def __init__(
        self, settings: CoordinatorSettings, storage: CoordinatorStorage, forwarder: Forwarder
    ) -> None:
        self._settings, self._storage, self._forwarder = settings, storage, forwarder
        self._job_hash = hash_job(settings.run.job)
        self._problem: str | None = None
        self._is_settled = False  # the run has accepted the job, now or earlier
        self._verdicts: dict[str | None, bool] = {}  # of _has_own_values, by lineage hash
        self._lock = asyncio.Lock()
        self.has_followed = False  # a leader that has published
        self._is_admitted = settings.run.replay_id is None

    async def may_forward(self) -> bool:
        if not (self.has_followed or self._problem):
            await self._check_job()
        return self._problem is None

    async def wait_for_refusal(self) -> Status:
        """Return once the run is another job's, or has passed the from_step of this job's edit."""
        await self._check_admission()
        while self._problem is None:
            await asyncio.sleep(POLL_INTERVAL_S)
            await self._check_admission()
            if not self._is_settled:
                await self._check_store()
                await self._check_job()
        return _build_refusal(self._problem)

    async def wait_for_outcome(self, is_leading: Callable[[], bool]) -> Status:
        """Return the leader's final status, or a refusal if it is that of another revision."""
        status = await self._storage.wait_for_outcome(is_leading)
        while True:
            with suppress(StoreError):
                record = await self._storage.read_stored_record()
                break
            await asyncio.sleep(POLL_INTERVAL_S)
        while not (await self._check_admission() or self._problem):
            await asyncio.sleep(POLL_INTERVAL_S)
        if not self._is_admitted and self._problem:
            return _build_refusal(self._problem)
        return self.check_outcome(status, record)

    def check_outcome(self, status: Status, record: CommitRecord | None) -> Status:
        """Return status, or a refusal if the final record is of another revision."""
        if record is None or status.exit_code:
            return status
        lacks_values = not (self._is_settled or self._get_verdict(record))
        if record.job_hashes[-1] != self._job_hash or lacks_values:
            problem = f"it {status.state} as job {record.job_hashes[-1]}, with other exclusions"
            return _build_refusal(describe_refusal(problem))
        return status

    async def _check_admission(self) -> bool:
        """Refuse a new directory if its first read of the store shows a replay's last step.

        It would sign a verdict without a step. Returns False for that, and while a read fails.
        """
        if not self._is_admitted:
            with suppress(StoreError, OSError):
                record, problem = await self._storage.read_stored_record(), None
                if record and record.step >= (self._settings.run.options.until_step or 0):
                    problem = await find_participation_problem(
                        self._settings, self._storage, record
                    )
                self._is_admitted |= problem is None
                self._problem = self._problem or (None if self._is_admitted else problem)
        return self._is_admitted

    async def _check_store(self) -> None:
        if self._storage.store.term_id is None and not self.has_followed:
            with suppress(StoreError):
                record = await self._storage.read_stored_record()
                problem = find_foreign_run_problem(self._settings.run, None, record)
                self._problem = self._problem or problem

    async def _check_job(self) -> None:
        store, run = self._storage.store, self._settings.run
        if store.term_id is not None or (leader_url := store.leader_url) is None:
            return
        if not await self._check_admission():  # following would count as taking part
            return
        content = await self._forwarder.fetch(leader_url + REVISION_PATH)
        try:
            revision = msgspec.json.decode(content, type=Revision)
        except DECODE_ERRORS:  # the leader has published nothing, or does not answer
            return
        if problem := find_version_problem("leader", revision.version, "standby"):
            self._problem = problem
            return
        record = revision.record
        if self._job_hash not in record.job_hashes and (
            problem := find_revision_problem(revision.job, run.job, record.head_step)
        ):
            self._problem = describe_refusal(problem)
            return
        has_values = await self._has_own_values(leader_url, record)
        if has_values is False and record.step == run.job.steps:
            self._problem = describe_refusal(
                "it has finished without some of these excluded values; "
                "restart its leader with this job file"
            )
            return
        async with self._lock:
            if not self.has_followed:
                self._warn_of_other_revision(record, has_values is False)
                with suppress(OSError):
                    path = self._settings.run_directory / FOLLOWED_JOB_FILE
                    await asyncio.to_thread(write_durably, path, content)
            self.has_followed = True
            self._is_settled = bool(has_values) and self._job_hash in record.job_hashes

    async def _has_own_values(self, leader_url: str, record: CommitRecord) -> bool | None:
        """Return whether the run has the job file's excluded values; None if that is unknown."""
        values = self._settings.run.excluded_values
        if self._get_verdict(record) is None:
            lineage = await self._forwarder.fetch(
                f"{leader_url}/v1/lineage/{record.job_hashes[-1]}"
            )
            if hash_content(lineage) != record.lineage_hash:
                return None
            self._verdicts[record.lineage_hash] = find_removed_column(values, lineage) is None
        return self._get_verdict(record)

    def _get_verdict(self, record: CommitRecord) -> bool | None:
        """A run that was resumed from a bundle or backup has the values only in its lineage."""
        run = self._settings.run
        if not run.excluded_values or record.values_hash == hash_content(run.excluded_values):
            return True
        is_own_lineage = record.lineage_hash == hash_content(run.lineage)
        return is_own_lineage or self._verdicts.get(record.lineage_hash)

    def _warn_of_other_revision(self, record: CommitRecord, lacks_values: bool) -> None:
        if lacks_values or self._job_hash not in record.job_hashes:
            _logger.warning("the edit takes effect only once this coordinator leads")
        elif self._job_hash != record.job_hashes[-1]:
            _logger.warning("the run was edited, and continues as job %s", record.job_hashes[-1])


def _build_refusal(problem: str) -> Status:
    return Status(state="failed", reason=problem, exit_code=InputError.exit_code)
