"""A download that damage in transit has made undecodable is repeated."""

import gzip
import io
import itertools

import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from exactring.object_store import block_downloads
from tests.support.s3_server import BUCKET, requires_s3
from tests.support.scoring import build_rows

pytestmark = requires_s3


@pytest.mark.parametrize("suffix", ["parquet", "csv.gz"])
def test_undecodable_download_of_the_first_pass_is_repeated(
    preparer, server, tmp_path, monkeypatch, suffix
):
    rows, path = build_rows(0, 5000), tmp_path / f"loans.{suffix}"
    if suffix == "parquet":
        pq.write_table(rows, path)
        offset = pq.read_metadata(path).row_group(0).column(1).data_page_offset
    else:
        pyarrow.csv.write_csv(rows, text := io.BytesIO())
        offset = path.write_bytes(gzip.compress(text.getvalue())) - 1000
    server.write_object(path.name, path.read_bytes())
    read_range, counter, damaged_index = block_downloads.read_range, itertools.count(), None

    def read_damaged_range(version, start, byte_count):
        content = bytearray(read_range(version, start, byte_count))
        if start <= offset < start + byte_count and next(counter) == damaged_index:
            content[offset - start] ^= 0x10
        return bytes(content)

    monkeypatch.setattr(block_downloads, "read_range", read_damaged_range)
    url = f"s3://{BUCKET}/{path.name}"
    expected = preparer.prepare_inputs(url, keys=["id"]).dataset_hash
    counter, damaged_index = itertools.count(), next(counter) - 2  # the last is the second pass's
    assert damaged_index >= 0
    assert preparer.prepare_inputs(url, keys=["id"]).dataset_hash == expected
