"""What --date-format means, for a new dataset and for the model of an earlier reader version."""

import pytest

from exactring.errors import InputError
from exactring.ingest.options import Dialect
from tests.support.exclusions import exclude_values
from tests.support.ingest.exact_exclusions import format_table, select_rows
from tests.support.tables import assert_batches_equal


@pytest.mark.parametrize(
    ("date_format", "weeks", "days"),
    [
        ("%Y-%W", "2020-52 2021-00 2021-01 2021-20", "2020-12-28 2021-01-01 2021-01-04 2021-05-17"),
        ("%Y-%U", "2021-01 2021-02 2021-20", "2021-01-03 2021-01-10 2021-05-16"),
        ("%G-%V", "2020-01 2020-02 2020-03", "2019-12-30 2020-01-06 2020-01-13"),
        ("%W/%y", "01/50 02/50 20/50", "1950-01-02 1950-01-09 1950-05-15"),
    ],
)
def test_week_without_a_weekday_is_its_first_day(preparer, date_format, weeks, days):
    weeks, days = weeks.split(), days.split()
    options = {"date_format": date_format, "earliest_year": 1930}
    expected = preparer.prepare_text(format_table(days)).dataset_hash
    assert preparer.prepare_text(format_table(weeks), **options).dataset_hash == expected
    for week in (week for week in weeks if week.endswith("-01")):  # it may also be a month
        with pytest.raises(InputError, match="ambiguous about day, week and month"):
            select_rows(preparer, weeks, exclude_values("id", week), **options)
    options["date_format"] = f"id={date_format}"
    for index, week in enumerate(weeks):
        assert select_rows(preparer, weeks, exclude_values("id", week), **options) == [index]
        assert select_rows(preparer, days, preprocessing=preparer.output) == [index]


@pytest.mark.parametrize(
    ("date_format", "cells", "second_day"),
    [
        ("%m.%d.%Y", ["01.04.2020 10:00", "03.01.2020 10:00", "02.02.2020 10:00"], "2020-03-01"),
        ("%Y-%W", ["2020-20", "2020-30", "2020-03-01", "2021-20"], "2020-07-27"),
    ],
)
def test_model_of_reader_version_3_keeps_its_reading_of_dates(
    preparer, date_format, cells, second_day
):
    source = preparer.write_file(format_table(cells))
    preparer.prepare_inputs(source, date_format=date_format, dialect=Dialect(reader_version=3))
    parent = preparer.output
    assert_batches_equal(preparer.encode_inputs(source), preparer.read_records())
    preparer.prepare_inputs(source, preprocessing=parent)
    assert_batches_equal(preparer.encode_inputs(source), preparer.read_records())
    column_filter = exclude_values("id", second_day)
    assert select_rows(preparer, cells, column_filter, preprocessing=parent) == [1]
