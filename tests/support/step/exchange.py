"""Helpers that step/test_exchange.py shares with other tests."""

import functools

import numpy as np

from exactring.datasets.source import open_source
from exactring.kernels.threads import ThreadPool
from exactring.step.local_trainer import LocalTrainer
from tests.support.jobs import build_job
from tests.support.rings import start_cluster

STEP_COUNT = 3
JOBS = {
    "mixed": build_job(hidden_sizes=(300, 530), categorical_cardinalities=(50, 140_000, 7)),
    "sampled": build_job(hidden_sizes=(530, 1, 300), numerics_version=2, global_batch_size=3000),
    "deep": build_job(
        hidden_sizes=(300, 800, 530),
        categorical_cardinalities=(50, 20_000),
        numerics_version=2,
        global_batch_size=3000,
    ),
    "piloted": build_job(hidden_sizes=(300, 530), numerics_version=3, global_batch_size=3000),
    "dense": build_job(categorical_cardinalities=(), global_batch_size=3),
}


@functools.cache
def train_locally(job_name):
    job = JOBS[job_name]
    trainer = LocalTrainer(job, open_source(job, None), ThreadPool(1))
    digests = [trainer.compute_weights_digest()]
    for _ in range(STEP_COUNT):
        trainer.run_step()
        digests.append(trainer.compute_weights_digest())
    return digests, trainer.weights.get_chunks(np.arange(trainer.layout.chunk_count))


def check_training(job_name, machines, **options):
    expected_digests, expected_weights = train_locally(job_name)
    with start_cluster(JOBS[job_name], machines, **options) as cluster:
        for step in range(1, STEP_COUNT + 1):
            outcomes = cluster.run_all(lambda worker, step=step: worker.run_step(step))
            for outcome in outcomes:
                assert outcome.digest == expected_digests[step]
                assert outcome.flags == (1 << len(outcomes)) - 1
                assert np.array_equal(outcome.statistics, outcomes[0].statistics)
        digests = cluster.run_all(lambda worker: worker.ring.synchronize_weights(STEP_COUNT))
        assert set(digests) == {expected_digests[-1]}
        for worker, member in zip(cluster.workers, cluster.plan.members, strict=True):
            assert worker.ring.is_update_complete(STEP_COUNT)
            weights = worker.weights.get_chunks(np.arange(worker.ring.context.copied_chunk_count))
            assert np.array_equal(weights, expected_weights[: len(weights)]) == member.computes
