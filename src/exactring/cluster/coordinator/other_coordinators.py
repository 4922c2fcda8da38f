"""What a coordinator learns from, and tells, the others that its workers list."""

import asyncio
import re
import secrets
import time
from collections.abc import Callable
from contextlib import suppress
from typing import NoReturn

import msgspec

from exactring.cluster.consensus.run_evidence import RelayedStop, RunEvidence
from exactring.cluster.control.events import TICK_INTERVAL_S
from exactring.cluster.control.leader import Leader
from exactring.cluster.coordinator.forwarding import Forwarder
from exactring.cluster.coordinator.job_guard import REVISION_PATH, Revision
from exactring.cluster.settings import RunSettings
from exactring.job.hashes import hash_job
from exactring.storage.commit_record import CommitRecord
from exactring.system.decoding import DECODE_ERRORS

KNOWN_RECORDS_PATH = "/v1/known-records"
PROCESS_ID_PATH = "/v1/process-id"
RELAYED_STOP_PATH = "/v1/relayed-stop"
REQUEST_TIMEOUT_S = 2.0
_PROCESS_ID = re.compile(rb"[0-9a-f]{32}")


class KnownRecords(msgspec.Struct, frozen=True):
    process_id: str
    is_leading: bool  # with a head and its voters
    records: list[CommitRecord]


class OtherCoordinators:
    def __init__(
        self, run: RunSettings, evidence: RunEvidence, forwarder: Forwarder, own_url: str
    ) -> None:
        self._run, self._evidence, self._forwarder = run, evidence, forwarder
        self._own_url = own_url
        self.process_id = secrets.token_hex(16)  # the workers may list it under another URL
        self._settings_hash, self._job_hash = run.hash_settings(), hash_job(run.job)

    async def read_records(self, get_leader: Callable[[], Leader | None]) -> NoReturn:
        """Read on request, and every failure timeout while the leader lacks voters."""
        evidence, due_at_s = self._evidence, 0.0
        while True:
            await asyncio.sleep(TICK_INTERVAL_S)
            if (leader := get_leader()) and leader.lacks_voters and time.monotonic() >= due_at_s:
                urls = set(evidence.coordinator_urls)
            elif not (urls := set(evidence.unread_urls)):
                continue
            await asyncio.gather(*map(self._read_record, urls - {self._own_url}))
            evidence.unread_urls -= urls
            due_at_s = time.monotonic() + self._run.options.failure_timeout_s

    async def read_process_ids(self, get_leader: Callable[[], Leader | None]) -> NoReturn:
        """Read every failure timeout while leading, so that a stop can list those processes."""
        due_at_s = 0.0
        while True:
            await asyncio.sleep(TICK_INTERVAL_S)
            urls = self._evidence.coordinator_urls - {self._own_url}
            if urls and get_leader() and time.monotonic() >= due_at_s:
                due_at_s = time.monotonic() + self._run.options.failure_timeout_s
                await asyncio.gather(*map(self._read_process_id, urls))

    async def _read_process_id(self, url: str) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(REQUEST_TIMEOUT_S):
                content = await self._forwarder.fetch(url + PROCESS_ID_PATH)
            if _PROCESS_ID.fullmatch(content):
                self._evidence.process_ids[url] = content.decode()

    async def read_former_urls(self) -> NoReturn:
        """A leader there may have finished the job while the machines were down."""
        evidence, due_at_s = self._evidence, 0.0
        while True:
            await asyncio.sleep(TICK_INTERVAL_S)
            urls = set(evidence.former_urls)
            if not urls <= evidence.asked_former_urls or time.monotonic() >= due_at_s:
                await asyncio.gather(*map(self._read_former_url, urls - {self._own_url}))
                evidence.asked_former_urls |= urls
                due_at_s = time.monotonic() + self._run.options.failure_timeout_s

    async def _read_former_url(self, url: str) -> None:
        with suppress(TimeoutError, *DECODE_ERRORS):
            async with asyncio.timeout(REQUEST_TIMEOUT_S):
                known = await self._fetch_records(url)
            for record in known.records:
                self._evidence.add_notice(record)

    async def relay_stop(self, stop: RelayedStop) -> list[str]:
        """Return the URLs at which a coordinator may be running that has not received stop."""
        urls, content = (
            sorted(self._evidence.coordinator_urls - {self._own_url}),
            msgspec.json.encode(stop),
        )
        calls = (
            self._forwarder.deliver_content(url + RELAYED_STOP_PATH, content, REQUEST_TIMEOUT_S)
            for url in urls
        )
        results = await asyncio.gather(*calls)
        return [url for url, is_settled in zip(urls, results, strict=True) if not is_settled]

    async def _fetch_records(self, url: str) -> KnownRecords:
        """A coordinator of an earlier release has only the revision, and only while it leads."""
        if content := await self._forwarder.fetch(url + KNOWN_RECORDS_PATH):
            return msgspec.json.decode(content, type=KnownRecords)
        content = await self._forwarder.fetch(url + REVISION_PATH)
        return KnownRecords("", True, [msgspec.json.decode(content, type=Revision).record])

    async def _read_record(self, url: str) -> None:
        with suppress(TimeoutError, *DECODE_ERRORS):
            async with asyncio.timeout(REQUEST_TIMEOUT_S):
                known = await self._fetch_records(url)
            # A resume replaces a run that has lost its machines, but not one that goes on.
            is_replaced = bool(self._run.expected_ledger) and not known.is_leading
            for record in (
                () if is_replaced or known.process_id == self.process_id else known.records
            ):
                is_finished = record.step == self._run.job.steps
                is_previous_job = is_finished and self._job_hash not in record.job_hashes
                if record.settings_hash == self._settings_hash and not is_previous_job:
                    self._evidence.add_coordinator_record(record)
