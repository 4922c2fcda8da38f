"""A replay counts only what it computed for its bundle, and all modes give one verdict."""

import json
import shutil
from contextlib import ExitStack

import msgspec
import pytest

from exactring import api
from exactring.audit.replay import replay_bundle
from exactring.audit.report.page import write_report
from exactring.audit.verify import verify_bundle
from exactring.cluster.launch.launcher import run_local_cluster
from exactring.cluster.status import Status
from exactring.errors import InputError, MismatchError
from exactring.replay.intervals.client import IntervalClient
from exactring.replay.intervals.messages import REPORT_PATH, MachineReport
from exactring.replay.result import RESULT_NAME, read_replay_result
from exactring.saved_state.bundle import Bundle
from exactring.storage.commit_record import MachineId
from exactring.system.version import VERSION
from tests.support.audit.signatures import create_key_pair
from tests.support.bundles import (
    edit_summary,
    forge_checkpoint,
    forge_ledger,
    remove_checkpoint,
    train_and_export,
)
from tests.support.commands import start_command, wait_for_status
from tests.support.ports import find_free_ports
from tests.support.replay.replay import write_warm_job
from tests.support.waiting import wait_until


def start_coordinator(stack, job, directory, port, *options):
    store_url = f"sqlite://{directory.parent}/store.sqlite"
    options = (
        "--run-dir",
        directory,
        "--listen",
        f"127.0.0.1:{port}",
        "--store",
        store_url,
        *options,
    )
    process = stack.enter_context(start_command("coordinator", job, *options, "--json"))
    wait_for_status(f"http://127.0.0.1:{port}", lambda _: True)
    return process


def start_workers(stack, directory, ports):
    urls = ",".join(f"http://127.0.0.1:{port}" for port in ports)
    for name in ("m0", "m1"):
        options = "--coordinator", urls, "--data-dir", directory / name, "--machine", name
        stack.enter_context(start_command("worker", *options))


def read_outcome(process):
    return json.loads(process.communicate(timeout=240)[0]), process.returncode


@pytest.mark.parametrize("interval_count", [1, 3])
def test_every_passed_checkpoint_is_compared(bundle, tmp_path, interval_count):
    forge_checkpoint(bundle, 8, -1)
    result = replay_bundle(bundle, tmp_path / "replay", parallel_interval_count=interval_count)
    assert (result.verdict, result.first_differing_step) == ("mismatch", 8)
    assert "moments" in result.message
    assert result.matched_checkpoints == [Bundle(bundle).summary.checkpoints[0]]


@pytest.mark.slow
def test_a_follower_has_the_verdict_of_its_leader(bundle, tmp_path):
    forge_checkpoint(bundle, 8, -1)
    ports, options = find_free_ports(2), ("--until-step", 8, "--exit-when-done")
    with ExitStack() as stack:
        processes = [
            start_coordinator(stack, bundle, tmp_path / f"c{port}", port, *options)
            for port in ports
        ]
        start_workers(stack, tmp_path, ports)
        for result, exit_code in map(read_outcome, processes):
            assert (result["verdict"], result["first_differing_step"], exit_code) == (
                "mismatch",
                8,
                4,
            )


@pytest.mark.slow
def test_a_replay_with_the_store_and_workers_of_the_training_computes(loan_run, tmp_path):
    (port,) = find_free_ports(1)
    with ExitStack() as stack:
        training = start_coordinator(stack, loan_run.job_path, tmp_path / "run", port)
        start_workers(stack, tmp_path, [port])
        original = wait_for_status(tmp_path / "run", lambda status: status.state == "finished")
        training.terminate()
        wait_until(lambda: training.poll() is not None)
        replay = start_coordinator(stack, loan_run.bundle, tmp_path / "replay", port)
        status = wait_for_status(tmp_path / "replay", lambda status: status.state == "finished")
        replay.terminate()
        assert read_outcome(replay)[0]["verdict"] == "complete"
    assert status.run_id != original.run_id
    assert '"event":"saved","step":12' in (tmp_path / "replay" / "events.jsonl").read_text()


@pytest.mark.slow
def test_an_earlier_replay_does_not_count_for_another_bundle(bundle, tmp_path):
    first, second = tmp_path / "first", tmp_path / "second"
    assert replay_bundle(bundle, first, from_step=4, parallel_interval_count=1).saved_step == 12
    forge_checkpoint(bundle, 8, -1)

    def run_on_used_disks(settings):
        shutil.copytree(first / "machines", second / "machines")
        return run_local_cluster(settings)

    with pytest.raises(InputError, match="data directory belongs to run"):
        replay_bundle(
            bundle, second, from_step=4, parallel_interval_count=1, run_cluster=run_on_used_disks
        )
    with pytest.raises(InputError, match="another bundle"):
        replay_bundle(bundle, first, from_step=4)


def test_the_result_names_the_bundle_that_was_verified(bundle, tmp_path):
    original = verify_bundle(bundle)

    def replace_bundle_and_run(settings):
        forge_ledger(bundle, 3, loss=0.125)
        return run_local_cluster(settings)

    result = replay_bundle(bundle, tmp_path / "replay", run_cluster=replace_bundle_and_run)
    assert result.complete
    assert (result.bundle_hash, result.bundle_chain_hash) == (
        original.bundle_hash,
        original.chain_hash,
    )


def test_a_report_counts_a_replay_only_from_its_own_origin(bundle, tmp_path):
    replay, output = tmp_path / "replay", tmp_path / "report.html"
    result = replay_bundle(bundle, replay, from_step=8)
    edit_summary(bundle, versions={})
    assert "only 4 of 12" in write_report(bundle, output, replay_directories=[replay])
    text = output.read_text()
    forge_checkpoint(bundle, 8, -1)
    with pytest.raises(InputError, match=f"replayed another bundle, {result.bundle_hash}"):
        write_report(bundle, output, replay_directories=[replay])
    assert f"ANOTHER bundle with this ledger and origin, {result.bundle_hash}" in text


@pytest.mark.skipif(not shutil.which("openssl"), reason="openssl is not installed")
def test_a_restart_keeps_a_result_that_proves_more(bundle, tmp_path):
    replay, key_path = tmp_path / "replay", create_key_pair(tmp_path, "auditor")[0]
    assert replay_bundle(bundle, replay, signing_key_path=key_path).complete
    expected = read_replay_result(replay)
    result = replay_bundle(
        bundle, replay, signing_key_path=key_path, run_cluster=lambda _: Status(state="stopped")
    )
    assert read_replay_result(replay) == expected
    assert result.verdict == "interrupted"
    assert f"{RESULT_NAME} keeps the earlier verdict 'complete'" in result.message
    assert replay_bundle(bundle, replay).complete  # without the key
    assert read_replay_result(replay) == expected


@pytest.fixture(scope="module")
def warm_bundle(loan_run, tmp_path_factory):
    directory, dataset = (
        tmp_path_factory.mktemp("warm"),
        loan_run.job_path.with_name("loans.dataset"),
    )
    job_path = write_warm_job(loan_run, directory, dataset)
    return train_and_export(job_path, directory, archive_interval=1).bundle


@pytest.mark.slow
@pytest.mark.parametrize(("from_step", "interval_count"), [(0, 2), (1, 2), (1, 1)])
def test_the_export_of_a_warm_start_replay_replays(
    warm_bundle, tmp_path, from_step, interval_count
):
    options = {"from_step": from_step, "parallel_interval_count": interval_count}
    replay_bundle(warm_bundle, tmp_path / "first", **options)
    api.export(tmp_path / "first", tmp_path / "exported")
    assert replay_bundle(tmp_path / "exported", tmp_path / "second").complete


def test_a_warm_start_without_step_0_does_not_verify(warm_bundle, tmp_path):
    remove_checkpoint(bundle := shutil.copytree(warm_bundle, tmp_path / "bundle"), 0)
    with pytest.raises(MismatchError, match="lacks the checkpoint of step 0"):
        verify_bundle(bundle)


def test_a_report_of_another_version_is_refused(bundle, tmp_path):
    (port,) = find_free_ports(1)
    options = "--run-dir", tmp_path / "replay", "--listen", f"127.0.0.1:{port}"
    report = MachineReport(
        machine=MachineId("m", "d"), worker_count=1, thread_count=1, memory_bytes=1 << 32, tasks=[]
    )
    with start_command("coordinator", bundle, *options, "--parallel-intervals", 2):
        wait_for_status(url := f"http://127.0.0.1:{port}", lambda _: True)
        for version, message in (
            ("0.1.0", f"0.1.0, but .* {VERSION}"),
            (VERSION, "protocol version"),
        ):
            body = msgspec.msgpack.encode(msgspec.structs.replace(report, version=version))
            with pytest.raises(InputError, match=message):
                IntervalClient(url)._request(url, "POST", REPORT_PATH, body)


def test_the_directory_of_a_follower_is_not_called_a_mismatch(bundle, tmp_path):
    replay_bundle(bundle, leader := tmp_path / "leader")
    (follower := tmp_path / "follower").mkdir()
    for name in ("replay.json", "cluster.json", RESULT_NAME):
        shutil.copy(leader / name, follower)
    with pytest.raises(InputError, match="coordinator that led last"):
        write_report(bundle, tmp_path / "report.html", replay_directories=[follower])


@pytest.mark.parametrize(
    "fields",
    [{"data_cursor": 1000}, {"loss": 0.5}, {"sample_count": 7}, {"tensor_hashes": ("0" * 8,)}],
)
def test_the_entry_of_step_0_follows_from_its_weights(warm_bundle, tmp_path, fields):
    forge_ledger(bundle := shutil.copytree(warm_bundle, tmp_path / "bundle"), 0, **fields)
    with pytest.raises(MismatchError, match="step 0"):
        verify_bundle(bundle)
