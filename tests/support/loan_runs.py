"""A small table of loans, and a job that trains on it."""

import numpy as np
import pyarrow as pa

LOAN_JOB = """
seed = 3
steps = 12
global_batch_size = 256

[data]
path = "loans.dataset"

[[data.exclusions]]
start = 10
stop = 60
from_step = 5
reason = "<script>alert('duplicate')</script>"

[model]
hidden_sizes = [300, 24, 24]
residual = true
embedding_size = 5

[optimizer]
learning_rate = 0.01
"""


def build_loans(row_count, seed):
    generator = np.random.default_rng(seed)
    income, debt = generator.normal(size=(2, row_count))
    region = generator.integers(0, 7, row_count)
    risk = 1 / (1 + np.exp(1.5 + income - debt - (region == 3)))
    return pa.table(
        {
            "income": pa.array(income, mask=generator.random(row_count) < 0.1),
            "debt": debt,
            "<b>region</b>": [f"region {index}" for index in region],
            "default": (generator.random(row_count) < risk).astype(np.int8),
        }
    )
