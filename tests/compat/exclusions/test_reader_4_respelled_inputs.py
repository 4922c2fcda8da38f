"""Where the frozen reader 4 differs from reader 5: respelled inputs."""

import pytest

from exactring import api
from exactring.errors import InputError
from tests.support.exclusions import exclude_range, exclude_values
from tests.support.ingest.exact_exclusions import select_rows


@pytest.mark.parametrize(
    "later_keys",
    [
        ["1e+05", "99999"],
        ["1e+07", "9999999"],
        ["1.23457e+11", "123457000001"],
        ["1.2345678901e+11", "1.23456789012e+11"],
        ["1.234567E7", "1.234568E7"],
        ["1e+09", "2e+09", "12345678"],
        ["1.01e+08", "101000001", "1.02e+08", "1.03e+08"],
    ],
)
def test_exact_exponent_key_stays_excluded(preparer, later_keys):
    keys = [str(int(float(key))) for key in later_keys]
    assert select_rows(preparer, keys, exclude_values("id", keys[0]), keys=["id"]) == [0]
    assert select_rows(preparer, later_keys, preprocessing=preparer.output) == [0]


@pytest.mark.parametrize(
    ("cells", "minimum"),
    [(["1.23457E+11", "2.23457E+11"], "200000000001"), (["1.15e+07", "1.25e+07"], "12500000")],
)
def test_range_accepts_rounded_cells_far_from_its_end_or_at_it(preparer, cells, minimum):
    assert select_rows(preparer, cells, exclude_range("id", minimum), ignore=["id"]) == [1]
    assert select_rows(preparer, cells, preprocessing=preparer.output) == [1]


def test_file_with_rounded_cells_beside_an_excluded_one_stays_accepted(preparer):
    cells, options = ["1.6e+07", "1.25e+09", "2.75e+09"], {"dialect": api.Dialect(reader_version=3)}
    exclusion = exclude_values("id", cells[0])
    assert select_rows(preparer, cells, exclusion, ignore=["id"], **options) == [0]
    for _ in range(3):
        assert select_rows(preparer, cells, preprocessing=preparer.output) == [0]


def test_range_does_not_end_the_rounding_check_of_a_released_key(preparer):
    cells = ["756547123456", "100000000001", "300000000001"]
    filters = exclude_values("id", cells[0]), exclude_range("id", "100000000000", "110000000000")
    options = {"ignore": ["id"], "dialect": api.Dialect(reader_version=3)}
    assert select_rows(preparer, cells, *filters, **options) == [0, 1]
    assert select_rows(preparer, cells[1:], preprocessing=preparer.output) == [0]
    with pytest.raises(InputError, match="stands for several integers"):
        select_rows(preparer, ["7.56547E+11", "3.12345E+11"], preprocessing=preparer.output)


@pytest.mark.parametrize("value", ["", "7"])
@pytest.mark.parametrize("key", ["756547123456", "756547123456789012"])
def test_other_value_does_not_end_the_rounding_check_of_a_released_key(preparer, key, value):
    cells = [key, "100000000001", "300000000001"]
    options = {"ignore": ["id"], "dialect": api.Dialect(reader_version=3)}
    assert select_rows(preparer, cells, exclude_values("id", key), **options) == [0]
    cells, added = [value, *cells[1:]], exclude_values("id", value)
    assert select_rows(preparer, cells, added, preprocessing=preparer.output) == [0]
    assert select_rows(preparer, cells, preprocessing=preparer.output) == [0]
    with pytest.raises(InputError, match="stands for several integers"):
        select_rows(preparer, [f"{int(key):.5E}", "8", "9"], preprocessing=preparer.output)
