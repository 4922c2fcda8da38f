import hashlib
import itertools
import random
import struct
from collections import Counter

import numpy as np
import pytest

from exactring.errors import InputError
from exactring.job.spec import Exclusion
from exactring.numerics.sampling.permutation import invert_value, permute_values
from exactring.numerics.sampling.schedule import Schedule, compute_index_digest
from tests.support.jobs import build_job
from tests.support.stream_reference import draw, iterate_steps, iterate_stream


def list_indices(samples):
    return samples.get_indices(0, samples.sample_count).tolist()


def hash_indices(indices):
    runs = []
    for index in indices:
        if runs and runs[-1] == index:
            runs[-1] += 1
        else:
            runs += [index, index + 1]
    return hashlib.sha256(struct.pack(f"<{len(runs)}q", *runs)).hexdigest()


def assert_matches_reference(job, record_index=0):
    """Each step starts from a new Schedule, as after a restart."""
    cursor, record_steps = 0, []
    for step, expected, expected_cursor in iterate_steps(job):
        schedule = Schedule(job)
        assert schedule.find_cursor(step - 1) == cursor
        samples = schedule.select_samples(step, cursor)
        cursor = samples.next_cursor
        assert (list_indices(samples), cursor) == (expected, expected_cursor)
        assert samples.samples_hash == hash_indices(expected)
        assert samples.index_digest == sum(draw(0, i + 1) - draw(0, i) for i in expected) % 2**64
        record_steps += [step] * expected.count(record_index)
    assert list(Schedule(job).find_record_steps(record_index)) == record_steps


@pytest.mark.parametrize("seed", range(150))
def test_overlapping_exclusions_equal_a_filtered_list(seed):
    generator = random.Random(seed)
    record_count = generator.choice([2, 3, 17, 64, 101, 700])
    kept_index = generator.randrange(record_count)
    exclusions = []
    for _ in range(generator.randrange(6)):
        start, stop = sorted(generator.sample(range(record_count + 1), 2))
        if not start <= kept_index < stop:
            exclusions.append(Exclusion(start=start, stop=stop, from_step=generator.randint(1, 9)))
    job = build_job(
        seed=seed,
        steps=10,
        record_count=record_count,
        global_batch_size=generator.choice([1, 5, 17, 64, 150]),
        block_size=generator.choice([1, 2, 7, 16, 1000]),
        exclusions=exclusions,
    )
    assert_matches_reference(job, generator.randrange(record_count))


@pytest.mark.parametrize("block_size", [1, 3])
def test_few_included_records_equal_a_filtered_list(block_size):
    ranges = [(0, 500), (504, 1200), (1201, 1998)]
    exclusions = [Exclusion(start=start, stop=stop, from_step=2) for start, stop in ranges]
    job = build_job(
        record_count=1999, global_batch_size=5, block_size=block_size, exclusions=exclusions
    )
    assert_matches_reference(job, 1998)


def test_three_of_two_billion_records_fill_a_batch():
    exclusions = [Exclusion(start=3, stop=2 * 10**9)]
    job = build_job(record_count=2 * 10**9, global_batch_size=3000, exclusions=exclusions)
    assert Counter(list_indices(Schedule(job).select_samples(1, 0))) == {0: 1000, 1: 1000, 2: 1000}


def test_fragmented_blocks_need_more_runs_than_blocks():
    exclusions = [Exclusion(start=start, stop=start + 1) for start in range(0, 400, 2)]
    assert_matches_reference(
        build_job(
            steps=3, record_count=400, global_batch_size=300, block_size=100, exclusions=exclusions
        )
    )


@pytest.mark.parametrize("block_size", [1, 16])
def test_prime_record_count_yields_each_record_once_per_epoch(block_size):
    job = build_job(record_count=1009, global_batch_size=64, steps=48, block_size=block_size)
    assert_matches_reference(job)
    stream = [index for _, indices, _ in iterate_steps(job) for index in indices]
    epochs = [stream[start : start + 1009] for start in (0, 1009, 2018)]
    assert all(sorted(epoch) == list(range(1009)) for epoch in epochs)
    assert len(set(map(tuple, epochs))) == 3


@pytest.mark.parametrize("batch_size", [3, 1000])
def test_uneven_and_empty_slices_add_up_to_the_batch(batch_size):
    job = build_job(global_batch_size=batch_size, block_size=7)
    samples = Schedule(job).select_samples(1, 0)
    bounds = [batch_size * rank // 7 for rank in range(8)]
    slices = [samples.get_indices(start, stop) for start, stop in itertools.pairwise(bounds)]
    assert np.concatenate(slices).tolist() == list_indices(samples)
    assert sum(map(compute_index_digest, slices)) % 2**64 == samples.index_digest


def test_index_digest_detects_a_lost_and_a_doubled_index():
    digests = {
        compute_index_digest(np.array(indices))
        for indices in ([1, 2, 3], [3, 1, 2], [1, 3], [2, 2, 2], [1, 1, 4], [1, 2, 3, 3])
    }
    assert len(digests) == 5


@pytest.mark.parametrize("count", [1, 2, 3, 15, 16, 17, 255, 257, 65_535, 65_536, 65_537])
def test_permutation_is_a_bijection_around_powers_of_two(count):
    key, values = np.uint64(2**63 + count), np.arange(count)
    permute_values(key, count, values)
    assert np.array_equal(np.sort(values), np.arange(count))
    assert invert_value(key, count, values[-1]) == count - 1


def test_permutation_is_uniform_on_a_small_domain():
    counts = Counter()
    for seed in range(12_000):
        values = np.arange(4)
        permute_values(np.uint64(draw(0, seed)), 4, values)
        counts[tuple(values)] += 1
    assert len(counts) == 24
    assert 400 < min(counts.values()) <= max(counts.values()) < 600


@pytest.mark.parametrize("cursor", [2**31 - 9, 2**32 - 9, 2**36 - 9, 2**53 + 1])
def test_large_cursors_equal_the_reference(cursor):
    job = build_job(record_count=1009, block_size=4)
    epoch, offset = divmod(cursor, 1009)
    samples = Schedule(job).select_samples(1, cursor)
    expected = itertools.islice(iterate_stream(job, epoch), offset, offset + 64)
    assert (list_indices(samples), samples.next_cursor) == (list(expected), cursor + 64)


@pytest.mark.parametrize("record_count", [2**31 + 1, 2**32 + 1, 2**40 + 3])
def test_large_indices_equal_the_reference(record_count):
    job = build_job(record_count=record_count, steps=3, block_size=16)
    assert_matches_reference(job, next(iterate_stream(job)))


def test_find_cursor_skips_whole_epochs():
    job = build_job(
        steps=100_000_000,
        record_count=1000,
        global_batch_size=900,
        exclusions=[Exclusion(start=100, stop=200)],
    )
    assert 99_999_999_000 < Schedule(job).find_cursor(job.steps) <= 100_000_000_000


def test_exclusions_that_cover_every_record_are_refused():
    exclusions = [Exclusion(start=0, stop=6), Exclusion(start=5, stop=10, from_step=4)]
    with pytest.raises(InputError, match="cover all 10 records from step 4"):
        Schedule(build_job(record_count=10, exclusions=exclusions))


@pytest.mark.slow
def test_forty_thousand_steps_equal_a_filtered_list():
    exclusions = [
        Exclusion(start=1000, stop=9000),
        Exclusion(start=5000, stop=20_000),
        Exclusion(start=15_000, stop=50_000, from_step=21_000),
    ]
    job = build_job(steps=40_100, record_count=200_003, block_size=5, exclusions=exclusions)
    schedule, cursor = Schedule(job), 0
    for step, expected, _ in iterate_steps(job):
        samples = schedule.select_samples(step, cursor)
        cursor = samples.next_cursor
        assert list_indices(samples) == expected
    assert Schedule(job).find_cursor(job.steps) == cursor
