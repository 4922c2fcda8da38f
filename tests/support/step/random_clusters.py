"""Helpers that step/test_random_clusters.py shares with other tests."""

from exactring.numerics.slice_trainer import SliceTrainer
from tests.support.rings import RingCluster, build_members


def draw_cluster(generator, job, **plan_options):
    machines = [
        "".join(generator.choices("cch", k=generator.randint(1, 3)))
        for _ in range(generator.randint(2, 4))
    ]
    machines[0] += "c"
    members = [
        member._replace(thread_count=generator.choice([1, 2, 5, 9]))
        for member in build_members(machines)
    ]
    replica_count = generator.choice([2, min(3, len(machines)), "all"])
    cluster = RingCluster(
        job,
        members,
        replica_count=replica_count,
        collective=generator.choice(["ring", "ring", "direct", "flat-ring"]),
        factor_group_size=generator.choice([None, 0, 1, 2, 4]),
        **plan_options,
    )
    for worker in cluster.workers:
        options = generator.choice([None, 97, 300]), generator.choice([None, True, False])
        worker.trainer = SliceTrainer(job, worker.layout, worker.weights, worker.pool, *options)
    return cluster
