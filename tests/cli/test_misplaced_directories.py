"""A command that is given the wrong directory or URL changes nothing in it."""

import os

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pytest

from exactring import api
from exactring.errors import InputError
from exactring.object_store import S3Path, parse_path
from exactring.system.locks import DirectoryLock, is_directory_locked
from tests.support.commands import (
    ENDLESS_STEP_COUNT,
    list_events,
    run_command,
    run_json_command,
    start_command,
    wait_for_progress,
    write_job_file,
)
from tests.support.ports import find_free_ports


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


@pytest.mark.slow
def test_bundle_or_backup_is_refused_as_a_run_or_data_directory(tmp_path):
    job, backup, bundle = write_job_file(tmp_path / "job.toml"), tmp_path / "b", tmp_path / "c"
    run_command("train", job, "--run-dir", tmp_path / "run", "--backup", backup)
    run_command("export", tmp_path / "run", "--output", bundle)
    for directory in (backup, bundle):
        expected = read_files(directory)
        for arguments in (
            ["coordinator", job, "--listen", "127.0.0.1:0", "--run-dir"],
            ["worker", "--coordinator", f"http://127.0.0.1:{find_free_ports(1)[0]}", "--data-dir"],
            ["train", job, "--run-dir"],
        ):
            with start_command(*arguments, directory) as process:
                assert process.wait(60) == 2
        assert read_files(directory) == expected


@pytest.fixture
def train_week(tmp_path):
    for seed in range(3):
        generator = np.random.default_rng(seed)
        table = pa.table({"amount": generator.random(500), "label": generator.integers(0, 2, 500)})
        pyarrow.csv.write_csv(table, tmp_path / f"{seed}.csv")
    api.prepare(tmp_path / "0.csv", tmp_path / "dataset", label="label")

    def train(week, *options, exit_code=0, steps=20):
        job = tmp_path / "job.toml"
        job.write_text(
            f"seed = {week}\nsteps = {steps}\nglobal_batch_size = 64\n"
            'data.path = "dataset"\nmodel.hidden_sizes = [8]\n'
        )
        options = "--run-dir", tmp_path / "run", "--validate", tmp_path / f"{week}.csv", *options
        run_command("train", job, *options, exit_code=exit_code)

    return train


@pytest.mark.slow
def test_refused_job_does_not_replace_the_best_step(tmp_path, train_week):
    train_week(1)
    expected = list_events(tmp_path / "run/coordinator", "validation")
    train_week(2, exit_code=2)
    assert list_events(tmp_path / "run/coordinator", "validation") == expected != []


@pytest.mark.slow
def test_a_lost_event_log_blocks_only_the_best_step_until_the_next_validation(tmp_path, train_week):
    def export_step(step, **options):
        output = tmp_path / f"bundle-{step}"
        return run_command(
            "export", tmp_path / "run", "--step", step, "--output", output, **options
        )

    train_week(1)
    expected = run_json_command("status", tmp_path / "run")["best_step"]
    os.truncate(tmp_path / "run/coordinator/events.jsonl", 20)
    export_step(4)
    assert "--validate" in export_step("best", exit_code=2).stderr
    train_week(1)
    export_step("best")
    assert run_json_command("verify", tmp_path / "bundle-best")["step"] == expected


@pytest.mark.parametrize("url", ["s3a://bucket/path", "gs://bucket", "abfss://a@b/c", "file:///c"])
def test_unknown_url_scheme_is_not_a_local_directory(url, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(InputError, match="unsupported URL scheme"):
        parse_path(url)
    job = write_job_file(tmp_path / "job.toml")
    with pytest.raises(InputError, match="unsupported URL scheme"):
        api.train(job, "run", options=api.RunOptions(backup_path=type(job)(url)))
    assert os.listdir() == ["job.toml"]


def test_scheme_of_an_object_store_may_have_upper_case():
    assert parse_path("S3://Bucket/Path") == S3Path("s3://Bucket/Path")


def test_forked_child_does_not_keep_a_closed_lock(tmp_path):
    lock, (reader, writer) = DirectoryLock(tmp_path), os.pipe()
    if (pid := os.fork()) == 0:
        os.read(reader, 1)
        os._exit(0)
    lock.close()
    is_locked = is_directory_locked(tmp_path)
    os.write(writer, b"x")
    os.waitpid(pid, 0)
    for descriptor in (reader, writer):
        os.close(descriptor)
    assert not is_locked


@pytest.mark.slow
def test_train_on_a_directory_in_use_does_not_validate(tmp_path, train_week):
    train_week(1, "--until-step", 10, steps=ENDLESS_STEP_COUNT)
    expected = list_events(tmp_path / "run/coordinator", "validation")
    arguments = "train", tmp_path / "job.toml", "--run-dir", tmp_path / "run", "--threads", 1
    with start_command(*arguments):
        wait_for_progress(tmp_path / "run")
        result = run_command(*arguments, "--validate", tmp_path / "2.csv", exit_code=2)
    assert "in use" in result.stderr
    assert list_events(tmp_path / "run/coordinator", "validation") == expected != []
