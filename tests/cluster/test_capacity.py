from dataclasses import replace

import numpy as np
import pytest
from msgspec.structs import replace as replace_fields

from exactring.cluster.capacity import (
    Hardware,
    count_touched_embeddings,
    estimate_capacity,
    find_cheapest_hardware,
    find_fewer_machines,
)
from exactring.cluster.sizing import estimate_step_ns
from exactring.datasets.source import open_source
from exactring.errors import InputError
from exactring.job.layout import STATE_BYTES_PER_VALUE, Layout
from tests.support.commands import run_command, run_json_command, write_job_file
from tests.support.jobs import build_job

DENSE_JOB = build_job(
    global_batch_size=65_536,
    numeric_column_count=128,
    categorical_cardinalities=(),
    hidden_sizes=(2048,) * 6,
)
HARDWARE = Hardware(worker_count=16, machine_count=16)
NETWORK = {"bandwidth_bytes_per_s": 135e6, "latency_s": 1e-3}


def build_weekly_job(batch_size, numerics_version=2, **options):
    cardinalities = 50, 200, 1000, 5000, 20_000, 10**5, 5 * 10**5, 15 * 10**5
    return build_job(
        numerics_version=numerics_version,
        global_batch_size=batch_size,
        record_count=2 * 10**9,
        numeric_column_count=40,
        categorical_cardinalities=(*cardinalities, 3 * 10**6, 5 * 10**6, 8 * 10**6),
        hidden_sizes=(2048, 2048, 2048, 512),
        **options,
    )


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


@pytest.mark.parametrize(
    ("batch_size", "machine_count", "worker_count", "thread_count", "measured_s"),
    [  # the runs of journal/capacity-model.md
        (1_048_576, 64, 64, 8, 0.44),
        (262_144, 16, 16, 8, 0.32),
        (65_536, 16, 16, 8, 0.17),
        (65_536, 64, 64, 8, 0.116),
        (65_536, 64, 512, 1, 0.121),
        (2_097_152, 512, 512, 1, 0.816),
        (65_536, 512, 512, 1, 0.228),
        (262_144, 4, 4, 8, 0.832),
    ],
)
def test_predictions_are_within_one_and_a_half_times_the_measured_steps(
    batch_size, machine_count, worker_count, thread_count, measured_s
):
    capacity = estimate(
        build_weekly_job(batch_size),
        machine_count=machine_count,
        worker_count=worker_count,
        thread_count=thread_count,
        **NETWORK,
    )
    assert 1 / 1.5 < capacity.predicted_step_seconds / measured_s < 1.5


@pytest.mark.parametrize(
    ("batch_size", "numerics_version", "measured_s"), [(1 << 20, 2, 0.465), (1 << 21, 3, 0.434)]
)
def test_default_step_on_64_machines_is_predicted_within_a_fifth(
    batch_size, numerics_version, measured_s
):
    hardware = {"machine_count": 64, "worker_count": 64, "thread_count": 8, **NETWORK}
    job = build_weekly_job(batch_size, numerics_version)
    capacity = estimate(job, recompute_fraction=1, **hardware)
    assert capacity.predicted_step_seconds == pytest.approx(measured_s, rel=0.2)


def test_every_holder_pays_for_muon():
    muon, adamw = (
        build_weekly_job(65_536, 3, optimizer={"algorithm": name}) for name in ("muon", "adamw")
    )
    hardware = {"worker_count": 1, "machine_count": 3}
    added_s = estimate(muon, **hardware).other_compute_seconds
    added_s -= estimate(adamw, **hardware).other_compute_seconds
    assert added_s == pytest.approx(3 * 0.14, rel=0.2)  # journal/muon.md
    assert estimate_step_ns(muon) - estimate_step_ns(adamw) == pytest.approx(0.14e9, rel=0.2)


def test_step_time_under_forward_sampling_counts_only_the_chosen_records():
    job = build_weekly_job(1 << 21, 3)
    measured_ns = 9600  # for each record of the batch; journal/forward-sampling.md
    assert 1 < estimate_step_ns(job) / job.global_batch_size / measured_ns < 1.5


def test_fewer_machines_are_named_only_if_they_are_as_fast():
    hardware = Hardware(worker_count=512, machine_count=512, **NETWORK)
    job = build_weekly_job(1_048_576)
    assert find_fewer_machines(job, Layout(job), hardware) is None
    job = build_weekly_job(16_384)
    count = find_fewer_machines(job, Layout(job), hardware)
    assert count <= 128
    fewer_s, given_s = (
        estimate(job, worker_count=n, machine_count=n, **NETWORK).predicted_step_seconds
        for n in (count, 512)
    )
    assert fewer_s <= 1.05 * given_s


def test_memory_includes_a_copy_of_the_tables_only_if_rows_are_not_fetched():
    def estimate_memory(table_size):
        job = build_job(categorical_cardinalities=(table_size,), global_batch_size=64)
        return estimate(job, worker_count=512, machine_count=512).memory_bytes_per_worker

    copied_bytes, fetched_bytes = estimate_memory(1_000_000), estimate_memory(1_100_000)
    assert copied_bytes - fetched_bytes == pytest.approx(16_000_000, 0.02)


@pytest.mark.parametrize(("machine_count", "spare_count"), [(3, 0), (5, 1), (64, 1), (512, 3)])
def test_spare_copies_are_listed_if_a_non_holder_exists(machine_count, spare_count):
    job = build_weekly_job(65_536)
    capacity = estimate(job, worker_count=machine_count, machine_count=machine_count)
    copy_bytes = 8 * Layout(job).parameter_count / machine_count
    assert capacity.spare_disk_bytes_per_worker_and_archive == round(spare_count * copy_bytes)
    expected_bytes = 2 * (3 + spare_count) * copy_bytes if spare_count else 0
    assert capacity.spare_disk_bytes_per_worker == round(expected_bytes)


def test_a_lone_computing_worker_sends_its_totals_to_the_other_holders():
    capacity = estimate(worker_count=1, machine_count=3)
    assert capacity.sent_bytes_per_machine_and_step == pytest.approx(2 * 2.1 * 21_510_145, 0.01)


def test_plan_sizes_the_stable_machines_for_the_loss_of_one(tmp_path):
    arguments = "plan", write_job_file(tmp_path / "job.toml"), "--workers", 64, "--machines", 64
    result = run_json_command(*arguments, "--stable-machines", 5)
    share = STATE_BYTES_PER_VALUE * result["parameter_count"] / 4
    own_bytes = result["disk_bytes_per_worker"] + result["spare_disk_bytes_per_worker"]
    assert result["disk_bytes_per_stable_machine"] == own_bytes + 2 * share
    own_bytes = result["disk_bytes_per_worker_and_archive"]
    assert result["disk_bytes_per_stable_machine_and_archive"] == own_bytes + share
    assert "exceeds" in run_command(*arguments, "--stable-machines", 65, exit_code=2).stderr
