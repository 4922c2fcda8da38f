"""Embedding rows reach their holders, and current rows reach the workers, by every delivery."""

import contextlib
import random
from decimal import Decimal

import numpy as np
import pytest

from exactring.datasets.source import open_source
from exactring.job.layout import Layout
from exactring.job.spec import OptimizerSpec
from exactring.kernels.threads import ThreadPool
from exactring.step.local_trainer import LocalTrainer
from exactring.step.rows import routes as sparse_routes
from exactring.step.rows.requests import renumber_categories
from exactring.step.rows.routes import RowDelivery, compute_sparse_routes
from exactring.transport.errors import ChecksumError
from exactring.transport.frames import Kind
from tests.support.jobs import build_job
from tests.support.rings import RingCluster, build_members, build_plan, start_cluster
from tests.support.step.ring_faults import intercept_frames

# A high rate changes the compute weights in every step, so a stale row changes the hash.
JOB = build_job(
    hidden_sizes=(40,),
    categorical_cardinalities=(50, 60_000, 7),
    embedding_sizes={"category_2": 5},
    optimizer=OptimizerSpec(learning_rate=Decimal("0.02")),
)


@pytest.fixture(scope="module")
def expected_digests():
    trainer, digests = LocalTrainer(JOB, open_source(JOB, None), ThreadPool(1)), []
    for _ in range(4):
        trainer.run_step()
        digests.append(trainer.compute_weights_digest())
    return digests


def run_step(cluster, step):
    [digest] = set(cluster.run_all(lambda worker: worker.run_step(step).digest))
    return digest


@pytest.mark.parametrize(
    "machines", [["c"] * 11, ["cc"] * 4, ["h", "h", "h", "ccc", "hc"]], ids=str
)
@pytest.mark.parametrize("delivery", RowDelivery)
def test_every_delivery_equals_one_process(monkeypatch, expected_digests, machines, delivery):
    if delivery is RowDelivery.DIFFERENCES:
        monkeypatch.setattr(sparse_routes, "MAX_FETCHING_SLICE_SIZE", 0)
    replica_count = "all" if delivery is RowDelivery.TOTALS else 2
    with start_cluster(JOB, machines, replica_count=replica_count) as cluster:
        assert cluster.workers[0].ring.context.row_delivery is delivery
        assert [run_step(cluster, step) for step in range(1, 5)] == expected_digests
        cluster.run_all(lambda worker: worker.ring.synchronize_weights(4))


def test_the_delivery_may_change_between_generations(monkeypatch, expected_digests):
    with start_cluster(JOB, ["c", "cc", "c"]) as cluster:
        for step, slice_size in enumerate([0, 10**6, 0, 10**6]):
            monkeypatch.setattr(sparse_routes, "MAX_FETCHING_SLICE_SIZE", slice_size)
            cluster.start_generation(step)
            assert run_step(cluster, step + 1) == expected_digests[step]


def test_chunks_may_lack_replicas(expected_digests):
    with contextlib.closing(RingCluster(JOB, build_members(["c"] * 5), replica_count=4)) as cluster:
        first_chunk = cluster.workers[0].layout.dense_chunk_count
        cluster.plan.holders[first_chunk::2, -1] = cluster.plan.holders[first_chunk::4, -2] = -1
        cluster.run_all(lambda worker: worker.initialize_state(cluster.plan))
        cluster.start_generation(0)
        assert [run_step(cluster, step) for step in range(1, 5)] == expected_digests


@pytest.mark.parametrize(("worker_count", "failing_step"), [(5, None), (4, 2), (5, 2)])
def test_a_changed_fetched_row_fails_the_checksum_everywhere(
    expected_digests, worker_count, failing_step
):
    """The rows for step 2 arrive in step 1. No step that has read a wrong one may return."""

    def flip_bit(send, header, payload):
        send(header, payload ^ (header.key.kind == Kind.SPARSE_RETURN))

    def run_collective(worker):
        if failing_step is None:
            worker.fetch_rows(1)
        else:
            worker.run_step(failing_step)

    with start_cluster(JOB, ["c"] * worker_count) as cluster:
        send = cluster.workers[2].ring._links.send
        intercept_frames(cluster.workers[2], flip_bit)
        if failing_step == 2:
            assert run_step(cluster, 1) == expected_digests[0]
            cluster.workers[2].ring._links.send = send
        for future in cluster.submit_all(run_collective):
            with pytest.raises(ChecksumError, match="embedding rows"):
                future.result(timeout=120)


@pytest.mark.parametrize("category", [-1, 50])
def test_a_category_outside_its_table_is_refused(category):
    batch = open_source(JOB, None).read_batch(np.arange(9))
    batch.categories[4, 0] = category
    with pytest.raises(ValueError, match="outside the cardinalities"):
        renumber_categories(Layout(JOB), batch.categories)


@pytest.mark.parametrize("seed", range(12))
def test_every_chunk_reaches_its_owner_over_links_that_both_ends_know(seed):
    generator = random.Random(seed)
    sizes = [generator.randint(1, 8)] * 2 if seed % 2 else [1, 4]
    machines = ["c" * generator.randint(*sizes) for _ in range(generator.randint(2, 20))]
    plan = build_plan(build_members(machines), generator.choice([1, 5, 200]))
    routes = [
        compute_sparse_routes(plan, rank, 0, RowDelivery.FETCHED_ROWS)
        for rank in range(len(plan.members))
    ]
    links = [
        {
            (rank, peer)
            for rank, item in enumerate(routes)
            for level in item.levels
            for peer in level[field]
        }
        for field in (1, 2)
    ]
    assert links[0] == {(target, source) for source, target in links[1]}
    for chunk in generator.choices(range(len(plan.holders)), k=5):
        for rank in range(len(routes)):
            for _ in range(6):  # 3**6 exceeds the worker count, also with a short last part
                hops = (level.targets.items() for level in routes[rank].levels)
                rank = next((peer for hop in hops for peer, mask in hop if mask[chunk]), rank)
            assert rank == plan.holders[chunk, 0]
