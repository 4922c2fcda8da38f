"""Values that only one worker computes in a checked step. A wrong one must fail the step."""

import numpy as np
import pytest

from exactring.step.rows import requests as row_requests
from exactring.transport.errors import ChecksumError
from tests.support.jobs import build_job
from tests.support.rings import start_cluster

JOB = build_job(
    numerics_version=3,
    hidden_sizes=(300, 40),
    categorical_cardinalities=(50, 60_000),
    global_batch_size=3000,
    optimizer={"forward_sampling": True, "algorithm": "muon", "warmup_steps": 1},
)
MACHINES = ["c"] * 5


def run_failing_call(cluster, call, message):
    """Return the suspects on which all workers agree."""
    verdicts = set()
    for future in cluster.submit_all(call):
        with pytest.raises(ChecksumError, match=message) as error:
            future.result(timeout=120)
        verdicts.add(error.value.suspect_ranks)
    [suspects] = verdicts
    return suspects


def run_two_steps(worker):
    worker.run_step(1)
    worker.run_step(2)


@pytest.mark.parametrize("rank", [0, 1, 4])
@pytest.mark.parametrize("is_summed", [False, True], ids=["dropped", "doubled"])
def test_a_wrong_share_of_a_pairs_embedding_sums_fails_the_step(rank, is_summed):
    with start_cluster(JOB, MACHINES, recompute_fraction=1, check_mode="paired") as cluster:
        mask = cluster.workers[rank].ring._sparse._summed_chunks
        mask[np.flatnonzero(mask != is_summed)[0]] = is_summed
        run_failing_call(cluster, run_two_steps, "embedding gradients")


@pytest.mark.parametrize("check_mode", ["paired", "overlapped"])
@pytest.mark.parametrize("is_first_fetch", [False, True])
def test_a_row_that_its_owner_rounds_wrongly_is_used_by_no_step(
    monkeypatch, check_mode, is_first_fetch
):
    """A slice and its check get the same fetched row, so they cannot find the error."""
    read_compute_rows = row_requests.read_compute_rows

    def read_faulty_rows(layout, state, rows):
        values = read_compute_rows(layout, state, rows)
        if np.shares_memory(state.placements, faulty_state.placements):
            values[0] ^= 64
        return values

    with start_cluster(JOB, MACHINES, recompute_fraction=1, check_mode=check_mode) as cluster:
        assert cluster.workers[0].ring.context.fetches_rows
        owner = cluster.workers[
            cluster.plan.holders[cluster.workers[0].layout.dense_chunk_count, 0]
        ]
        faulty_state = owner.ring.context.held_state.describe_arrays(1)
        monkeypatch.setattr(row_requests, "read_compute_rows", read_faulty_rows)
        call = (lambda worker: worker.fetch_rows(1)) if is_first_fetch else run_two_steps
        run_failing_call(cluster, call, "embedding rows")


def drop_one_chosen_record(worker):
    selector = worker.trainer.selector
    compute_weights = selector._compute_weights

    def compute_faulty_weights(pilot, *arguments):
        weights = compute_weights(pilot, *arguments)
        weights[np.flatnonzero(weights)[0]] *= pilot.step != 3 or not faults.pop()
        return weights

    faults = [False] * 9 + [True]  # only the first computation of step 3
    selector._compute_weights = compute_faulty_weights


def change_one_pilot_sum(worker):
    pilot, chunks = worker.trainer._pilot, worker.layout.pilot_chunks
    compute_sums = pilot.compute_sums

    def compute_faulty_sums(step, *arguments, **options):
        terms = compute_sums(step, *arguments, **options)
        starts = np.cumsum([0, *worker.layout.chunk_value_counts[chunks][:-1]])
        pilot.sums[starts] += step == 3 and faults.pop()
        return terms

    faults = [False] * 9 + [True]
    pilot.compute_sums = compute_faulty_sums


@pytest.mark.parametrize("plant_fault", [drop_one_chosen_record, change_one_pilot_sum])
@pytest.mark.parametrize("rank", [0, 1, 4])
def test_a_wrong_pilot_on_any_machine_of_a_pair_names_it(rank, plant_fault):
    with start_cluster(JOB, MACHINES, recompute_fraction=1, check_mode="paired") as cluster:
        plant_fault(cluster.workers[rank])
        cluster.run_all(run_two_steps)
        suspects = run_failing_call(cluster, lambda worker: worker.run_step(3), "slice differ")
        assert suspects == (rank,)
