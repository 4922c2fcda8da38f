"""backup_step names only a step of this job whose files, archives included, are intact."""

import asyncio
import errno
import json
import os
import random
import shutil
from contextlib import ExitStack

import pytest
from msgspec.structs import replace

from exactring import api
from exactring.cluster.coordinator.backups import check_backup_path
from exactring.cluster.run_reader import open_run
from exactring.cluster.settings import RunOptions, RunSettings
from exactring.errors import InputError
from exactring.object_store.client import PreconditionError
from exactring.storage.backups import shards as backup_shards
from exactring.storage.backups.store import BackupStore
from exactring.system.locks import is_directory_locked
from tests.support.backups import flip_bit, train_job, write_revision
from tests.support.commands import (
    ENDLESS_STEP_COUNT,
    run_command,
    run_json_command,
    start_coordinator,
    start_machine,
    wait_for_status,
    write_job_file,
)
from tests.support.s3_server import BUCKET, S3Server, requires_s3
from tests.support.waiting import wait_until

ARCHIVE_STEPS = [8, 16, 24, 32, 40]


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    """A finished run that got an exclusion at step 20, with a backup of steps 20 and 40."""
    directory = tmp_path_factory.mktemp("backup-content")
    options = "--backup", directory / "backup", "--archive-interval", 8
    job, revised = (
        write_revision(directory / "job.toml"),
        write_revision(directory / "new.toml", 25),
    )
    train_job(job, directory / "run", "--until-step", 20, *options)
    train_job(revised, directory / "run", *options)
    return directory


@pytest.fixture
def backup(original, tmp_path):
    return shutil.copytree(original / "backup", tmp_path / "backup")


def test_a_backup_of_a_later_revision_is_not_reported_as_this_jobs(original, backup, tmp_path):
    job, options = original / "job.toml", ("--backup", backup)
    result = run_command("train", job, "--run-dir", tmp_path / "run", *options, exit_code=2)
    assert "cannot take this job" in result.stderr
    # A coordinator may have an outdated job file, so it starts. Its run begins without the backup,
    # since a new run would wait for the voters that the backup names.
    for arguments, is_expected in (
        ((), lambda item: item.state == "finished"),
        (options, lambda item: item.backup_step or item.backup_error),
    ):
        (tmp_path / "coordinator/cluster.json").unlink(missing_ok=True)
        with ExitStack() as stack:
            _, url = start_coordinator(stack, job, tmp_path / "coordinator", *arguments)
            for name in "ab":
                wait_until(lambda name=name: not is_directory_locked(tmp_path / name))
                start_machine(stack, url, tmp_path / name)
            status = wait_for_status(url, is_expected)
    assert status.backup_step is None and "cannot take this job" in status.backup_error
    expected = open_run(original / "run").read_status().chain_hash
    assert open_run(backup).read_status().chain_hash == expected


@pytest.mark.parametrize("pattern", ["*/*40/*.shard", "ledgers/step-000000040-*"])
def test_a_resumed_run_replaces_the_damaged_step_and_keeps_its_exclusions(
    original, backup, tmp_path, pattern
):
    flip_bit(next(backup.glob(pattern)), 100)
    assert open_run(backup).read_status().backup_step == 20
    status = train_job(backup, tmp_path / "run", "--backup", backup)
    assert (status["backup_step"], status["backup_error"]) == (40, None)
    expected = open_run(original / "run").read_status().chain_hash
    assert api.export(backup, tmp_path / "bundle").chain_hash == status["chain_hash"] == expected


def test_a_run_repairs_every_damaged_file_of_its_backup(original, backup, tmp_path):
    generator, run = random.Random(1), shutil.copytree(original / "run", tmp_path / "run")
    for pattern in ("*/*/*.shard", "*/*16/*.index", "ledgers/*", "backup.json", "preprocessing/*"):
        for path in sorted(backup.glob(pattern)):
            flip_bit(path, generator.randrange(path.stat().st_size))
    assert train_job(original / "new.toml", run, "--backup", backup)["backup_step"] == 40
    assert open_run(backup).read_status().backup_step == 40
    assert api.export(backup, tmp_path / "bundle").checkpoint_steps == ARCHIVE_STEPS


@pytest.mark.parametrize("seed", range(20))
def test_the_status_of_a_backup_names_only_intact_steps(backup, seed):
    generator = random.Random(seed)
    path = generator.choice(sorted(backup.glob("*/*/*.shard")))
    flip_bit(path, generator.randrange(path.stat().st_size))
    step, status = int(path.parent.name[5:]), open_run(backup).read_status()
    assert status.backup_step == {40: 20, 20: 40}.get(step)
    assert status.backup_step or f"[{step}]" in status.backup_error


@pytest.mark.parametrize("pattern", ["manifests/*40-*", "ledgers/*040-*", "*/*40/*.index"])
def test_a_file_of_another_type_or_size_is_not_read(backup, pattern):
    paths = list(backup.glob(pattern))
    for create_file in (lambda path: path.symlink_to(backup), os.mkfifo):
        for path in paths:
            path.unlink()
            create_file(path)
        assert BackupStore(backup).read_history().record.step == 20


def test_an_edit_at_the_resumed_step_reaches_the_backup(tmp_path):
    backup, options = tmp_path / "backup", ("--backup", tmp_path / "backup", "--until-step", 10)
    for job, name in (
        (write_revision(tmp_path / "0.toml"), "first"),
        (write_revision(tmp_path / "1.toml", 15), "first"),
        (backup, "second"),
        (write_revision(tmp_path / "2.toml", 15, 25), "second"),
    ):
        status = train_job(job, tmp_path / name, *options)
        assert open_run(backup).read_status().job_hash == status["job_hash"]


def test_a_failed_archive_is_reported_and_retried_after_the_end(backup, tmp_path):
    new_backup = tmp_path / "new"
    BackupStore(new_backup).claim_directory(BackupStore(backup).read_history().job)
    (new_backup / "checkpoints").mkdir()
    (new_backup / "checkpoints/step-000000016").touch()
    with ExitStack() as stack:
        options = "--resume", "--backup", new_backup
        _, url = start_coordinator(stack, backup, tmp_path / "coordinator", *options)
        for name in "ab":
            start_machine(stack, url, tmp_path / name)
        status = wait_for_status(url, lambda item: item.backup_step or item.backup_error)
        assert status.backup_step is None and "archives" in status.backup_error
        (new_backup / "checkpoints/step-000000016").unlink()
        assert wait_for_status(url, lambda item: item.backup_step).backup_error is None
    assert open_run(new_backup).read_status().backup_step == 40
    assert [
        item.step for item in open_run(new_backup).read_history().record.archives
    ] == ARCHIVE_STEPS


@pytest.mark.parametrize("has_checksum", [False, True])
def test_an_altered_archive_step_in_a_manifest_loses_no_archive(backup, tmp_path, has_checksum):
    for path in backup.glob("manifests/step-000000040-*"):
        manifest = json.loads(path.read_bytes())
        manifest["record"]["archives"][1]["step"] += 1
        path.write_text(json.dumps(manifest if has_checksum else manifest | {"record_hash": None}))
    train_job(backup, tmp_path / "run", "--backup", backup, "--archive-interval", 8)
    assert set(api.export(backup, tmp_path / "bundle").checkpoint_steps) >= set(ARCHIVE_STEPS)


@requires_s3
def test_a_denied_deletion_holds_up_no_archive(original, tmp_path, monkeypatch):
    url = f"s3://{BUCKET}/backup"
    with S3Server(tmp_path / "s3") as server:
        server.configure_clients(monkeypatch)
        server.inject_fault = lambda item: (403, "AccessDenied") if item.kind == "DELETE" else None
        for step in (5, 10, 40):
            options = "--backup", url, "--archive-interval", 8, "--until-step", step
            train_job(original / "job.toml", tmp_path / "run", *options)
        assert set(open_run(url).read_history().manifests) >= {
            item.manifest_hash for item in open_run(tmp_path / "run").read_history().record.archives
        }


def test_an_emptied_backup_regains_its_archives(tmp_path):
    job, backup = write_job_file(tmp_path / "job.toml", ENDLESS_STEP_COUNT), tmp_path / "backup"
    options = "--backup", backup, "--backup-interval", 0.5, "--archive-interval", 100
    with ExitStack() as stack:
        _, url = start_coordinator(stack, job, tmp_path / "coordinator", *options)
        for name in "ab":
            start_machine(stack, url, tmp_path / name)
        step = wait_for_status(url, lambda item: (item.backup_step or 0) > 100).backup_step
        wait_for_status(url, lambda item: (item.backup_step or 0) > step)
        backup.rename(tmp_path / "lost")
        status = run_json_command("stop", url)
    assert open_run(backup).read_status().backup_step == status["saved_step"]
    assert list(backup.glob("checkpoints/step-000000100/*.index"))


def test_a_refused_edit_does_not_claim_the_backup(original, tmp_path):
    run, backup = shutil.copytree(original / "run", tmp_path / "run"), tmp_path / "backup"
    edited = write_job_file(tmp_path / "edited.toml", seed=8)
    run_command("train", edited, "--run-dir", run, "--backup", backup, exit_code=2)
    assert train_job(original / "new.toml", run, "--backup", backup)["backup_step"] == 40


def test_a_foreign_file_with_the_name_of_the_marker_is_kept(backup, tmp_path):
    (tmp_path / "own").mkdir()
    (tmp_path / "own/backup.json").write_text("[]")
    with pytest.raises(InputError):
        BackupStore(tmp_path / "own").claim_directory(BackupStore(backup).read_history().job)
    assert (tmp_path / "own/backup.json").read_text() == "[]"


@pytest.mark.parametrize("line", [b'{"tyme":1.5}', b"\0\0", b'{"time":1e300}', b'{"time":"1"}'])
def test_a_damaged_first_event_does_not_prevent_the_backup(tmp_path, line):
    store, later_line = BackupStore(tmp_path), b'{"time":2.5}\n'
    store.write_events(b'{"time":1.5}\n' + later_line)
    store.write_events(line + b"\n" + later_line)
    assert store.read_events().count(later_line) == 1


@pytest.mark.parametrize("number", [errno.ENOTCONN, errno.ESTALE, errno.EIO, errno.EACCES])
def test_an_outage_of_the_mount_does_not_prevent_a_start(backup, monkeypatch, caplog, number):
    def raise_error(*_, **__):
        raise OSError(number, os.strerror(number))

    job = BackupStore(backup).read_history().job
    run = RunSettings(job=job, options=RunOptions(backup_path=backup))
    monkeypatch.setattr(BackupStore, "claim_directory", raise_error)
    if number == errno.EACCES:
        with pytest.raises(InputError, match="Permission denied"):
            check_backup_path(run)
    else:
        check_backup_path(run)
        assert "starts without it" in caplog.text


def test_a_deletion_by_the_leader_does_not_prevent_a_start(backup, monkeypatch, caplog):
    def raise_error(*_):
        raise PreconditionError("s3://bucket/manifests/step-000000001.json")

    job = BackupStore(backup).read_history().job
    monkeypatch.setattr(BackupStore, "read_manifests", raise_error)
    check_backup_path(RunSettings(job=job, options=RunOptions(backup_path=backup)))
    assert "changed while it was read" in caplog.text


@pytest.mark.parametrize("seed", range(10))
def test_the_leader_notices_any_altered_entry_in_its_memory(backup, monkeypatch, seed):
    from exactring.cluster.coordinator import ledger_check

    monkeypatch.setattr(ledger_check, "PAGE_ENTRY_COUNT", 7)
    generator, history, reasons = random.Random(seed), BackupStore(backup).read_history(), []
    check = ledger_check.LedgerCheck(reasons.append)
    assert asyncio.run(check.check_entries(history)) and not reasons
    step, name = generator.randrange(41), generator.choice(["weights_hash", "chain_hash"])
    history.entries[step] = replace(history.entries[step], **{name: "0" * 64})
    assert not asyncio.run(check.check_entries(history, generator.randint(0, step))) and reasons


def test_a_reader_skips_an_old_manifest_whose_deletion_is_reported_as_412(backup, monkeypatch):
    expected, read_file = BackupStore(backup).read_history(), backup_shards.read_regular_file
    oldest_path, _, *_ = sorted((backup / "manifests").iterdir())

    def read_or_delete(path, *arguments):
        if path == oldest_path:
            path.unlink()
            raise PreconditionError(str(path))
        return read_file(path, *arguments)

    monkeypatch.setattr(backup_shards, "read_regular_file", read_or_delete)
    assert BackupStore(backup).read_history().record == expected.record
