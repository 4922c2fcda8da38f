"""Wrong values in the leader's memory, and its damaged copies of the manifests."""

import asyncio
import copy
import dataclasses

import pytest
from msgspec.structs import force_setattr, replace

from exactring.cluster import protocol
from exactring.cluster.control import events
from exactring.cluster.control.commit.discovery import Discovery
from exactring.cluster.control.commit.publisher import Publisher
from exactring.cluster.control.leader import Leader
from exactring.cluster.control.roster import Roster
from exactring.cluster.coordinator.ledger_check import LedgerCheck
from exactring.cluster.settings import WorkerSettings
from exactring.cluster.worker.generation import WorkerGeneration
from exactring.cluster.worker.resources import Resources
from exactring.cluster.worker.state.retained_state import RetainedTrainingState
from exactring.errors import CorruptionError
from exactring.storage.ledger import entry
from tests.simulation.scaling import count_events, kill_machines
from tests.support.simulation.correlated_faults import create_world, run_until_step
from tests.support.simulation.large_clusters import get_leader, restart_coordinator


@pytest.fixture
def world(monkeypatch):
    """The leader shares no object with the others, and a failed check ends its term."""
    initialize, handle = Leader.__init__, Leader.handle

    def initialize_with_copies(leader, run, term, now_s):
        run = dataclasses.replace(run, job=copy.deepcopy(run.job))
        initialize(leader, run, copy.deepcopy(term), now_s)

    def handle_with_copies(leader, event, now_s):
        try:
            actions = handle(leader, copy.deepcopy(event), now_s)
        except CorruptionError as error:
            return [events.Resign(str(error))]
        for action in actions:
            if isinstance(action, events.Send) and isinstance(action.message, protocol.Start):
                assert protocol.decode_plan(action.message.plan).job == world.run.job
        return copy.deepcopy(actions)

    monkeypatch.setattr(Leader, "__init__", initialize_with_copies)
    monkeypatch.setattr(Leader, "handle", handle_with_copies)
    world = create_world(3, archive_interval=10)
    run_until_step(world, 25)
    return world


def change_field(value, name):
    old = getattr(value, name)
    new = old ^ 1 if isinstance(old, int) else "01"[old[0] == "0"] + old[1:]
    force_setattr(value, name, new)


@pytest.mark.parametrize(
    ("select_value", "name"),
    [
        (lambda history: history.job, "seed"),
        (lambda history: history.record, "run_id"),
        (lambda history: history.record, "settings_hash"),
        (lambda history: history.record.archives[0], "step"),
        (lambda history: history.record.archives[0], "manifest_hash"),
    ],
)
def test_wrong_value_in_the_leader_reaches_no_disk_and_no_plan(world, select_value, name):
    expected = world.published.record
    change_field(select_value(get_leader(world)._state.publisher.latest), name)
    kill_machines(world, [restarted := next(iter(world.workers))])
    world.start_workers(restarted)
    world.add_machine()
    run_until_step(world, 90)
    for disk in world.disks.values():
        record = disk.state.published
        assert (record.run_id, record.settings_hash) == (expected.run_id, expected.settings_hash)
        assert record.archives[:2] == expected.archives[:2]
        assert disk.entries == world.ledger[: len(disk.entries)]
    assert len(world.list_copies(10, 0)) >= 3
    assert count_events(world, "resigned") == 1


def test_wrong_ledger_entry_reaches_no_new_voter(world):
    change_field(get_leader(world).published.entries[3], "weights_hash")
    name = world.add_machine()
    run_until_step(world, 90)
    assert world.disks[name].entries[:50] == world.ledger[:50]
    assert count_events(world, "resigned") == 1


def test_wrong_manifest_in_memory_is_reloaded(world):
    history = get_leader(world)._state.publisher.latest
    key = history.record.archives[0].manifest_hash
    expected, history.manifests[key] = history.manifests[key], history.manifests[key][::-1]
    run_until_step(world, 60)
    assert world.published.manifests[key] == expected


def test_manifest_that_the_coordinator_lacks_comes_from_a_machine(world):
    mirror = world.mirrors["coordinator-0"]
    expected = mirror.manifests.pop(key := mirror.record.archives[0].manifest_hash)
    restart_coordinator(world)
    name = world.add_machine()
    run_until_step(world, 90)
    assert world.disks[name].manifests[key] == expected
    assert count_events(world, "archive_lost") == 0


def test_new_leader_drops_a_damaged_manifest_of_the_history_that_it_loads(world, monkeypatch):
    key = world.published.record.archives[0].manifest_hash
    expected, receive_history = world.published.manifests[key], Discovery.receive_history

    def receive_damaged_history(discovery, worker, reply):
        reply.manifests[key] = expected[::-1]
        receive_history(discovery, worker, reply)

    monkeypatch.setattr(Discovery, "receive_history", receive_damaged_history)
    world.mirrors.clear()
    restart_coordinator(world)
    run_until_step(world, 60)
    assert world.published.manifests[key] == expected
    assert count_events(world, "resigned") == 0


def test_voter_with_an_unreadable_ledger_gets_all_of_it(world):
    disk = next(iter(world.disks.values()))
    disk.state, disk.entries = replace(disk.state, is_history_readable=False), []
    run_until_step(world, 50)
    assert disk.entries[:50] == world.ledger[:50]


def test_worker_refuses_a_plan_whose_job_differs_from_its_hash(world, tmp_path):
    (worker,), reports = next(iter(world.workers.values())), []
    plan = replace(worker.plan, job=replace(worker.plan.job, seed=worker.plan.job.seed ^ 1))
    start = replace(worker.start, plan=protocol.encode_message(plan))
    settings = WorkerSettings(coordinator_urls=(), data_directory=tmp_path, machine="a")
    generation = WorkerGeneration(
        Resources(settings, None, None, None), start, reports.append, None
    )
    generation.run(None, RetainedTrainingState(), None)
    assert [report.cause for report in reports] == ["check"]


def test_no_reader_gets_a_history_with_a_wrong_job(world):
    history, reasons = get_leader(world).published, []
    assert asyncio.run(LedgerCheck(reasons.append).check_entries(history))
    change_field(history.job, "seed")
    assert not asyncio.run(LedgerCheck(reasons.append).check_entries(history))
    assert len(reasons) == 1


def test_no_event_makes_a_new_leader_hash_the_whole_ledger(world, monkeypatch):
    run_until_step(world, 100)
    handle, compute_chain_hash, hash_counts = Leader.handle, entry.compute_chain_hash, []

    def count_hash(*arguments):
        hash_counts[-1] += 1
        return compute_chain_hash(*arguments)

    def handle_counted(*arguments):
        hash_counts.append(0)
        with monkeypatch.context() as patch:
            patch.setattr(entry, "compute_chain_hash", count_hash)
            return handle(*arguments)

    monkeypatch.setattr(protocol.base, "ENTRIES_PER_PAGE", 10)
    monkeypatch.setattr(Leader, "handle", handle_counted)
    restart_coordinator(world, is_store_lost=True)
    run_until_step(world, 130)
    assert max(hash_counts) < 20 < 100 < sum(hash_counts)


@pytest.mark.parametrize("name", ["epoch", "chain_hash"])
def test_proposal_that_every_voter_ignores_ends_the_term(world, monkeypatch, name):
    propose_record = Publisher._propose_record

    def propose_damaged_record(publisher, *arguments):
        monkeypatch.setattr(Publisher, "_propose_record", propose_record)
        propose_record(publisher, *arguments)
        change_field(publisher._proposal.record, name)

    monkeypatch.setattr(Publisher, "_propose_record", propose_damaged_record)
    run_until_step(world, 60)
    assert count_events(world, "resigned") == 1
    assert world.published.entries[:60] == world.ledger[:60]


def test_one_voter_that_ignores_proposals_does_not_end_the_term(world, monkeypatch):
    request = Roster.request

    def request_with_wrong_leader_id(roster, machine, message, entries=()):
        if isinstance(message, protocol.Commit) and machine.id.name == min(world.disks):
            message = replace(message, leader_id="other")
        request(roster, machine, message, entries)

    monkeypatch.setattr(Roster, "request", request_with_wrong_leader_id)
    run_until_step(world, 200)
    assert count_events(world, "slow_voters_replaced") > 0
    assert count_events(world, "resigned") == 0


def test_wrong_connection_id_ends_the_term(world):
    next(iter(get_leader(world)._roster.workers.values())).connection_id ^= 64
    run_until_step(world, 90)
    assert count_events(world, "resigned") == 1


def test_flipped_training_flag_is_restored_by_the_next_save(world):
    get_leader(world)._state.recovery.generation.is_training = False
    run_until_step(world, 60)
    assert get_leader(world).get_status(True).state == "running"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="most flags have no second copy")
def test_flipped_halting_flag_does_not_delay_a_stop(world):
    get_leader(world)._state.recovery.generation.is_halting = True
    next(iter(world.coordinators.values())).stop_job()
    world.clock.run_until(world.clock.now_s + 300, lambda: get_leader(world).is_done)
    assert get_leader(world).get_status(True).state == "stopped"
