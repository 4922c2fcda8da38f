"""What a leader deletes of the interrupted backups of its predecessors, before it has room."""

import errno
import os
import shutil
import time
from contextlib import ExitStack

import pytest

from exactring.cluster.run_reader import open_run
from exactring.errors import ExactringError
from exactring.object_store import parse_path
from exactring.storage.backups.shards import ShardStore, list_files, read_file, write_file
from exactring.storage.backups.store import MANIFEST_TIMEOUT_S, BackupStore
from exactring.storage.backups.upload_owner import UploadOwner
from tests.support.backups import flip_bit, train_job, write_revision
from tests.support.s3_server import BUCKET, S3Server, requires_s3

pytestmark = pytest.mark.slow


@pytest.fixture
def train_until(tmp_path, monkeypatch):
    """Return a function that trains with a backup, which has no room at the given failpoint."""
    job = write_revision(tmp_path / "job.toml")
    monkeypatch.setenv("EXACTRING_FAILPOINTS", str(tmp_path))

    def train_steps(step, failpoint=None, run_name="run"):
        if failpoint:
            (tmp_path / failpoint).write_text("error")
        options = "--backup", tmp_path / "backup", "--failure-timeout", 1, "--until-step", step
        train_job(job, tmp_path / run_name, *options, exit_code=5 if failpoint else 0)
        if failpoint:
            (tmp_path / failpoint).unlink()

    train_steps(5)
    return train_steps


def list_shards(directory, step):
    return list(directory.glob(f"backup/checkpoints/step-{step:09d}/*.shard"))


@pytest.mark.parametrize("run_name", ["run", "other"])
def test_the_upload_of_an_exited_coordinator_is_deleted(train_until, tmp_path, run_name):
    train_until(10, "backup.before_manifest")
    assert list_shards(tmp_path, 10)
    train_job(tmp_path / "job.toml", tmp_path / run_name, "--until-step", 15)
    train_until(20, "backup.write_shard", run_name)
    assert open_run(tmp_path / "backup").read_status().backup_step == 5
    assert not list_shards(tmp_path, 10)


@pytest.mark.parametrize("is_newest_damaged", [False, True])
def test_an_interrupted_cleanup_is_completed(train_until, tmp_path, is_newest_damaged):
    earlier = shutil.copytree(tmp_path / "backup", tmp_path / "earlier")
    train_until(10)
    train_until(15)
    shutil.copytree(earlier, tmp_path / "backup", dirs_exist_ok=True)
    for path in list_shards(tmp_path, 15) if is_newest_damaged else ():
        flip_bit(path)
    train_job(tmp_path / "job.toml", tmp_path / "run", "--until-step", 18)
    train_until(20, "backup.write_shard")
    assert bool(list_shards(tmp_path, 5)) == is_newest_damaged
    assert list_shards(tmp_path, 10) and list_shards(tmp_path, 15)


def test_a_damaged_step_does_not_displace_an_intact_one(train_until, tmp_path):
    earlier = shutil.copytree(tmp_path / "backup", tmp_path / "earlier")
    train_until(10)
    train_until(15)
    shutil.copytree(earlier, backup := tmp_path / "backup", dirs_exist_ok=True)
    flip_bit(list_shards(tmp_path, 10)[0])
    for _ in range(2):
        BackupStore(backup).delete_old_steps(15, ())
        assert [bool(list_shards(tmp_path, step)) for step in (5, 10, 15)] == [True, False, True]
    flip_bit(list_shards(tmp_path, 15)[0])
    assert BackupStore(backup).read_history().record.step == 5


def test_a_failed_read_deletes_no_recent_step(train_until, tmp_path, monkeypatch):
    earlier = shutil.copytree(tmp_path / "backup", tmp_path / "earlier")
    train_until(10)
    train_until(15)
    shutil.copytree(earlier, backup := tmp_path / "backup", dirs_exist_ok=True)
    has_intact_chunks = ShardStore.has_intact_chunks

    def fail_for_step_10(store, checkpoint):
        if checkpoint.step == 10:
            raise OSError(errno.EIO, "Input/output error")
        return has_intact_chunks(store, checkpoint)

    monkeypatch.setattr(ShardStore, "has_intact_chunks", fail_for_step_10)
    BackupStore(backup).delete_old_steps(15, ())
    assert [bool(list_shards(tmp_path, step)) for step in (5, 10, 15)] == [False, True, True]


def test_a_failed_upload_keeps_the_same_step_of_an_earlier_leader(train_until, tmp_path):
    train_until(10)
    manifests = {path: path.read_bytes() for path in tmp_path.glob("backup/manifests/step-*10-*")}
    for path in manifests:
        path.unlink()
    train_until(20, "backup.write_shard")  # its first upload is of step 10
    for path, content in manifests.items():  # the earlier leader's delayed request
        path.write_bytes(content)
    assert open_run(tmp_path / "backup").read_status().backup_step == 10


@pytest.fixture
def write_delayed_manifest(train_until, tmp_path):
    """Leave step 10 without its manifest, and return a function that writes it."""
    train_until(10)
    path, copy_path = sorted(tmp_path.glob("backup/manifests/step-*10-*"))
    content = path.read_bytes()
    path.unlink()
    copy_path.unlink()
    return lambda: path.write_bytes(content)


def expire_ledger(directory):
    [path] = directory.glob("backup/ledgers/step-*010-*")
    os.utime(path, (0, time.time() - MANIFEST_TIMEOUT_S - 1))


def test_an_upload_with_an_old_ledger_is_deleted(train_until, write_delayed_manifest, tmp_path):
    expire_ledger(tmp_path)
    train_job(tmp_path / "job.toml", tmp_path / "run", "--until-step", 20)
    train_until(20, "backup.write_shard")
    assert not list(tmp_path.glob("backup/*/step-000000010*"))
    write_delayed_manifest()
    assert open_run(tmp_path / "backup").read_status().backup_step == 5
    train_until(20)
    assert list_shards(tmp_path, 5) and list_shards(tmp_path, 20)


def test_a_manifest_that_precedes_the_cancellation_keeps_its_upload(
    write_delayed_manifest, tmp_path
):
    expire_ledger(tmp_path)
    store = BackupStore(tmp_path / "backup")
    cancel_uploads = store.checkpoints.cancel_uploads
    store.checkpoints.cancel_uploads = lambda step: (write_delayed_manifest(), cancel_uploads(step))
    store.delete_abandoned_uploads(20, (), (), UploadOwner(tmp_path))
    assert store.read_history().record.step == 10


def test_a_cancelled_upload_gets_no_manifest_and_is_repeated(train_until, tmp_path):
    train_until(10)
    store, cancelled_shards = BackupStore(tmp_path / "backup"), list_shards(tmp_path, 10)
    history = store.read_history()
    for path in tmp_path.glob("backup/manifests/step-*10-*"):
        path.unlink()
    store.checkpoints.cancel_uploads(10)
    with pytest.raises(ExactringError, match="cancelled"):
        store.write_manifest(history, history.record.archives)
    assert store.read_history().record.step == 5
    train_until(10)
    for path in cancelled_shards:
        path.unlink()
    assert store.read_history().record.step == 10


USER_FILE_NAMES = (
    "checkpoints/step-000000005/notes.txt",
    "checkpoints/step-000000005/plots/loss.png",
    "checkpoints/step-000000005-copy/0-0.shard",
    "checkpoints/step-000000005.tar",
    "checkpoints/step-000000007/notes.txt",
    "checkpoints/step-000000015/plots/loss.png",
    "ledgers/step-000000005.csv",
    "ledgers/step-000000007-notes.jsonl",
    "manifests/step-000000005-000001.json.bak",
)


@pytest.mark.parametrize("is_s3", [False, pytest.param(True, marks=requires_s3)])
def test_a_cleanup_deletes_only_the_files_of_the_backup(tmp_path, monkeypatch, is_s3):
    job, backup = write_revision(tmp_path / "job.toml"), tmp_path / "backup"
    with ExitStack() as stack:
        if is_s3:
            stack.enter_context(S3Server(tmp_path / "s3")).configure_clients(monkeypatch)
            backup = parse_path(f"s3://{BUCKET}/backup")
        for step in (5, 10, 15):
            status = train_job(job, tmp_path / "run", "--backup", backup, "--until-step", step)
            assert (status["backup_step"], status["backup_error"]) == (step, None)
            for name in USER_FILE_NAMES if step == 5 else ():
                write_file(backup / name, b"kept")
        assert [name for name in USER_FILE_NAMES if read_file(backup / name) != b"kept"] == []
        assert set(list_files(backup / "checkpoints/step-000000005", "*")) == {"notes.txt", "plots"}
        assert BackupStore(backup).read_history().record.step == 15


def test_a_step_with_only_foreign_files_is_not_a_retained_step(train_until, tmp_path):
    train_until(10)
    shutil.rmtree(tmp_path / "backup/checkpoints/step-000000010")
    write_file(tmp_path / "backup/checkpoints/step-000000010/notes.txt", b"kept")
    train_job(tmp_path / "job.toml", tmp_path / "run", "--until-step", 15)
    train_until(15)
    assert list_shards(tmp_path, 5) and list_shards(tmp_path, 15)


@pytest.mark.parametrize(
    ("run_name", "is_partial", "is_deleted"),
    [("run", False, True), ("run", True, True), ("other", True, True), ("other", False, False)],
)
def test_an_interrupted_upload_of_the_last_step_is_deleted(
    train_until, tmp_path, run_name, is_partial, is_deleted
):
    """A complete upload of another directory may still get its index."""
    train_job(tmp_path / "job.toml", tmp_path / "run", "--until-step", 10)
    train_job(tmp_path / "job.toml", tmp_path / "other", "--until-step", 10)
    train_until(10, "backup.before_manifest")
    next(tmp_path.glob("backup/checkpoints/step-000000010/*.index")).unlink()
    shards = list_shards(tmp_path, 10)
    if is_partial:
        shards[0] = shards[0].rename(shards[0].with_name(f".{shards[0].name}.0123abcd.tmp"))
    train_until(10, run_name=run_name)
    assert {path.exists() for path in shards} == {not is_deleted}
    assert open_run(tmp_path / "backup").read_status().backup_step == 10


def test_an_upload_that_completes_before_its_cancellation_is_kept(tmp_path):
    store = ShardStore(tmp_path)
    paths = [store.get_step_directory(5) / f"ab-{index}.shard" for index in range(2)]
    write_file(paths[0], b"1234")
    store.delete_unindexed_uploads(5, 8, lambda _: bool(write_file(paths[1], b"5678")))
    assert all(path.exists() for path in paths)
