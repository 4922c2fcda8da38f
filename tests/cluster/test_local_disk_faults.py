"""A full or read-only disk, or a lock that a paused process holds, blocks nothing indefinitely."""

import errno
import os
from contextlib import ExitStack

import psutil
import pytest

from exactring.cluster.launch.machine_programs import run_supervisor
from exactring.cluster.network import certificates
from exactring.cluster.network.credentials import load_client_context
from exactring.cluster.settings import WorkerSettings
from exactring.errors import ExactringError, InputError
from exactring.storage.directories.history import HistoryStore
from exactring.system import locks
from tests.support.commands import (
    ENDLESS_STEP_COUNT,
    start_coordinator,
    start_machine,
    wait_for_status,
    write_job_file,
)
from tests.support.waiting import wait_until


@pytest.mark.parametrize("written_count", [0, 3])
def test_credentials_can_be_created_after_a_full_disk(tmp_path, monkeypatch, written_count):
    def sync_file(_):
        if len(list(tmp_path.iterdir())) > written_count:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    with monkeypatch.context() as patch, pytest.raises(InputError, match="No space"):
        patch.setattr(certificates, "sync_file", sync_file)
        certificates.create_credentials(tmp_path)
    certificates.create_credentials(tmp_path)
    assert load_client_context(tmp_path)


@pytest.mark.parametrize(
    ("number", "exit_code"),
    [(errno.EROFS, 1), (errno.ENOSPC, 1), (errno.EIO, 1), (errno.EACCES, 2), (errno.ENOTDIR, 2)],
)
def test_a_disk_fault_at_a_workers_start_is_no_usage_error(
    tmp_path, monkeypatch, number, exit_code
):
    def open_output(*_):
        raise OSError(number, os.strerror(number))

    monkeypatch.setattr(locks, "open_output", open_output)
    settings = WorkerSettings(coordinator_urls=(), data_directory=tmp_path, machine="a")
    with pytest.raises(ExactringError, match=os.strerror(number)) as result:
        run_supervisor(settings, {})
    assert result.value.exit_code == exit_code


@pytest.mark.slow
def test_a_machine_continues_beside_a_worker_that_is_paused_in_a_write(tmp_path, monkeypatch):
    monkeypatch.setenv("EXACTRING_FAILPOINTS", str(tmp_path))
    job = write_job_file(tmp_path / "job.toml", ENDLESS_STEP_COUNT)
    with ExitStack() as stack:
        _, url = start_coordinator(stack, job, tmp_path / "run", "--failure-timeout", 2)
        machines = [start_machine(stack, url, tmp_path / name, "--workers", 2) for name in "ab"]
        wait_for_status(url, lambda status: status.worker_count == 4 and status.saved_step)
        workers = psutil.Process(machines[1].pid).children()

        def pause_history_write():
            (tmp_path / "disk.fsync@b").write_text("pause")
            worker, *_ = wait_until(lambda: [w for w in workers if w.status() == "stopped"])
            if any("/history/.state.json." in item.path for item in worker.open_files()):
                return worker
            return worker.resume()

        paused = wait_until(pause_history_write)
        mirror = HistoryStore(tmp_path / "run")
        for _ in range(2):  # the first publication may have been under way
            step = mirror.read_published_record().step
            wait_until(lambda step=step: mirror.read_published_record().step > step, 10)
        assert not paused.is_running()
