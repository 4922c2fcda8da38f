"""Backups outside the cluster: their files, their upload, and resuming from them."""

import asyncio
import random
import shutil
from contextlib import ExitStack

import pyarrow as pa
import pytest

from exactring import api
from exactring.cluster.coordinator import checkpoint_upload
from exactring.cluster.protocol import ChunksUploaded, UploadChunks
from exactring.cluster.run_reader import open_run
from exactring.cluster.status import ChunkHolder
from exactring.errors import ExactringError, InputError, MismatchError
from exactring.object_store import parse_path
from exactring.storage.backups.shards import list_files
from exactring.storage.backups.store import BackupStore
from exactring.storage.commit_record import Shard
from tests.support.commands import (
    ENDLESS_STEP_COUNT,
    list_events,
    run_command,
    run_json_command,
    start_coordinator,
    start_machine,
    wait_for_progress,
    wait_for_status,
    write_job_file,
)
from tests.support.s3_server import BUCKET, S3Server, requires_s3
from tests.support.tables import build_loan_columns


def train(job, run_directory, *options):
    return run_json_command("train", job, "--run-dir", run_directory, "--threads", 1, *options)


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    """Has a backup of steps 20 and 30, with archives every 8 steps, and a clean run."""
    directory = tmp_path_factory.mktemp("backups")
    api.prepare(pa.table(build_loan_columns(300)), directory / "dataset", label="default")
    job = directory / "job.toml"
    job.write_text(
        'steps = 40\nglobal_batch_size = 32\ndata.path = "dataset"\nmodel.hidden_sizes = [8]'
    )
    options = "--backup", directory / "backup", "--archive-interval", 8
    for step in (10, 20, 30):
        status = train(job, directory / "run", "--until-step", step, *options)
        assert (status["backup_step"], status["backup_error"]) == (step, None)
    train(job, directory / "run")
    return directory


@pytest.fixture
def backup(directory, tmp_path):
    return shutil.copytree(directory / "backup", tmp_path / "backup")


def test_a_backup_keeps_two_steps_and_the_archives(backup):
    steps = [int(name[5:]) for name in list_files(backup / "checkpoints")]
    assert steps == [8, 16, 20, 24, 30]
    assert [int(name[5:14]) for name in list_files(backup / "manifests")] == [20, 20, 30, 30]
    assert len(list_files(backup / "ledgers")) == 2


def test_a_new_run_resumes_from_a_backup_with_the_same_ledger(directory, backup, tmp_path):
    status = train(backup, tmp_path / "run", "--workers", 3, "--backup", backup)
    expected = open_run(directory / "run").read_status()
    assert status["chain_hash"] == expected.chain_hash and status["run_id"] != expected.run_id
    assert list_events(tmp_path / "run/coordinator", "saved")[0]["step"] == 30
    for index, run in enumerate((backup, tmp_path / "run")):
        assert api.export(run, tmp_path / str(index)).checkpoint_steps == [8, 16, 24, 30, 40]
    assert run_json_command("status", backup)["chain_hash"] == expected.chain_hash


def test_damaged_preprocessing_files_are_replaced_from_the_dataset(backup, tmp_path):
    for path in backup.glob("preprocessing/" + "?" * 64):
        path.write_bytes(b"damaged")
    assert train(backup, tmp_path / "run", "--backup", backup)["backup_step"] == 40
    assert api.export(backup, tmp_path / "bundle").step == 40


def test_an_outdated_run_directory_gets_the_archives_of_its_backup(directory, backup, tmp_path):
    train(directory / "job.toml", tmp_path / "run", "--until-step", 5)
    train(backup, tmp_path / "run")
    assert api.export(tmp_path / "run", tmp_path / "bundle").checkpoint_steps == [8, 16, 24, 30, 40]


def test_a_run_that_resumes_a_bundle_keeps_its_archives(backup, tmp_path):
    api.export(backup, tmp_path / "first")
    train(tmp_path / "first", tmp_path / "run")
    assert api.export(tmp_path / "run", tmp_path / "last").checkpoint_steps == [8, 16, 24, 30, 40]


@pytest.mark.parametrize(
    "pattern", ["manifests/*30-*", "ledgers/*30-*", "checkpoints/*30/*.index", "*/*30/*.shard"]
)
@pytest.mark.parametrize("is_deleted", [False, True])
def test_an_incomplete_backup_gives_way_to_the_previous_one(backup, pattern, is_deleted):
    for path in list(backup.glob(pattern))[: 2 if pattern.startswith("manifests") else 1]:
        path.unlink() if is_deleted else path.write_bytes(path.read_bytes()[:-9])
    assert BackupStore(backup).read_history().record.step == 20
    shutil.rmtree(backup / "ledgers")
    with pytest.raises(MismatchError, match="is damaged"):
        BackupStore(backup).read_history()


def alter_shard(backup, step):
    path = next(backup.glob(f"checkpoints/*{step}/*.shard"))
    path.write_bytes(bytes([path.read_bytes()[0] ^ 1]) + path.read_bytes()[1:])


def test_an_altered_shard_gives_way_to_the_previous_backup(directory, backup, tmp_path):
    alter_shard(backup, 30)
    train(backup, tmp_path / "run", "--until-step", 25, "--backup", backup)
    assert list_events(tmp_path / "run/coordinator", "saved")[0]["step"] == 20
    status = train(backup, tmp_path / "run", "--backup", backup)
    assert status["chain_hash"] == open_run(directory / "run").read_status().chain_hash
    assert api.export(backup, tmp_path / "bundle").chain_hash == status["chain_hash"]


def test_altered_shards_are_not_trained_on(backup, tmp_path):
    for step in (20, 30):
        alter_shard(backup, step)
    options = "--run-dir", tmp_path / "run"
    result = run_command("train", backup, *options, exit_code=MismatchError.exit_code)
    assert "step 20 has a damaged shard" in result.stderr and "is damaged" in result.stderr
    assert "is damaged" in run_command("status", backup, exit_code=MismatchError.exit_code).stderr


def test_a_late_writer_does_not_replace_a_newer_backup(backup, tmp_path):
    old = shutil.copytree(backup, tmp_path / "old")
    for path in old.glob("manifests/*30-*"):
        path.unlink()
    store, history = BackupStore(backup), BackupStore(old).read_history()
    store.write_manifest(history, ())
    store.delete_old_steps(history.record.step, ())
    assert store.read_history().record.step == 30


def test_a_path_with_other_content_is_refused(directory, backup, tmp_path):
    other_job = write_job_file(tmp_path / "job.toml")
    for path, message in ((backup, "of another job"), (directory, "neither empty nor a backup")):
        options = "--run-dir", tmp_path / "run", "--backup", path
        assert message in run_command("train", other_job, *options, exit_code=2).stderr
    options = "--run-dir", tmp_path / "coordinator", "--listen", "127.0.0.1:0"
    assert "pass --resume" in run_command("coordinator", backup, *options, exit_code=2).stderr
    shutil.rmtree(backup / "manifests")
    with pytest.raises(InputError, match="no complete backup yet"):
        BackupStore(backup).read_history()


@pytest.mark.parametrize("seed", range(30))
def test_every_chunk_is_uploaded_while_one_of_its_holders_works(monkeypatch, seed):
    monkeypatch.setattr(checkpoint_upload, "SHARD_TIMEOUT_S", 0.02)
    generator, chunk_count = random.Random(seed), 12
    behaviors = generator.choices(["works", "fails", "hangs", "disconnects"], [5, 1, 1, 1], k=6)
    placement = [generator.sample(range(6), 3) for _ in range(chunk_count)]
    holders = {
        index: ChunkHolder(f"m{index}", "", "", 0, [c for c in range(12) if index in placement[c]])
        for index in range(6)
    }

    def answer_request(index, request):
        if behaviors[index] == "disconnects":
            upload.record_failure(index, "it disconnected")
        elif behaviors[index] != "hangs" and isinstance(request, UploadChunks) and request.chunks:
            shard = Shard(f"{index}-{request.chunks[0][0]}", [(c, 1) for c, _ in request.chunks])
            shard = shard if behaviors[index] == "works" else None
            upload.receive_reply(index, ChunksUploaded(request.upload_id, shard, "no access"))

    def send(index, request):
        asyncio.get_running_loop().call_soon(answer_request, index, request)

    upload = checkpoint_upload.CheckpointUpload("", 1, bytes(32 * chunk_count), holders, (), send)
    if all(any(behaviors[index] == "works" for index in group) for group in placement):
        asyncio.run(upload.upload_chunks())
        uploaded = {chunk for shard in upload.shards.values() for chunk, _ in shard.chunks}
        assert uploaded == set(range(chunk_count))
    else:
        with pytest.raises(ExactringError, match="cannot be uploaded"):
            asyncio.run(upload.upload_chunks())


@requires_s3
@pytest.mark.slow
def test_a_destroyed_cluster_resumes_from_an_unreliable_store(tmp_path, monkeypatch):
    job, url = write_job_file(tmp_path / "job.toml", ENDLESS_STEP_COUNT), f"s3://{BUCKET}/team/b"
    options = "--backup", url, "--backup-interval", 1
    with S3Server(tmp_path / "s3") as server:
        server.configure_clients(monkeypatch).allowed_prefix = "team/"
        with ExitStack() as stack:
            _, run = start_coordinator(stack, job, tmp_path / "old", "--min-workers", 4, *options)
            for index in range(3):
                start_machine(stack, run, tmp_path / f"old-{index}")
            with monkeypatch.context() as patch:  # the others upload this machine's chunks
                patch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
                start_machine(stack, run, tmp_path / "old-3")
            wait_for_status(run, lambda status: status.backup_step)
            for part in (".shard", ".index", "ledgers/", "manifests/"):
                server.inject_fault = lambda request, part=part: (
                    (400, f"Refused{len(part)}{part[1]}")
                    if request.kind == "PUT" and part in request.key
                    else None
                )
                code = f"Refused{len(part)}{part[1]}"
                status = wait_for_status(run, lambda s, c=code: c in (s.backup_error or ""))
                assert wait_for_progress(run).backup_step == status.backup_step
                history = BackupStore(parse_path(url)).read_history()
                assert history.record.step == status.backup_step
            server.inject_fault = lambda request: None
            old = wait_for_status(run, lambda later: later.backup_step > status.backup_step)
            assert not list_events(tmp_path / "old", "quarantined")
        with ExitStack() as stack:
            _, run = start_coordinator(stack, url, tmp_path / "new", "--resume", *options)
            for index in range(2):
                start_machine(stack, run, tmp_path / f"new-{index}")
            wait_for_progress(run)
            new = run_json_command("stop", run)
            wait_for_status(run, lambda status: status.backup_step == new["saved_step"])
        assert list_events(tmp_path / "new", "saved")[0]["step"] >= old.backup_step
        assert new["run_id"] != old.run_id
        clean = train(job, tmp_path / "clean", "--until-step", new["saved_step"])
        assert clean["chain_hash"] == new["chain_hash"]
        assert api.export(url, tmp_path / "bundle").chain_hash == new["chain_hash"]


@pytest.mark.slow
def test_an_upload_outlasts_the_saves_that_replace_its_step(tmp_path, monkeypatch):
    monkeypatch.setenv("EXACTRING_FAILPOINTS", str(tmp_path))
    job = write_job_file(tmp_path / "job.toml", ENDLESS_STEP_COUNT)
    (tmp_path / "backup.write_shard").write_text("block")
    with ExitStack() as stack:
        options = "--backup", tmp_path / "backup", "--min-workers", 2
        _, run = start_coordinator(stack, job, tmp_path / "coordinator", *options)
        machines = [start_machine(stack, run, tmp_path / f"machine-{i}") for i in range(3)]
        wait_for_status(run, lambda status: status.worker_count == 3 and status.saved_step)
        for _ in range(2):
            wait_for_progress(run)
        machines[0].kill()
        status = wait_for_progress(run)
        (tmp_path / "backup.write_shard").unlink()
        assert wait_for_status(run, lambda s: s.backup_step is not None).backup_step < (
            status.saved_step
        )
    assert not list_events(tmp_path / "coordinator", "backup_failed")
