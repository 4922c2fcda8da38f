"""A flipped bit between a value's production and its use is noticed, and nothing else is."""

import random
from dataclasses import replace

import numpy as np
import pytest

from benchmarks.workloads import WORKLOADS, build_job
from exactring.data.source import open_source
from exactring.errors import CorruptionError
from exactring.kernels.threads import ThreadPool
from exactring.numerics.model.statistics import DENSE_TOTAL_INDEX
from exactring.numerics.model.weight_gradients import store_all_gradients
from exactring.numerics.slice_trainer import SliceTrainer
from exactring.step.local_trainer import LocalTrainer

ROW_COUNT = 128


@pytest.fixture
def model():
    job = build_job(replace(WORKLOADS["small-step"], batch_size=ROW_COUNT))
    model = LocalTrainer(job, open_source(job, None), ThreadPool(1))
    for _ in range(3):
        model.run_step()
    return model


def start_slice(model):
    """Return a trainer that has run forward and the output layer, but no hidden layer backward."""
    trainer = SliceTrainer(model.job, model.layout, model.weights, ThreadPool(1), is_layered=True)
    source = open_source(model.job, None)
    trainer.start_slice(4, 0, ROW_COUNT, lambda *span: source.read_batch(np.arange(*span)))
    return trainer


def flip_bit(array, generator):
    index = tuple(map(generator.randrange, array.shape))
    array[index] ^= 1 << generator.randrange(8 * array.itemsize - 1)


def compute_gradient_remainder(model, trainer):
    sums = np.empty(model.layout.dense_parameter_count, np.int64)
    store_all_gradients(
        ThreadPool(1).get_thread_state_address(), trainer.describe_gradients(0), sums
    )
    return int(sums.sum()) - int(trainer.get_statistics()[DENSE_TOTAL_INDEX])


@pytest.mark.parametrize("copy", ["forward_panels", "backward_panels"])
def test_flipped_weight_fails_the_check_of_its_gemm(model, copy):
    flip_bit(getattr(model.weights, copy)[0][:2, :8], random.Random(1))
    trainer = start_slice(model)
    trainer.run_layers(0)
    with pytest.raises(CorruptionError, match="products, activations and deltas"):
        trainer.get_statistics()


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("name", ["activations", "mantissas", "errors", "levels", "entries"])
def test_flip_between_the_passes_is_detected(model, name, seed):
    trainer = start_slice(model)
    rows = trainer._sampler.get_rows()
    arrays = {
        "activations": rows.activations[:, : len(rows.errors), :32],
        "mantissas": trainer._micro_batch._workspaces.mantissas[0, 1, :4, :32],
        "errors": rows.errors,
        "levels": rows.levels,
        "entries": trainer._level_tables.entries,
    }
    flip_bit(arrays[name], random.Random(seed))
    trainer.run_layers(0)
    with pytest.raises(CorruptionError):
        trainer.get_statistics()


@pytest.mark.parametrize("side", ["deltas", "inputs"])
def test_gradients_match_their_factors_unless_a_packed_factor_changes(model, side):
    trainer = start_slice(model)
    trainer.run_layers(0)
    assert compute_gradient_remainder(model, trainer) == 0
    getattr(trainer.operands, side)[0, 0, 3] ^= 4
    assert compute_gradient_remainder(model, trainer) != 0


def test_flipped_digest_is_detected_even_after_its_leaf_is_rehashed(model):
    trees = model.held_state.trees
    model.compute_weights_digest()
    trees.verify_checksums()
    trees.arrays.nodes[0, 0, 5] ^= 1
    trees.arrays.changed_leaves.fill(1)
    model.compute_weights_digest()
    with pytest.raises(CorruptionError, match="1 cached digest trees"):
        trees.verify_checksums()
