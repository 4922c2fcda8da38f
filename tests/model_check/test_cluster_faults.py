from random import Random

import pytest

from exactring.cluster.consensus import head, quorum, skipped_voters
from tests.model_check.cluster_fault_model import ClusterFaultModel, Configuration
from tests.model_check.model import InvariantError, search_model

TWO_VOTERS, THREE_VOTERS = ((0, 1), (1, 2)), ((0, 1, 2), (1, 2, 3))
# Each is within the fault model. The third argument is the count of records.
CONFIGURATIONS = {
    "retirement": Configuration(4, TWO_VOTERS, 2, lost_count=1),
    "retirement_and_empty_store": Configuration(5, THREE_VOTERS, 1, "empty", lost_count=2),
    "tombstones": Configuration(3, TWO_VOTERS, 2, "old", has_deletion=True),
    "empty_disk": Configuration(4, THREE_VOTERS, 2, disk_fault="empty"),
    "old_disk": Configuration(4, TWO_VOTERS, 2, disk_fault="old"),
    "empty_store_and_old_disk": Configuration(4, THREE_VOTERS, 2, "empty", disk_fault="old"),
    "zones": Configuration(6, ((0, 1, 2), (3, 4, 5)), 1, "old", disk_fault="old", zone_count=3),
}
RANDOM_CONFIGURATIONS = {
    **CONFIGURATIONS,
    "tombstones_of_four": Configuration(4, TWO_VOTERS, 0, "old", has_deletion=True),
    "all_with_a_store": Configuration(5, THREE_VOTERS, 0, None, 2, "old", has_deletion=True),
}


@pytest.mark.slow
@pytest.mark.parametrize("name", CONFIGURATIONS)
def test_no_published_step_is_lost(name):
    assert search_model(ClusterFaultModel(CONFIGURATIONS[name])) > 500


@pytest.mark.parametrize(
    "seeds", [range(3), pytest.param(range(3, 300), marks=pytest.mark.scale)], ids=str
)
@pytest.mark.parametrize("name", RANDOM_CONFIGURATIONS)
def test_no_published_step_is_lost_in_long_random_histories(name, seeds):
    for seed in seeds:
        random, model = Random(seed), ClusterFaultModel(RANDOM_CONFIGURATIONS[name])
        state = model.create_initial_state()
        for _ in range(10):
            state = model.choose_successor(state, random)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("module", "rule", "replacement", "name"),
    [
        (quorum, "breaks_read_quorum", lambda *_: False, "retirement_and_empty_store"),
        (head, "_replace_head", lambda record, *_: record, "tombstones"),
        (quorum, "find_missing_readers", lambda *_: [], "empty_store_and_old_disk"),
        (quorum, "find_missing_zone_readers", lambda *_: [], "zones"),
    ],
)
def test_search_catches_a_weakened_rule(monkeypatch, module, rule, replacement, name):
    """Withholding would hide the loss, so it is disabled too."""
    monkeypatch.setattr(module, rule, replacement)
    monkeypatch.setattr(skipped_voters, "find_unconfirmed_voters", lambda *_, **__: ())
    with pytest.raises(InvariantError, match="a published step is lost"):
        search_model(ClusterFaultModel(CONFIGURATIONS[name]))
