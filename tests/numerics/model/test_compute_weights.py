import numpy as np
import pytest

from exactring.job.arrays import SparseRows
from exactring.job.layout import Layout
from exactring.numerics.model.compute_weights import ComputeWeights
from tests.support.jobs import build_job
from tests.support.network import draw_tensors, encode_chunks, load_weights


@pytest.fixture(params=[(1, 1), (256, 512), (257, 70, 1, 300), (30_000, 1)])
def layout(request):
    return Layout(
        build_job(
            hidden_sizes=request.param,
            categorical_cardinalities=(3, 5000, 70),
            embedding_sizes={"category_0": 1, "category_2": 37},
        )
    )


def test_new_weights_are_zero(layout):
    assert not ComputeWeights(layout).get_chunks(np.arange(layout.chunk_count)).any()


@pytest.mark.parametrize("changed_share", [0.001, 0.0117, 1])
def test_differences_in_any_order_give_the_same_memory_as_setting_the_chunks(layout, changed_share):
    generator = np.random.default_rng(0)
    old, new = (draw_tensors(layout, generator, spread=1) for _ in range(2))
    for old_values, new_values in zip(old, new, strict=True):
        np.copyto(new_values, old_values, where=generator.random(old_values.shape) > changed_share)
    weights, new_bytes = load_weights(layout, old), encode_chunks(layout, new)
    differences = new_bytes - encode_chunks(layout, old)
    differences.flags.writeable = False
    parts = np.split(differences, np.cumsum(layout.chunk_compute_byte_counts[:-1]))
    for indices in np.array_split(generator.permutation(layout.dense_chunk_count), 3):
        weights.add_dense_differences(indices, np.concatenate([parts[index] for index in indices]))
    rows = np.arange(layout.embedding_row_starts[-1])
    weights.add_embedding_differences(
        SparseRows(rows, np.concatenate(parts[layout.dense_chunk_count :]))
    )

    np.testing.assert_array_equal(weights.get_chunks(np.arange(layout.chunk_count)), new_bytes)
    expected = load_weights(layout, new)
    for panels, expected_panels in zip(
        weights.forward_panels, expected.forward_panels, strict=True
    ):
        np.testing.assert_array_equal(panels, expected_panels)


def test_embedding_differences_change_only_their_rows(layout):
    weights, tensors = ComputeWeights(layout), draw_tensors(layout, np.random.default_rng(0), 0)
    rows, values = np.array([2, 3, 5002, 5072]), np.arange(1, 71, dtype=np.uint8)
    weights.add_embedding_differences(SparseRows(rows, values))
    first, second, third = tensors[-3:]
    first[2], second[0], second[-1], third[-1] = np.split(values, [1, 17, 33])
    actual = weights.get_chunks(np.arange(layout.chunk_count))
    np.testing.assert_array_equal(actual, encode_chunks(layout, tensors))


@pytest.mark.parametrize(
    ("rows", "value_count"), [([-1], 1), ([5073], 37), ([3], 15), ([3], 17), ([3, 0], 17)]
)
def test_inconsistent_embedding_differences_are_refused(layout, rows, value_count):
    differences = SparseRows(np.array(rows), np.ones(value_count, np.uint8))
    with pytest.raises(ValueError, match="embedding rows"):
        ComputeWeights(layout).add_embedding_differences(differences)


def test_buffer_of_the_wrong_size_is_refused(layout):
    weights = ComputeWeights(layout)
    for write in (weights.set_chunks, weights.add_dense_differences):
        with pytest.raises(ValueError, match="not have 3 bytes"):
            write(np.array([0]), np.ones(3, np.uint8))
