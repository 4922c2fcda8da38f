"""A job reads only the blocks whose bounds allow a match, and excludes the same records."""

import random
from datetime import date, datetime, timedelta
from unittest import mock

import numpy as np
import pyarrow as pa
import pytest

from exactring.datasets.key_files import BLOCK_RECORD_COUNT, KeyFile
from exactring.errors import InputError
from exactring.ingest.encode.key_bounds import compute_key_bounds
from exactring.ingest.keys.job_keys import JobDataset, select_job_records
from exactring.ingest.options import ColumnFilter
from tests.support.dataset_reference import encode_bounds

ROW_COUNT = 20 * BLOCK_RECORD_COUNT + 5


def test_bounds_are_those_of_the_reference():
    generator = random.Random(1)
    keys = ["", "0", "-0", "7", "-12", "007", "-", "1-2", "\t999", "L1", "1.5", "5 ", "infinity"]
    keys += ["9" * 18, "9" * 19, "-" + "9" * 17, "2020-01-31", "1999-12-01 10:00:00", "2020-01-31T"]
    keys += ["0001-01-01", "2020-01-311", "-020-01-31", "L", "L-", "L-007", "az_9", "L--1", "L1-2"]
    keys += ["L" + "9" * 18, "L" + "9" * 19, "L2020-01-31", "_1", "@1", "[1", "É1", "L 1", "-07"]
    blocks = [f"{generator.choice(keys)}\n{key}\n".encode() for key in keys * 30]
    blocks += [f"{key}\n".encode() for key in keys]
    lines, boundaries = np.frombuffer(b"".join(blocks), np.uint8), np.cumsum([0, *map(len, blocks)])
    assert compute_key_bounds(lines, boundaries).tobytes() == b"".join(map(encode_bounds, blocks))


@pytest.mark.parametrize(
    "build_key",
    [
        lambda row: row // 700 - 50,
        lambda row: date(2020, 12, 1) + timedelta(row // 1024),
        lambda row: datetime(2020, 12, 1, 1) + timedelta(minutes=row // 7 * 10),
    ],
    ids=["integer", "day", "instant"],
)
def test_range_reads_few_blocks(preparer, build_key):
    generator, keys = random.Random(2), list(map(build_key, range(ROW_COUNT)))
    keys[100], keys[70_000] = None, keys[8192]
    rows = np.arange(ROW_COUNT)
    table = pa.table({"key": keys, "amount": rows % 97, "default": rows % 2})
    preparer.prepare_inputs(table, keys=["key"], excluded_rows=[(9000, 9001)])
    keys[9000], starts = None, [8191, 8192, *generator.sample(range(ROW_COUNT - 3000), 4)]
    ends = [(build_key(start), build_key(start + 3000)) for start in starts]
    for low, high in *ends, (None, build_key(4096)), (build_key(ROW_COUNT - 1), None):
        texts = {"minimum": low, "maximum": high}
        texts = {name: str(end) for name, end in texts.items() if end is not None}
        read_blocks = KeyFile._read_blocks
        with mock.patch.object(
            KeyFile, "_read_blocks", autospec=True, side_effect=read_blocks
        ) as spy:
            selection = select_job_records(
                JobDataset(preparer.output), ColumnFilter(column="key", **texts)
            )
        assert [row for x in selection.records.list_ranges() for row in range(*x)] == [
            row
            for row, key in enumerate(keys)
            if key is not None and (low is None or low <= key) and (high is None or key <= high)
        ]
        # Of 21 blocks: the first, a gap of four, two of the range, and that of row 70,000.
        assert sum(len(call.args[1]) for call in spy.call_args_list) <= 8


def select_and_count_blocks(directory, values):
    with mock.patch.object(
        KeyFile, "_read_blocks", autospec=True, side_effect=KeyFile._read_blocks
    ) as spy:
        try:
            selection = select_job_records(
                JobDataset(directory), ColumnFilter(column="key", values=values)
            )
            result = selection.records.list_ranges().tolist(), selection.items
        except InputError as error:
            result = str(error)
    return result, sum(len(call.args[1]) for call in spy.call_args_list)


@pytest.mark.parametrize(
    ("keys", "other_values"),
    [
        (
            ["L007", "l-7", "L_8", "0009", "9", "-9", "M10", "true", "L 11", "1.0"],
            ["L11", "1", "L8"],
        ),
        (["2020-03-15", "2021-04-01 10:00:00", "L0", "20200316"], ["202003", "20200315"]),
        (
            ["L0", "2020-03-15", "2021-04-01 10:00:00", "L1"],
            ["20210401100000", "20210401", "202104"],
        ),
        ([7, -7, 20200315, 10**17, 0], ["007", "L7", "202003", "8"]),
        ([date(2020, 3, 15), date(2020, 3, 16), date(1999, 1, 1)], ["20200315", "2020-03"]),
        ([datetime(2020, 3, 15, 23, 59), datetime(2020, 3, 16)], ["2020-03-15", "2020-03-16"]),
    ],
)
def test_values_select_what_they_do_in_the_whole_column(preparer, monkeypatch, keys, other_values):
    monkeypatch.setattr("exactring.datasets.key_files._MAX_GAP_BLOCK_COUNT", 0)
    cells = [key for key in [None, *keys] for _ in range(BLOCK_RECORD_COUNT)]
    rows = np.arange(len(cells))
    table = pa.table({"key": cells, "amount": rows % 97, "default": rows % 2})
    preparer.prepare_inputs(table, keys=["key"])
    generator, texts, skipped_count = random.Random(3), [*map(str, keys), *other_values], 0
    for values in [[text] for text in texts] + [generator.sample(texts, 2) for _ in range(6)]:
        actual, block_count = select_and_count_blocks(preparer.output, values)
        with mock.patch("exactring.ingest.keys.job_keys._list_candidate_keys", return_value=None):
            expected, all_count = select_and_count_blocks(preparer.output, values)
        assert actual == expected, values
        skipped_count += all_count - block_count
    assert skipped_count >= len(keys)
