"""A forward pass that starts before its weights have arrived reads none of them too early."""

import numpy as np
import pytest

from exactring.kernels.gemm import PANEL_WIDTH
from exactring.kernels.threads import ThreadPool
from exactring.numerics.model import early_blocks
from exactring.numerics.model.forward import ALL_UNITS
from exactring.numerics.slice_trainer import SliceTrainer
from tests.support.network import (
    assert_equal_tensors,
    build_reader,
    collect_gradients,
    load_weights,
    sum_slices,
)
from tests.support.numerics.backward_sampling import draw_case

HIDDEN_SIZES = [40, 530, 530, 7]
FIRST_UNITS = np.cumsum([0, *(size + -size % PANEL_WIDTH for size in HIDDEN_SIZES)])


def find_first_reader(layout, chunk):
    tensor = layout.tensors[chunk.tensor_index]
    return FIRST_UNITS[tensor.layer_index] + chunk.row_start * (tensor.kind == "weight")


@pytest.mark.parametrize("seed", range(6))
def test_every_order_of_arrival_gives_the_same_sums(monkeypatch, seed):
    monkeypatch.setattr(early_blocks, "MAX_BYTES_PER_THREAD", [1, 64 << 20][seed % 2])
    job, layout, tensors, batch = draw_case(seed, row_count=1500, hidden_sizes=HIDDEN_SIZES)
    final_weights, generator = load_weights(layout, tensors), np.random.default_rng(seed)
    expected_sums, expected_statistics = sum_slices(job, layout, final_weights, batch)
    weights = load_weights(layout, [np.ones_like(tensor) for tensor in tensors])
    readers = np.array([find_first_reader(layout, chunk) for chunk in layout.chunks])
    stop_units = [*np.unique(generator.choice(readers[readers > 0], 4)).tolist(), ALL_UNITS]

    def wait_for_units(unit_count):
        stop_unit = stop_units[0] if stop_units[0] > unit_count else stop_units[1]
        del stop_units[: stop_units.index(stop_unit)]
        chunks = np.flatnonzero(readers < stop_unit)
        weights.set_chunks(chunks, final_weights.get_chunks(chunks))
        return stop_unit

    pool = ThreadPool(1 + seed % 3)
    trainer = SliceTrainer(job, layout, weights, pool, micro_batch_size=[None, 700][seed > 3])
    trainer.start_slice(1, 0, 1500, build_reader(batch), wait_for_units)
    assert_equal_tensors(layout, collect_gradients(layout, trainer), expected_sums)
    assert np.array_equal(trainer.get_statistics(), expected_statistics)
    pool.close()
