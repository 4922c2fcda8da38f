"""Long lists of values take no object for each value, and no array for all of their rows."""

import tracemalloc

import numpy as np
import pytest

from exactring.cli.data_commands import parse_filters
from exactring.ingest import packed_texts
from exactring.ingest.keys import digest_tables, forms, value_tables
from exactring.ingest.packed_texts import PackedTexts
from tests.support.exclusions import exclude_values
from tests.support.ingest.weekly_keys import prepare_week

KEYS = [f"L-{number:06}" for number in range(300)]


def use_small_blocks(monkeypatch, count):
    monkeypatch.setattr(packed_texts, "BLOCK_TEXT_COUNT", count)
    monkeypatch.setattr(forms, "_BLOCK_VALUE_COUNT", count)
    monkeypatch.setattr(value_tables, "BUCKET_VALUE_COUNT", count)
    monkeypatch.setattr(digest_tables, "BLOCK_ROW_COUNT", count)


def test_packed_texts_equal_their_list(monkeypatch):
    use_small_blocks(monkeypatch, 3)
    texts = ["a", "", "b\nc", "d", "\udc80", "", "e"]
    packed = PackedTexts.from_texts(texts)
    assert [*packed] == [packed[index] for index in range(len(packed))] == texts
    for bounds in np.ndindex(9, 9):
        assert packed[slice(*bounds)] == texts[slice(*bounds)]


@pytest.mark.parametrize("block_count", [1, 7, 64])
def test_block_sizes_change_no_table_and_no_warning(preparer, monkeypatch, block_count):
    def prepare_two_weeks():
        prepare_week(preparer, [KEYS], *KEYS[::3], "X1", preprocessing=None)
        excluded = prepare_week(preparer, [KEYS], *KEYS[::4], "X1", *KEYS[:9], "X2")
        content = (preparer.output / "exclusions.json").read_bytes()
        return excluded, content, preparer.result.warnings

    expected = prepare_two_weeks()
    use_small_blocks(monkeypatch, block_count)
    assert prepare_two_weeks() == expected


def test_prepare_takes_a_few_bytes_for_each_byte_of_an_exclusion_file(preparer, monkeypatch):
    prepare_week(preparer, [KEYS], preprocessing=None, excluded_filters=[exclude_values("id", "X")])
    use_small_blocks(monkeypatch, 4096)
    path = preparer.write_file("".join(f"L-{number:08}\n" for number in range(200, 500_000)))
    tracemalloc.start()
    try:
        filters = list(parse_filters([], [f"id={path}"], [], removes_quotes=True))
        excluded = prepare_week(preparer, [KEYS], preprocessing=None, excluded_filters=filters)
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert excluded == [*range(200, 300)]
    assert peak_bytes <= 5 * path.stat().st_size
