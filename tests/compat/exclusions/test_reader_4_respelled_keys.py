"""Where the frozen reader 4 differs from reader 5: respelled keys."""

import pytest

from exactring.errors import InputError
from exactring.ingest.options import Dialect
from tests.support.exclusions import exclude_range, exclude_values
from tests.support.ingest.exact_exclusions import select_rows
from tests.support.ingest.respelled_keys import PAIRS, prepare_released_exclusion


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
    ("key", "date", "other_date"),
    [
        ("20200315", "3/15/20", "4/15/20"),
        ("20200315", "15.03.20", "16.03.20"),
        ("20200315", "15-Mar-20", "15-Apr-20"),
        ("20200315", "3/15/20 10:30", "3/16/20 10:30"),
        ("20200315", "Sunday, March 15, 2020", "Monday, March 16, 2020"),
        ("19650315", "03-15-65", "03-16-65"),
        ("20200304", "03/04/2020", "03/05/2020"),
        ("202003", "Mar-20", "Apr-20"),
    ],
)
def test_unreadable_date_that_may_be_excluded_is_refused(preparer, role, key, date, other_date):
    select_rows(preparer, [key, "20210101"], exclude_values("id", key), **{role: ["id"]})
    options = {"preprocessing": preparer.output}
    with pytest.raises(InputError, match=r"may be an excluded day|ambiguous about day"):
        select_rows(preparer, [other_date, date], **options)
    if key != "20200304":  # a column of dates needs their order
        assert select_rows(preparer, [other_date] * 2, **options) == []
        cells = [date, other_date, other_date]
        assert select_rows(preparer, cells, exclude_values("id", date), **options) == [0]


@pytest.mark.parametrize(
    ("key", "other_key"), [("41005678", "4100-5678"), ("a100", "A/100"), ("202001", "2020-01")]
)
def test_key_beside_a_released_exclusion_stays(preparer, key, other_key):
    cells, options = [key, other_key, *"ABCD"], {"dialect": Dialect(reader_version=3)}
    assert select_rows(preparer, cells, exclude_values("id", key), keys=["id"], **options) == [0]
    assert select_rows(preparer, cells, preprocessing=(released := preparer.output)) == [0]
    assert select_rows(preparer, cells[1:], preprocessing=preparer.output) == []
    assert select_rows(preparer, cells[1:], preprocessing=released) == [0]


@pytest.mark.parametrize(
    ("key", "variant"),
    [*PAIRS, ("12-3456789", "123456789"), ("l410-5678", "L4105678"), ("4100-5678", "4100 5678")],
)
def test_released_key_is_excluded_without_its_separators(preparer, key, variant):
    released = prepare_released_exclusion(preparer, [key, *"ABCD"])
    cells = [variant, f"{variant}1", *"ABCD"]
    assert select_rows(preparer, cells, preprocessing=released) == [0]
    assert select_rows(preparer, cells, preprocessing=preparer.output) == [0]
    options = {"preprocessing": preparer.output, "lifted_exclusions": [f"id={variant}"]}
    assert select_rows(preparer, [key, *cells], **options) == [0]
    assert select_rows(preparer, [key, *cells], preprocessing=released) == [0]
    assert select_rows(preparer, cells, preprocessing=preparer.output) == []


@pytest.mark.parametrize(
    ("date_format", "key", "other_keys"),
    [("%d%m%y", "201012", ["011210", "151210"]), ("%y%m%d", "200305", ["030501", "030515"])],
)
def test_released_day_of_six_digits_is_no_month(preparer, date_format, key, other_keys):
    options = {"date_format": f"id={date_format}", "earliest_year": 1950}
    options |= {"dialect": Dialect(reader_version=3)}
    assert select_rows(preparer, [key, *other_keys], exclude_values("id", key), **options) == [0]
    released = preparer.output
    assert select_rows(preparer, [*other_keys, key], preprocessing=released) == [2]
    assert select_rows(preparer, other_keys, preprocessing=released) == []


@pytest.mark.parametrize("reader_version", [3, 4])
def test_date_beside_an_excluded_packed_month_is_another_key(preparer, reader_version):
    cells, dialect = ["202003", "2020-03-15", *"ABCD"], Dialect(reader_version=reader_version)
    exclusion = exclude_values("id", cells[0])
    assert select_rows(preparer, cells, exclusion, keys=["id"], dialect=dialect) == [0]
    assert select_rows(preparer, cells, preprocessing=preparer.output) == [0]


@pytest.mark.parametrize("role", ["keys", "ignore"])
@pytest.mark.parametrize(
    "exclusion", [exclude_values("id", "202003"), exclude_range("id", "202002", "202003")]
)
def test_packed_day_of_an_excluded_month_is_refused(preparer, role, exclusion):
    assert select_rows(preparer, ["202003", "202004"], exclusion, **{role: ["id"]}) == [0]
    options, days = {"preprocessing": preparer.output}, ["20200301", "20200401", ""]
    with pytest.raises(InputError, match="a column of days like 20200131"):
        select_rows(preparer, days, **options)
    assert select_rows(preparer, days, exclude_range("id", "20200301", "20200331"), **options) == [
        0
    ]
    assert select_rows(preparer, ["20200331", "20200332"], **options) == []
