"""Joiners pass their probation also across a change of leader."""

import pytest

from tests.simulation.scaling import count_events, kill_machines
from tests.simulation.worker import Worker
from tests.simulation.world import run_for
from tests.support.simulation.correlated_faults import create_world, run_until_step
from tests.support.simulation.large_clusters import restart_coordinator


def check_probation(monkeypatch, world, crashed_count=0, restarts_coordinator=True):
    """Two machines join, and crashed_count members crash, at the same time."""
    prepared_hosts = set()
    prepare_generation = Worker._prepare_generation

    def record_probation(worker, request, connection):
        if request.probation:
            prepared_hosts.add(worker.host)
        prepare_generation(worker, request, connection)

    run_until_step(world, 20)
    monkeypatch.setattr(Worker, "_prepare_generation", record_probation)
    if restarts_coordinator:
        restart_coordinator(world)
    kill_machines(world, sorted(world.workers)[:crashed_count])
    joiners = {world.add_machine() for _ in range(2)}
    run_for(world, 10)
    assert prepared_hosts == joiners
    assert all(worker.plan for name in joiners for worker in world.workers[name])


@pytest.mark.parametrize("member_count", [2, 3, 7])
def test_a_new_leader_admits_no_joiner_without_probation(monkeypatch, member_count):
    check_probation(monkeypatch, create_world(member_count, step_count=2000))


def test_joiners_pass_their_probation_if_the_generation_ended_without_a_leader(monkeypatch):
    check_probation(monkeypatch, create_world(7, step_count=2000, replicas=3), crashed_count=1)


def test_joiners_do_not_end_the_wait_for_a_late_member(monkeypatch):
    world = create_world(7, step_count=2000, min_workers=7)
    run_until_step(world, 20)
    [worker] = world.workers[max(world.workers)]
    worker.is_paused, election_count = True, count_events(world, "leader_elected")

    def resume_after_election():
        if count_events(world, "leader_elected") > election_count:
            world.clock.call_later(0.3, worker.resume)
        else:
            world.clock.call_later(0.01, resume_after_election)

    resume_after_election()
    check_probation(monkeypatch, world)


@pytest.mark.parametrize("restarts_coordinator", [False, True])
def test_joiners_pass_their_probation_if_a_late_member_leaves_one_replica(
    monkeypatch, restarts_coordinator
):
    world = create_world(7, step_count=2000, replicas=2)
    check_probation(monkeypatch, world, 1, restarts_coordinator)
