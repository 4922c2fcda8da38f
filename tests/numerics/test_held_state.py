from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import numpy as np
import pytest

from exactring.errors import InputError
from exactring.job.arrays import SparseRows
from exactring.job.layout import Layout
from exactring.job.spec import OptimizerSpec
from exactring.numerics.held_state import HeldState
from exactring.numerics.weights_hash import hash_master_chunk, hash_master_chunks
from tests.support.held_states import (
    apply_totals,
    assert_equal_to_reference,
    build_held_state,
    compute_weights_hash,
    draw_totals,
    gather_dense_totals,
    gather_row_totals,
)
from tests.support.jobs import build_job
from tests.support.reference.training import hash_chunk
from tests.support.reference_inputs import build_reference_run

# Tiles with odd edges, tables of several chunks, and rows that straddle leaves.
JOB = build_job(
    hidden_sizes=(259, 5),
    categorical_cardinalities=(4200, 3, 500),
    embedding_sizes={"category_1": 251, "category_2": 3},
    optimizer=OptimizerSpec(learning_rate=Decimal("0.05")),
)
LAYOUT = Layout(JOB)
ALL_CHUNKS = np.arange(LAYOUT.chunk_count)
DENSE_CHUNKS = ALL_CHUNKS[: LAYOUT.dense_chunk_count]


def export_chunks(state):
    return [state.export_chunk(index).tobytes() for index in state.chunk_indices]


def build_trained_state():
    state = build_held_state(JOB, LAYOUT)
    apply_totals(state, LAYOUT, 1, draw_totals(LAYOUT, np.random.default_rng(1)))
    compute_weights_hash(state, LAYOUT)
    state.commit()
    return state


def test_state_and_incremental_hash_equal_the_reference():
    state, reference = build_held_state(JOB, LAYOUT), build_reference_run(JOB)
    assert_equal_to_reference(state, LAYOUT, reference)
    generator = np.random.default_rng(0)
    for step in (1, 2, 3, 4):
        totals = draw_totals(LAYOUT, generator)
        apply_totals(state, LAYOUT, step, totals)
        constrained_count = reference.apply_totals(step, totals)
        assert state.get_pending_counts(ALL_CHUNKS).sum(axis=0).tolist() == [0, constrained_count]
        assert compute_weights_hash(state, LAYOUT) == reference.compute_hashes()["weights_hash"]
        state.commit()
    assert_equal_to_reference(state, LAYOUT, reference)


@pytest.mark.parametrize("value_count", [1, 127, 128, 129, 2048, 2049, 32768, 32769, 65535, 65536])
def test_chunk_digest_at_every_tree_depth(value_count):
    master = np.random.default_rng(value_count).integers(-(2**31), 2**31, value_count, np.int32)
    assert hash_master_chunk(master) == hash_chunk(master.tobytes())


def test_a_batch_of_chunks_has_the_digests_of_each():
    content = np.random.default_rng(0).bytes(1 << 19)
    extents = (0, 256), (1, 128), (4096, 65536), (8, 129)  # the byte offset and the value count
    masters = [np.frombuffer(content, np.int32, count, offset) for offset, count in extents]
    masters.append(masters[2][::2])
    assert hash_master_chunks(masters) == b"".join(hash_chunk(x.tobytes()) for x in masters)


def test_differences_lead_from_the_old_to_the_new_compute_bytes():
    state = build_trained_state()
    old_bytes = state.get_compute_bytes(ALL_CHUNKS)
    totals = draw_totals(LAYOUT, np.random.default_rng(2))
    dense_differences, row_differences = apply_totals(state, LAYOUT, 2, totals)
    state.commit()
    expected = state.get_compute_bytes(ALL_CHUNKS) - old_bytes
    np.testing.assert_array_equal(dense_differences, expected[: len(dense_differences)])
    row_widths = np.repeat(LAYOUT.embedding_widths, np.diff(LAYOUT.embedding_row_starts))
    is_listed = np.repeat(np.isin(np.arange(len(row_widths)), row_differences.rows), row_widths)
    expected = expected[len(dense_differences) :]
    np.testing.assert_array_equal(row_differences.values, expected[is_listed])
    assert row_differences.values.any() and not expected[~is_listed].any()


def test_readers_see_the_committed_state_while_an_update_is_pending():
    state = build_trained_state()
    exported, compute_bytes = export_chunks(state), state.get_compute_bytes(ALL_CHUNKS)
    apply_totals(state, LAYOUT, 2, draw_totals(LAYOUT, np.random.default_rng(2)))
    assert export_chunks(state) == exported
    np.testing.assert_array_equal(state.get_compute_bytes(ALL_CHUNKS), compute_bytes)


@pytest.mark.parametrize("dense_count", [0, 3, LAYOUT.dense_chunk_count])
def test_rollback_of_a_partial_and_hashed_update_leaves_no_trace(dense_count):
    state, expected = build_trained_state(), build_trained_state()
    discarded = draw_totals(LAYOUT, np.random.default_rng(3), bit_count=40)
    for index in DENSE_CHUNKS[:dense_count, None]:
        state.apply_dense(2, index, gather_dense_totals(LAYOUT, discarded, index), None)
    state.apply_sparse(2, gather_row_totals(LAYOUT, discarded), False)
    assert compute_weights_hash(state, LAYOUT) != compute_weights_hash(expected, LAYOUT)
    state.rollback()
    assert not state.get_pending_counts(ALL_CHUNKS).any()
    assert compute_weights_hash(state, LAYOUT) == compute_weights_hash(expected, LAYOUT)
    for target in (state, expected):
        apply_totals(target, LAYOUT, 2, draw_totals(LAYOUT, np.random.default_rng(4)))
        target.commit()
    assert export_chunks(state) == export_chunks(expected)
    assert compute_weights_hash(state, LAYOUT) == compute_weights_hash(expected, LAYOUT)


def test_concurrent_updates_of_single_chunks_equal_one_call():
    state, expected = build_trained_state(), build_trained_state()
    totals = draw_totals(LAYOUT, np.random.default_rng(5))
    apply_totals(expected, LAYOUT, 2, totals)

    def update_chunk(index):
        chunk, indices = LAYOUT.chunks[index], np.array([index])
        values = gather_dense_totals(LAYOUT, totals, indices)
        if index < LAYOUT.dense_chunk_count:
            state.apply_dense(2, indices, values, None)
        else:
            first_row = LAYOUT.embedding_chunk_row_starts[index - LAYOUT.dense_chunk_count]
            state.apply_sparse(2, SparseRows(first_row + np.arange(chunk.row_count), values), False)
        return state.hash_chunks(indices)

    with ThreadPoolExecutor(4) as executor:
        digests = np.concatenate(list(executor.map(update_chunk, ALL_CHUNKS)))
    np.testing.assert_array_equal(digests, expected.hash_chunks(ALL_CHUNKS))
    state.commit()
    expected.commit()
    assert export_chunks(state) == export_chunks(expected)


def test_kept_and_loaded_chunks_continue_like_the_original():
    state, expected = build_trained_state(), build_trained_state()
    state.set_chunks(ALL_CHUNKS[1::2])
    state.set_chunks(ALL_CHUNKS[::-1])
    compute_weights_hash(state, LAYOUT)
    for index in ALL_CHUNKS[::2]:
        state.load_chunk(index, expected.export_chunk(index).tobytes())
    for target in (state, expected):
        apply_totals(target, LAYOUT, 2, draw_totals(LAYOUT, np.random.default_rng(6)))
        target.commit()
    assert export_chunks(state) == export_chunks(expected)
    assert compute_weights_hash(state, LAYOUT) == compute_weights_hash(expected, LAYOUT)


def test_worker_without_chunks_takes_part_in_a_step():
    state, empty = HeldState(JOB, LAYOUT), np.empty(0, np.int64)
    state.apply_dense(1, empty, empty, np.empty(0, np.uint8))
    assert len(state.apply_sparse(1, SparseRows(empty, empty), True).rows) == 0
    assert state.hash_chunks(empty).shape == (0, 32)
    assert len(state.get_compute_bytes(empty)) == 0
    assert not state.get_pending_counts(empty).any()
    state.rollback()
    state.commit()


def test_warm_start_replaces_the_weights_and_clears_the_moments():
    state = build_trained_state()
    master = np.arange(LAYOUT.chunk_value_counts[0], dtype=np.int32)
    state.initialize_chunk(0, master)
    assert state.export_chunk(0).tobytes() == master.tobytes() + bytes(master.nbytes)
    assert state.hash_chunks(ALL_CHUNKS[:1]).tobytes() == hash_chunk(master.tobytes())
    with pytest.raises(InputError, match=r"hidden\.0\.weight"):
        state.initialize_chunk(0, np.full_like(master, -(2**31)))


@pytest.mark.parametrize("rows", [[-1], [5, 5], [6, 5], [4100], [10**9]])
def test_invalid_or_foreign_rows_are_refused(rows):
    state = build_held_state(JOB, LAYOUT, np.array([LAYOUT.dense_chunk_count]))
    with pytest.raises(ValueError, match=r"totals\.rows"):
        state.apply_sparse(1, SparseRows(np.array(rows), np.ones(16 * len(rows), np.int64)), True)


def test_invalid_sizes_and_foreign_chunks_are_refused():
    state = build_held_state(JOB, LAYOUT, np.array([0, LAYOUT.dense_chunk_count]))
    totals, exported = np.ones(65536, np.int64), export_chunks(state)
    with pytest.raises(ValueError, match="totals has 65535"):
        state.apply_dense(1, np.array([0]), totals[1:], None)
    with pytest.raises(ValueError, match="differences has 1"):
        state.apply_dense(1, np.array([0]), totals, np.zeros(1, np.uint8))
    with pytest.raises(ValueError, match="dense and held"):
        state.apply_dense(1, np.array([1]), totals, None)
    with pytest.raises(ValueError, match="dense and held"):
        state.apply_dense(1, np.array([LAYOUT.dense_chunk_count]), totals, None)
    with pytest.raises(ValueError, match=r"totals\.values has 15"):
        state.apply_sparse(1, SparseRows(np.array([0]), totals[:15]), True)
    for index in (-1, 1, LAYOUT.chunk_count):
        with pytest.raises(ValueError, match="must be held"):
            state.hash_chunks(np.array([index]))
    with pytest.raises(ValueError, match="has 8 bytes"):
        state.load_chunk(0, bytes(8))
    state.commit()
    assert export_chunks(state) == exported


def test_chunks_cannot_change_under_a_pending_update():
    state = build_trained_state()
    apply_totals(state, LAYOUT, 2, draw_totals(LAYOUT, np.random.default_rng(7)))
    with pytest.raises(RuntimeError, match="pending"):
        state.set_chunks(DENSE_CHUNKS)
    for index in (0, LAYOUT.chunk_count - 1):
        with pytest.raises(RuntimeError, match="pending"):
            state.initialize_chunk(index)


@pytest.mark.parametrize("seed", range(4))
def test_kept_chunks_survive_any_sequence_of_set_chunks(seed):
    generator, expected = np.random.default_rng(seed), build_trained_state()
    state = HeldState(JOB, LAYOUT)
    for _ in range(30):
        held = ALL_CHUNKS[generator.random(len(ALL_CHUNKS)) < generator.random()]
        added = np.setdiff1d(held, state.chunk_indices)
        state.set_chunks(held)
        for index in added:
            assert not state.export_chunk(index).any()
            state.load_chunk(index, expected.export_chunk(index))
        assert export_chunks(state) == [expected.export_chunk(index).tobytes() for index in held]
        np.testing.assert_array_equal(state.hash_chunks(held), expected.hash_chunks(held))


def test_dropping_one_chunk_neither_moves_nor_rehashes_the_others():
    state = build_trained_state()
    words = state.describe_arrays(2).words
    state.set_chunks(ALL_CHUNKS[1:])
    assert state.describe_arrays(2).words is words
    assert not state.trees.arrays.changed_leaves[:, 0].any()
