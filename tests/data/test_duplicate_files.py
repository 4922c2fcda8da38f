"""A copy of an input file does not double its rows."""

import gzip
import lzma

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactring.errors import InputError
from exactring.ingest.options import Dialect
from tests.support.tables import build_loan_columns, format_csv

CONTENT = format_csv(build_loan_columns(3000)).encode()


@pytest.mark.parametrize(
    ("name", "compress"),
    [("a (1).csv", bytes), ("a.csv.gz", gzip.compress), ("b.csv.xz", lzma.compress)],
)
def test_copy_of_a_csv_file_is_refused(preparer, name, compress):
    path = preparer.write_file(CONTENT, "a.csv")
    path.with_name(name).write_bytes(compress(CONTENT))
    with pytest.raises(InputError, match="has the same content as"):
        preparer.prepare_inputs(path.parent)
    result = preparer.prepare_inputs(path.parent, Dialect(reader_version=3))
    assert result.manifest.record_count == 6000


def test_copy_of_a_parquet_file_is_refused_only_in_the_same_partition(preparer):
    root = preparer.directory / "table"
    for name in ("k=1/a.pq", "k=1/a (1).pq", "k=2/a.pq"):
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(pa.table(build_loan_columns()), root / name)
    with pytest.raises(InputError, match=r"k=1/a.*has the same content as .*k=1/a"):
        preparer.prepare_inputs(root)
    (root / "k=1/a (1).pq").unlink()
    assert preparer.prepare_inputs(root).manifest.record_count == 160


def test_empty_files_and_files_with_one_start_are_no_copies(preparer):
    header, *lines = CONTENT.splitlines(keepends=True)
    contents = b"", b"", header, header, CONTENT, CONTENT + lines[0]
    result = preparer.prepare_inputs(list(map(preparer.write_file, contents)))
    assert result.manifest.record_count == 6001
