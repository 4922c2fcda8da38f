import threading
from concurrent.futures import wait

import pytest

from exactring.step import summary
from exactring.step.summary import find_tree_neighbours
from exactring.transport.errors import ChecksumError
from exactring.transport.frames import Kind
from tests.support.jobs import build_job
from tests.support.rings import start_cluster
from tests.support.step.ring_faults import intercept_frames
from tests.support.waiting import wait_until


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
        executor, outcomes = cluster.workers[0].ring, {}
        review = executor.review_reports
        factors = [10, 10, 10, 10, 0]  # the last column is the delay
        executor.review_reports = lambda reports: (review(reports)[0], reports[:, [3]] * factors)
        for worker in cluster.workers:
            outcomes[worker] = cluster.executor.submit(worker.run_step, 1)
        for worker, outcome in outcomes.items():
            assert outcome.result(timeout=120).flags == (1 << 11) - 1
            assert worker.pipeline.positions.start == 10 << worker.rank


def test_the_summaries_do_not_wait_for_the_differences_but_leaving_does():
    held_frames = []

    def run_last_step(worker):
        outcome = worker.run_step(1)
        worker.ring.wait_for_peers(1)
        return outcome

    def hold_differences(send, header, payload):
        if header.key.kind == Kind.DENSE_DIFFERENCES and header.key.peer == 4:
            held_frames.append((send, header, payload))
        else:
            send(header, payload)

    with start_cluster(build_job(), ["c"] * 5) as cluster:
        reviewed = threading.Event()
        review = cluster.workers[0].ring.review_reports
        cluster.workers[0].ring.review_reports = lambda reports: reviewed.set() or review(reports)
        for worker in cluster.workers:
            intercept_frames(worker, hold_differences)
        futures = cluster.submit_all(run_last_step)
        assert reviewed.wait(120)
        assert not wait(futures, timeout=1.0).done

        def release_frames():
            while held_frames:
                send, *frame = held_frames.pop()
                send(*frame)
            return all(future.done() for future in futures)

        wait_until(release_frames)
        assert len({future.result().digest for future in futures}) == 1


def test_wrong_differences_fail_the_next_step_everywhere():
    with start_cluster(build_job(), ["c"] * 5) as cluster:
        worker = cluster.workers[3]
        worker.ring._tree.take_result = lambda take=worker.ring._tree.take_result: (
            worker.ring.context.records.applied_difference_checksums.append(1) or take()
        )
        cluster.run_all(lambda worker: worker.run_step(1))
        for future in cluster.submit_all(lambda worker: worker.run_step(2)):
            with pytest.raises(ChecksumError, match="applied differences"):
                future.result(timeout=120)
