from random import Random

import pytest

from exactring.cluster.consensus import quorum
from exactring.cluster.control.commit import reads
from exactring.cluster.control.events import LeaseChecked
from tests.simulation.coordinator import Coordinator
from tests.simulation.faults import run_history
from tests.simulation.world import Scenario, World

HISTORIES_PER_TEST = 100
REGRESSION_SEEDS = [531, 1490, 2475, 3068, 5284, 5973]  # journal/commit-protocol.md, handover.md


@pytest.mark.parametrize("seed", [*range(20), *REGRESSION_SEEDS])
def test_history_keeps_the_promises(seed):
    assert run_history(seed).final_status.state == "finished"


@pytest.mark.slow
@pytest.mark.parametrize("first_seed", range(0, 3000, HISTORIES_PER_TEST))
def test_many_histories_keep_the_promises(first_seed):
    for seed in range(first_seed, first_seed + HISTORIES_PER_TEST):
        assert run_history(seed).final_status.state == "finished"


@pytest.mark.slow
def test_simulator_catches_unconfirmed_reads(monkeypatch):
    monkeypatch.setattr(reads, "is_confirmation_quorum", lambda *_: True)
    # The lease alone would confirm the reads of a shared store.
    monkeypatch.setattr(Coordinator, "_check_lease", lambda self, _: self.handle(LeaseChecked()))
    assert any("went back" in describe_violation(seed) for seed in range(1000))


@pytest.mark.slow
def test_random_histories_catch_a_weakened_read_quorum(monkeypatch):
    monkeypatch.setattr(quorum, "count_read_quorum", lambda _: 0)
    scenario = Scenario(has_outdated_half=True, min_machine_count=4)
    assert any("went back" in describe_violation(seed, scenario) for seed in range(1000))


def describe_violation(seed, scenario=None):
    """A weakened rule may also cost liveness, which must not end the search for a stale read."""
    try:
        run_history(seed, scenario)
    except AssertionError as error:
        return str(error)
    return ""


def test_new_leaders_adopt_running_generations():
    traces = [line for seed in range(20) for line in run_history(seed).trace]
    assert any("generation_adopted" in line for line in traces)


def test_a_new_leader_still_names_an_absent_machine():
    world = World(Random(0), Scenario())
    world.add_machine()
    world.clock.run_until(2)
    name = max(world.workers)
    for worker in world.workers[name]:
        worker.kill()
    world.clock.run_until(4)
    for host, coordinator in world.coordinators.items():
        coordinator.kill()
        world.start_coordinator(host)
    world.clock.run_until(7)
    (leader,) = (c.leader for c in world.coordinators.values() if c.leader)
    assert leader.get_status(True).missing_machines == (name,)
