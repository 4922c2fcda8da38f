"""Open bugs of exclusions that carry over. Each test asserts the correct behaviour."""

import contextlib

import pytest

from exactring.errors import InputError
from tests.data.test_exact_exclusions import select_rows
from tests.support.exclusions import exclude_values


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the new spelling is no variant")
@pytest.mark.parametrize(
    ("keys", "later_keys"),
    [
        (["123456789012", "223456789012"], ["1.23457E+11", "2.23457E+11"]),
        (["4100-5678", "4101-5678"], ["41005678", "41015678"]),
        (["LN/2020/4100", "LN/2020/4101"], ["LN20204100", "LN20204101"]),
        (["202001", "202002"], ["2020-01", "2020-02"]),
    ],
)
def test_respelled_key_is_excluded_or_refused(preparer, keys, later_keys):
    expected = select_rows(preparer, keys, exclude_values("id", keys[0]), keys=["id"])
    with contextlib.suppress(InputError):
        assert select_rows(preparer, later_keys, preprocessing=preparer.output) == expected
