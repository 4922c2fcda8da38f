"""A copy of an input file does not double its rows."""

import gzip
import lzma
from datetime import date, time

import numpy as np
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


def build_typed_table(row_count, day=date(2024, 1, 2)):
    rows = np.arange(row_count)
    columns = {"id": rows + 10**9, "rate": rows / 8, "paid": rows % 3 == 0, "default": rows % 2}
    return pa.table(columns | {"day": [day] * row_count, "home": ["OWN", None] * (row_count // 2)})


@pytest.mark.parametrize(("name", "row_count"), [("a.parquet", 4), ("export.pq", 3000)])
@pytest.mark.parametrize("dropped", [[], ["id"]])
def test_parquet_copy_of_a_csv_file_is_refused(preparer, name, row_count, dropped):
    table = build_typed_table(row_count)
    path = preparer.write_file(format_csv(table.to_pydict()), "a.csv")
    pq.write_table(table.drop_columns(dropped), path.with_name(name), row_group_size=50)
    with pytest.raises(InputError, match="has the same content as"):
        preparer.prepare_inputs(path.parent, ignore=["id"])


def test_copy_that_was_saved_again_is_refused(preparer):
    table, paths = build_typed_table(200), [preparer.directory / name for name in ("a.pq", "b.pq")]
    for path, compression in zip(paths, ["snappy", "zstd"], strict=True):
        pq.write_table(table, path, compression=compression)
    text = format_csv(table.to_pydict())
    other_text = text.replace(",", ";").replace(".", ",").replace("2024-01-02", "02.01.2024")
    for inputs in paths, [preparer.write_file(text), preparer.write_file(other_text)]:
        with pytest.raises(InputError, match="has the same content as"):
            preparer.prepare_inputs(inputs, ignore=["id"])


def test_files_that_differ_in_one_cell_or_column_are_no_copies(preparer):
    table = build_typed_table(3000)
    identifiers = pa.array([*table["id"].to_pylist()[:-1], 10**9 + 3000])
    paths = [preparer.write_file(format_csv(table.to_pydict()))]
    for index, other in enumerate(
        [table.set_column(0, "id", identifiers), build_typed_table(3000, date(2024, 2, 1))]
    ):
        pq.write_table(other, path := preparer.directory / f"other-{index}.pq")
        paths.append(path)
    assert preparer.prepare_inputs(paths, ignore=["id"]).manifest.record_count == 9000


def test_small_parts_may_have_equal_rows(preparer):
    table = build_typed_table(2)
    path = preparer.write_file(format_csv(table.to_pydict()), "part.0.csv")
    pq.write_table(table, path.with_name("part.1.parquet"))
    assert preparer.prepare_inputs(path.parent, ignore=["id"]).manifest.record_count == 4


def test_csv_files_may_be_partitioned_by_the_label(preparer):
    for index in range(4):
        path = preparer.directory / f"loans/default={index % 2}/part-{index}.csv"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(format_csv({"age": range(index, index + 50), "debt": [3, 5] * 25}))
    assert preparer.prepare_inputs(path.parents[1]).manifest.record_count == 200
    path.with_name("copy.csv").write_text(path.read_text(), newline="\r\n")
    with pytest.raises(InputError, match="has the same content as"):
        preparer.prepare_inputs(path.parents[1])


@pytest.mark.parametrize(
    ("days", "options"),
    [
        (["01/02/2020", "02/01/2020"], {"date_format": "%m/%d/%Y"}),
        (["01/02/20", "02/01/20"], {"ignore": ["day"]}),
        (["2020.1", "2020.10"], {"date_format": "day=%Y.%m"}),
    ],
)
def test_snapshots_that_differ_only_in_their_date_are_no_copies(preparer, days, options):
    tables = [{"age": range(40), "day": [day] * 40, "default": [0, 1] * 20} for day in days]
    paths = [preparer.write_file(format_csv(table)) for table in tables]
    assert preparer.prepare_inputs(paths, **options).manifest.record_count == 80


def test_copy_with_float32_amounts_and_times_of_day_is_refused(preparer):
    amounts = np.random.default_rng(0).uniform(1e4, 9e5, 40).round(2).astype(np.float32)
    columns = {"amount": amounts, "at": [time(3, 3), time(4, 0)] * 20, "default": [0, 1] * 20}
    path = preparer.write_file(format_csv({k: list(map(str, v)) for k, v in columns.items()}))
    pq.write_table(pa.table(columns), copy := path.with_suffix(".parquet"))
    with pytest.raises(InputError, match="has the same content as"):
        preparer.prepare_inputs([path, copy], ignore=["at"])


def test_named_index_of_a_data_frame_hides_no_copy(preparer):
    table = build_typed_table(40).replace_schema_metadata({"pandas": '{"index_columns": ["id"]}'})
    path = preparer.write_file(format_csv(table.to_pydict()))
    pq.write_table(table, copy := path.with_suffix(".parquet"))
    with pytest.raises(InputError, match="has the same content as"):
        preparer.prepare_inputs([path, copy], keys=["id"])
    pq.write_table(table.set_column(0, "id", pa.array(range(40))), other := path.with_name("b.pq"))
    assert preparer.prepare_inputs([copy, other], keys=["id"]).manifest.record_count == 80


@pytest.mark.parametrize("format_value", [str, lambda value: repr(float(value))])
def test_float16_column_hides_no_copy(preparer, format_value):
    rates = np.random.default_rng(0).uniform(0, 20, 40).astype(np.float16)
    columns = {"rate": rates, "default": [0, 1] * 20}
    path = preparer.write_file(format_csv(columns | {"rate": list(map(format_value, rates))}))
    pq.write_table(pa.table(columns), copy := path.with_suffix(".parquet"))
    with pytest.raises(InputError, match="has the same content as"):
        preparer.prepare_inputs([path, copy])
    pq.write_table(pa.table(columns | {"rate": np.nextafter(rates, np.float16(99))}), copy)
    assert preparer.prepare_inputs([path, copy]).manifest.record_count == 80
