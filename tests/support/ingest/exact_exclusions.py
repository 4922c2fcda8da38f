"""Helpers that ingest/test_exact_exclusions.py shares with other tests."""

from tests.support.exclusions import (
    list_excluded,
)
from tests.support.tables import format_csv

LONG_KEYS = [f"{202400000000000000 + index}.0000000000" for index in range(8)]


def format_table(cells, separator=",", **columns):
    count = len(cells)
    columns |= {"age": range(20, 20 + count), "default": [index % 2 for index in range(count)]}
    return format_csv({"id": cells, **columns}, separator)


def select_rows(preparer, cells, *filters, separator=",", **options):
    text = format_table(cells, separator)
    return list_excluded(preparer.prepare_text(text, excluded_filters=filters, **options))
