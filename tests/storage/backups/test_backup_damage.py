"""One damaged, unreadable, unsynced or deleted file neither moves a backup back nor ends it."""

import json
import os
import shutil
from contextlib import ExitStack

import pytest

from exactring import api
from exactring.cluster.run_reader import open_run
from tests.support.backups import flip_bit, train_job, write_revision
from tests.support.cli.job_edits import prepare_customers, write_customer_job
from tests.support.cluster.job_endings import build_read_fault, use_prelude
from tests.support.commands import (
    COMMAND_TIMEOUT_S,
    run_command,
    start_coordinator,
    start_machine,
    wait_for_status,
    write_job_file,
)

pytestmark = pytest.mark.slow

# While the file "fault" is in the backup's parent, the sync of manifests/ fails after each rename.
SYNC_PRELUDE = """
import errno, os, pathlib
fsync = os.fsync

def sync_or_fail(descriptor):
    path = pathlib.Path(os.readlink(f"/proc/self/fd/{descriptor}"))
    if path.name == "manifests" and list(path.glob("step-*12-*")):
        if (path.parent.parent / "fault").exists():
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        (path.parent.parent / "synced").touch()
    fsync(descriptor)

os.fsync = sync_or_fail
"""


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    directory = tmp_path_factory.mktemp("backup-damage")
    job = write_revision(directory / "job.toml")
    for step in 10, 20:
        train_job(job, directory / "run", "--backup", directory / "backup", "--until-step", step)
    return directory


@pytest.fixture
def backup(original, tmp_path):
    return shutil.copytree(original / "backup", tmp_path / "backup")


def test_one_damaged_or_lost_manifest_does_not_move_the_backup_back(backup):
    for path in sorted((backup / "manifests").iterdir()):
        content = path.read_bytes()
        for damage_file in flip_bit, os.unlink:
            damage_file(path)
            status = open_run(backup).read_status()
            assert (status.backup_step, status.backup_error) == (20, None)
        path.write_bytes(content)


def test_the_status_names_a_damaged_step_that_readers_skip(backup):
    for path in backup.glob("manifests/step-*020-*"):
        flip_bit(path)
    status = open_run(backup).read_status()
    assert status.saved_step == 10 and "step 20 is damaged" in status.backup_error


def test_no_flipped_bit_of_the_marker_blocks_the_backup(original, backup, tmp_path):
    path = backup / "backup.json"
    content = path.read_bytes()
    for index in range(8 * len(content)):
        damaged = bytearray(content)
        damaged[index // 8] ^= 1 << index % 8
        path.write_bytes(damaged)
        assert open_run(backup).read_history().record.step == 20
    path.write_bytes(content.replace(b'"format_version":2', b'"format_version":3'))
    train_job(backup, tmp_path / "run", "--backup", backup, "--until-step", 21)
    assert path.read_bytes() == content


@pytest.mark.parametrize("name", ["backup.json", "oldest manifest", "newest manifest"])
def test_one_unreadable_file_stops_no_backup(backup, tmp_path, monkeypatch, name):
    manifests = sorted((backup / "manifests").iterdir())
    paths = {"oldest manifest": manifests[0], "newest manifest": manifests[-1]}
    options = "--resume", "--backup", backup, "--failure-timeout", 2, "--exit-when-done"
    with ExitStack() as stack:
        use_prelude(monkeypatch, build_read_fault(paths.get(name, backup / name)))
        assert json.loads(run_command("status", backup, "--json").stdout)["backup_step"] == 20
        coordinator, url = start_coordinator(stack, backup, tmp_path / "run", *options)
        monkeypatch.undo()
        for machine in "ab":
            start_machine(stack, url, tmp_path / machine)
        assert coordinator.wait(COMMAND_TIMEOUT_S) == 0
    assert open_run(backup).read_status().backup_step == 40


def test_a_coordinator_that_does_not_lead_a_run_keeps_the_format_of_the_backup(
    original, backup, tmp_path
):
    path = backup / "backup.json"
    settings_hash = json.loads(path.read_bytes())["settings_hash"]
    path.write_text(content := json.dumps({"format_version": 1, "settings_hash": settings_hash}))
    with ExitStack() as stack:
        _, url = start_coordinator(
            stack, original / "job.toml", tmp_path / "run", "--backup", backup
        )
        wait_for_status(url, bool)
    assert path.read_text() == content


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_backup_step_is_reported_only_after_a_successful_sync(
    tmp_path, monkeypatch, is_restarted
):
    arguments = write_job_file(tmp_path / "job.toml"), tmp_path / "run"
    arguments += "--backup", tmp_path / "backup"
    (tmp_path / "fault").touch()
    with ExitStack() as stack:
        use_prelude(monkeypatch, SYNC_PRELUDE)
        coordinator, url = start_coordinator(stack, *arguments)
        for name in "ab":
            start_machine(stack, url, tmp_path / name)
        status = wait_for_status(url, lambda x: x.state == "finished" or x.backup_step == 12)
        assert status.backup_step != 12
        if is_restarted:
            coordinator.kill()
            coordinator.wait()
        (tmp_path / "fault").unlink()
        if is_restarted:
            start_coordinator(stack, *arguments, "--listen", url.removeprefix("http://"))
        wait_for_status(url, lambda status: status.backup_step == 12)
    assert (tmp_path / "synced").exists()


def test_a_late_deletion_of_blobs_that_are_needed_again_leaves_the_backup_complete(tmp_path):
    prepare_customers(tmp_path, "dataset", 100)
    backup, options = tmp_path / "backup", ("--backup", tmp_path / "backup", "--until-step", 5)
    train_job(write_customer_job(tmp_path / "job.toml", "C7"), tmp_path / "run", *options)
    earlier_names = {path.name for path in (backup / "preprocessing").iterdir()}
    train_job(write_customer_job(tmp_path / "job.toml", "C7", "C8"), tmp_path / "run", *options)
    # A leader that saw only the earlier manifest may have requested these deletions.
    paths = [*backup.glob("preprocessing/*"), *backup.glob("preprocessing-copies/*")]
    paths = [path for path in paths if path.name not in earlier_names]
    assert paths
    for path in paths:
        path.unlink()
    status = open_run(backup).read_status()
    assert (status.backup_step, status.backup_error) == (5, None)
    assert api.export(backup, tmp_path / "bundle").job_hash == status.job_hash


def test_an_unreadable_manifest_without_a_copy_fails_readers_but_no_writer(
    original, backup, tmp_path, monkeypatch
):
    *_, path, copy_path = sorted((backup / "manifests").iterdir())
    copy_path.unlink()  # as an earlier release left it
    job, run = original / "job.toml", tmp_path / "run"
    with ExitStack() as stack:
        coordinator, url = start_coordinator(
            stack, job, run, "--until-step", 25, "--exit-when-done"
        )
        for name in "ab":
            start_machine(stack, url, tmp_path / name)
        assert coordinator.wait(COMMAND_TIMEOUT_S) == 0
        use_prelude(monkeypatch, build_read_fault(path))
        assert path.name in run_command("status", backup, exit_code=1).stderr
        options = "--backup", backup, "--exit-when-done", "--listen", url.removeprefix("http://")
        assert start_coordinator(stack, job, run, *options)[0].wait(COMMAND_TIMEOUT_S) == 0
    assert open_run(backup).read_status().backup_step == 40


def test_a_run_with_other_archives_is_backed_up_behind_a_later_step(original, backup, tmp_path):
    options = (
        "--backup",
        backup,
        "--archive-interval",
        7,
        "--until-step",
        15,
        "--failure-timeout",
        2,
    )
    assert train_job(original / "job.toml", tmp_path / "run", *options)["backup_step"] == 15
