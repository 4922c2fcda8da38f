"""Open bugs of exclusions that carry over. Each test asserts the correct behaviour."""

import contextlib

import pytest

from exactring.errors import InputError
from exactring.ingest.key_folding import list_folded_forms
from exactring.ingest.options import Dialect
from tests.data.test_exact_exclusions import select_rows
from tests.support.exclusions import exclude_values


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the new spelling is no variant")
@pytest.mark.parametrize(
    ("keys", "later_keys"),
    [
        (["20200315", "20200415"], ["3/15/20", "4/15/20"]),
    ],
)
def test_respelled_key_is_excluded_or_refused(preparer, keys, later_keys):
    expected = select_rows(preparer, keys, exclude_values("id", keys[0]), keys=["id"])
    with contextlib.suppress(InputError):
        assert select_rows(preparer, later_keys, preprocessing=preparer.output) == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its digests lack the joined form")
def test_released_key_is_excluded_without_its_separators(preparer, monkeypatch):
    with monkeypatch.context() as patch:  # commit e7e2432 stored no second forms
        patch.setattr(
            "exactring.ingest.exclusions.carried_exclusions.list_folded_forms",
            lambda keys: list_folded_forms(keys, has_second_forms=False),
        )
        options = {"keys": ["id"], "dialect": Dialect(reader_version=3)}
        select_rows(preparer, ["4100-5678", "A"], exclude_values("id", "4100-5678"), **options)
    assert select_rows(preparer, ["41005678", "A"], preprocessing=preparer.output) == [0]
