"""The checker notices a damaged or incomplete backup, and an export that lacks an archive."""

import shutil

import pytest

from exactring.cluster.run_reader import open_run
from tests.faults.backup_audit import check_backup_audits, check_exported_archives, inspect_backup
from tests.faults.disks import inspect_disk
from tests.faults.validate import Reference
from tests.support.backups import flip_bit, train_job
from tests.support.commands import write_job_file


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("backup-audit")
    options = "--backup", directory / "backup", "--archive-interval", 5
    train_job(write_job_file(directory / "job.toml"), directory / "run", *options)
    return directory


def build_disk_audit(directory):
    return {"kind": "audit", "disks": [inspect_disk("a", directory / "run/machines/machine-0")]}


@pytest.mark.parametrize("pattern", [None, "*/*05/*.shard", "*/*12/*.index", "ledgers/*12-*"])
def test_only_an_intact_backup_passes(directory, tmp_path, pattern):
    backup = shutil.copytree(directory / "backup", tmp_path / "backup")
    if pattern:
        flip_bit(next(backup.glob(pattern)), 40)
    audit = {"kind": "backup_audit", "start_s": 0} | inspect_backup(backup)
    reference = Reference(open_run(directory / "run").read_ledger())
    violations = list(check_backup_audits([build_disk_audit(directory), audit], reference))
    assert len(violations) == (pattern is not None)


@pytest.mark.parametrize(("steps", "expected_count"), [([5, 10, 12], 0), ([5], 0), ([5, 12], 1)])
def test_an_export_needs_its_earlier_archives(directory, steps, expected_count):
    response = {"checkpoints": [{"step": step} for step in steps]}
    events = [
        build_disk_audit(directory),
        {"kind": "read", "request": "export", "response": response},
    ]
    assert len(list(check_exported_archives(events))) == expected_count
