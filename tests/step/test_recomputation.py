"""Recomputed steps equal one process, and every position is recomputed on another machine."""

import random

import numpy as np
import pytest

from exactring.step.assignments import SliceAssigner
from exactring.step.recomputation import add_checking_holders, form_check_groups
from exactring.step.rows import routes as sparse_routes
from tests.support.rings import build_members, place_holders, start_cluster
from tests.support.step.exchange import JOBS, check_training, train_locally
from tests.support.waiting import wait_until


@pytest.mark.parametrize("seed", range(200))
def test_each_position_is_recomputed_once_on_another_machine(seed):
    generator = random.Random(seed)
    machines = [
        "".join(generator.choices("cch", k=generator.randint(1, 4)))
        for _ in range(generator.choice([2, 2, 3, 4, 5, 9, 40]))
    ]
    machines[generator.randrange(len(machines))] += "c"
    members = add_checking_holders(
        [m._replace(thread_count=generator.choice([1, 2, 16])) for m in build_members(machines)]
    )
    sample_count, names = generator.choice([1, 7, 20_000]), np.array([m.machine for m in members])
    assigner = SliceAssigner(members, form_check_groups(members), sample_count, [0] * len(members))
    table = assigner.list_assignments()
    for _ in range(8):
        ranks = np.full((2, sample_count), -1)
        for rank, row in enumerate(table.reshape(-1, 2, 2)):
            for side, (start, stop) in enumerate(row):
                assert (ranks[side, start:stop] == -1).all()
                ranks[side, start:stop] = rank
        assert (ranks >= 0).all()
        assert (names[ranks[0]] != names[ranks[1]]).all()
        reports = [(stop - start, 0, generator.randrange(10**6), 0) for start, stop, *_ in table]
        table = assigner.review_reports(np.array(reports))[1][:, :4]


@pytest.mark.parametrize("machine_count", [2, 3, 4, 5, 7, 12, 63, 64])
def test_equal_machines_recompute_about_as_many_positions_as_they_compute(machine_count):
    members = build_members(["c"] * machine_count)
    assigner = SliceAssigner(members, form_check_groups(members), 1 << 20, [0] * machine_count)
    assert np.diff(assigner.list_assignments()[:, 2:]).max() < 1.06 * (1 << 20) / machine_count


def test_a_slow_machine_gets_a_small_check():
    members = build_members(["c"] * 8)
    assigner = SliceAssigner(members, form_check_groups(members), 29_000, [1000] + [4000] * 7)
    assert np.diff(assigner.list_assignments()[0, 2:]) < 1300


@pytest.mark.parametrize(
    ("job_name", "machines", "options"),
    [
        ("mixed", ["c"], {"replica_count": 1}),
        ("mixed", ["c", "h"], {"thread_count": 3}),
        ("mixed", ["h", "h", "cc", "hc"], {}),
        ("mixed", ["ccc", "cc", "h"], {"collective": "flat-ring", "replica_count": "all"}),
        ("sampled", ["ccccc", "c", "cc"], {"factor_group_size": 2}),
        ("sampled", ["c"] * 5, {"thread_count": 4, "recompute_fraction": 0.5}),
        ("deep", ["c"] * 7, {"replica_count": 3, "factor_group_size": 0}),
        ("dense", ["cccc", "cccc", "ccc"], {"replica_count": 3}),
    ],
    ids=str,
)
@pytest.mark.parametrize("max_fetching_slice_size", [0, 32_768])
def test_recomputed_steps_equal_one_process(
    monkeypatch, job_name, machines, options, max_fetching_slice_size
):
    monkeypatch.setattr(sparse_routes, "MAX_FETCHING_SLICE_SIZE", max_fetching_slice_size)
    check_training(job_name, machines, **{"recompute_fraction": 1, **options})


@pytest.mark.parametrize(
    "options", [{"factor_group_size": 0}, {"factor_group_size": 3}, {"collective": "flat-ring"}]
)
def test_steps_run_while_chunks_lack_a_replica(monkeypatch, options):
    def place_without_rank_1(*arguments):
        holders = place_holders(*arguments)
        for row in holders:
            row[:] = sorted(np.where(row == 1, -1, row), key=lambda rank: rank < 0)
        return holders

    monkeypatch.setattr("tests.support.rings.place_holders", place_without_rank_1)
    check_training("mixed", ["c"] * 6, replica_count=3, recompute_fraction=1, **options)


@pytest.mark.parametrize("max_fetching_slice_size", [0, 32_768])
def test_holders_update_during_a_check_which_still_reads_the_old_weights(
    monkeypatch, max_fetching_slice_size
):
    monkeypatch.setattr(sparse_routes, "MAX_FETCHING_SLICE_SIZE", max_fetching_slice_size)
    with start_cluster(JOBS["deep"], ["c"] * 4, recompute_fraction=1) as cluster:
        trainer, executors = (
            cluster.workers[1].trainer.check_trainer,
            [w.ring for w in cluster.workers],
        )
        start_slice, first_collective = (
            trainer.start_slice,
            executors[0].context.dataflow.collective,
        )

        def start_after_all_updates(step, *arguments):
            wait_until(lambda: all(executor.is_update_complete(step) for executor in executors))
            assert not executors[1].is_waiting_for_peers
            start_slice(step, *arguments)

        trainer.start_slice = start_after_all_updates
        digests = cluster.run_all(lambda worker: [worker.run_step(i).digest for i in (1, 2, 3)])
        trainer.start_slice = start_slice
        assert digests == [train_locally("deep")[0][1:]] * 4
        assert executors[0].context.dataflow.collective == first_collective + 3
        cluster.run_all(lambda worker: worker.run_step(4))  # its check has begun to wait
