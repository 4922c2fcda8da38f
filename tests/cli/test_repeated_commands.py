"""A scheduler may kill any command and repeat it, also after it has succeeded."""

import os
import shlex
import shutil
import subprocess
from contextlib import ExitStack
from pathlib import Path
from typing import NamedTuple

import pyarrow.parquet as pq
import pytest

from exactring import api
from exactring.cli.main import app
from exactring.errors import InputError
from exactring.saved_state.bundle import is_bundle
from tests.support.audit.signatures import create_key_pair
from tests.support.commands import (
    COMMAND,
    COMMAND_TIMEOUT_S,
    ENDLESS_STEP_COUNT,
    run_command,
    start_coordinator,
    start_machine,
    wait_for_progress,
    write_job_file,
)
from tests.support.loan_runs import LOAN_JOB, build_loans
from tests.support.waiting import wait_until


class Case(NamedTuple):
    command: str  # it writes the last word, and reads from ../in
    fsync_count: int  # before the kill
    call_api: object = None  # given the output
    conflict: str = ""  # options with which the existing output is refused


CASES = {
    "prepare": Case(
        "prepare ../in/loans.parquet --label default --output dataset",
        2,
        lambda path: api.prepare("../in/loans.parquet", path, label="default"),
        "--ignore debt",
    ),
    "rebuild": Case("rebuild ../in/bundle ../in/loans.parquet --output dataset", 2),
    "init": Case(
        "init ../in/loans.dataset --trials 1 --output job.toml",
        0,
        lambda path: api.init("../in/loans.dataset", path, trials=1),
        "--increasing debt",
    ),
    "init-warm-start": Case(
        "init ../in/loans.dataset --warm-start ../in/bundle --output job.toml",
        0,
        lambda path: api.init("../in/loans.dataset", path, warm_start="../in/bundle"),
    ),
    "train": Case(
        "train ../in/job.toml --threads 1 --backup backup --run-dir run",
        20,
        lambda path: api.train("../in/job.toml", path, threads=1),
    ),
    "export": Case(
        "export ../in/run --signing-key ../in/release.key --output bundle",
        3,
        lambda path: api.export("../in/run", path, signing_key="../in/release.key"),
        "--step 6",
    ),
    "export-bundle": Case(
        "export ../in/bundle --output bundle",
        3,
        lambda path: api.export("../in/bundle", path),
        "--signing-key ../in/release.key",
    ),
    "replay": Case(
        "replay ../in/bundle --threads 1 --run-dir replay",
        3,
        lambda path: api.replay("../in/bundle", path, threads=1),
        "--from-step 6",
    ),
    "predict": Case(
        "predict ../in/bundle ../in/loans.parquet --output scores.parquet",
        0,
        lambda path: api.write_predictions("../in/bundle", "../in/loans.parquet", path),
    ),
    "predict-csv": Case("predict ../in/run ../in/loans.parquet --key debt --output scores.csv", 0),
    "export-float": Case("export-float ../in/bundle --output model.safetensors", 0),
    "export-float-onnx": Case("export-float ../in/bundle --output model.onnx", 0),
    "report": Case("report ../in/bundle --output report.html", 0),
    "credentials": Case("credentials --output credentials", 1, conflict="--host other"),
}
READING_COMMANDS = {"samples", "plan", "status", "ledger", "verify", "evaluate", "compile"}
CLUSTER_COMMANDS = {"coordinator", "worker", "stop", "retire"}  # see below, and test_bundle_export


@pytest.fixture(scope="module")
def inputs(tmp_path_factory):
    directory = tmp_path_factory.mktemp("inputs")
    pq.write_table(build_loans(600, 1), directory / "loans.parquet")
    api.prepare(directory / "loans.parquet", directory / "loans.dataset", label="default")
    (directory / "job.toml").write_text(LOAN_JOB)
    options = api.RunOptions(archive_interval=6)
    api.train(directory / "job.toml", directory / "run", threads=1, options=options)
    api.export(directory / "run", directory / "bundle")
    shutil.copy(create_key_pair(directory, "key")[0], directory / "release.key")
    return directory


def read_output(path):
    """Return what a repetition must not change. A run directory also has logs and locks."""
    if (path / "machines").exists():
        return run_command("ledger", path).stdout if path.name == "run" else list_verdict(path)
    return {item: item.read_bytes() for item in (path, *path.rglob("*")) if item.is_file()}


def list_verdict(replay_directory):
    return '"complete"' in (replay_directory / "replay-result.json").read_text()


def kill_command(arguments, failpoint_directory, fsync_count):
    """Any process of the command stops at that fsync, and then the command is killed."""
    failpoint_directory.mkdir()
    (failpoint_directory / "disk.fsync").write_text(f"pause {fsync_count}")
    environment = os.environ | {"EXACTRING_FAILPOINTS": str(failpoint_directory)}
    with subprocess.Popen([*COMMAND, *arguments], env=environment) as process:
        try:
            fired_path = failpoint_directory / "disk.fsync.fired"
            wait_until(lambda: fired_path.exists() or process.poll() is not None, COMMAND_TIMEOUT_S)
            assert process.poll() is None
        finally:
            process.kill()


def test_every_command_has_a_case():
    names = {case.command.split()[0] for case in CASES.values()}
    expected = {command.name for command in app.registered_commands}
    assert names | READING_COMMANDS | CLUSTER_COMMANDS == expected


@pytest.mark.slow
@pytest.mark.parametrize("case", CASES.values(), ids=CASES)
def test_a_command_can_be_killed_and_repeated_and_overwrites_nothing_else(
    case, inputs, tmp_path, monkeypatch
):
    (tmp_path / "in").symlink_to(inputs)
    (tmp_path / "out").mkdir()
    monkeypatch.chdir(tmp_path / "out")
    arguments = shlex.split(case.command)
    output = Path(arguments[-1])
    kill_command(arguments, tmp_path / "failpoints", case.fsync_count)
    assert not (output.is_file() or is_bundle(output))
    run_command(*arguments)
    assert set(os.listdir()) - {"backup"} == {output.name}
    assert not list(output.glob(".*.partial"))
    expected = read_output(output)
    assert expected

    run_command(*arguments)
    if case.call_api:
        case.call_api(output)
    if case.conflict:
        assert output.name in run_command(*arguments, *case.conflict.split(), exit_code=2).stderr
    assert read_output(output) == expected
    assert set(os.listdir()) - {"backup"} == {output.name}

    if arguments[0] != "train":  # it shares its directory with the user's files
        foreign = Path("foreign" + output.suffix)
        path = foreign if output.is_file() else foreign / min(os.listdir(output))
        path.parent.mkdir(exist_ok=True)
        path.write_text("the user's content")
        run_command(*arguments[:-1], foreign, exit_code=2)
        if case.call_api:
            with pytest.raises(InputError):
                case.call_api(foreign)
        assert read_output(foreign) == {path: b"the user's content"}


def test_the_read_only_certificate_can_be_added_again(tmp_path):
    run_command("credentials", "--output", tmp_path / "credentials")
    for path in tmp_path.glob("credentials/read-only*"):
        path.unlink()
    arguments = "credentials", "--add-read-only", "--output", str(tmp_path / "credentials")
    kill_command(arguments, tmp_path / "failpoints", 1)
    run_command(*arguments)
    expected = read_output(tmp_path / "credentials")
    run_command(*arguments)
    assert read_output(tmp_path / "credentials") == expected
    assert len(expected) == 6


@pytest.mark.slow
def test_retire_and_stop_can_be_repeated(tmp_path):
    job = write_job_file(tmp_path / "job.toml", ENDLESS_STEP_COUNT)
    with ExitStack() as stack:
        _, url = start_coordinator(stack, job, tmp_path / "run", "--min-workers", 2)
        machines = [start_machine(stack, url, tmp_path / name) for name in "abc"]
        while wait_for_progress(url).machine_count < 3:
            pass
        machines[2].kill()
        while wait_for_progress(url).machine_count > 2:
            pass
        for arguments in ("retire", url, "c"), ("stop", url):
            assert run_command(*arguments).stdout == run_command(*arguments).stdout
