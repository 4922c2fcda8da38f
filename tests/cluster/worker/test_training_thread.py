"""The order of a worker's preparations, and the memory that it keeps when it rejoins."""

import gc
import hashlib
import weakref
import zlib
from unittest.mock import Mock

import pytest

from exactring.cluster import protocol
from exactring.cluster.worker import training_thread
from exactring.cluster.worker.leader.plan_relay import PlanRelay
from exactring.cluster.worker.state.retained_state import RetainedTrainingState
from tests.support.jobs import build_job
from tests.support.rings import start_cluster


@pytest.mark.parametrize("message_type", [protocol.Prepare, protocol.CancelPreparation])
def test_a_preparation_does_not_overtake_a_relayed_start(monkeypatch, message_type):
    for name in "CopyReceiver", "PeerRegistry", "Endpoint", "JobEndExchange", "SerialThread":
        monkeypatch.setattr(training_thread, name, Mock())
    monkeypatch.setattr(training_thread, "WorkerPreparation", Mock())
    training, calls, content = training_thread.TrainingThread(Mock()), [], zlib.compress(b"plan")
    training._standby = Mock(close=lambda: calls.append("close the links"))
    relay: PlanRelay = training.plan_relay
    start = protocol.Start(1, b"", 32, "keep", [], None, None)
    message = protocol.RelayedStart(start, hashlib.sha256(content).digest(), None)
    relay.expect_plan(message, Mock(), lambda _: calls.append("start"))
    if message_type is protocol.Prepare:
        training.prepare_generation(Mock(probation=None), Mock())
    else:
        training.cancel_preparation()
    relay.receive_plan(content)
    assert calls == ["start", "close the links"]


def test_a_probation_frees_the_state_of_the_last_generation():
    job, retained_state = build_job(), RetainedTrainingState()
    gc.disable()
    try:
        with start_cluster(job, ["c"] * 2) as cluster:
            cluster.run_all(lambda worker: worker.run_step(1))
        trainer = cluster.workers[0].trainer  # the engine outlives the generation
        reference = weakref.ref(cluster.workers[0].held_state)
        del cluster
        retained_state.reserve_chunks(Mock(job=job), [0])
        assert reference() is None and trainer
    finally:
        gc.enable()
