"""The results of --validate in an event log, and the best step (journal/cluster-validation.md)."""

import math
from collections.abc import Callable, Collection, Iterable
from contextlib import suppress

import msgspec

from exactring.cluster.settings import list_validation_steps
from exactring.cluster.status import Status
from exactring.storage.checksummed_json import decode_value, encode_value
from exactring.storage.commit_record import CheckpointId
from exactring.storage.ledger.entry import LedgerEntry
from exactring.system.decoding import DECODE_ERRORS

VALIDATION_EVENT = "validation"
VALIDATION_STARTED_EVENT = "validation_started"
VALIDATION_FAILED_EVENT = "validation_failed"
_LOSS_TOLERANCE = 1e-14  # the last digit of an earlier release's loss depends on its processor
_TERM_EVENT = "term_started"
_CHECKSUM_MEMBER = b',"crc32":'  # only results have one


class ValidationResult(msgspec.Struct, frozen=True, kw_only=True):
    """The fields of a validation event that choose the best step. Earlier releases lack some."""

    step: int
    weights_hash: str
    rows_hash: str  # of the encoded rows; only losses on the same rows are comparable
    log_loss: float
    auc: float | None = None
    time: float = 0.0
    crc32: int | None = None  # of the rest of its line


class _Event(msgspec.Struct, frozen=True):
    time: float
    reason: str = ""


Results = dict[bytes, ValidationResult]  # by their lines, the last evaluation last


def encode_result(time: float, fields: dict[str, object]) -> bytes:
    """Return the line of a result, which ends with a checksum."""
    content = msgspec.json.encode({"time": time, "event": VALIDATION_EVENT} | fields)
    return encode_value(msgspec.Raw(content)) + b"\n"  # type: ignore[arg-type]


def decode_result_fields(line: bytes) -> dict[str, object]:
    """Return the fields from which encode_result has made line."""
    items = msgspec.json.decode(line, type=dict[str, object]).items()
    return {name: value for name, value in items if name not in ("time", "event", "crc32")}


def decode_results(event_log: bytes) -> Results:
    """Return the intact results, of any job and rows."""
    results = {}
    for line in _find_event_lines(event_log, VALIDATION_EVENT):
        with suppress(*DECODE_ERRORS):
            results[line + b"\n"] = decode_value(line, ValidationResult)
    return dict(sorted(results.items(), key=lambda x: (x[1].crc32 is not None, x[1].time)))


def select_results(results: Results, entries: Iterable[LedgerEntry]) -> Results:
    """Return those of the weights of entries, on the rows that they were evaluated on last."""
    steps = {item.step for item in results.values()}
    weights = {(entry.step, entry.weights_hash) for entry in entries if entry.step in steps}
    own = [(line, x) for line, x in results.items() if (x.step, x.weights_hash) in weights]
    return {line: item for line, item in own if item.rows_hash == own[-1][1].rows_hash}


def list_missing_steps(
    event_log: bytes, result_lines: Iterable[bytes], entries: Iterable[LedgerEntry]
) -> list[int]:
    """Return the steps for which a reader of event_log would not get the result of result_lines."""
    stored = {x.step: x for x in select_results(decode_results(event_log), entries).values()}
    expected = {x.step: x for x in decode_results(b"".join(result_lines)).values()}
    return sorted(
        step
        for step, item in expected.items()
        if step not in stored
        or stored[step].rows_hash != item.rows_hash
        or not math.isclose(stored[step].log_loss, item.log_loss, rel_tol=_LOSS_TOLERANCE)
    )


def add_results(
    status: Status, results: Iterable[ValidationResult], due_steps: Collection[int]
) -> Status:
    """The candidates for the best step are the validation steps, and that of a stop.

    A step whose archive is lost stays one, so that no other step takes its place.
    """
    steps = {*due_steps, *list_validation_steps(status.total_steps or 0), status.saved_step}
    by_step = {item.step: item for item in results if item.step in steps}
    pending_steps = tuple(sorted(set(due_steps).difference(by_step)))
    status = msgspec.structs.replace(status, pending_validation_steps=pending_steps)
    if not by_step:
        return status
    last, best = by_step[max(by_step)], min(by_step.values(), key=lambda x: (x.log_loss, x.step))
    skipped_steps = (x for x in steps.difference(by_step, due_steps) if x and x < last.step)
    return msgspec.structs.replace(
        status,
        skipped_validation_steps=tuple(sorted(skipped_steps)),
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
    status: Status,
    event_log: bytes,
    archives: Iterable[CheckpointId],
    read_entries: Callable[[], Iterable[LedgerEntry]],
) -> Status:
    """Extend the status of stored files: a run directory, a backup or a bundle."""
    results = decode_results(event_log)
    if not (results and (own_results := list(select_results(results, read_entries()).values()))):
        return status
    due_steps = list_due_steps(status.total_steps or 0, archives)
    if is_damaged := any(
        x + b"\n" not in results for x in _find_lines(event_log, _CHECKSUM_MEMBER)
    ):
        due_steps.add(status.saved_step or 0)  # it may be the result of a stop
    status = add_results(status, own_results, due_steps)
    if not status.pending_validation_steps:
        return status
    last_time = max(item.time for item in own_results)
    failures = _decode_events(event_log, VALIDATION_FAILED_EVENT)
    if failures and failures[-1].time > last_time:
        return msgspec.structs.replace(status, validation_error=failures[-1].reason)
    if is_damaged:
        cause = "a result in the event log is damaged"
    elif status.saved_step == status.total_steps and not _has_later_term(event_log, last_time):
        cause = "the event log ends before their results"
    else:
        return status
    return msgspec.structs.replace(
        status, validation_error=cause, best_step=None, best_log_loss=None, best_auc=None
    )


def redact_failures(event_log: bytes) -> bytes:
    """Return event_log without the reasons of failed validations, which may quote input rows."""
    fields = {"event": VALIDATION_FAILED_EVENT, "reason": "see the coordinator's event log"}
    failures = {*_find_event_lines(event_log, VALIDATION_FAILED_EVENT)}

    def redact_line(line: bytes) -> bytes:
        if line.rstrip(b"\n") not in failures:
            return line
        events = _decode_events(line, VALIDATION_FAILED_EVENT)  # none if the line is torn
        return b"".join(msgspec.json.encode({"time": x.time} | fields) + b"\n" for x in events)

    return b"".join(map(redact_line, event_log.splitlines(True))) if failures else event_log


def _has_later_term(event_log: bytes, time: float) -> bool:
    """Return whether a leader without --validate may have continued the run after time."""
    starts = _decode_events(event_log, VALIDATION_STARTED_EVENT)
    time = max([time, *(item.time for item in starts)])
    return any(item.time > time for item in _decode_events(event_log, _TERM_EVENT))


def _decode_events(event_log: bytes, name: str) -> list[_Event]:
    events = []
    for line in _find_event_lines(event_log, name):
        with suppress(*DECODE_ERRORS):
            events.append(msgspec.json.decode(line, type=_Event))
    return sorted(events, key=lambda item: item.time)


def _find_event_lines(event_log: bytes, name: str) -> list[bytes]:
    return _find_lines(event_log, f'"event":"{name}"'.encode())


def _find_lines(event_log: bytes, marker: bytes) -> list[bytes]:
    return [line for line in event_log.splitlines() if marker in line]
