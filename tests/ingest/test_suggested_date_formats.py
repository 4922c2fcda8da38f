"""The patterns that an error suggests for dates that are only digits."""

import pytest

from exactring.ingest.fit.date_formats import find_date_formats


@pytest.mark.parametrize(
    ("values", "expected"), [(["43831", "43869"], []), (["42020", "112021"], ["%m%Y"])]
)
def test_spreadsheet_day_number_is_not_a_month_and_year(values, expected):
    assert find_date_formats(values) == expected
