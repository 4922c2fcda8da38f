"""With random delays in every task and random aborts, speculative forward passes change no hash."""

import contextlib
import random
import threading
import time
from concurrent.futures import wait
from decimal import Decimal

import pytest

from exactring.datasets.source import open_source
from exactring.kernels.threads import ThreadPool
from exactring.step.collective.dataflow import Dataflow
from exactring.step.dense import waves
from exactring.step.in_flight import InFlightStep
from exactring.step.local_trainer import LocalTrainer
from exactring.step.rows import routes as sparse_routes
from tests.support.jobs import build_job
from tests.support.step.random_clusters import draw_cluster

STEP_COUNT = 6
DELAY_SHARE, MAX_DELAY_S = 0.1, 0.02


def draw_job(generator):
    return build_job(
        numerics_version=2,
        hidden_sizes=generator.choices([7, 64, 257, 530, 530], k=generator.randint(2, 4)),
        categorical_cardinalities=generator.choice([(), (3,), (50, 140_000, 7)]),
        global_batch_size=generator.choice([5, 100, 700, 1500]),
        residual=generator.random() < 0.5,
        dropout=Decimal(generator.choice(["0", "0.25"])),
        optimizer={"learning_rate": 0.05, "warmup_steps": 1},  # each step changes most weights
    )


def add_delays(monkeypatch, owner, name, generator):
    function = getattr(owner, name)

    def call_late(*arguments):
        if generator.random() < DELAY_SHARE:
            time.sleep(generator.uniform(0, MAX_DELAY_S))
        return function(*arguments)

    monkeypatch.setattr(owner, name, call_late)


@pytest.mark.parametrize(
    "seed", [*range(2), *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(2, 12))]
)
@pytest.mark.parametrize("fraction", [0, 0.6, 1])
def test_a_cluster_with_random_delays_equals_one_process(monkeypatch, seed, fraction):
    monkeypatch.setattr(waves, "MIN_FORWARD_WAVE_PRODUCT_COUNT", 1)
    monkeypatch.setattr(sparse_routes, "MAX_COPIED_VALUE_COUNT", seed % 2 << 24)
    add_delays(monkeypatch, Dataflow, "_run_task", random.Random(seed))
    add_delays(monkeypatch, InFlightStep, "_stop_timer", random.Random(seed))
    generator, threads = random.Random(seed), set(threading.enumerate())
    job = draw_job(generator)
    reference, expected = LocalTrainer(job, open_source(job, None), ThreadPool(1)), []
    for _ in range(STEP_COUNT):
        reference.run_step()
        expected.append(reference.compute_weights_digest())
    middle = generator.randrange(1, STEP_COUNT)
    with contextlib.closing(draw_cluster(generator, job, recompute_fraction=fraction)) as cluster:

        def run_steps(steps):
            """The workers do not wait for each other between the steps."""
            results = cluster.run_all(lambda worker: [worker.run_step(step) for step in steps])
            for step, *step_results in zip(steps, *results, strict=True):
                assert {result.digest for result in step_results} == {expected[step - 1]}

        cluster.run_all(lambda worker: worker.initialize_state(cluster.plan))
        cluster.start_generation(0)
        run_steps(range(1, middle + 1))
        abort_step(cluster, middle + 1, generator.uniform(0, 0.1))
        cluster.start_generation(middle)
        run_steps(range(middle + 1, STEP_COUNT + 1))
    new_threads = set(threading.enumerate()) - threads
    assert not [thread.name for thread in new_threads if thread.name.startswith("compute")]


def abort_step(cluster, step, delay_s):
    """Abort step after delay_s, and discard its update whether or not it has finished."""
    cursor = cluster.workers[0].schedule.find_cursor(step - 1)
    futures = cluster.submit_all(lambda worker: worker.pipeline.run_step(step, cursor, int))
    time.sleep(delay_s)
    for worker in cluster.workers:
        worker.ring.abort()
    assert not wait(futures, timeout=120).not_done
    cluster.run_all(lambda worker: worker.leave())
    for worker in cluster.workers:
        worker.held_state.rollback()
