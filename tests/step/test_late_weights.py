"""The next forward pass must wait for weights that one worker applies late."""

import time

import pytest

from exactring.step.dense import waves
from exactring.step.dense.flow import DenseFlow
from exactring.transport.frames import Kind
from tests.support.step.exchange import check_training

DELAY_S = 0.03


@pytest.mark.parametrize("thread_count", [1, 4])
@pytest.mark.parametrize("follows_forward_pass", [False, True])
def test_a_worker_that_applies_differences_late_equals_one_process(
    monkeypatch, follows_forward_pass, thread_count
):
    run_batch, delayed_steps = DenseFlow._run_batch, set()

    def run_batch_late(flow, task, inputs):
        if flow._context.rank == 1 and task.key.kind != Kind.DENSE_PARTIAL:
            delayed_steps.add(flow._context.dataflow.step)
            time.sleep(DELAY_S)
        run_batch(flow, task, inputs)

    monkeypatch.setattr(DenseFlow, "_run_batch", run_batch_late)
    if follows_forward_pass:
        monkeypatch.setattr(waves, "MIN_FORWARD_WAVE_PRODUCT_COUNT", 1)
    check_training("deep", ["cc", "c"], thread_count=thread_count, replica_count=2)
    assert len(delayed_steps) > 1
