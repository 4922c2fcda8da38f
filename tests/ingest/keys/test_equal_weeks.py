"""Pairs of histories with the same bytes, of which only one has an erased borrower's record.

No result is right for both, so `prepare` accepts some of the files and refuses the others.
"""

import random

import pytest

from exactring.errors import InputError
from exactring.ingest.options import Dialect
from tests.support.exclusions import exclude_values, list_excluded, write_bundle_preprocessing
from tests.support.ingest.equal_weeks import ACCEPTED, ERASED, REFUSED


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
    roles = {"ignore" if "ignored" in name else "keys": ["id"]}
    preparer.prepare_text(
        format_week(first_week, 1), excluded_filters=filters, dialect=dialect, **roles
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


@pytest.mark.xfail(strict=True, raises=InputError, reason="a changed week has its bytes")
@pytest.mark.parametrize("name", REFUSED)
def test_ordinary_week_with_the_bytes_of_a_changed_one_is_accepted(preparer, name):
    ordinary = REFUSED[name][1]
    assert prepare_weeks(preparer, name, ordinary) == list_erased(ordinary)
