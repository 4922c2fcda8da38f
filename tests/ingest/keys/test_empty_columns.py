"""Exclusions on a column that has its first values in a later week."""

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
