"""Seeded sequences of overlapping faults on every kind of host."""

import contextlib
import random
import time

import pytest

from tests.faults import faults
from tests.faults.scenario import FAILURE_TIMEOUT_S

ROUND_COUNT = 10


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(seed, marks=pytest.mark.slow if seed < 2 else pytest.mark.scale)
        for seed in range(16)
    ],
)
def test_random_faults(start_cluster, seed):
    generator = random.Random(seed)
    cluster = start_cluster(
        machine_count=5, coordinator_count=3, min_workers=3, is_isolated=True, mounts_disks=True
    )
    for _ in range(ROUND_COUNT):
        hosts = generator.sample(cluster.hosts, 6)
        with contextlib.ExitStack() as stack:
            for targets in (hosts[: generator.randint(1, 3)], hosts[3 : generator.randint(4, 6)]):
                stack.enter_context(generator.choice(faults.TRANSIENT_FAULTS)(cluster, *targets))
                time.sleep(generator.uniform(0, 2 * FAILURE_TIMEOUT_S))
        if generator.random() < 0.5:
            cluster.wait_for_progress()
    cluster.finish()
