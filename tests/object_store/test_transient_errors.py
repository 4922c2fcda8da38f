"""An outage of a store, its credentials or a disk is not taken for missing or altered data."""

import errno
import json
import os
import shutil
from contextlib import ExitStack

import numpy as np
import pyarrow as pa
import pytest

from exactring import api
from exactring.audit.run_settings import load_run_settings
from exactring.cluster.coordinator.job_inputs import store_job_inputs
from exactring.cluster.settings import RunOptions
from exactring.datasets.dataset import DatasetSource
from exactring.object_store import RequestRefusedError, StoreUnavailableError, parse_path
from exactring.storage.blob_store import open_run_blobs
from tests.support import commands, s3_server
from tests.support.commands import (
    ENDLESS_STEP_COUNT,
    start_coordinator,
    start_machine,
    wait_for_progress,
    wait_for_status,
)
from tests.support.s3_server import BUCKET, S3Server, requires_s3
from tests.support.tables import assert_batches_equal, build_loan_columns

# Reads of the records fail with EIO while the file FAULT_PATH exists.
FAILING_READS = """
import errno, os
from exactring.datasets import dataset

def inject_error(function):
    def call_function(*arguments):
        if os.path.exists(os.environ["FAULT_PATH"]):
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return function(*arguments)
    return call_function

dataset.check_regular_file = inject_error(dataset.check_regular_file)
from exactring.cli.main import main
main()
"""


@pytest.fixture(scope="module")
def running_server(tmp_path_factory):
    with S3Server(tmp_path_factory.mktemp("s3")) as server:
        server.write_object("object", b"content")
        yield server


@pytest.fixture
def job(tmp_path):
    api.prepare(pa.table(build_loan_columns(300)), tmp_path / "dataset", label="default")
    (tmp_path / "job.toml").write_text(
        f'steps = {ENDLESS_STEP_COUNT}\nglobal_batch_size = 32\ndata.path = "dataset"\n'
        "model.hidden_sizes = [8]"
    )
    return tmp_path / "job.toml"


@requires_s3
def test_a_gateways_404_is_an_outage(running_server, monkeypatch):
    server, path = (
        running_server.configure_clients(monkeypatch),
        parse_path(f"s3://{BUCKET}/object"),
    )
    pinned = path.pin_version()
    assert not path.with_name("absent").is_file()
    server.inject_fault = lambda _: (404, "")
    for request in (path.is_file, pinned.read_bytes, lambda: list(path.parent.iterdir())):
        with pytest.raises(StoreUnavailableError) as raised:
            request()
        assert not isinstance(raised.value, RequestRefusedError)
    server.inject_fault = lambda request: (404, "") if request.kind == "HEAD" else None
    assert path.read_bytes() == b"content"


@requires_s3
def test_a_gateways_page_with_status_200_is_an_outage(running_server, monkeypatch):
    server = running_server.configure_clients(monkeypatch)
    server.inject_fault = lambda request: (404 if request.kind == "LIST" else 200, "")
    with pytest.raises(StoreUnavailableError):
        parse_path(f"s3://{BUCKET}/object").stat()
    server.inject_fault = lambda request: None if request.kind == "LIST" else (200, "")
    with pytest.raises(StoreUnavailableError):
        parse_path(f"s3://{BUCKET}/object").stat()


@requires_s3
def test_a_gateways_static_file_is_an_outage(running_server, monkeypatch):
    server = running_server.configure_clients(monkeypatch)
    server.inject_fault = lambda request: (404 if request.kind == "LIST" else 200, "")
    send_response = s3_server._ProxyHandler._send_response

    def send_static_file(handler, http_status, headers, content):
        send_response(handler, http_status, headers | {"ETag": '"65a1b2c3-e"'}, content)

    monkeypatch.setattr(s3_server._ProxyHandler, "_send_response", send_static_file)
    with pytest.raises(StoreUnavailableError):
        parse_path(f"s3://{BUCKET}/object").stat()


@requires_s3
@pytest.mark.parametrize("refusal", [(400, "ExpiredToken"), (403, "InvalidAccessKeyId")])
def test_a_job_is_restored_while_credentials_are_expired(
    running_server, monkeypatch, tmp_path, refusal
):
    server, dataset = running_server.configure_clients(monkeypatch), f"s3://{BUCKET}/{refusal[1]}"
    api.prepare(pa.table(build_loan_columns(500)), dataset, label="default")
    (job := tmp_path / "job.toml").write_text(
        f'steps = 10\nglobal_batch_size = 64\ndata.path = "{dataset}"\nmodel.hidden_sizes = [16]\n'
    )
    store_job_inputs(
        load_run_settings(job, RunOptions(), tmp_path / "run"), open_run_blobs(tmp_path / "run")
    )
    server.inject_fault = lambda _: refusal
    assert load_run_settings(job, RunOptions(), tmp_path / "run").is_restored


@requires_s3
@pytest.mark.parametrize("is_malformed", [False, True])
def test_invalid_credentials_are_an_outage(running_server, monkeypatch, tmp_path, is_malformed):
    running_server.configure_clients(monkeypatch)
    keys = {"Version": 1, "AccessKeyId": os.environ["AWS_ACCESS_KEY_ID"]}
    keys["SecretAccessKey"], keys_path = os.environ["AWS_SECRET_ACCESS_KEY"], tmp_path / "keys"
    (tmp_path / "config").write_text(f"[default]\ncredential_process = cat {keys_path}\n")
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"):
        monkeypatch.delenv(name)
    expired = json.dumps(keys | {"Expiration": "2001-01-01T00:00:00Z"})
    keys_path.write_text("{" if is_malformed else expired)
    path = parse_path(f"s3://{BUCKET}/object")
    with pytest.raises(StoreUnavailableError, match="credentials"):
        path.read_bytes()
    keys_path.write_text(expired.replace("2001", "2999"))
    assert path.read_bytes() == b"content"


def test_a_read_that_fails_once_is_repeated(job):
    source, indices = DatasetSource(job.parent / "dataset", None), np.arange(0, 300, 7)
    expected = source.read_batch(indices)
    with open(os.devnull, "wb") as unreadable:
        os.dup2(unreadable.fileno(), source._files.extents[0, 1])
    assert_batches_equal(source.read_batch(indices), expected)


def test_failing_reads_on_all_machines_pause_the_job(job, tmp_path, monkeypatch):
    with ExitStack() as stack:
        _, url = start_coordinator(stack, job, tmp_path / "coordinator", "--failure-timeout", 2)
        monkeypatch.setenv("FAULT_PATH", str(tmp_path / "fault"))
        monkeypatch.setattr(commands, "COMMAND", [commands.COMMAND[0], "-c", FAILING_READS])
        (tmp_path / "fault").touch()
        for name in "ab":
            start_machine(stack, url, tmp_path / name)
        wait_for_status(url, lambda s: s.state == "paused" and os.strerror(errno.EIO) in s.reason)
        (tmp_path / "fault").unlink()
        assert wait_for_progress(url).state != "failed"


def test_bad_data_on_a_needed_machine_pauses_the_job(job, tmp_path):
    records = shutil.copytree(tmp_path / "dataset", tmp_path / "copy") / "records.bin"
    records.write_bytes(bytes(records.stat().st_size))
    with ExitStack() as stack:
        _, url = start_coordinator(stack, job, tmp_path / "coordinator", "--failure-timeout", 2)
        start_machine(stack, url, tmp_path / "a")
        start_machine(stack, url, tmp_path / "b", "--data", tmp_path / "copy")
        status = wait_for_status(url, lambda s: s.state == "paused" and "altered" in s.reason)
        assert status.quarantined_machines == ("b",)
        shutil.copy(tmp_path / "dataset/records.bin", records)
        wait_for_progress(url)
