"""A wrong value in one worker must fail a checked step, or change no hash."""

import functools
from concurrent.futures import as_completed
from contextlib import suppress

import numpy as np
import pytest

from exactring.errors import CorruptionError
from exactring.numerics.optimizers.coefficients import Coefficients
from exactring.step.dense import flow as dense_flow
from exactring.step.rows import routes as sparse_routes
from exactring.transport.errors import ChecksumError
from tests.support.jobs import build_job
from tests.support.rings import start_cluster

JOB = build_job(
    numerics_version=3,
    hidden_sizes=(40,),
    categorical_cardinalities=(50, 60_000),
    global_batch_size=300,
    optimizer={"forward_sampling": True, "algorithm": "muon", "warmup_steps": 1},
)
STEP_COUNT = 3
MAX_COPIED_VALUE_COUNTS = {"copied": 1 << 24, "fetched": 0}


@pytest.fixture(params=MAX_COPIED_VALUE_COUNTS)
def fetch_small_tables(monkeypatch, request):
    """Replaces that of conftest.py, so that each test runs with both deliveries of the rows."""
    count = MAX_COPIED_VALUE_COUNTS[request.param]
    monkeypatch.setattr(sparse_routes, "MAX_COPIED_VALUE_COUNT", count)


def list_accepted_hashes(plant_fault, machines="ccc", check_mode="overlapped"):
    """Return the weights hashes of the first steps that all workers accept.

    No save checks them, because a change of the membership may come before the next save.
    """
    options, hashes = {"recompute_fraction": 1, "check_mode": check_mode}, []
    with start_cluster(JOB, list(machines), **options) as cluster, suppress(ChecksumError):
        plant_fault(cluster)
        for step in range(1, STEP_COUNT + 1):
            futures = cluster.submit_all(lambda worker, step=step: worker.run_step(step))
            for future in as_completed(futures, timeout=120):
                if isinstance(future.exception(), CorruptionError):
                    return hashes
            [digest] = {future.result().digest for future in futures}
            hashes.append(digest.weights_hash)
    return hashes


@functools.cache
def list_expected_hashes():
    return list_accepted_hashes(lambda _: None)


def flip_first_row_of_table(cluster):
    cluster.workers[0].layout.embedding_row_starts[1] ^= 1


def flip_first_column_of_embedding_deltas(cluster):
    """Two tables exchange their gradients, which keeps the total of all sums."""
    trainer = cluster.workers[0].trainer
    reserve_deltas = trainer._reserve_embedding_deltas

    def reserve_faulty_deltas(sample_count):
        first_sample = reserve_deltas(sample_count)
        trainer._embeddings._columns[:] = np.sort(trainer._embeddings._columns)[::-1]
        return first_sample

    trainer._reserve_embedding_deltas = reserve_faulty_deltas


def exchange_two_units_of_the_operands(cluster):
    """That keeps the total of all sums, like a flip in a factor whose other factor adds up to 0."""
    trainer = cluster.workers[0].trainer
    run_layers = trainer.run_layers

    def run_faulty_layers(layer_index):
        run_layers(layer_index)
        inputs = trainer.operands.inputs
        inputs[0, :, [0, 1]] = inputs[0, :, [1, 0]]

    trainer.run_layers = run_faulty_layers


def flip_row_in_copied_table(cluster):
    worker = cluster.workers[0]
    worker.weights.storage[worker.weights.embedding_offsets[0]] ^= 64


def flip_master_weight_of_owner(cluster):
    chunk = cluster.workers[0].layout.dense_chunk_count
    cluster.workers[cluster.plan.holders[chunk, 0]].held_state._get_state(chunk)[0, 0] ^= 1 << 27


def flip_embedding_difference_of_owner(cluster):
    chunk = cluster.workers[0].layout.dense_chunk_count
    state = cluster.workers[cluster.plan.holders[chunk, 0]].held_state
    apply_sparse = state.apply_sparse

    def apply_faulty_update(*arguments):
        if (differences := apply_sparse(*arguments)) and len(differences.values):
            differences.values[0] ^= 16
        return differences

    state.apply_sparse = apply_faulty_update


def flip_rounded_weight_of_reporter(cluster):
    """The next generation repairs the compute weights of all workers to the wrong value."""
    state = cluster.workers[cluster.plan.holders[0, 0]].held_state
    get_compute_bytes = state.get_compute_bytes

    def get_faulty_bytes(chunk_indices):
        compute_bytes = get_compute_bytes(chunk_indices)
        compute_bytes[: int(0 in chunk_indices)] ^= 16
        return compute_bytes

    state.get_compute_bytes = get_faulty_bytes
    cluster.start_generation(0)


@pytest.mark.parametrize("check_mode", ["overlapped", "paired"])
def test_steps_without_a_fault_have_one_hash(check_mode):
    actual = list_accepted_hashes(lambda _: None, check_mode=check_mode)
    assert actual == list_expected_hashes() and len(actual) == STEP_COUNT


@pytest.mark.parametrize("check_mode", ["overlapped", "paired"])
@pytest.mark.parametrize(
    "plant_fault",
    [
        flip_first_row_of_table,
        flip_first_column_of_embedding_deltas,
        exchange_two_units_of_the_operands,
        flip_row_in_copied_table,
        flip_master_weight_of_owner,
        flip_embedding_difference_of_owner,
        flip_rounded_weight_of_reporter,
    ],
)
def test_a_wrong_value_in_one_worker_gives_no_wrong_hash(plant_fault, check_mode):
    actual = list_accepted_hashes(plant_fault, check_mode=check_mode)
    assert actual == list_expected_hashes()[: len(actual)]


def test_a_wrong_dense_difference_of_the_only_computing_holder_gives_no_wrong_hash(monkeypatch):
    process_chunks, tables = dense_flow.process_chunks, []

    def process_with_faulty_rounding(address, batch, table, gradients, state, trees):
        if state.placements is tables[0]:
            coefficients = state.coefficient_table.copy()
            coefficients[0, Coefficients._fields.index("compute_shift")] ^= 1
            state = state._replace(coefficient_table=coefficients)
        return process_chunks(address, batch, table, gradients, state, trees)

    def plant_fault(cluster):
        assert cluster.plan.holders[0].tolist() == [0, 1]
        tables.append(cluster.workers[0].held_state._placements)
        monkeypatch.setattr(dense_flow, "process_chunks", process_with_faulty_rounding)

    expected, actual = list_expected_hashes(), list_accepted_hashes(plant_fault, machines="chc")
    assert actual == expected[: len(actual)]
