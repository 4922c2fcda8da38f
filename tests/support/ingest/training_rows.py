"""Helpers that ingest/test_training_rows.py shares with other tests."""

import numpy as np
import pyarrow as pa

from tests.support.tables import assert_batches_equal


def build_table(**columns):
    row_count = len(next(iter(columns.values())))
    return pa.table(columns | {"default": np.random.default_rng(0).integers(2, size=row_count)})


def assert_accepted(preparer, inputs):
    assert_batches_equal(preparer.encode_inputs(inputs), preparer.read_records())
    assert [text for text in preparer.warnings if "has no rows" not in text] == []
