"""The splits of input objects."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactring.ingest.sources.listing import Source
from exactring.object_store import parse_path
from tests.support.s3_server import BUCKET, S3Server, requires_s3
from tests.support.tables import build_loan_columns, format_csv

pytestmark = requires_s3


@pytest.fixture
def server(tmp_path_factory, monkeypatch):
    with S3Server(tmp_path_factory.mktemp("s3")) as server:
        yield server.configure_clients(monkeypatch)


@pytest.mark.usefixtures("use_small_buffers", "server")
def test_byte_ranges_of_an_object_give_the_dataset_of_its_table(preparer):
    columns = build_loan_columns(900) | {"note": ["first line\nsecond line", "x", "y"] * 300}
    source = parse_path(f"s3://{BUCKET}/ranges.csv")
    source.upload_file(preparer.write_file(format_csv(columns)))
    expected = preparer.prepare_inputs(pa.table(columns))
    assert preparer.prepare_inputs(source).manifest == expected.manifest


@pytest.mark.usefixtures("server")
def test_scan_and_file_hash_share_one_download(preparer, tmp_path, monkeypatch):
    pq.write_table(pa.table(build_loan_columns(900)), path := tmp_path / "loans.parquet")
    (source := parse_path(f"s3://{BUCKET}/shared.parquet")).upload_file(path)
    open_file, contents = Source.open_file, []

    def record_content(source, *arguments, **options):
        contents.append(source.content)
        return open_file(source, *arguments, **options)

    monkeypatch.setattr(Source, "open_file", record_content)
    actual = preparer.prepare_inputs(source)
    assert contents[-2:] == [path.read_bytes()] * 2
    assert actual.manifest == preparer.prepare_inputs(path).manifest
