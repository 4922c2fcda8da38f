"""The runs of a data directory besides its current one, and switching between them.

One worker requests a switch, all workers restart, and the first that is alone performs it. The
request stays on the disk until the switch is complete, so the next start repairs a crash.
"""

import errno
import fcntl
import logging
import os
import re
import shutil
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

import msgspec

from exactring.cluster.protocol import DeletedRun, MachineRuns, StoredRun
from exactring.job.hashes import hash_job, hash_job_settings
from exactring.storage.checksummed_json import decode_value, encode_value
from exactring.storage.directories.blobs import DamagedHistoryError
from exactring.storage.directories.history import HistoryStore
from exactring.storage.directories.run_directory import is_local_machine
from exactring.storage.directories.run_summary import (
    SUMMARY_FILE,
    RunSummary,
    read_run_summary,
    write_run_summary,
)
from exactring.system.decoding import DECODE_ERRORS
from exactring.system.files import create_directory, open_output, sync_directory, write_durably

RUNS_DIRECTORY = "runs"
_HISTORY_DIRECTORY = "history"  # the last part of a run that a switch moves
_REQUEST_FILE = "switch.json"
_DELETED_RUNS_FILE = "deleted-runs.json"
_LOCK_FILE = "workers.lock"
_LOCK_POLL_INTERVAL_S = 0.02
_DONE_FILE = "history.done"  # the promise of the last leader that said that the job had ended
_RESUMED_FILE = "history.resumed"  # the promise under which this machine last began to train
_MARK_FILES = (_DONE_FILE, _RESUMED_FILE, SUMMARY_FILE)
_RUN_FILES = (*_MARK_FILES, "history.lock", "votes.lock")
_RUN_NAME_PATTERN = re.compile(r"([0-9a-f]{16,}|unknown)-[0-9a-f]{8}")

_logger = logging.getLogger(__name__)


class _SwitchRequest(msgspec.Struct, frozen=True):
    current_name: str  # under which the current run becomes inactive
    next_name: str | None  # None: the directory starts empty


class _DeletedRuns(msgspec.Struct, frozen=True):
    runs: dict[str, DeletedRun]


def enter_directory(directory: Path, delete_caches: Callable[[], None]) -> BinaryIO:
    """Finish a requested switch, and return a file that prevents the next until it is closed.

    A switch calls delete_caches, because their content belongs to the previous job.
    """
    create_directory(directory)
    file = open_output(directory / _LOCK_FILE, "ab")
    while True:
        fcntl.flock(file, fcntl.LOCK_SH)
        if not is_switch_requested(directory):
            return file
        fcntl.flock(file, fcntl.LOCK_UN)
        try:  # without waiting: another worker may perform the switch, and then keep its lock
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            time.sleep(_LOCK_POLL_INTERVAL_S)
        else:
            delete_caches()
            finish_switch(directory)


def format_run_name(run_id: str | None, suffix: str) -> str:
    """Return the name of an inactive run's directory. suffix has eight hexadecimal digits."""
    name = f"{run_id}-{suffix}"
    return name if _RUN_NAME_PATTERN.fullmatch(name) else f"unknown-{suffix}"


def list_run_directories(directory: Path, prefix: str = "") -> list[Path]:
    """Return the inactive runs of directory. The user may keep other files beside them."""
    paths = sorted(directory.glob(f"{RUNS_DIRECTORY}/{prefix}*"))
    return [path for path in paths if _RUN_NAME_PATTERN.fullmatch(path.name, len(prefix))]


def is_run_exported(path: Path) -> bool:
    """Return whether a bundle has all that path holds of its run.

    A non-voter's record may be outdated: the run may have been resumed since the export.
    """
    store = HistoryStore(path)
    try:
        record, epoch = store.read_published_record(), store.read_promise()[0]
        if record is None or record.exported_step != record.step or epoch > record.epoch:
            return False
        states = store.checkpoints.list_states()
        return all(step <= record.step or not keys for step, keys in states.items())
    except (DamagedHistoryError, OSError):
        return False


def describe_runs(directory: Path) -> MachineRuns:
    inactive, deleted = [], read_deleted_runs(directory)
    for path in list_run_directories(directory):
        try:
            inactive.append(_describe_run(path, deleted))
        except OSError as error:  # the current run does not need it
            _logger.warning("cannot read the run in %s: %s", path, error)
    current = _describe_run(directory, deleted)
    return MachineRuns(current, tuple(filter(None, inactive)), deleted)


def mark_run_ended(directory: Path) -> None:
    """The mark lapses when a later leader stores a record or trains, not when it is refused."""
    _write_mark(directory, _DONE_FILE)
    store_run_summary(directory)


def store_run_summary(directory: Path) -> None:
    """The next call repeats a failed write. An unpublished first record binds no directory."""
    with suppress(OSError):
        store = HistoryStore(directory)
        record = store.read_stored_record()
        is_tentative = record and record.is_first and not store.read_published_record()
        if not is_tentative and (summary := _summarize_run(directory)):
            write_run_summary(directory, summary)


def store_new_run_summary(directory: Path) -> None:
    """Like store_run_summary, but it reads no job file if the summary has the stored run id."""
    with suppress(OSError):
        record, summary = HistoryStore(directory).read_stored_record(), read_run_summary(directory)
        if record and not (summary and summary.run_id == record.run_id):
            store_run_summary(directory)


def mark_run_resumed(directory: Path) -> None:
    _write_mark(directory, _RESUMED_FILE)


def _write_mark(directory: Path, name: str) -> None:
    promise = HistoryStore(directory).read_promise()
    if _read_marked_epoch(directory / name) != promise[0]:
        write_durably(directory / name, msgspec.json.encode(promise))


def _read_marked_epoch(path: Path) -> int:
    try:
        return msgspec.json.decode(path.read_bytes(), type=tuple[int, str])[0]
    except (FileNotFoundError, *DECODE_ERRORS):
        return -1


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


def request_switch(directory: Path, disk_id: str, next_name: str | None) -> None:
    """next_name is the StoredRun.name of an inactive run; any other value gives an empty one."""
    runs = describe_runs(directory)
    run_id = runs.current.run_id if runs.current else None
    current_name = format_run_name(run_id, disk_id[:8])
    is_known = any(run.name == next_name for run in runs.inactive)
    request = _SwitchRequest(current_name, next_name if is_known else None)
    write_durably(directory / _REQUEST_FILE, msgspec.json.encode(request))


def is_switch_requested(directory: Path) -> bool:
    return (directory / _REQUEST_FILE).exists()


def finish_switch(directory: Path) -> None:
    """Perform the requested switch, or the rest of it. No worker may be using directory."""
    try:
        request = msgspec.json.decode((directory / _REQUEST_FILE).read_bytes(), type=_SwitchRequest)
    except FileNotFoundError:
        return
    except DECODE_ERRORS:  # the leader asks again
        (directory / _REQUEST_FILE).unlink()
        return
    previous = directory / RUNS_DIRECTORY / request.current_name
    if not (previous / _HISTORY_DIRECTORY).exists():  # until then, no part of the next run moves
        retry_on_full_disk(
            lambda: _deactivate_run(directory, previous),
            lambda: free_exported_runs(directory, request.next_name),
        )
    if request.next_name and (source := directory / RUNS_DIRECTORY / request.next_name).exists():
        _move_run(source, directory)
        _delete_run_files(source)
    (directory / _REQUEST_FILE).unlink()
    sync_directory(directory)
    _logger.info("the previous run is now in %s", previous)
    if _is_empty_run(previous):
        _delete_run_files(previous)
    if request.next_name is None:
        _delete_exported_runs(directory, previous.name if _fits_twice(previous) else None)


def _deactivate_run(directory: Path, target: Path) -> None:
    create_directory(target)
    _move_run(directory, target)
    create_directory(target / _HISTORY_DIRECTORY)


def _is_empty_run(path: Path) -> bool:
    """Return whether the machine left the run before it stored a record or a chunk of it."""
    with suppress(DamagedHistoryError, OSError):
        store = HistoryStore(path)
        has_state = store.read_settings_hash() or store.read_stored_record()
        return not (has_state or any(store.checkpoints.directory.glob("*")))
    return False


def _move_run(source: Path, target: Path) -> None:
    """The user's own files in checkpoints/ stay where they are."""
    old, new = (HistoryStore(path).checkpoints for path in (source, target))
    checkpoint_paths = old.list_step_directories()
    has_foreign_files = len(list(old.directory.glob("*"))) > len(checkpoint_paths)
    if new.directory.exists() or (has_foreign_files and not old.directory.is_symlink()):
        create_directory(new.directory)
    else:
        checkpoint_paths = [old.directory]
    marks = [source / name for name in _MARK_FILES]
    for paths in (marks, checkpoint_paths, [source / _HISTORY_DIRECTORY]):
        moves = {path: target / path.relative_to(source) for path in paths if path.exists()}
        for path, new_path in moves.items():
            path.rename(new_path)
        for parent in dict.fromkeys(path.parent for path in (*moves.values(), *moves)):
            sync_directory(parent)


def _fits_twice(path: Path) -> bool:
    """Return whether the disk has the bytes and inodes for two more runs like the one in path."""
    sizes, status = [file.lstat().st_size for file in path.rglob("*")], os.statvfs(path.parent)
    has_inodes = status.f_files == 0 or status.f_favail >= 2 * len(sizes)  # 0: no limit
    return has_inodes and shutil.disk_usage(path.parent).free >= 2 * sum(sizes)


def read_deleted_runs(directory: Path) -> dict[str, DeletedRun]:
    """Return the last published step of each run that directory has deleted, by run id."""
    try:
        content = (directory / _DELETED_RUNS_FILE).read_bytes()
        deleted: _DeletedRuns = decode_value(content, _DeletedRuns)
    except (OSError, *DECODE_ERRORS):
        return {}
    return deleted.runs


def _record_deletion(directory: Path, path: Path) -> bool:
    """Store the last step of the exported run in path, and return whether that succeeded."""
    store, runs = HistoryStore(path), read_deleted_runs(directory)
    try:
        if record := store.read_published_record():
            summary = _summarize_run(path)
            job_hashes = summary.finished_job_hashes if summary else ()
            run = DeletedRun(record.step, record.chain_hash, record.job_hashes[-1], job_hashes)
            for run_id in (record.run_id, record.public_run_id):
                runs[run_id] = max(run, runs.get(run_id, run))
        retry_on_full_disk(
            lambda: write_durably(directory / _DELETED_RUNS_FILE, encode_value(_DeletedRuns(runs))),
            lambda: store.checkpoints.delete_other_steps(lambda _: False),
        )
    except OSError as error:
        _logger.warning("%s stays, because its deletion cannot be recorded: %s", path, error)
        return False
    return True


def _delete_exported_runs(directory: Path, kept_name: str | None) -> None:
    for path in list_run_directories(directory):
        if path.name != kept_name and is_run_exported(path) and _record_deletion(directory, path):
            _logger.info("deleting %s, which was exported", path)
            path.rename(path.with_name(f".{path.name}"))  # so that no part of it is ever resumed
    for path in list_run_directories(directory, prefix="."):
        _delete_run_files(path)
        if path.exists() and not HistoryStore(path).has_state_file():  # it has the user's files
            with suppress(OSError):
                path.rename(path.with_name(path.name[1:]))


def _delete_run_files(path: Path) -> None:
    """Delete the files that a worker has written in path, and path if it has no others."""
    checkpoints = HistoryStore(path).checkpoints
    HistoryStore(path).delete_history()
    checkpoints.delete_other_steps(lambda _: False)
    deletions = [(path / name).unlink for name in _RUN_FILES]
    for delete in (*deletions, checkpoints.directory.rmdir, path.rmdir):
        with suppress(OSError):
            delete()


def _describe_run(path: Path, deleted: dict[str, DeletedRun]) -> StoredRun | None:
    if (run := _summarize_run(path)) is None:
        return None
    ended_epoch = max(run.epoch if run.has_ended else -1, _read_marked_epoch(path / _DONE_FILE))
    has_ended = ended_epoch >= max(run.epoch, _read_marked_epoch(path / _RESUMED_FILE))
    job_hashes = run.finished_job_hashes if has_ended else ()
    is_copy = run.run_id in deleted and not _is_run_continued(path, deleted)
    return StoredRun(
        path.name, run.settings_hash, run.run_id, has_ended, job_hashes, run.job_hashes, is_copy
    )


def _is_run_continued(path: Path, deleted: dict[str, DeletedRun]) -> bool:
    """Return whether path's run had a leader since its deletion. A handover writes no mark file."""
    if any((path / name).exists() for name in (_DONE_FILE, _RESUMED_FILE)):
        return True
    with suppress(DamagedHistoryError):
        if record := HistoryStore(path).read_stored_record():
            last = deleted.get(record.public_run_id)
            return last is None or record.step > last.step
    return False


def _summarize_run(path: Path) -> RunSummary | None:
    store = HistoryStore(path)
    try:
        if record := store.read_stored_record():
            ending = store.has_job_ended(), store.read_finished_job_hashes()
            return RunSummary(
                record.settings_hash, record.run_id, record.epoch, *ending, record.job_hashes
            )
        settings_hash = store.read_settings_hash()
    except DamagedHistoryError:
        return read_run_summary(path) or _summarize_job_file(path)
    if (summary := read_run_summary(path)) and summary.settings_hash == settings_hash:
        return summary
    return RunSummary(settings_hash) if settings_hash else None


def _summarize_job_file(path: Path) -> RunSummary | None:
    """Earlier releases wrote no summary. The run counts as ended, so that no leader refuses it.

    A local cluster never switches runs, and the settings hash of a replay is not that of its job.
    """
    if is_local_machine(path) or not (jobs := list(HistoryStore(path).read_job_files())):
        return None
    job_hashes = tuple(sorted(map(hash_job, jobs)))
    return RunSummary(hash_job_settings(jobs[0]), has_ended=True, finished_job_hashes=job_hashes)
