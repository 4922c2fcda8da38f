"""The splits of input objects."""

import pyarrow as pa
import pytest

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
