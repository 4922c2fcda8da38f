"""A machine's workers have one copy of the dense weights, during one generation only."""

import time

import numpy as np
import pytest

from exactring.step.dense_flow import DenseFlow
from exactring.transport.frames import Kind
from tests.support.jobs import build_job
from tests.support.rings import start_cluster

JOB = build_job(hidden_sizes=(300, 530))
FIRST_CHUNK = np.array([0])


def read_dense_weights(worker):
    return worker.weights.get_chunks(np.arange(worker.layout.dense_chunk_count))


def list_changed_ranks(cluster, change_weights):
    before = [read_dense_weights(worker) for worker in cluster.workers]
    change_weights()
    return [
        worker.rank
        for worker in cluster.workers
        if not np.array_equal(read_dense_weights(worker), before[worker.rank])
    ]


def flip_bits(worker):
    worker.weights.set_chunks(FIRST_CHUNK, worker.weights.get_chunks(FIRST_CHUNK) ^ 1)


@pytest.mark.parametrize(("collective", "expected"), [("ring", [0, 2, 3]), ("flat-ring", [2])])
def test_only_the_computing_workers_of_one_machine_share(collective, expected):
    with start_cluster(JOB, ["chcc", "cc"], collective=collective) as cluster:
        assert list_changed_ranks(cluster, lambda: flip_bits(cluster.workers[2])) == expected


@pytest.mark.parametrize("written_copy", ["forward_panels", "backward_panels"])
def test_a_worker_of_an_old_generation_cannot_change_the_new_weights(written_copy):
    with start_cluster(JOB, ["cc", "c"]) as clean:
        expected = clean.run_all(lambda worker: worker.run_step(1))[0].digest
    with start_cluster(JOB, ["c", "ccc"]) as cluster:
        paused, plan = cluster.workers.pop(), cluster.plan
        # It stopped while it was adding differences, between the two copies of a matrix.
        getattr(paused.weights, written_copy)[1][0, :4] ^= 0x10101010
        holders = np.where(plan.holders == paused.rank, 1, plan.holders)
        cluster.plan = plan._replace(members=plan.members[:-1], holders=holders)
        cluster.run_all(lambda worker: worker.initialize_state(cluster.plan))
        cluster.start_generation(0)
        assert list_changed_ranks(cluster, lambda: flip_bits(paused)) == []
        paused.close()
        assert cluster.run_all(lambda worker: worker.run_step(1))[0].digest == expected


@pytest.mark.parametrize("slow_rank", [0, 2])
def test_the_next_forward_pass_waits_for_a_slow_worker_of_its_machine(monkeypatch, slow_rank):
    run_batch, seen_weights = DenseFlow._run_batch, {}

    def run_batch_slowly(flow, task, inputs):
        if flow._context.rank == slow_rank and task.key.kind != Kind.DENSE_PARTIAL:
            time.sleep(0.2)
        run_batch(flow, task, inputs)

    def run_step(worker):
        def start_next():
            seen_weights[worker.rank] = read_dense_weights(worker)

        worker.run_step(1, start_next)
        return np.array_equal(seen_weights[worker.rank], read_dense_weights(worker))

    monkeypatch.setattr(DenseFlow, "_run_batch", run_batch_slowly)
    with start_cluster(JOB, ["ccc", "cc"]) as cluster:
        assert all(cluster.run_all(run_step))
