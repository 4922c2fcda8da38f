"""Helpers that ingest/test_respelled_keys.py shares with other tests."""

from exactring.ingest.options import Dialect
from tests.support.exclusions import exclude_values
from tests.support.ingest.exact_exclusions import select_rows


def prepare_released_exclusion(preparer, cells):
    options = {"keys": ["id"], "dialect": Dialect(reader_version=3)}
    assert select_rows(preparer, cells, exclude_values("id", cells[0]), **options) == [0]
    return preparer.output
