from random import Random

import pytest
from msgspec.structs import replace

from exactring.cluster.consensus import adoption, head
from tests.model_check import cluster_model
from tests.model_check.cluster_model import ClusterModel
from tests.model_check.model import InvariantError, search_model

LOST_STEP = "a published step is lost"


def run_random_walks(seeds):
    for seed in seeds:
        random = Random(seed)
        voter_indices = [sorted(random.sample(range(4), random.choice([2, 3]))) for _ in range(2)]
        model = ClusterModel(4, voter_indices, 0, 0)
        state = model.create_initial_state()
        for _ in range(16):
            state = model.choose_successor(state, random)


def test_all_short_histories_keep_the_invariants():
    assert search_model(ClusterModel(3, [(0, 1), (1, 2)], 1, 1)) > 100


@pytest.mark.slow
def test_all_histories_of_two_records_keep_the_invariants():
    assert search_model(ClusterModel(3, [(0, 1), (1, 2)], 1, 2)) > 1000


def search_four_machines(election_count=1, record_count=2):
    """Four are the fewest on which two memberships are disjoint."""
    return search_model(
        ClusterModel(4, [(0, 1), (0, 3)], election_count, record_count, is_atomic=True)
    )


@pytest.mark.slow
@pytest.mark.parametrize("counts", [(1, 2), (0, 3)])
def test_all_histories_of_four_machines_keep_the_invariants(counts):
    assert search_four_machines(*counts) > 1000


def test_long_random_histories_keep_the_invariants():
    run_random_walks(range(20))


@pytest.mark.scale
def test_many_long_random_histories_keep_the_invariants():
    run_random_walks(range(20, 400))


def adopt_without_readers(run, evidence):
    """The write quorums remain."""
    if run.is_adopted:
        return run
    predecessors = head.resolve_members([run.members], run, evidence)
    return replace(run, order=(0, 0), members=(), predecessors=predecessors)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("module", "rule", "replacement", "violation"),
    [
        (adoption, "omit_predecessors", lambda run, _: replace(run, predecessors=()), LOST_STEP),
        (head, "_build_listed_record", lambda *_: None, "an adopted run needs"),
        (
            cluster_model,
            "can_promise",
            lambda disk, leader: disk[leader.run_index].promise <= leader.promise,
            "an adopted run needs|" + LOST_STEP,
        ),
    ],
)
def test_search_catches_a_weakened_rule(monkeypatch, module, rule, replacement, violation):
    monkeypatch.setattr(module, rule, replacement)
    with pytest.raises(InvariantError, match=violation):
        search_four_machines()


@pytest.mark.slow
def test_search_catches_an_adoption_without_readers(monkeypatch):
    monkeypatch.setattr(adoption, "adopt_run", adopt_without_readers)
    with pytest.raises(InvariantError, match="an adopted run needs"):
        search_four_machines(election_count=0, record_count=3)
