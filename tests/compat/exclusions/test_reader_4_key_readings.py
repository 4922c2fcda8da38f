"""Where the frozen reader 4 differs from reader 5: key readings."""

import pytest

from exactring.errors import InputError
from exactring.ingest.options import Dialect
from tests.support.exclusions import (
    exclude_range,
    exclude_values,
    list_excluded,
    list_job_excluded,
    write_bundle_preprocessing,
)
from tests.support.ingest.exact_exclusions import format_table, select_rows


def write_export(preparer, cells, mark):
    """Write a file whose other column shows the decimal mark."""
    return preparer.write_file(format_table(cells, ";", rate=[f"31{mark}5"] * len(cells)))


def select_export(preparer, cells, mark, *filters, **options):
    path = write_export(preparer, cells, mark)
    return list_excluded(preparer.prepare_inputs(path, excluded_filters=filters, **options))


@pytest.mark.parametrize("marks", [".,", ",."])
@pytest.mark.parametrize("role", ["categorical", "keys", "ignore"])
@pytest.mark.parametrize(("value", "other"), [("1,4", "1,6"), ("5.500", "6.250")])
@pytest.mark.parametrize("is_matched", [False, True])
def test_excluded_value_stays_excluded_with_the_other_mark(
    preparer, marks, role, value, other, is_matched
):
    first, options = [value, other] if is_matched else ["petrol", "diesel"], {role: ["id"]}
    select_export(preparer, first, marks[0], exclude_values("id", value), **options)
    for _ in range(2):
        options = {"preprocessing": preparer.output}
        assert select_export(preparer, [other, value], marks[1], **options) == [1]
    options["lifted_exclusions"] = [f"id={value}"]
    assert select_export(preparer, [other, value], marks[1], **options) == []


def test_grouped_key_keeps_its_number_unless_its_column_gets_another_mark(preparer):
    cells = ["4.000", "5.000", "6.500", "7.500"]
    select_export(preparer, cells, ",", exclude_values("id", "4"), keys=["id"])
    sections = (f'column = "id"\n{text}' for text in ("values = [5000]", "minimum = 7000"))
    options = {"preprocessing": write_bundle_preprocessing(preparer.output, *sections)}
    assert select_export(preparer, cells, ".", **options) == [1, 3]
    assert list_job_excluded(preparer.output, 'column = "id"\nvalues = [6500]') == [2]
    dialect = Dialect(column_decimal_marks={"id": "."})
    assert select_export(preparer, cells, ".", dialect=dialect, **options) == [0]


def test_job_refuses_a_comma_string_that_the_dataset_has_as_a_number(preparer):
    cells, section = ["1,10", "1.1", "a", "b", "c"], 'column = "id"\nvalues = ["1,10", "a"]'
    select_export(preparer, cells, ".", keys=["id"])
    assert list_job_excluded(preparer.output, section) == [0, 2]
    select_export(preparer, cells, ",", keys=["id"])
    with pytest.raises(InputError, match=r"the dataset has the number 1\.1"):
        list_job_excluded(preparer.output, section)


@pytest.mark.parametrize(("key_format", "code"), [("{:05}", "999"), ("{}", "0999")])
def test_range_around_a_padded_global_missing_value_is_refused(preparer, key_format, code):
    cells, bounds = list(map(key_format.format, range(997, 1002))), exclude_range("id", "998")
    with pytest.raises(InputError, match="which is a --missing-value of all columns"):
        select_rows(preparer, cells, bounds, keys=["id"], missing_values=[code])


@pytest.mark.parametrize(
    ("role", "first", "second"),
    [("categorical", "2,5", "2.5"), ("categorical", "2,50", "2.5"), ("keys", "6,375", "6.3750")],
)
def test_fraction_with_an_undecided_comma_is_a_variant_both_ways(preparer, role, first, second):
    for value, cell in ((first, second), (second, first)):
        select_rows(preparer, ["1", value], exclude_values("id", value), **{role: ["id"]})
        assert select_rows(preparer, ["1", cell], preprocessing=preparer.output) == [1]


@pytest.mark.parametrize(
    ("role", "value", "cell"),
    [("keys", "1", "1,000"), ("categorical", "1500", "1.500"), ("categorical", "6.375", "6,375")],
)
def test_cell_that_an_undecided_mark_may_exclude_is_refused(preparer, role, value, cell):
    select_rows(preparer, [value, "2"], exclude_values("id", value), **{role: ["id"]})
    options = {"separator": ";", "preprocessing": preparer.output}
    with pytest.raises(InputError, match="could be decimal or group thousands"):
        select_rows(preparer, [cell, "2"], **options)
    assert select_rows(preparer, [cell, "2"], dialect=Dialect(decimal_mark=","), **options) == [0]
    assert select_rows(preparer, ["7,125", "2"], **options) == []


@pytest.mark.parametrize("reader_version", [3, 4])
def test_range_keeps_the_missing_values_of_a_column_that_is_no_key(preparer, reader_version):
    cells, bounds = [10, 999, 95, 20], exclude_range("id", "90")
    options = {"ignore": ["id"], "missing_values": ["999"]}
    dialect = Dialect(reader_version=reader_version)
    assert select_rows(preparer, cells, bounds, dialect=dialect, **options) == [2]
    for code, warning_count in ((999, 1), (30, 0)):
        text = format_table([10, code, 95, 20])
        result = preparer.prepare_text(text, preprocessing=preparer.output)
        assert list_excluded(result) == [2]
        assert sum("of all columns" in item for item in result.warnings) == warning_count
    with pytest.raises(InputError, match="'x9'"):
        select_rows(preparer, [*cells, "x9"], bounds, **options)
