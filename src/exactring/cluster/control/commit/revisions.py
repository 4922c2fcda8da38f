"""Comparing what a new leader was given, a job file, bundle or backup, with the stored run."""

import dataclasses
from collections.abc import Mapping, Sequence

from msgspec import UNSET, msgpack
from msgspec.structs import replace

from exactring.cluster.control.context import Context
from exactring.cluster.control.events import BlobsLoaded, StoreBlob
from exactring.cluster.run_blobs import add_package_and_paths, replace_lineage
from exactring.datasets.lineage_revisions import find_removed_column, merge_lineages
from exactring.datasets.record_set_files import get_exclusion_list_name
from exactring.errors import InputError, MismatchError
from exactring.job.hashes import hash_job
from exactring.job.revision import describe_refusal, find_revision_problem
from exactring.job.spec import Job
from exactring.storage.commit_record import (
    EMPTY_HASH,
    CommitRecord,
    History,
    hash_content,
    list_revision_blobs,
)
from exactring.storage.ledger.entry import LedgerEntry, hash_job_input

_exclusion_hashes: dict[str, str] = {}  # by the hash of the packed form


def add_converted_hashes(context: Context, stored: History) -> History:
    """Complete a record of an earlier release from the files that its coordinator has stored."""
    record, converted = stored.record, context.term.converted_record
    if converted and record.lineage_hash is None:
        record = replace(record, lineage_hash=converted.lineage_hash)
    if converted and record.package_hash is None:
        package_hash, sidecar_hashes = converted.package_hash, converted.sidecar_hashes
        record = replace(record, package_hash=package_hash, sidecar_hashes=sidecar_hashes)
    return replace(stored, record=record)


def choose_revision(context: Context, stored: History | None, blobs: BlobsLoaded) -> History | None:
    """Return stored with the revision that this term trains, and make context agree with it.

    blobs has those of stored that could be found. Raises InputError for a refused job, and
    MismatchError for a ledger that is not that of its job.
    """
    run = context.run
    if run.replay_id is None:
        _check_ledger(run.job, run.expected_ledger, "the bundle or backup")
    for step, message in run.paths.wrong_selections.items():
        if stored is None or _hash_exclusions(stored.job, step) != _hash_exclusions(run.job, step):
            raise InputError(message)
    if stored is None:
        return None
    _check_ledger(stored.job, stored.entries, "the run")
    if problem := _find_problem(context, stored, blobs.documents):
        if not _may_keep_stored_revision(context, stored):
            raise InputError(describe_refusal(problem))
        _adopt_stored_job(context, stored)
        history = stored
    else:
        history = _apply_edit(context, stored)
    _check_common_steps(context.run.expected_ledger, stored)
    record = add_package_and_paths(_update_lineage(context, history.record, blobs.documents), run)
    # The blobs that only the new revision names are the coordinator's own inputs.
    lost_hashes = set(list_revision_blobs(stored.record, stored.job)) - blobs.intact_hashes
    for blob_hash in sorted(lost_hashes.intersection(list_revision_blobs(record, history.job))):
        raise InputError(describe_refusal(_describe_missing_file(record, blob_hash)))
    return replace(history, record=record)


def _find_problem(context: Context, stored: History, files: Mapping[str, bytes]) -> str | None:
    """Return why the given job is neither the stored revision nor a valid edit of it."""
    run, record = context.run, stored.record
    if (job_hash := hash_job(run.job)) != record.job_hashes[-1]:
        if problem := find_revision_problem(stored.job, run.job, record.head_step):
            return problem
        if job_hash in record.job_hashes:
            return f"revision {job_hash} was replaced by {record.job_hashes[-1]}"
    if record.values_hash in (EMPTY_HASH, hash_content(run.excluded_values)):
        return None
    if record.values_hash not in files:
        return _describe_missing_file(record, record.values_hash)
    column = find_removed_column(files[record.values_hash], run.lineage)
    return None if column is None else f"an excluded value or range of {column=} was removed"


def _describe_missing_file(record: CommitRecord, file_hash: str) -> str:
    if file_hash in (record.package_hash, *record.sidecar_hashes):
        return (
            f"no machine has the file {file_hash} of the run's package; start the coordinator "
            f"with the dataset whose package_hash is {record.package_hash}"
        )
    if file_hash in record.exclusion_hashes:
        return (
            f"no machine has the run's excluded keys; start its other voters, or start the "
            f"coordinator with the dataset that has {get_exclusion_list_name(file_hash)}"
        )
    return (
        f"no machine has the file {file_hash} of the run's exclusions; "
        "start the coordinator with the job file of the last edit"
    )


def _may_keep_stored_revision(context: Context, stored: History) -> bool:
    """A former follower may take over, and a resumed run may restart with its bundle or backup."""
    run, record = context.run, stored.record
    if hash_job(run.job) not in record.job_hashes:
        return False
    count = len(run.expected_ledger)
    is_ancestor = 0 < count <= len(stored.entries) and (
        run.expected_ledger[-1] == stored.entries[count - 1]
    )
    if run.job_file_hash is None and record.resumed_step is not None:  # a bundle does not advance
        is_ancestor &= record.resumed_step == count - 1
    if run.required_step is not None:  # the store of the backup that it resumed from is down
        is_ancestor = run.required_step <= record.step
    return context.term.may_be_outdated or (is_ancestor and bool(record.is_resumed))


def _adopt_stored_job(context: Context, stored: History) -> None:
    """Replace the given job, and drop the given steps that the stored job computes otherwise."""
    run = context.run
    entries = run.expected_ledger[: _find_foreign_step(stored.job, run.expected_ledger)]
    origin = run.origin if run.origin and run.origin.step < len(entries) else None
    context.run = dataclasses.replace(run, job=stored.job, expected_ledger=entries, origin=origin)
    context.log("stored_revision_kept", job_hash=stored.record.job_hashes[-1])


def _apply_edit(context: Context, stored: History) -> History:
    run, record = context.run, stored.record
    if run.excluded_values:
        record = replace(record, values_hash=hash_content(run.excluded_values))
    if (job_hash := hash_job(run.job)) == record.job_hashes[-1]:
        return replace(stored, record=record)
    context.log("job_revised", job_hash=job_hash)
    # An overflow and an export concern only the revision that had them.
    job_hashes = (*record.job_hashes, job_hash)
    record = replace(record, job_hashes=job_hashes, failure=None, exported_step=None)
    return replace(stored, record=record, job=run.job)


def _update_lineage(
    context: Context, record: CommitRecord, files: Mapping[str, bytes]
) -> CommitRecord:
    """Add the given lineage to the stored one."""
    lineage, stored_hash = context.run.lineage, record.lineage_hash or EMPTY_HASH
    stored = b"" if stored_hash == EMPTY_HASH else files.get(stored_hash)
    if stored is None:  # every copy is lost, so the given one replaces it
        values = files.get(record.values_hash)
        if values and find_removed_column(values, lineage):
            return record
    elif stored != lineage:
        lineage = merge_lineages(stored, lineage)
    if lineage == stored:
        return replace(record, lineage_hash=stored_hash)
    context.actions.append(StoreBlob(lineage))
    return replace(replace_lineage(record, lineage), exported_step=None)


def _find_foreign_step(job: Job, entries: Sequence[LedgerEntry]) -> int | None:
    """Return the first step of entries at which other exclusions start than those of job."""
    steps = {item.from_step for item in job.exclusions if item.from_step < len(entries)}
    steps.update(entry.step for entry in entries[1:] if entry.job_input_hash)
    differing = (s for s in steps if entries[s].job_input_hash != _hash_exclusions(job, s))
    confirmed = (
        s for s in sorted(differing) if entries[s].job_input_hash != hash_job_input(job, s)
    )
    return next(confirmed, None)


def cache_exclusion_hashes(job: Job) -> None:
    """Hash the packed exclusions before an election, because that can outlast a lease."""
    for step in {item.from_step for item in job.exclusions if item.records is not UNSET}:
        _hash_exclusions(job, step)


def _hash_exclusions(job: Job, step: int) -> str:
    """Return hash_job_input(job, step), which is cached if step has packed exclusions."""
    exclusions = [item for item in job.exclusions if item.from_step == step]
    if all(item.records is UNSET for item in exclusions):
        return hash_job_input(job, step)
    if (key := hash_content(msgpack.encode(exclusions))) not in _exclusion_hashes:
        _exclusion_hashes[key] = hash_job_input(job, step)
    return _exclusion_hashes[key]


def _check_ledger(job: Job, entries: Sequence[LedgerEntry], owner: str) -> None:
    if (step := _find_foreign_step(job, entries)) is not None:
        raise MismatchError(f"step {step} of {owner} has other exclusions than its job")


def _check_common_steps(entries: Sequence[LedgerEntry], stored: History) -> None:
    for given, entry in zip(entries, stored.entries, strict=False):
        if given.chain_hash != entry.chain_hash:
            raise MismatchError(f"step {entry.step} of the bundle or backup differs from the run's")
