"""Exclusions and categories whose reading depends on a notation, a kind or a date format."""

import pytest

from exactring.errors import InputError
from exactring.ingest.options import Dialect
from tests.support.exclusions import exclude_range, exclude_values, list_excluded, list_job_excluded
from tests.support.ingest.exact_exclusions import select_rows


def format_categories(key, separator, last_age):
    keys = [f'"{key}"', "petrol", "diesel", "electric"] * 3
    rows = [(item, "north", 20 + index, index % 2) for index, item in enumerate(keys)]
    rows = [("engine", "region", "age", "default"), *rows, ("petrol", "north", last_age, 0)]
    return "".join(f"{separator.join(map(str, row))}\n" for row in rows)


@pytest.mark.parametrize(("key", "separator"), [("1,6", ";"), ("1,6", ","), ("1.600", ";")])
def test_category_keeps_its_key_if_another_row_has_a_decimal_comma(preparer, key, separator):
    first, second = format_categories(key, separator, 31), format_categories(key, ";", "30,5")
    preparer.prepare_text(first)
    actual = preparer.encode_inputs(preparer.write_file(second))
    assert actual.categories.tolist() == preparer.read_records().categories.tolist()
    preparer.prepare_text(first, excluded_filters=[exclude_values("engine", key)])
    for _ in range(2):
        result = preparer.prepare_text(second, preprocessing=preparer.output)
        assert list_excluded(result) == [0, 4, 8]


@pytest.mark.parametrize("roles", [{}, {"keys": ["id"]}, {"ignore": ["id"]}, {"numeric": ["id"]}])
@pytest.mark.parametrize(
    ("cell", "value", "date_format"),
    [
        ("2020-04-30", "2020Q2", None),
        ("2020-04-30", "30.04.2020", None),
        ("30042020", "2020-04-30", "id=%d%m%Y"),
    ],
)
def test_exclusion_may_select_every_date_of_its_column(preparer, cell, value, date_format, roles):
    cells, options = ["", cell, "", cell], {"date_format": date_format, **roles}
    assert select_rows(preparer, cells, exclude_values("id", value), **options) == [1, 3]
    assert select_rows(preparer, cells, preprocessing=preparer.output) == [1, 3]


@pytest.mark.parametrize("roles", [{}, {"keys": ["id"]}, {"ignore": ["id"]}])
@pytest.mark.parametrize(
    ("cells", "column_filter"),
    [
        (["", "30/04/2020", "01/05/2020", ""], exclude_range("id", "2020-04-01")),
        (["", "04/30/2020", "05/01/2020", ""], exclude_range("id", "2000-01-01")),
        (["", "30/04/2020", "30/04/2020", ""], exclude_values("id", "2020-04-30")),
        (["0", "12,50", "7,25", "0"], exclude_range("id", "1")),
        (["0", "1,250.50", "1,300", "7"], exclude_range("id", "1000")),
    ],
)
def test_selected_cells_may_show_the_notation_of_their_exclusion(
    preparer, cells, column_filter, roles
):
    assert select_rows(preparer, cells, column_filter, separator=";", **roles) == [1, 2]
    assert select_rows(preparer, cells, separator=";", preprocessing=preparer.output) == [1, 2]


def test_cell_of_a_row_that_another_exclusion_selects_shows_no_notation(preparer):
    cells = ["", "30/04/2020", "01/05/2020", ""]
    filters = exclude_range("id", "2020-04-01"), exclude_values("age", "21")
    with pytest.raises(InputError, match="ambiguous about day"):
        select_rows(preparer, cells, *filters)
    with pytest.raises(InputError, match="ambiguous about day"):
        select_rows(preparer, cells, filters[0], excluded_rows=[(1, 2)])


@pytest.mark.parametrize(
    ("template", "mark", "bounds"),
    [
        ("{}%", ".", ("0.02", "0.04")),
        ("$1,00{}", ".", ("1002", "1004")),
        ("$1,00{}.00", ".", ("1002", "1004")),
        ("1.00{},50 €", ",", ("1002,5", "1004,5")),
        ("(1,00{})", ".", ("-1004", "-1002")),
    ],
)
def test_range_includes_its_ends_among_categories(preparer, template, mark, bounds):
    cells = [template.format(digit) for digit in range(1, 6)]
    options = {"categorical": ["id"], "percent": "fraction", "dialect": Dialect(decimal_mark=mark)}
    assert select_rows(preparer, cells, exclude_range("id", *bounds), **options) == [1, 2, 3]


@pytest.mark.parametrize("template", ["0000{}.50", "+0000{}.50", "0000{},50"])
def test_padded_amount_is_its_number(preparer, template):
    cells, column_filter = [template.format(n) for n in (0, 7, 8)], exclude_values("id", "7.5")
    assert select_rows(preparer, cells, column_filter, separator=";") == [1]
    assert select_rows(preparer, ["0.50", "7.50", "8.50"], column_filter) == [1]
    assert select_rows(preparer, cells, separator=";", preprocessing=preparer.output) == [1]
    select_rows(preparer, cells, separator=";", keys=["id"])
    for selection in ("values = [0.5, 7.5]", "maximum = 7.5"):
        assert list_job_excluded(preparer.output, f'column = "id"\n{selection}') == [0, 1]


def test_date_format_applies_among_categories(preparer):
    cells = ["202003", "202004", "legacy"]
    options = {"categorical": ["id"], "date_format": "id=%Y%m"}
    assert select_rows(preparer, cells, exclude_values("id", "2020-04-01"), **options) == [1]
    assert select_rows(preparer, cells, preprocessing=preparer.output) == [1]


def test_job_refuses_a_date_that_the_date_format_reads_as_another_day(preparer):
    cells, section = ["01.02.2020", "02.01.2020"], 'column = "id"\nvalues = ["{}"]'
    select_rows(preparer, cells, keys=["id"], date_format="%d.%m.%Y")
    assert list_job_excluded(preparer.output, section.format("01.02.2020")) == [0]
    select_rows(preparer, cells, keys=["id"], date_format="%m.%d.%Y")
    assert list_job_excluded(preparer.output, section.format("2020-01-02")) == [0]
    with pytest.raises(InputError, match="ISO date"):
        list_job_excluded(preparer.output, section.format("01.02.2020"))


@pytest.mark.parametrize(
    ("date_format", "count", "first", "last"),
    [("%Y-%W", 40, 5, 8), ("%Y-%W", 40, 5, 20), ("%G-%V", 40, 5, 8), ("%Y-0%q", 4, 2, 3)],
)
def test_range_of_weeks_or_quarters_selects_no_months(preparer, date_format, count, first, last):
    cells, expected = [f"2023-{n + 1:02}" for n in range(count)], list(range(first - 1, last))
    options = {"keys": ["id"], "date_format": f"id={date_format}"}
    bounds = cells[first - 1], cells[last - 1]
    assert select_rows(preparer, cells, exclude_range("id", *bounds), **options) == expected
    assert select_rows(preparer, cells, preprocessing=preparer.output) == expected
    lifted = [f"id={'..'.join(bounds)}"]
    assert not select_rows(preparer, cells, preprocessing=preparer.output, lifted_exclusions=lifted)
    for selection in (f'minimum = "{bounds[0]}"', f'values = ["{cells[0]}"]'):
        with pytest.raises(InputError, match="another date with the dataset's --date-format"):
            list_job_excluded(preparer.output, f'column = "id"\n{selection}')


@pytest.mark.parametrize("zero", [" $ -   ", ' "0"'])
def test_excluded_zero_matches_each_spelling_of_a_number(preparer, zero):
    for column_filter in (exclude_values("id", "0"), exclude_range("id", "0", "0")):
        assert select_rows(preparer, cells := ["$5", zero, "$7"], column_filter) == [1]
        assert select_rows(preparer, cells, preprocessing=preparer.output) == [1]


def test_instant_in_a_date_format_does_not_cover_its_second(preparer):
    cells = [f"31-JAN-2024 10.15.02.{digits}" for digits in ("000000", "498650", "498651")]
    options = {"keys": ["id"], "date_format": "id=%d-%b-%Y %H.%M.%S.%f"}
    for index, cell in enumerate(cells):
        assert select_rows(preparer, cells, exclude_values("id", cell), **options) == [index]
    section = 'column = "id"\nvalues = ["2024-01-31 10:15:02.49865"]'
    assert list_job_excluded(preparer.output, section) == [1]


@pytest.mark.parametrize(
    ("date_format", "cells", "expected"),
    [
        ("%Y%m", ["202006", "202107"], [1]),
        ("%q/%Y", ["II/2020", "III/2021"], [0, 1]),
        ("FY%Y", ["FY2020", "FY2021"], [0, 1, 2]),
    ],
)
def test_period_in_a_date_format_covers_each_of_its_days(preparer, date_format, cells, expected):
    options = {"keys": ["id"], "date_format": f"id={date_format}"}
    assert select_rows(preparer, cells, exclude_values("id", cells[0]), **options) == [0]
    days = ["2020-05-31", "2020-06-30", "2020-12-31", "2021-01-01"]
    assert select_rows(preparer, days, preprocessing=preparer.output) == expected


def test_range_with_packed_ends_compares_dates(preparer):
    cells, bounds = [f"20200{month}15" for month in range(4, 8)], ("202005", "20200615")
    options = {"date_format": ["%Y%m", "%Y%m%d"]}
    assert select_rows(preparer, cells, exclude_range("id", *bounds), **options) == [1, 2]
    days, options = ["2020-04-30", "2020-05-01", "2020-06-16"], {"preprocessing": preparer.output}
    assert select_rows(preparer, days, **options) == [1]
    assert not select_rows(preparer, days, lifted_exclusions=["id=202005..20200615"], **options)


def test_empty_value_excludes_a_padded_code_of_a_numeric_key(preparer):
    options = {"numeric": ["id"], "keys": ["id"], "missing_values": ["id=999"]}
    cells = ["00001", "00999", "", "00002"]
    assert select_rows(preparer, cells, exclude_values("id", ""), **options) == [1, 2]


def test_range_of_times_is_lifted(preparer):
    cells = [f"2020-01-20T0{hour}:00:00" for hour in range(1, 5)]
    assert select_rows(preparer, cells, exclude_range("id", *cells[1:3])) == [1, 2]
    lifted = [f"id={cells[1]}..{cells[2]}"]
    assert not select_rows(preparer, cells, preprocessing=preparer.output, lifted_exclusions=lifted)
