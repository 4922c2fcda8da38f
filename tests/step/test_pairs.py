import numpy as np
import pytest

from benchmarks.workloads import build_job, get_workload
from exactring.job.layout import Layout
from exactring.step.assignments import SliceAssigner
from exactring.step.dense import waves
from exactring.step.factors.tiling import describe_cluster
from exactring.step.pairs import choose_step_tiling
from exactring.step.recomputation import form_check_groups
from exactring.step.rows import routes as sparse_routes
from tests.support.rings import build_members
from tests.support.step.exchange import check_training
from tests.support.traffic import build_remote_plan, count_sum_bytes


@pytest.mark.parametrize(
    ("job_name", "machines", "options"),
    [
        ("deep", ["c", "c"], {"thread_count": 3}),
        ("deep", ["c", "h", "c"], {"replica_count": 3}),
        ("mixed", ["c", "c", "c", "h"], {}),
        ("mixed", ["c", "hhhh", "c", "hhhh"], {"replica_count": "all"}),
        ("deep", ["c"] * 4, {"thread_count": 4}),
        ("deep", ["c", "hc", "h", "c", "c", "c", "c", "c"], {"replica_count": 3}),
        ("piloted", ["c"] * 5, {}),
        ("piloted", ["c"] * 2, {"thread_count": 2}),
        ("sampled", ["c"] * 10, {"collective": "direct"}),
        ("dense", ["c"] * 9, {"replica_count": "all"}),
    ],
    ids=str,
)
@pytest.mark.parametrize("max_fetching_slice_size", [0, 32_768])
def test_pairs_equal_one_process(monkeypatch, job_name, machines, options, max_fetching_slice_size):
    monkeypatch.setattr(waves, "MIN_FORWARD_WAVE_PRODUCT_COUNT", 1)
    monkeypatch.setattr(sparse_routes, "MAX_FETCHING_SLICE_SIZE", max_fetching_slice_size)
    check_training(job_name, machines, recompute_fraction=1, check_mode="paired", **options)


def test_a_pair_gets_the_share_of_its_slower_machine():
    members, costs = build_members(["c"] * 6), np.array([100, 100, 100, 200, 100, 100])
    assigner = SliceAssigner(members, form_check_groups(members, True), 50_000, [0] * 6)
    table = assigner.list_assignments()
    for _ in range(20):
        sizes = table[:, 1] - table[:, 0]
        [report], table = assigner.review_reports(
            np.outer(sizes, [1, 0, 0, 0]) + np.outer(sizes * costs, [0, 0, 1, 0])
        )
        assert report[0] == 50_000
    assert np.array_equal(table[::2], table[1::2])
    assert sizes[::2] == pytest.approx([20_000, 10_000, 20_000], rel=0.03)


@pytest.mark.parametrize(
    ("slice_sizes", "expected_sizes"),
    [
        ([4000, 1000, 1000, 4000, 4000, 4000], [1000, 1000, 4000]),
        ([0, 1000, 1000, 0, 4000, 4000], [1000, 1000, 4000]),
        ([0, 0, 3000, 1000, 3000, 3000], [2000, 1000, 3000]),
        ([1000, 4000, 4000, 1000, 4000, 4000, 4000], [1000, 1000, 4000]),
    ],
    ids=["slow second worker", "joiner", "two joiners", "group of three"],
)
def test_a_new_pair_restores_the_smallest_known_slice(slice_sizes, expected_sizes):
    members = build_members(["c"] * len(slice_sizes))
    assigner = SliceAssigner(members, form_check_groups(members, True), 6000, slice_sizes)
    starts, stops = np.unique(assigner.list_assignments()[:, :2], axis=0).T
    assert stops - starts == pytest.approx(expected_sizes, abs=2)


def plan_weekly_job(batch_size, machine_count, numerics_version=2, **options):
    job = build_job(get_workload("weekly", batch_size), numerics_version=numerics_version)
    plan = build_remote_plan(Layout(job), machine_count, **options)
    return plan._replace(recompute_fraction=1), job, Layout(job)


@pytest.mark.parametrize("machine_count", [16, 63])
def test_pairs_send_little_more_than_half_of_the_dense_bytes(machine_count):
    plan, job, layout = plan_weekly_job(1 << 20, machine_count)
    overlapped, paired = (
        count_sum_bytes(
            plan, layout, choose_step_tiling(plan._replace(check_mode=mode), job, layout)
        )
        for mode in ("overlapped", "paired")
    )
    assert paired.sum() < 0.6 * overlapped.sum()
    assert paired.sum(axis=1).max() < 0.7 * overlapped.sum(axis=1).max()


@pytest.mark.parametrize(
    ("batch_size", "machine_count", "machine_size", "is_paired"),
    [
        (1 << 16, 16, 1, True),
        (1 << 16, 2, 1, True),
        (1 << 16, 64, 1, False),
        (1 << 16, 16, 2, False),
    ],
)
def test_pairs_are_chosen_where_sums_limit_the_step(
    batch_size, machine_count, machine_size, is_paired
):
    arguments = plan_weekly_job(batch_size, machine_count, machine_size=machine_size)
    assert choose_step_tiling(*arguments).is_paired == is_paired


@pytest.mark.parametrize("machine_count", [64, 63, 62, 60])
@pytest.mark.parametrize(("batch_size", "numerics_version"), [(1 << 21, 3), (1 << 20, 2)])
def test_weekly_job_uses_pairs_also_after_crashes(batch_size, numerics_version, machine_count):
    """Pairs were the faster mode for both jobs on 64 machines of 8 cores."""
    arguments = plan_weekly_job(batch_size, machine_count, numerics_version)
    assert choose_step_tiling(*arguments).is_paired


def test_forward_waves_follow_the_doubled_slice_of_a_pair():
    plan, job, layout = plan_weekly_job(1 << 21, 64, numerics_version=3)
    tiling, cluster = choose_step_tiling(plan, job, layout), describe_cluster(plan)
    paired, single = (
        waves.assign_waves(job, layout, cluster, tiling._replace(is_paired=is_paired)).stop_units
        for is_paired in (True, False)
    )
    assert (len(paired), len(single)) == (5, 3)
