import numpy as np
import pytest

from exactring.step import summary
from exactring.step.summary import find_tree_neighbours
from tests.support.jobs import build_job
from tests.support.rings import start_cluster


@pytest.mark.parametrize("member_count", [1, 2, 32, 33, 97, 512, 1000, 1025])
def test_the_subtrees_of_a_rank_are_the_ranks_that_follow_it(member_count):
    neighbours = [find_tree_neighbours(member_count, rank) for rank in range(member_count)]

    def check_subtree(ranks, depth):
        subtrees = neighbours[ranks.start][1]
        assert sorted(rank for subtree in subtrees for rank in subtree) == list(ranks[1:])
        assert depth <= 2 + (member_count > summary.MAX_GROUP_SIZE**2)
        for subtree in subtrees:
            assert neighbours[subtree.start][0] == ranks.start
            check_subtree(subtree, depth + 1)

    assert neighbours[0][0] is None
    check_subtree(range(member_count), 0)


def test_each_worker_gets_the_shared_table_and_its_own_row(monkeypatch):
    monkeypatch.setattr(summary, "MAX_GROUP_SIZE", 3)
    with start_cluster(build_job(), ["cccc", "h", "cccc", "cc"]) as cluster:
        cluster.workers[0].ring.review_reports = lambda reports: (
            reports.sum(axis=0, keepdims=True),
            reports * 10,
        )
        for rank, outcome in enumerate(cluster.run_all(lambda worker: worker.run_step(1))):
            assert np.array_equal(outcome.worker_reports, [[55, 11]])
            assert np.array_equal(outcome.assignment, [10 * rank, 10])
