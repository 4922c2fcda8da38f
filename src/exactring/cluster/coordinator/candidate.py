"""Standing for election, and running one LeaderDriver for each term that is won."""

import asyncio
import logging
import secrets
import time
import zlib
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import NoReturn

import msgspec

from exactring.cluster.control.events import RECONNECTION_WAIT_S, MachinesOverdue, Term
from exactring.cluster.control.leader import Leader
from exactring.cluster.control.memory_checks import compute_files_checksum, compute_options_checksum
from exactring.cluster.coordinator.blobs import CoordinatorBlobs
from exactring.cluster.coordinator.command_log import CommandLog
from exactring.cluster.coordinator.driver import LeaderDriver, compute_disk_timeout_s
from exactring.cluster.coordinator.followed_record import FollowedRecord
from exactring.cluster.coordinator.forwarding import Forwarder
from exactring.cluster.coordinator.internal_errors import (
    DamagedCodeHandler,
    DamagedProcessError,
    InternalErrors,
)
from exactring.cluster.coordinator.job_guard import JobGuard
from exactring.cluster.coordinator.leader_probe import LeaderProbe
from exactring.cluster.coordinator.other_coordinators import KnownRecords, OtherCoordinators
from exactring.cluster.coordinator.retirement import RetirementTimer
from exactring.cluster.coordinator.storage import CoordinatorStorage, EventLog
from exactring.cluster.coordinator.validator import Validator
from exactring.cluster.coordinator.waiting_workers import WaitingWorkers
from exactring.cluster.coordinator.witness_reader import WitnessReader
from exactring.cluster.settings import CoordinatorSettings
from exactring.cluster.store.backend import StoreError
from exactring.cluster.store.election import POLL_INTERVAL_S
from exactring.errors import ExactringError
from exactring.job.hashes import hash_job
from exactring.job.spec import Job
from exactring.storage.commit_record import CommitRecord, History

HAND_OVER_DELAY_S = 3 * POLL_INTERVAL_S  # after resigning, so that another candidate wins
_DirectoryContent = tuple[
    History | None, CommitRecord | None
]  # the mirror and Term.converted_record
MAX_STALLED_TERM_COUNT = 2  # a new term repairs the Leader's state, but not a damaged module
_logger = logging.getLogger(__name__)


class Candidate:
    def __init__(
        self,
        settings: CoordinatorSettings,
        storage: CoordinatorStorage,
        event_log: EventLog,
        guard: JobGuard,
        probe: LeaderProbe,
        *,
        forwarder: Forwarder,
    ) -> None:
        self._options_checksum = compute_options_checksum(settings.run)
        self.problem: str | None = None  # why the last poll or the start of a term failed
        self.has_polled = asyncio.Event()
        self.waiting_workers = WaitingWorkers(storage, settings.run.options.failure_timeout_s)
        self._settings = settings
        self._storage = storage
        self.blobs = CoordinatorBlobs(settings)
        self.blobs.store.record_progress = storage.progress.record_progress
        self._event_log = event_log
        self.validator = Validator(settings, storage.store.url, event_log)
        self._driver: LeaderDriver | None = None
        self.command_log = CommandLog(settings, storage)
        retire_after_s = settings.run.options.retire_after_s
        self._retirement_timer = RetirementTimer(retire_after_s) if retire_after_s else None
        self._witnesses = WitnessReader(settings)
        self.evidence = evidence = self._witnesses.evidence
        self.others = OtherCoordinators(settings.run, evidence, forwarder, storage.store.url)
        self._followed_record = FollowedRecord(settings, storage, evidence)
        self._may_lead_at_s = 0.0
        self.is_exiting = False  # after a stop signal, no further term starts
        self._crash_count = self._stall_count = 0
        self._highest_step = -1  # that an ended term has published
        self.internal_errors = InternalErrors()
        self.guard, self.probe = guard, probe
        self._has_published = False  # in any term of this process
        self._job_content = msgspec.json.encode(settings.run.job)
        self._job_checksum = zlib.crc32(self._job_content)
        if settings.run.loaded_job_hash not in (None, hash_job(settings.run.job)):
            raise DamagedProcessError("the job changed in memory after it was loaded")
        self._files_checksum = compute_files_checksum(settings.run)
        self._write_problem: str | None = None  # of the last term that has ended

    @property
    def driver(self) -> LeaderDriver | None:
        """The driver of the current term, while this coordinator leads."""
        return None if self._driver is None or self._driver.has_ended else self._driver

    @property
    def leader_url(self) -> str | None:
        """The URL of the leader, if that is another coordinator."""
        store = self._storage.store
        return store.leader_url if store.term_id is None else None

    @property
    def has_other_leader(self) -> bool:
        """A lease with this coordinator's own URL is that of an earlier term or process."""
        return self.leader_url not in (None, self._storage.store.url)

    @property
    def write_problem(self) -> str | None:
        """Why this coordinator's last write failed, until it has published again or follows."""
        driver = self._driver
        if driver and (driver.write_problem or driver.record_count):
            return driver.write_problem
        return None if self.leader_url else self._write_problem

    async def run(self) -> NoReturn:
        logging.root.addHandler(handler := DamagedCodeHandler())
        reading = asyncio.create_task(self._read_witnesses())
        try:
            while True:
                if reading.done():
                    reading.result()
                await self._poll()
                self.has_polled.set()
                await self.probe.wait_for_death(POLL_INTERVAL_S)
        finally:
            reading.cancel()
            logging.root.removeHandler(handler)
            if self._driver is not None:
                self._driver.end_term("the coordinator is exiting")

    async def list_known_records(self) -> KnownRecords:
        """Return the publications that readers may have seen, whether or not this process leads."""
        records: list[CommitRecord | None] = []
        if self.driver is None:
            with suppress(OSError):
                records.append(await self._storage.read_mirror_record())
                await self._followed_record.load_record()
        records += self.evidence.list_publications()
        leader = self._get_leader()
        is_leading = leader is not None and leader.published is not None and not leader.lacks_voters
        shown = [record for record in records if record and not record.unconfirmed]
        return KnownRecords(self.others.process_id, is_leading, shown)

    async def _read_witnesses(self) -> None:
        await asyncio.gather(
            self._witnesses.serve_requests(self._get_leader),
            self.others.read_records(self._get_leader),
            self.others.read_process_ids(self._get_leader),
            self.others.read_former_urls(),
        )

    def _get_leader(self) -> Leader | None:
        return self.driver.leader if self.driver else None

    async def _poll(self) -> None:
        store, problem = self._storage.store, None
        self._has_published |= bool(self._driver and self._driver.record_count)
        if self._driver is not None and self._driver.leader.needs_backup:
            step = self._settings.run.required_step
            raise ExactringError(f"the backup cannot be read, and no machine has its step {step}")
        if self._driver is not None and self._driver.has_ended:
            self._write_problem = self.write_problem
            self._count_crashes(self._driver)
            await self._resign()
        self.internal_errors.check_counts()
        if compute_options_checksum(self._settings.run) != self._options_checksum:
            raise DamagedProcessError(
                "the options or the message types changed in memory; restart the coordinator"
            )
        try:
            may_lead = time.monotonic() >= self._may_lead_at_s and not self.is_exiting
            # It must lead to resume the job, so that its job file and options apply.
            preempted_term_id = None if store.term_id else await self.command_log.poll_resume()
            preempted_term_id = preempted_term_id or self.probe.dead_term_id
            await self._storage.call_store(partial(store.poll, may_lead, preempted_term_id))
            if self.driver and self.driver.record_count and store.term_id:
                await self.command_log.record_publication(store.term_id)
            if self._settings.store_url is not None:
                await self.waiting_workers.exchange_reports(self.driver)
            if self.leader_url:
                await self._followed_record.copy_record()
            self._retire_overdue_machines()
        except StoreError as error:
            problem = str(error)
        if self._driver is not None and self._driver.term_id != store.term_id:
            self._write_problem = self.write_problem
            self._driver.end_term("the lease is lost")
            self._driver = None
        if self._driver is None and store.term_id is not None:
            try:
                self._driver = await self._start_term(store.term_id)
            except (StoreError, OSError) as error:
                problem = f"cannot start a term: {error!r}"
                await self._resign()
        if problem is not None and self.problem is None:
            _logger.warning(problem)
        self.problem = problem

    def _retire_overdue_machines(self) -> None:
        driver, timer = self.driver, self._retirement_timer
        if driver is None or timer is None:
            return
        if names := timer.list_overdue_machines(driver.leader, time.monotonic()):
            driver.dispatch(MachinesOverdue(names))

    async def _start_term(self, term_id: str) -> LeaderDriver:
        stored_record = await self._storage.read_stored_record()
        mirror, converted_record = await self._open_mirror(stored_record)
        term = Term(
            leader_id=secrets.token_hex(16),
            stored_record=stored_record,
            stored_epoch=await self._storage.read_epoch(),
            mirror=mirror,
            is_exclusive=self._settings.store_url is None,
            coordination=self._witnesses.coordination,
            process_started_at_unix_s=time.time() - self.command_log.measure_uptime_s(),
            process_id=self.others.process_id,
            commands=await self.command_log.start_term(term_id),
            is_store_restored=self.command_log.is_store_restored,
            evidence=await self._witnesses.start_term(stored_record),
            earlier_stops=self.command_log.earlier_stops,
            has_late_stop_read=self.command_log.has_late_stop_read,
            started_at_unix_s=time.time(),
            reconnection_wait_s=RECONNECTION_WAIT_S,
            may_be_outdated=self.guard.has_followed or self._has_published,
            converted_record=converted_record,
        )
        if self._storage.store.term_id != term_id:
            raise StoreError("the lease was lost while the history was read")
        if self.is_exiting:
            raise StoreError("the coordinator is exiting")
        self._repair_job()
        self._event_log.append("term_started", {"url": self._storage.store.leader_url})
        leader = Leader(self._settings.run, term, time.monotonic())
        return LeaderDriver(
            leader,
            term_id,
            self._storage,
            self._event_log,
            self._settings,
            blobs=self.blobs,
            validator=self.validator,
            witnesses=self._witnesses,
        )

    async def _open_mirror(self, record: CommitRecord | None) -> _DirectoryContent:
        """Renew the lease meanwhile, because reading a long ledger takes longer than it lasts."""
        storage, failure_timeout_s = self._storage, self._settings.run.options.failure_timeout_s

        async def read_directory() -> _DirectoryContent:
            checksum = await asyncio.to_thread(compute_files_checksum, self._settings.run)
            if checksum != self._files_checksum:
                raise ExactringError(
                    "the exclusions in memory are damaged; restart the coordinator"
                )
            await self._followed_record.load_record()
            mirror = await storage.open_mirror(checks_chain=self._crash_count > 0)
            known = record or (mirror.record if mirror else None)
            return mirror, known and await storage.call_disk(
                partial(self.blobs.convert_record, known)
            )

        timeout_s = compute_disk_timeout_s(failure_timeout_s, record.step if record else 0)
        opening = asyncio.create_task(storage.progress.wait_for(read_directory(), timeout_s))
        try:
            while not (await asyncio.wait([opening], timeout=POLL_INTERVAL_S))[0]:
                with suppress(StoreError):
                    await storage.call_store(partial(storage.store.poll, may_lead=False))
            return opening.result()
        finally:
            opening.cancel()

    def _repair_job(self) -> None:
        """Replace a damaged job from its encoded copy, or that copy from the job."""
        content = msgspec.json.encode(self._settings.run.job)
        if zlib.crc32(content) == self._job_checksum:
            self._job_content = content
        elif zlib.crc32(self._job_content) == self._job_checksum:
            job = msgspec.json.decode(self._job_content, type=Job)
            self._settings = replace(self._settings, run=replace(self._settings.run, job=job))
            _logger.warning("the job in memory was damaged, and is replaced from its copy")
        else:
            raise ExactringError("both copies of the job in memory are damaged")

    async def _resign(self) -> None:
        self._driver = None
        await self._storage.call_store(self._storage.store.resign)
        if self._settings.store_url is not None:
            self._may_lead_at_s = time.monotonic() + HAND_OVER_DELAY_S

    def _count_crashes(self, driver: LeaderDriver) -> None:
        """A term's first record is no progress: it may precede the same exception every time."""
        step = driver.leader.published.record.step if driver.leader.published else -1
        if step > self._highest_step or (driver.record_count and not driver.has_crashed):
            self._crash_count = self._stall_count = 0
        self._highest_step = max(self._highest_step, step)
        self._crash_count += driver.has_crashed
        self.internal_errors.counts["the leader"] = self._crash_count
        self._stall_count += driver.has_stalled
        if self._stall_count >= MAX_STALLED_TERM_COUNT:
            raise DamagedProcessError(
                f"{self._stall_count} terms in a row published no save; restart the coordinator"
            )
