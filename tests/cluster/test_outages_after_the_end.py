"""An outage of the control store or the backup at the job's end has no effect once it is over."""

import json
import sys
from contextlib import ExitStack

import pytest

from exactring.storage.checksummed_json import encode_value
from tests.support import commands
from tests.support.cluster.backup_revisions import finish_job
from tests.support.commands import (
    COMMAND_TIMEOUT_S,
    run_command,
    start_coordinator,
    start_machine,
    wait_for_status,
    write_job_file,
)

pytestmark = pytest.mark.slow

LEASE_LOSING_COORDINATOR = """
import gc
from exactring.cli.main import main
from exactring.cluster.coordinator.driver import LeaderDriver
from exactring.cluster.coordinator.storage import CoordinatorStorage

write_outcome = CoordinatorStorage.write_outcome

async def lose_lease(*_, **__):
    CoordinatorStorage.write_outcome = write_outcome
    for item in gc.get_objects():
        if isinstance(item, LeaderDriver) and not item.has_ended:
            item.end_term("the lease is lost")

CoordinatorStorage.write_outcome = lose_lease
main()
"""
WRITE_FAILING_COORDINATOR = """
from exactring.cli.main import main
from exactring.cluster.coordinator.storage import OUTCOME_KEY, CoordinatorStorage, StoreError

write_value = CoordinatorStorage._write_value

async def fail_first_outcome(self, term_id, key, value):
    if key == OUTCOME_KEY:
        CoordinatorStorage._write_value = write_value
        raise StoreError("the store is unreachable")
    await write_value(self, term_id, key, value)

CoordinatorStorage._write_value = fail_first_outcome
main()
"""
SLOWLY_RETRYING_COORDINATOR = """
from exactring.cli.main import main
from exactring.cluster.coordinator import backups

try_backup = backups.BackupScheduler._try_backup

async def delay_later_retries(self, *arguments):
    is_stored = await try_backup(self, *arguments)
    if is_stored and self._leader.is_done:
        backups.FIRST_RETRY_DELAY_S = 3600
    return is_stored

backups.BackupScheduler._try_backup = delay_later_retries
main()
"""


def test_workers_exit_if_the_lease_is_lost_before_the_outcome_is_written(tmp_path, monkeypatch):
    job = write_job_file(tmp_path / "job.toml")
    options = "--store", f"sqlite://{tmp_path}/store.sqlite", "--exit-when-done"
    with ExitStack() as stack:
        with monkeypatch.context() as patch:
            patch.setattr(commands, "COMMAND", [sys.executable, "-c", LEASE_LOSING_COORDINATOR])
            coordinator, url = start_coordinator(stack, job, tmp_path / "run", *options)
        options = "--exit-when-done", "--threads", 1
        workers = [start_machine(stack, url, tmp_path / name, *options) for name in "ab"]
        assert [item.wait(COMMAND_TIMEOUT_S) for item in (coordinator, *workers)] == [0, 0, 0]


def test_a_stop_repeats_a_comparison_that_has_failed(tmp_path, monkeypatch):
    monkeypatch.setattr(commands, "COMMAND", [sys.executable, "-c", SLOWLY_RETRYING_COORDINATOR])
    with ExitStack() as stack:
        _, url, _ = finish_job(stack, tmp_path, "--backup-interval", 1)
        marker, replacement = tmp_path / "backup/backup.json", tmp_path / "replacement"
        content = marker.read_bytes()
        later_marker = {"format_version": 9, "settings_hash": json.loads(content)["settings_hash"]}
        replacement.write_bytes(encode_value(later_marker))
        replacement.replace(marker)
        wait_for_status(url, lambda status: status.backup_error)
        marker.write_bytes(content)
        assert "backup is incomplete" not in run_command("stop", url).stderr


def test_a_failed_write_of_the_outcome_is_repeated(tmp_path, monkeypatch):
    job = write_job_file(tmp_path / "job.toml")
    options = "--store", f"sqlite://{tmp_path}/store.sqlite"
    monkeypatch.setattr(commands, "COMMAND", [sys.executable, "-c", WRITE_FAILING_COORDINATOR])
    with ExitStack() as stack:
        _, url = start_coordinator(stack, job, tmp_path / "run", *options)
        options = "--exit-when-done", "--threads", 1
        workers = [start_machine(stack, url, tmp_path / name, *options) for name in "ab"]
        assert [item.wait(COMMAND_TIMEOUT_S) for item in workers] == [0, 0]
    content = b"".join(path.read_bytes() for path in tmp_path.glob("store.sqlite*"))
    assert b"is_delivered" in content
