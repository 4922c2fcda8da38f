"""Gradient sums of random networks: equal to the reference, and the same for every split."""

from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import numpy as np
import pytest

from exactring.job.layout import Layout
from exactring.kernels.threads import ThreadPool
from exactring.numerics.model.statistics import summarize_statistics
from exactring.numerics.slice_trainer import SliceTrainer
from tests.support.jobs import build_job
from tests.support.network import (
    assert_equal_tensors,
    build_reader,
    collect_gradients,
    draw_batch,
    draw_tensors,
    load_weights,
    sum_reference,
    sum_slices,
)


def draw_case(seed, widths, row_count):
    generator = np.random.default_rng(seed)
    hidden_sizes = generator.choice(widths, generator.integers(1, 3)).tolist()
    cardinalities = generator.choice([1, 5, 2000], generator.integers(0, 4)).tolist()
    job = build_job(
        seed=seed,
        global_batch_size=row_count,
        hidden_sizes=hidden_sizes + hidden_sizes[-1:] * (seed % 2),
        numeric_column_count=int(generator.choice([0, 1, 8, 37] if cardinalities else [1, 150])),
        categorical_cardinalities=cardinalities,
        embedding_sizes={
            f"category_{index}": int(generator.choice([1, 7, 16, 40]))
            for index in range(len(cardinalities))
        },
        residual=seed % 4 == 1,
        dropout=Decimal("0.3" if seed % 3 == 0 else 0),
    )
    layout = Layout(job)
    tensors = draw_tensors(layout, generator, spread=generator.choice([0.05, 0.15]))
    return job, layout, tensors, draw_batch(job, generator, row_count, has_weights=seed % 5 < 2)


@pytest.mark.parametrize("seed", range(16))
def test_odd_shapes_equal_the_reference(seed, backend):
    job, layout, tensors, batch = draw_case(seed, [1, 3, 31, 33, 65, 259], row_count=11)
    gradients, totals = sum_slices(job, layout, load_weights(layout, tensors), batch, step=5)
    reference = sum_reference(job, tensors, batch, step=5)
    assert_equal_tensors(layout, gradients, reference.totals)
    statistics = summarize_statistics(job, layout, totals)
    assert statistics == (reference.loss_sum / (11 << 20), reference.bound_counts, None)


@pytest.mark.parametrize("seed", range(12))
def test_any_split_equals_the_sum_of_small_slices(seed, backend):
    """Slices of 11 are the size that the reference checks; the others span blocks and passes."""
    job, layout, tensors, batch = draw_case(seed, [17, 64, 300], row_count=2503)
    weights, generator = load_weights(layout, tensors), np.random.default_rng(seed)
    expected, expected_totals = sum_slices(job, layout, weights, batch, range(11, 2503, 11))
    assert any(values.any() for values in expected[:2])
    for options in (
        {},
        {"is_layered": True, "thread_count": 2},
        {"micro_batch_size": 37, "is_layered": seed % 2 == 0},
        {"cuts": sorted(generator.integers(0, 2504, 3).tolist()), "thread_count": 3},
        {"cuts": [0, 0, 1, 2502, 2503], "micro_batch_size": 700, "thread_count": 2},
    ):
        gradients, totals = sum_slices(job, layout, weights, batch, **options)
        assert_equal_tensors(layout, gradients, expected)
        np.testing.assert_array_equal(totals, expected_totals)


def test_three_rows_on_seven_workers_equal_one_worker():
    job, layout, tensors, batch = draw_case(3, [40], row_count=3)
    weights = load_weights(layout, tensors)
    gradients, totals = sum_slices(job, layout, weights, batch, [0, 1, 1, 2, 2, 3], thread_count=4)
    expected, expected_totals = sum_slices(job, layout, weights, batch)
    assert_equal_tensors(layout, gradients, expected)
    np.testing.assert_array_equal(totals, expected_totals)


def test_embedding_sums_of_several_tasks_equal_those_of_one():
    job = build_job(hidden_sizes=[8], categorical_cardinalities=[3, 70_000, 900], embedding_size=5)
    layout, generator = Layout(job), np.random.default_rng(0)
    weights = load_weights(layout, draw_tensors(layout, generator))
    batch = draw_batch(job, generator, 70_000)
    expected, _ = sum_slices(job, layout, weights, batch, range(5000, 70_000, 5000))
    assert_equal_tensors(
        layout, sum_slices(job, layout, weights, batch, thread_count=3)[0], expected
    )


def start_layered_trainer():
    job = build_job(hidden_sizes=[300, 270, 40])
    layout, generator = Layout(job), np.random.default_rng(0)
    tensors, batch = draw_tensors(layout, generator), draw_batch(job, generator, 600)
    weights = load_weights(layout, tensors)
    expected, _ = sum_slices(job, layout, weights, batch)
    trainer = SliceTrainer(job, layout, weights, ThreadPool(2), is_layered=True)
    trainer.start_slice(1, 0, 600, build_reader(batch))
    return layout, weights, trainer, batch, expected


def test_finished_layers_serve_gradients_and_take_differences_during_the_backward_pass():
    layout, weights, trainer, _, expected = start_layered_trainer()

    def check_and_overwrite_chunk(index):
        chunk, indices = layout.chunks[index], np.array([index])
        sums = np.empty(layout.chunk_value_counts[index], np.int64)
        trainer.compute_dense_gradients(indices, sums)
        np.testing.assert_array_equal(sums, expected[chunk.tensor_index][chunk.slices].ravel())
        weights.add_dense_differences(indices, np.full_like(weights.get_chunks(indices), 77))

    with ThreadPoolExecutor(3) as executor:
        futures = []
        for layer_index in reversed(range(layout.layer_count)):
            trainer.run_layers(layer_index)
            trainer.run_layers(layer_index)
            starts = layout.tensor_chunk_starts[[2 * layer_index, 2 * layer_index + 2]]
            futures += [executor.submit(check_and_overwrite_chunk, i) for i in range(*starts)]
    assert [future.result() for future in futures] == [None] * layout.dense_chunk_count
    assert_equal_tensors(layout, collect_gradients(layout, trainer), expected)


def test_abandoned_step_leaves_nothing_behind():
    layout, _, trainer, batch, expected = start_layered_trainer()
    trainer.run_layers(2)

    def fail_to_read(start, stop):
        if stop == 600:
            raise OSError("the dataset is gone")
        return build_reader(batch)(start, stop)

    with pytest.raises(OSError, match="dataset"):
        trainer.start_slice(9, 0, 600, fail_to_read)
    trainer.start_slice(1, 0, 600, build_reader(batch))
    assert_equal_tensors(layout, collect_gradients(layout, trainer), expected)


def test_misuse_is_refused_before_a_kernel_runs():
    layout, weights, trainer, batch, _ = start_layered_trainer()
    before = weights.get_chunks(np.arange(layout.chunk_count))
    sums = np.empty(layout.chunk_value_counts[0], np.int64)
    with pytest.raises(RuntimeError, match="not reached layer 0"):
        trainer.compute_dense_gradients(np.array([0]), sums)
    with pytest.raises(RuntimeError, match="not reached layer 0"):
        trainer.get_embedding_gradients()
    trainer.run_layers(0)
    with pytest.raises(ValueError, match="sums has"):
        trainer.compute_dense_gradients(np.array([0]), sums[1:])
    with pytest.raises(ValueError, match="shapes"):
        trainer.start_slice(1, 0, 601, build_reader(batch))
    batch.categories[5, 0] = 50
    with pytest.raises(ValueError, match="category"):
        trainer.start_slice(1, 0, 600, build_reader(batch))
    np.testing.assert_array_equal(weights.get_chunks(np.arange(layout.chunk_count)), before)
