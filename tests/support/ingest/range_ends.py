"""Helpers that ingest/test_range_ends.py shares with other tests."""

import numpy as np
import pyarrow as pa


def build_table(keys):
    rows = np.arange(len(keys))
    return pa.table({"k": keys, "x": rows % 17, "default": rows % 2})


def count_excluded(preparer, keys, /, **options):
    return len(keys) - preparer.prepare_inputs(build_table(keys), **options).manifest.included_count
