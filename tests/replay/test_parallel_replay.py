"""Intervals side by side, with real processes on one host and under a coordinator."""

import json
import os
import shutil
import signal
from contextlib import ExitStack
from pathlib import Path

import msgspec
import psutil
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from msgspec.structs import replace

from exactring import api
from exactring.audit.replay import replay_bundle
from exactring.audit.report.page import write_report
from exactring.cluster.network.certificates import create_credentials
from exactring.errors import InputError, MismatchError
from exactring.kernels.threads import ThreadPool
from exactring.replay import parallel_intervals
from exactring.replay.intervals.client import IntervalClient
from exactring.replay.intervals.loading import TrainerLoader
from exactring.replay.intervals.messages import MachineReport
from exactring.saved_state.bundle import Bundle
from exactring.storage.commit_record import MachineId
from exactring.storage.directories.run_directory import INTERVALS_FILE
from tests.support.bundles import forge_checkpoint, forge_ledger, train_and_export
from tests.support.commands import (
    list_events,
    list_pids,
    run_command,
    run_json_command,
    start_command,
    start_coordinator,
    start_machine,
    wait_for_status,
    write_job_file,
)
from tests.support.s3_server import BUCKET, S3Server, requires_s3
from tests.support.waiting import wait_until

STEP_COUNT, INTERVAL_STEP_COUNT = 120, 40


@pytest.fixture(scope="module")
def long_bundle(tmp_path_factory):
    directory = tmp_path_factory.mktemp("intervals")
    job_path = write_job_file(directory / "job.toml", steps=STEP_COUNT)
    return train_and_export(job_path, directory, archive_interval=INTERVAL_STEP_COUNT).bundle


@pytest.fixture
def failpoint_directory(tmp_path, monkeypatch):
    (directory := tmp_path / "failpoints").mkdir()
    monkeypatch.setenv("EXACTRING_FAILPOINTS", str(directory))
    return directory


def has_snapshot(run_directory):
    progress = msgspec.msgpack.decode((run_directory / INTERVALS_FILE).read_bytes())
    return any(interval["snapshots"] for interval in progress["intervals"])


@pytest.mark.parametrize("count", [1, 2, 3])
def test_every_count_of_intervals_gives_the_same_result_and_files(bundle, tmp_path, count):
    replay = tmp_path / "replay"
    result = api.replay(bundle, replay, parallel_intervals=count, threads=2)
    summary = Bundle(bundle).summary
    assert (result.verdict, result.checked_step_count) == ("complete", 12)
    assert (result.chain_hash, result.state) == (summary.chain_hash, "finished")
    assert result.matched_checkpoints[-1] == summary.checkpoints[-1]
    matched = list_events(replay / "coordinator", "interval_matched")
    assert sorted(event["stop_step"] for event in matched) == ([4, 8, 12] if count > 1 else [])
    assert run_command("ledger", replay).stdout == (bundle / "ledger.jsonl").read_text()
    api.export(replay, tmp_path / "again")
    model_files = (path / "model.safetensors" for path in (bundle, tmp_path / "again"))
    assert len({path.read_bytes() for path in model_files}) == 1


def test_the_lowest_mismatch_and_the_matching_prefix_are_reported(bundle, tmp_path):
    forge_ledger(bundle, 9, samples_hash="0" * 64)
    forge_checkpoint(bundle, 8, -1)
    for _ in range(2):
        result = replay_bundle(bundle, tmp_path / "replay", parallel_interval_count=3)
        assert (result.verdict, result.first_differing_step) == ("mismatch", 8)
        assert "moments" in result.message
        assert 4 <= result.saved_step < 8
    failures = list_events(tmp_path / "replay" / "coordinator", "check_failed")
    assert sum(event["stop_step"] == 8 for event in failures) == 2
    with pytest.raises(MismatchError, match="differs"):
        write_report(bundle, tmp_path / "page.html", replay_directories=[tmp_path / "replay"])
    assert "A replay differs" in (tmp_path / "page.html").read_text()


def test_other_initial_weights_are_a_mismatch_at_step_0(bundle, tmp_path):
    forge_ledger(bundle, 0, weights_hash="0" * 64)
    result = replay_bundle(bundle, tmp_path / "replay", parallel_interval_count=2)
    assert (result.verdict, result.first_differing_step, result.saved_step) == ("mismatch", 0, None)


def test_a_replay_continues_in_the_mode_in_which_it_began(bundle, tmp_path):
    replay_bundle(bundle, tmp_path / "ring", until_step=5, parallel_interval_count=1)
    with pytest.raises(InputError, match="holds a replay from start to end"):
        replay_bundle(bundle, tmp_path / "ring", parallel_interval_count=2)
    assert replay_bundle(bundle, tmp_path / "ring").complete

    replay = tmp_path / "intervals"
    assert replay_bundle(bundle, replay, until_step=6, parallel_interval_count=2).saved_step == 6
    assert replay_bundle(bundle, replay, parallel_interval_count=1).complete
    events = list_events(replay / "coordinator", "interval_assigned")
    assert [event["from_step"] for event in events] == [0, 4, 6, 8]


def test_a_damaged_snapshot_restarts_only_its_interval(bundle, tmp_path):
    replay = tmp_path / "replay"
    replay_bundle(bundle, replay, until_step=6, parallel_interval_count=2)
    [path] = replay.glob("machines/*/checkpoints/step-*6/*.chunks")
    path.write_bytes(b"\xff" * 8 + path.read_bytes()[8:])
    assert replay_bundle(bundle, replay).complete
    assert "is damaged" in (replay / "log.jsonl").read_text()


def test_the_count_of_intervals_follows_the_memory(bundle, tmp_path, monkeypatch):
    interval_bytes = parallel_intervals.estimate_interval_bytes(Bundle(bundle).job)
    monkeypatch.setattr(parallel_intervals, "count_available_cores", lambda: 8)
    monkeypatch.setattr(
        parallel_intervals, "read_available_memory_bytes", lambda: 2 * interval_bytes
    )
    with pytest.raises(InputError, match="has room for 2 intervals"):
        replay_bundle(bundle, tmp_path / "replay", parallel_interval_count=3)
    with pytest.raises(InputError, match="parallel_intervals = 0"):
        replay_bundle(bundle, tmp_path / "replay", parallel_interval_count=0)
    reasons = []
    api.replay(bundle, tmp_path / "replay", on_status=lambda status: reasons.append(status.reason))
    assert len(list_events(tmp_path / "replay" / "coordinator", "interval_matched")) == 3
    assert "3 of 3 open intervals" not in reasons


def test_damaged_records_are_bad_input_and_not_a_mismatch(bundle, dataset, tmp_path):
    copy = shutil.copytree(dataset, tmp_path / "dataset")
    for path in copy.rglob("records*"):
        path.write_bytes(bytes(path.stat().st_size))
    with pytest.raises(InputError, match="records"):
        replay_bundle(bundle, tmp_path / "replay", dataset=copy, parallel_interval_count=3)


@pytest.mark.slow
def test_one_host_survives_kills_and_resumes_after_a_stop(
    long_bundle, tmp_path, failpoint_directory
):
    replay, failpoint = tmp_path / "replay", failpoint_directory / "step.before_commit"
    arguments = "replay", long_bundle, "--run-dir", replay, "--parallel-intervals", 3, "--json"
    failpoint.write_text("block 10")
    with start_command(*arguments) as process:
        for role in ("worker", "coordinator"):
            wait_for_status(replay, lambda status: status.reason == "3 of 3 open intervals")
            [pid] = list_pids(replay, role)
            os.kill(pid, signal.SIGKILL)
            wait_until(lambda role=role, pid=pid: list_pids(replay, role) not in ([], [pid]))
        wait_for_status(replay, lambda status: status.samples_per_second > 0)
        process.send_signal(signal.SIGTERM)
        wait_for_status(replay, lambda status: status.reason == "writing the last snapshots")
        failpoint.unlink()
        assert json.loads(process.stdout.read())["verdict"] == "interrupted"
    assert json.loads(run_command(*arguments).stdout)["verdict"] == "complete"
    events = list_events(replay / "coordinator", "interval_assigned")
    assert any(event["from_step"] > event["start_step"] for event in events[-3:])
    verdict = write_report(long_bundle, tmp_path / "page.html", replay_directories=[replay])
    assert f"all {STEP_COUNT} steps" in verdict


@pytest.mark.slow
def test_a_cluster_reassigns_intervals_and_signs_its_result(
    long_bundle, tmp_path, failpoint_directory
):
    """One machine's runner is killed, one machine is lost, and the coordinator restarts."""
    create_credentials(credentials := tmp_path / "credentials")
    (private_key := tmp_path / "auditor.key").write_bytes(
        Ed25519PrivateKey.generate().private_bytes(
            Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()
        )
    )
    replay, shared = tmp_path / "replay", ("--credentials", credentials, "--exit-when-done")
    options = *shared, "--save-interval", 0, "--min-workers", 3, "--signing-key", private_key
    # A pause also stops the thread that writes the snapshot, so a block comes first.
    (before_pause := failpoint_directory / "step.before_commit@killed").write_text("block 30")
    (failpoint_directory / "step.before_commit@killed.0").write_text("pause 30")
    (failpoint_directory / "step.before_commit@lost").write_text("block")
    with ExitStack() as stack:
        coordinator, url = start_coordinator(stack, long_bundle, replay, *options)
        (blocked := failpoint_directory / "step.before_commit@healthy").write_text("block")
        killed, lost, healthy = (
            start_machine(stack, url, tmp_path / name, *shared)
            for name in ("killed", "lost", "healthy")
        )
        wait_for_status(url, lambda status: status.samples_per_second > 0, credentials)
        wait_until(lambda: has_snapshot(replay))
        before_pause.unlink()
        wait_until((failpoint_directory / "step.before_commit@killed.0.fired").exists)
        wait_until(lambda: len(list_events(replay, "interval_assigned")) == 3)
        children = psutil.Process(killed.pid).children(recursive=True)
        [runner] = wait_until(lambda: [c for c in children if c.status() == psutil.STATUS_STOPPED])
        runner.kill()
        wait_until(lambda: list_events(replay, "interval_matched"))
        lost.kill()
        coordinator.kill()
        coordinator.wait()
        blocked.unlink()
        address = url.removeprefix("https://")
        arguments = "coordinator", long_bundle, "--run-dir", replay, "--listen", address
        result = run_json_command(*arguments, *shared, "--signing-key", private_key)
        assert (result["verdict"], result["checked_step_count"]) == ("complete", STEP_COUNT)
        assert killed.wait() == healthy.wait() == 0
    first, second = [
        e for e in list_events(replay, "interval_assigned") if e["machine"] == "killed"
    ][:2]
    assert first["from_step"] == second["start_step"] < second["from_step"]
    assert not list(tmp_path.glob("healthy/intervals/step-*"))
    page = tmp_path / "page.html"
    verdict = write_report(long_bundle, page, replay_directories=[replay])
    assert f"all {STEP_COUNT} steps" in verdict
    assert "signed by" in page.read_text()


def test_a_machine_without_the_bundle_loads_its_checkpoint_from_the_coordinator(bundle, tmp_path):
    report = MachineReport(
        machine=MachineId("m", "m"), worker_count=1, thread_count=3, memory_bytes=1 << 40, tasks=[]
    )
    with ExitStack() as stack:
        _, url = start_coordinator(stack, bundle, tmp_path / "replay")
        wait_for_status(url, lambda status: status.state == "starting")
        client = IntervalClient(url)
        task = client.send_report(report).assignments[1].task
        task_input = replace(client.read_task_input(task), checkpoint_path=str(tmp_path / "absent"))
        loader = TrainerLoader(task_input, source=None, bitmaps={}, pool=ThreadPool(1))
        weights_hash = loader.load_origin(client).compute_weights_digest().weights_hash
        assert weights_hash == list(Bundle(bundle).read_entries())[4].weights_hash
        with pytest.raises(InputError, match="non-negative integer"):
            client.read_chunks(4, -1)
        with pytest.raises(InputError, match="read them from its bundle"):
            client.read_checkpoint_holders()
        [path] = bundle.glob("checkpoints/step-*4/*.chunks")
        path.write_bytes(b"\xff" * 8 + path.read_bytes()[8:])
        with pytest.raises(InputError, match="step 4 has no intact chunk 0"):
            loader.load_origin(client)


@pytest.mark.slow
def test_a_machine_trains_again_after_a_replay_at_the_same_url(long_bundle, tmp_path):
    job_path = write_job_file(tmp_path / "job.toml")
    with ExitStack() as stack:
        coordinator, url = start_coordinator(stack, long_bundle, tmp_path / "replay")
        for name in ("first", "second"):
            start_machine(stack, url, tmp_path / name, "--workers", 2)
        wait_for_status(url, lambda status: status.state == "finished")
        assert run_command("ledger", url).stdout == (long_bundle / "ledger.jsonl").read_text()
        coordinator.terminate()
        assert json.loads(coordinator.stdout.read())["verdict"] == "complete"
        coordinator.wait()
        options = "--listen", url.removeprefix("http://"), "--exit-when-done"
        status = run_json_command("coordinator", job_path, "--run-dir", tmp_path / "run", *options)
        assert (status["state"], status["saved_step"]) == ("finished", 12)


@requires_s3
@pytest.mark.slow
def test_intervals_read_a_bundle_and_a_dataset_in_an_object_store(
    bundle, dataset, tmp_path, monkeypatch
):
    with S3Server(tmp_path / "s3") as server:
        server.configure_clients(monkeypatch)
        for prefix, directory in (("bundle", bundle), ("dataset", dataset)):
            for path in filter(Path.is_file, directory.rglob("*")):
                server.write_object(f"{prefix}/{path.relative_to(directory)}", path.read_bytes())
        arguments = "replay", f"s3://{BUCKET}/bundle", "--data", f"s3://{BUCKET}/dataset"
        for count, options in ((0, ()), (3, ("--parallel-intervals", 3))):
            replay = tmp_path / f"replay-{count}"
            assert run_json_command(*arguments, "--run-dir", replay, *options)["complete"]
            assert len(list_events(replay / "coordinator", "interval_matched")) == count


def test_a_replay_of_one_interval_continues_with_the_same_option(bundle, tmp_path):
    options = {"parallel_intervals": 2, "threads": 1}
    assert api.replay(bundle, tmp_path / "replay", until_step=3, **options).verdict == "partial"
    assert api.replay(bundle, tmp_path / "replay", **options).verdict == "complete"
