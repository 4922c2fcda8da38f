"""Helpers that ingest/test_respelled_keys.py shares with other tests."""

from exactring.ingest.options import Dialect
from tests.support.exclusions import exclude_values
from tests.support.ingest.exact_exclusions import select_rows


def prepare_released_exclusion(preparer, cells):
    options = {"keys": ["id"], "dialect": Dialect(reader_version=3)}
    assert select_rows(preparer, cells, exclude_values("id", cells[0]), **options) == [0]
    return preparer.output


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
