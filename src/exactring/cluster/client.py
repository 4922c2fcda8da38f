"""A client of the coordinators' HTTP API.

It uses http.client because importing httpx would take half of the time that `status` may.
"""

import heapq
import http.client
import logging
import queue
import threading
import time
from collections.abc import Sequence
from contextlib import closing
from functools import partial
from http import HTTPStatus
from pathlib import Path
from typing import TypeVar

import msgspec

from exactring.cluster.network.addresses import parse_coordinator_urls, split_url
from exactring.cluster.network.credentials import load_client_context
from exactring.cluster.status import FINAL_STATES, CheckpointHolders, Status
from exactring.errors import ExactringError, InputError
from exactring.storage.blob_store import Copy, request_parts
from exactring.storage.commit_record import History
from exactring.system.decoding import DECODE_ERRORS
from exactring.transport.sockets import check_server_user

REQUEST_TIMEOUT_S = 15.0
FAILOVER_TIMEOUT_S = 15.0  # how long a request is repeated while the head is unknown
RETRY_INTERVAL_S = 0.1

Body = TypeVar("Body")
_logger = logging.getLogger(__name__)


class _TimedEvent(msgspec.Struct):
    time: float


class UnavailableError(ExactringError):
    """No coordinator can answer now."""


class UnreachableError(UnavailableError):
    """The connection to a coordinator failed."""


class CoordinatorClient:
    def __init__(
        self, urls: str, credentials: Path | None = None, timeout_s: float = REQUEST_TIMEOUT_S
    ) -> None:
        """urls is a comma-separated list, and timeout_s limits each socket operation."""
        self.urls = parse_coordinator_urls(urls, credentials is not None)
        self.credentials = credentials
        self._tls = None if credentials is None else load_client_context(credentials)
        self._timeout_s = timeout_s

    def read_status(self) -> Status:
        return self._find_coordinator()[1]

    def read_ledger(self, from_step: int = 0) -> bytes:
        """Return the published entries as JSON Lines."""
        return self._request_with_retries("GET", f"/v1/ledger?from_step={from_step}")

    def read_history(self, until_step: int | None = None) -> History:
        """Return the history up to the head. until_step matters only to a DirectoryReader."""
        content = self._request_with_retries("GET", "/v1/history")
        try:
            return msgspec.msgpack.decode(content, type=History)
        except DECODE_ERRORS as error:
            raise InputError(f"the server is not an exactring coordinator: {error}") from error

    def read_events(self) -> bytes:
        """Return the event logs of the leader and of all urls, merged by time, as JSON Lines."""
        logs = [self._request_with_retries("GET", "/v1/events")]
        for url in self.urls:
            try:
                logs.append(self._request(url, "GET", "/v1/own-events"))
            except UnavailableError as error:
                _logger.warning(f"the events of one coordinator are left out: {error}")
        return merge_event_logs(logs)

    def list_blob_copies(self, blob_hash: str) -> list[Copy]:
        return [request_parts(partial(self.read_blob_part, blob_hash))]

    def read_blob_part(self, blob_hash: str, part_index: int) -> bytes:
        return self._request_with_retries("GET", f"/v1/preprocessing/{blob_hash}/{part_index}")

    def read_checkpoint_holders(self, step: int | None = None) -> CheckpointHolders:
        path = "/v1/checkpoint" if step is None else f"/v1/checkpoint?step={step}"
        return _decode_json(self._request_with_retries("GET", path), CheckpointHolders)

    def stop_job(self, timeout_s: float) -> Status:
        """Save and stop the job, and return its final status."""
        deadline_s = time.monotonic() + timeout_s
        while True:
            status = _decode_json(self._request_with_retries("POST", "/v1/stop"), Status)
            if status.state in FINAL_STATES:
                return status
            if time.monotonic() >= deadline_s:
                raise UnavailableError(
                    f"the job is still {status.state} after {timeout_s:g} s: {status.reason}"
                )

    def retire_machines(
        self, machine_names: Sequence[str], accept_unknown_saves: bool = False
    ) -> None:
        fields = {"machines": machine_names, "accept_unknown_saves": accept_unknown_saves}
        body = msgspec.json.encode(fields)
        self._request_with_retries("POST", "/v1/retire", body)

    def pin_save(self, min_step: int) -> int:
        """Have the run keep a save from min_step on for a minute, and return its step."""
        return _decode_json(self._request_with_retries("POST", f"/v1/pin?min_step={min_step}"), int)

    def report_export(
        self, run_id: str, job_hash: str, lineage_hash: str, checkpoint_steps: Sequence[int]
    ) -> None:
        """Tell the leader that a bundle has these checkpoints; without that, the run is kept."""
        revision = {"run_id": run_id, "job_hash": job_hash, "lineage_hash": lineage_hash}
        body = msgspec.json.encode({**revision, "checkpoint_steps": checkpoint_steps})
        self._request_with_retries("POST", "/v1/exported", body)

    def _request_with_retries(self, method: str, path: str, body: bytes | None = None) -> bytes:
        deadline_s = time.monotonic() + FAILOVER_TIMEOUT_S
        while True:
            url = self.urls[0] if len(self.urls) == 1 else self._find_coordinator()[0]
            try:
                return self._request(url, method, path, body)
            except UnavailableError as error:
                is_non_retryable = isinstance(error, UnreachableError) and len(self.urls) == 1
                if is_non_retryable or time.monotonic() >= deadline_s:
                    raise
            time.sleep(RETRY_INTERVAL_S)

    def _find_coordinator(self) -> tuple[str, Status]:
        """Ask all at once, so that a paused one costs nothing; prefer one that knows the head."""
        answers: queue.SimpleQueue[tuple[str, Status | ExactringError]] = queue.SimpleQueue()

        def request_status(url: str) -> None:
            try:
                answers.put((url, _decode_json(self._request(url, "GET", "/v1/status"), Status)))
            except ExactringError as error:
                answers.put((url, error))

        for url in self.urls:
            threading.Thread(target=request_status, args=(url,), daemon=True).start()
        fallback, errors = None, []
        for _ in self.urls:
            url, answer = answers.get()
            if isinstance(answer, ExactringError):
                errors.append(str(answer))
            elif answer.saved_step is not None:
                return url, answer
            elif fallback is None or answer.job_hash is not None:
                fallback = url, answer
        if fallback is None:
            raise UnreachableError("; ".join(errors))
        return fallback

    def _create_connection(self, address: str) -> http.client.HTTPConnection:
        if self._tls is None:
            return http.client.HTTPConnection(address, timeout=self._timeout_s)
        return http.client.HTTPSConnection(address, timeout=self._timeout_s, context=self._tls)

    def _request(self, url: str, method: str, path: str, body: bytes | None = None) -> bytes:
        address = split_url(url).netloc
        try:
            with closing(self._create_connection(address)) as connection:
                if self._tls is None:
                    connection.connect()
                    check_server_user(connection.sock)
                connection.request(method, path, body)
                response = connection.getresponse()
                content = response.read()
        except (OSError, UnicodeError, http.client.HTTPException) as error:
            raise UnreachableError(f"cannot reach the coordinator at {url}: {error}") from error
        if response.status == HTTPStatus.OK:
            return content
        error_type = UnavailableError if response.status >= 500 else InputError
        raise error_type(f"{url}{path}: {content[:1000].decode(errors='replace').strip()}")


def merge_event_logs(logs: Sequence[bytes]) -> bytes:
    """Return each distinct line once. Each log keeps its order, even if its clock was set back."""

    def decode_time(line: bytes) -> float:
        try:
            return msgspec.json.decode(line, type=_TimedEvent).time
        except DECODE_ERRORS:
            return 0.0  # a torn line stays after its predecessor

    lines = heapq.merge(*(log.splitlines(keepends=True) for log in logs), key=decode_time)
    return b"".join(dict.fromkeys(lines))


def _decode_json(content: bytes, body_type: type[Body]) -> Body:
    try:
        return msgspec.json.decode(content, type=body_type)
    except DECODE_ERRORS as error:
        raise InputError(f"the server is not an exactring coordinator: {error}") from error
