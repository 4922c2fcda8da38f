"""Helpers that ingest/test_reused_key_drift.py shares with other tests."""

import numpy as np
import pyarrow as pa

SMALL_KEYS = {f"S{index}": 60 for index in range(25)}
WEEK_2 = SMALL_KEYS | {"ACME": 2250, "ZENITH": 250, None: 1000}


def build_rows(key_counts):
    generator = np.random.default_rng(1)
    keys = generator.permutation(np.repeat(np.array([*key_counts]), [*key_counts.values()]))
    return pa.table({"servicer": keys, "default": generator.random(len(keys)) < 0.3})
