"""Running a whole cluster on this host, as `train` and `replay` do.

The cluster is forked from a new interpreter and never from the caller, which may therefore have
threads and needs no main guard.
"""

import os
import signal
import subprocess
import tempfile
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from typing import IO

import msgspec

from exactring.cluster.client import CoordinatorClient, UnavailableError
from exactring.cluster.coordinator.backup_check import compare_backup
from exactring.cluster.launch.local_cluster import (
    LocalClusterSettings,
    check_settings,
    encode_settings,
)
from exactring.cluster.network.credentials import load_client_context
from exactring.cluster.processes import start_module
from exactring.cluster.run_checks import find_foreign_run_problem
from exactring.cluster.run_reader import DirectoryReader
from exactring.cluster.status import Status
from exactring.errors import ExactringError, InputError
from exactring.job.hashes import hash_job
from exactring.object_store import is_present, parse_path
from exactring.object_store.transient_errors import reclassify_disk_faults
from exactring.storage.directories.run_directory import (
    CLUSTER_FILE,
    LOG_FILE,
    MACHINES_DIRECTORY,
    read_cluster_info,
)
from exactring.system.files import create_directory, open_output
from exactring.system.locks import DirectoryLock

POLL_INTERVAL_S = 0.25
STATUS_TIMEOUT_S = 1.0


def run_local_cluster(
    settings: LocalClusterSettings,
    on_status: Callable[[Status], None] | None = None,
    *,
    handles_signals: bool = False,
) -> Status:
    """Run until the job reaches a final state, and return it; "failed" is not raised.

    on_status is called a few times a second. With handles_signals, which needs the main thread,
    SIGTERM and Ctrl-C save and stop. Any exception kills the cluster, which loses no saved step.
    """
    check_settings(settings)
    directory = settings.run_directory
    if settings.credentials is not None:
        load_client_context(settings.credentials)
    if is_present(directory / "history"):
        raise InputError(f"{directory} belongs to `coordinator`, `worker` or `export`")
    with ExitStack() as stack:
        with reclassify_disk_faults():
            stack.enter_context(closing(DirectoryLock(directory)))
            outcome_file = stack.enter_context(_open_memory_file())
            process = stack.enter_context(_start_launcher(settings, outcome_file))
        stack.callback(process.kill)
        if handles_signals:
            stack.enter_context(_forward_stop_signals(process))
        while on_status is not None and process.returncode is None:
            if status := _read_live_status(settings):
                on_status(status)
            with suppress(subprocess.TimeoutExpired):
                process.wait(POLL_INTERVAL_S)
        process.wait()
        outcome_file.seek(0)
        return _decode_outcome(outcome_file.readline(), process.returncode, settings)


def _open_memory_file() -> IO[bytes]:
    """Return an unnamed file that needs no space in TMPDIR, if this build of Python can."""
    with suppress(AttributeError, OSError):
        return open(os.memfd_create("exactring"), "w+b")
    return tempfile.TemporaryFile()


def _start_launcher(
    settings: LocalClusterSettings, outcome_file: IO[bytes]
) -> subprocess.Popen[bytes]:
    directory = settings.run_directory
    create_directory(directory / MACHINES_DIRECTORY)
    previous = read_cluster_info(directory)
    (directory / CLUSTER_FILE).unlink(missing_ok=True)  # its process ids are stale
    with (
        _open_memory_file() as settings_file,
        open_output(directory / LOG_FILE, "ab") as log_file,
    ):
        settings_file.write(encode_settings(settings))
        settings_file.seek(0)
        return start_module(
            settings.launcher_module,
            [previous.url if previous else ""],
            stdin=settings_file,
            stdout=outcome_file,
            stderr=log_file,
        )


@contextmanager
def _forward_stop_signals(process: subprocess.Popen[bytes]) -> Iterator[None]:
    received: list[int] = []

    def forward_signal(number: int, _frame: object) -> None:
        is_forced = number == signal.SIGINT and bool(received)
        received.append(number)
        process.send_signal(signal.SIGKILL if is_forced else signal.SIGTERM)
        if is_forced:
            raise KeyboardInterrupt

    with ExitStack() as stack:
        for number in (signal.SIGTERM, signal.SIGINT):
            stack.callback(signal.signal, number, signal.signal(number, forward_signal))
        yield


def _read_live_status(settings: LocalClusterSettings) -> Status | None:
    info = read_cluster_info(settings.run_directory)
    if info is None:
        return Status(state="starting", reason="loading the kernels and starting the processes")
    try:
        return CoordinatorClient(info.url, settings.credentials, STATUS_TIMEOUT_S).read_status()
    except UnavailableError:  # the coordinator is busy or restarting
        return None


def _read_stored_outcome(settings: LocalClusterSettings, backup_error: str | None) -> Status:
    """No coordinator may have compared the directory with the job, or made the last backup."""
    run, reader = settings.run, DirectoryReader(settings.run_directory)
    record, status = reader.read_stored_record(), reader.read_stored_status()
    if problem := find_foreign_run_problem(run, None, record):
        return Status(state="failed", reason=problem, exit_code=InputError.exit_code)
    if status.state == "finished" and status.job_hash != hash_job(run.job):
        status = Status(state="stopped", reason="the run has finished with other exclusions")
    if record and run.options.backup_path and backup_error is None:
        backup_error = compare_backup(parse_path(run.options.backup_path), record)
    return msgspec.structs.replace(status, backup_error=backup_error)


def _decode_outcome(line: bytes, exit_code: int, settings: LocalClusterSettings) -> Status:
    log_hint = f"see {settings.run_directory / LOG_FILE}"
    if not line and exit_code not in (0, -signal.SIGTERM, -signal.SIGINT):
        raise ExactringError(f"the launcher exited with code {exit_code}; {log_hint}")
    status = msgspec.json.decode(line, type=Status) if line else Status(state="stopped")
    if status.state == "stopped" and status.saved_step is None:
        return _read_stored_outcome(settings, status.backup_error)
    if status.exit_code == ExactringError.exit_code:
        return msgspec.structs.replace(status, reason=f"{status.reason}; {log_hint}")
    return status
