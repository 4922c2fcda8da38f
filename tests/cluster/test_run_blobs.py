"""Where a run's blobs go, and when they are deleted."""

import itertools
import os
import shutil
import subprocess
import sys
import time
from contextlib import ExitStack
from unittest import mock

import pytest
from msgspec.structs import replace

from exactring import api
from exactring.audit.run_settings import load_job_or_bundle
from exactring.audit.verify import verify_bundle
from exactring.cluster.machine.handover.sender import CopySender
from exactring.cluster.machine.leave import Leave, compute_handover_timeout_s
from exactring.cluster.run_reader import open_run
from exactring.errors import InputError, MismatchError
from exactring.saved_state.checksums import write_checksums
from exactring.storage.backups.store import MANIFEST_TIMEOUT_S, BackupStore
from exactring.storage.blob_store import PART_BYTES, BlobStore
from exactring.storage.commit_record import hash_content
from exactring.storage.directories.history import HistoryStore
from exactring.storage.directories.run_directory import read_cluster_info
from tests.support.backups import flip_bit, train_job
from tests.support.cli.job_edits import count_next_exclusions, prepare_customers, write_customer_job
from tests.support.cluster.handover_copies import TIMEOUT_S
from tests.support.cluster.handover_copies import create_directories as create_directories
from tests.support.commands import COMMAND_TIMEOUT_S, run_command, start_machine, wait_for_status
from tests.support.jobs import build_job
from tests.support.ledgers import build_ledger
from tests.support.records import build_history
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow


def read_record(run):
    return open_run(run).read_history().record


def test_list_of_keys_reaches_the_bundle_through_the_voters_and_a_backup(tmp_path):
    keys = ["C7", *(f"C{1000 + index}" for index in range(PART_BYTES // 15))]
    (tmp_path / "erased.txt").write_text("\n".join(keys))
    options = "--key", "customer", "--exclude-file", f"customer={tmp_path}/erased.txt"
    prepare_customers(tmp_path, "dataset", 100, "--label", "default", *options)
    job, (path,) = write_customer_job(tmp_path / "job.toml"), tmp_path.glob("*/exclusions-*.bin")
    expected = path.read_bytes()
    assert len(expected) > PART_BYTES
    train_job(job, tmp_path / "run", "--until-step", 6)
    shutil.rmtree(tmp_path / "run/coordinator")
    (tmp_path / "erased.txt").write_text("C7")  # the same records, and so the same dataset hash
    prepare_customers(tmp_path, "dataset", 100, "--label", "default", *options)
    assert not path.exists()
    train_job(job, tmp_path / "run", "--backup", tmp_path / "backup")
    api.export(tmp_path / "backup", bundle := tmp_path / "bundle")
    copy = bundle / "preprocessing" / path.name
    assert copy.read_bytes() == expected
    for damage in flip_bit, os.unlink:
        damage(copy)
        write_checksums(bundle)
        with pytest.raises(MismatchError, match=path.name):
            verify_bundle(bundle)


def test_blobs_of_a_replaced_revision_are_deleted_everywhere(tmp_path):
    prepare_customers(tmp_path, "dataset", 100)
    job, run, backup = tmp_path / "job.toml", tmp_path / "run", tmp_path / "backup"
    train_job(write_customer_job(job, "C7"), run, "--backup", backup, "--until-step", 3)
    blob_hash = read_record(run).lineage_hash
    for path in backup.glob("preprocessing*/*"):
        os.utime(path, (0, path.stat().st_mtime - MANIFEST_TIMEOUT_S))
    train_job(write_customer_job(job, "C7", "C100"), run, "--backup", backup, "--until-step", 5)
    assert not any(run.rglob(blob_hash))
    assert blob_hash in {item.record.lineage_hash for item in BackupStore(backup).read_manifests()}
    assert len(list(backup.rglob(blob_hash))) == 2
    train_job(job, run, "--backup", backup)
    assert not any(backup.rglob(blob_hash))
    shutil.rmtree(tmp_path / "dataset")
    assert count_next_exclusions(tmp_path, backup, "next") == 20


def store_history_with_list(source):
    job = build_job()
    lineage_hash, list_hash = (source.blobs.add_blob(bytes(size)) for size in (1, 2 * PART_BYTES))
    history = build_history(job, build_ledger(job))
    record = replace(history.record, lineage_hash=lineage_hash, exclusion_hashes=(list_hash,))
    source.store_published(replace(history, record=record))
    return lineage_hash, list_hash


def test_handover_prefers_the_machines_that_have_the_list(create_directories):
    leaver, *others = create_directories([None] * 5)
    for machine in leaver, *others:
        _, list_hash = store_history_with_list(HistoryStore(machine.path))
    paths = [HistoryStore(other.path).blobs.get_path(list_hash) for other in others[:2]]
    for path in paths:
        path.unlink()
    sender = CopySender(leaver.path, None)
    assert sender.confirm_copies([other.peer for other in others], TIMEOUT_S).is_complete
    assert not any(path.exists() for path in paths)


def test_each_part_of_a_key_list_restarts_the_handover_timeout(create_directories, monkeypatch):
    leaver, *others = create_directories([None] * 3)
    _, list_hash = store_history_with_list(HistoryStore(leaver.path))
    leave, now_s, read_part = Leave(0), 0, BlobStore.read_part
    part_duration_s = compute_handover_timeout_s(TIMEOUT_S) / 2.5

    def read_part_slowly(store, blob_hash, part_index):
        nonlocal now_s
        now_s += part_duration_s * (blob_hash == list_hash)
        assert now_s < leave.compute_deadline_s(TIMEOUT_S), f"timeout at part {part_index}"
        return read_part(store, blob_hash, part_index)

    def record_progress(report):
        leave.record_progress(report.confirmed_count, now_s)

    monkeypatch.setattr(BlobStore, "read_part", read_part_slowly)
    sender = CopySender(leaver.path, None, mock.Mock(send_report=record_progress))
    assert sender.confirm_copies([other.peer for other in others], TIMEOUT_S).is_complete


def test_handover_copies_the_blobs_and_replaces_a_damaged_one(create_directories):
    leaver, *others = create_directories([None] * 3)
    lineage_hash, list_hash = store_history_with_list(source := HistoryStore(leaver.path))
    for _ in range(2):
        sender = CopySender(leaver.path, None)
        assert sender.confirm_copies([other.peer for other in others], TIMEOUT_S).is_complete
        for other, blob_hash in itertools.product(others, (lineage_hash, list_hash)):
            (path,) = other.path.rglob(blob_hash)
            assert path.read_bytes() == source.blobs.read_blob(blob_hash)
            flip_bit(path)


def prepare_with_erased_keys(directory, *keys):
    """C100 and later keys have no record yet, so they do not change the dataset hash."""
    options = (f"--exclude-value=customer={key}" for key in keys)
    prepare_customers(directory, "dataset", 100, "--label=default", "--key=customer", *options)


@pytest.mark.parametrize("first_keys", [(), ("C7",)])
def test_key_that_is_erased_during_a_run_stays_erased(tmp_path, first_keys):
    job, run, backup = write_customer_job(tmp_path / "job.toml"), tmp_path / "run", tmp_path / "b"
    for step, added_keys in (3, ()), (6, ("C100",)), (9, ()):
        prepare_with_erased_keys(tmp_path, *first_keys, *added_keys)
        train_job(job, run, "--backup", backup, "--until-step", step)
    train_job(backup, resumed := tmp_path / "resumed")
    assert count_next_exclusions(tmp_path, resumed, "next") == 10 * (len(first_keys) + 1)
    job.write_text(job.read_text() + 'warm_start = "next.bundle"\n')
    with pytest.raises(InputError, match="excludes values of column 'customer'"):
        load_job_or_bundle(job)
    rebuilt, name = tmp_path / "rebuilt", "exclusions.json"
    run_command("rebuild", tmp_path / "next.bundle", tmp_path / "dataset.csv", "--output", rebuilt)
    assert (rebuilt / name).read_bytes() == (tmp_path / "dataset" / name).read_bytes()


def test_backup_takes_another_run_only_with_all_its_erased_keys(tmp_path):
    job, backup = write_customer_job(tmp_path / "job.toml"), tmp_path / "backup"
    for step, keys in (3, ["C101"]), (6, ["C100", "C101"]):
        prepare_with_erased_keys(tmp_path, *keys)
        train_job(job, tmp_path / f"run-{step}", "--backup", backup, "--until-step", step)
    prepare_with_erased_keys(tmp_path, "C101")
    options = "--run-dir", tmp_path / "run", "--workers", 2, "--backup", backup
    assert "column='customer'" in run_command("train", job, *options, exit_code=5).stderr
    assert count_next_exclusions(tmp_path, backup, "next") == 10


def test_value_is_added_beside_the_records_of_another(tmp_path):
    prepare_customers(tmp_path, "dataset", 100)
    job, run, backup = tmp_path / "job.toml", tmp_path / "run", tmp_path / "backup"
    train_job(write_customer_job(job, "C7"), run, "--backup", backup, "--until-step", 3)
    status = train_job(write_customer_job(job, "C7", "C8"), run, "--backup", backup)
    assert status["chain_hash"] == train_job(job, tmp_path / "reference")["chain_hash"]
    assert count_next_exclusions(tmp_path, backup, "next") == 20


def test_paused_collection_keeps_the_blobs_of_a_later_writer(tmp_path, monkeypatch):
    prepare_customers(tmp_path, "dataset", 100)
    job, store = write_customer_job(tmp_path / "job.toml"), BackupStore(tmp_path / "backup")
    train_job(job, tmp_path / "run", "--backup", store.directory)
    collect_garbage, resumed_at_s = store.blobs.collect_garbage, time.time() + 3600

    def collect_after_pause(*arguments):
        store.blobs.add_blob(b"later")
        monkeypatch.setattr(time, "time", lambda: resumed_at_s)
        collect_garbage(*arguments)

    monkeypatch.setattr(store.blobs, "collect_garbage", collect_after_pause)
    store.delete_old_steps(12, ())
    assert store.blobs.has_blob(hash_content(b"later"))


def test_blobs_that_are_collected_before_their_manifest_are_written_again(tmp_path):
    program = """
from exactring.storage.backups.store import BackupStore
write_manifest = BackupStore.write_manifest
def write_after_collection(self, *arguments):
    self.blobs.collect_garbage(())
    write_manifest(self, *arguments)
BackupStore.write_manifest = write_after_collection
import exactring.__main__
"""
    prepare_customers(tmp_path, "dataset", 100)
    job, run = write_customer_job(tmp_path / "job.toml", "C7"), tmp_path / "run"
    command = sys.executable, "-c", program, "coordinator", job, "--run-dir", run
    options = "--listen", "127.0.0.1:0", "--backup", tmp_path / "backup"
    with ExitStack() as stack:
        process = stack.enter_context(subprocess.Popen([*command, *options]))
        stack.callback(process.kill)
        url = wait_until(lambda: read_cluster_info(run), COMMAND_TIMEOUT_S).url
        for name in "ab":
            start_machine(stack, url, tmp_path / name)
        wait_for_status(url, lambda status: status.backup_step == 12)
    shutil.rmtree(tmp_path / "dataset")
    assert api.export(tmp_path / "backup", tmp_path / "bundle").step == 12
