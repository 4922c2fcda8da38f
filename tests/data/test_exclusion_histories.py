"""An exclusion selects the same records in three weekly exports with different spellings."""

import pytest

from exactring.ingest.options import Dialect
from tests.support.exclusion_histories import draw_history, run_first_week, run_later_week


def check_history(preparer, history, reader_version):
    dialect = Dialect(reader_version=reader_version)
    excluded, parent = run_first_week(preparer, history, dialect=dialect)
    assert excluded == history.weeks[0].expected
    for week in history.weeks[1:]:
        excluded, parent = run_later_week(preparer, history, week, parent)
        assert excluded == week.expected


@pytest.mark.parametrize("reader_version", [3, 4])
@pytest.mark.parametrize("seed", range(20))
def test_exclusion_of_codes_selects_the_same_records_every_week(preparer, seed, reader_version):
    check_history(preparer, draw_history(seed, "code"), reader_version)
