"""A backup that is reported as complete restores the run's exclusions and preprocessing."""

import hashlib
import shutil
import socket
import subprocess
import sys
from contextlib import ExitStack

import pytest

from exactring.cluster.run_reader import open_run
from tests.support.backups import flip_bit, train_job, write_revision
from tests.support.cli.job_edits import count_next_exclusions, prepare_customers, write_customer_job
from tests.support.cluster.backup_revisions import finish_job
from tests.support.cluster.job_endings import use_prelude
from tests.support.commands import (
    COMMAND_TIMEOUT_S,
    ENDLESS_STEP_COUNT,
    count_terms,
    list_events,
    run_command,
    start_command,
    start_coordinator,
    start_machine,
    wait_for_status,
)
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    """A finished run whose excluded value C100 has no record in its dataset."""
    directory = tmp_path_factory.mktemp("backup-revisions")
    prepare_customers(directory, "dataset", 100)
    job = write_customer_job(directory / "job.toml", "C7", "C100")
    train_job(job, directory / "run", "--backup", directory / "backup")
    return directory


def test_a_run_without_an_excluded_value_does_not_replace_the_backup(original, tmp_path):
    backup = shutil.copytree(original / "backup", tmp_path / "backup")
    train_job(job := write_customer_job(original / "earlier.toml", "C7"), tmp_path / "run")
    options = "--run-dir", tmp_path / "refused", "--backup", backup
    assert "customer" in run_command("train", job, *options, exit_code=2).stderr
    run_command("export", tmp_path / "run", "--output", bundle := tmp_path / "bundle")
    options = "--backup", backup, "--failure-timeout", 2
    status = train_job(bundle, tmp_path / "resumed", *options, exit_code=5)
    assert status["backup_step"] is None and "customer" in status["backup_error"]
    assert count_next_exclusions(tmp_path, backup, "next") == 20


@pytest.mark.parametrize("from_steps", [(), (30,)])
def test_a_step_below_that_of_another_revision_is_not_reported(tmp_path, from_steps):
    options = "--backup", tmp_path / "backup", "--until-step"
    train_job(write_revision(tmp_path / "job.toml"), tmp_path / "lost", *options, 25)
    job = write_revision(tmp_path / "job.toml", *from_steps)
    options = *options, 20, "--failure-timeout", 2
    status = train_job(job, tmp_path / "run", *options, exit_code=5 if from_steps else 0)
    assert status["backup_step"] == (None if from_steps else 20)
    assert status["backup_step"] or "step 25" in status["backup_error"]


def test_refused_backups_leave_at_most_one_checkpoint(tmp_path):
    options = "--backup", tmp_path / "backup", "--failure-timeout", 1, "--until-step"
    train_job(write_revision(tmp_path / "job.toml"), tmp_path / "lost", *options, 25)
    for step in (10, 20):
        train_job(
            write_revision(tmp_path / "job.toml", 30), tmp_path / "run", *options, step, exit_code=5
        )
    indexes = tmp_path.glob("backup/checkpoints/*/*.index")
    assert {int(path.parent.name.removeprefix("step-")) for path in indexes} <= {0, 20, 25}


def test_refused_backups_upload_one_step_only_once(tmp_path):
    job, backup = tmp_path / "job.toml", tmp_path / "backup"
    write_revision(job, steps=ENDLESS_STEP_COUNT)
    train_job(job, tmp_path / "lost", "--backup", backup, "--until-step", 25)
    write_revision(job, 30, steps=ENDLESS_STEP_COUNT)
    with ExitStack() as stack:
        options = "--backup", backup, "--save-interval", 3600
        stack.enter_context(start_command("train", job, "--run-dir", tmp_path / "run", *options))
        listings = []
        for count in (1, 3):
            wait_until(
                lambda n=count: len(list_events(tmp_path / "run/coordinator", "backup_failed")) >= n
            )
            listings.append(set(backup.glob("checkpoints/*/*.shard")))
        assert listings[0] == listings[1]


def test_a_checkpoint_whose_manifest_may_still_arrive_is_kept(tmp_path, monkeypatch):
    job, backup = write_revision(tmp_path / "job.toml"), tmp_path / "backup"
    options = "--backup", backup, "--failure-timeout", 1, "--until-step"
    for step in (5, 10):
        train_job(job, tmp_path / "run", *options, step)
    manifests = {path: path.read_bytes() for path in backup.glob("manifests/step-*10-*")}
    for path in manifests:
        path.unlink()
    train_job(job, tmp_path / "run", "--until-step", 20)
    monkeypatch.setenv("EXACTRING_FAILPOINTS", str(tmp_path))
    (tmp_path / "backup.write_shard").write_text("error")
    train_job(job, tmp_path / "run", *options, 20, exit_code=5)
    for path, content in manifests.items():  # the earlier leader's delayed request
        path.write_bytes(content)
    assert open_run(backup).read_status().backup_step == 10


def test_one_damaged_manifest_drops_no_edit(tmp_path):
    backup = tmp_path / "backup"
    for from_steps in ((), (30,)):
        job = write_revision(tmp_path / "job.toml", *from_steps)
        status = train_job(job, tmp_path / "run", "--backup", backup, "--until-step", 10)
    for path in backup.glob("manifests/*"):
        flip_bit(path)
        assert open_run(backup).read_status().job_hash == status["job_hash"]
        flip_bit(path)


def write_damaged_later_step(job, directory):
    """Return options for a backup with a damaged step 8; directory/run resumes its step 2."""
    options = "--failure-timeout", 2, "--backup", directory / "backup", "--until-step"
    for until_step in (2, 8):
        train_job(job, directory / "lost", *options, until_step)
    flip_bit(max(directory.glob("backup/checkpoints/*/*.shard")), -1)
    train_job(directory / "backup", directory / "run", "--until-step", 3)
    return options


@pytest.mark.parametrize("is_edit_damaged", [False, True])
def test_a_damaged_step_from_before_an_edit_drops_no_value(original, tmp_path, is_edit_damaged):
    job, backup = write_customer_job(original / f"{tmp_path.name}.toml", "C7"), tmp_path / "backup"
    options = write_damaged_later_step(job, tmp_path)
    train_job(write_customer_job(job, "C7", "C100"), tmp_path / "run", *options, 4)
    if is_edit_damaged:
        flip_bit(max(backup.glob("checkpoints/step-000000004/*.shard")), -1)
    else:
        train_job(write_customer_job(job, "C7"), tmp_path / "old", *options, 9, exit_code=5)
    assert count_next_exclusions(tmp_path, backup, "next") == 20


def test_a_damaged_step_from_before_an_edit_admits_no_earlier_job(tmp_path):
    job = write_revision(tmp_path / "job.toml")
    options = write_damaged_later_step(job, tmp_path)
    train_job(write_revision(job, 30), tmp_path / "run", *options, 4)
    arguments = "train", write_revision(job), "--run-dir", tmp_path / "old", *options, 9
    assert "was removed" in run_command(*arguments, exit_code=2).stderr


def test_a_skipped_step_drops_no_excluded_value_without_a_record(original, tmp_path):
    backup, job = tmp_path / "backup", original / "edited.toml"
    options = "--backup", backup, "--until-step"
    train_job(write_customer_job(job, "C7"), tmp_path / "run", *options, 4)
    train_job(job, tmp_path / "run", "--until-step", 8)
    train_job(write_customer_job(job, "C7", "C100"), tmp_path / "run", *options, 8)
    flip_bit(max(backup.glob("checkpoints/*/*.shard")), -1)
    assert open_run(backup).read_status().backup_step == 4
    assert count_next_exclusions(tmp_path, backup, "next") == 20


@pytest.mark.parametrize("case", ["complete", "outdated", "damaged"])
def test_a_stop_without_the_machines_succeeds_only_with_a_complete_backup(tmp_path, case):
    job, backup = write_revision(tmp_path / "job.toml"), tmp_path / "backup"
    train_job(job, tmp_path / "run", "--backup", backup, "--until-step", 10)
    if case == "outdated":
        train_job(job, tmp_path / "run", "--until-step", 20)
    elif case == "damaged":
        flip_bit(max(backup.glob("checkpoints/*/*.shard")), -1)
    with ExitStack() as stack:
        options = "--backup", backup, "--failure-timeout", 1
        coordinator, url = start_coordinator(
            stack,
            job,
            shutil.copytree(
                tmp_path / "run/coordinator",
                tmp_path / "copy",
                ignore=shutil.ignore_patterns("cluster.json"),
            ),
            *options,
        )
        wait_for_status(url, lambda status: status.missing_machines)
        exit_code = 0 if case == "complete" else 5
        run_command("stop", url, exit_code=exit_code)
        assert terminate_processes([coordinator]) == {exit_code}


@pytest.mark.parametrize(("step", "exit_code"), [(10, 0), (20, 5)])
def test_sigterm_without_a_term_succeeds_only_with_a_complete_backup(tmp_path, step, exit_code):
    job, backup = write_revision(tmp_path / "job.toml"), tmp_path / "backup"
    train_job(job, tmp_path / "run", "--backup", backup, "--until-step", 10)
    train_job(job, tmp_path / "run", "--until-step", step)
    ignore = shutil.ignore_patterns("cluster.json")
    directory = shutil.copytree(tmp_path / "run/coordinator", tmp_path / "copy", ignore=ignore)
    with ExitStack() as stack:
        closed_socket = stack.enter_context(socket.socket())
        closed_socket.bind(("127.0.0.1", 0))
        store_url = f"etcd://127.0.0.1:{closed_socket.getsockname()[1]}"
        options = "--backup", backup, "--store", store_url
        coordinator, url = start_coordinator(stack, job, directory, *options)
        wait_for_status(url, lambda status: status.state == "recovering")
        assert terminate_processes([coordinator]) == {exit_code}


def terminate_processes(processes):
    for process in processes:
        process.terminate()
    return {process.wait(COMMAND_TIMEOUT_S) for process in processes}


def test_a_stop_after_the_end_rewrites_a_deleted_backup(tmp_path):
    backup = tmp_path / "backup"
    with ExitStack() as stack:
        _, url, _ = finish_job(stack, tmp_path)
        for _ in range(2):
            shutil.rmtree(backup)
            stop = stack.enter_context(start_command("stop", url))
            while stop.poll() is None:
                assert open_run(url).read_status().state == "finished"
            assert stop.returncode == 0
            assert backup.exists() and open_run(backup).read_status().backup_step == 40


@pytest.mark.parametrize("role", ["coordinator", "worker"])
def test_sigterm_after_the_end_repairs_the_backup(tmp_path, role):
    backup = tmp_path / "backup"
    with ExitStack() as stack:
        coordinator, _, workers = finish_job(stack, tmp_path)
        flip_bit(max(backup.glob("**/step-*40/*"), key=lambda path: path.stat().st_size), -1)
        assert open_run(backup).read_status().backup_step != 40
        processes, exit_code = (workers, 6) if role == "worker" else ([coordinator], 0)
        assert terminate_processes(processes) == {exit_code}
    assert open_run(backup).read_status().backup_step == 40


def test_a_backup_that_no_worker_can_rewrite_fails_a_stop_and_the_coordinator(tmp_path):
    with ExitStack() as stack:
        coordinator, url, workers = finish_job(stack, tmp_path, "--failure-timeout", 2)
        for worker in workers:
            worker.kill()
        shutil.rmtree(tmp_path / "backup")
        assert "backup is incomplete" in run_command("stop", url, exit_code=5).stderr
        assert terminate_processes([coordinator]) == {5}


def test_the_status_of_a_backup_names_a_damaged_preprocessing_file(original, tmp_path):
    backup = shutil.copytree(original / "backup", tmp_path / "backup")
    assert open_run(backup).read_status().backup_step == 12
    history = open_run(backup).read_history()
    for name in (history.job.data.dataset_hash, *history.record.file_hashes):
        flip_bit(backup / "preprocessing" / name)
        status = open_run(backup).read_status()
        assert status.backup_step is None and name in status.backup_error
        flip_bit(backup / "preprocessing" / name)


def test_a_thread_reads_a_backup_after_the_main_thread_has_returned(original, tmp_path):
    code = (
        "import sys, threading; from exactring import api;"
        "threading.Thread(target=lambda: (threading.main_thread().join(),"
        " print(api.export(*sys.argv[1:]).step))).start()"
    )
    command = sys.executable, "-c", code, original / "backup", tmp_path / "bundle"
    assert subprocess.check_output(command) == b"12\n"


def test_a_damaged_sidecar_of_the_coordinator_reaches_no_backup_and_no_reader(original, tmp_path):
    name = hashlib.sha256((original / "dataset/distributions.json").read_bytes()).hexdigest()
    expected = original / "backup/preprocessing" / name
    with ExitStack() as stack:
        options = "--backup", tmp_path / "backup"
        _, url = start_coordinator(stack, original / "job.toml", tmp_path / "run", *options)
        wait_for_status(url, lambda item: item.total_steps)
        flip_bit(tmp_path / "run/preprocessing" / expected.name)
        for name in "ab":
            start_machine(stack, url, tmp_path / name)
        wait_for_status(url, lambda item: item.backup_step)
        assert open_run(url).read_blob_part(expected.name, 0) == expected.read_bytes()
    assert (tmp_path / "backup/preprocessing" / expected.name).read_bytes() == expected.read_bytes()


# The store answers only once the comparison of the backup has begun, which then takes 2 s.
LATE_STORE_PRELUDE = """
import time
from exactring.cluster.coordinator import server
from exactring.cluster.store.backend import StoreError
from exactring.cluster.store.election import ControlStore
poll, compare_backup = ControlStore.poll, server.compare_backup

def fail_poll(*arguments, **options):
    raise StoreError("the store is down")

def compare_slowly(*arguments):
    ControlStore.poll = poll
    time.sleep(2)
    return compare_backup(*arguments)

ControlStore.poll, server.compare_backup = fail_poll, compare_slowly
"""


def test_no_term_starts_while_an_exiting_standby_compares_the_backup(tmp_path, monkeypatch):
    job, backup = write_revision(tmp_path / "job.toml"), tmp_path / "backup"
    train_job(job, tmp_path / "run", "--backup", backup, "--until-step", 10)
    ignore = shutil.ignore_patterns("cluster.json", "events.jsonl")
    directory = shutil.copytree(tmp_path / "run/coordinator", tmp_path / "copy", ignore=ignore)
    use_prelude(monkeypatch, LATE_STORE_PRELUDE)
    with ExitStack() as stack:
        options = "--backup", backup, "--store", f"sqlite://{tmp_path}/store.sqlite"
        coordinator, url = start_coordinator(stack, job, directory, *options)
        wait_for_status(url, lambda status: status.reason == "the store is down")
        assert terminate_processes([coordinator]) == {0}
    assert count_terms(directory) == 0
