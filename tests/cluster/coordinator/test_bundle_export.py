"""`coordinator --output` exports before any worker exits, and can be repeated."""

import json
from contextlib import ExitStack

import pytest

from exactring.storage.directories.history import HistoryStore
from tests.support.audit.signatures import create_key_pair
from tests.support.cli.job_edits import prepare_customers, write_customer_job
from tests.support.commands import (
    COMMAND_TIMEOUT_S,
    ENDLESS_STEP_COUNT,
    list_events,
    run_command,
    run_json_command,
    start_coordinator,
    start_machine,
    wait_for_progress,
    write_job_file,
)
from tests.support.ports import find_free_ports
from tests.support.s3_server import BUCKET, S3Server, requires_s3
from tests.support.waiting import wait_until


def start_machines(stack, url, directory):
    return [start_machine(stack, url, directory / name, "--exit-when-done") for name in "ab"]


def wait_for_exits(*processes):
    return [process.wait(COMMAND_TIMEOUT_S) for process in processes]


def read_refusal(job, directory, *options):
    arguments = "coordinator", job, "--run-dir", directory / "unused", "--listen", "127.0.0.1:0"
    return run_command(*arguments, *options, exit_code=2).stderr


def test_one_command_trains_exports_and_signs_and_can_be_repeated(tmp_path):
    job, bundle = write_job_file(tmp_path / "job.toml"), tmp_path / "bundle"
    private_key, public_key = create_key_pair(tmp_path, "release")
    options = "--output", bundle, "--exit-when-done", "--archive-interval", 5
    signed_options = *options, "--signing-key", private_key
    with ExitStack() as stack:
        coordinator, url = start_coordinator(stack, job, tmp_path / "first", *signed_options)
        assert wait_for_exits(coordinator, *start_machines(stack, url, tmp_path)) == [0, 0, 0]
        verification = run_json_command("verify", bundle, "--public-key", public_key)
        assert verification["checkpoint_steps"] == [5, 10, 12]
        [event] = list_events(tmp_path / "first", "export_completed")
        assert event["bundle_hash"] == verification["bundle_hash"]
        assert HistoryStore(tmp_path / "a").read_stored_record().exported_step == 12

        coordinator, _ = start_coordinator(stack, job, tmp_path / "second", *signed_options)
        status = json.loads(coordinator.communicate(timeout=COMMAND_TIMEOUT_S)[0])
    assert (coordinator.returncode, status["state"]) == (0, "finished")
    assert status["chain_hash"] == verification["chain_hash"]
    assert "whose signer is" in read_refusal(job, tmp_path, *options)
    other_job = write_job_file(tmp_path / "other.toml", seed=8)
    assert "of another job" in read_refusal(other_job, tmp_path, *signed_options)
    assert run_json_command("verify", bundle)["bundle_hash"] == verification["bundle_hash"]


@pytest.mark.parametrize(
    ("name", "message"),
    [
        ("job.toml", "not an empty directory"),
        ("job.toml/bundle", "cannot write"),
        ("unused", "is, or is inside, --output"),
    ],
)
def test_an_unusable_output_is_refused_before_training(tmp_path, name, message):
    job = write_job_file(tmp_path / "job.toml")
    assert message in read_refusal(job, tmp_path, "--output", tmp_path / name)


def test_workers_outlast_a_failed_export_and_exit_once_the_bundle_is_complete(tmp_path):
    job, bundle, run = write_job_file(tmp_path / "job.toml"), tmp_path / "bundle", tmp_path / "run"
    options = "--output", bundle, "--exit-when-done"
    with ExitStack() as stack:
        coordinator, url = start_coordinator(stack, job, run, *options, "--failure-timeout", 2)
        bundle.write_text("")
        machines = start_machines(stack, url, tmp_path)
        assert wait_for_exits(coordinator) == [5]
        assert len(list_events(run, "export_failed")) == 3
        assert [machine.poll() for machine in machines] == [None, None]

        bundle.unlink()
        run_command("train", job, "--run-dir", tmp_path / "local", "--threads", 1)
        first, second = (
            run_json_command("export", tmp_path / "local", "--output", bundle) for _ in range(2)
        )
        assert first == second
        listen_options = "--listen", url.removeprefix("http://")
        coordinator, _ = start_coordinator(stack, job, run, *options, *listen_options)
        assert wait_for_exits(coordinator, *machines) == [0, 0, 0]


def test_workers_exit_after_the_export_while_the_coordinator_keeps_running(tmp_path):
    job, bundle = write_job_file(tmp_path / "job.toml"), tmp_path / "bundle"
    with ExitStack() as stack:
        coordinator, url = start_coordinator(stack, job, tmp_path / "run", "--output", bundle)
        assert wait_for_exits(*start_machines(stack, url, tmp_path)) == [0, 0]
        assert coordinator.poll() is None
        assert run_json_command("verify", bundle)["step"] == 12


def test_a_stop_before_the_last_step_is_no_success(tmp_path):
    job, bundle = write_job_file(tmp_path / "job.toml", ENDLESS_STEP_COUNT), tmp_path / "bundle"
    with ExitStack() as stack:
        coordinator, url = start_coordinator(stack, job, tmp_path / "run", "--output", bundle)
        start_machines(stack, url, tmp_path)
        wait_for_progress(url)
        coordinator.terminate()
        assert wait_for_exits(coordinator) == [1]
    assert not bundle.exists()


@pytest.mark.slow
def test_a_standby_exports_if_the_leader_and_a_machine_die_during_the_export(tmp_path):
    job, bundle = write_job_file(tmp_path / "job.toml"), tmp_path / "bundle"
    run_command("credentials", "--output", credentials := tmp_path / "credentials")
    shared_options = "--credentials", credentials, "--exit-when-done"
    options = *shared_options, "--output", bundle, "--store", f"sqlite://{tmp_path}/store.sqlite"
    with ExitStack() as stack:
        leader, first = start_coordinator(
            stack, job, tmp_path / "leader", *options, "--min-workers", 3
        )
        address = f"127.0.0.1:{find_free_ports(1)[0]}"
        urls = f"{first},https://{address}"
        machines = [start_machine(stack, urls, tmp_path / name, *shared_options) for name in "ab"]
        # A leader without machines resigns, so the standby starts once it has two.
        wait_until(lambda: list_events(tmp_path / "leader", "leader_elected"), COMMAND_TIMEOUT_S)
        standby, _ = start_coordinator(
            stack, job, tmp_path / "standby", *options, "--listen", address
        )
        machines.append(start_machine(stack, urls, tmp_path / "c", *shared_options))
        wait_until(lambda: list_events(tmp_path / "leader", "export_started"), COMMAND_TIMEOUT_S)
        leader.kill()
        machines.pop().kill()
        assert wait_for_exits(standby, *machines) == [0, 0, 0]
    assert run_json_command("verify", bundle)["step"] == 12


@requires_s3
@pytest.mark.slow
def test_the_bundle_of_a_dataset_goes_to_an_object_store(tmp_path, monkeypatch):
    prepare_customers(tmp_path, "dataset", 100)
    job, bundle = write_customer_job(tmp_path / "job.toml", "C7"), f"s3://{BUCKET}/bundle"
    options = "--output", bundle, "--backup", f"s3://{BUCKET}/backup", "--exit-when-done"
    with S3Server(tmp_path / "store") as server, ExitStack() as stack:
        server.configure_clients(monkeypatch)
        coordinator, url = start_coordinator(stack, job, tmp_path / "first", *options)
        assert wait_for_exits(coordinator, *start_machines(stack, url, tmp_path)) == [0, 0, 0]
        coordinator, _ = start_coordinator(stack, job, tmp_path / "second", *options)
        status = json.loads(coordinator.communicate(timeout=COMMAND_TIMEOUT_S)[0])
        assert coordinator.returncode == 0
        assert status["package_hash"] == run_json_command("verify", bundle)["package_hash"]
