"""When a leader validates which step. A child process evaluates (journal/cluster-validation.md).

A result is a function of an archive and the rows, so a leader evaluates whatever its own event log
lacks, or has without a valid checksum.
"""

import asyncio
import os
import subprocess
from collections import Counter
from collections.abc import Callable
from typing import Any, NoReturn, Protocol

import msgspec

from exactring.cluster import validation_log
from exactring.cluster.control.events import TICK_INTERVAL_S
from exactring.cluster.control.leader import Leader
from exactring.cluster.coordinator.child_calls import call_child, end_child
from exactring.cluster.coordinator.storage import EventLog
from exactring.cluster.processes import start_module
from exactring.cluster.settings import CoordinatorSettings
from exactring.cluster.status import FINAL_STATES, Status
from exactring.cluster.validation_log import ValidationResult
from exactring.errors import ExactringError
from exactring.object_store import parse_path

EVALUATION_MODULE = "exactring.scoring.validation"
FINAL_ATTEMPT_COUNT = 3  # failures after the job's end, after which the workers may exit
RETRY_DELAY_FACTOR = 1  # in failure timeouts
IDLE_TIMEOUT_S = 120.0  # in which the child neither computes nor reads


class _Driver(Protocol):
    leader: Leader

    @property
    def is_done(self) -> bool: ...

    @property
    def has_workers(self) -> bool: ...


class Validator:
    def __init__(self, settings: CoordinatorSettings, url: str, event_log: EventLog) -> None:
        self._settings, self._event_log = settings, event_log
        self.url = url  # at which the child reaches this coordinator
        self._process: subprocess.Popen[bytes] | None = None
        self._rows_hash: str | None = None  # known once the child has encoded the rows
        self._results: list[ValidationResult] = []
        self._failure_counts = Counter[int]()  # by step
        self._final_failure_count = 0
        self._problem: str | None = None
        self._is_stored = True  # the event log has all results durably
        self.is_awaited = bool(settings.run.validation_inputs)  # False after SIGTERM

    @property
    def rows_hash(self) -> str | None:
        return self._rows_hash

    def is_pending(self, leader: Leader) -> bool:
        """Return whether the workers and this process are still needed for validation."""
        may_evaluate = self.is_awaited and self._final_failure_count < FINAL_ATTEMPT_COUNT
        has_work = may_evaluate and (not self._is_stored or bool(self._list_pending_steps(leader)))
        return has_work and leader.get_status(False).state != "failed"

    def extend_status(self, status: Status, leader: Leader) -> Status:
        if not self._settings.run.validation_inputs:
            return status
        if status.state in ("stopped", "finished") and self.is_pending(leader):
            status = msgspec.structs.replace(status, state="running", reason="validating")
        if status.saved_step is not None:
            status = validation_log.add_results(
                status, self._list_results(leader), _list_due_steps(leader)
            )
        return msgspec.structs.replace(status, validation_error=self._problem)

    async def run(self, get_driver: Callable[[], _Driver | None]) -> NoReturn:
        retry_delay_s = RETRY_DELAY_FACTOR * self._settings.run.options.failure_timeout_s
        try:
            while True:
                await asyncio.sleep(TICK_INTERVAL_S)
                if (driver := get_driver()) is None or driver.leader.published is None:
                    continue
                if (state := driver.leader.get_status(False).state) == "failed":
                    continue  # such as a refused job file
                if state not in FINAL_STATES:  # a recovery makes earlier failures void
                    self._final_failure_count = 0
                try:
                    await self._advance(driver)
                except (ExactringError, OSError) as error:
                    if str(error) != self._problem:
                        fields: dict[str, object] = {"reason": str(error)}
                        self._event_log.append(validation_log.VALIDATION_FAILED_EVENT, fields)
                    self._problem = str(error)
                    self._count_failure(driver)
                    await asyncio.sleep(retry_delay_s)
        finally:
            self._end_child()

    def _count_failure(self, driver: _Driver) -> None:
        """A finished job waits for machines, as its export does. A stop does not."""
        # Each request of a waiting `stop` adds a record, so is_done is then false most of the time.
        state = driver.leader.get_status(False).state
        if state == "stopped" or (driver.leader.is_done and driver.has_workers):
            self._final_failure_count += 1

    async def _advance(self, driver: _Driver) -> None:
        leader = driver.leader
        if self._rows_hash is None:
            fields = await self._call_child(None, leader)
            log = await self._event_log.read_lines()
            assert leader.published is not None
            logged = validation_log.decode_results(log)
            self._event_log.order_after_results(logged)
            results = {
                line: item
                for line, item in validation_log.select_results(
                    logged, leader.published.entries
                ).items()
                if item.crc32 is not None and item.rows_hash == fields["rows_hash"]
            }
            self._rows_hash, self._results = fields["rows_hash"], list(results.values())
            self._event_log.result_lines, self._is_stored = tuple(results), False
            self._event_log.append(validation_log.VALIDATION_STARTED_EVENT, fields)
        while steps := self._list_pending_steps(leader):
            step = min(steps, key=lambda item: (self._failure_counts[item], item))
            self._failure_counts[step] += 1  # so that a lost archive holds up no other
            fields = await self._call_child(step, leader)
            self._results.append(msgspec.convert(fields, ValidationResult))
            self._event_log.append_result(fields)
            self._problem, self._final_failure_count, self._is_stored = None, 0, False
        if not self._is_stored:
            try:
                await self._event_log.store_results()
            except OSError as error:
                raise ExactringError(f"cannot write the validation results: {error}") from error
            self._is_stored = True
        self._problem = None

    def _list_pending_steps(self, leader: Leader) -> set[int]:
        return _list_due_steps(leader).difference(item.step for item in self._list_results(leader))

    def _list_results(self, leader: Leader) -> list[ValidationResult]:
        entries = leader.published.entries if leader.published else []
        return [
            item
            for item in self._results
            if item.rows_hash == self._rows_hash
            and item.step in range(len(entries))
            and item.weights_hash == entries[item.step].weights_hash
        ]

    async def _call_child(self, step: int | None, leader: Leader) -> dict[str, Any]:
        """Return the fields of step's event; for None, those of the rows."""
        if self._process is None:
            credentials, inputs = self._settings.credentials, self._settings.run.validation_inputs
            arguments = self.url, str(credentials or ""), *map(str, inputs)
            self._process = start_module(
                EVALUATION_MODULE, arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE
            )
        process, request = (
            self._process,
            msgspec.json.encode([step, not _has_ended(leader)]) + b"\n",
        )

        def exchange_lines() -> bytes:
            assert process.stdin and process.stdout
            try:
                os.write(process.stdin.fileno(), request)
            except BrokenPipeError:
                return b""
            return process.stdout.readline()

        paths = map(parse_path, self._settings.run.validation_inputs) if step is None else ()
        try:
            line = await call_child(process, exchange_lines, paths, IDLE_TIMEOUT_S)
            if not line.endswith(b"\n"):
                exit_code = await call_child(process, process.wait, (), IDLE_TIMEOUT_S)
                raise ExactringError(f"the evaluating process ended with code {exit_code}")
        except (ExactringError, OSError):
            self._end_child()
            raise
        fields: dict[str, Any] = msgspec.json.decode(line)
        if "error" in fields:
            raise ExactringError(fields["error"])
        return fields

    def _end_child(self) -> None:
        """Its successor may find other rows in the input."""
        if process := self._process:
            end_child(process)
        self._process = self._rows_hash = None


def _list_due_steps(leader: Leader) -> set[int]:
    if (history := leader.published) is None:
        return set()
    steps = validation_log.list_due_steps(history.job.steps, history.record.archives)
    return steps | {history.record.step} if _has_ended(leader) else steps


def _has_ended(leader: Leader) -> bool:
    return leader.get_status(False).state in FINAL_STATES
