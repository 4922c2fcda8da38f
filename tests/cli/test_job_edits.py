"""An edited run publishes what a new run of its job does, and keeps every excluded value."""

import contextlib
import json
import shutil

import pytest

from tests.support.cli.job_edits import (
    count_next_exclusions,
    prepare_customers,
    write_customer_job,
)
from tests.support.commands import (
    COMMAND_TIMEOUT_S,
    run_command,
    run_json_command,
    start_coordinator,
    start_machine,
    wait_for_status,
    write_job_file,
)
from tests.support.ports import find_free_ports

pytestmark = pytest.mark.slow
EXCLUSION = "[[data.exclusions]]\nstart = 0\nstop = 5000\nfrom_step = 7\n"


def train_job(job, run, *options, exit_code=0):
    options = "--run-dir", run, "--threads", 1, *options
    return run_json_command("train", job, *options, exit_code=exit_code)


def test_edited_run_refuses_the_earlier_job_and_its_later_bundle(tmp_path):
    original, run = write_job_file(tmp_path / "original.toml"), tmp_path / "run"
    edited = write_job_file(tmp_path / "edited.toml", extra=EXCLUSION)
    train_job(original, tmp_path / "other", "--until-step", 9)
    run_command("export", tmp_path / "other", "--output", tmp_path / "bundle")
    train_job(original, run, "--until-step", 4)
    train_job(edited, run, "--until-step", 5)
    for job in (original, tmp_path / "bundle"):
        assert "stop = 5000 was removed" in train_job(job, run, exit_code=2)["reason"]
    assert train_job(edited, run)["chain_hash"] == train_job(edited, tmp_path / "new")["chain_hash"]


def test_value_without_records_survives_an_edit_and_a_damaged_lineage(tmp_path):
    prepare_customers(tmp_path, "dataset", 100)
    job, run, backup = tmp_path / "job.toml", tmp_path / "run", tmp_path / "backup"
    train_job(write_customer_job(job, "C7"), run, "--until-step", 4)
    train_job(write_customer_job(job, "C7", "C100"), run, "--until-step", 8, "--backup", backup)
    assert count_next_exclusions(tmp_path, backup, "from-backup") == 20
    assert "customer" in train_job(write_customer_job(job, "C7"), run, exit_code=2)["reason"]
    for path in (*run.glob("coordinator/preprocessing/*"), *backup.glob("preprocessing*/*")):
        if b'"digests"' in (content := path.read_bytes()):
            path.write_bytes(content.replace(b'"customer"', b'"bustomer"'))
    assert count_next_exclusions(tmp_path, run, "from-machines") == 20
    result = run_command("train", backup, "--run-dir", tmp_path / "resumed", exit_code=4)
    assert "damaged" in result.stderr


@pytest.mark.parametrize("starts_before_edit", [True, False])
def test_follower_takes_over_with_the_values_of_an_edit(tmp_path, starts_before_edit):
    prepare_customers(tmp_path, "dataset", 100)
    original = write_customer_job(tmp_path / "original.toml")
    edited = write_customer_job(tmp_path / "edited.toml", "C7", "C100")
    train_job(original, tmp_path / "run", "--until-step", 4)
    store = "--store", f"sqlite://{tmp_path}/store.sqlite"
    with contextlib.ExitStack() as stack:
        # A leader resigns if its machines take several failure timeouts to start.
        options = *store, "--until-step", 8, "--failure-timeout", 60 if starts_before_edit else 5
        leader, first = start_coordinator(stack, edited, tmp_path / "a", *options)
        wait_for_status(first, lambda status: status.total_steps)
        address = f"127.0.0.1:{find_free_ports(1)[0]}"
        second, options = f"http://{address}", (*store, "--listen", address)
        if starts_before_edit:
            start_coordinator(stack, original, tmp_path / "b", *options)
        for directory in tmp_path.glob("run/machines/*"):
            start_machine(stack, f"{first},{second}", directory, "--threads", 1)
        if not starts_before_edit:
            wait_for_status(first, lambda status: status.saved_step == 8)
            start_coordinator(stack, original, tmp_path / "b", *options)
        wait_for_status(second, lambda status: status.saved_step == 8)
        assert count_next_exclusions(tmp_path, second, "from-follower") == 20
        leader.kill()
        leader.wait()
        shutil.rmtree(tmp_path / "a")
        status = wait_for_status(second, lambda status: status.saved_step == 12)
        assert count_next_exclusions(tmp_path, second, "after-failover") == 20
    assert status.chain_hash == train_job(edited, tmp_path / "new")["chain_hash"]


def test_follower_refuses_another_job_and_a_late_edit(tmp_path):
    job, store = write_job_file(tmp_path / "job.toml"), f"sqlite://{tmp_path}/store.sqlite"
    other = write_job_file(tmp_path / "other.toml", seed=8)
    edited = write_job_file(tmp_path / "edited.toml", extra=EXCLUSION)
    with contextlib.ExitStack() as stack:
        _, url = start_coordinator(stack, job, tmp_path / "leader", "--store", store)
        for name in ("m0", "m1"):
            start_machine(stack, url, tmp_path / name, "--threads", 1)
        wait_for_status(url, lambda status: status.state == "finished")
        follower, url = start_coordinator(stack, job, tmp_path / "follower", "--store", store)
        wait_for_status(url, lambda status: status.state == "finished")
        follower.kill()
        follower.wait()
        for path, name, store_url, expected in (
            (other, "follower", store + ".new", "seed changed from 7 to 8"),
            (other, "next-job", store, "its own name in --store"),
            (edited, "late-edit", store, "not past the saved step 12"),
        ):
            process, _ = start_coordinator(stack, path, tmp_path / name, "--store", store_url)
            assert process.wait(120) == 2
            assert expected in json.load(process.stdout)["reason"]


def test_follower_refuses_a_value_that_the_finished_run_lacks(tmp_path):
    prepare_customers(tmp_path, "dataset", 100)
    job = write_customer_job(tmp_path / "job.toml", "C7")
    store = "--store", f"sqlite://{tmp_path}/store.sqlite"
    with contextlib.ExitStack() as stack:
        _, url = start_coordinator(stack, job, tmp_path / "leader", *store)
        for name in ("m0", "m1"):
            start_machine(stack, url, tmp_path / name, "--threads", 1)
        wait_for_status(url, lambda status: status.state == "finished")
        write_customer_job(job, "C7", "C100")
        follower, _ = start_coordinator(stack, job, tmp_path / "follower", *store)
        assert follower.wait(120) == 2
        assert "excluded values" in json.load(follower.stdout)["reason"]


def test_leader_without_voters_prints_no_step_when_it_exits(tmp_path):
    """Another leader may have published later steps with those voters."""
    job = write_job_file(tmp_path / "job.toml")
    with contextlib.ExitStack() as stack:
        leader, url = start_coordinator(stack, job, tmp_path / "leader", "--until-step", 4)
        machines = [start_machine(stack, url, tmp_path / name, "--threads", 1) for name in "ab"]
        wait_for_status(url, lambda status: (status.state, status.saved_step) == ("stopped", 4))
        for machine in machines:
            machine.kill()
        wait_for_status(url, lambda status: len(status.missing_machines) == 2)
        leader.terminate()
        assert json.loads(leader.communicate(timeout=COMMAND_TIMEOUT_S)[0])["saved_step"] is None
