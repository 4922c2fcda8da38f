import itertools

import pytest

from exactring.cluster.consensus import quorum, stable_voters
from exactring.cluster.control.commit import voters
from exactring.storage.commit_record import MachineId
from tests.model_check import model
from tests.model_check.model import Configuration, InvariantError, Record, search_states

ROLLBACK, WIPE = ("rollback",), ("wipe",)
LOST_STEP, STALE_READ = "a published step is lost", "a read goes back"

# The arguments are the counts of machines, initial members, elections and records.
SMALL_CONFIGURATIONS = {
    "store": Configuration(3, 3, 1, 2, has_faulty_store=True),
    "store_and_joiner": Configuration(4, 3, 0, 2, has_faulty_store=True),
    "disk": Configuration(3, 3, 1, 1, disk_faults=ROLLBACK + WIPE),
    "store_and_wipe": Configuration(3, 3, 0, 1, has_faulty_store=True, disk_faults=WIPE),
    "store_and_disk": Configuration(5, 5, 0, 1, has_faulty_store=True, disk_faults=ROLLBACK + WIPE),
    "two_sqlite_stores": Configuration(3, 3, 0, 2, has_faulty_store=True, is_exclusive=True),
    "two_sqlite_stores_and_disk": Configuration(5, 5, 0, 1, True, ROLLBACK, 5, is_exclusive=True),
    "lost_store_and_disk": Configuration(3, 3, 0, 1, False, ROLLBACK + WIPE, has_lost_store=True),
    "first_record": Configuration(3, 3, 1, 2, is_new_run=True),
    "revision": Configuration(3, 3, 1, 2, has_revisions=True),
    "retirement": Configuration(3, 3, 1, 1, max_retired_count=2),
    "retirement_and_lost_store": Configuration(
        3, 3, 0, 2, has_lost_store=True, max_retired_count=2
    ),
    "preemptible": Configuration(4, 2, 0, 2, preemptible_count=1),
    "zones": Configuration(5, 3, 0, 2, zones="abcab"),
    "zones_store_and_disk": Configuration(6, 3, 0, 1, True, ROLLBACK, zones="abcabc"),
    "retired_machines_return": Configuration(
        5, 5, 0, 1, has_lost_store=True, max_retired_count=4, may_retired_return=True
    ),
    "store_and_backup": Configuration(4, 3, 0, 2, has_faulty_store=True, has_backup=True),
    "store_and_restored_files": Configuration(4, 3, 0, 1, True, ROLLBACK, detects_rollback=True),
    "lost_store_and_disk_of_2": Configuration(
        3, 2, 0, 1, False, ROLLBACK + WIPE, has_lost_store=True, detects_rollback=True
    ),
    "retirement_of_5": Configuration(5, 5, 0, 1, has_lost_store=True, max_retired_count=3),
}
LARGE_CONFIGURATIONS = {
    "store_4_machines": Configuration(4, 3, 1, 2, has_faulty_store=True),
    "store_3_records": Configuration(3, 2, 1, 3, has_faulty_store=True),
    "disk_2_elections": Configuration(3, 3, 2, 2, disk_faults=ROLLBACK + WIPE),
    "disk_4_machines": Configuration(4, 2, 1, 2, disk_faults=ROLLBACK),
    "store_and_disk_5_members": Configuration(5, 5, 1, 2, True, ROLLBACK + WIPE, 5),
    "store_and_disk_6_machines": Configuration(6, 5, 0, 2, True, ROLLBACK + WIPE, 5),
    "lost_sqlite_store_and_disk": Configuration(
        4, 3, 0, 2, False, ROLLBACK + WIPE, 3, has_lost_store=True, is_exclusive=True
    ),
    "first_record_and_disk": Configuration(3, 3, 1, 2, disk_faults=ROLLBACK, is_new_run=True),
    "revision_and_disk": Configuration(3, 3, 1, 2, disk_faults=ROLLBACK, has_revisions=True),
    "revision_and_store": Configuration(3, 3, 1, 2, has_faulty_store=True, has_revisions=True),
    "preemptible_majority": Configuration(5, 3, 0, 2, preemptible_count=2),
    "preemptible_and_election": Configuration(4, 2, 1, 2, preemptible_count=1),
    "zones_and_election": Configuration(5, 3, 1, 2, zones="abcab"),
    "restored_files_2_records": Configuration(4, 3, 0, 2, True, ROLLBACK, 3, detects_rollback=True),
    "retirement_2_records": Configuration(3, 3, 1, 2, max_retired_count=2),
}


def find_missing_of_read_quorum(*arguments, find_missing=quorum.find_missing_readers):
    return find_missing(*arguments[:-1], has_stored_record=True)


def find_missing_readers_by_name(membership, heard, *_):
    absent = {member.name for member in membership} - {machine.name for machine in heard}
    has_quorum = len(membership) - len(absent) >= quorum.count_read_quorum(len(membership))
    return [] if has_quorum else sorted(absent)


def is_majority(membership, confirmed_by, *_):
    return 2 * sum(member in confirmed_by for member in membership) > len(membership)


def list_own_memberships(record, published):
    return (record.members,) if record in published else (record.members, *record.predecessors)


@pytest.mark.parametrize("name", SMALL_CONFIGURATIONS)
def test_rules_keep_the_invariants(name):
    assert search_states(SMALL_CONFIGURATIONS[name]) > 10


@pytest.mark.slow
@pytest.mark.parametrize("name", LARGE_CONFIGURATIONS)
def test_rules_keep_the_invariants_in_a_large_configuration(name):
    assert search_states(LARGE_CONFIGURATIONS[name]) > 1000


@pytest.mark.parametrize(
    ("rule", "replacement", "name", "violation"),
    [
        ("list_predecessors", lambda *_: (), "store_and_joiner", STALE_READ),
        ("count_write_quorum", lambda count: count // 2, "store_and_joiner", STALE_READ),
        ("count_read_quorum", lambda count: count // 2, "store", STALE_READ),
        ("count_read_quorum", lambda count: count // 2 + 1, "store_and_disk", STALE_READ),
        ("find_missing_readers", find_missing_readers_by_name, "store_and_wipe", LOST_STEP),
        ("is_confirmation_quorum", is_majority, "disk", STALE_READ),
        ("is_confirmation_quorum", lambda *_: True, "two_sqlite_stores", STALE_READ),
        ("find_missing_readers", find_missing_of_read_quorum, "lost_store_and_disk", LOST_STEP),
        (
            "find_missing_readers",
            find_missing_of_read_quorum,
            "retired_machines_return",
            STALE_READ,
        ),
        ("breaks_read_quorum", lambda *_: False, "retirement_and_lost_store", LOST_STEP),
        ("find_missing_zone_readers", lambda *_: [], "zones_store_and_disk", STALE_READ),
        ("find_missing_witnesses", lambda *_: [], "store_and_restored_files", STALE_READ),
        ("find_unreliable_voters", lambda *_: [], "lost_store_and_disk_of_2", LOST_STEP),
    ],
)
def test_search_catches_a_weakened_rule(monkeypatch, rule, replacement, name, violation):
    monkeypatch.setattr(quorum, rule, replacement)
    with pytest.raises(InvariantError, match=violation):
        search_states(SMALL_CONFIGURATIONS[name])


@pytest.mark.scale
def test_three_zones_keep_the_invariants_with_an_old_store_an_old_disk_and_two_records():
    assert search_states(Configuration(6, 3, 0, 2, True, ROLLBACK, zones="abcabc")) > 1000


def test_absent_voter_of_a_replaced_membership_requires_the_other_zones():
    m = tuple(MachineId(f"m{index}", f"d{index}") for index in range(6))
    record = Record((1, 2), 0, m[2:5], (m[:3],), zone_members=(m[::3], m[1::3], m[2::3]))
    missing = quorum.find_missing_zone_readers(
        record.zone_members, (m[2:5], m[:3]), (m[0], *m[2:5]), ()
    )
    assert missing == ["m1", "m5"]


def test_search_catches_a_vote_for_every_machine_of_three_zones(monkeypatch):
    monkeypatch.setattr(voters, "count_zone_voters", list)
    with pytest.raises(InvariantError, match="no quorum outlives zone"):
        search_states(SMALL_CONFIGURATIONS["zones"])


@pytest.mark.parametrize("zone_count", [3, 4])
def test_read_and_write_quorums_outlive_any_zone_of_any_sizes(zone_count):
    for sizes in itertools.product(range(1, 8), repeat=zone_count):
        counts = voters.count_zone_voters(sizes)
        assert all(count <= size for count, size in zip(counts, sizes, strict=True))
        assert sum(counts) - max(counts) >= quorum.count_read_quorum(sum(counts)), sizes


def test_three_equal_zones_have_the_most_voters_that_outlive_one():
    counts = [sum(voters.count_zone_voters([size] * 3)) for size in range(1, 7)]
    assert counts == [3, 3, 9, 12, 15, 15]


def test_search_catches_a_membership_of_one_machine(monkeypatch):
    monkeypatch.setattr(quorum, "count_required_members", lambda *_: 1)
    with pytest.raises(InvariantError, match=STALE_READ):
        search_states(Configuration(2, 2, 0, 1, disk_faults=ROLLBACK))


@pytest.mark.slow
def test_search_catches_an_ignored_published_membership(monkeypatch):
    monkeypatch.setattr(quorum, "list_live_memberships", list_own_memberships)
    with pytest.raises(InvariantError, match=STALE_READ):
        search_states(LARGE_CONFIGURATIONS["disk_4_machines"])


@pytest.mark.slow
def test_search_catches_an_adopted_record_that_contradicts_a_published_one(monkeypatch):
    monkeypatch.setattr(model, "continues_record", lambda *_: True)
    with pytest.raises(InvariantError, match="a published hash changes"):
        search_states(LARGE_CONFIGURATIONS["revision_and_disk"])


def test_lost_store_and_old_disk_are_not_survived_by_two_members():
    with pytest.raises(InvariantError):
        search_states(Configuration(3, 2, 0, 1, disk_faults=ROLLBACK, has_lost_store=True))


@pytest.mark.slow
def test_joint_rollback_is_not_survived_once_the_membership_has_shrunk():
    with pytest.raises(InvariantError):
        search_states(Configuration(5, 5, 0, 2, has_faulty_store=True, disk_faults=ROLLBACK))


def test_published_membership_counts_beside_an_abandoned_record_of_a_higher_epoch():
    machines = tuple(MachineId(f"m{index}", f"d{index}") for index in range(4))
    abandoned, published = Record((2, 1), 0, machines[:2]), Record((1, 2), 0, machines[2:])
    assert quorum.list_live_memberships(abandoned, [published]) == (machines[:2], machines[2:])


def test_preemptible_machines_must_not_vote_again_beside_two_stable_ones(monkeypatch):
    monkeypatch.setattr(stable_voters, "MIN_STABLE_COUNT", 3)
    with pytest.raises(InvariantError, match="no quorum outlives the preemptible machines"):
        search_states(SMALL_CONFIGURATIONS["preemptible"])


@pytest.mark.slow
def test_preemptible_machines_are_needed_if_a_leader_misses_an_earlier_publication(monkeypatch):
    monkeypatch.setattr(model, "_misses_earlier_publication", lambda *_: False)
    with pytest.raises(InvariantError, match="no quorum outlives the preemptible machines"):
        search_states(LARGE_CONFIGURATIONS["preemptible_and_election"])
