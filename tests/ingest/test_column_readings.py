"""Amounts, dates and flags keep their value and their order, or are refused."""

from datetime import datetime

import pyarrow as pa
import pytest

from exactring.errors import InputError
from exactring.ingest.options import Dialect
from tests.support.tables import format_csv

VERSION_3 = Dialect(reader_version=3)


def prepare_cells(preparer, cells, **options):
    """Return the one feature of a table with these cells."""
    text = format_csv({"x": list(cells) * 2, "default": [0, 1] * len(cells)})
    preprocessing = preparer.prepare_text(text, **options).manifest.preprocessing
    return [*preprocessing.numeric_columns, *preprocessing.categorical_columns].pop()


@pytest.mark.parametrize(
    ("cells", "numeric", "kind"),
    [
        ([12_000, 15_000, 18_000, 21_000, 36_000], [], "number"),
        ([19_999, 29_999, 39_999], [], "number"),
        ([105_000, 115_000, 125_000], [], "number"),
        ([12_000, 22_000, 32_000], ["x"], "number"),
        ([12_021, 22_021, 32_021], [], "date"),
        ([12_021, 22_021, 112_021, 129_999], ["x"], "date"),
    ],
)
def test_date_format_for_every_column_leaves_amounts(preparer, cells, numeric, kind):
    options = {"date_format": "%m%Y", "numeric": numeric}
    assert prepare_cells(preparer, cells, **options).kind == kind
    assert prepare_cells(preparer, cells, dialect=VERSION_3, **options).kind == "date"


@pytest.mark.parametrize(
    ("date_format", "spelling"),
    [
        ("%m.%d.%Y", "%m.%d.%Y %H:%M"),
        ("%m.%d.%Y %H:%M", "%m.%d.%Y %H:%M:%S"),
        ("%Y-%d-%m", "%Y-%d-%m %H:%M"),
        ("%m/%d/%Y", "%d.%m.%Y %H:%M"),
    ],
)
def test_date_format_gives_the_order_of_cells_with_a_time(preparer, date_format, spelling):
    times = [datetime(2020, month, 1, 9, 30) for month in range(1, 13)]
    cells = [time.strftime(spelling) for time in times]
    assert prepare_cells(preparer, cells, date_format=date_format) == prepare_cells(preparer, times)


@pytest.mark.parametrize("cell", ["12€50", "€10 €25", "12K€", "5 M$", "K€ 12", "3 EUR 50"])
def test_currency_that_changes_the_value_is_refused(preparer, cell):
    with pytest.raises(InputError, match="not a number"):
        prepare_cells(preparer, [450, 460, 470, cell])
    assert prepare_cells(preparer, [450, 460, 470, cell], dialect=VERSION_3).kind == "number"


@pytest.mark.parametrize("template", ["{:06d}", ' "{}"', "HK${}", "{} R$"])
def test_padded_or_quoted_numbers_keep_their_order(preparer, template):
    values = range(-50, 50, 7)
    cells = list(map(template.format, values))
    assert prepare_cells(preparer, cells) == prepare_cells(preparer, values)


@pytest.mark.parametrize("zone", ["Z", "+01:00"])
def test_day_with_a_zone_is_that_day(preparer, zone):
    days = [f"2024-01-{day:02}" for day in range(1, 20)]
    assert prepare_cells(preparer, [day + zone for day in days]) == prepare_cells(preparer, days)


def test_day_without_a_year_is_refused(preparer):
    with pytest.raises(InputError, match="--categorical"):
        prepare_cells(preparer, ["1-Dec", "2-Jan", "3-Feb"])


def test_flag_may_be_boolean_in_one_file_and_integer_in_another(preparer):
    flags, integers = (pa.table({"x": x, "default": [0, 1]}) for x in ([True, False], [1, 0]))
    expected = preparer.prepare_inputs([integers, integers]).dataset_hash
    assert preparer.prepare_inputs([flags, integers]).dataset_hash == expected
