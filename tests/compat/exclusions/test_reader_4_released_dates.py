"""Where the frozen reader 4 differs from reader 5: released dates."""

import pandas as pd
import pytest

from exactring.errors import InputError
from exactring.ingest.options import Dialect
from tests.support.exclusions import exclude_values
from tests.support.ingest.exact_exclusions import select_rows

DAYS = pd.to_datetime(["2020-02-29", "2020-03-04", "2020-03-15", "2020-04-03"])
ISO_DAYS = list(DAYS.strftime("%Y-%m-%d"))


def exclude_released_date(preparer, date_format, index, **options):
    cells = list(DAYS.strftime(date_format))
    options |= {"dialect": Dialect(reader_version=3)}
    return cells, select_rows(preparer, cells, exclude_values("id", cells[index]), **options)


@pytest.mark.parametrize("options", [{}, {"keys": ["id"]}, {"ignore": ["id"]}])
@pytest.mark.parametrize(
    ("date_format", "index"),
    [("%d/%m/%Y", 1), ("%m/%d/%Y", 1), ("%d %b %Y", 2), ("%Y-%m", 1), ("%Y/%m", 3)],
)
def test_released_date_is_excluded_as_an_iso_date(preparer, options, date_format, index):
    cells, expected = exclude_released_date(preparer, date_format, index, **options)
    for later_cells in cells, ISO_DAYS, ISO_DAYS:
        assert select_rows(preparer, later_cells, preprocessing=preparer.output) == expected
    lifted = {"preprocessing": preparer.output, "lifted_exclusions": [f"id={cells[index]}"]}
    assert select_rows(preparer, ISO_DAYS, **lifted) == []


def test_released_date_of_an_unknown_order_refuses_both_days(preparer):
    exclude_released_date(preparer, "%d/%m/%Y", 1, ignore=["id"])
    with pytest.raises(InputError, match="order of day and month"):
        select_rows(preparer, ISO_DAYS, preprocessing=(released := preparer.output))
    assert select_rows(preparer, ISO_DAYS[::2], preprocessing=released) == []


def test_released_date_accepts_the_invalid_cells_of_an_ignored_column(preparer):
    cells = [*DAYS.strftime("%d.%m.%Y"), "soon"]
    options = {"ignore": ["id"], "dialect": Dialect(reader_version=3)}
    assert select_rows(preparer, cells, exclude_values("id", cells[2]), **options) == [2]
    assert select_rows(preparer, cells, preprocessing=preparer.output) == [2]


@pytest.mark.parametrize("date_format", ["%m/%d/%Y", "%-m/%-d/%Y"])
def test_released_date_is_not_read_in_a_later_order(preparer, date_format):
    exclude_released_date(preparer, "%d/%m/%Y", 1)
    cells = list(DAYS.strftime(date_format))
    for _ in range(3):
        with pytest.raises(InputError, match="order of day and month"):
            select_rows(preparer, cells, preprocessing=(parent := preparer.output))
        assert select_rows(preparer, cells[::2], preprocessing=parent) == []
