"""Where the frozen reader 4 differs from reader 5: exclusion histories."""

import pytest

from exactring.ingest.options import Dialect
from tests.support.exclusion_histories import (
    History,
    Week,
    draw_history,
    run_first_week,
    run_later_week,
)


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


@pytest.mark.parametrize(
    ("family", "seed", "reader_version"),
    [
        *(("integer", seed, 4) for seed in (33, 115)),
        *(("integer", seed, 3) for seed in (8, 16, 45, 80)),
        *(("fraction", seed, 3) for seed in (48, 52, 99, 133, 142)),
    ],
)
def test_exclusion_of_numbers_selects_the_same_records_every_week(
    preparer, family, seed, reader_version
):
    check_history(preparer, draw_history(seed, family), reader_version)


@pytest.mark.parametrize("role", ["keys", "categorical", "ignore"])
@pytest.mark.parametrize("separator", [",", ";", None])
def test_inherited_decimal_comma_does_not_hide_a_grouped_key(preparer, role, separator):
    weeks = [
        Week(["1 500", *"ABCDE"], ";", ",", [0]),
        Week(["2,500", *"ABCDE"], separator, None, []),
        Week(["1,500", "2,500", *"ABCDE"], separator, None, [0]),
    ]
    for history in weeks, weeks[::2], [weeks[0], Week(["1,500", *"ABCDE"], ";", ",", [])]:
        check_history(preparer, History(role, {"values": ["1 500"]}, False, history), 4)
