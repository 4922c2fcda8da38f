"""The one check of a stored backup: after each write, and in a repeated command."""

from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from exactring.cluster.validation_log import list_missing_steps
from exactring.compat.run_packages import RecordConverter
from exactring.errors import ExactringError
from exactring.storage.backups.store import BackupManifest, BackupStore
from exactring.storage.commit_record import CheckpointId, CommitRecord
from exactring.storage.ledger.entry import LedgerEntry
from exactring.system.path_probe import call_with_probes


@dataclass(frozen=True, kw_only=True)
class ExpectedBackup:
    step: int  # a later step will do too
    chain_hash: str
    job_hash: str
    file_hashes: Collection[str]  # some of CommitRecord.file_hashes
    archives: Collection[CheckpointId]
    result_lines: Sequence[bytes] = ()  # of the event log
    entries: Sequence[LedgerEntry] = ()  # up to the last step of result_lines


def build_expected_backup(
    record: CommitRecord, result_lines: Sequence[bytes] = (), entries: Sequence[LedgerEntry] = ()
) -> ExpectedBackup:
    return ExpectedBackup(
        step=record.head_step,
        chain_hash=(record.lost_head or record).chain_hash,
        job_hash=record.job_hashes[-1],
        file_hashes=record.file_hashes,
        archives=record.archives,
        result_lines=result_lines,
        entries=entries,
    )


def find_manifests(store: BackupStore, expected: ExpectedBackup) -> Iterator[BackupManifest]:
    """Yield the last manifest of each step from the expected one on, if it is of that job."""
    seen_steps = set()
    for manifest in store.read_manifests():
        record = manifest.record
        if record.step < expected.step:
            break
        if (
            record.step not in seen_steps
            and (record.step > expected.step or record.chain_hash == expected.chain_hash)
            and record.job_hashes[-1] == expected.job_hash
            and store.is_intact(manifest)
        ):
            yield manifest
        seen_steps.add(record.step)


def find_backup_problem(store: BackupStore, expected: ExpectedBackup) -> str | None:
    """Return what a reader would miss, by content. A failed read raises instead."""
    problem: str | None = f"it has no intact step {expected.step} of job {expected.job_hash}"
    # A later step may be of another run, which has other archives.
    for manifest in find_manifests(store, expected):
        if (problem := _find_content_problem(store, manifest, expected)) is None:
            break
    return problem


def compare_backup(path: Path, record: CommitRecord) -> str | None:
    """Return why the backup at path may lack record, for an exit without a last backup."""
    check = partial(find_backup_problem, BackupStore(path), build_expected_backup(record))
    try:
        return call_with_probes([path], check)
    except (ExactringError, OSError) as error:
        return f"--backup {path} cannot be read: {error}"


def _find_content_problem(
    store: BackupStore, manifest: BackupManifest, expected: ExpectedBackup
) -> str | None:
    converter = RecordConverter(store.blobs.directory, store.read_blob)  # for format 1
    record, checkpoints = converter.convert_record(manifest.record, manifest.job), store.checkpoints
    if hashes := sorted({*expected.file_hashes} - {*record.file_hashes}):
        return f"its step {record.step} has another lineage or package than {hashes[0]}"
    if steps := [
        item.step
        for item in expected.archives
        if item not in record.checkpoints or not checkpoints.has_intact_chunks(item)
    ]:
        return f"the archives of steps {steps} are missing or damaged"
    if blob_hash := store.find_missing_blob(record, manifest.job, converter.blobs):
        return f"the preprocessing file {blob_hash} is missing or damaged"
    if expected.result_lines and (
        steps := list_missing_steps(store.read_events(), expected.result_lines, expected.entries)
    ):
        return f"the validation results of steps {steps} are missing or damaged"
    return None
