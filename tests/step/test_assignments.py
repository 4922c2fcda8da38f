import sys

import numpy as np
import pytest

from exactring.step import assignments
from exactring.step.assignments import MOVE_DELAY_STEP_COUNT, SliceAssigner
from exactring.step.pipeline import StepPipeline
from exactring.step.recomputation import form_check_groups
from exactring.step.rows import routes as sparse_routes
from exactring.step.work_split import WorkSplit
from tests.support.rings import build_members, start_cluster
from tests.support.step.exchange import JOBS

BATCH_SIZE = 1 << 21


def create_assigner(slice_sizes):
    members = build_members(["c"] * len(slice_sizes))
    groups = form_check_groups(members, is_paired=True)
    return SliceAssigner(members, groups, BATCH_SIZE, slice_sizes, delays_moves=True)


def simulate_steps(assigner, draw_costs, step_count):
    """Return the slice sizes of each step, by rank."""
    history = [np.diff(assigner.list_assignments()[:, :2]).ravel()]
    for _ in range(step_count):
        sizes = history[-1]
        times_us = (sizes * draw_costs()).astype(np.int64)
        table = assigner.review_reports(np.column_stack([sizes, 0 * sizes, times_us, 0 * sizes]))[1]
        history.append(sizes if table[0, -1] else np.diff(table[:, :2]).ravel())
    return np.array(history)


def test_noise_does_not_move_delayed_slices():
    random = np.random.default_rng(0)
    sizes = simulate_steps(create_assigner([0] * 64), lambda: random.lognormal(0, 0.07, 64), 200)
    assert (sizes == sizes[0]).all()


def test_delayed_slices_follow_a_slow_machine_in_few_moves():
    costs = np.array([3.0] + [1.0] * 63)
    sizes = simulate_steps(create_assigner([0] * 64), lambda: costs, 200)
    move_steps = np.flatnonzero(np.diff(sizes, axis=0).any(axis=1))
    assert len(move_steps) <= 3 and (np.diff([0, *move_steps]) > MOVE_DELAY_STEP_COUNT).all()
    assert (sizes[-1] * costs).max() < 1.12 * np.median(sizes[-1] * costs)


@pytest.mark.parametrize("step_count", [4, 8])
def test_slices_follow_a_slow_machine_although_each_generation_ends_before_its_move(step_count):
    costs, sizes = np.array([2.0] + [1.0] * 63), np.full(64, BATCH_SIZE // 32)
    for _ in range(3):
        assigner = create_assigner(sizes.tolist())
        assert (simulate_steps(assigner, lambda: costs, step_count) == sizes).all()
        sizes = np.diff(assigner.list_assignments()[:, :2]).ravel()
    assert (sizes * costs).max() < 1.3 * np.median(sizes * costs)


def test_slices_that_cover_the_batch_are_restored_exactly_beside_a_joiner():
    expected = np.random.default_rng(0).multinomial(BATCH_SIZE, [1 / 31] * 31)
    slice_sizes = np.repeat(expected, [2] * 30 + [3])
    known_sizes = slice_sizes * (np.arange(63) != 10)
    sizes = simulate_steps(create_assigner(known_sizes.tolist()), lambda: 1.0, 30)
    assert (sizes == slice_sizes).all()


@pytest.mark.parametrize("max_fetching_slice_size", [0, 32_768])
def test_slices_move_at_the_announced_step(monkeypatch, max_fetching_slice_size):
    monkeypatch.setattr(sparse_routes, "MAX_FETCHING_SLICE_SIZE", max_fetching_slice_size)
    monkeypatch.setattr(assignments, "_MIN_MOVE_GAINS", {1: 0.1})
    monkeypatch.setattr(
        WorkSplit, "record_times", lambda split, *_: setattr(split, "_shares", np.array([1, 4, 4]))
    )
    with start_cluster(JOBS["mixed"], ["c"] * 3, recompute_fraction=1) as cluster:
        first, opened, announced = cluster.workers[0], {}, set()
        open_slice = first.open_slice

        def record_slice(step, cursor, positions, is_own):
            opened[step, is_own] = positions
            return open_slice(step, cursor, positions, is_own)

        first.open_slice, first.announce_slice = record_slice, lambda *move: announced.add(move)
        for worker in cluster.workers:
            worker.pipeline.close()
            worker.pipeline = StepPipeline(worker.ring, worker, sys.maxsize, [0] * 3, True)
        cluster.run_all(lambda worker: worker.fetch_rows(1))
        for step in range(1, MOVE_DELAY_STEP_COUNT + 6):
            cluster.run_all(lambda worker, step=step: worker.run_step(step))
            assert (first.pipeline.positions, True) in {move[1:] for move in announced}
    assert len(announced) == 2
    for first_step, positions, is_own in announced:
        assert opened[1, is_own] == opened[first_step - 1, is_own] != positions
        assert opened[first_step, is_own] == positions
