"""`--validate` gives one best step on any cluster, under faults, and in a replay."""

import json
import random
import shutil
import time
import urllib.request
from contextlib import ExitStack
from types import SimpleNamespace

import psutil
import pyarrow.parquet as pq
import pytest

from exactring import api
from exactring.cluster.settings import DEFAULT_ARCHIVE_COUNT, list_validation_steps
from exactring.cluster.status import Status
from exactring.cluster.validation_log import decode_result_fields, decode_results, encode_result
from exactring.errors import InputError
from exactring.saved_state.best_step import get_best_step
from exactring.storage.backups.store import BackupStore
from tests.support.commands import (
    COMMAND_TIMEOUT_S,
    list_events,
    run_command,
    run_json_command,
    start_coordinator,
    start_machine,
    wait_for_status,
)
from tests.support.loan_runs import build_loans
from tests.support.waiting import wait_until

# It overfits its 150 records, so the best step is neither the first nor the last.
JOB = """
seed = 3
steps = 300
global_batch_size = 32
data.path = "dataset"
model.hidden_sizes = [64, 64]
optimizer.learning_rate = 0.003
"""
VALIDATION_STEPS = list(range(20, 301, 20))
FIELD_NAMES = [
    f"{kind}_{name}" for kind in ("validation", "best") for name in ("step", "log_loss", "auc")
]


def select_results(status):
    fields = status if isinstance(status, dict) else {x: getattr(status, x) for x in FIELD_NAMES}
    return {name: fields[name] for name in FIELD_NAMES}


def wait_until_finished(url):
    return wait_for_status(url, lambda status: status.state == "finished")


def list_evaluators(coordinator):
    children = psutil.Process(coordinator.pid).children()
    return [child for child in children if "exactring.scoring.validation" in child.cmdline()]


@pytest.fixture(scope="module")
def reference(tmp_path_factory):
    directory = tmp_path_factory.mktemp("validated")
    api.prepare(build_loans(150, 1), directory / "dataset", label="default")
    pq.write_table(build_loans(2000, 2), holdout := directory / "holdout.parquet")
    (job := directory / "job.toml").write_text(JOB)
    status = api.train(job, run := directory / "run", threads=1, validate=holdout)
    return SimpleNamespace(job=job, holdout=holdout, run=run, results=select_results(status))


def test_the_validation_steps_include_every_default_archive():
    generator = random.Random(0)
    for step_count in (*range(1, 40), *(int(1.2 ** generator.uniform(0, 99)) for _ in range(300))):
        steps = list_validation_steps(step_count)
        interval = max(1000, -(-step_count // DEFAULT_ARCHIVE_COUNT))
        assert min(step_count, 8) <= len(steps) <= DEFAULT_ARCHIVE_COUNT
        assert steps == sorted(set(steps)) and steps[-1] == step_count
        assert set(steps).issuperset(range(interval, step_count, interval))
    assert list_validation_steps(300) == VALIDATION_STEPS


def test_the_best_step_has_the_lowest_log_loss_that_evaluate_reports(reference):
    metrics = [api.evaluate(reference.run, reference.holdout, step=x) for x in VALIDATION_STEPS]
    best, last = min(metrics, key=lambda item: item.log_loss), metrics[-1]
    assert 20 < best.step < 300
    expected = [getattr(x, name) for x in (last, best) for name in ("step", "log_loss", "auc")]
    assert list(reference.results.values()) == expected
    assert select_results(run_json_command("status", reference.run)) == reference.results
    assert api.evaluate(reference.run, reference.holdout, step="best") == best


@pytest.mark.slow
def test_the_best_step_outlasts_the_loss_of_the_leader_and_of_a_machine(reference, tmp_path):
    options = "--validate", reference.holdout, "--store", f"sqlite://{tmp_path}/store.sqlite"
    options += "--archive-interval", 70, "--failure-timeout", 3, "--min-workers", 3
    with ExitStack() as stack:
        coordinators = {
            name: start_coordinator(stack, reference.job, tmp_path / name, *options)
            for name in ("first", "second")
        }
        urls = ",".join(url for _, url in coordinators.values())
        machines = [start_machine(stack, urls, tmp_path / name) for name in "abcd"]
        [leader_name, *_] = wait_until(
            lambda: [x for x in coordinators if list_events(tmp_path / x, "validation")],
            COMMAND_TIMEOUT_S,
        )
        coordinators.pop(leader_name)[0].kill()
        [(_, url)] = coordinators.values()
        machines[0].kill()
        shutil.rmtree(tmp_path / "a", ignore_errors=True)
        wait_for_status(url, lambda status: status.saved_step == 300)
        exported = run_json_command("export", url, "--step", "best", "--output", tmp_path / "best")
        assert exported["step"] == reference.results["best_step"]
        assert select_results(wait_until_finished(url)) == reference.results
        with urllib.request.urlopen(f"{url}/metrics") as response:
            lines = response.read().decode().splitlines()
    for name, value in reference.results.items():
        assert f"exactring_{name} {float(value)}" in lines


@pytest.mark.slow
def test_the_bundle_the_backup_and_a_replay_have_the_best_step(reference, tmp_path):
    bundle, backup = tmp_path / "bundle", tmp_path / "backup"
    options = "--validate", reference.holdout, "--exit-when-done"
    for name, job, other_options in (
        ("run", reference.job, ("--output", bundle, "--backup", backup)),
        ("replay", bundle, ()),
    ):
        with ExitStack() as stack:
            coordinator, url = start_coordinator(
                stack, job, tmp_path / name, *options, *other_options
            )
            for machine in "ab":
                start_machine(stack, url, tmp_path / f"{name}-{machine}", "--exit-when-done")
            wait_until(lambda: list_events(tmp_path / name, "validation"), COMMAND_TIMEOUT_S)  # noqa: B023
            for child in list_evaluators(coordinator):
                child.kill()
            assert coordinator.wait(COMMAND_TIMEOUT_S) == 0
    for source in (tmp_path / "run", tmp_path / "replay", bundle, backup):
        assert select_results(run_json_command("status", source)) == reference.results
    metrics = api.evaluate(bundle, reference.holdout, step="best")
    assert metrics.log_loss == reference.results["best_log_loss"]
    assert api.export(backup, tmp_path / "best", step="best").weights_hash == metrics.weights_hash
    run_command("report", bundle, "--output", page := tmp_path / "report.html")
    assert f"<td>best</td><td>{metrics.step}</td>" in page.read_text()


@pytest.mark.slow
def test_rows_that_cannot_be_read_fail_the_command_and_the_next_start_validates(
    reference, tmp_path
):
    holdout, run = tmp_path / "holdout.parquet", tmp_path / "run"
    arguments = "coordinator", reference.job, "--run-dir", run, "--listen", "127.0.0.1:0"
    assert holdout.name in run_command(*arguments, "--validate", holdout, exit_code=2).stderr
    options = "--validate", holdout, "--exit-when-done", "--failure-timeout", 2
    with ExitStack() as stack:
        shutil.copy(reference.holdout, holdout)
        coordinator, url = start_coordinator(stack, reference.job, run, *options)
        holdout.unlink()
        for name in "ab":
            start_machine(stack, url, tmp_path / name)
        status = json.loads(coordinator.communicate(timeout=COMMAND_TIMEOUT_S)[0])
        assert (coordinator.returncode, status["state"]) == (5, "finished")
        assert holdout.name in status["validation_error"]
        assert status["pending_validation_steps"] == VALIDATION_STEPS
        with pytest.raises(InputError, match="--step best"):
            api.load_model(run, step="best")

        shutil.copy(reference.holdout, holdout)
        listen_options = "--listen", url.removeprefix("http://")
        coordinator, _ = start_coordinator(stack, reference.job, run, *options, *listen_options)
        status = json.loads(coordinator.communicate(timeout=COMMAND_TIMEOUT_S)[0])
        assert (coordinator.returncode, select_results(status)) == (0, reference.results)


@pytest.mark.slow
def test_no_bundle_is_written_until_every_step_is_validated(reference, tmp_path):
    holdout, run, bundle = tmp_path / "holdout.parquet", tmp_path / "run", tmp_path / "bundle"
    options = "--validate", holdout, "--output", bundle, "--exit-when-done", "--failure-timeout", 2
    with ExitStack() as stack:
        shutil.copy(reference.holdout, holdout)
        coordinator, url = start_coordinator(stack, reference.job, run, *options)
        holdout.unlink()
        machines = [start_machine(stack, url, tmp_path / x, "--exit-when-done") for x in "ab"]
        assert coordinator.wait(COMMAND_TIMEOUT_S) == 5
        assert not bundle.exists()
        assert holdout.name in list_events(run, "export_failed")[-1]["reason"]

        shutil.copy(reference.holdout, holdout)
        listen_options = "--listen", url.removeprefix("http://")
        coordinator, _ = start_coordinator(stack, reference.job, run, *options, *listen_options)
        assert [item.wait(COMMAND_TIMEOUT_S) for item in (coordinator, *machines)] == [0, 0, 0]
    assert select_results(run_json_command("status", bundle)) == reference.results


def test_a_repeated_command_completes_the_backup_of_its_bundle(reference, tmp_path):
    run, bundle, backup = tmp_path / "run", tmp_path / "bundle", tmp_path / "backup"
    options = "--validate", reference.holdout, "--output", bundle, "--backup", backup
    options += "--exit-when-done", "--failure-timeout", 2
    with ExitStack() as stack:
        coordinator, url = start_coordinator(stack, reference.job, run, *options)
        (backup / "checkpoints").touch()  # a file in place of the directory fails every upload
        machines = [start_machine(stack, url, tmp_path / x, "--exit-when-done") for x in "ab"]
        assert coordinator.wait(COMMAND_TIMEOUT_S) == 5
        checksums = (bundle / "SHA256SUMS").read_bytes()

        (backup / "checkpoints").unlink()
        command = "coordinator", reference.job, "--run-dir", run, *options, "--listen"
        assert "no worker has connected" in run_command(*command, "127.0.0.1:0", exit_code=5).stderr
        run_command(*command, url.removeprefix("http://"))
        assert [machine.wait(COMMAND_TIMEOUT_S) for machine in machines] == [0, 0]
        run_command(*command, "127.0.0.1:0")
    assert (bundle / "SHA256SUMS").read_bytes() == checksums
    run_command("export", backup, "--step", "best", "--output", tmp_path / "best")
    status = run_json_command("status", tmp_path / "best")
    assert status["saved_step"] == reference.results["best_step"]
    assert select_results(run_json_command("status", backup)) == reference.results


@pytest.mark.slow
@pytest.mark.parametrize("ending", ["exit_when_done", "output", "sigterm"])
def test_results_that_the_backup_lacks_fail_the_command_and_the_next_start_writes_them(
    reference, tmp_path, ending
):
    run, backup = tmp_path / "run", tmp_path / "backup"
    options = "--validate", reference.holdout, "--backup", backup, "--failure-timeout", 2
    options += ("--output", tmp_path / "bundle") if ending == "output" else ()
    exit_options = () if ending == "sigterm" else ("--exit-when-done",)
    with ExitStack() as stack:
        coordinator, url = start_coordinator(stack, reference.job, run, *options, *exit_options)
        for name in "ab":
            start_machine(stack, url, tmp_path / name)
        [evaluator] = wait_until(lambda: list_evaluators(coordinator), COMMAND_TIMEOUT_S)
        evaluator.suspend()  # so that the last backup precedes the last result
        wait_for_status(url, lambda status: status.backup_step == 300)
        (backup / "events").rename(tmp_path / "events")
        (backup / "events").touch()  # a file in place of the directory fails every write
        evaluator.resume()
        if ending == "sigterm":
            wait_until_finished(url)
            coordinator.terminate()
        assert coordinator.wait(COMMAND_TIMEOUT_S) == 5
        assert "validation results" in list_events(run, "backup_failed")[-1]["reason"]

        (backup / "events").unlink()
        (tmp_path / "events").rename(backup / "events")
        assert select_results(run_json_command("status", backup)) != reference.results
        command = "coordinator", reference.job, "--run-dir", run, *options, "--exit-when-done"
        run_command(*command, "--listen", url.removeprefix("http://"))
    assert select_results(run_json_command("status", backup)) == reference.results


@pytest.mark.parametrize("saved_step", [100, 300])
def test_the_best_step_of_an_unfinished_backup_has_a_warning(saved_step, caplog):
    steps = {"saved_step": saved_step, "validation_step": saved_step, "best_step": 40}
    assert get_best_step(Status(state="stopped", total_steps=300, **steps)) == 40
    assert ("best up to step 100 only" in caplog.text) == (saved_step == 100)


@pytest.mark.slow
@pytest.mark.parametrize("location", ["run", "backup"])
def test_new_rows_replace_results_with_later_times(reference, tmp_path, location):
    """Another directory has validated the backup since, or a clock was ahead."""
    run, backup = shutil.copytree(reference.run, tmp_path / "run"), tmp_path / "backup"
    log = run / "coordinator/events.jsonl"
    other_fields = {"rows_hash": "other", "log_loss": 9.0}
    later_lines = [
        encode_result(time.time() + 3600, decode_result_fields(line) | other_fields)
        for line in decode_results(log.read_bytes())
    ]
    if location == "run":
        log.write_bytes(log.read_bytes() + b"".join(later_lines))
    else:
        api.train(reference.job, run, threads=1, options=api.RunOptions(backup_path=backup))
        BackupStore(backup).write_results(later_lines)
    options = api.RunOptions(backup_path=backup if location == "backup" else None)
    api.train(reference.job, run, threads=1, validate=reference.holdout, options=options)
    assert select_results(run_json_command("status", tmp_path / location)) == reference.results


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="readers take the last rows")
def test_finished_backup_keeps_a_best_step_after_an_older_directory_validates_other_rows(
    reference, tmp_path
):
    backup = tmp_path / "backup"
    pq.write_table(build_loans(500, 3), other_rows := tmp_path / "other.parquet")

    def train_directory(directory, rows, until_step=None):
        options = api.RunOptions(backup_path=backup, until_step=until_step)
        api.train(reference.job, directory, threads=1, validate=rows, options=options)

    train_directory(shutil.copytree(reference.run, tmp_path / "finished"), reference.holdout)
    train_directory(tmp_path / "older", other_rows, 20)
    status = run_json_command("status", backup)
    assert status["best_step"] is not None, status["validation_error"]
