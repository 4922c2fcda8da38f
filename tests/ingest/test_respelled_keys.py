"""Identifiers without their punctuation, and packed dates that a later export spells out."""

import pytest

from exactring.errors import InputError
from exactring.ingest.options import Dialect
from tests.support.exclusions import exclude_values, write_bundle_preprocessing
from tests.support.ingest.exact_exclusions import select_rows
from tests.support.ingest.respelled_keys import PAIRS, prepare_released_exclusion


@pytest.mark.parametrize(("key", "variant"), [*PAIRS, *(pair[::-1] for pair in PAIRS)])
def test_punctuation_makes_a_variant(preparer, key, variant):
    exclusion = exclude_values("id", key)
    for other_key, expected in (variant, []), ("C", [0]):
        assert select_rows(preparer, [key, other_key, "A", "B"], exclusion, keys=["id"]) == [0]
        assert select_rows(preparer, [variant, "A", "B"], preprocessing=preparer.output) == expected
    options = {"preprocessing": preparer.output, "lifted_exclusions": [f"id={variant}"]}
    assert select_rows(preparer, [key, variant, "A", "B"], **options) == [0]


@pytest.mark.parametrize("role", ["keys", "ignore"])
@pytest.mark.parametrize(
    ("keys", "dates"),
    [
        (["202001", "202002"], ["2020-01", "2020-02"]),
        (["202001", "202002"], ["2020-01-31", "2020-02-01"]),
        (["20200315", "20200316"], ["03/15/2020", "03/16/2020"]),
        (["20200315", "20200316"], ["2020-03-15 23:59:59", "2020-03-16 00:00:01"]),
    ],
)
def test_packed_date_selects_its_later_spellings(preparer, role, keys, dates):
    select_rows(preparer, keys * 2, exclude_values("id", keys[0]), **{role: ["id"]})
    for _ in range(2):
        assert select_rows(preparer, [*dates * 2, ""], preprocessing=preparer.output) == [0, 2]


def test_sort_code_is_no_unreadable_date(preparer):
    cells = ["202003", "20-03-15", "20-45-77", "40-47-84"]
    assert select_rows(preparer, cells, exclude_values("id", "202003"), keys=["id"]) == [0]


def test_job_on_a_released_dataset_excludes_any_layout_without_its_separators(preparer):
    select_rows(
        preparer, ["123/456/7890", "A", "B"], keys=["id"], dialect=Dialect(reader_version=3)
    )
    bundle = write_bundle_preprocessing(preparer.output, 'column = "id"\nvalues = ["123/456/7890"]')
    assert select_rows(preparer, ["1234567890", "A"], preprocessing=bundle) == [0]


@pytest.mark.parametrize(("key", "other_key"), [("12/345", "12345"), ("L/20/4100", "L204100")])
def test_released_key_does_not_exclude_a_joined_key_that_is_no_variant(preparer, key, other_key):
    released = prepare_released_exclusion(preparer, [key, "A", "B"])
    select_rows(preparer, [key, "A", "B"], exclude_values("id", key), keys=["id"])
    for parent in released, preparer.output:  # a new key with its digits is refused after both
        with pytest.raises(InputError, match="contain an excluded key"):
            select_rows(preparer, [key, other_key, "A"], preprocessing=parent)
        options = {"preprocessing": parent, "allow_unmatched": ["id"]}
        assert select_rows(preparer, [key, other_key, "A"], **options) == [0]
    released = prepare_released_exclusion(preparer, [key, other_key, "A"])
    assert select_rows(preparer, [key, other_key, "A"], preprocessing=released) == [0]
