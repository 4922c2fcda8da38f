"""The promises that a record is checked against."""

from enum import Enum
from typing import NamedTuple


class Promise(Enum):
    SAME_HASHES = "every published hash equals that of a clean one-worker run"
    EVERY_STEP_ONCE = "the ledger is one hash chain with one entry per step"
    DURABLE_SAVES = "a published step has its state and commit record on two machines"
    TWO_ZONES = "while two zones are up, each chunk of a published step is in two"
    HANDED_OVER_COPIES = "after a handover, two machines have each archive and unexported run"
    MONOTONIC_HEAD = "no read returns an older step than a read that ended before it began"
    IMMUTABLE_HASHES = "a published hash and the run id never change"
    COMPLETE_EXPORTS = "an export that succeeds has the right bytes in every checkpoint"
    BACKUP_IS_SAVED = "a backup that was reported stays readable, and no run resumes before it"
    PAUSE_OR_REFUSE = "below min_workers the job pauses with a reason; only an overflow fails it"
    BOUNDED_VOTERS = "a commit record has at most 15 members, each with its own name and disk"
    BOUNDED_DISK = "a machine keeps only archive checkpoints and the most recent saves"
    VALID_RESPONSES = "readers get well-formed responses, or 503 while the head is unknown"


class Violation(NamedTuple):
    promise: Promise
    message: str
    evidence: tuple = ()  # the lines of the record that show it
