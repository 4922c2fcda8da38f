"""Random models on random clusters, with random slices, equal one process."""

import contextlib
import random

import pytest

from exactring.datasets.source import open_source
from exactring.kernels.threads import ThreadPool
from exactring.step.local_trainer import LocalTrainer
from exactring.step.rows import routes as sparse_routes
from tests.support.jobs import build_job
from tests.support.step.random_clusters import draw_cluster


def draw_job(generator, numerics_version):
    widths = [1, 7, 64, 255, 257, 530, 1025]
    return build_job(
        numerics_version=numerics_version,
        hidden_sizes=generator.choices(widths, k=generator.randint(1, 4)),
        categorical_cardinalities=generator.choice([(), (3,), (50, 140_000, 7), (4000,) * 9]),
        embedding_size=generator.choice([1, 3, 16, 19]),
        global_batch_size=generator.choice([1, 5, 100, 700, 2500]),
        residual=generator.random() < 0.5,
        optimizer={"algorithm": "muon"} if numerics_version == 3 else None,
    )


@pytest.mark.parametrize(
    "seed", [*range(3), *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(3, 42))]
)
@pytest.mark.parametrize("fraction", [0, 1])
def test_a_random_cluster_equals_one_process(monkeypatch, seed, fraction):
    monkeypatch.setattr(sparse_routes, "MAX_COPIED_VALUE_COUNT", seed % 2 << 24)
    generator = random.Random(seed)
    job = draw_job(generator, numerics_version=1 if seed < 30 else 3)
    reference, size = (
        LocalTrainer(job, open_source(job, None), ThreadPool(1)),
        job.global_batch_size,
    )
    with contextlib.closing(draw_cluster(generator, job, recompute_fraction=fraction)) as cluster:
        cluster.run_all(lambda worker: worker.initialize_state(cluster.plan))
        ranks = [rank for rank, member in enumerate(cluster.plan.members) if member.computes]
        for step in range(1, 5):
            cuts = [generator.choice([0, size, generator.randint(0, size)]) for _ in ranks[1:]]
            for worker in cluster.workers:
                worker.slice_edges[step] = [0, *sorted(cuts), size]
        cluster.start_generation(0)
        for step in range(1, 5):
            digests = cluster.run_all(lambda worker, step=step: worker.run_step(step).digest)
            reference.run_step()
            assert set(digests) == {reference.compute_weights_digest()}
        assert set(cluster.run_all(lambda w: w.ring.synchronize_weights(4))) == set(digests)
