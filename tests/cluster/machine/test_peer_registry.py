"""The peers to which a machine hands over without a leader."""

import pytest
from msgspec.structs import replace

from exactring.cluster.machine.handover.receiver import CopyReceiver
from exactring.cluster.machine.handover.sender import CopySender
from exactring.cluster.machine.peer_registry import PeerRegistry, read_peers
from exactring.cluster.protocol import Peer, Peers
from exactring.storage.commit_record import MachineId
from exactring.storage.directories.history import HistoryStore
from exactring.storage.directories.run_switch import finish_switch, request_switch
from tests.support.cluster.handover_copies import TIMEOUT_S, build_chunk
from tests.support.cluster.handover_copies import create_directories as create_directories


def start_machine(machine, url):
    machine.peer_registry = registry = PeerRegistry(machine.path, (url,), None)
    registry.record_move()
    assert registry.send_notices(machine.peer, read_peers(machine.path).machines, TIMEOUT_S) == []


def join_cluster(machine, others, url):
    start_machine(machine, url)
    machine.peer_registry.store_leader_list(Peers([other.peer for other in others], TIMEOUT_S))


def copy_to_peers(machine):
    peers = read_peers(machine.path).machines
    return CopySender(machine.path, None).confirm_copies(peers, TIMEOUT_S)


@pytest.mark.parametrize(("url", "expected_count"), [("first", 1), ("second", 0)])
def test_notice_adds_only_a_peer_of_the_same_coordinator(create_directories, url, expected_count):
    machine, other = create_directories([None] * 2)
    join_cluster(machine, [other], "first")
    start_machine(machine, url)
    assert len(read_peers(other.path).machines) == expected_count


def test_notice_for_another_disk_at_the_same_address_adds_no_peer(create_directories):
    sender, other = create_directories([None] * 2)
    peers = [Peer(MachineId("b", "another-disk"), other.peer.address, None)]
    assert sender.peer_registry.send_notices(sender.peer, peers, TIMEOUT_S) == peers
    assert read_peers(other.path).machines == []


def test_list_of_a_short_term_erases_no_peer(create_directories):
    machine, *others = create_directories([None] * 4)
    for listed in (others, others[:1]):
        join_cluster(machine, listed, "url")
        assert read_peers(machine.path).machines == [other.peer for other in others]
    machine.peer_registry.store_leader_list(Peers([others[0].peer], TIMEOUT_S), is_complete=True)
    assert read_peers(machine.path).machines == [others[0].peer]


def test_peers_take_copies_after_their_run_switch(create_directories):
    leaver, *others = create_directories([None] * 3)
    leaver.write_chunk(1, 0)
    join_cluster(leaver, others, "url")
    for other in others:
        request_switch(other.path, other.peer.machine.disk_id, None)
        finish_switch(other.path)
        other.receiver = CopyReceiver(other.path, HistoryStore(other.path).open_for_writing())
    assert copy_to_peers(leaver).is_complete
    assert all(list(other.path.glob("runs/*/checkpoints/step-*1/*.chunks")) for other in others)


@pytest.mark.parametrize("has_other_peers", [False, True])
def test_peer_with_another_coordinator_url_is_the_last_resort(create_directories, has_other_peers):
    moved, leaver, *others = create_directories([None] * 4)
    leaver.store.write_chunks(1, [build_chunk(1, index) for index in range(32)])
    join_cluster(moved, [leaver], "first")
    known = moved.peer if has_other_peers else replace(moved.peer, address=leaver.peer.address)
    peers = [known, *(other.peer for other in others if has_other_peers)]
    leaver.peer_registry.store_leader_list(Peers(peers, TIMEOUT_S))
    start_machine(moved, "second")
    assert moved.peer in read_peers(leaver.path).machines
    assert copy_to_peers(leaver).is_complete == has_other_peers
    assert bool(moved.store.list_states()) != has_other_peers


@pytest.mark.parametrize("later_event", [None, "other_leader", "same_leader", "same_url"])
def test_move_of_a_peer_outlives_a_restart_of_the_leaver(create_directories, later_event):
    moved, leaver, *others = create_directories([None] * 4)
    leaver.store.write_chunks(1, [build_chunk(1, index) for index in range(32)])
    join_cluster(moved, [leaver, *others], "first")
    join_cluster(leaver, [moved, *others], "first")
    start_machine(moved, "second")
    if later_event == "same_url":
        start_machine(moved, "first")
    elif later_event:
        join_cluster(moved, [leaver] * (later_event == "same_leader"), "second")
    start_machine(leaver, "first")
    assert copy_to_peers(leaver).is_complete
    assert bool(moved.store.list_states()) == (later_event in ("same_leader", "same_url"))
    assert (leaver.peer in read_peers(moved.path).machines) == (later_event != "other_leader")
