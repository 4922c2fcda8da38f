"""What a worker's start does while no coordinator runs."""

import asyncio
import math
import threading
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from exactring.cluster.consensus.vote_transfers import list_holders
from exactring.cluster.machine import peer_registry as peer_registry
from exactring.cluster.machine.handover.final_attempts import finish_handover
from exactring.cluster.machine.handover.held_runs import map_run_directories
from exactring.cluster.machine.handover.peer_client import PeerClient
from exactring.cluster.machine.handover.votes import VoteSender
from exactring.cluster.machine.peer_registry import read_peers, write_peers
from exactring.cluster.protocol import Commit, Peer, Peers
from exactring.cluster.replica import Replica
from exactring.cluster.settings import WorkerSettings
from exactring.cluster.worker.leader.departure import Departure
from exactring.cluster.worker.resources import Resources
from exactring.storage.commit_record import MachineId
from exactring.storage.directories.run_paths import list_run_directories
from tests.support.cluster.handover_copies import TIMEOUT_S, build_chunk
from tests.support.cluster.history_store import LEDGER, commit_entries
from tests.support.cluster.vote_transfers import create_cluster, read_states  # noqa: F401
from tests.support.waiting import wait_until


@pytest.fixture
def cluster(create_cluster):  # noqa: F811
    return create_cluster([None] * 4, 2)


def start_worker(machine, url):
    """Return its Departure, once that has sent the start notices."""
    path, endpoint = machine.path, SimpleNamespace(port=machine.peer.address[1])
    settings = WorkerSettings(coordinator_urls=(url,), data_directory=path, machine=path.name)
    training = SimpleNamespace(
        endpoint=endpoint, peer_registry=machine.peer_registry, copy_receiver=machine.receiver
    )
    departure = Departure(Resources(settings, Replica(path), None, None), training)
    wait_for_thread(departure._notice_thread)
    return departure


def wait_for_thread(thread):
    thread.submit((is_idle := threading.Event()).set)
    assert is_idle.wait(TIMEOUT_S)


async def join_cluster(machine, others, url):
    departure = start_worker(machine, url)
    departure.receive_peers(Peers([other.peer for other in others], 0, TIMEOUT_S))
    wait_for_thread(departure._peer_thread)


@pytest.mark.parametrize(("url", "expected_count"), [("first", 1), ("second", 0)])
def test_start_notice_adds_only_a_peer_of_the_same_coordinator(cluster, url, expected_count):
    (machine, other), is_served = cluster.machines[:2], threading.Event()
    asyncio.run(join_cluster(machine, [other], "first"))
    serve_notice = other.peer_registry.serve_notice
    other.peer_registry.serve_notice = lambda *request: serve_notice(*request) or is_served.set()
    start_worker(machine, url)
    assert is_served.wait(TIMEOUT_S)
    assert len(read_peers(other.path).machines) == expected_count


def test_vote_returns_at_the_start_notice_of_its_voter(cluster):
    machine, *others = cluster.machines
    asyncio.run(join_cluster(machine, others, "url"))
    for other in others:
        start_worker(other, "url")
    cluster.hand_over([machine], others)
    assert not cluster.count_votes()["m0"]
    start_worker(machine, "url")
    wait_until(lambda: cluster.count_votes() == {"m0": 1, "m1": 1}, TIMEOUT_S)


def test_retired_peers_do_not_prevent_a_shutdown(cluster):
    machine, other = cluster.machines[:2]
    machine.write_chunk(1, 0)
    store = Replica(machine.path)
    assert commit_entries(store, 1, LEDGER[:2])
    record = replace(store.read_stored_record(), sequence=2, retired_disk_ids=("x", "y"))
    store.store_commit(Commit(record, "leader", None, []), [])
    peers = [Peer(MachineId(name, name), other.peer.address, None) for name in "xy"]
    write_peers(machine.path, Peers(peers, 0, 1.0))
    assert finish_handover(machine.path, None, -math.inf) is None  # no IncompleteCopyError


@pytest.mark.parametrize("has_other_peers", [False, True])
def test_peer_with_another_coordinator_url_is_the_last_resort(cluster, has_other_peers):
    moved, leaver, *others = cluster.machines[::-1]
    leaver.store.write_chunks(1, [build_chunk(1, index) for index in range(32)])
    asyncio.run(join_cluster(moved, [leaver], "first"))
    known = moved.peer if has_other_peers else replace(moved.peer, address=leaver.peer.address)
    peers = [known, *(other.peer for other in others if has_other_peers)]
    write_peers(leaver.path, Peers(peers, 0, TIMEOUT_S))
    start_worker(moved, "second")
    wait_until(lambda: moved.peer in read_peers(leaver.path).machines, TIMEOUT_S)
    finish_handover(leaver.path, None, -math.inf)
    assert bool(moved.store.list_states()) != has_other_peers


@pytest.mark.parametrize("later_event", [None, "other_leader", "same_leader", "same_url"])
def test_move_of_a_peer_outlives_a_restart_of_the_leaver(cluster, monkeypatch, later_event):
    moved, leaver, *others = cluster.machines[::-1]
    leaver.store.write_chunks(1, [build_chunk(1, index) for index in range(32)])
    asyncio.run(join_cluster(moved, [leaver, *others], "first"))
    asyncio.run(join_cluster(leaver, [moved, *others], "first"))
    start_worker(moved, "second")
    if later_event == "same_url":
        start_worker(moved, "first")
    elif later_event:
        asyncio.run(join_cluster(moved, [leaver] * (later_event == "same_leader"), "second"))
    monkeypatch.setattr(peer_registry, "_peer_states", bytearray(len(peer_registry._peer_states)))
    start_worker(leaver, "first")
    finish_handover(leaver.path, None, -math.inf)
    assert bool(moved.store.list_states()) == (later_event in ("same_leader", "same_url"))
    assert (leaver.peer in read_peers(moved.path).machines) == (later_event != "other_leader")


def test_concurrent_senders_give_a_restarted_voter_one_vote(create_cluster):  # noqa: F811
    cluster, senders = create_cluster([None] * 5, 3), []
    cluster.hand_over(cluster.machines[:3], staying := cluster.machines[3:])
    transfers = [item for state in read_states(staying).values() for item in state.vote_transfers]
    holders = list_holders(cluster.members, 1, transfers)
    voter = next(cluster.machines[i] for i, h in enumerate(holders) if holders.count(h) == 1)
    write_peers(voter.path, Peers([machine.peer for machine in staying], 0, TIMEOUT_S))
    start_worker(voter, "url")
    for machine in staying:
        [path], client = list_run_directories(machine.path), PeerClient(voter.peer, None, TIMEOUT_S)
        run = map_run_directories(machine.path)[path]
        senders.append(VoteSender(path, run, {client: client.read_listing([run]).runs[0]}))
    for sender in senders:
        sender.balance_votes(None)
    wait_until(lambda: set(cluster.count_votes().values()) == {1}, TIMEOUT_S)
    assert cluster.count_votes()[voter.path.name] == 1
