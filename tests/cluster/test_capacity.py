from dataclasses import replace

import numpy as np
import pytest
from msgspec.structs import replace as replace_fields

from exactring.cluster.capacity import (
    Hardware,
    count_touched_embeddings,
    estimate_capacity,
    find_cheapest_hardware,
)
from exactring.data.source import open_source
from exactring.errors import InputError
from exactring.job.layout import Layout
from tests.support.jobs import build_job

DENSE_JOB = build_job(
    global_batch_size=65_536,
    numeric_column_count=128,
    categorical_cardinalities=(),
    hidden_sizes=(2048,) * 6,
)
HARDWARE = Hardware(worker_count=16, machine_count=16)


def estimate(job=DENSE_JOB, **changes):
    return estimate_capacity(job, Layout(job), replace(HARDWARE, **changes))


def test_roofline_is_six_operations_per_dense_parameter_and_sample():
    expected_s = 6 * 21_510_145 * 65_536 / (16 * 100e9)
    assert estimate(gigaops_per_core=100).roofline_step_seconds == pytest.approx(expected_s, 0.01)


def test_threads_beyond_the_core_count_gain_nothing():
    expected_s = estimate(thread_count=2).gemm_seconds
    assert estimate(thread_count=8, machine_core_count=2).gemm_seconds == expected_s


def test_slow_network_sets_the_roofline():
    capacity = estimate(bandwidth_bytes_per_s=1e6)
    expected_s = capacity.sent_bytes_per_machine_and_step / 1e6
    assert capacity.roofline_step_seconds == pytest.approx(expected_s, 0.01)


@pytest.mark.parametrize("seed", range(20))
def test_prediction_is_above_the_roofline_and_disks_hold_every_copy(seed):
    generator = np.random.default_rng(seed)
    job = build_job(categorical_cardinalities=generator.integers(1, 10**5, seed % 4).tolist())
    worker_count, machine_count = (int(count) for count in 2 ** generator.uniform(1, 10, 2))
    capacity = estimate(
        job,
        worker_count=worker_count,
        machine_count=machine_count,
        bandwidth_bytes_per_s=10 ** generator.uniform(5, 10),
        latency_s=generator.uniform(0, 0.01),
    )
    assert capacity.predicted_step_seconds >= capacity.roofline_step_seconds > 0
    archive_bytes = capacity.disk_bytes_per_worker_and_archive * max(worker_count, machine_count)
    expected_bytes = 8 * Layout(job).parameter_count * min(3, machine_count)
    assert archive_bytes == pytest.approx(expected_bytes, 0.01)


@pytest.mark.parametrize("sample_count", [100, 4096, 65_536])
def test_touched_rows_match_the_synthetic_source(sample_count):
    job = build_job(record_count=10**6, categorical_cardinalities=(1, 50, 5000, 1_000_000))
    categories = open_source(job, None).read_batch(np.arange(sample_count)).categories
    expected_count = sum(len(np.unique(column)) for column in categories.T)
    row_count, value_count = count_touched_embeddings(job, sample_count)
    assert row_count == pytest.approx(expected_count, 0.1)
    assert value_count == pytest.approx(16 * row_count)


def test_the_cheapest_layout_meets_its_deadline_and_a_later_one_costs_less():
    job = replace_fields(DENSE_JOB, steps=10_000)
    network = replace(HARDWARE, bandwidth_bytes_per_s=250e6, latency_s=1e-3)
    costs = []
    for deadline_hours in (1.5, 4, 100):
        hardware = find_cheapest_hardware(job, Layout(job), network, deadline_hours)
        capacity = estimate_capacity(job, Layout(job), hardware)
        assert capacity.predicted_job_hours <= deadline_hours
        costs.append(capacity.predicted_core_hours)
    assert costs[0] > costs[1] > costs[2]
    with pytest.raises(InputError, match=r"deadline = 0\.01 hours; the fastest takes"):
        find_cheapest_hardware(job, Layout(job), network, 0.01)
