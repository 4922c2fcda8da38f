"""Exit code 0 of `coordinator --output` and `export` means a right, durable bundle and backup."""

import json
import os
import shutil
import signal
import urllib.error
import urllib.request
from contextlib import ExitStack

import psutil
import pytest

from exactring import api
from exactring.audit import export
from exactring.audit.archive_recomputation import ArchiveRecomputer
from exactring.audit.report.page import write_report
from exactring.errors import IncompleteCopyError, InputError
from exactring.saved_state.checksums import write_checksums
from exactring.storage.directories.run_directory import FOLLOWED_JOB_FILE
from tests.support import commands
from tests.support.backups import flip_bit, train_job
from tests.support.bundles import append_ledger_step, forge_ledger
from tests.support.cluster.job_endings import STEP_COUNT, build_ended_job, copy_outputs, use_prelude
from tests.support.commands import (
    COMMAND_TIMEOUT_S,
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
from tests.support.ports import find_free_ports
from tests.support.s3_server import BUCKET, S3Server, requires_s3
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow

OVERFLOWING_JOB = """seed = 7
steps = 100
global_batch_size = 256
data.synthetic.record_count = 100_000
data.synthetic.numeric_column_count = 8
data.synthetic.categorical_cardinalities = [50]
model.hidden_sizes = [128, 128, 128, 128, 128]
optimizer = {learning_rate = 0.85, weight_decay = 0, warmup_steps = 0}
"""


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    return build_ended_job(tmp_path_factory.mktemp("repeated-ending"))


@pytest.fixture
def ended(original, tmp_path):
    return copy_outputs(original, tmp_path)


def repeat_command(ended, *options, exit_code=0):
    """No worker is left."""
    arguments = "coordinator", ended.job, "--run-dir", ended.run.parent / "repetition"
    arguments += "--listen", "127.0.0.1:0", "--output", ended.bundle, "--backup", ended.backup
    return run_command(*arguments, "--failure-timeout", 1, *options, exit_code=exit_code)


@pytest.mark.parametrize(
    "pattern", ["ledgers/*300-*", "*/*300/*.shard", "*/*020/*.shard", "preprocessing/*"]
)
def test_a_backup_with_a_flipped_bit_is_not_complete(ended, pattern):
    flip_bit(min(ended.backup.glob(pattern)), 10)
    assert "--backup is incomplete" in repeat_command(ended, exit_code=5).stderr


@pytest.mark.parametrize("damage", [(b'"auc":0.', b'"auc":0.12345'), (b'"curves"', b'"burves"')])
def test_the_report_skips_a_damaged_copy_of_a_result(ended, tmp_path, damage):
    def read_quality():
        write_report(ended.bundle, tmp_path / "report.html")
        return (tmp_path / "report.html").read_text().split("On the rows of --validate")[1][:2000]

    expected, content = read_quality(), (ended.bundle / "events.jsonl").read_bytes()
    line = [x for x in content.splitlines(True) if b'"event":"validation"' in x][-1]
    assert damage[0] in line
    (ended.bundle / "events.jsonl").write_bytes(content + line.replace(*damage, 1))
    write_checksums(ended.bundle)
    assert read_quality() == expected


def test_the_backup_gets_the_results_of_the_bundle(ended):
    shutil.rmtree(ended.backup / "events")
    repeat_command(ended)
    assert run_json_command("status", ended.backup)["best_step"] == ended.best_step


def test_a_bundle_without_the_results_is_not_that_of_a_validated_job(ended):
    (ended.run / "coordinator/events.jsonl").unlink()
    shutil.rmtree(ended.bundle)
    api.export(ended.run, ended.bundle)
    repeat_command(ended)
    stderr = repeat_command(ended, "--validate", ended.holdout, exit_code=2).stderr
    assert "without the validation results" in stderr


def test_an_export_refuses_a_bundle_with_another_best_step(ended):
    api.train(ended.job, ended.run, threads=1, validate=ended.job.parent / "training.parquet")
    with pytest.raises(InputError, match=f"whose best step is {ended.best_step}"):
        api.export(ended.run, ended.bundle)


def test_an_export_of_the_last_step_waits_for_its_validation(original, tmp_path):
    bundle = tmp_path / "bundle"
    with ExitStack() as stack:
        options = "--validate", original.holdout
        coordinator, url = start_coordinator(stack, original.job, tmp_path / "run", *options)
        for name in "ab":
            start_machine(stack, url, tmp_path / name)
        [evaluator] = wait_until(
            lambda: [
                child
                for child in psutil.Process(coordinator.pid).children()
                if "exactring.scoring.validation" in child.cmdline()
            ],
            COMMAND_TIMEOUT_S,
        )
        evaluator.suspend()
        wait_for_status(url, lambda status: status.saved_step == STEP_COUNT)
        exporter = stack.enter_context(commands.start_command("export", url, "--output", bundle))
        wait_until(lambda: list(tmp_path.glob("*bundle*/model.safetensors")), COMMAND_TIMEOUT_S)
        evaluator.resume()
        assert exporter.wait(COMMAND_TIMEOUT_S) == 0
    assert run_json_command("status", bundle)["best_step"] == original.best_step


def test_a_bundle_that_lacks_an_archive_fails_each_repetition(tmp_path):
    (source := tmp_path / "rows.csv").write_text(
        "x,y\n" + "".join(f"{i},{i % 2}\n" for i in range(99))
    )
    run_command("prepare", source, "--label", "y", "--output", dataset := tmp_path / "dataset")
    (job := tmp_path / "job.toml").write_text(
        'seed = 1\nsteps = 12\nglobal_batch_size = 8\ndata.path = "dataset"\n'
        "model.hidden_sizes = [8]\n"
    )
    train_job(job, run := tmp_path / "run", "--archive-interval", 4)
    for path in run.glob("machines/*/checkpoints/step-000000008/*.chunks"):
        path.unlink()
    dataset.rename(tmp_path / "moved")  # so the archive cannot be recomputed
    for _ in range(2):
        result = run_command("export", run, "--output", tmp_path / "bundle", exit_code=5)
        assert "lacks 1 archives" in result.stderr
    (tmp_path / "moved").rename(dataset)
    arguments = "coordinator", job, "--run-dir", tmp_path / "new", "--listen", "127.0.0.1:0"
    result = run_command(*arguments, "--output", tmp_path / "bundle", exit_code=5)
    assert "lacks 1 archives" in result.stderr


def test_a_repeated_export_syncs_the_bundle_that_it_finds(ended, monkeypatch):
    synced, written = set(), set()
    monkeypatch.setattr(os, "fsync", lambda item: synced.add(os.fstat(item).st_ino))
    monkeypatch.setattr(os, "utime", lambda item, **_: written.add(os.fstat(item).st_ino))
    api.export(ended.run, ended.bundle)
    paths = ended.bundle.parent, ended.bundle, *ended.bundle.rglob("*")
    assert [path for path in paths if path.stat().st_ino not in synced] == []
    # An earlier fsync may have failed, and the next one reports nothing without a new write.
    assert {path.stat().st_ino for path in paths if path.is_dir()} <= written


@pytest.mark.parametrize("name", ["bundle", "backup"])
def test_a_repeated_coordinator_fails_if_it_cannot_sync_what_it_finds(ended, monkeypatch, name):
    prelude = f"""
import errno, os
fsync = os.fsync

def sync_or_fail(descriptor):
    if os.path.samestat(os.fstat(descriptor), os.stat({str(getattr(ended, name))!r})):
        raise OSError(errno.EIO, os.strerror(errno.EIO))
    fsync(descriptor)

os.fsync = sync_or_fail
"""
    use_prelude(monkeypatch, prelude)
    result = repeat_command(ended, exit_code=1 if name == "bundle" else 5)
    assert "Input/output error" in result.stderr


def test_the_bundle_of_another_job_does_not_complete_a_stopped_one(original, tmp_path):
    job, bundle = write_job_file(tmp_path / "job.toml", ENDLESS_STEP_COUNT), tmp_path / "bundle"
    with ExitStack() as stack:
        coordinator, url = start_coordinator(stack, job, tmp_path / "run", "--output", bundle)
        for name in "ab":
            start_machine(stack, url, tmp_path / name)
        wait_for_progress(url)
        shutil.copytree(original.bundle, bundle)
        coordinator.terminate()
        assert coordinator.wait(COMMAND_TIMEOUT_S) == 1


@pytest.mark.parametrize("name", ["model.safetensors", "SHA256SUMS"])
def test_a_bundle_that_is_damaged_before_the_last_backup_releases_no_worker(
    tmp_path, monkeypatch, name
):
    job, bundle, run = write_job_file(tmp_path / "job.toml"), tmp_path / "bundle", tmp_path / "run"
    monkeypatch.setenv("EXACTRING_FAILPOINTS", str(tmp_path))
    (failpoint := tmp_path / "backup.before_manifest").write_text("block")
    options = "--output", bundle, "--backup", tmp_path / "backup", "--failure-timeout", 2
    with ExitStack() as stack:
        coordinator, url = start_coordinator(stack, job, run, *options, "--exit-when-done")
        machines = [start_machine(stack, url, tmp_path / x, "--exit-when-done") for x in "ab"]
        wait_until(lambda: list_events(run, "export_completed"), COMMAND_TIMEOUT_S)
        flip_bit(bundle / name, -2)
        failpoint.unlink()
        assert coordinator.wait(COMMAND_TIMEOUT_S) == 5
        assert "damaged bundle" in list_events(run, "export_failed")[-1]["reason"]
        assert [machine.poll() for machine in machines] == [None, None]


def test_a_finished_job_does_not_end_the_workers_of_the_next(original, tmp_path):
    job = write_job_file(tmp_path / "job.toml", ENDLESS_STEP_COUNT)
    with ExitStack() as stack:
        coordinator, url = start_coordinator(stack, job, tmp_path / "run")
        machines = [start_machine(stack, url, tmp_path / x, "--exit-when-done") for x in "ab"]
        wait_for_progress(url)
        coordinator.kill()
        coordinator.wait()
        listen_options = "--listen", url.removeprefix("http://")
        arguments = "--run-dir", tmp_path / "finished", *listen_options, "--failure-timeout", 10
        run_command("coordinator", original.job, *arguments, "--output", original.bundle)
        start_coordinator(stack, job, tmp_path / "run", *listen_options)
        wait_until(
            lambda: (
                any(item.poll() is not None for item in machines)
                or len(list_events(tmp_path / "run", "generation_started")) > 1
                or list_events(tmp_path / "run", "generation_adopted")
            ),
            COMMAND_TIMEOUT_S,
        )
        assert [machine.poll() for machine in machines] == [None, None]
        wait_for_progress(url)


def test_a_finished_job_answers_the_documented_routes(original, tmp_path):
    options = "--output", original.bundle, "--failure-timeout", 600
    with ExitStack() as stack:
        _, url = start_coordinator(stack, original.job, tmp_path / "run", *options)
        wait_for_status(url, bool)
        assert run_json_command("stop", url)["saved_step"] == STEP_COUNT
        assert run_command("ledger", url).stdout == (original.bundle / "ledger.jsonl").read_text()
        with urllib.request.urlopen(f"{url}/metrics") as response:
            assert f"exactring_saved_step {STEP_COUNT}".encode() in response.read()
        with pytest.raises(urllib.error.HTTPError, match="503"):
            urllib.request.urlopen(f"{url}/v1/checkpoint")


def test_the_export_and_the_validation_do_not_use_the_advertised_address(original, tmp_path):
    """Nothing listens at the advertised address, since the listener has another of loopback."""
    options = "--output", tmp_path / "bundle", "--validate", original.holdout, "--exit-when-done"
    options += "--advertise", "127.0.0.2", "--failure-timeout", 2
    with ExitStack() as stack:
        coordinator, url = start_coordinator(stack, original.job, tmp_path / "run", *options)
        for name in "ab":
            start_machine(stack, url.replace("127.0.0.2", "127.0.0.1"), tmp_path / name)
        assert coordinator.wait(COMMAND_TIMEOUT_S) == 0


@requires_s3
@pytest.mark.parametrize("fault", ["unwritable", "unreadable", "missing bucket"])
def test_an_object_store_that_cannot_take_the_bundle_is_refused(tmp_path, monkeypatch, fault):
    job = write_job_file(tmp_path / "job.toml")
    allowed_kinds = () if fault == "unreadable" else ("HEAD", "GET", "LIST")
    url = f"s3://{'missing' if fault == 'missing bucket' else BUCKET}/bundle"
    with S3Server(tmp_path / "store") as server, ExitStack() as stack:
        server.configure_clients(monkeypatch)
        if fault == "missing bucket":
            server.inject_fault = lambda _: (404, "NoSuchBucket")
        else:
            server.inject_fault = lambda x: (
                None if x.kind in allowed_kinds else (403, "AccessDenied")
            )
        arguments = "coordinator", job, "--run-dir", tmp_path / "run", "--listen", "127.0.0.1:0"
        coordinator = stack.enter_context(commands.start_command(*arguments, "--output", url))
        wait_until(
            lambda: coordinator.poll() is not None or (tmp_path / "run/cluster.json").exists()
        )
        assert coordinator.poll() == 2


def test_a_store_inside_a_bundle_is_refused(ended, tmp_path):
    arguments = (
        "coordinator",
        ended.bundle,
        "--run-dir",
        tmp_path / "new",
        "--listen",
        "127.0.0.1:0",
    )
    with commands.start_command(
        *arguments, "--store", f"sqlite://{ended.bundle}/db"
    ) as coordinator:
        wait_until(lambda: coordinator.poll() is not None or (ended.bundle / "db").exists())
        assert coordinator.poll() == 2


def finish_ring_replay(bundle, directory, *options, exit_code=0):
    """Replay on two machines until they exit. Returns the command's arguments, but --run-dir."""
    options += "--exit-when-done", "--parallel-intervals", 1, "--failure-timeout", 2
    with ExitStack() as stack:
        coordinator, url = start_coordinator(stack, bundle, directory / "run", *options)
        machines = [start_machine(stack, url, directory / x, "--exit-when-done") for x in "ab"]
        exit_codes = [item.wait(COMMAND_TIMEOUT_S) for item in (coordinator, *machines)]
        assert exit_codes == [exit_code, 0, 0]
    return "coordinator", bundle, "--listen", "127.0.0.1:0", *options


@pytest.mark.parametrize("has_store", [False, True])
def test_a_ring_replay_is_repeated_after_its_machines_have_exited(original, tmp_path, has_store):
    options = ("--store", f"sqlite://{tmp_path}/store.sqlite") * has_store
    arguments = *finish_ring_replay(original.bundle, tmp_path, *options), "--run-dir"
    if has_store:
        # A standby has no history, but a result or the mark that it has followed a leader.
        for name in ("concluded", "followed"):
            shutil.copytree(
                tmp_path / "run", tmp_path / name, ignore=shutil.ignore_patterns("hist*")
            )
        (tmp_path / "followed/replay-result.json").unlink()
        shutil.copy(original.bundle / "job.json", tmp_path / "followed" / FOLLOWED_JOB_FILE)
        (tmp_path / "run/replay-result.json").unlink()
        for name in ("concluded", "followed"):
            assert run_json_command(*arguments, tmp_path / name)["verdict"] == "complete"
        assert "took no part" in run_command(*arguments, tmp_path / "new", exit_code=2).stderr
        assert not (tmp_path / "new/replay-result.json").exists()
    assert run_json_command(*arguments, tmp_path / "run")["verdict"] == "complete"


@pytest.mark.parametrize("is_leader_running", [True, False])
def test_a_new_directory_cannot_join_a_finished_replay(original, tmp_path, is_leader_running):
    """It would follow the finished leader, or adopt the last step from the running machines."""
    options = "--parallel-intervals", 1, "--store", f"sqlite://{tmp_path}/store.sqlite"
    with ExitStack() as stack:
        leader, url = start_coordinator(stack, original.bundle, tmp_path / "run", *options)
        for name in "ab":
            start_machine(stack, url, tmp_path / name)
        wait_for_status(url, lambda status: status.state == "finished")
        if not is_leader_running:
            leader.terminate()
            leader.wait(COMMAND_TIMEOUT_S)
        address = "127.0.0.1:0" if is_leader_running else url.removeprefix("http://")
        options += "--run-dir", tmp_path / "new", "--listen", address, "--exit-when-done"
        for limit in ("--until-step", STEP_COUNT - 1), (), ():
            result = run_command("coordinator", original.bundle, *options, *limit, exit_code=2)
            assert "took no part" in result.stderr


def test_a_ring_replay_repeats_a_mismatch_that_only_its_store_has(ended, tmp_path):
    """So it is for a killed leader, if its standby has found the mismatch."""
    forge_ledger(ended.bundle, 30, weights_hash="1" * 64)
    (directory := tmp_path / "replay").mkdir()
    options = "--store", f"sqlite://{directory}/store.sqlite"
    arguments = finish_ring_replay(ended.bundle, directory, *options, exit_code=4)
    (directory / "run/replay-result.json").unlink()
    result = run_json_command(*arguments, "--run-dir", directory / "run", exit_code=4)
    assert (result["verdict"], result["first_differing_step"]) == ("mismatch", 30)


def test_a_ring_replay_repeats_its_overflow_without_its_result(tmp_path):
    (job := tmp_path / "job.toml").write_text(OVERFLOWING_JOB)
    run_command("train", job, "--run-dir", tmp_path / "trained", "--threads", 1, exit_code=3)
    run_command("export", tmp_path / "trained", "--output", bundle := tmp_path / "bundle")
    step = append_ledger_step(bundle)
    arguments = finish_ring_replay(bundle, tmp_path, exit_code=4)
    expected = json.loads((path := tmp_path / "run/replay-result.json").read_text())
    assert (expected["verdict"], expected["first_differing_step"]) == ("mismatch", step)
    path.unlink()  # as after a kill before its write
    assert run_json_command(*arguments, "--run-dir", tmp_path / "run", exit_code=4) == expected


def test_a_repeated_ring_replay_reports_no_results_of_other_validation_rows(original, tmp_path):
    options = "--exit-when-done", "--parallel-intervals", 1, "--failure-timeout", 2, "--validate"
    arguments = original.bundle, tmp_path / "run", *options
    with ExitStack() as stack:
        coordinator, url = start_coordinator(stack, *arguments, original.holdout)
        machines = [start_machine(stack, url, tmp_path / x, "--exit-when-done") for x in "ab"]
        assert [item.wait(COMMAND_TIMEOUT_S) for item in (coordinator, *machines)] == [0, 0, 0]
        path = tmp_path / "run" / "replay-result.json"
        expected = path.read_bytes()
        for rows, exit_code in (original.holdout, 0), (original.job.parent / "training.parquet", 5):
            coordinator, _ = start_coordinator(stack, *arguments, rows)
            assert coordinator.wait(COMMAND_TIMEOUT_S) == exit_code
            assert path.read_bytes() == expected


@pytest.mark.parametrize("step", [1, 30])
def test_a_ring_replay_repeats_its_mismatch_after_its_machines_have_exited(ended, tmp_path, step):
    forge_ledger(ended.bundle, step, weights_hash="1" * 64)
    run, options = tmp_path / "replay", ("--exit-when-done", "--parallel-intervals", 1)
    options += "--failure-timeout", 2
    with ExitStack() as stack:
        coordinator, url = start_coordinator(stack, ended.bundle, run, *options)
        machines = [start_machine(stack, url, tmp_path / x, "--exit-when-done") for x in "ab"]
        assert [item.wait(COMMAND_TIMEOUT_S) for item in (coordinator, *machines)] == [4, 0, 0]
    expected = (run / "replay-result.json").read_bytes()
    arguments = "coordinator", ended.bundle, "--run-dir", run, "--listen", "127.0.0.1:0"
    assert f"step {step} " in run_command(*arguments, *options, exit_code=4).stderr
    assert (run / "replay-result.json").read_bytes() == expected


@pytest.mark.parametrize("name", ["ENOSPC", "EDQUOT", "EROFS"])
def test_an_output_on_a_full_or_read_only_disk_is_refused(tmp_path, monkeypatch, name):
    prelude = f"""
import errno, os, sys

def fail_creation(event, arguments):
    if event == "os.mkdir" and str(arguments[0]).endswith("week-12"):
        raise OSError(errno.{name}, os.strerror(errno.{name}))

sys.addaudithook(fail_creation)
"""
    use_prelude(monkeypatch, prelude)
    arguments = "coordinator", write_job_file(tmp_path / "job.toml"), "--run-dir", tmp_path / "run"
    arguments += "--listen", "127.0.0.1:0", "--output", tmp_path / "week-12/bundle"
    with commands.start_command(*arguments) as coordinator:
        wait_until(
            lambda: coordinator.poll() is not None or (tmp_path / "run/cluster.json").exists()
        )
        assert coordinator.poll() == 2


@pytest.mark.parametrize("has_other_rows", [False, True])
def test_a_backup_that_is_written_again_has_the_results_of_the_bundle(
    ended, tmp_path, has_other_rows
):
    shutil.rmtree(ended.backup)
    options = "--output", ended.bundle, "--backup", ended.backup, "--exit-when-done"
    options += ("--validate", ended.job.parent / "training.parquet") if has_other_rows else ()
    with ExitStack() as stack:
        coordinator, url = start_coordinator(stack, ended.job, tmp_path / "new", *options)
        for name in "ab":
            start_machine(stack, url, tmp_path / name)
        status = json.loads(coordinator.communicate(timeout=COMMAND_TIMEOUT_S)[0])
    assert (coordinator.returncode, status["best_step"]) == (0, ended.best_step)
    assert run_json_command("status", ended.backup)["best_step"] == ended.best_step


def test_a_finished_job_does_not_end_the_workers_of_its_replay(original, tmp_path):
    options = "--parallel-intervals", 1, "--until-step", 5
    with ExitStack() as stack:
        coordinator, url = start_coordinator(stack, original.bundle, tmp_path / "replay", *options)
        machines = [start_machine(stack, url, tmp_path / name) for name in "ab"]
        wait_for_status(url, lambda status: status.state == "stopped" and status.saved_step == 5)
        commands.kill_processes([coordinator, *machines])
        options = "--run-dir", tmp_path / "finished", "--listen", url.removeprefix("http://")
        options += "--output", original.bundle, "--failure-timeout", 30
        machines = [start_machine(stack, url, tmp_path / x, "--exit-when-done") for x in "ab"]
        run_command("coordinator", original.job, *options)
        assert [machine.poll() for machine in machines] == [None, None]


@pytest.mark.parametrize("has_same_settings", [False, True])
def test_a_job_that_completes_its_backup_takes_no_machine_from_the_next(
    tmp_path, monkeypatch, has_same_settings
):
    first = write_job_file(tmp_path / "first.toml"), tmp_path / "first"
    options = "--output", tmp_path / "bundle", "--backup", tmp_path / "backup", "--exit-when-done"
    exclusion, seed = "[[data.exclusions]]\nstart = 10\nstop = 500\n", 7 if has_same_settings else 8
    second_job = write_job_file(tmp_path / "second.toml", seed=seed, extra=exclusion)
    second = second_job, tmp_path / "second", "--archive-interval", 1
    monkeypatch.setenv("EXACTRING_FAILPOINTS", str(tmp_path))
    with ExitStack() as stack:
        coordinator, url = start_coordinator(stack, *first, *options)
        machines = [start_machine(stack, url, tmp_path / x, "--exit-when-done") for x in "ab"]
        assert [item.wait(COMMAND_TIMEOUT_S) for item in (coordinator, *machines)] == [0, 0, 0]
        shutil.rmtree(tmp_path / "backup")
        listen_options = "--listen", url.removeprefix("http://")
        (tmp_path / "coordinator.after_record").write_text("kill 5")  # before its last step
        coordinator, _ = start_coordinator(stack, *second, *listen_options)
        machines = [start_machine(stack, url, tmp_path / x, "--exit-when-done") for x in "ab"]
        assert coordinator.wait(COMMAND_TIMEOUT_S) == -signal.SIGKILL
        options += *listen_options, "--failure-timeout", 2
        assert start_coordinator(stack, *first, *options)[0].wait(COMMAND_TIMEOUT_S) == 5
        assert [machine.poll() for machine in machines] == [None, None]
        assert not list_events(first[1], "run_switched")


@pytest.mark.parametrize("has_standby", [False, True])
def test_a_signal_after_the_export_leaves_no_worker_waiting(tmp_path, monkeypatch, has_standby):
    prelude = """
import asyncio, os, signal
from exactring.cluster.coordinator.bundle_export import BundleExporter

async def wait_for_signal(_):
    os.kill(os.getpid(), signal.SIGTERM)
    await asyncio.Event().wait()

BundleExporter.confirm_bundle = wait_for_signal
"""
    job, [port] = write_job_file(tmp_path / "job.toml"), find_free_ports(1)
    options = "--output", tmp_path / "bundle", "--exit-when-done"
    options += ("--store", f"sqlite://{tmp_path}/store.sqlite") if has_standby else ()
    with ExitStack() as stack:
        use_prelude(monkeypatch, prelude)
        listen = "--listen", f"127.0.0.1:{port}"
        coordinator, url = start_coordinator(stack, job, tmp_path / "run", *options, *listen)
        monkeypatch.undo()
        others = []
        if has_standby:
            wait_until(lambda: commands.count_terms(tmp_path / "run"))
            others.append(start_coordinator(stack, job, tmp_path / "standby", *options)[0])
        others += [start_machine(stack, url, tmp_path / x, "--exit-when-done") for x in "ab"]
        assert coordinator.wait(COMMAND_TIMEOUT_S) == 0
        wait_until(lambda: all(process.poll() == 0 for process in others))


def test_an_earlier_bundle_that_lacks_an_archive_is_not_complete(ended, monkeypatch):
    def fail_recomputation(*_):
        raise InputError("the dataset is gone")

    monkeypatch.setattr(ArchiveRecomputer, "compute_archive", fail_recomputation)
    monkeypatch.setattr(export, "VERSION", "0.2.0")
    monkeypatch.setattr(export, "encode_omission", lambda *_: b"")
    monkeypatch.setattr(export, "find_bundle_problem", lambda *_: None)
    shutil.rmtree(ended.backup / f"checkpoints/step-{ended.best_step:09d}")
    shutil.rmtree(ended.bundle)
    with pytest.raises(IncompleteCopyError):
        api.export(ended.backup, ended.bundle)
    assert f"has steps [{ended.best_step}]" in repeat_command(ended, exit_code=5).stderr
