"""Checking a job and ledger entries against a commit record before they are stored."""

from collections.abc import Sequence

from msgspec import Struct

from exactring.job.hashes import hash_job
from exactring.job.spec import Job
from exactring.storage.commit_record import CommitRecord, Natural
from exactring.storage.ledger.entry import LedgerEntry, compute_chain_hash, find_broken_link


class CommitDefect(Struct, frozen=True):
    """Why the parts of a Commit contradict each other or the machine's history."""

    reason: str
    step: Natural = 0  # at which the hash chain is broken


def find_content_defect(
    stored: CommitRecord | None,
    record: CommitRecord,
    job: Job | None,
    entries: Sequence[LedgerEntry],
) -> CommitDefect | None:
    """Check the job and the entries against their hashes."""
    if job is not None and hash_job(job) != record.job_hashes[-1]:
        return CommitDefect("the job does not match the record's job hash")
    if entries and (step := _find_broken_step(stored, entries)) is not None:
        return CommitDefect(f"the hash chain is broken at step {step}", step)
    return None


def _find_broken_step(stored: CommitRecord | None, entries: Sequence[LedgerEntry]) -> int | None:
    first = next(later := iter(entries))
    previous_hashes = {0: ""} | ({stored.step + 1: stored.chain_hash} if stored else {})
    previous_hash = previous_hashes.get(first.step)
    if previous_hash is not None and first.chain_hash != compute_chain_hash(previous_hash, first):
        return first.step
    return find_broken_link(first, later)
