"""Deleting exported runs. The machine record has a deletion before any file is removed."""

import errno
import logging
import os
import shutil
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from exactring.storage.commit_record import DeletedRun
from exactring.storage.directories.blobs import DamagedHistoryError
from exactring.storage.directories.history import HistoryStore
from exactring.storage.directories.machine_record import (
    MachineRecord,
    update_machine_record,
)
from exactring.storage.directories.run_paths import list_run_directories
from exactring.storage.directories.stored_runs import add_votes, build_run_summary, is_run_exported
from exactring.storage.retained_runs import merge_runs
from exactring.system.files import find_file, list_directory, walk_files

_logger = logging.getLogger(__name__)


def retry_on_full_disk(write: Callable[[], None], free_space: Callable[[], None]) -> None:
    try:
        write()
    except OSError as error:
        if error.errno not in (errno.ENOSPC, errno.EDQUOT):
            raise
        free_space()
        write()


def free_exported_runs(directory: Path, next_name: str | None) -> None:
    """Make room for a switch to next_name, after which the current run is inactive too."""
    _delete_exported_runs(directory, kept_name=next_name)
    if is_run_exported(directory):
        _logger.info("deleting the checkpoints in %s, which were exported", directory)
        HistoryStore(directory).checkpoints.delete_other_steps(lambda _: False)


def delete_superseded_runs(previous: Path, is_next_run_new: bool) -> None:
    """Delete what a switch, which has moved the previous run to previous, no longer needs."""
    directory = previous.parent.parent
    if _is_empty_run(previous):
        update_machine_record(directory, lambda r: replace(r, votes=add_votes(r.votes, previous)))
        HistoryStore(previous).delete_run()
    if is_next_run_new:
        try:
            _delete_exported_runs(directory, previous.name if _fits_twice(previous) else None)
        except OSError as error:  # the next run does not need the deletion
            _logger.warning("cannot delete the exported runs in %s: %s", directory, error)


def _is_empty_run(path: Path) -> bool:
    """Return whether the machine left the run before it stored a record or a chunk of it."""
    with suppress(DamagedHistoryError, OSError):
        store = HistoryStore(path)
        has_state = store.read_settings_hash() or store.read_stored_record()
        return not (has_state or list_directory(store.checkpoints.directory))
    return False


def _fits_twice(path: Path) -> bool:
    """Return whether the disk has the bytes and inodes for two more runs like the one in path."""
    files, status = list(walk_files(path)), os.statvfs(path.parent)
    sizes = [item.lstat().st_size for item in {*files, *(file.parent for file in files)}]
    has_inodes = status.f_files == 0 or status.f_favail >= 2 * len(sizes)  # 0: no limit
    return has_inodes and shutil.disk_usage(path.parent).free >= 2 * sum(sizes)


def _delete_exported_runs(directory: Path, kept_name: str | None) -> None:
    for path in list_run_directories(directory):
        if path.name != kept_name and is_run_exported(path) and _record_deletion(directory, path):
            _logger.info("deleting %s, which was exported", path)
            path.rename(path.with_name(f".{path.name}"))  # so that no part of it is ever resumed
    for path in list_run_directories(directory, prefix="."):
        HistoryStore(path).delete_run()
        if find_file(path) and not HistoryStore(path).has_state_file():  # it has the user's files
            with suppress(OSError):
                path.rename(path.with_name(path.name[1:]))


def _record_deletion(directory: Path, path: Path) -> bool:
    """Store the last step of the exported run in path, and return whether that succeeded."""
    store = HistoryStore(path)
    runs: dict[str, DeletedRun] = {}

    def add_runs(record: MachineRecord) -> MachineRecord:
        entries = {name: item for name, item in record.inactive_runs.items() if name != path.name}
        is_finished = any(run.finished_job_hashes for run in runs.values())
        votes = add_votes(record.votes, path, is_finished)
        record = record.add_deleted_runs(runs)
        votes = replace(votes, runs=merge_runs(votes.runs, record.deleted_runs))
        return replace(record, votes=votes, inactive_runs=entries)

    try:
        if record := store.read_published_record():
            summary = build_run_summary(path)
            job_hashes = summary.finished_job_hashes if summary else ()
            run = DeletedRun(record.step, record.chain_hash, record.job_hashes[-1], job_hashes)
            runs.update({record.run_id: run, record.public_run_id: run})
        retry_on_full_disk(
            lambda: update_machine_record(directory, add_runs),
            lambda: store.checkpoints.delete_other_steps(lambda _: False),
        )
    except OSError as error:
        _logger.warning("%s stays, because its deletion cannot be recorded: %s", path, error)
        return False
    return True
