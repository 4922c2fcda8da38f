"""Responses with status 200 whose body was lost or damaged on the way."""

import itertools

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactring.object_store import operations, parse_path
from tests.support.s3_server import BUCKET, requires_s3
from tests.support.tables import build_loan_columns, format_csv

pytestmark = requires_s3

URL = f"s3://{BUCKET}"


def inject_once(server, kind, fault, request_index=0):
    indices = itertools.count()
    server.inject_fault = lambda request: (
        fault if request.kind == kind and next(indices) == request_index else None
    )


def test_listing_without_a_body_is_repeated(server):
    server.write_object("listed/a", b"1")
    inject_once(server, "LIST", "empty_response")
    assert [path.name for path in parse_path(f"{URL}/listed").iterdir()] == ["a"]


@pytest.mark.parametrize("kind", ["CREATE", "COMPLETE"])
def test_multipart_request_without_a_result_is_repeated(server, tmp_path, monkeypatch, kind):
    monkeypatch.setattr(operations, "_PART_BYTES", 5 << 20)
    (tmp_path / "large").write_bytes(content := bytes(6 << 20))
    inject_once(server, kind, "empty_response")
    parse_path(f"{URL}/{kind}").upload_file(tmp_path / "large")
    assert server.read_object(kind) == content


@pytest.mark.parametrize("name", ["a.csv", "a.parquet"])
def test_damaged_download_does_not_enter_a_dataset(server, preparer, name):
    columns = build_loan_columns()
    path = preparer.write_file(format_csv(columns), name)
    if name == "a.parquet":
        pq.write_table(pa.table(columns), path, compression="none")
    server.write_object(name, path.read_bytes())
    preparer.prepare_inputs(f"{URL}/{name}")
    expected = (preparer.output / "lineage.json").read_bytes()  # with the dataset's and file's hash
    for index in range(sum(request.kind == "GET" for request in server.requests)):
        inject_once(server, "GET", lambda body: body.replace(b"New York", b"New Yorj"), index)
        preparer.prepare_inputs(f"{URL}/{name}")
        assert (preparer.output / "lineage.json").read_bytes() == expected


def test_listing_confirms_a_404_without_an_error_code(server):
    server.write_object("bare/a", b"1")
    server.inject_fault = lambda request: None if request.kind == "LIST" else (404, "")
    assert parse_path(f"{URL}/bare").is_dir()
    assert parse_path(f"{URL}/bare/a").is_file()
    assert not parse_path(f"{URL}/bare/b").is_file()
