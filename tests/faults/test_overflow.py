"""An overflow stops the job in the same way on every worker count, and permanently."""

from dataclasses import replace

import pytest

from tests.faults.recomputation import repeat_with_recomputation
from tests.faults.workloads import Workload
from tests.support.faults.overflow import OVERFLOWING

pytestmark = pytest.mark.slow


def test_unprovable_bound_is_refused_before_step_1(create_train_run):
    run = create_train_run(replace(OVERFLOWING, hidden_sizes=(200_000, 8)))
    arguments = ["train", run.job_path, "--run-dir", run.run_directory, "--workers", 2]
    assert b"hidden_sizes" in run.run_product(*arguments, expected_exit_code=3).stderr
    assert not list(run.run_directory.glob("**/*.chunks"))


@repeat_with_recomputation()
def test_overflow_stops_every_worker_count_at_the_same_step(create_train_run):
    outcomes = set()
    for worker_counts in ([1], [3], [8, 2]):
        run = create_train_run(OVERFLOWING)
        for worker_count in worker_counts:  # a second run must stay stopped
            status = run.train_to_exit(worker_count, expected_exit_code=3)
            outcomes.add(tuple(status[key] for key in ("state", "step", "reason", "chain_hash")))
        run.check_promises(allows_overflow=True)
    ((state, step, reason, _),) = outcomes
    assert state == "failed"
    assert step > 0
    assert f"step {step + 1}" in reason
    assert "optimizer.learning_rate" in reason


def test_overflow_stops_every_thread_count_at_the_same_step(create_train_run):
    outcomes = set()
    for worker_count, thread_count in ((1, 1), (1, 3), (3, 3), (4, 2)):
        run = create_train_run(OVERFLOWING)
        status = run.train_to_exit(worker_count, "--threads", thread_count, expected_exit_code=3)
        outcomes.add(tuple(status[key] for key in ("state", "step", "reason", "chain_hash")))
        run.check_promises(allows_overflow=True)
    assert len(outcomes) == 1


def test_largest_batch_has_the_one_worker_ledger(create_train_run):
    workload = Workload(steps=2, batch_size=512 * 4096, cardinalities=(1, 50), hidden_sizes=(32,))
    run = create_train_run(workload)
    assert run.train_to_exit(7)["state"] == "finished"
    run.check_promises()
