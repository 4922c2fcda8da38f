"""Helpers that cli/test_init_command.py shares with other tests."""

import numpy as np
import pyarrow as pa


def build_loans(row_count, seed=0):
    random = np.random.default_rng(seed)
    income, region = random.normal(size=row_count), random.integers(8, size=row_count)
    logits = -2 + 3 * (abs(income) < 0.4) + 2 * (region == 3)
    columns = {
        "income": income,
        "region": [f"R{index}" for index in region],
        "exposure": random.integers(4, size=row_count),
        "default": random.random(row_count) < 1 / (1 + np.exp(-logits)),
    }
    return pa.table(columns)
