"""When the leader has the machines restore the copies of an unexported inactive run."""

import pytest

from exactring.cluster import protocol
from exactring.cluster.control.copies.disk_space import compute_reserve, divide_job_space
from exactring.cluster.control.copies.inactive_runs import RETURN_WAIT, START_WAIT
from exactring.storage.commit_record import MachineId, RetainedRun
from tests.simulation.scaling import kill_machines
from tests.simulation.worker import Worker
from tests.simulation.world import run_for
from tests.support.simulation.correlated_faults import destroy_machines
from tests.support.simulation.handover import list_exit_codes, terminate_machines
from tests.support.simulation.large_clusters import get_leader
from tests.support.simulation.steady_worlds import create_steady_world


@pytest.fixture
def world(request, monkeypatch):
    """Its requests has each machine's last RestoreCopies."""
    fields = {"timeout_s": 1.0, "stable_count": 3} | getattr(request, "param", {})
    world, receive = create_steady_world(6, **fields), Worker.receive
    world.requests = {}

    def answer_request(worker, connection, message):
        if isinstance(message, protocol.RestoreCopies):
            world.requests[worker.host] = message
            connection.send(protocol.CopiesRestored(message.number, is_complete=True))
        receive(worker, connection, message)

    monkeypatch.setattr(Worker, "receive", answer_request)
    run = RetainedRun(
        run_id="earlier",
        settings_hash="0" * 64,
        job_hashes=("0" * 64,),
        step=1,
        chain_hash="0" * 64,
        record_order=(1, 1),
        holders=(MachineId("gone", "gone"),),
    )
    get_leader(world)._discovery.catalog.add_runs([run])
    run_for(world, 2 * START_WAIT)
    assert world.requests.keys() == world.workers.keys()
    return world


def test_short_absence_starts_no_sweep(world):
    world.requests.clear()
    kill_machines(world, [name := min(world.workers)])
    run_for(world, RETURN_WAIT / 2)
    world.start_workers(name)
    run_for(world, 2 * START_WAIT)
    assert not world.requests


@pytest.mark.parametrize("absence_s", [1.5, 2 * RETURN_WAIT])
def test_machine_that_is_absent_when_a_sweep_begins_is_asked_later(world, absence_s):
    lost, restarted = sorted(world.preemptible_names)[:2]
    destroy_machines(world, [lost])
    run_for(world, RETURN_WAIT - 1)
    kill_machines(world, [restarted])
    world.requests.clear()
    run_for(world, absence_s)
    world.start_workers(restarted)
    run_for(world, 2)
    assert world.requests.keys() == world.workers.keys()


@pytest.mark.parametrize(
    "world", [{}, {"step_count": 20}], ids=["running", "finished"], indirect=True
)
def test_sweep_leaves_room_for_the_archives_and_the_stable_copies(world):
    for reserve in (request.reserve for request in world.requests.values()):
        assert (
            min(reserve.later_byte_count, reserve.stable_byte_count) > reserve.save_byte_count > 0
        )


@pytest.mark.parametrize("world", [{"step_count": 20, "archive_interval": 1}], indirect=True)
def test_sweep_reserves_nothing_for_the_archives_that_exist(world):
    for reserve in (request.reserve for request in world.requests.values()):
        assert reserve.later_byte_count < 5 * reserve.save_byte_count


def test_peer_list_gives_the_leaders_reserve_for_any_remaining_machines(monkeypatch):
    spaces, receive = {}, Worker.receive

    def record_job_space(worker, connection, message):
        if isinstance(message, protocol.Peers):
            spaces[worker.host] = message.job_space
        receive(worker, connection, message)

    monkeypatch.setattr(Worker, "receive", record_job_space)
    leader = get_leader(create_steady_world(12, min_workers=3))
    context, machines = leader._context, leader._roster.list_usable()
    for count, space in enumerate(spaces.values(), 1):
        expected = compute_reserve(context, context.head_step, machines[:count])
        actual = divide_job_space(space, count, count)
        assert actual.later_byte_count >= expected.later_byte_count > 0
    assert len(spaces) == 12


def test_leave_of_full_voters_completes_the_adoption_of_their_run():
    world = create_steady_world(6, timeout_s=5.0, until_step=20)
    names = list(world.workers)[:3]
    world.full_disks.update(names)
    world.add_machine()
    run_for(world, 200)
    voters = tuple(MachineId(name, world.disks[name].disk_id) for name in names)
    run = RetainedRun(
        run_id="earlier",
        settings_hash="0" * 64,
        job_hashes=("0" * 64,),
        step=1,
        chain_hash="0" * 64,
        record_order=(1, 1),
        holders=voters,
        predecessors=(voters,),
    )
    get_leader(world)._discovery.catalog.add_runs([run])
    run_for(world, 1)
    assert world.published.record.retained_runs[0].predecessors
    world.full_disks.clear()  # their reserved space
    terminate_machines(world, names, notice_s=60)
    assert list_exit_codes(world, names) == [0] * 3


@pytest.mark.parametrize(
    ("is_finished", "is_exported", "exit_code"),
    [(False, False, 6), (False, True, 6), (True, False, 0), (True, True, 0)],
)
def test_finished_job_keeps_three_voters_for_an_adopted_run(is_finished, is_exported, exit_code):
    world = create_steady_world(6, timeout_s=1.0, step_count=20)
    destroy_machines(world, list(world.workers)[3:5])
    run_for(world, 2)
    terminate_machines(world, list(world.workers)[3:], notice_s=60)
    run = RetainedRun(
        run_id="earlier",
        settings_hash="0" * 64,
        job_hashes=("0" * 64,),
        step=1,
        chain_hash="0" * 64,
        record_order=(1, 1),
        holders=() if is_exported else (MachineId("gone", "gone"),),
        is_finished=is_finished,
    )
    get_leader(world)._discovery.catalog.add_runs([run])
    run_for(world, 1)
    terminate_machines(world, names := list(world.workers)[:1], notice_s=60)
    assert list_exit_codes(world, names) == [exit_code]
    assert len(world.published.record.members) == (3 if exit_code else 2)
