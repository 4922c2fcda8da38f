"""Connections that outlive their generation."""

import numpy as np
import pytest

from exactring.cluster.network.certificates import create_credentials
from exactring.cluster.network.credentials import load_tls_contexts
from exactring.transport import endpoint
from exactring.transport.errors import RingError
from tests.support.jobs import build_job
from tests.support.rings import start_cluster
from tests.support.waiting import wait_until

JOB = build_job(hidden_sizes=(600, 300), categorical_cardinalities=(5000,))
MACHINES = ["cc", "c", "c"]


@pytest.fixture
def dialed_ports(monkeypatch):
    ports, dial = [], endpoint._dial

    def record_dial(host, port, *arguments):
        ports.append(port)
        return dial(host, port, *arguments)

    monkeypatch.setattr(endpoint, "_dial", record_dial)
    return ports


@pytest.fixture(params=["plaintext", "tls"])
def tls(request, tmp_path):
    if request.param == "tls":
        create_credentials(tmp_path)
        return load_tls_contexts(tmp_path)
    return None


@pytest.fixture(scope="module")
def expected_hashes():
    with start_cluster(JOB, ["c", "c"]) as cluster:
        return [run_step(cluster, step) for step in range(1, 7)]


def run_step(cluster, step):
    outcomes = cluster.run_all(lambda worker: worker.run_step(step))
    (weights_hash,) = {outcome.digest.weights_hash for outcome in outcomes}
    return weights_hash


def test_a_generation_of_the_same_workers_dials_nobody(tls, dialed_ports, expected_hashes):
    with start_cluster(JOB, MACHINES, tls=tls) as cluster:
        assert dialed_ports
        dialed_ports.clear()
        for step, expected in enumerate(expected_hashes, start=1):
            assert run_step(cluster, step) == expected
            cluster.start_generation(step)
        assert not dialed_ports


def test_frames_of_an_aborted_step_do_not_reach_the_next_generation(tls, expected_hashes):
    generator = np.random.default_rng(0)
    with start_cluster(JOB, MACHINES, tls=tls) as cluster:
        for step, expected in enumerate(expected_hashes, start=1):
            absent = cluster.workers[generator.integers(len(cluster.workers))]
            others = [worker for worker in cluster.workers if worker is not absent]
            sent_byte_count = sum(worker.ring.sent_byte_count for worker in others)
            futures = [cluster.executor.submit(worker.run_step, step) for worker in others]
            wait_until(
                lambda others=others, count=sent_byte_count: (
                    sum(worker.ring.sent_byte_count for worker in others) > count
                ),
                interval_s=0.001,
            )
            absent.ring.close()
            assert all(isinstance(future.exception(60), RingError) for future in futures)
            cluster.run_all(lambda worker: (worker.leave(), worker.held_state.rollback()))
            cluster.start_generation(step - 1)
            assert run_step(cluster, step) == expected


def test_a_peer_that_restarted_on_its_port_is_dialed_again(dialed_ports, expected_hashes):
    with start_cluster(JOB, MACHINES) as cluster:
        cluster.run_all(lambda worker: worker.ring.close())
        restarted = cluster.workers[2]
        restarted.endpoint.close()
        restarted.endpoint = endpoint.Endpoint("127.0.0.1", restarted.endpoint.port, None, print)
        dialed_ports.clear()
        cluster.start_generation(0)
        assert restarted.endpoint.port in dialed_ports
        assert run_step(cluster, 1) == expected_hashes[0]
