"""The votes of an inactive run move between data directories, and each has one holder."""

import errno
import itertools
import shutil
from random import Random

import pytest
from msgspec.structs import replace

from exactring.cluster.consensus import quorum
from exactring.cluster.machine.handover.sender import CopySender
from exactring.cluster.protocol import Commit
from exactring.cluster.replica import Replica
from exactring.storage.directories import state_file
from exactring.storage.directories.run_paths import list_run_directories
from exactring.storage.directories.stored_runs import describe_runs
from tests.support.cluster.handover_copies import TIMEOUT_S, build_chunk
from tests.support.cluster.history_store import LEDGER, commit_entries
from tests.support.cluster.vote_transfers import create_cluster as create_cluster
from tests.support.cluster.vote_transfers import read_states


def find_head_step(states):
    """Return the step that a leader with the first record in its store adopts, if any."""
    published = [state.published for state in states.values()]
    newest = quorum.choose_newest_record([state.record for state in states.values()], published)
    transfers = [transfer for state in states.values() for transfer in state.vote_transfers]
    memberships = quorum.list_live_memberships(newest, published, transfers)
    is_blocked = any(quorum.find_missing_readers(m, list(states), (), True) for m in memberships)
    return None if is_blocked else newest.step


@pytest.mark.parametrize("seed", range(12))
def test_staying_machines_are_a_read_quorum_and_any_two_overlap(create_cluster, seed):
    random = Random(seed)
    cluster = create_cluster([None] * 6, random.randint(2, 5))
    running = cluster.machines
    for _ in range(4):
        staying = random.sample(cluster.machines, random.randint(2, 5))
        cluster.hand_over([machine for machine in running if machine not in staying], staying)
        cluster.balance_votes(running := staying)
        assert find_head_step(read_states(staying)) == 4
        counts = [cluster.count_votes()[machine.path.name] for machine in staying]
        assert max(counts) - min(counts) <= 1
        states = read_states(cluster.machines).items()
        subsets = (dict(s) for size in range(1, 7) for s in itertools.combinations(states, size))
        quorums = [set(subset) for subset in subsets if find_head_step(subset) is not None]
        assert all(left & right for left, right in itertools.combinations(quorums, 2))


@pytest.mark.parametrize(("zones", "voter_count"), [([None] * 3, 3), ("abc" * 3, 9)])
def test_rolling_restart_leaves_each_voter_one_vote(create_cluster, zones, voter_count):
    cluster = create_cluster(zones, voter_count)
    for machine in cluster.machines:
        cluster.hand_over([machine], [item for item in cluster.machines if item is not machine])
        cluster.balance_votes(cluster.machines)
        assert list(cluster.count_votes().values()) == [1] * voter_count


def test_votes_stay_in_their_zones(create_cluster):
    cluster = create_cluster("abccbaaa", 3)
    for index in range(3):
        cluster.hand_over([cluster.machines[index]], cluster.machines[index + 1 :])
    counts = cluster.count_votes()
    assert sorted(m.peer.zone for m in cluster.machines if counts[m.path.name]) == list("abc")


def test_record_that_may_be_published_moves_with_the_votes(create_cluster):
    cluster = create_cluster([None] * 4, 2)
    for store in cluster.stores:
        assert commit_entries(store, 2, LEDGER[5:9], members=cluster.members)
    cluster.hand_over(cluster.machines[:2], cluster.machines[2:])
    assert find_head_step(read_states(cluster.machines[2:])) == 8
    assert find_head_step(read_states(cluster.machines[:2])) is None
    assert not commit_entries(cluster.stores[0], 3, LEDGER[9:10], members=cluster.members)


def test_every_receiver_of_a_chunk_knows_its_run(create_cluster):
    cluster = create_cluster([None] * 7, 2)
    cluster.stores[0].checkpoints.write_chunks(4, [build_chunk(4, index) for index in range(32)])
    cluster.hand_over(cluster.machines[:1], staying := cluster.machines[2:])
    assert [run.run_id for m in staying for run in describe_runs(m.path).inactive] == ["run"] * 5


def test_full_disk_keeps_its_vote_and_hands_over_its_data(create_cluster, monkeypatch):
    cluster, write_durably = create_cluster([None] * 4, 2), state_file.write_durably

    def write_or_fail(path, content):
        if path.is_relative_to(cluster.machines[0].path):
            raise OSError(errno.ENOSPC, "No space left on device")
        write_durably(path, content)

    monkeypatch.setattr(state_file, "write_durably", write_or_fail)
    cluster.hand_over(cluster.machines[:1], cluster.machines[2:])
    assert len(read_states(cluster.machines[2:])) == 2
    assert cluster.count_votes() == {"m0": 1, "m1": 1}


def test_votes_of_an_exported_run_move_too(create_cluster):
    cluster = create_cluster([None] * 4, 2)
    for store in cluster.stores:
        record = replace(store.read_stored_record(), sequence=2, exported_step=4)
        store.store_commit(Commit(record, "leader", None, []), [])
        store.mark_published(record.order)
    cluster.hand_over(cluster.machines[:2], staying := cluster.machines[2:])
    assert cluster.count_votes() == {"m2": 1, "m3": 1}
    assert find_head_step(read_states(staying)) == 4


def test_votes_return_from_non_voters_to_their_restarted_voters(create_cluster):
    cluster = create_cluster([None] * 5, 3)
    cluster.hand_over(cluster.machines[:2], cluster.machines[2:])
    cluster.balance_votes(cluster.machines)
    assert cluster.count_votes() == {"m0": 1, "m1": 1, "m2": 1}


def test_copy_of_a_received_vote_counts_as_restored(create_cluster, tmp_path):
    cluster = create_cluster([None] * 4, 2)
    cluster.hand_over(cluster.machines[:2], cluster.machines[2:])
    [path] = list_run_directories(cluster.machines[2].path)
    copy = shutil.copytree(path, tmp_path / "copy", ignore=shutil.ignore_patterns("*.marker"))
    assert [Replica(p).read_machine_state().is_restored for p in (path, copy)] == [False, True]


def test_retired_disks_receive_nothing(create_cluster):
    cluster = create_cluster([None] * 5, 3)
    (store, *retired_stores), retired = cluster.stores, cluster.members[1:]
    disk_ids = tuple(member.disk_id for member in retired)
    record = replace(store.read_stored_record(), sequence=2, retired_disk_ids=disk_ids)
    store.store_commit(Commit(record, "leader", None, []), [])
    store.checkpoints.write_chunks(4, [build_chunk(4, index) for index in range(32)])
    cluster.hand_over(cluster.machines[:1], cluster.machines[1:])
    assert [item.checkpoints.list_states() for item in retired_stores] == [{4: []}] * 2


def test_vote_does_not_return_to_a_voter_that_holds_another(create_cluster):
    cluster = create_cluster([None] * 4, 3)
    m0, m1, m2, m3 = cluster.machines
    cluster.hand_over([m0], [m2, m3])
    cluster.hand_over([m1], [m0, m2, m3])
    cluster.balance_votes([m0, m2, m3])
    assert cluster.count_votes() == {"m0": 1, "m2": 1, "m3": 1}


@pytest.mark.parametrize("voter_count", [2, 3])
def test_chunks_of_a_run_with_a_damaged_state_go_to_machines_with_its_history(
    create_cluster, voter_count
):
    cluster = create_cluster([None] * 4, voter_count)
    (leaver, *staying), (store, *other_stores) = cluster.machines, cluster.stores
    store.checkpoints.write_chunks(4, [chunk := build_chunk(4, 0)])
    next(leaver.path.glob("runs/*/history/state.json")).write_text("damaged")
    for other in other_stores:
        stored = other.read_history(is_published=True)
        other.rename_corrupt_history()
        other.store_published(replace(stored, record=replace(stored.record, run_id="a" * 16)))
    (leaver.path / "runs/unknown-00000000").rename(leaver.path / f"runs/{'a' * 16}-00000000")
    result = CopySender(leaver.path, None).confirm_copies([m.peer for m in staying], TIMEOUT_S)
    assert result.is_complete == (voter_count == 3)
    assert all(other.checkpoints.list_states() == {4: [chunk[:2]]} for other in other_stores)


def test_second_leaver_supplies_a_manifest_that_the_first_had_damaged(create_cluster):
    cluster = create_cluster([None] * 4, 2)
    next(cluster.machines[0].path.rglob("*.manifest")).write_text("damaged")
    cluster.hand_over(cluster.machines[:2], staying := cluster.machines[2:])
    assert [len(state.manifest_hashes) for state in read_states(staying).values()] == [1, 1]
