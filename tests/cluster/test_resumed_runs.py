"""A run outlasts damage to, and outages of, the backup or parent from which it started."""

import shutil
from contextlib import ExitStack

import pytest

from exactring import api
from exactring.cluster.run_reader import open_run
from tests.support.backups import flip_bit, train_job
from tests.support.commands import (
    COMMAND_TIMEOUT_S,
    list_events,
    start_coordinator,
    start_machine,
    write_job_file,
)


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    """A warm start that has stopped at step 8 of 12, with a backup and archives 0, 3 and 6."""
    directory = tmp_path_factory.mktemp("resumed")
    train_job(write_job_file(directory / "parent.toml", 2), directory / "parent-run")
    api.export(directory / "parent-run", directory / "parent")
    job = write_job_file(directory / "job.toml", extra='warm_start = "parent"\n')
    options = "--until-step", 8, "--archive-interval", 3, "--backup", directory / "backup"
    train_job(job, directory / "run", *options)
    return directory


@pytest.fixture
def backup(original, tmp_path):
    return shutil.copytree(original / "backup", tmp_path / "backup")


@pytest.fixture
def run(original, tmp_path):
    return shutil.copytree(original / "run", tmp_path / "run")


def test_lost_chunks_and_archives_come_from_the_backup(original, run, backup, tmp_path):
    for path in run.glob("machines/*/checkpoints/*/*.chunks"):
        path.unlink()
    save_count = len(list_events(run / "coordinator", "saved"))
    train_job(original / "job.toml", run, "--backup", backup)
    assert min(item["step"] for item in list_events(run / "coordinator", "saved")[save_count:]) == 8
    assert api.export(run, tmp_path / "bundle").checkpoint_steps == [0, 3, 6, 12]


def test_an_export_recomputes_step_0_from_the_parent(run, backup, tmp_path):
    for source, pattern in ((run, "*.chunks"), (backup, "*.shard")):
        for path in source.glob(f"**/step-000000000/{pattern}"):
            flip_bit(path)
        assert api.export(source, f"{source}.bundle").checkpoint_steps == [0, 3, 6, 8]


def test_a_resumed_run_recomputes_the_damaged_archives_of_its_backup(backup, tmp_path):
    next(backup.glob("checkpoints/step-000000000/*.index")).unlink()
    flip_bit(next(backup.glob("checkpoints/step-000000006/*.shard")))
    assert train_job(backup, tmp_path / "new", "--backup", backup)["backup_step"] == 12
    assert open_run(backup).read_status().backup_step == 12
    assert api.export(tmp_path / "new", tmp_path / "bundle").checkpoint_steps == [0, 3, 6, 8, 12]


def test_a_restart_with_the_advanced_backup_adds_no_archive(backup, tmp_path):
    for until_step in (9, 10, 12):
        train_job(backup, tmp_path / "new", "--backup", backup, "--until-step", until_step)
    for source in (tmp_path / "new", backup):
        assert api.export(source, f"{source}.bundle").checkpoint_steps == [0, 3, 6, 8, 12]


@pytest.mark.parametrize("is_missing", [False, True])
def test_a_resumed_run_restarts_without_its_backup(backup, tmp_path, is_missing):
    first = train_job(backup, tmp_path / "new", "--until-step", 8)
    for path in backup.glob("checkpoints/*/*.shard"):
        flip_bit(path)
    if is_missing:
        shutil.rmtree(backup)
    second = train_job(backup, tmp_path / "new", "--workers", 4, "--machines", 4, "--replicas", 4)
    assert (second["state"], second["run_id"]) == ("finished", first["run_id"])


def test_a_coordinator_without_its_backup_begins_no_new_run(backup, tmp_path):
    directory = tmp_path / "coordinator"
    with ExitStack() as stack:
        start_coordinator(stack, backup, directory, "--resume")
    shutil.rmtree(backup)
    (directory / "cluster.json").unlink()
    with ExitStack() as stack:
        process, url = start_coordinator(stack, backup, directory, "--resume")
        for name in "ab":
            start_machine(stack, url, tmp_path / name)
        assert process.wait(COMMAND_TIMEOUT_S) == 1
    assert not list_events(directory, "saved")
