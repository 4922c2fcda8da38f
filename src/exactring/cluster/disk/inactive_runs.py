"""The runs of a data directory besides its current one, and switching between them.

One worker requests a switch, all workers restart, and the first that is alone performs it. The
request stays on the disk until the switch is complete, so the next start repairs a crash.
"""

import fcntl
import logging
import shutil
import time
from collections.abc import Iterable
from pathlib import Path
from typing import BinaryIO

import msgspec

from exactring.cluster.disk.blobs import DamagedHistoryError
from exactring.cluster.disk.history import HistoryStore
from exactring.cluster.protocol import MachineRuns, StoredRun
from exactring.decoding import DECODE_ERRORS
from exactring.files import create_directory, open_output, sync_directory, write_durably

RUNS_DIRECTORY = "runs"
_RUN_PARTS = ("checkpoints", "history")
_REQUEST_FILE = "switch.json"
_LOCK_FILE = "workers.lock"
_LOCK_POLL_INTERVAL_S = 0.02
_DONE_FILE = "history.done"  # the promise of the last leader that said that the job had ended

_logger = logging.getLogger(__name__)


class _SwitchRequest(msgspec.Struct, frozen=True):
    current_name: str  # under which the current run becomes inactive
    next_name: str | None  # None: the directory starts empty


def enter_directory(directory: Path, cache_names: Iterable[str]) -> BinaryIO:
    """Finish a requested switch, and return a file that prevents the next until it is closed.

    A switch deletes the subdirectories cache_names, whose content belongs to the previous job.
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
            for name in cache_names:
                shutil.rmtree(directory / name, ignore_errors=True)
            finish_switch(directory)


def describe_runs(directory: Path) -> MachineRuns:
    inactive = (_describe_run(path) for path in sorted(directory.glob(f"{RUNS_DIRECTORY}/[!.]*")))
    return MachineRuns(_describe_run(directory), tuple(filter(None, inactive)))


def mark_run_ended(directory: Path) -> None:
    """The mark lapses when a later leader resumes the run."""
    promise = HistoryStore(directory).read_promise()
    with open_output(directory / _DONE_FILE, "wb") as file:  # a torn mark only lapses too
        file.write(msgspec.json.encode(promise))


def request_switch(directory: Path, disk_id: str, next_name: str | None) -> None:
    """next_name is the StoredRun.name of an inactive run; any other value gives an empty one."""
    runs = describe_runs(directory)
    run_id = runs.current.run_id if runs.current else None
    current_name = f"{run_id if run_id and run_id.isalnum() else 'unknown'}-{disk_id[:8]}"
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
    create_directory(previous)
    if not (previous / _RUN_PARTS[-1]).exists():  # until then, nothing of the next run has moved
        _move_run(directory, previous)
        create_directory(previous / _RUN_PARTS[-1])
    if request.next_name and (source := directory / RUNS_DIRECTORY / request.next_name).exists():
        _move_run(source, directory)
        shutil.rmtree(source)
    (directory / _REQUEST_FILE).unlink()
    sync_directory(directory)
    _logger.info("the previous run is now in %s", previous)
    if request.next_name is None:
        _delete_exported_runs(directory, previous)


def _move_run(source: Path, target: Path) -> None:
    for name in (_DONE_FILE, *_RUN_PARTS):
        if (source / name).exists():
            (source / name).rename(target / name)
            sync_directory(target)
            sync_directory(source)


def _delete_exported_runs(directory: Path, previous: Path) -> None:
    """The previous run stays until the next new one, if the disk has room for two of its size."""
    for path in sorted(directory.glob(f"{RUNS_DIRECTORY}/[!.]*"), key=previous.__eq__):
        record = HistoryStore(path).read_published_record()
        if record is None or record.exported_step != record.step:
            continue
        byte_count = sum(file.stat().st_size for file in path.rglob("*"))
        if path != previous or shutil.disk_usage(directory).free < 2 * byte_count:
            _logger.info("deleting %s, which was exported", path)
            path.rename(path.with_name(f".{path.name}"))  # so that no part of it is ever resumed
    for path in directory.glob(f"{RUNS_DIRECTORY}/.*"):
        shutil.rmtree(path, ignore_errors=True)


def _describe_run(path: Path) -> StoredRun | None:
    store = HistoryStore(path)
    try:
        record, promise = store.read_stored_record(), store.read_promise()
        settings_hash = record.settings_hash if record else store.read_settings_hash()
        has_ended = store.has_job_ended()
    except DamagedHistoryError:
        return None
    if settings_hash is None:
        return None
    if not has_ended and (path / _DONE_FILE).exists():
        has_ended = (path / _DONE_FILE).read_bytes() == msgspec.json.encode(promise)
    return StoredRun(path.name, settings_hash, record.run_id if record else None, has_ended)
