"""An exclusion selects the rows with a database's zero date."""

import pytest

from exactring.errors import InputError
from exactring.ingest.options import ColumnFilter
from tests.support.tables import format_csv


@pytest.mark.parametrize("zero_date", ["0000-00-00", "0000-00-00 00:00:00"])
@pytest.mark.parametrize("other_values", [[], ["unknown"], ["2021-05-05"]])
def test_zero_date_is_excluded_and_carries_over(preparer, zero_date, other_values):
    dates = [f"2020-01-{n % 28 + 1:02}" if n % 10 else zero_date for n in range(100)]
    text = format_csv({"opened": dates, "x": range(100), "default": [0, 1] * 50})
    filters = [ColumnFilter(column="opened", values=[zero_date, *other_values])]
    assert preparer.prepare_text(text, excluded_filters=filters).manifest.included_count == 90
    assert preparer.prepare_text(text, preprocessing=preparer.output).manifest.included_count == 90
    filters.append(ColumnFilter(column="opened", values=["2020-02-30"]))
    with pytest.raises(InputError, match="'2020-02-30', which is not a valid date"):
        preparer.prepare_text(text, excluded_filters=filters)
