"""The rows and columns that are read are those of the table, however it is stored or named."""

import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from exactring.errors import InputError
from exactring.ingest.options import ColumnFilter, Dialect
from tests.support.tables import assert_batches_equal, build_loan_columns, format_csv

COLUMNS = build_loan_columns()
TABLE = pa.table(COLUMNS)


def build_employer_text(cells, separator="\t"):
    """Return 40 unquoted records, with cells as the employers of these line numbers."""
    rows = [[f"{line}00", cells.get(line, "Acme"), str(line % 2)] for line in range(2, 42)]
    return "".join(f"{separator.join(row)}\n" for row in [["x", "employer", "default"], *rows])


@pytest.mark.parametrize("separator", ["\t", ","])
@pytest.mark.parametrize("ignore", [[], ["employer"]])
@pytest.mark.parametrize(
    ("cells", "message"),
    [
        ({7: '"Corner Shop', 32: '"Acme" Ltd'}, "line 7: a quote is not closed before line 32"),
        ({7: '"Corner Shop', 8: 'Disks 5"'}, "line 7: a quote is not closed before line 8"),
        ({7: '"', 30: '"'}, "line 7: a quote is not closed before line 30"),
        ({9: r'"The \"Best\" Shop"'}, "line 9: a quote is escaped with a backslash"),
        ({9: r'"Disks 5\""', 20: '"Acme"'}, "line 9: a quote is"),
    ],
)
def test_stray_quote_is_refused_with_its_line(preparer, cells, message, ignore, separator):
    with pytest.raises(InputError, match=message):
        preparer.prepare_text(build_employer_text(cells, separator), ignore=ignore)


@pytest.mark.parametrize("cell", ['"Acme, Inc.\nMain St, 5"', '"Acme" Ltd', 'Disks 5"', '"C:\\"'])
def test_harmless_quote_is_read(preparer, cell):
    assert preparer.prepare_text(build_employer_text({7: cell}, ",")).manifest.record_count == 40


@pytest.mark.parametrize(
    "footer",
    ["Total,590500,", "Grand Total,590500,\n,,", '"Summe:",5,', ",210,"],
)
def test_footer_is_refused_unless_it_is_excluded(preparer, footer):
    body = "status,x,grade\n" + "".join(f"{['Bad', 'Good'][n % 2]},{n},A\n" for n in range(1, 21))
    options = {"label": "status", "positive_labels": ["Bad"]}
    with pytest.raises(InputError, match=r"line 22 .* footer"):
        preparer.prepare_text(body + footer, **options)
    result = preparer.prepare_text(body + footer, excluded_rows=[(20, 21)], **options)
    assert result.manifest.included_count == 20
    with pytest.raises(InputError, match=r"line 22 .* footer"):
        preparer.encode_inputs(preparer.write_file(body + footer), False)
    with pytest.raises(InputError, match=r"line 22 .*'Subtotal'"):
        preparer.prepare_text(body + "Subtotal,3,\nBad,1,A\n", **options)


@pytest.mark.parametrize("end", ["Total,3,B,0\n", "Total,3,,0\nTotal,4,,1\n"])
def test_category_named_total_is_a_record(preparer, end):
    result = preparer.prepare_text("employer,x,grade,default\nAcme,1,A,1\n" + end)
    assert result.manifest.record_count == 1 + end.count("\n")


def test_predict_skips_bare_separators_but_not_a_row_with_only_an_identifier(preparer):
    preparer.prepare_text("x,default\n1,0\n2,1\n")
    path = preparer.write_file("id,x\nA,1\n,\nB,\nid,x\nC,2\n , \n")
    assert preparer.encode_inputs(path, False).levels[:, 0].tolist()[1] == -128
    assert len(preparer.encode_inputs(path, False).labels) == 3


@pytest.mark.parametrize("named", ["", "data", "data/year=2024", "data/year=2024/a.parquet"])
@pytest.mark.parametrize(
    ("marker", "name"),
    [
        ("_delta_log/0.json", "Delta Lake"),
        (".hoodie/hoodie.properties", "Hudi"),
        ("metadata/v2.metadata.json", "Iceberg"),
        ("metadata/00002-c.gz.metadata.json", "Iceberg"),
    ],
)
def test_table_format_is_refused_from_any_path(preparer, monkeypatch, marker, name, named):
    root = preparer.directory / "lake" / "table"
    (root / "data/year=2024").mkdir(parents=True)
    pq.write_table(TABLE, root / "data/year=2024/a.parquet")
    assert preparer.prepare_inputs(root / named).manifest.record_count == 80
    (root / marker).parent.mkdir()
    (root / marker).write_text("{}")
    (link := preparer.directory / "link").symlink_to(root / named)
    monkeypatch.chdir(root / "data/year=2024")
    for path in (root / named, root.parent, link, "a.parquet"):
        # From its root, such a table is opened, and this one has invalid metadata.
        is_opened = name != "Hudi" and not named and path in (root, link)
        with pytest.raises(
            InputError, match=f"{'cannot read' if is_opened else 'belongs to'} the {name} table"
        ):
            preparer.prepare_inputs(path)


def test_ducklake_table_is_refused(preparer):
    (root := preparer.directory / "main" / "loans").mkdir(parents=True)
    pq.write_table(TABLE, path := root / "ducklake-export.parquet")
    assert preparer.prepare_inputs(root).manifest.record_count == 80
    path.rename(root / "ducklake-01971a34-f05e-7c3a-9d41-2b6f0e8a55c7.parquet")
    with pytest.raises(InputError, match="belongs to the DuckLake table"):
        preparer.prepare_inputs(root)


@pytest.mark.parametrize("name", ["base_0000002", "delta_0000003_0000003_0000"])
def test_transactional_hive_table_is_refused(preparer, name):
    (root := preparer.directory / "table" / "base_20240131").mkdir(parents=True)
    pq.write_table(TABLE, root / "000000_0")
    assert preparer.prepare_inputs(root.parent).manifest.record_count == 80
    root.rename(root.with_name(name))
    with pytest.raises(InputError, match="belongs to the transactional Hive table"):
        preparer.prepare_inputs(root.parent)


def test_partition_columns_do_not_depend_on_the_named_path(preparer, monkeypatch):
    table = TABLE.drop_null().sort_by([("grade", "ascending"), ("secured", "ascending")])
    root = preparer.directory / "run=7" / "loans"
    pq.write_to_dataset(table, root, ["grade", "secured"], use_threads=False)
    expected = preparer.prepare_inputs(table).manifest
    for pattern in ("*", "*/*", "*/*/*"):
        assert preparer.prepare_inputs(sorted(root.glob(pattern))).manifest == expected
    monkeypatch.chdir(root / "grade=B")
    rows = table.filter(pc.equal(table["grade"], "B"))
    assert_batches_equal(preparer.encode_inputs("."), preparer.encode_inputs(rows))
    released = preparer.prepare_inputs(rows.drop_columns("grade"), format_version=1)
    assert preparer.prepare_inputs(".", format_version=1).manifest == released.manifest


@pytest.mark.parametrize("index_name", [None, "application", "__null_dask_index__"])
def test_data_frame_index_is_no_feature(preparer, index_name):
    frame = pd.DataFrame(COLUMNS).sort_values("default").rename_axis(index_name)
    expected = preparer.prepare_inputs(frame.reset_index(drop=True)).manifest
    frame.to_parquet(path := preparer.directory / "loans.parquet")
    assert preparer.prepare_inputs(path).manifest == expected
    assert preparer.prepare_inputs(frame).manifest == expected
    for name in ("Unnamed: 0.1", "index"):
        text = frame.rename_axis(name).reset_index().to_csv()
        assert preparer.prepare_text(text).manifest == expected
    if index_name is not None:
        assert len(preparer.prepare_inputs(path, keys=[index_name]).manifest.key_columns) == 1


def test_ignored_column_may_be_only_in_a_later_file(preparer):
    parts = [TABLE[:40], TABLE[40:].append_column("channel", [["web"] * 40])]
    actual = preparer.prepare_inputs(parts, ignore=["Channel"])
    assert actual.manifest == preparer.prepare_inputs(TABLE).manifest
    with pytest.raises(InputError, match="no column 'chanel'"):
        preparer.prepare_inputs(parts, ignore=["chanel"])


@pytest.mark.parametrize("separator", ",|\t")
def test_headerless_file_takes_column_names(preparer, separator):
    text = format_csv(COLUMNS, separator)
    body, dialect = text.split("\n", 1)[1], Dialect(column_names=list(COLUMNS))
    with pytest.raises(InputError, match="no header row, pass --column-names"):
        preparer.prepare_text(body)
    expected = preparer.prepare_inputs(TABLE).manifest
    assert preparer.prepare_text(body, dialect=dialect).manifest == expected
    assert preparer.prepare_text(text, dialect=dialect).manifest == expected
    with pytest.raises(InputError, match="line 1 has 7 fields, but the header has 2"):
        preparer.prepare_text(
            body, dialect=Dialect(separator=separator, column_names=["x", "default"])
        )


@pytest.mark.parametrize(
    ("column", "values", "expected"),
    [
        ("id", ["0003", "40", "0005", "L6", "0001"], "2 of its 5 values: '40', 'L6'"),
        ("x", ["1.50", "1.7"], "1 of its 2 values: '1.7'"),
        ("day", ["2024-01-04", "2025-01-01"], "1 of its 2 values: '2025-01-01'"),
    ],
)
def test_exclusion_names_the_values_that_match_nothing(preparer, column, values, expected):
    text = "id,x,day,default\n" + "".join(
        f"{n:04},{n / 2},2024-01-{n + 1:02},{n % 2}\n" for n in range(9)
    )
    filters = [ColumnFilter(column=column, values=values)]
    result = preparer.prepare_text(
        text, keys=["id"], excluded_filters=filters, excluded_rows=[(0, 2)]
    )
    assert f"the exclusion on column {column!r} matches no record for {expected}" in result.warnings
    assert (3, 4) in result.manifest.excluded_ranges
