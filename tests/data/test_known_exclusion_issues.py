"""Open bugs of exclusions that carry over. Each test asserts the correct behaviour."""

import contextlib

import pytest

from exactring.errors import InputError
from tests.data.test_exact_exclusions import select_rows
from tests.data.test_respelled_keys import prepare_released_exclusion
from tests.support.exclusions import exclude_values


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="R writes 123457000000 alike")
def test_single_rounded_key_beside_intact_keys_is_excluded_or_refused(preparer):
    keys = ["123456789012", "123457000001"]
    select_rows(preparer, keys, exclude_values("id", keys[0]), keys=["id"])
    with contextlib.suppress(InputError):
        assert select_rows(preparer, ["1.23457e+11", keys[1]], preprocessing=preparer.output) == [0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only usual layouts are tried")
def test_released_key_of_a_rare_layout_is_excluded_without_its_separators(preparer):
    prepare_released_exclusion(preparer, ["123/456/7890", "A"])
    assert select_rows(preparer, ["1234567890", "A"], preprocessing=preparer.output) == [0]
