"""A flipped bit between a value's production and its use is noticed, and nothing else is."""

import random
from dataclasses import replace

import numpy as np
import pytest

from benchmarks.workloads import WORKLOADS, build_job
from exactring.datasets.source import open_source
from exactring.errors import CorruptionError
from exactring.job.arrays import SparseRows
from exactring.kernels.threads import ThreadPool
from exactring.numerics.model.gradients.weight_gradients import store_all_gradients
from exactring.numerics.model.statistics import DENSE_TOTAL_INDEX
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


@pytest.mark.parametrize("seed", range(8))
def test_flipped_master_weight_or_moment_is_detected_without_a_second_holder(model, seed):
    held_state, generator = model.held_state, random.Random(seed)
    held_state.verify_checksums(ThreadPool(1))
    chunk = [0, model.layout.chunk_count - 1][seed % 2]
    flip_bit(held_state._get_state(chunk), generator)
    if seed % 2:  # an embedding chunk's checksum only follows the changes, so the flip persists
        model.run_step()
    with pytest.raises(CorruptionError, match=rf"chunks \[{chunk}\]"):
        held_state.verify_checksums(ThreadPool(1))


def test_checksums_of_the_held_state_survive_a_rollback_and_a_change_of_chunks(model):
    held_state, chunks = model.held_state, model.held_state.chunk_indices
    checksum = held_state.get_newest_checksums().sum()
    held_state.apply_dense(4, chunks[:1], np.arange(model.layout.chunk_value_counts[0]), None)
    held_state.apply_sparse(4, SparseRows(np.array([3]), np.arange(16) << 20), False)
    assert held_state.get_newest_checksums().sum() != checksum
    held_state.verify_checksums(ThreadPool(1))
    held_state.rollback()
    assert held_state.get_newest_checksums().sum() == checksum
    held_state.set_chunks(chunks[1::2])
    held_state.set_chunks(chunks)
    held_state.verify_checksums(ThreadPool(1))


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("name", ["_placements", "_newest_offsets"])
def test_flip_in_a_table_of_chunk_offsets_stops_the_commit(model, name, seed):
    flip_bit(
        getattr(model.held_state, name)[model.layout.dense_chunk_count - 1 :], random.Random(seed)
    )
    with pytest.raises(CorruptionError, match="offset"):
        model.held_state.commit()


@pytest.mark.parametrize("name", ["biases", "output_weights", "output_bias", "level_weights"])
def test_flipped_weight_outside_the_matrices_is_detected_in_the_same_step(model, name):
    model.weights.verify_vector_checksum()
    array = getattr(model.weights, name)
    flip_bit(array[-1] if isinstance(array, list) else array, random.Random(1))
    trainer = start_slice(model)
    trainer.run_layers(0)
    with pytest.raises(CorruptionError, match="a bias, an output weight or a level table"):
        trainer.check_rows(trainer.select_checked_rows())


def test_flip_in_a_copied_embedding_table_is_detected_after_further_steps(model):
    weights = model.weights
    weights.verify_table_checksum(keeps_tables=True)
    model.run_step()
    weights.verify_table_checksum(keeps_tables=True)
    weights.storage[weights.embedding_offsets[-1] + 100_000] ^= 16
    model.run_step()
    with pytest.raises(CorruptionError, match="copied embedding table"):
        weights.verify_table_checksum(keeps_tables=False)


def test_flip_in_the_locations_of_the_compute_weights_is_detected_by_a_new_generation(model):
    flip_bit(model.weights.locations, random.Random(1))
    with pytest.raises(CorruptionError, match="locations"):
        model.weights.verify_table_checksum(keeps_tables=False)


def test_fetched_rows_may_overwrite_tables_that_are_not_kept(model):
    weights = model.weights
    weights.verify_table_checksum(keeps_tables=True)
    weights.verify_table_checksum(keeps_tables=False)
    weights.storage[weights.embedding_offsets[0]] += 1
    weights.verify_table_checksum(keeps_tables=True)
    assert weights._is_table_sum_valid
