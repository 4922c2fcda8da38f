"""Identifiers without their punctuation, and packed dates that a later export spells out."""

import pytest

from exactring.ingest.options import Dialect
from tests.data.test_exact_exclusions import select_rows
from tests.support.exclusions import exclude_values

GUID = "123e4567-e89b-12d3-a456-426614174000"
PAIRS = [
    ("4100-5678", "41005678"),
    ("0012 3456", "00123456"),
    ("100.456.789-10", "10045678910"),
    ("12.345.678/0001-95", "12345678000195"),
    ("LN/2020/4100", "LN20204100"),
    ("LN/2020/4100", "ln-2020-4100"),
    ("LN/4100", "LN4100"),
    (f"{{{GUID}}}", GUID.upper()),
]


@pytest.mark.parametrize(("key", "variant"), [*PAIRS, *(pair[::-1] for pair in PAIRS)])
def test_punctuation_makes_a_variant(preparer, key, variant):
    exclusion = exclude_values("id", key)
    for other_key, expected in (variant, []), ("C", [0]):
        assert select_rows(preparer, [key, other_key, "A", "B"], exclusion, keys=["id"]) == [0]
        assert select_rows(preparer, [variant, "A", "B"], preprocessing=preparer.output) == expected
    options = {"preprocessing": preparer.output, "lifted_exclusions": [f"id={variant}"]}
    assert select_rows(preparer, [key, variant, "A", "B"], **options) == [0]


@pytest.mark.parametrize(
    ("key", "other_key"),
    [
        ("192.168.1.11", "192.168.11.1"),
        ("a.b@example.com", "ab@example.com"),
        ("4100.5678", "41005678"),
        ("-12345.678901", "-123456.78901"),
        ("4100-5678", "41005-678"),
        ("12345-6", "123456"),
        ("1234/567", "123/4567"),
        ("202001", "S12020"),
        ("202101", "2021-001"),
    ],
)
def test_other_keys_stay(preparer, key, other_key):
    select_rows(preparer, [key, *"ABCD"], exclude_values("id", key), keys=["id"])
    assert select_rows(preparer, [other_key, *"ABCD"], preprocessing=preparer.output) == []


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


@pytest.mark.parametrize(
    ("key", "other_key"), [("41005678", "4100-5678"), ("a100", "A/100"), ("202001", "2020-01")]
)
def test_key_beside_a_released_exclusion_stays(preparer, key, other_key):
    cells, options = [key, other_key, *"ABCD"], {"dialect": Dialect(reader_version=3)}
    assert select_rows(preparer, cells, exclude_values("id", key), keys=["id"], **options) == [0]
    assert select_rows(preparer, cells, preprocessing=(released := preparer.output)) == [0]
    assert select_rows(preparer, cells[1:], preprocessing=preparer.output) == []
    assert select_rows(preparer, cells[1:], preprocessing=released) == [0]
