"""Joiners pass their probation also across a change of leader."""

import pytest

from tests.simulation.test_correlated_faults import create_world, run_until_step
from tests.simulation.test_large_clusters import restart_coordinator
from tests.simulation.worker import Worker
from tests.simulation.world import run_for


@pytest.mark.xfail(strict=True, reason="a new leader knows no admitted workers")
@pytest.mark.parametrize("member_count", [2, 3, 7])
def test_a_new_leader_admits_no_joiner_without_probation(monkeypatch, member_count):
    world, prepared_hosts = create_world(member_count, step_count=2000), set()
    prepare_generation = Worker._prepare_generation

    def record_probation(worker, request, connection):
        if request.probation:
            prepared_hosts.add(worker.host)
        prepare_generation(worker, request, connection)

    run_until_step(world, 20)
    monkeypatch.setattr(Worker, "_prepare_generation", record_probation)
    restart_coordinator(world)
    joiners = {world.add_machine() for _ in range(2)}
    run_for(world, 10)
    assert prepared_hosts == joiners
    assert all(worker.plan for name in joiners for worker in world.workers[name])
