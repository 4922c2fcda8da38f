"""Digest tables against Python's sets and sorted lists."""

import bisect

import numpy as np
import pytest

from exactring.ingest.keys import digest_tables
from exactring.ingest.keys.digest_tables import FIRST_BIT, find_rows, merge_rows, sort_rows


@pytest.mark.parametrize("stop", [8, 2**64])  # interpolation is slowest on skewed rows
@pytest.mark.parametrize("row_count", [0, 1, 64, 500])
def test_search_and_merge_agree_with_sets(monkeypatch, stop, row_count):
    monkeypatch.setattr(digest_tables, "BLOCK_ROW_COUNT", 16)
    rows = np.random.default_rng(row_count).integers(0, stop, (row_count + 40, 2), np.uint64)
    rows[:, 1] &= ~FIRST_BIT
    parts = rows[:row_count], rows[-60:], rows[::7]
    table, added, removed = map(sort_rows, parts)
    table_set, added_set, removed_set = ({*map(tuple, part.tolist())} for part in parts)
    indices, is_found = find_rows(table, rows, ~FIRST_BIT)
    assert indices.tolist() == [bisect.bisect_left(table.tolist(), row) for row in rows.tolist()]
    assert is_found.tolist() == [tuple(row) in table_set for row in rows.tolist()]
    merged = np.vstack([*merge_rows(table, added, removed)]).tolist()
    assert [*map(tuple, merged)] == sorted((table_set | added_set) - removed_set)
