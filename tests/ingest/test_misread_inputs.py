"""Values and lines that resemble something else are read as what they are, or refused."""

import random
import shlex
from datetime import date

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from exactring.datasets.stored_notation import NOTATION_NAME
from exactring.errors import InputError
from exactring.ingest.options import ColumnFilter, Dialect
from exactring.job.arrays import MISSING_LEVEL
from tests.support.tables import assert_batches_equal, format_csv


def build_text(separator=",", **columns):
    row_count = len(next(iter(columns.values())))
    return format_csv(columns | {"default": [index % 2 for index in range(row_count)]}, separator)


def fit_column(preparer, cells, separator=",", **options):
    result = preparer.prepare_text(build_text(separator, x=cells), **options)
    return result.manifest.preprocessing.numeric_columns[0]


@pytest.mark.parametrize(
    "cells",
    [
        ["950", "1.200"],
        ["0", "25.517"],
        ["12", "1.234"],
        ["-950", "-1.200"],
        ["69.326 €", "12.001 €"],
        ["$1.200"],
        ["1.200"] * 3000 + ["850"],
        ["850"] * 3000 + ["1.200"],
        ["950", "1.200", "-999.0"],
    ],
    ids=lambda cells: cells[0] + cells[-1],
)
@pytest.mark.parametrize("ratio", ["0.75", "3"])
def test_grouped_amounts_are_never_read_as_fractions(preparer, use_small_buffers, cells, ratio):
    text = build_text(amount=cells, ltv=[ratio] * len(cells))
    with pytest.raises(InputError, match=r"column 'amount'.*--decimal-mark"):
        preparer.prepare_text(text)
    if "-999.0" not in cells:
        plain = [cell.replace(".", "").strip("$ €") for cell in cells]
        expected = preparer.prepare_text(build_text(amount=plain, ltv=[ratio] * len(cells)))
        dialect = Dialect(column_decimal_marks={"Amount": ","})
        assert preparer.prepare_text(text, dialect=dialect).manifest == expected.manifest


def test_grouped_amounts_in_two_files_are_refused(preparer):
    paths = [preparer.write_file(build_text(x=[cell] * 2)) for cell in ("1.200", "950")]
    with pytest.raises(InputError, match="--decimal-mark"):
        preparer.prepare_inputs(paths)


@pytest.mark.parametrize(
    ("cells", "expected"),
    [
        (["5", "4.125"] * 2000 + ["4.5"], (4.125, 5)),
        (["-1", "1.200"], (-1, 1.2)),
        (["$3.459", "$3.5"], (3.459, 3.5)),
        ([" $ -   ", " $ (1,200.00)", "$ 5.25"], (-1200, 5.25)),
        (["- €", "12.5 €"], (0, 12.5)),
        (["₹82,58,873", "₹1,000"], (1000, 8258873)),
        (["69_326.25", "1_000_000", "5"], (5, 1e6)),
        (["12", "9999999999999999"], (12, 1e16)),
    ],
    ids=range(8),
)
def test_number_has_its_value(preparer, use_small_buffers, cells, expected):
    assert fit_column(preparer, cells).value_range == pytest.approx(expected)


@pytest.mark.parametrize("text", ["np.float64(1.5)", "Decimal('1.5')", "\u200e1500"])
def test_number_in_a_notation_of_a_program_is_refused(preparer, text):
    with pytest.raises(InputError, match=r"column 'x'.*not a number"):
        fit_column(preparer, [text] * 2)


def test_segmented_code_is_a_category(preparer):
    result = preparer.prepare_text(build_text(x=["101_001", "102_001"]))
    assert len(result.manifest.preprocessing.categorical_columns) == 1


def test_new_rows_keep_the_marks_of_training(preparer):
    dialect = Dialect(column_decimal_marks={"amount": ","})
    preparer.prepare_text(build_text(amount=["950", "1.200"], x=[4.25, 5]), dialect=dialect)
    for amounts in (["950", "1.200"], ["950.0", "1200.5"]):
        path = preparer.write_file(build_text(amount=amounts, x=["4.125", "5"]))
        assert_batches_equal(preparer.encode_inputs(path), preparer.read_records())
    with pytest.raises(InputError, match=r"column 'x'.*--decimal-mark"):
        preparer.encode_inputs(preparer.write_file(build_text(amount=[1, 2], x=["1.200", "950"])))


@pytest.mark.parametrize(
    ("day", "texts"),
    [
        (
            date(2024, 4, 1),
            "2Q2024|2024 Q2|2024:Q2|2024/Q2|Q22024|Q2_2024|Quarter 2 2024|2. Quartal 2024",
        ),
        (date(2024, 4, 1), "2024M4|2024-M04|M04 2024|2024-4|April, 2024|2024Apr"),
        (date(2024, 7, 1), "2024H2|H2 2024|2H2024"),
        (date(2024, 1, 29), "2024-W05|2024W051|KW 5/2024|2024-01-29/2024-02-04"),
        (date(2024, 12, 30), "2025-W01"),
    ],
)
def test_period_is_its_first_day(preparer, day, texts):
    column = fit_column(preparer, texts.split("|"))
    assert (column.kind, *column.value_range) == ("date", *[(day - date(1970, 1, 1)).days] * 2)


@pytest.mark.parametrize(
    "text",
    [
        "Q1-24",
        "1Q24",
        "24Q1",
        "Q1'24",
        "FY2024",
        "FY24 Q1",
        "Q1 FY24",
        "2023/24",
        "2023/2024",
        "T1 2024",
        "2024K1",
        "2024:1",
        "/Date(1706659200000)/",
        "#1/31/2024#",
        "2024-P03",
        "Okt-24",
        "2024 wk 5",
        "2024年第1季度",
        "1.2024,2.2024,3.2024,4.2023",
        "2024.1,2024.2,2024.9,2024.10,2024.11,2024.12",
        "012024,022024,032024,122023",
    ],
)
def test_ambiguous_period_is_refused(preparer, text):
    with pytest.raises(InputError, match=r"column 'x'.*--date-format"):
        fit_column(preparer, text.split(","))


def test_numbers_that_resemble_months_may_be_declared(preparer):
    assert fit_column(preparer, ["2.2024", "3.2024", "4.2024"], numeric=["x"]).kind == "number"


def test_date_format_has_a_quarter_and_orders_other_spellings(preparer):
    column = fit_column(preparer, ["2Q70"], date_format="%qQ%y", earliest_year=1950)
    assert column.value_range == (90, 90)
    cells = ["01/03/70", "1/2/1970 00:00"]
    column = fit_column(preparer, cells, date_format="%m/%d/%y", earliest_year=1950)
    assert column.value_range == (1, 2)


@pytest.mark.parametrize("frequency", ["M", "Q", "Q-MAR", "Y", "D", "W", "W-WED", "h", "min", "3M"])
@pytest.mark.parametrize("categorical", [[], ["x"]])
def test_pandas_period_equals_its_csv(preparer, frequency, categorical):
    periods = [*pd.period_range("1969-12-20", periods=9, freq=frequency), None] * 2
    frame = pd.DataFrame({"x": pd.array(periods), "default": [0, 1] * 10})
    frame.to_parquet(path := preparer.directory / "x.parquet")
    expected = preparer.prepare_text(frame.to_csv(index=False), categorical=categorical).manifest
    for inputs in (path, frame):
        assert preparer.prepare_inputs(inputs, categorical=categorical).manifest == expected


def test_model_of_reader_version_1_keeps_period_ordinals(preparer):
    frame = pd.DataFrame({"x": pd.period_range("2024-01", periods=4, freq="M"), "default": 1})
    result = preparer.prepare_inputs(frame, dialect=Dialect(reader_version=1))
    assert result.manifest.preprocessing.numeric_columns[0].value_range == (648, 651)
    assert b"period" not in (preparer.output / NOTATION_NAME).read_bytes()
    assert_batches_equal(preparer.encode_inputs(frame), preparer.read_records())


@pytest.mark.parametrize(
    ("sentinel", "cells", "options"),
    [
        ("9,999", ["9999", "$9,999.00", "9.999", "1.5"], {}),
        ("9.999", ["9999", "9.999,00", "9,999", "1,5"], {"separator": ";"}),
        ("$9,999,999", ["9999999", "9999999.0", "1", "2.5"], {}),
        ("(999)", ["-999", "999-", "999", "1.5"], {}),
        ("999.9", ["999.90", "999.9000244", "999.91", "1.5"], {}),
        ("99999999", ["99999999.0", "9.9999999e7", "100000000", "1.5"], {}),
        ("-999", ["-999%", "-999.0%", "5%", "1.5%"], {"percent": "fraction"}),
        ("9999-12-31", ["9999-12-31 23:59:59", "31.12.9999", "9999-12-30", "2024-01-01"], {}),
        ("12/31/9999", ["9999-12-31", "31 Dec 9999", "2024-01-02", "2024-01-01"], {}),
    ],
)
def test_sentinel_is_missing_in_every_spelling(preparer, sentinel, cells, options):
    fit_column(preparer, cells, missing_values=[sentinel], **options)
    is_missing = preparer.read_records().levels[:, 0] == MISSING_LEVEL
    assert is_missing.tolist() == [True, True, False, False]


@pytest.mark.parametrize("cells", [["999.9", "1.5"], ["8888", "1"], ["1900-01-01", "2024-01-01"]])
def test_undeclared_sentinel_is_named(preparer, cells):
    fit_column(preparer, cells * 2)
    assert f"--missing-value=COLUMN={cells[0]}" in preparer.result.warnings[0]


@pytest.mark.parametrize("weights", [(0.055, 0.0055), (0.01, 1), (1e-6, 3e-5), (250, 1000)])
def test_weights_keep_their_ratio_with_the_suggested_scale(preparer, weights):
    text = build_text(x=range(8), w=[weights[0]] * 4 + [weights[1]] * 4)
    with pytest.raises(InputError, match=r"column 'w'.*--weight-scale") as raised:
        preparer.prepare_text(text, weight="w")
    scale = float(str(raised.value).rpartition("--weight-scale ")[2].split()[0])
    preparer.prepare_text(text, weight="w", weight_scale=scale)
    actual = preparer.read_records().weights
    assert actual[0] / actual[-1] == pytest.approx(weights[0] / weights[1], rel=0.005)
    holdout = preparer.encode_inputs(preparer.write_file(text), with_weights=True)
    assert holdout.weights.tolist() == actual.tolist()


def test_few_small_weights_are_accepted(preparer):
    result = preparer.prepare_text(build_text(x=[1, 2] * 50, w=[0.01] + [0.1] * 99), weight="w")
    assert result.manifest.weight_sums == (3 + 49 * 26, 50 * 26)


def test_one_run_names_every_column_and_its_options(preparer, use_small_buffers):
    columns = {
        "band": [">60%", "20%", *range(36, 50)] * 50,
        "rate": [*(f"{index}.5" for index in range(798)), "Exempt", "not known"],
        "share": ["5%"] * 800,
        "opened": ["Dec-18", "Jan-19", "Feb-19", "never"] * 200,
        "late": ["none"] * 798 + ["2.5", "3.5"],
    }
    with pytest.raises(InputError, match="has 5 problems") as raised:
        preparer.prepare_text(build_text(**columns))
    options = shlex.split(str(raised.value).rpartition("suggested options:")[2])
    assert set(zip(options[::2], options[1::2], strict=True)) == {
        ("--categorical", "band"),
        ("--percent", "points"),
        ("--date-format", "opened=%b-%y"),
        ("--earliest-year", "YEAR"),
        *(("--missing-value", item) for item in ("rate=Exempt", "rate=not known", "late=none")),
        ("--missing-value", "opened=never"),
    }


def test_row_of_units_suggests_header_rows(preparer):
    with pytest.raises(InputError, match=r"suggested options: --header-rows 2$"):
        preparer.prepare_text("x,default\nEUR,\n1,0\n2,1\n3,1\n")


def test_date_format_is_spelling_and_not_part_of_the_hash(preparer):
    expected = preparer.prepare_text(build_text(x=["1955-03-04", "2017-09-15 20:30"]))
    text = build_text(x=["03/04/55", "9/15/2017 20:30"])
    options = {"date_format": "%m/%d/%y", "earliest_year": 1950}
    assert preparer.prepare_text(text, **options).dataset_hash == expected.dataset_hash
    for repeated in ({}, options):
        preparer.prepare_text(text, preprocessing=preparer.output, **repeated)
        actual = preparer.encode_inputs(preparer.write_file(text))
        assert_batches_equal(actual, preparer.read_records())
    result = preparer.prepare_text(text, dialect=Dialect(reader_version=1), **options)
    assert result.manifest.preprocessing.rules.date_format == "%m/%d/%y"


def test_next_dataset_may_scale_its_weights(preparer):
    text = build_text(x=[1, 2], w=[0.055, 0.0055])
    preparer.prepare_text(text, weight="w", dialect=Dialect(reader_version=1))
    for options in ({"weight_scale": 128}, {}):
        preparer.prepare_text(text, preprocessing=preparer.output, **options)
        assert preparer.read_records().weights.tolist() == [1802, 180]


def test_weight_scale_carries_over_only_with_its_column(preparer):
    text = build_text(x=[1, 2], w=[0.25, 0.5], v=[1, 2])
    preparer.prepare_text(text, weight="w", weight_scale=4, ignore=["v"])
    parent = preparer.output
    for column in ("W", "v"):
        preparer.prepare_text(text, preprocessing=parent, weight=column)
        assert preparer.read_records().weights.tolist() == [256, 512]


def test_all_absent_columns_are_named(preparer):
    with pytest.raises(InputError, match="no column 'a', nor 'b'"):
        preparer.prepare_text(build_text(x=[1]), categorical=["a", "b"])


def build_loan_rows(row_count, seed=0):
    generator = random.Random(seed)
    return [
        [
            f"L{index}",
            generator.choice(["Car", "Boat"]),
            1000 * generator.randint(1, 40),
            generator.randint(100, 999_999) / 100,
            index % 2,
        ]
        for index in range(row_count)
    ]


def join_rows(rows):
    header = ["id", "collateral", "amount", "balance", "default"]
    return "".join(",".join(map(str, row)) + "\n" for row in [header, *rows])


def summarize_rows(rows, aggregate, captions):
    return [*captions, *(round(aggregate([row[index] for row in rows]), 2) for index in (2, 3)), 1]


@pytest.mark.parametrize(
    "footer",
    [
        "\n\nTotal amount funded in policy code 1: 6417608175\nTotal in code 2: 1,250,000\n",
        "(40 rows)",
        "Generated by SAP\n",
        "\nRecord count,40\n",
        "\nThis report is private, internal, unaudited, preliminary, and final\n",
        "\nAcme Bank\nPrinted on May 5, 2024\n",
        ",,,,\nSource: core banking,,,,\nPage 1,,,,\n",
        "TRAILER,40\r\n",
        "# end\n\x1a",
    ],
)
def test_text_below_the_table_is_skipped(preparer, footer):
    text = join_rows(build_loan_rows(40))
    expected = preparer.prepare_text(text, ignore=["id"]).manifest
    result = preparer.prepare_text(text + footer, ignore=["id"])
    assert result.manifest == expected
    assert "of text below the table are skipped" in "".join(result.warnings)
    assert len(preparer.encode_inputs(preparer.write_file(text + footer), False).labels) == 40


@pytest.mark.parametrize("row_count", range(105, 135))
def test_note_is_skipped_at_any_block_boundary(preparer, use_small_buffers, row_count):
    text = join_rows(build_loan_rows(row_count)) + "\nAs of: May\nRows: many\n"
    assert preparer.prepare_text(text).manifest.record_count == row_count


def test_padded_note_keeps_the_index_that_an_exclusion_counts(preparer):
    path = preparer.write_file(join_rows(build_loan_rows(20)) + "Source: core banking,,,,\n")
    paths = [path, preparer.write_file(join_rows(build_loan_rows(20)))]
    manifest = preparer.prepare_inputs(paths, excluded_rows=[(20, 21)]).manifest
    assert (manifest.record_count, manifest.included_count) == (41, 40)


def test_last_row_with_only_an_identifier_is_scored(preparer):
    text = join_rows(build_loan_rows(20))
    preparer.prepare_text(text, ignore=["id"])
    assert (
        len(preparer.encode_inputs(preparer.write_file(text + "#1234,,,,\n"), False).labels) == 21
    )


def test_heading_between_two_tables_is_skipped(preparer):
    text = join_rows(build_loan_rows(20))
    result = preparer.prepare_text(f"{text}\n\nLoans that do not meet the policy\n{text}")
    assert result.manifest.record_count == 40


@pytest.mark.parametrize("end", ["L40,Car,12", "L4", "\nL40,Car\n", "Acme Bank of the West,Car"])
def test_truncated_record_is_refused_unless_it_is_declared(preparer, end):
    text = join_rows(build_loan_rows(40)) + end
    with pytest.raises(InputError, match=r"fields, but the header has 5.*--footer-rows"):
        preparer.prepare_text(text)
    assert preparer.prepare_text(text, dialect=Dialect(footer_rows=1)).manifest.record_count == 40


@pytest.mark.parametrize(
    "word", ["Trailer", "Total", "Total Loss", "Average", "End of Term", "Sum"]
)
def test_complete_last_record_may_have_any_category(preparer, word):
    text = join_rows([*build_loan_rows(40), ["L40", word, 12000, 17.5, 0]])
    assert preparer.prepare_text(text).manifest.record_count == 41
    assert len(preparer.encode_inputs(preparer.write_file(text), False).labels) == 41


@pytest.mark.parametrize("row_count", [9, 2000])
@pytest.mark.parametrize("aggregate", [sum, np.mean])
@pytest.mark.parametrize("captions", [("Average", ""), ("", "Ukupno"), ("Jumlah", ""), ("", "")])
def test_last_summary_is_refused(preparer, use_small_buffers, captions, aggregate, row_count):
    rows = build_loan_rows(row_count)
    text = join_rows([*rows, summarize_rows(rows, aggregate, captions)])
    with pytest.raises(InputError, match=rf"line {row_count + 2} .*--footer-rows 1 "):
        preparer.prepare_text(text, ignore=["id"])
    result = preparer.prepare_text(text, ignore=["id"], dialect=Dialect(footer_rows=1))
    assert result.manifest.record_count == row_count
    with pytest.raises(InputError, match=rf"line {row_count + 2} .*footer"):
        preparer.encode_inputs(preparer.write_file(text), False)


@pytest.mark.parametrize("group_size", [2, 300])
@pytest.mark.parametrize("captions", [("Subtotal", ""), ("", "Car Total"), ("Međuzbroj", "")])
def test_every_subtotal_is_refused(preparer, use_small_buffers, captions, group_size):
    rows, indices = [], []
    for seed in range(3):
        group = build_loan_rows(group_size, seed)
        rows += [*group, summarize_rows(group, sum, captions)]
        indices.append(len(rows) - 1)
    text, excluded = join_rows([*rows, *build_loan_rows(9)]), []
    for index in indices:
        with pytest.raises(InputError, match=rf"line {index + 2} .*--exclude-rows {index}:"):
            preparer.prepare_text(text, ignore=["id"], excluded_rows=excluded)
        excluded.append((index, index + 1))
    column, caption = ("id", captions[0]) if captions[0] else ("collateral", captions[1])
    filters = [ColumnFilter(column=column, values=[caption])]
    result = preparer.prepare_text(text, excluded_filters=filters)
    assert result.manifest.excluded_ranges == tuple(excluded)


def test_random_records_are_no_summaries(preparer):
    generator, paths = random.Random(0), []
    draws = [
        lambda: generator.choice(["Car", "Average", "Total", "Trailer", "Boat"]),
        lambda: generator.choice([1000 * generator.randint(1, 9)] * 9 + [""]),
        lambda: generator.choice([int(10 ** (3 * generator.random())) * 100] * 9 + [""]),
        lambda: generator.randint(-1, 2),
    ]
    for _ in range(300):
        columns = {f"c{index}": [draw() for _ in range(30)] for index, draw in enumerate(draws)}
        paths.append(preparer.write_file(build_text(**columns)))
    assert preparer.prepare_inputs(paths).manifest.record_count == 9000


def test_reader_version_1_gives_the_released_dataset(preparer):
    columns = {
        "amount": ["950", "1.200"] * 4,
        "half": ["2024H1", "2024H2"] * 4,
        "price": ["69_326.25", "1_000.5"] * 4,
        "w": [0.055, 0.0055] * 4,
        "x": ["9.999", "9999", "2.5", "1"] * 2,
    }
    result = preparer.prepare_inputs(
        pa.table(columns | {"default": [0, 1] * 4}),
        dialect=Dialect(reader_version=1),
        weight="w",
        missing_values=["9,999"],
    )
    assert result.dataset_hash == "c6c21eb6b50fe67e021270f04d9cdaced4588566f3eae066bf478a8564cc7f03"
