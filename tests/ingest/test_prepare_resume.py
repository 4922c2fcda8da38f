"""An interrupted `prepare` continues from its checkpoint, and gives the same files."""

import dataclasses
import errno
import hashlib
import os
import signal
import subprocess
import sys

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactring.compat.dispatch import prepare_dataset
from exactring.errors import InputError
from exactring.ingest.options import ColumnFilter, PrepareOptions
from exactring.object_store import StoreUnavailableError, parse_path
from exactring.system.locks import DirectoryLock
from tests.support.ingest.prepare_resume import interrupt_saves
from tests.support.s3_server import BUCKET, S3Server, requires_s3
from tests.support.tables import build_loan_columns, format_csv

ROW_COUNT = 900
OPTIONS = {
    "label": "default",
    "weight": "w",
    "keys": ["loan"],
    "excluded_filters": [ColumnFilter(column="loan", values=["L3", "L700", "absent"])],
}


@pytest.fixture
def inputs(tmp_path, use_small_buffers, monkeypatch):
    """A CSV file, and Parquet files with small and large row groups. A late code needs a survey."""
    monkeypatch.setattr("exactring.engines.task_runner.MAX_INTERVAL_S", 0)
    columns = build_loan_columns(ROW_COUNT) | {
        "loan": [f"L{index}" for index in range(ROW_COUNT)],
        "w": [0.5, 2.25, 1] * (ROW_COUNT // 3),
        "zip": [str(10_000 + index % 7) if index != 200 else "07030" for index in range(ROW_COUNT)],
    }
    table, directory = pa.table(columns), tmp_path / "loans"
    directory.mkdir()
    (directory / "1.csv").write_text(format_csv(table[:300].to_pydict()))
    (directory / "2.csv").touch()
    pq.write_table(table[300:550], directory / "3.parquet", row_group_size=100)
    pq.write_table(table[550:], directory / "4.parquet")
    return directory


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


@pytest.mark.parametrize(("period", "format_version"), [(2, 4), (7, 4), (7, 3), (22, 3)])
@pytest.mark.parametrize("is_reused", [False, True])
def test_interruptions_change_nothing(
    tmp_path, inputs, monkeypatch, period, format_version, is_reused
):
    monkeypatch.setattr("exactring.ingest.encode.part_writer.MIN_PARTED_DATASET_BYTES", 0)
    options = PrepareOptions(**OPTIONS, format_version=format_version)
    if is_reused:
        prepare_dataset(inputs / "1.csv", tmp_path / "first", options)
        options = dataclasses.replace(options, preprocessing=tmp_path / "first")
    expected = prepare_dataset(inputs, tmp_path / "expected", options, worker_count=2)
    interrupt_saves(monkeypatch, period)
    for attempt in range(60):
        try:
            actual = prepare_dataset(inputs, tmp_path / "actual", options, None, 1 + attempt % 3)
            break
        except KeyboardInterrupt:
            assert not (tmp_path / "actual").exists()
    is_last_pass = (period, format_version) != (7, 4)  # which has fewer than 7 tasks
    assert actual.resumed_at.endswith("of the last pass" if is_last_pass else "pass")
    assert actual._replace(resumed_at=None) == expected
    assert read_files(tmp_path / "actual") == read_files(tmp_path / "expected")
    assert not list(tmp_path.glob(".*"))


@pytest.mark.parametrize("change", ["input", "option", "checkpoint", "file", "none"])
@pytest.mark.parametrize("format_version", [3, 4])
def test_checkpoint_is_used_only_if_nothing_changed(
    tmp_path, inputs, monkeypatch, change, format_version
):
    options = PrepareOptions(label="default", ignore=["zip"], format_version=format_version)
    output = tmp_path / "actual"
    with monkeypatch.context() as patch:
        interrupt_saves(patch, 22, OSError(errno.ENOSPC, "No space left on device"))
        with pytest.raises(InputError, match="No space"):
            prepare_dataset(inputs, output, options)
    staging = tmp_path / ".actual.partial"
    if change == "input":
        (inputs / "1.csv").write_text((inputs / "1.csv").read_text().replace(",A,", ",B,"))
    elif change == "option":
        options = dataclasses.replace(options, min_category_count=1)
    elif change == "checkpoint":
        content = bytearray((staging / "checkpoint").read_bytes())
        content[len(content) // 2] ^= 1
        (staging / "checkpoint").write_bytes(content)
    elif change == "file" and format_version == 3:
        os.truncate(staging / "dataset" / "vocabulary-0.txt", 10)
    elif change == "file":
        os.truncate(max((staging / "tasks").iterdir(), key=os.path.getsize), 10)
    assert (prepare_dataset(inputs, output, options).resumed_at is None) == (change != "none")
    prepare_dataset(inputs, tmp_path / "expected", options)
    assert read_files(output) == read_files(tmp_path / "expected")


def test_task_file_with_a_flipped_bit_is_not_used(tmp_path, inputs, monkeypatch):
    options, output = PrepareOptions(label="default", ignore=["zip"]), tmp_path / "actual"
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        interrupt_saves(patch, 3)
        prepare_dataset(inputs, output, options)
    tasks = tmp_path / ".actual.partial" / "tasks"
    for path in tasks.glob("?" * 64 + "*"):
        content = bytearray(path.read_bytes())
        if hashlib.sha256(content).hexdigest() != path.name:  # else it has results, not arrays
            content[3] ^= 0x20
            path.write_bytes(content)
    actual = prepare_dataset(inputs, output, options)
    assert actual == prepare_dataset(inputs, tmp_path / "expected", options)


@requires_s3
@pytest.mark.parametrize("is_replaced", [False, True])
def test_command_resumes_between_object_stores(tmp_path, inputs, monkeypatch, is_replaced):
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    (tmp_path / "s3").mkdir()
    with S3Server(tmp_path / "s3") as server:
        server.configure_clients(monkeypatch)
        source, output = (parse_path(f"s3://{BUCKET}/{name}") for name in ("a.parquet", "dataset"))
        source.upload_file(inputs / "3.parquet")
        options, local = PrepareOptions(label="default"), inputs / f"{3 + is_replaced}.parquet"
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            interrupt_saves(patch, 2)
            prepare_dataset(source, output, options)
        if is_replaced:
            source.upload_file(local)
        actual = prepare_dataset(source, output, options)
    assert (actual.resumed_at is None) == is_replaced
    assert actual.manifest == prepare_dataset(local, tmp_path / "expected", options).manifest
    assert not list(tmp_path.glob("*.partial"))


@requires_s3
def test_command_resumes_after_a_failed_upload(tmp_path, inputs, monkeypatch):
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    (tmp_path / "s3").mkdir()
    output, options = parse_path(f"s3://{BUCKET}/dataset"), PrepareOptions(**OPTIONS)
    prepare_dataset(inputs, tmp_path / "expected", options)
    with S3Server(tmp_path / "s3") as server:
        server.configure_clients(monkeypatch)
        server.inject_fault = lambda request: (
            (400, "ExpiredToken") if request.key.endswith("records.bin") else None
        )
        with pytest.raises(StoreUnavailableError, match="ExpiredToken"):
            prepare_dataset(inputs, output, options)
        server.reset_faults()
        resumed_at = prepare_dataset(inputs, output, options).resumed_at
        assert resumed_at == f"row {ROW_COUNT} of the last pass"
        assert read_files(output) == read_files(tmp_path / "expected")
    assert not list(tmp_path.glob("*.partial"))


def test_two_commands_do_not_share_a_staging_directory(tmp_path, inputs):
    lock = DirectoryLock(tmp_path / ".actual.partial")
    with pytest.raises(InputError, match="in use by another process"):
        prepare_dataset(inputs, tmp_path / "actual", PrepareOptions(label="default"))
    lock.close()


# The command line, with one task for each file. It dies at checkpoint KILLED_INDEX.
KILLED_PROGRAM = """
import itertools, os, runpy, signal
from exactring.engines import task_runner
from exactring.ingest.scan import stage
task_runner.MAX_INTERVAL_S = stage.MIN_TASK_CELL_COUNT = 0
write_checkpoint, indices = task_runner.write_checked_file, itertools.count()
def write_or_die(*arguments):
    if str(next(indices)) == os.environ.get("KILLED_INDEX"):
        os.kill(os.getpid(), signal.SIGKILL)
    write_checkpoint(*arguments)
task_runner.write_checked_file = write_or_die
runpy.run_module("exactring", run_name="__main__")
"""


def test_command_resumes_after_sigkill(tmp_path, inputs):
    command = [
        sys.executable,
        "-c",
        KILLED_PROGRAM,
        "prepare",
        inputs,
        "--label=default",
        "--output",
    ]
    killed = subprocess.run([*command, tmp_path / "actual"], env=os.environ | {"KILLED_INDEX": "2"})
    assert killed.returncode == -signal.SIGKILL
    resumed = subprocess.run([*command, tmp_path / "actual"], capture_output=True, check=True)
    assert b"resumed an interrupted command at row 550 of the first pass" in resumed.stderr
    subprocess.run([*command, tmp_path / "expected"], capture_output=True, check=True)
    assert read_files(tmp_path / "actual") == read_files(tmp_path / "expected")
