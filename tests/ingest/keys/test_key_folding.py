"""The forms of keys are those of Unicode 14, with any version of PyArrow and Python."""

import hashlib

import pyarrow as pa
import pytest

from exactring.ingest.keys.key_folding import fold_keys
from exactring.ingest.values.notation import CURRENCY
from exactring.ingest.values.numbers import match_pattern
from exactring.ingest.values.unicode_forms import build_upper_case_table
from tests.support.ingest.weekly_keys import prepare_week


def test_upper_case_table_is_fixed():
    content = repr(sorted(map(ascii, build_upper_case_table().items()))).encode()
    assert hashlib.sha256(content).hexdigest()[:16] == "a686f46a614b0f02"


def test_upper_case_may_change_the_byte_count():
    keys = pa.array(["x", "straße-007", "", "\u0131\u0250", "\U00010428é", ""], pa.large_string())
    expected = ["STRA\u1e9eE7", "", "I\u2c6f", "\U00010400É", ""]
    assert fold_keys(keys[1:]).to_pylist() == expected


@pytest.mark.parametrize(("upper", "lower"), [("\ua7cb", "\u0264"), ("\ua7dc", "\u019b")])
def test_case_pair_of_a_later_unicode_version_is_two_keys(preparer, upper, lower):
    assert prepare_week(preparer, [[upper, "É", "b"]], lower, "é") == [1]


def test_currency_sign_of_a_later_unicode_version_is_text():
    signs = pa.array(["$", "\u20c0", "\u20c1"])
    assert match_pattern(signs, CURRENCY).tolist() == [True, True, False]
