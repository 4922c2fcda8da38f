"""A lone computing worker sends its replicas factors when those are smaller than the totals."""

import pytest

from exactring.datasets.source import open_source
from exactring.kernels.threads import ThreadPool
from exactring.step.factors import flow as factor_flow
from exactring.step.factors.tiling import choose_factor_replicated_chunks
from exactring.step.local_trainer import LocalTrainer
from exactring.transport.errors import ChecksumError
from tests.support.jobs import build_job
from tests.support.rings import start_cluster


def run_steps(cluster, step_count):
    for step in range(1, step_count + 1):
        digests = cluster.run_all(lambda worker, step=step: worker.run_step(step).digest)
    return set(digests)


@pytest.mark.parametrize("numerics_version", [1, 2])
@pytest.mark.parametrize(
    ("machines", "replica_count"), [(["c", "h"], 2), (["h", "hh", "ch", "h"], 2), ("hch", "all")]
)
def test_holders_that_compute_their_totals_equal_one_process(
    machines, replica_count, numerics_version
):
    job = build_job(numerics_version=numerics_version, hidden_sizes=(700, 1025, 1, 300))
    reference = LocalTrainer(job, open_source(job, None), ThreadPool(1))
    for _ in range(3):
        reference.run_step()
    byte_counts = []
    for group_size in (None, 0):
        options = {"replica_count": replica_count, "factor_group_size": group_size}
        with start_cluster(job, machines, 2, **options) as cluster:
            first_count = sum(worker.ring.sent_byte_count for worker in cluster.workers)
            assert run_steps(cluster, 3) == {reference.compute_weights_digest()}
            count = sum(worker.ring.sent_byte_count for worker in cluster.workers)
            byte_counts.append(count - first_count)
            digests = cluster.run_all(lambda worker: worker.ring.synchronize_weights(3))
            assert set(digests) == {reference.compute_weights_digest()}
    assert byte_counts[0] < byte_counts[1]


@pytest.mark.parametrize(("batch_size", "replicates_factors"), [(100, True), (16_384, False)])
def test_large_batches_send_totals(batch_size, replicates_factors):
    job = build_job(hidden_sizes=(1024, 1024), global_batch_size=batch_size)
    with start_cluster(job, ["c", "h"]) as cluster:
        layout = cluster.workers[0].layout
        assert (
            choose_factor_replicated_chunks(cluster.plan, layout, job).any() == replicates_factors
        )


def test_a_replica_that_computes_a_wrong_total_fails_the_step(monkeypatch):
    unpack_strips = factor_flow.unpack_strips

    def unpack_and_flip_bit(thread_state_address, operands, *arguments):
        result = unpack_strips(thread_state_address, operands, *arguments)
        operands.deltas[:, 0, 0] ^= 1
        return result

    monkeypatch.setattr(factor_flow, "unpack_strips", unpack_and_flip_bit)
    with (
        start_cluster(build_job(hidden_sizes=(1024, 1024)), ["c", "h"]) as cluster,
        pytest.raises(ChecksumError, match="replicas' totals"),
    ):
        run_steps(cluster, 1)
