import pytest

from exactring.cluster.consensus import head, quorum, skipped_voters
from tests.model_check.model import InvariantError, search_model
from tests.model_check.store_model import Configuration, StoreModel

# The arguments are the counts of machines, initial members and records.
SMALL_CONFIGURATIONS = {
    "retire_after": Configuration(4, 2, 2, has_retire_after=True),
    "reused_names": Configuration(3, 3, 2, may_replace_disk=True, may_lose_store=True),
    "backup": Configuration(4, 2, 2, True, True, True, may_lose_store=True),
}
LARGE_CONFIGURATIONS = {
    "two_withheld_leaders": Configuration(4, 3, 4, has_retire_after=True),
    "all_faults": Configuration(4, 2, 3, False, True, False, True, True),
    "all_faults_with_backup": Configuration(4, 2, 3, True, True, True, True, True),
}


@pytest.mark.parametrize("name", SMALL_CONFIGURATIONS)
def test_no_read_goes_back(name):
    assert search_model(StoreModel(SMALL_CONFIGURATIONS[name])) > 100


@pytest.mark.slow
@pytest.mark.parametrize("name", LARGE_CONFIGURATIONS)
def test_no_read_goes_back_in_a_large_configuration(name):
    assert search_model(StoreModel(LARGE_CONFIGURATIONS[name])) > 10_000


def find_missing_writers_by_name(membership, stored_on, _):
    absent = sorted({member.name for member in membership} - {item.name for item in stored_on})
    has_quorum = len(membership) - len(absent) >= quorum.count_write_quorum(len(membership))
    return [] if has_quorum else absent


@pytest.mark.parametrize(
    ("module", "rule", "replacement", "name"),
    [
        (skipped_voters, "find_unconfirmed_voters", lambda *_, **__: (), "retire_after"),
        (quorum, "find_missing_writers", find_missing_writers_by_name, "reused_names"),
    ],
)
def test_search_catches_a_weakened_rule(monkeypatch, module, rule, replacement, name):
    monkeypatch.setattr(module, rule, replacement)
    with pytest.raises(InvariantError, match="a read goes back"):
        search_model(StoreModel(SMALL_CONFIGURATIONS[name]))


def test_search_catches_a_retirement_that_is_not_read_from_the_backup(monkeypatch):
    for rule in ("_list_later_backup_records", "_list_retirements"):
        monkeypatch.setattr(head, rule, lambda *_: [])
    with pytest.raises(InvariantError, match="a read goes back"):
        search_model(StoreModel(SMALL_CONFIGURATIONS["backup"]))


def test_operator_can_move_a_read_back_without_a_backup():
    """docs/internals/fault-model.md, "Limits without a witness"."""
    with pytest.raises(InvariantError, match="a read goes back"):
        search_model(StoreModel(Configuration(4, 2, 2, has_operator=True)))
