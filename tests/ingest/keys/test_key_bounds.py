"""A job's range reads only the blocks whose bounds allow a match, and selects the same records."""

import random
from datetime import date, datetime, timedelta
from unittest import mock

import numpy as np
import pyarrow as pa
import pytest

from exactring.datasets.key_files import BLOCK_RECORD_COUNT, KeyFile
from exactring.ingest.encode.key_bounds import compute_key_bounds
from exactring.ingest.keys.job_keys import select_job_records
from exactring.ingest.options import ColumnFilter
from tests.support.dataset_reference import encode_bounds

ROW_COUNT = 20 * BLOCK_RECORD_COUNT + 5


def test_bounds_are_those_of_the_reference():
    generator = random.Random(1)
    keys = ["", "0", "-0", "7", "-12", "007", "-", "1-2", "\t999", "L1", "1.5", "5 ", "infinity"]
    keys += ["9" * 18, "9" * 19, "-" + "9" * 17, "2020-01-31", "1999-12-01 10:00:00", "2020-01-31T"]
    keys += ["0001-01-01", "2020-01-311", "-020-01-31"]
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
            selection = select_job_records(preparer.output, ColumnFilter(column="key", **texts))
        assert [row for x in selection.records.list_ranges() for row in range(*x)] == [
            row
            for row, key in enumerate(keys)
            if key is not None and (low is None or low <= key) and (high is None or key <= high)
        ]
        # Of 21 blocks: the first, a gap of four, two of the range, and that of row 70,000.
        assert sum(len(call.args[1]) for call in spy.call_args_list) <= 8
