"""Where the frozen reader 4 differs from reader 5: key columns."""

import numpy as np
import pyarrow as pa
import pytest

from exactring import api
from exactring.compat.readers.exclusions import key_columns
from exactring.compat.readers.exclusions.key_columns import find_matching_records
from exactring.errors import InputError
from exactring.ingest.options import ColumnFilter, PrepareOptions
from exactring.numerics.sampling.ranges import convert_mask_to_ranges

KEYS = np.random.default_rng(0).choice(["", "7", "12", "123456"], 500).tolist()
KEYS[411] = "unknown"


def select_records(dataset, **settings):
    return find_matching_records(dataset, ColumnFilter(column="id", **settings), lambda _: None)


@pytest.fixture
def dataset(tmp_path):
    table = pa.table({"id": KEYS, "amount": range(500), "default": [0, 1] * 250})
    api.prepare(
        table,
        tmp_path / "dataset",
        label=PrepareOptions(label="default", keys=["id"], format_version=3),
    )
    return tmp_path / "dataset"


@pytest.mark.parametrize("block_bytes", [1, 7, 100, 1 << 20])
def test_blocks_keep_the_record_indices(dataset, monkeypatch, block_bytes):
    monkeypatch.setattr(key_columns, "_BLOCK_BYTES", block_bytes)
    selected = select_records(dataset, values=["7", "123456"])
    expected = convert_mask_to_ranges(np.isin(KEYS, ["7", "123456"]), 0)
    assert selected.list_ranges().tolist() == expected.tolist()
    with pytest.raises(InputError, match=r"keys-0\.txt, line 412"):
        select_records(dataset, minimum="10")


@pytest.mark.parametrize("replacement", [b"7", b"\xff", b"7\n7"])
def test_an_altered_block_is_refused(dataset, monkeypatch, replacement):
    monkeypatch.setattr(key_columns, "_BLOCK_BYTES", 100)
    path = dataset / "keys-0.txt"
    path.write_bytes(path.read_bytes().replace(b"unknown", replacement))
    with pytest.raises(InputError, match=r"keys-0\.txt was altered"):
        select_records(dataset, values=["7"])
