"""Layers that are wide and sparse enough to skip their zeros give the sums of the dense tile."""

import numpy as np
import pytest

from tests.support.network import assert_equal_tensors, load_weights, sum_slices
from tests.support.numerics.backward_sampling import draw_case

ROW_COUNT = 700


@pytest.mark.parametrize("seed", range(4))
def test_large_blocks_equal_slices_that_are_too_small_to_skip_zeros(seed):
    hidden_sizes = [[1031, 777, 777], [520, 1024, 545]][seed // 2]
    job, layout, tensors, batch = draw_case(seed, ROW_COUNT, hidden_sizes=hidden_sizes)
    for tensor, values in zip(layout.tensors, tensors, strict=True):
        if tensor.name.startswith("hidden") and tensor.kind == "bias":
            values[:, np.random.default_rng(seed).random(values.size) < 0.6] = -4 << 27
    batch.labels[::2] = 1  # so that enough rows run backward
    weights = load_weights(layout, tensors)
    expected = sum_slices(job, layout, weights, batch, range(35, ROW_COUNT, 35))
    sums, statistics = sum_slices(job, layout, weights, batch, thread_count=1 + seed % 2)
    assert_equal_tensors(layout, sums, expected[0])
    assert np.array_equal(statistics, expected[1])
    assert all(np.any(tensor_sums) for tensor_sums in sums)
