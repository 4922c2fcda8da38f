import numpy as np
import pytest

from exactring.step.work_split import WorkSplit


def list_sizes(split, worker_count):
    slices = split.list_slices().tolist()
    assert len(slices) == worker_count
    assert [start for start, _ in slices] == [0] + [stop for _, stop in slices[:-1]]
    return np.array([stop - start for start, stop in slices])


@pytest.mark.parametrize("sample_count", [3, 100, 2_097_152])
def test_slices_cover_the_batch_whatever_the_times(sample_count):
    random = np.random.default_rng(sample_count)
    thread_counts = np.array([1, 0, 4, 1, 16, 2, 0])
    split = WorkSplit(thread_counts, sample_count)
    for _ in range(50):
        sizes = list_sizes(split, len(thread_counts))
        assert sizes.sum() == sample_count
        assert (sizes[thread_counts == 0] == 0).all()
        split.record_times(sizes, random.integers(0, 10**9, len(thread_counts)))


def test_half_speed_worker_gets_half_the_samples():
    costs = np.array([200] + [100] * 15)
    split = WorkSplit(np.ones(16, np.int64), 65_536)
    for _ in range(10):
        times = list_sizes(split, 16) * costs
        split.record_times(times // costs, times)
    times = list_sizes(split, 16) * costs
    assert times.max() < 1.03 * times.min()


def test_fixed_work_moves_samples_to_other_workers():
    fixed_times = np.array([300_000] + [100_000] * 15)
    split = WorkSplit(np.ones(16, np.int64), 65_536)
    for _ in range(60):
        compute_times = list_sizes(split, 16) * 100
        split.record_times(compute_times // 100, compute_times + fixed_times)
    times = list_sizes(split, 16) * 100 + fixed_times
    assert times.max() < 1.03 * times.min()


def test_restored_shares_keep_their_ratios_and_a_joiner_gets_the_mean():
    split = WorkSplit(np.array([1, 1, 0, 1, 1]), 8000)
    split.restore_shares(np.array([300, 100, 0, 0, 200]))
    assert np.diff(split.list_slices()).ravel().tolist() == [3000, 1000, 0, 2000, 2000]


def test_slices_of_many_workers_move_little_after_a_restore():
    """A slice that moves by half of its size loses its prefetched pages."""
    random, split = np.random.default_rng(0), WorkSplit(np.full(32, 8), 1 << 21)
    split.restore_shares(np.full(32, 1 << 16))
    for _ in range(10):
        slices, sizes = split.list_slices(), list_sizes(split, 32)
        split.record_times(sizes, (sizes * random.lognormal(0, 0.1, 32)).astype(np.int64))
        assert np.abs(split.list_slices() - slices).max() < (1 << 16) / 6
