"""A value gives one result, whatever type, unit, scale or spelling it is stored with."""

import uuid
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal

import duckdb
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactring.errors import InputError
from exactring.ingest.options import ColumnFilter, Dialect
from exactring.ingest.values.text import canonicalize_key
from tests.support.tables import assert_batches_equal, format_csv

MOMENTS = [datetime(1965, 3, 1, 9, 30, 0, 250_000), datetime(2024, 1, 31)]
UUIDS = [uuid.UUID(int=number << 100) for number in (7, 2**27)]
DECIMALS = [Decimal("2.5"), Decimal(-70)]
TIMESTAMP_TYPES = [
    pa.timestamp(unit, zone) for unit in ("ms", "ns") for zone in (None, "UTC", "+05:30")
]
# The texts of two values, and arrays of the same values.
EQUAL_VALUES = {
    "numbers": (
        ["2.50", "-7e+1"],
        [pa.array(DECIMALS, item) for item in (pa.decimal128(4, 2), pa.decimal256(50, 18))]
        + [pa.array([2.5, -70], item) for item in (pa.float32(), pa.float64())]
        + [pa.array([b"2.500", b"-70.0"], item) for item in (pa.binary(), pa.binary(5))],
    ),
    "timestamps": (
        ["1965-03-01T10:30:00.250+01:00", "2024-01-31"],
        [pa.array(MOMENTS, item) for item in TIMESTAMP_TYPES],
    ),
    "times": (
        ["09:30:00", "23:59:59.5"],
        [
            pa.array([time(9, 30), time(23, 59, 59, 500_000)], item)
            for item in (pa.time32("ms"), pa.time64("ns"))
        ],
    ),
    "durations": (
        ["-1.5", "86400"],
        [
            pa.array([timedelta(seconds=-1.5), timedelta(1)], pa.duration(unit))
            for unit in ("ms", "ns")
        ],
    ),
}


def build_table(cells):
    return pa.table(
        {"x": pa.concat_arrays([cells, pa.nulls(1, cells.type)] * 2), "default": [0, 1] * 3}
    )


def prepare_roles(preparer, inputs):
    """Return the manifests of column x as an inferred feature, a category and a key."""
    roles = [{}, {"categorical": ["x"]}, {"categorical": ["x"], "keys": ["x"]}]
    return [preparer.prepare_inputs(inputs, **options).manifest for options in roles]


@pytest.mark.parametrize("name", EQUAL_VALUES)
def test_arrow_type_does_not_change_the_dataset(preparer, name):
    texts, arrays = EQUAL_VALUES[name]
    expected = prepare_roles(preparer, build_table(pa.array(texts)))
    for cells in arrays:
        pq.write_table(build_table(cells), path := preparer.directory / "x.parquet")
        assert prepare_roles(preparer, path) == expected, cells.type


@pytest.mark.parametrize(
    ("sql_type", "texts", "expected_texts"),
    [
        ("UUID", list(map(str, UUIDS)), None),
        ("DECIMAL(4, 2)", ["2.5", "-70"], None),
        ("DECIMAL(38, 12)", ["0.0000001", "0"], None),
        ("UBIGINT", ["18446744073709551615", "1"], None),
        ("HUGEINT", ["12", "-1"], None),
        ("ENUM('a', 'b')", ["a", "b"], None),
        ("JSON", ["[1]", "[2]"], None),
        ("BLOB", ["12.5", "7"], None),
        ("TIME", ["09:30:00", "10:00:00.5"], None),
        ("TIMETZ", ["09:30:00+00", "10:00:00+00"], None),
        ("DATE", ["2020-01-01", "infinity"], None),
        ("TIMESTAMP", ["9999-12-31 23:59:59", "-infinity"], None),
        ("TIMESTAMP_S", ["2020-01-01 09:30:00", "0001-01-01"], None),
        ("TIMESTAMP_NS", ["2020-01-01 09:30:00.123456789", "infinity"], None),
        ("TIMESTAMPTZ", ["2020-01-01 09:30:00+02", "2020-01-02 00:00:00+00"], None),
        ("INTERVAL", ["3 days", "2 months"], ["259200", "5259492"]),
    ],
)
def test_duckdb_type_equals_its_text(preparer, sql_type, texts, expected_texts):
    connection, path = duckdb.connect(config={"threads": 1}), preparer.directory / "x.parquet"
    connection.register("source", build_table(pa.array(texts)))
    connection.sql(f'SELECT x::{sql_type} AS x, "default" FROM source').write_parquet(str(path))
    expected = prepare_roles(preparer, build_table(pa.array(expected_texts or texts)))
    assert prepare_roles(preparer, path) == expected


@pytest.mark.parametrize(
    ("polars_type", "values", "texts"),
    [
        (pl.Categorical, ["a", "b"], ["a", "b"]),
        (pl.Enum(["b", "a"]), ["a", "b"], ["a", "b"]),
        (pl.Binary, [b"a", b"b"], ["a", "b"]),
        (pl.Decimal(10, 3), DECIMALS, ["2.5", "-70"]),
        (pl.Time, [time(9, 30), time(10)], ["09:30:00", "10:00:00"]),
        (pl.Duration("us"), [timedelta(1), timedelta(0)], ["86400", "0"]),
        (
            pl.Datetime("ms", "Asia/Tokyo"),
            [m.replace(tzinfo=UTC) for m in MOMENTS],
            EQUAL_VALUES["timestamps"][0],
        ),
    ],
)
def test_polars_type_equals_its_text(preparer, polars_type, values, texts):
    frame = pl.DataFrame(
        {"x": pl.Series([*values, None] * 2, dtype=polars_type), "default": [0, 1] * 3}
    )
    frame.write_parquet(path := preparer.directory / "x.parquet")
    expected = prepare_roles(preparer, build_table(pa.array(texts)))
    assert prepare_roles(preparer, path) == prepare_roles(preparer, frame) == expected


def test_int96_dates_keep_their_year(preparer):
    table = build_table(pa.array([datetime(9999, 12, 31), datetime(1600, 1, 1)]))
    path = preparer.directory / "x.parquet"
    pq.write_table(table, path, use_deprecated_int96_timestamps=True, store_schema=False)
    assert prepare_roles(preparer, path) == prepare_roles(preparer, table)
    filters = [ColumnFilter(column="x", minimum="2100-01-01")]
    assert preparer.prepare_inputs(path, excluded_filters=filters).manifest.included_count == 4


def test_canonical_key_keeps_codes_apart():
    codes = ["007", "01.10", "1E5", "12e3", "100", "1.2.0", "25:00:00", "1,50"]
    assert list(map(canonicalize_key, codes)) == codes
    assert list(map(canonicalize_key, ["1e-05", "1.0E7", "-0.00"])) == ["0.00001", "10000000", "0"]


def prepare_column(preparer, cells, separator=",", other=None, **options):
    """Return the fitted column x, or "text" if it is categorical."""
    columns = {"x": cells, "default": [index % 2 for index in range(len(cells))]}
    text = format_csv(columns | ({"other": other} if other else {}), separator)
    columns = preparer.prepare_text(text, **options).manifest.preprocessing.numeric_columns
    return next((column for column in columns if column.name == "x"), "text")


@pytest.mark.parametrize("is_reversed", [False, True])
@pytest.mark.parametrize(
    ("first", "later", "expected"),
    [
        ([str(n) for n in range(10_000, 12_000)], ["07030"], "text"),
        ([str(n) for n in range(2000)], [str(10**17)], "text"),
        (["1", "2"] * 1000, ["A", "B", "C"], "text"),
        (["true", "false"] * 1000, ["maybe", "other"], "text"),
        (["007", "12"] * 1000, ["1.5"], "number"),
        (["pending"] * 2000, ["1", "2", "3"], "'pending', which is not a number"),
        (["open"] * 2000, ["2024-01-01", "2024-01-02"], "'open', which is not a date"),
        ([f"{n}xx" for n in range(100, 900)], ["100xx"], "text"),
        ([f"THB {n:,}" for n in range(1000, 1020)], ["THB -5.00"], "which is not a number"),
        ([f"{n}.25x" for n in range(20)], ["1.50x"], "which is not a number"),
        ([f"Branch {n}" for n in range(20)], ["Branch 0"], "text"),
        ([f"{n}k" for n in range(20)], ["1.5M", "7"], "which is not a number"),
    ],
)
def test_kind_follows_from_the_whole_column(
    preparer, use_small_buffers, first, later, expected, is_reversed
):
    cells = later + first if is_reversed else first + later
    if " " in expected:
        with pytest.raises(InputError, match=expected):
            prepare_column(preparer, cells)
    else:
        assert getattr(prepare_column(preparer, cells), "kind", "text") == expected


@pytest.mark.parametrize(
    ("separator", "amounts", "other", "options"),
    [
        (",", ["$25,500", "$19,000"], ["1,2", "R7", "R8", "R9"], {}),
        (";", ["25.500", "19.000"], ["62.01"] * 4, {"categorical": ["other"]}),
        (";", ["25.500", "19.000"], ["62.01"] * 4, {"keys": ["other"]}),
        (";", ["25.500", "500"], ["62.01"] * 4, {}),
    ],
)
def test_a_code_does_not_set_the_decimal_mark(preparer, separator, amounts, other, options):
    with pytest.raises(InputError, match="--decimal-mark"):
        prepare_column(preparer, amounts * 2, separator, other, **options)


def test_notation_may_show_in_the_last_row_another_column_or_another_file(
    preparer, use_small_buffers
):
    assert prepare_column(preparer, ["1.500"] * 3000 + ["2,5"], ";").value_range[1] == 1500
    assert prepare_column(preparer, ["1.500", "2"], ";", ["0,5", "1"]).edges == (1500,)
    days = ["01/02/2024"] * 3000
    assert prepare_column(preparer, [*days, "01/13/2024"]).value_range[0] == 19724
    paths = [
        preparer.write_file(f"x,default\n{day},0\n")
        for day in (days[0], "13/02/2024", "02/13/2024")
    ]
    column = preparer.prepare_inputs(paths[:2]).manifest.preprocessing.numeric_columns[0]
    assert column.value_range == (19754, 19766)
    with pytest.raises(InputError, match="'01/02/2024', which is not a date, or is ambiguous"):
        preparer.prepare_inputs(paths)


def test_one_row_is_read_as_in_training(preparer):
    header, row = "x;opened;due;default\n", "1.500;03/04/2020;03/04/2020;1\n"
    preparer.prepare_text(
        header + row + "2,5;03/20/2020;20/03/2020;0\n1.000,5;04/01/2020;01/04/2020;0\n"
    )
    for _ in range(2):
        actual = preparer.encode_inputs(preparer.write_file(header + row))
        assert actual.levels[0].tolist() == preparer.read_records().levels[0].tolist()
        preparer.prepare_text(header + row, preprocessing=preparer.output)
    assert_batches_equal(
        actual,
        preparer.encode_inputs(
            preparer.write_file(header + row), dialect=Dialect(decimal_mark=",")
        ),
    )


@pytest.mark.parametrize("text", ["04/2018", "2018/04", "APR2018", "2018Q2", "Q2 2018", "2018M04"])
def test_month_and_quarter_are_dates(preparer, text):
    assert (
        prepare_column(preparer, [text]).value_range[0]
        == (date(2018, 4, 1) - date(1970, 1, 1)).days
    )


@pytest.mark.parametrize(
    "text",
    [
        *(
            "01JAN18",
            "Dec-18",
            "1. März 2018",
            "January 1st, 2018",
            "2018 wk 05",
            "2018年1月1日",
            "04.2018",
            "04/18",
            "2018_04",
        ),
        *("Mon, 01 Jan 2018 09:30:00 GMT", "Mon Jan 01 00:00:00 UTC 2018", "2018-01-01-09.30.00"),
    ],
)
def test_unknown_date_spelling_is_refused_and_not_a_category(preparer, text):
    with pytest.raises(InputError, match=r"column 'x'.*--date-format"):
        prepare_column(preparer, [text])


def test_each_column_may_have_its_date_format(preparer):
    formats = ["X=%d%m%Y", "%m.%Y", "%Y.%j"]
    assert prepare_column(
        preparer, ["02011970"], ",", ["10.2020"], date_format=formats
    ).value_range == (1, 1)
    assert preparer.result.manifest.preprocessing.numeric_columns[0].value_range[0] == 18536
    with pytest.raises(InputError, match="ambiguous"):
        prepare_column(preparer, ["01/02/2024"], date_format=["%d/%m/%Y", "%m/%d/%Y"])


def test_century_is_not_assumed(preparer):
    births = ["01/01/55", "01/01/70"]
    with pytest.raises(InputError, match=r"'01/01/55'.*--earliest-year"):
        prepare_column(preparer, births, date_format="%m/%d/%y")
    for text in ("01/01/25", "12/31/99"):
        with pytest.raises(InputError, match="--earliest-year"):
            prepare_column(preparer, [text], date_format="%m/%d/%y")
    column = prepare_column(preparer, births, date_format="%m/%d/%y", earliest_year=1920)
    assert column.value_range == (-5479, 0)
