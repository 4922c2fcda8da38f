"""A lost, damaged or foreign validation result never changes the best step."""

import json
import re
import shutil
from contextlib import ExitStack

import psutil
import pytest

from exactring import api
from exactring.audit.archive_recomputation import ArchiveRecomputer
from exactring.cluster.client import UnreachableError
from exactring.cluster.validation_log import decode_results, list_missing_steps
from exactring.errors import IncompleteCopyError, InputError
from exactring.saved_state import sources
from exactring.storage.backups.store import BackupStore
from tests.support.cluster.job_endings import (
    STEP_COUNT,
    build_ended_job,
    build_read_fault,
    copy_outputs,
    use_prelude,
)
from tests.support.commands import (
    COMMAND_TIMEOUT_S,
    list_events,
    run_command,
    run_json_command,
    start_coordinator,
    start_machine,
    wait_for_status,
)
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow

FULL_DISK_PRELUDE = """
import errno, os
from exactring.cluster.coordinator import storage
open_output = storage.open_output

def open_unless_full(path, mode):
    if (path.parent / "full").exists():
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    return open_output(path, mode)

storage.open_output = open_unless_full
"""


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    return build_ended_job(tmp_path_factory.mktemp("validation-results"))


@pytest.fixture
def ended(original, tmp_path):
    return copy_outputs(original, tmp_path)


def lower_last_loss(path):
    """Flip one bit of the last result, so that its step would be the best."""
    content = bytearray(path.read_bytes())
    *_, match = re.finditer(rb'"event":"validation",[^\n]*?"log_loss":(\d)\.(\d)', content)
    index = match.start(2 if match[1] == b"0" else 1)
    digit = content[index] - ord("0")
    content[index] ^= 1 << (digit.bit_length() - 1)
    path.write_bytes(content)


def test_a_damaged_result_is_refused_and_evaluated_again(ended):
    lower_last_loss(ended.run / "coordinator/events.jsonl")
    with pytest.raises(InputError, match="damaged"):
        api.load_model(ended.run, step="best")
    status = api.train(ended.job, ended.run, threads=1, validate=ended.holdout)
    assert status.best_step == run_json_command("status", ended.run)["best_step"] == ended.best_step


def test_a_log_that_has_lost_its_last_results_names_no_best_step(ended):
    path = ended.run / "coordinator/events.jsonl"
    content = path.read_bytes()
    _, second, *_ = re.finditer(rb'\n[^\n]*"event":"validation",', content)
    path.write_bytes(content[: second.start() + 1])
    with pytest.raises(InputError, match="not validated"):
        api.load_model(ended.run, step="best")


def test_an_earlier_event_log_that_arrives_late_replaces_no_later_one(ended):
    store = BackupStore(ended.backup)
    expected = store.read_events()
    store.write_events(expected.splitlines(keepends=True)[0])
    assert store.read_events() == expected
    store.write_events((ended.run / "coordinator/events.jsonl").read_bytes())
    [path] = (ended.backup / "events").glob("[0-9]*")
    path.unlink()
    assert run_json_command("status", ended.backup)["best_step"] == ended.best_step


def test_another_job_neither_writes_results_to_a_backup_nor_changes_its_best_step(ended, tmp_path):
    path, run = tmp_path / "shared", tmp_path / "other"
    options = "--backup", path, "--validate", ended.holdout, "--failure-timeout", 2
    with ExitStack() as stack:
        coordinator, url = start_coordinator(
            stack, ended.other_job, run, *options, "--exit-when-done"
        )
        shutil.rmtree(path)  # as if the store had been down at the start
        shutil.copytree(ended.backup, path)
        for name in "ab":
            start_machine(stack, url, tmp_path / name)
        assert coordinator.wait(COMMAND_TIMEOUT_S) == 5
    names = [sorted(x.name for x in (item / "events").iterdir()) for item in (path, ended.backup)]
    assert names[0] == names[1]
    shutil.copy(run / "events.jsonl", path / "events/9.jsonl")  # as an earlier release did
    fields = "best_step", "best_log_loss"
    status, expected = (run_json_command("status", item) for item in (path, ended.backup))
    assert [status[name] for name in fields] == [expected[name] for name in fields]


def test_a_full_disk_keeps_no_result_from_the_bundle_and_the_backup(
    original, tmp_path, monkeypatch
):
    run, bundle, backup = (tmp_path / name for name in ("run", "bundle", "backup"))
    options = "--validate", original.holdout, "--output", bundle, "--backup", backup
    with ExitStack() as stack:
        use_prelude(monkeypatch, FULL_DISK_PRELUDE)
        _, url = start_coordinator(stack, original.job, run, *options)
        (run / "full").touch()
        for name in "ab":
            start_machine(stack, url, tmp_path / name)
        wait_until(bundle.exists, COMMAND_TIMEOUT_S)
        assert run_json_command("status", bundle)["best_step"] == original.best_step
        status = wait_for_status(url, lambda item: item.state == "finished")
        assert "No space left" in status.validation_error
        assert run_json_command("status", backup)["best_step"] == original.best_step
        (run / "full").unlink()
        wait_for_status(url, lambda item: item.saved_step and not item.validation_error)
    results = (run / "events.jsonl").read_bytes().count(b'"event":"validation",')
    assert results == STEP_COUNT // 20


def test_a_bundle_has_no_row_that_a_validation_error_quotes(ended, tmp_path):
    event = {"time": 1.0, "event": "validation_failed", "reason": "line 9 has 'SECRET'"}
    line = json.dumps(event, separators=(",", ":"))
    with (ended.run / "coordinator/events.jsonl").open("a") as file:
        file.write(f"{line}\n{line[:-2]}\n")
    api.export(ended.run, bundle := tmp_path / "new")
    events = (bundle / "events.jsonl").read_text()
    assert "validation_failed" in events and "SECRET" not in events
    assert run_json_command("status", bundle)["best_step"] == ended.best_step


def test_an_unreadable_event_log_prevents_no_export(ended, tmp_path, monkeypatch):
    use_prelude(monkeypatch, build_read_fault(ended.run / "coordinator/events.jsonl"))
    assert "event log" in run_json_command("status", ended.run)["validation_error"]
    assert "left out" in run_command("export", ended.run, "--output", tmp_path / "new").stderr


def test_a_coordinator_replaces_its_unreadable_event_log(original, tmp_path, monkeypatch):
    (run := tmp_path / "run").mkdir()
    (run / "events.jsonl").write_text('{"time":1,"event":"term_started"}\n')
    options = "--validate", original.holdout, "--output", tmp_path / "bundle", "--exit-when-done"
    with ExitStack() as stack:
        use_prelude(monkeypatch, build_read_fault(run / "events.jsonl"))
        coordinator, url = start_coordinator(stack, original.job, run, *options)
        monkeypatch.undo()
        for name in "ab":
            start_machine(stack, url, tmp_path / name)
        assert json.loads(coordinator.communicate(timeout=COMMAND_TIMEOUT_S)[0])["saved_step"]
        assert coordinator.returncode == 0
    for source in run, tmp_path / "bundle":
        assert run_json_command("status", source)["best_step"] == original.best_step


def test_a_start_without_validation_gives_the_backup_the_logged_results(ended):
    shutil.rmtree(ended.backup / "events")
    run_command(
        "train", ended.job, "--run-dir", ended.run, "--threads", 1, "--backup", ended.backup
    )
    assert run_json_command("status", ended.backup)["best_step"] == ended.best_step


def test_a_bundle_without_the_archive_of_the_best_step_names_no_other(ended, tmp_path, monkeypatch):
    def fail_recomputation(*_, **__):
        raise InputError("the dataset is gone")

    monkeypatch.setattr(ArchiveRecomputer, "compute_archive", fail_recomputation)
    shutil.rmtree(ended.backup / f"checkpoints/step-{ended.best_step:09d}")
    with pytest.raises(IncompleteCopyError, match="lacks 1 archives"):
        api.export(ended.backup, tmp_path / "new")
    assert run_json_command("status", tmp_path / "new")["best_step"] == ended.best_step


def test_steps_that_were_trained_without_validation_are_named(original, tmp_path):
    run, output = tmp_path / "run", tmp_path / "model.safetensors"
    arguments = "train", original.job, "--run-dir", run, "--threads", 1
    run_command(*arguments, "--until-step", 70)
    status = run_json_command(*arguments, "--validate", original.holdout)
    assert status["skipped_validation_steps"] == [20, 40, 60]
    result = run_command("export-float", run, "--step", "best", "--output", output)
    assert "leaves out steps [20, 40, 60]" in result.stderr
    assert not run_json_command("status", original.bundle)["skipped_validation_steps"]


def test_a_damaged_result_of_a_stop_is_refused(original, tmp_path):
    options = "--validate", original.holdout, "--until-step", 30, "--threads", 1
    run_command("train", original.job, "--run-dir", tmp_path / "run", *options)
    lower_last_loss(tmp_path / "run/coordinator/events.jsonl")
    status = run_json_command("status", tmp_path / "run")
    assert (status["best_step"], status["pending_validation_steps"]) == (None, [30])
    with pytest.raises(InputError, match="damaged"):
        api.load_model(tmp_path / "run", step="best")


def test_a_result_without_a_checksum_is_compared_by_its_loss(ended, tmp_path):
    log = (ended.run / "coordinator/events.jsonl").read_bytes()
    (path := tmp_path / "events.jsonl").write_bytes(log := re.sub(rb',"crc32":\d+', b"", log))
    lower_last_loss(path)
    lines, entries = decode_results(log), BackupStore(ended.backup).read_history().entries
    assert list_missing_steps(log, lines, entries) == []
    assert list_missing_steps(path.read_bytes(), lines, entries) == [STEP_COUNT]


def test_an_export_reads_the_directory_if_the_coordinator_exits(ended, tmp_path, monkeypatch):
    def exit_coordinator(_):
        monkeypatch.undo()
        raise UnreachableError("cannot reach the coordinator")

    monkeypatch.setattr(sources, "find_client", lambda _: object())
    monkeypatch.setattr(sources, "wait_for_validation", exit_coordinator)
    api.export(ended.run, tmp_path / "new")
    assert run_json_command("status", tmp_path / "new")["best_step"] == ended.best_step


def test_sigterm_to_the_evaluating_process_fails_no_validation(original, tmp_path):
    """A signal to the process group also reaches that child of the coordinator."""
    run, options = tmp_path / "run", ("--validate", original.holdout)
    with ExitStack() as stack:
        coordinator, url = start_coordinator(stack, original.job, run, *options)
        for name in "ab":
            start_machine(stack, url, tmp_path / name)
        wait_until(lambda: list_events(run, "validation_started"), COMMAND_TIMEOUT_S)
        children = psutil.Process(coordinator.pid).children()
        [evaluator] = [x for x in children if "exactring.scoring.validation" in x.cmdline()]
        evaluator.terminate()
        status = wait_for_status(url, lambda item: item.state == "finished")
        assert evaluator.is_running() and evaluator.status() != psutil.STATUS_ZOMBIE
    assert status.best_step == original.best_step
