"""Random weights and batches, and the gradient sums of SliceTrainer as whole tensors."""

import numpy as np

from exactring.job.arrays import MAX_SAMPLE_WEIGHT, MISSING_LEVEL, UNIT_SAMPLE_WEIGHT, Batch
from exactring.kernels.threads import ThreadPool
from exactring.numerics.model.compute_weights import ComputeWeights
from exactring.numerics.slice_trainer import SliceTrainer
from tests.support.reference.passes import run_samples
from tests.support.reference_inputs import build_reference_model, convert_batch


def draw_tensors(layout, generator, spread=0.2):
    """Return compute values that are uniform within spread times each tensor's limit."""
    tensors = []
    for tensor in layout.tensors:
        limit = int(tensor.compute_limit * spread / (8 if tensor.kind == "bias" else 1))
        shape = tensor.row_count, tensor.column_count
        tensors.append(generator.integers(-limit, limit, shape, endpoint=True))
    return tensors


def encode_chunks(layout, tensors):
    return np.concatenate(
        [
            tensors[chunk.tensor_index][chunk.slices]
            .astype(f"<i{layout.tensors[chunk.tensor_index].compute_width}")
            .ravel()
            .view(np.uint8)
            for chunk in layout.chunks
        ]
    )


def load_weights(layout, tensors):
    weights = ComputeWeights(layout)
    weights.set_chunks(np.arange(layout.chunk_count), encode_chunks(layout, tensors))
    return weights


def draw_batch(job, generator, row_count, has_weights=False):
    levels = generator.integers(-127, 128, (row_count, job.data.numeric_column_count), np.int8)
    levels[generator.random(levels.shape) < 0.1] = MISSING_LEVEL
    cardinalities = np.array(job.data.categorical_cardinalities, np.int64)
    categories = generator.random((row_count, len(cardinalities))) ** 3 * cardinalities
    weights = np.full(row_count, UNIT_SAMPLE_WEIGHT, np.int32)
    if has_weights:
        weights[:] = generator.random(row_count) ** 4 * MAX_SAMPLE_WEIGHT
    labels = (generator.random(row_count) < 0.2).astype(np.uint8)
    return Batch(levels, categories.astype(np.int32), labels, weights)


def build_reader(batch):
    return lambda start, stop: Batch(*(array[start:stop] for array in batch))


def collect_gradients(layout, trainer):
    """Return the gradient sums of the trainer's slice, one array per tensor."""
    trainer.run_layers(0)
    tensors = [np.zeros((t.row_count, t.column_count), np.int64) for t in layout.tensors]
    sums = np.full(layout.dense_parameter_count, -1, np.int64)
    trainer.compute_dense_gradients(np.arange(layout.dense_chunk_count), sums)
    parts = np.split(sums, np.cumsum(layout.chunk_value_counts[: layout.dense_chunk_count - 1]))
    for chunk, part in zip(layout.chunks, parts, strict=False):
        tensors[chunk.tensor_index][chunk.slices] = part.reshape(chunk.row_count, -1)
    rows, values = trainer.get_embedding_gradients()
    assert np.all(np.diff(rows) > 0)
    starts = layout.embedding_row_starts
    for table, start, stop in zip(
        tensors[layout.dense_tensor_count :], starts, starts[1:], strict=False
    ):
        table_rows = rows[(start <= rows) & (rows < stop)] - start
        table_values, values = np.split(values, [len(table_rows) * table.shape[1]])
        table[table_rows] = table_values.reshape(-1, table.shape[1])
    assert len(values) == 0
    return tensors


def sum_slices(job, layout, weights, batch, cuts=(), step=1, thread_count=1, **options):
    """Run the slices between cuts on one trainer; return (gradient sums, statistics) in total."""
    pool = ThreadPool(thread_count)
    trainer = SliceTrainer(job, layout, weights, pool, **options)
    results = []
    for start, stop in zip([0, *cuts], [*cuts, len(batch.labels)], strict=True):
        trainer.start_slice(step, start, stop, build_reader(batch))
        results.append([*collect_gradients(layout, trainer), trainer.get_statistics()])
    pool.close()
    *gradients, statistics = (sum(parts) for parts in zip(*results, strict=True))
    return gradients, statistics


def sum_reference(job, tensors, batch, step=1):
    """Return the reference's sums over all samples of batch."""
    model = build_reference_model(job)
    weights = dict(zip(model.tensors, tensors, strict=True))
    return run_samples(model, weights, convert_batch(batch), np.arange(len(batch.weights)), step)


def assert_equal_tensors(layout, actual, expected):
    for tensor, values, expected_values in zip(layout.tensors, actual, expected, strict=True):
        np.testing.assert_array_equal(np.ravel(values), np.ravel(expected_values), tensor.name)
