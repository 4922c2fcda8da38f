"""Wrong arithmetic on one worker fails the step on all, though no frame or memory is damaged."""

import threading

import numpy as np
import pytest

from exactring.errors import CorruptionError
from exactring.numerics.model.statistics import BALANCE_INDEX
from exactring.step.row_checks import assign_checkers
from exactring.step.rows import routes
from exactring.transport.errors import ChecksumError
from exactring.transport.frames import Kind
from tests.support.jobs import build_job
from tests.support.rings import build_members, start_cluster
from tests.support.step.ring_faults import intercept_frames

JOB = build_job(numerics_version=2, hidden_sizes=(300, 40), global_batch_size=600)
MACHINES = ["cc", "c", "c", "h"]


def list_step_errors(cluster, step, message):
    errors = []
    for future in cluster.submit_all(lambda worker: worker.run_step(step)):
        with pytest.raises(ChecksumError, match=message) as error:
            future.result(timeout=120)
        errors.append(error.value)
    return errors


@pytest.mark.parametrize(
    ("machines", "rank"), [(["c", "h"], 0), *((MACHINES, rank) for rank in range(4))]
)
def test_core_that_miscomputes_its_rows_fails_its_first_step(machines, rank):
    with start_cluster(JOB, machines) as cluster:
        sampler = cluster.workers[rank].trainer._sampler
        run_forward = sampler.run_forward

        def run_faulty_forward(step, *arguments):
            run_forward(step, *arguments)
            if step == 2:
                sampler.get_rows().errors[:] += 1
                sampler._statistics[0, BALANCE_INDEX] += sampler.row_count

        sampler.run_forward = run_faulty_forward
        cluster.run_all(lambda worker: worker.run_step(1))
        list_step_errors(cluster, 2, r"in step 2, \d+ recomputed rows differ")


@pytest.mark.parametrize("thread_count", [1, 3])
def test_rows_that_arrive_after_the_new_weights_are_checked_with_the_old_ones(thread_count):
    with start_cluster(JOB, ["c", "c", "c"], thread_count) as cluster:
        delayed_steps = []

        def delay_rows(send, header, payload):
            if header.key.kind == Kind.CHECKED_ROWS:
                delayed_steps.append(header.step)
                threading.Timer(0.2, send, (header, payload)).start()
            else:
                send(header, payload)

        intercept_frames(cluster.workers[1], delay_rows)
        for step in (1, 2, 3):
            cluster.run_all(lambda worker, step=step: worker.run_step(step))
        assert delayed_steps == [1, 2, 3]


@pytest.mark.parametrize("machines", [["c"] * 2, ["c"] * 7, ["ccc", "cc", "h", "c"], ["cc"] * 3])
def test_each_computing_worker_checks_one_worker_of_another_machine(machines):
    members = build_members(machines)
    checkers = assign_checkers(members)
    assert sorted(checkers.values()) == [r for r, member in enumerate(members) if member.computes]
    assert all(members[r].machine != members[checker].machine for r, checker in checkers.items())


@pytest.mark.parametrize("side", ["deltas", "inputs"])
def test_gradients_that_differ_from_their_factors_fail_the_step(side):
    with start_cluster(JOB, MACHINES, factor_group_size=0) as cluster:
        trainer = cluster.workers[2].trainer
        start_slice = trainer.start_slice

        def start_and_flip_bit(*arguments):
            start_slice(*arguments)
            getattr(trainer.operands, side)[0, 0, 3] ^= 4

        trainer.start_slice = start_and_flip_bit
        list_step_errors(cluster, 1, "dense gradients against their factors")


@pytest.mark.parametrize("replica_count", [2, 3])
@pytest.mark.parametrize("is_flip", [True, False])
def test_holder_with_another_state_fails_the_next_step(replica_count, is_flip):
    """A flip contradicts the holder's own checksum. Only a majority exposes a wrong update."""
    with start_cluster(JOB, MACHINES, replica_count=replica_count) as cluster:
        cluster.run_all(lambda worker: worker.run_step(1))
        rank = cluster.plan.holders[0, 1]
        held_state = cluster.workers[rank].held_state
        held_state._get_state(0)[1, 5] ^= 1 << 27  # a second moment
        if not is_flip:
            held_state.load_chunk(0, held_state.export_chunk(0))
        errors = list_step_errors(cluster, 2, "holders of a chunk have different states")
        expected_ranks = (rank,) if is_flip or replica_count == 3 else ()
        assert {error.suspect_ranks for error in errors} == {expected_ranks}


@pytest.mark.parametrize("field", ["rows", "values"])
def test_flip_in_embedding_sums_that_wait_for_the_exchange_is_detected(field, monkeypatch):
    monkeypatch.setattr(routes, "MAX_FETCHING_SLICE_SIZE", 0)
    with start_cluster(JOB, ["c"], replica_count=1) as cluster:
        trainer = cluster.workers[0].trainer
        start_slice = trainer.start_slice

        def start_and_flip_bit(step, *arguments):
            start_slice(step, *arguments)
            if step == 1:
                sums = trainer.get_embedding_gradients()
                index = np.flatnonzero(np.diff(sums.rows) > 1)[0]  # the rows stay unique
                getattr(sums, field)[index] += 1

        trainer.start_slice = start_and_flip_bit
        with pytest.raises(CorruptionError, match="embedding gradients changed"):
            cluster.workers[0].run_step(1)


def test_new_generation_does_not_repair_a_flip_in_a_copied_table(monkeypatch):
    monkeypatch.setattr(routes, "MAX_FETCHING_SLICE_SIZE", 0)  # workers copy the tables
    with start_cluster(JOB, ["c", "c"]) as cluster:
        cluster.run_all(lambda worker: worker.run_step(1))
        worker = cluster.workers[1]
        worker.weights.storage[worker.weights.embedding_offsets[1] + 5] ^= np.uint8(1)
        cluster.plan = cluster.plan._replace(generation=cluster.plan.generation + 1)
        cluster.run_all(lambda worker: worker.join(cluster.plan))
        with pytest.raises(CorruptionError, match="copied embedding table"):
            worker.ring.synchronize_weights(1)
