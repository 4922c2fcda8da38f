"""Describing the runs of a data directory, from their histories and the machine record."""

import logging
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from exactring.job.hashes import hash_job, hash_job_settings
from exactring.storage.commit_record import CommitRecord, DeletedRun, Hash
from exactring.storage.directories.blobs import DamagedHistoryError, is_media_error
from exactring.storage.directories.history_reader import HistoryReader
from exactring.storage.directories.machine_record import (
    RunSummary,
    Votes,
    read_machine_record,
    read_run_entry,
    update_run_entry,
)
from exactring.storage.directories.run_descriptions import MachineRuns, StoredRun
from exactring.storage.directories.run_directory import is_local_machine
from exactring.storage.directories.run_paths import RUNS_DIRECTORY, list_run_directories
from exactring.storage.retained_runs import describe_run, expand_runs, merge_runs

_logger = logging.getLogger(__name__)


def describe_runs(directory: Path) -> MachineRuns:
    record = read_machine_record(directory)
    inactive, deleted, votes = [], record.deleted_runs, record.votes
    try:
        paths, unreadable_names = list_run_directories(directory), []
    except OSError as error:  # the current run does not need them
        _logger.warning("cannot list the inactive runs in %s: %s", directory, error)
        paths, unreadable_names = [], [RUNS_DIRECTORY]
    for path in paths:
        try:
            inactive.append(run := _describe_run(path, deleted))
            votes = add_votes(votes, path, is_finished=bool(run and run.finished_job_hashes))
        except OSError as error:
            _logger.warning("cannot read the run in %s: %s", path, error)
            unreadable_names.append(path.name)
    current, runs = _describe_run(directory, deleted), tuple(filter(None, inactive))
    return MachineRuns(current, runs, deleted, votes, tuple(unreadable_names))


def add_votes(votes: Votes, path: Path, is_finished: bool = False) -> Votes:
    """Return votes with the promise and the record of the run in path, unless they are damaged."""
    store = HistoryReader(path)
    try:
        disk_id, epoch = store.read_disk_id(), max(votes.promised_epoch, store.read_promise()[0])
    except DamagedHistoryError:
        return votes
    votes = replace(votes, promised_epoch=epoch, disk_ids=_add_disk_id(votes.disk_ids, disk_id))
    if store.is_restored():
        votes = replace(votes, restored_disk_ids=_add_disk_id(votes.restored_disk_ids, disk_id))
    if (record := store.read_stored_record()) is None:
        return votes
    published = store.read_published_record()
    runs = [*votes.runs, *expand_runs(record, published)]
    if published or not record.is_first:
        runs.append(describe_run(record, published, is_finished))
    return replace(votes, promised_epoch=max(epoch, record.epoch), runs=merge_runs(runs))


def _add_disk_id(disk_ids: tuple[str, ...], disk_id: str) -> tuple[str, ...]:
    return tuple(dict.fromkeys((*disk_ids, disk_id)))


def is_run_exported(path: Path) -> bool:
    """Return whether a bundle has all that path holds of its run.

    A non-voter's record may be outdated: the run may have been resumed since the export.
    """
    store = HistoryReader(path)
    try:
        record, epoch = store.read_published_record(), store.read_promise()[0]
        if record is None or record.exported_step != record.step or epoch > record.epoch:
            return False
        held = store.checkpoints.list_held_chunks()
        return all(step <= record.step or copies == [] for step, copies in held.items())
    except (DamagedHistoryError, OSError):
        return False


def mark_run_ended(directory: Path) -> None:
    """The mark lapses when a later leader stores a record or trains, not when it is refused."""
    epoch = HistoryReader(directory).read_promise()[0]
    update_run_entry(directory, lambda e: replace(e, ended_epoch=max(e.ended_epoch, epoch)))
    store_run_summary(directory)


def mark_run_resumed(directory: Path) -> None:
    epoch = HistoryReader(directory).read_promise()[0]
    update_run_entry(directory, lambda e: replace(e, trained_epoch=max(e.trained_epoch, epoch)))


def store_run_summary(directory: Path) -> None:
    """The next call repeats a failed write. An unpublished first record binds no directory."""
    with suppress(OSError):
        store = HistoryReader(directory)
        record = store.read_stored_record()
        is_tentative = record and record.is_first and not store.read_published_record()
        if not is_tentative and (summary := build_run_summary(directory)):
            update_run_entry(directory, lambda entry: replace(entry, summary=summary))


def store_new_run_summary(directory: Path) -> None:
    """Like store_run_summary, but it reads no job file if the summary has the stored run id."""
    with suppress(OSError):
        record, summary = (
            HistoryReader(directory).read_stored_record(),
            read_run_entry(directory).summary,
        )
        if record and not (summary and summary.run_id == record.run_id):
            store_run_summary(directory)


def build_run_summary(path: Path) -> RunSummary | None:
    store = HistoryReader(path)
    try:
        if record := store.read_stored_record():
            ending = _read_ending(store, record)
            return RunSummary(
                record.settings_hash, record.run_id, record.epoch, *ending, record.job_hashes
            )
        settings_hash = store.read_settings_hash()
    except DamagedHistoryError:
        return read_run_entry(path).summary or _summarize_job_file(path)
    if (summary := read_run_entry(path).summary) and summary.settings_hash == settings_hash:
        return summary
    return RunSummary(settings_hash) if settings_hash else None


def _read_ending(store: HistoryReader, record: CommitRecord) -> tuple[bool, tuple[Hash, ...]]:
    """Return has_ended and finished_job_hashes. The next record replaces an unreadable job file."""
    try:
        return store.has_job_ended(), store.read_finished_job_hashes()
    except OSError as error:
        if not is_media_error(error):
            raise
    summary = read_run_entry(store.directory).summary
    if summary and summary.run_id == record.run_id and summary.finished_job_hashes:
        return True, summary.finished_job_hashes
    return store.has_job_ended(), ()  # store no longer reads the job file


def _describe_run(path: Path, deleted: dict[str, DeletedRun]) -> StoredRun | None:
    if (run := build_run_summary(path)) is None:
        return None
    entry = read_run_entry(path)
    ended_epoch = max(run.epoch if run.has_ended else -1, entry.ended_epoch)
    has_ended = ended_epoch >= max(run.epoch, entry.trained_epoch)
    job_hashes = run.finished_job_hashes if has_ended else ()
    is_copy = run.run_id in deleted and not _is_run_continued(path, deleted)
    epoch = max(ended_epoch, run.epoch, entry.trained_epoch)
    return StoredRun(
        path.name,
        run.settings_hash,
        run.run_id,
        has_ended,
        job_hashes,
        run.job_hashes,
        is_copy,
        epoch,
    )


def is_past_deletion(record: CommitRecord, deleted: DeletedRun) -> bool:
    """Return whether record has a later step or job revision than the bundle of the deleted run."""
    is_edited = deleted.job_hash in record.job_hashes and deleted.job_hash != record.job_hashes[-1]
    return is_edited or record.step > deleted.step


def _is_run_continued(path: Path, deleted: dict[str, DeletedRun]) -> bool:
    """Return whether path's run had a leader since its deletion. A handover records no epoch."""
    entry = read_run_entry(path)
    if max(entry.ended_epoch, entry.trained_epoch) >= 0:
        return True
    with suppress(DamagedHistoryError):
        if record := HistoryReader(path).read_stored_record():
            last = deleted.get(record.public_run_id)
            return last is None or is_past_deletion(record, last)
    return False


def _summarize_job_file(path: Path) -> RunSummary | None:
    """Earlier releases wrote no summary. The run counts as ended, so that no leader refuses it.

    A local cluster never switches runs, and the settings hash of a replay is not that of its job.
    """
    if is_local_machine(path) or not (jobs := list(HistoryReader(path).read_job_files())):
        return None
    job_hashes = tuple(sorted(map(hash_job, jobs)))
    return RunSummary(hash_job_settings(jobs[0]), has_ended=True, finished_job_hashes=job_hashes)
