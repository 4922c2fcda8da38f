"""A wrong value anywhere in a recomputed step fails it on all workers, which name its source."""

import numpy as np
import pytest

from exactring.numerics.model.statistics import BALANCE_INDEX, LOSS_INDEX
from exactring.step.dense import waves
from exactring.step.rows import routes as sparse_routes
from exactring.transport.errors import ChecksumError
from tests.support.jobs import build_job
from tests.support.rings import start_cluster

JOB = build_job(
    numerics_version=2,
    hidden_sizes=(300, 40),
    global_batch_size=600,
    optimizer={"learning_rate": 0.05, "warmup_steps": 1},  # each step changes most weights
)
FAULTY_STEP = 2


@pytest.fixture(autouse=True)
def overlap_forward_passes(monkeypatch):
    monkeypatch.setattr(waves, "MIN_FORWARD_WAVE_PRODUCT_COUNT", 1)


def find_suspects(machines, rank, plant_fault, message, **options):
    """Return the suspects on which all workers agree, after plant_fault(the worker of rank)."""
    with start_cluster(JOB, machines, recompute_fraction=1, **options) as cluster:
        plant_fault(cluster.workers[rank])
        cluster.run_all(lambda worker: worker.run_step(1))
        verdicts = set()
        for future in cluster.submit_all(lambda worker: worker.run_step(FAULTY_STEP)):
            with pytest.raises(ChecksumError, match=message) as error:
                future.result(timeout=120)
            verdicts.add(error.value.suspect_ranks)
    [suspects] = verdicts
    return suspects


def miscompute_one_error(trainer):
    sampler, run_forward = trainer._sampler, trainer._sampler.run_forward

    def run_faulty_forward(step, *arguments):
        run_forward(step, *arguments)
        if step == FAULTY_STEP:
            sampler.run_forward = run_forward
            sampler.get_rows().errors[0] += 1024
            sampler._statistics[0, BALANCE_INDEX] += 1024

    sampler.run_forward = run_faulty_forward


def miscompute_both_losses(worker):
    """The two errors are equal, so they cancel in the sum of all slices minus all checks."""
    for trainer in (worker.trainer, worker.trainer.check_trainer):

        def get_faulty_statistics(trainer=trainer, get_statistics=trainer.get_statistics):
            statistics = get_statistics()
            statistics[LOSS_INDEX] += trainer._step == FAULTY_STEP
            return statistics

        trainer.get_statistics = get_faulty_statistics


SLICE_FAULTS = {
    "own": lambda worker: miscompute_one_error(worker.trainer),
    "checked": lambda worker: miscompute_one_error(worker.trainer.check_trainer),
    "both": miscompute_both_losses,
}


@pytest.mark.parametrize("fault", SLICE_FAULTS)
@pytest.mark.parametrize(
    ("machines", "rank"), [(["c"] * 4, 0), (["c"] * 4, 3), (["cc", "c", "h", "c"], 1)], ids=str
)
def test_one_wrong_value_in_a_slice_names_its_worker(monkeypatch, machines, rank, fault):
    monkeypatch.setattr(sparse_routes, "MAX_FETCHING_SLICE_SIZE", 1000 * rank)
    assert find_suspects(machines, rank, SLICE_FAULTS[fault], "slice differ") == (rank,)


@pytest.mark.parametrize("fault", SLICE_FAULTS)
def test_two_machines_refuse_a_wrong_value_and_blame_neither(fault):
    assert find_suspects(["c", "c"], 1, SLICE_FAULTS[fault], "slice differ") == ()


@pytest.mark.parametrize("rank", [0, 3])
def test_a_root_that_combines_the_digests_wrongly_is_named(rank):
    def plant_fault(worker):
        tree = worker.ring._confirmation.tree if rank else worker.ring._tree
        build_result = tree._build_result

        def build_faulty_result(*arguments):
            result = build_result(*arguments)
            if worker.ring.is_update_complete(FAULTY_STEP):
                result.weights_hash = "0" * 64
            return result

        tree._build_result = build_faulty_result

    assert find_suspects(["c"] * 4, rank, plant_fault, "another hash") == (rank,)


@pytest.mark.parametrize("replica_count", [2, 3])
@pytest.mark.parametrize("is_confirmer", [False, True])
def test_a_third_holder_outvotes_a_wrong_chunk_digest(is_confirmer, replica_count):
    def plant_fault(worker):
        context, take_digests = worker.ring.context, worker.ring.context.take_digests

        def take_faulty_digests(is_confirming):
            chunks, digests = take_digests(is_confirming)
            digests[0, 0] ^= is_confirming == is_confirmer and context.dataflow.step == FAULTY_STEP
            return chunks, digests

        context.take_digests = take_faulty_digests

    suspects = find_suspects(["c"] * 4, 2, plant_fault, "another hash", replica_count=replica_count)
    assert suspects == ((2,) if replica_count == 3 else ())


def miscompute_one_tile(worker):
    trainer, describe_gradients = worker.trainer, worker.trainer.describe_gradients
    chunk = worker.ring.list_summed_chunks(worker.rank)[-1]

    def describe_faulty_gradients(layer_index):
        sums = np.zeros(worker.layout.dense_parameter_count, np.int64)
        sums[worker.layout.chunk_value_counts[:chunk].sum()] = worker.ring.is_update_complete(1)
        return describe_gradients(layer_index)._replace(earlier_sums=sums)

    trainer.describe_gradients = describe_faulty_gradients


def keep_other_positions(worker):
    sampler, run_forward = worker.trainer._sampler, worker.trainer._sampler.run_forward

    def run_faulty_forward(step, *arguments):  # the step's number selects the random bits
        run_forward(step + 100 * (step == FAULTY_STEP), *arguments)

    sampler.run_forward = run_faulty_forward


@pytest.mark.parametrize("fault", [SLICE_FAULTS["own"], miscompute_one_tile, keep_other_positions])
@pytest.mark.parametrize("rank", [0, 1, 4])  # the first and second of a pair, and the third
def test_a_wrong_value_on_any_machine_of_a_pair_names_it(rank, fault):
    assert find_suspects(["c"] * 5, rank, fault, "slice differ", check_mode="paired") == (rank,)


@pytest.mark.parametrize("fault", [miscompute_one_tile, keep_other_positions])
def test_a_wrong_tile_or_choice_without_pairs_names_its_worker(fault):
    assert find_suspects(["c"] * 3, 1, fault, "slice differ", factor_group_size=0) == (1,)
