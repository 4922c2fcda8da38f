"""Switching a data directory from its current run to an inactive or an empty one.

One worker requests a switch, and a separate process performs it after all workers' exits. The
machine record has the switch until it is complete, so the next start continues it after a crash.
"""

import fcntl
import logging
import secrets
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

from msgspec.structs import replace

from exactring.object_store import is_directory, is_symbolic_link
from exactring.storage.directories.history import HistoryStore
from exactring.storage.directories.machine_record import (
    MachineRecord,
    RunEntry,
    RunSwitch,
    read_machine_record,
    repair_machine_record,
    update_machine_record,
)
from exactring.storage.directories.record_space import release_record_space
from exactring.storage.directories.run_deletion import (
    delete_superseded_runs,
    free_exported_runs,
    retry_on_full_disk,
)
from exactring.storage.directories.run_paths import (
    HISTORY_DIRECTORY,
    RUNS_DIRECTORY,
    format_run_name,
)
from exactring.storage.directories.stored_runs import describe_runs
from exactring.system.files import create_directory, find_file, list_directory, sync_directory
from exactring.system.locks import open_lock_file

_LOCK_FILE = "workers.lock"
_LOCK_POLL_INTERVAL_S = 0.02

_logger = logging.getLogger(__name__)


def enter_directory(directory: Path, delete_caches: Callable[[], None]) -> BinaryIO:
    """Finish a requested switch, and return a file that prevents the next until it is closed.

    A switch calls delete_caches, because their content belongs to the previous job.
    """
    create_directory(directory)
    file = open_lock_file(directory / _LOCK_FILE)
    with suppress(OSError):  # a full disk is still a source of copies
        repair_machine_record(directory)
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


def request_switch(directory: Path, disk_id: str, next_name: str | None) -> None:
    """next_name is the StoredRun.name of an inactive run; any other value gives an empty one."""
    runs = describe_runs(directory)
    run_id = runs.current.run_id if runs.current else None
    previous_name = format_run_name(run_id, disk_id[:8])
    if find_file(directory / RUNS_DIRECTORY / previous_name / HISTORY_DIRECTORY):  # a restored copy
        previous_name = format_run_name(run_id, secrets.token_hex(4))
    is_known = any(run.name == next_name for run in runs.inactive)
    switch = RunSwitch(previous_name, next_name if is_known else None)
    update_machine_record(directory, lambda record: replace(record, switch=switch))


def is_switch_requested(directory: Path) -> bool:
    return read_machine_record(directory).switch is not None


def finish_switch(directory: Path) -> None:
    """Perform the requested switch, or the rest of it. No worker may be using directory."""
    release_record_space(directory)  # for the next run's empty history, until the first Probe
    repair_machine_record(directory)  # no file moves on the evidence of one copy
    if (switch := read_machine_record(directory).switch) is None:
        return
    previous = directory / RUNS_DIRECTORY / switch.previous_name
    if not switch.is_previous_moved:
        retry_on_full_disk(
            lambda: _move_run(directory, previous),
            lambda: free_exported_runs(directory, switch.next_name),
        )
        moved = replace(switch, is_previous_moved=True)
        update_machine_record(directory, lambda record: replace(record, switch=moved))
    if switch.next_name:
        source = directory / RUNS_DIRECTORY / switch.next_name
        _move_run(source, directory)
        HistoryStore(source).delete_run()
    delete_superseded_runs(previous, is_next_run_new=switch.next_name is None)
    is_previous_kept = find_file(previous) is not None
    update_machine_record(directory, lambda record: _exchange_entries(record, is_previous_kept))
    _logger.info("the previous run is now in %s", previous)


def _exchange_entries(record: MachineRecord, is_previous_kept: bool) -> MachineRecord:
    assert record.switch is not None
    entries = dict(record.inactive_runs)
    if is_previous_kept:
        entries[record.switch.previous_name] = record.current_run
    current = entries.pop(record.switch.next_name or "", RunEntry())
    return replace(record, current_run=current, inactive_runs=entries, switch=None)


def _move_run(source: Path, target: Path) -> None:
    """Move what is left of the run in source. The user's own files in checkpoints/ stay."""
    create_directory(target)
    old, new = (HistoryStore(path).checkpoints for path in (source, target))
    checkpoint_paths = old.list_step_directories()
    has_foreign_files = len(list_directory(old.directory)) > len(checkpoint_paths)
    if find_file(new.directory) or (has_foreign_files and not is_symbolic_link(old.directory)):
        create_directory(new.directory)
    else:
        checkpoint_paths = [old.directory]
    for paths in (checkpoint_paths, [source / HISTORY_DIRECTORY]):
        for path in filter(find_file, paths):
            path.rename(target / path.relative_to(source))
        # Also without a rename: a previous attempt may have died before its fsync.
        for parent in filter(is_directory, (new.directory, target, old.directory, source)):
            sync_directory(parent)
