"""Labels, categories, keys and missing values are read in the notation of their file."""

import random

import pyarrow as pa
import pytest

from exactring.ingest.options import Dialect
from tests.support.exclusions import exclude_range, list_excluded
from tests.support.tables import format_csv

COMMA = Dialect(decimal_mark=",")
MISSING_LEVEL = -128


@pytest.mark.parametrize("positive_label", ["2", "2,0"])
@pytest.mark.parametrize("amounts", [["1,5", "2,5", "3", "4"], ["1", "2", "3", "4"]])
def test_code_with_a_zero_fraction_is_one_label_and_category(preparer, amounts, positive_label):
    columns = {
        "amount": amounts,
        "region": ["7", "8", "7,0", "8,00"],
        "default": ["1", "2", "1,0", "2,0"],
    }
    text = format_csv(columns, ";")
    expected = preparer.prepare_text(
        text.replace(",", "."), categorical=["region"], positive_labels=["2"]
    )
    actual = preparer.prepare_text(text, categorical=["region"], positive_labels=[positive_label])
    assert (actual.manifest.positive_count, actual.dataset_hash) == (2, expected.dataset_hash)


def test_single_row_has_the_category_of_its_training_cell(preparer):
    tiers = ["2,5", "2.000", "2"] * 2
    text = format_csv({"amount": ["1,5"] * 6, "tier": tiers, "default": [0, 1] * 3}, ";")
    preparer.prepare_text(text, categorical=["tier"])
    expected = preparer.read_records().categories[:3, 0].tolist()
    assert sorted(expected) == [2, 3, 4]
    for cells in (tiers[:3], [2.5, 2000, 2]):
        rows = (pa.table({"amount": [1.5], "tier": [cell]}) for cell in cells)
        batches = (preparer.encode_inputs(row, with_labels=False) for row in rows)
        assert [batch.categories[0, 0] for batch in batches] == expected


@pytest.mark.parametrize(
    ("code", "value", "other"), [("999.000", 999000, 999), ("99.900", 99900, 99.9)]
)
def test_missing_value_has_the_decimal_mark_of_training(preparer, code, value, other):
    limits = [code, str(other).replace(".", ","), "50", str(value), "1.500"]
    text = format_csv({"limit": limits, "default": [0, 1, 0, 1, 0]}, ";")
    preparer.prepare_text(text, dialect=COMMA, missing_values=[f"limit={code}"])
    assert (preparer.read_records().levels[:, 0] == MISSING_LEVEL).tolist() == [1, 0, 0, 1, 0]
    later = preparer.write_file(f"limit\n{value}\n{other}\n60.5\n")
    for rows, expected in (later, [1, 0, 0]), ({"limit": [value]}, [1]), ({"limit": [other]}, [0]):
        levels = preparer.encode_inputs(rows, with_labels=False).levels[:, 0]
        assert (levels == MISSING_LEVEL).tolist() == expected


@pytest.mark.usefixtures("use_small_buffers")
def test_missing_value_does_not_depend_on_the_cells_of_a_chunk(preparer):
    generator = random.Random(0)
    columns = {name: generator.choices(range(50_000, 900_000), k=600) for name in "abcd"} | {
        "grade": ["A"] * 600,
        "home": ["RENT"] * 600,
        "payment": [9999, 5000, 20000] * 200,
        "rate": ["9,999", "1,5", "2,5"] * 200,
        "default": [0, 1] * 300,
    }
    preparer.prepare_text(format_csv(columns, ";"), dialect=COMMA, missing_values=["9,999"])
    counts = (preparer.read_records().levels == MISSING_LEVEL).sum(axis=0)
    assert counts.tolist() == [0, 0, 0, 0, 0, 200]


@pytest.mark.parametrize("role", ["keys", "ignore"])
def test_date_order_of_a_key_or_exclusion_column_carries_over(preparer, role):
    def format_week(days):
        return format_csv({"opened": days, "amount": [5, 6, 7], "default": [0, 1, 0]})

    options = {role: ["opened"], "excluded_filters": [exclude_range("opened", "2024-02-03")]}
    preparer.prepare_text(format_week(["05/01/2024", "25/01/2024", "26/01/2024"]), **options)
    for _ in range(2):
        text = format_week(["01/02/2024", "02/02/2024", "03/02/2024"])
        assert list_excluded(preparer.prepare_text(text, preprocessing=preparer.output)) == [2]


def test_column_with_its_own_mark_does_not_decide_that_of_the_others(preparer):
    text = "amount;rate;default\n55.123;4.25;0\n900;3.75;1\n70;1.25;0\n"
    preparer.prepare_text(
        text, dialect=Dialect(decimal_mark=",", column_decimal_marks={"rate": "."})
    )
    row = preparer.write_file("".join(text.splitlines(True)[:2]))
    assert (
        preparer.encode_inputs(row).levels.tolist() == preparer.read_records().levels[:1].tolist()
    )


def test_missing_value_does_not_decide_the_date_order(preparer):
    text = "late,default\n12/31/9999,0\n02/11/2023,1\n25/06/2023,0\n13/01/2023,1\n"
    preparer.prepare_text(text, missing_values=["12/31/9999"])
    rows = preparer.write_file("".join(text.splitlines(True)[:3]))
    assert (
        preparer.encode_inputs(rows).levels.tolist() == preparer.read_records().levels[:2].tolist()
    )


def test_missing_date_with_a_month_name_matches_in_any_spelling(preparer):
    days = ["Dec 31, 9999", "Dec 31, 9999 23:59", "9999-12-31", "Jan 5, 2023"]
    preparer.prepare_text(
        format_csv({"late": days, "default": [0, 1] * 2}), missing_values=days[:1]
    )
    assert (preparer.read_records().levels[:, 0] == MISSING_LEVEL).tolist() == [1, 1, 1, 0]


@pytest.mark.parametrize(
    ("cells", "spelling"),
    [
        (["12/31/9999", "02/11/2023", "25/06/2023", "13/01/2023"], "12/31/9999 23:59:59"),
        (["9999-12-31", "02/11/2023", "25/06/2023", "13/01/2023"], "12/31/9999"),
        (["-999", "123.456", "1.500,5", "200,5"], "-999.00"),
        (["-999", "123.456", "1.500,5", "200,5"], "(999.0)"),
    ],
)
def test_missing_value_in_another_spelling_decides_no_notation(preparer, cells, spelling):
    training = format_csv({"x": cells, "default": [0, 1] * 2}, ";")
    preparer.prepare_text(training, missing_values=cells[:1])
    rows = preparer.write_file(format_csv({"x": [spelling, cells[1]], "default": [0, 1]}, ";"))
    expected = preparer.read_records().levels[:2].tolist()
    assert preparer.encode_inputs(rows).levels.tolist() == expected
