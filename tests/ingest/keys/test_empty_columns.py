"""Exclusions on a column that has its first values in a later week."""

import datetime

import pytest

from exactring.errors import InputError
from exactring.ingest.options import Dialect
from tests.support.exclusions import exclude_range, exclude_values
from tests.support.ingest.weekly_keys import prepare_week

DAYS = ["2020-02-28", "2020-03-02", "", "2020-03-31", "2020-04-01", "2020-07-01"]
ROLES = [{"ignore": ["id"]}, {"keys": ["id"]}]


@pytest.mark.parametrize("roles", ROLES)
@pytest.mark.parametrize(
    ("placeholder", "column_filter"),
    [
        ("", exclude_values("id", "2020-03")),
        ("0000-00-00", exclude_values("id", "2020-03")),
        ("", exclude_values("id", "2020-03-02", "2020-03-31")),
        ("", exclude_range("id", "2020-03", "2020-03")),
    ],
)
def test_period_selects_the_first_dates_of_a_column(preparer, roles, placeholder, column_filter):
    options = {"excluded_filters": [column_filter], **roles}
    if placeholder:  # as beside dates
        with pytest.raises(InputError, match="--missing-value"):
            prepare_week(preparer, [[placeholder] * 6], **options)
        options["missing_values"] = [f"id={placeholder}"]
    prepare_week(preparer, [[placeholder] * 6], **options)
    assert prepare_week(preparer, [[placeholder] * 8], **roles) == []
    days = [item or placeholder for item in DAYS]
    assert prepare_week(preparer, [days], **roles) == [1, 3]
    assert prepare_week(preparer, [days], "2020Q2", **roles) == [1, 3, 4]


@pytest.mark.parametrize("roles", ROLES)
@pytest.mark.parametrize(
    ("value", "cells"),
    [
        ("25", ["$12.50", "$25.00", "$7.25"]),
        ("25", ["12", "25", "7"]),
        ("25", ["A12", "25", "A7"]),
        ("L25", ["L12", "L25", "L7"]),
        ("2020-47", ["2020-46", "2020-47", "2020-48"]),
    ],
)
def test_other_value_selects_the_first_cells_of_a_column(preparer, roles, value, cells):
    prepare_week(preparer, [[""] * 6], value, **roles)
    assert prepare_week(preparer, [cells], **roles) == [1]


@pytest.mark.parametrize(("version", "period"), [(5, "2020-03"), (6, "Mar 2020")])
def test_period_that_was_stored_as_text_must_be_restated(preparer, version, period):
    prepare_week(preparer, [[""] * 6], period, dialect=Dialect(reader_version=version))
    assert prepare_week(preparer, [[""] * 6], "2020-03") == []
    for _ in range(2):
        with pytest.raises(InputError, match="--lift-exclusion id"):
            prepare_week(preparer, [DAYS])
        prepare_week(preparer, [DAYS], allow_unmatched=["id"])
    assert prepare_week(preparer, [DAYS], "2020-03", lifted_exclusions=["id"]) == [1, 3]


@pytest.mark.parametrize("roles", ROLES)
@pytest.mark.parametrize("first_cells", [[""] * 6, ["", "not due", ""] * 2])
@pytest.mark.parametrize(
    ("cells", "value", "expected"),
    [
        (DAYS, "2020-03", [1, 3]),
        (["$12.50", "$25.00", "$7.25"], "25", [1]),
        (["L1", "L2"], "L2", [1]),
    ],
)
def test_excluded_word_does_not_decide_the_kind_of_an_empty_column(
    preparer, roles, first_cells, cells, value, expected
):
    prepare_week(preparer, [first_cells], "not due", **roles)
    assert prepare_week(preparer, [[""] * 6], **roles) == []
    parent = preparer.output
    assert prepare_week(preparer, [[*cells, "Not Due"]], **roles) == [len(cells)]
    assert prepare_week(preparer, [cells], preprocessing=parent, **roles) == []
    assert prepare_week(preparer, [[*cells, "not due"]], value, **roles) == [*expected, len(cells)]


# The excluded value and the later cells, in an ordinary history and in one whose first cell is of
# an excluded day or month. Only the formats of the exporter differ.
DATES = [datetime.date(2020, 4, 3), datetime.date(2020, 5, 20), datetime.date(2020, 6, 21)]
WEEKS = [datetime.date(2021, 7, 7), datetime.date(2021, 9, 1), datetime.date(2021, 10, 6)]
PAIRS = {
    "first dates after a day with two readings": (
        (f"{datetime.date(2020, 3, 4):%m/%d/%Y}", [*map(str, DATES)]),
        (f"{DATES[0]:%d/%m/%Y}", [*map(str, DATES)]),
    ),
    "codes that resemble months, or calendar weeks": (
        (f"2021-{7:02}", [f"2021-{number}" for number in (27, 35, 40)]),
        (f"{WEEKS[0]:%Y-%m}", [f"{day:%G-%V}" for day in WEEKS]),
    ),
}


@pytest.mark.parametrize("name", PAIRS)
def test_first_cells_that_may_be_of_an_excluded_date_are_refused(preparer, name):
    ordinary, (value, cells) = PAIRS[name]
    assert ordinary == (value, cells)
    prepare_week(preparer, [[""] * 6], value)
    with pytest.raises(InputError, match="column 'id'"):
        prepare_week(preparer, [cells])
    restated = prepare_week(preparer, [cells], cells[1], lifted_exclusions=["id"])
    assert restated == prepare_week(preparer, [cells]) == [1]


@pytest.mark.xfail(strict=True, raises=InputError, reason="an excluded date has the same bytes")
@pytest.mark.parametrize("name", PAIRS)
def test_first_cells_that_no_exclusion_selects_are_accepted(preparer, name):
    value, cells = PAIRS[name][0]
    prepare_week(preparer, [[""] * 6], value)
    assert prepare_week(preparer, [cells]) == []
