"""The results of --validate in an event log, and the best step (journal/cluster-validation.md)."""

from collections.abc import Collection, Iterable
from contextlib import suppress
from typing import TypeVar

import msgspec

from exactring.cluster.settings import list_validation_steps
from exactring.cluster.status import Status
from exactring.storage.commit_record import CheckpointId
from exactring.system.decoding import DECODE_ERRORS

VALIDATION_EVENT = "validation"
VALIDATION_STARTED_EVENT = "validation_started"
VALIDATION_FAILED_EVENT = "validation_failed"


class ValidationResult(msgspec.Struct, frozen=True, kw_only=True):
    """The fields of a validation event that choose the best step. Earlier releases lack some."""

    step: int
    weights_hash: str
    rows_hash: str  # of the encoded rows; only losses on the same rows are comparable
    log_loss: float
    auc: float | None = None
    time: float = 0.0


class _Failure(msgspec.Struct, frozen=True):
    time: float
    reason: str


Event = TypeVar("Event", ValidationResult, _Failure)


def read_results(event_log: bytes) -> list[ValidationResult]:
    """Return the results on the rows that were evaluated last, in the order of their times."""
    results = _decode_events(event_log, VALIDATION_EVENT, ValidationResult)
    return [item for item in results if item.rows_hash == results[-1].rows_hash]


def list_logged_steps(event_log: bytes) -> set[int]:
    return {item.step for item in _decode_events(event_log, VALIDATION_EVENT, ValidationResult)}


def _decode_events(event_log: bytes, name: str, event_type: type[Event]) -> list[Event]:
    events, marker = [], f'"event":"{name}"'.encode()
    for line in event_log.splitlines():
        if marker in line:
            with suppress(*DECODE_ERRORS):
                events.append(msgspec.json.decode(line, type=event_type))
    return sorted(events, key=lambda item: item.time)


def add_results(
    status: Status, results: Iterable[ValidationResult], due_steps: Collection[int]
) -> Status:
    """The candidates for the best step are due_steps, and the step at which the job has stopped."""
    by_step = {x.step: x for x in results if x.step in due_steps or x.step == status.saved_step}
    pending_steps = tuple(sorted(set(due_steps).difference(by_step)))
    status = msgspec.structs.replace(status, pending_validation_steps=pending_steps)
    if not by_step:
        return status
    last, best = by_step[max(by_step)], min(by_step.values(), key=lambda x: (x.log_loss, x.step))
    return msgspec.structs.replace(
        status,
        validation_step=last.step,
        validation_log_loss=last.log_loss,
        validation_auc=last.auc,
        best_step=best.step,
        best_log_loss=best.log_loss,
        best_auc=best.auc,
    )


def list_due_steps(total_steps: int, archives: Iterable[CheckpointId]) -> set[int]:
    """Return the job's validation steps among archives; a run without --validate lacks some."""
    return {item.step for item in archives}.intersection(list_validation_steps(total_steps))


def add_logged_results(
    status: Status, event_log: bytes, archives: Iterable[CheckpointId]
) -> Status:
    """Extend the status of stored files: a run directory, a backup or a bundle."""
    if not (results := read_results(event_log)):
        return status
    status = add_results(status, results, list_due_steps(status.total_steps or 0, archives))
    failures = _decode_events(event_log, VALIDATION_FAILED_EVENT, _Failure)
    if status.pending_validation_steps and failures and failures[-1].time > results[-1].time:
        return msgspec.structs.replace(status, validation_error=failures[-1].reason)
    return status
