"""Helpers that numerics/model/test_backward_sampling.py shares with other tests."""

from decimal import Decimal

import numpy as np
from msgspec.structs import replace

from exactring.job.arrays import MAX_SAMPLE_WEIGHT
from exactring.job.layout import Layout
from tests.support.jobs import build_job
from tests.support.network import (
    draw_batch,
    draw_tensors,
)


def set_weight_sums(job, negative_weight, positive_weight):
    data = job.data
    sums = (
        (data.record_count - data.positive_count) * negative_weight,
        data.positive_count * positive_weight,
    )
    return replace(job, data=replace(data, has_weights=True, weight_sums=sums))


def draw_case(seed, row_count, **options):
    """Return a network that predicts about 3%, so that most of its errors are small."""
    generator = np.random.default_rng(seed)
    defaults = {
        "hidden_sizes": [[33, 33], [70], [17, 259, 3]][seed % 3],
        "numeric_column_count": [5, 0, 37, 16][seed % 4],
        "categorical_cardinalities": [] if seed % 4 == 2 else [5, 300],
        "embedding_size": 7,
        "residual": True,
        "dropout": Decimal("0.3" if seed % 2 else 0),
    }
    job = build_job(numerics_version=2, seed=seed, global_batch_size=65_536, **defaults | options)
    if has_weights := seed % 5 < 2:
        job = set_weight_sums(job, MAX_SAMPLE_WEIGHT // 5, MAX_SAMPLE_WEIGHT // 5)
    layout = Layout(job)
    tensors = draw_tensors(layout, generator, spread=0.05)
    tensors[[tensor.name for tensor in layout.tensors].index("output.bias")][:] = -7 << 27
    return job, layout, tensors, draw_batch(job, generator, row_count, has_weights)
