import hashlib
import itertools
import random
import struct
from datetime import date, datetime
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pytest

from exactring.ingest.cells.hash_trees import RANGE_ENTRY, merge_trees, summarize_tree
from exactring.ingest.cells.hashing import ChunkHasher
from exactring.ingest.rebuild.cell_comparison import find_differences


def summarize_columns(columns, is_included=None, cuts=(), range_stops=None):
    row_count = len(next(iter(columns.values())))
    is_included = np.ones(row_count, bool) if is_included is None else is_included
    trees = []
    for start, stop in itertools.pairwise([0, *cuts, row_count]):
        rows = start + np.flatnonzero(is_included[start:stop])
        cells = {name: column.take(rows) for name, column in columns.items() if len(rows)}
        value_names = [name for name in cells if isinstance(cells[name], np.ndarray)]
        hasher = ChunkHasher(value_names, cells, start, is_included[start:stop])
        for name in value_names:
            hasher.add_values([name], cells.pop(name), name == "opened")
        if cells:
            hasher.add_cells(list(cells), pa.concat_arrays(cells.values()))
        trees.append(hasher.build_tree())
    splits = (merge_trees(trees[index : index + 3]) for index in range(0, len(trees), 3))
    return summarize_tree(merge_trees(splits), range_stops)


def compare_cells(old, new, name="note"):
    """Return None if the columns count as equal, and else whether the difference is an edit."""
    columns = (cells if hasattr(cells, "take") else pa.array(cells) for cells in (old, new))
    differences = find_differences(*(summarize_columns({name: cells}) for cells in columns))
    return differences[0].is_edit if differences else None


@pytest.mark.parametrize("seed", range(25))
def test_hashes_do_not_depend_on_chunks_splits_or_excluded_cells(seed):
    generator, choices = np.random.default_rng(seed), random.Random(seed)
    row_count = choices.choice([2, 128, 4096, choices.randrange(2, 3000), 300_001])
    numbers = generator.integers(0, 50, row_count)
    texts = pa.array([None, "", "7.50", "a text of more than 15 bytes", "L1"]).take(numbers % 5)
    is_included = generator.random(row_count) < 0.9
    is_included[row_count // 3 : row_count // 2], is_included[0] = False, True
    columns = {"amount": np.where(numbers == 3, np.nan, numbers / 4), "note": texts}
    expected = summarize_columns(columns, is_included)
    assert len(expected.range_stops) <= 128
    columns["amount"][~is_included] = -1
    for step in (1, 64):
        cuts = {choices.randrange(0, row_count, step) for _ in range(choices.randrange(40))}
        assert summarize_columns(columns, is_included, sorted(cuts - {0})) == expected


def test_digests_follow_the_specification():
    def encode_text(text):
        if text == "-7.50":
            return struct.pack("<d7xB", -7.5, 0x80)
        if len(content := text.encode()) > 15:
            return hashlib.sha256(b"\n" + content).digest()[:15] + b"\xff"
        return content.ljust(15, b"\0") + bytes([len(content)])

    def hash_node(cells):
        half = len(cells) // 2
        content = b"".join(cells if half < 128 else map(hash_node, (cells[:half], cells[half:])))
        return hashlib.sha256(content).digest() if any(content) else bytes(32)

    texts = ["-7.50", "Zoë", "", "a text of more than 15 bytes"] * 500 + [""] * 200 + ["x"] * 270
    values = np.where(np.arange(len(texts)) % 9, np.arange(len(texts)) - 1.0, np.nan)
    summary = summarize_columns(
        {"amount": values, "other": pa.array(texts[::-1]), "note": pa.array(texts)}
    )
    assert summary.range_stops == [1024, 2470]
    numbers = [
        bytes(8 * [0] if x != x else (255 - b for b in struct.pack("<d", x))) for x in values
    ]
    for name, cells in ("amount", numbers), ("note", list(map(encode_text, texts))):
        cells += [bytes(len(cells[0]))] * (-len(cells) % 128)
        entries = np.frombuffer(summary.columns[name], RANGE_ENTRY)
        for entry, bounds in zip(entries, ([0, 1024], [1024, 2048, 2304, 2432, 2560]), strict=True):
            nodes = b"".join(hash_node(cells[a:b]) for a, b in itertools.pairwise(bounds))
            assert entry["digest"].tobytes() == hashlib.sha256(nodes).digest()[:16]


def test_a_difference_names_its_column_and_range():
    columns = {"amount": np.arange(1e6), "default": pa.array(np.zeros(10**6, np.int8))}
    expected = summarize_columns(columns)
    columns["default"] = pa.array((np.arange(10**6) == 654_321).astype(np.int64))
    (difference,) = find_differences(expected, summarize_columns(columns))
    assert difference == ("default", 647_168, 655_360, True)


def test_no_edit_of_a_text_is_silent():
    generator, alphabet = random.Random(0), "0123456789 .,-:/aAT\0é"
    for _ in range(1500):
        old = "".join(
            generator.choices(alphabet[: generator.choice([12, 99])], k=generator.randrange(20))
        )
        index = generator.randrange(len(old) + 1)
        new = (
            old[:index] + generator.choice(["", *alphabet]) + old[index + generator.randrange(2) :]
        )
        if old != new and compare_cells([old, "x"], [new, "x"]) is None:
            assert Decimal(old) == Decimal(new)


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ("L1", "OTHER-L1"),
        ("10:30", "11:30"),
        ("7", "8.0"),
        ("1234.560", "1234.57"),
        ("00123", "00124"),
        ("2020-03-04", "2020-04-03"),
        ("2020-03-04T09:30:01", "2020-03-04T09:30:02"),
        ("Acme", ""),
        ("", "12"),
        (date(2020, 1, 1), date(1920, 1, 1)),
        (datetime(2020, 1, 1, 9), datetime(2020, 1, 1, 10)),
        (4 * 10**15 + 1, 4 * 10**15 + 2),
    ],
)
def test_an_edit_within_a_form_is_refused(old, new):
    assert compare_cells([old, old], [old, new]) is True


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ("00123", "123"),
        ("NA", ""),
        ("", "None"),
        ("true", "True"),
        ("t", "true"),
        ("1.230", "1230"),
        ("Acme ", "Acme"),
        ("Jan-2020", "Jan-20"),
        ("04-03-2020", "03-04-2020"),
        ("2020-01-01 24:00:00", "2020-01-02 00:00:00"),
        ("ABCDEF01-0000-4000-8000-00000000000A", "abcdef0100004000800000000000000a"),
        ("4000000000000123", "4000000000000120"),
        ("12345678901234567890", "12345678901234500000"),
        ("0.123456789", "0.12"),
        (date(2020, 1, 1), datetime(2020, 1, 1)),
        ([1, None], [1.0, None]),
        (b"\xff" * 20, b"\xfe" * 20),
    ],
)
def test_a_possible_conversion_is_only_named(old, new):
    assert compare_cells([old], [new]) is False


@pytest.mark.parametrize(
    ("old", "new"), [(7, "7.0"), ("1.50", 1.5), (None, ""), (date(2020, 1, 2), "2020-01-02")]
)
def test_equal_values_have_equal_hashes(old, new):
    assert compare_cells([old], [new]) is None


def test_features_tolerate_only_the_rounding_of_tools():
    def compare_values(old, new, name="amount", old_type=np.float64):
        return compare_cells(np.array([old], old_type), np.array([new]), name)

    assert compare_values(0.0, -0.0) is None
    assert compare_values(0.0, np.nan) is True
    assert compare_values(0.123456, 0.123457) is True
    assert compare_values(5_000_000.01, 5_000_000.02) is True  # float32 has no such hundredths
    assert compare_values(1 / 3, 0.333333333333333) is False
    assert compare_values(1_234_567.25, 1_234_567.2, old_type=np.float32) is False
    assert compare_values(18_000 + 61 / 86_400, 18_000 + 60 / 86_400, "opened") is False
    assert compare_values(18_000.0, 18_000.01, "opened") is True
