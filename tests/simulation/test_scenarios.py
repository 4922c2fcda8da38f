import pytest

from exactring.cluster.control import leader
from exactring.cluster.control.commit import history_copies, voters
from exactring.cluster.control.membership import plan_tree
from tests.simulation.faults import run_history
from tests.simulation.world import Scenario

SCENARIOS = {
    "stop": Scenario(has_stop=True),
    "until_step": Scenario(until_step=20),
    "revision": Scenario(has_revision=True),
    "overflow": Scenario(overflow_step=51),
    "origin": Scenario(origin_step=30),
    "min_workers": Scenario(min_workers=4, min_machine_count=4),
    "joint_rollback": Scenario(has_joint_rollback=True, min_machine_count=7),
    "outdated_half": Scenario(has_outdated_half=True, min_machine_count=4),
    "three_zones": Scenario(zones="abc", min_machine_count=6),
    "unequal_zones": Scenario(zones="aab-", min_machine_count=4, has_stop=True),
    "notices": Scenario(has_notices=True, min_machine_count=5),
    "notices_in_zones": Scenario(has_notices=True, zones="ab", min_machine_count=5),
    "preemptible": Scenario(min_machine_count=6, stable_count=3),
    "preemptible_in_zones": Scenario(6, stable_count=3, zones="abc", has_notices=True),
    "non_voters": Scenario(min_machine_count=18),
}


def check_scenario(name, seed):
    world = run_history(seed, SCENARIOS[name])
    assert world.final_status.state == ("failed" if name == "overflow" else "finished")


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("name", SCENARIOS)
def test_scenario_keeps_the_promises(name, seed):
    check_scenario(name, seed)


@pytest.mark.slow
@pytest.mark.parametrize("name", SCENARIOS)
def test_many_histories_of_a_scenario_keep_the_promises(name):
    for seed in range(20 if name == "non_voters" else 100):
        check_scenario(name, seed)


@pytest.mark.parametrize(
    "seeds",
    [range(3), *(pytest.param(range(i, i + 50), marks=pytest.mark.slow) for i in (3, 53))],
    ids=str,
)
@pytest.mark.parametrize("has_revision", [False, True])
def test_small_limits_keep_the_promises(monkeypatch, seeds, has_revision):
    """Seven machines then take every path of a large cluster, and faults often hit a voter."""
    monkeypatch.setattr(voters, "MAX_VOTER_COUNT", 3)
    monkeypatch.setattr(leader, "MAX_EAGER_WORKER_COUNT", 0)
    monkeypatch.setattr(plan_tree, "FAN_OUT", 2)
    monkeypatch.setattr(history_copies, "FAN_OUT", 1)
    for seed in seeds:
        world = run_history(seed, Scenario(min_machine_count=7, has_revision=has_revision))
        assert world.final_status.state == "finished"
        assert max(len(record.members) for record in world.proposals) == 3


@pytest.mark.slow
def test_all_voters_are_destroyed_among_other_faults(monkeypatch):
    monkeypatch.setattr(voters, "MAX_VOTER_COUNT", 3)
    scenario = Scenario(min_machine_count=7, has_lost_voters=True)
    worlds = (run_history(seed, scenario) for seed in range(40))
    recomputations = [any(record.lost_head for record in world.proposals) for world in worlds]
    assert any(recomputations)
