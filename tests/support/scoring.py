"""A small table and job for the tests of scoring in tasks."""

import numpy as np
import pyarrow as pa

from exactring.scoring import graph

JOB = 'steps = 20\nglobal_batch_size = 64\ndata.path = "dataset"\nmodel.hidden_sizes = [8]\n'
FILE_ROW_COUNT = 120


def build_rows(seed, row_count=FILE_ROW_COUNT):
    generator = np.random.default_rng(seed)
    income = generator.integers(400, 9000, row_count) / 4
    return pa.table(
        {
            "id": np.arange(row_count) + 1000 * seed,
            "income": income,
            "region": generator.choice(["north", "south", "east"], row_count),
            "note": ["none"] * row_count,
            "default": (income < generator.integers(0, 2000, row_count)).astype(np.int8),
        }
    )


def use_small_tasks(monkeypatch):
    monkeypatch.setattr(graph, "MIN_GRAPH_BYTES", 0)
    monkeypatch.setattr(graph, "MIN_TASK_ROW_COUNT", 1)
    monkeypatch.setattr("exactring.engines.task_runner.MAX_INTERVAL_S", 0)
