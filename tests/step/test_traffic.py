"""The cost model against the bytes that the real routes and frames put on each machine and link."""

import functools

import pytest

from exactring.job.layout import Layout
from exactring.numerics.model.gradients.keep_probability import estimate_backward_share
from exactring.step.collective.topology import NO_TILE
from exactring.step.factors.tiling import (
    ClusterShape,
    choose_plan_tiling,
    choose_tiling,
    describe_cluster,
    estimate_cost,
    estimate_network_ns,
)
from tests.support.jobs import build_job
from tests.support.traffic import (
    build_remote_plan,
    count_factor_bytes,
    count_sum_bytes,
    replace_with_counts,
)

WEEKLY_MODEL = {"hidden_sizes": (2048, 2048, 2048, 512), "categorical_cardinalities": (50,) * 11}
ODD_MODEL = {"hidden_sizes": (1999, 1031, 777, 65), "categorical_cardinalities": (7, 1009)}
PRODUCT_NS = 6.6e-3  # of one core for a dense parameter and sample, forward and backward
FIXED_NS = 16e6  # the least by which a real step exceeded these terms: rows, gather and summary


def build_layout(batch_size, model):
    """Return the layout, and the samples that run backward."""
    job = build_job(
        numerics_version=2,
        global_batch_size=batch_size,
        record_count=10**8,
        numeric_column_count=40,
        **model,
    )
    return Layout(job), int(batch_size * estimate_backward_share(job))


def count_step_ns(plan, layout, row_count, count_sums):
    """Check the model's loads, and return the step time that follows from the counted ones."""
    cluster, tiling = describe_cluster(plan), choose_plan_tiling(plan, layout, row_count)
    cost = estimate_cost(layout, cluster, row_count, tiling)
    factors = count_factor_bytes(plan, layout, tiling, row_count)
    estimated = cost.factor_load, cost.sum_load
    counted = tuple(map(replace_with_counts, estimated, (factors, count_sums(tiling))))
    for name, tolerance in (("mean_bytes", 1.15), ("machine_bytes", 1.25), ("link_bytes", 2)):
        estimate, count = (sum(getattr(x, name) for x in loads) for loads in (estimated, counted))
        assert 1 / tolerance < estimate / count < tolerance, (name, cluster)
    assert sum(load.machine_bytes for load in counted) < 1.6 * sum(x.mean_bytes for x in counted)
    estimate_ns = functools.partial(estimate_network_ns, layout, cluster, row_count, tiling)
    compute_ns = PRODUCT_NS * layout.dense_parameter_count * layout.global_batch_size
    compute_ns /= cluster.worker_count * cluster.thread_count
    return FIXED_NS + compute_ns + cost.time_ns - estimate_ns(*estimated) + estimate_ns(*counted)


def cache_sum_counts(plan, layout):
    """The sums do not depend on the batch, so batches with equal tilings share one count."""
    counts = {}

    def count_sums(tiling):
        key = tiling.group_count, tiling.positions.tobytes()
        if key not in counts:
            counts[key] = count_sum_bytes(plan, layout, tiling)
        return counts[key]

    return count_sums


@pytest.mark.parametrize(
    ("model", "machine_size", "thread_count", "machine_counts"),
    [
        (WEEKLY_MODEL, 1, 8, range(2, 19)),
        pytest.param(WEEKLY_MODEL, 1, 8, range(18, 51), marks=pytest.mark.slow),
        pytest.param(WEEKLY_MODEL, 1, 8, range(50, 71), marks=pytest.mark.slow),
        pytest.param(WEEKLY_MODEL, 1, 1, range(2, 41), marks=pytest.mark.slow),
        (WEEKLY_MODEL, 4, 1, range(2, 10)),
        (ODD_MODEL, 1, 2, range(2, 19)),
    ],
)
def test_one_more_machine_is_never_a_tenth_slower(
    model, machine_size, thread_count, machine_counts
):
    layouts = [build_layout(size, model) for size in (4096, 65_536, 262_144, 1_048_576)]
    previous_times = None
    for machine_count in machine_counts:
        plan = build_remote_plan(layouts[0][0], machine_count, machine_size, thread_count)
        count_sums = cache_sum_counts(plan, layouts[0][0])
        times = [count_step_ns(plan, *layout, count_sums) for layout in layouts]
        ratios = [new / old for new, old in zip(times, previous_times or times, strict=True)]
        assert max(ratios) < 1.1, (machine_count, ratios)
        previous_times = times


@pytest.mark.parametrize(("machine_count", "group_size"), [(7, 4), (11, 4), (37, 36), (65, 36)])
def test_unequal_groups_and_subgroups_spread_their_factors(machine_count, group_size):
    layout, row_count = build_layout(65_536, WEEKLY_MODEL)
    plan = build_remote_plan(layout, machine_count)._replace(factor_group_size=group_size)
    tiling = choose_plan_tiling(plan, layout, row_count)
    received = count_factor_bytes(plan, layout, tiling, row_count).sum(axis=0)
    assert received.max() < 1.5 * received.mean()


def choose_group_count(batch_size, machine_count, thread_count):
    layout, row_count = build_layout(batch_size, WEEKLY_MODEL)
    cluster = ClusterShape(machine_count, machine_count, thread_count, False)
    tiling = choose_tiling(layout, cluster, row_count).tiling
    return tiling.group_count if (tiling.positions != NO_TILE).any() else None


@pytest.mark.parametrize("machine_count", [3, 5, 7, 16, 63, 64, 65])
@pytest.mark.parametrize("slice_size", [16_384, 32_768, 52_428])
def test_large_slices_exchange_no_factors(machine_count, slice_size):
    assert choose_group_count(slice_size * machine_count, machine_count, 8) is None


@pytest.mark.parametrize("batch_size", [65_536, 1_048_576, 2_097_152])
def test_a_large_cluster_keeps_its_groups_when_a_few_machines_leave(batch_size):
    [group_count] = {choose_group_count(batch_size, count, 1) for count in range(509, 513)}
    assert group_count is not None
