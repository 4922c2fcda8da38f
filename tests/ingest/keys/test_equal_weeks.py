"""Pairs of histories with the same bytes, of which only one has an erased borrower's record.

No result is right for both, so `prepare` accepts some of the files and refuses the others.
"""

import random

import pytest

from exactring.errors import InputError
from exactring.ingest.options import Dialect
from tests.support.exclusions import exclude_values, list_excluded, write_bundle_preprocessing

ERASED, BORROWERS = 7, range(600)


def format_number(borrower):
    return str(100_000 + borrower)


def format_code(borrower):
    return f"LN{100_000 + borrower}"


def list_records(borrowers, format_key=format_number):
    return [(borrower, format_key(borrower)) for borrower in borrowers]


def list_series(borrowers, pattern="MG{}", first=1):
    return [(borrower, pattern.format(first + row)) for row, borrower in enumerate(borrowers)]


FIRST_WEEK = list_records(BORROWERS)
OTHERS = [item for item in FIRST_WEEK if item[0] != ERASED]
CODES = list_records(BORROWERS, format_code)
# The first week, an ordinary second week, and one with changed keys, as pairs of borrower and key.
ACCEPTED = {
    "growth, or a copy under the next number": (
        FIRST_WEEK,
        list_records(range(601)),
        [*FIRST_WEEK, (ERASED, format_number(600))],
    ),
    "deletion and growth, or a replaced key": (
        FIRST_WEEK,
        [*OTHERS, *list_records([600])],
        [*OTHERS, (ERASED, format_number(600))],
    ),
    "new series, or renumbered copies": (
        FIRST_WEEK,
        [*FIRST_WEEK, *list_series(range(600, 700))],
        [*FIRST_WEEK, *list_series(range(100))],
    ),
    "two branches after a released bundle, or copies": (
        CODES,
        [*CODES, *list_series(range(600, 700), first=100_000)],
        [*CODES, *list_series(range(100), first=100_000)],
    ),
}
REFUSED = {
    "series in a rolling window, or a renumbered file": (
        FIRST_WEEK,
        [*FIRST_WEEK[200:], *list_series(range(600, 800))],
        [*FIRST_WEEK[200:], *list_series(range(200))],
    ),
    "series in a panel, or a moved portfolio": (
        FIRST_WEEK * 2,
        [*FIRST_WEEK * 2, *FIRST_WEEK[200:], *list_series(range(600, 800))],
        [*FIRST_WEEK * 2, *FIRST_WEEK[200:], *list_series(range(200))],
    ),
}


def format_week(records, seed):
    """A balance changes each week, so it says nothing about its borrower."""
    generator = random.Random(seed)
    lines = (f"{key},{generator.randrange(9000)},{generator.randrange(2)}\n" for _, key in records)
    return "id,balance,default\n" + "".join(lines)


def prepare_weeks(preparer, name, records):
    """Return the borrowers of the second week's excluded records."""
    first_week, is_released = (ACCEPTED | REFUSED)[name][0], "released" in name
    filters = [exclude_values("id", first_week[ERASED][1])]
    dialect = Dialect(reader_version=4) if is_released else None
    preparer.prepare_text(
        format_week(first_week, 1), keys=["id"], excluded_filters=filters, dialect=dialect
    )
    bundle = write_bundle_preprocessing(preparer.output)
    result = preparer.prepare_text(format_week(records, 2), preprocessing=bundle)
    return [records[row][0] for row in list_excluded(result)]


def list_erased(records):
    return [borrower for borrower, _ in records if borrower == ERASED]


@pytest.mark.parametrize("name", ACCEPTED | REFUSED)
def test_both_histories_have_the_same_bytes_and_other_erased_records(name):
    _, ordinary, changed = (ACCEPTED | REFUSED)[name]
    assert format_week(ordinary, 2) == format_week(changed, 2)
    assert len(list_erased(changed)) == len(list_erased(ordinary)) + 1


@pytest.mark.parametrize("name", ACCEPTED)
def test_ordinary_week_is_accepted(preparer, name):
    ordinary = ACCEPTED[name][1]
    assert prepare_weeks(preparer, name, ordinary) == list_erased(ordinary)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an ordinary week has its bytes")
@pytest.mark.parametrize("name", ACCEPTED)
def test_erased_borrower_is_excluded_under_a_changed_key(preparer, name):
    changed = ACCEPTED[name][2]
    assert prepare_weeks(preparer, name, changed) == list_erased(changed)


@pytest.mark.parametrize("name", REFUSED)
def test_changed_week_is_refused(preparer, name):
    with pytest.raises(InputError, match="--allow-unmatched id"):
        prepare_weeks(preparer, name, REFUSED[name][2])
