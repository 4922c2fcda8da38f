"""Repairs on disks with little more room than the job's own saves need."""

import itertools
import statistics
from dataclasses import replace

import pytest

from exactring.cluster.control import events
from exactring.cluster.protocol import MarkPublished
from exactring.job.layout import STATE_BYTES_PER_VALUE, Layout
from exactring.storage.directories.file_systems import compute_file_system_id
from tests.simulation.disk import Disk
from tests.simulation.scaling import kill_machines, run_until_event
from tests.support.simulation.correlated_faults import (
    count_fewest_copies,
    create_world,
    destroy_machines,
    get_start_step,
    list_holders,
    run_until_step,
)
from tests.support.simulation.disk_capacity import MAX_EXPOSURE_S, DiskCapacity, measure_exposures_s
from tests.support.simulation.gray_failures import get_status
from tests.support.simulation.large_clusters import restart_coordinator


def set_free_space(world, save_count):
    """Give each disk room for its share of save_count saves."""
    state_bytes = STATE_BYTES_PER_VALUE * Layout(world.run.job).parameter_count
    byte_count = save_count * world.run.options.replicas * state_bytes // len(world.disks)
    world.free_byte_counts = dict.fromkeys(world.disks, byte_count)


def share_file_system(world):
    for disk in world.disks.values():
        disk.file_system_id = "shared"


def train_through_zone_outage(save_count):
    world = create_world(6, 200, zones="abc", archive_interval=20, spare_copies=0, min_workers=3)
    set_free_space(world, save_count)
    run_until_step(world, 50)
    destroy_machines(world, [name for name, zone in world.zones.items() if zone == "a"])
    run_until_step(world, 90)
    return world


@pytest.mark.parametrize(("save_count", "expected_count"), [(12, 2), (40, 3)])
def test_third_copies_leave_room_for_the_later_archives(save_count, expected_count):
    world = train_through_zone_outage(save_count)
    assert count_fewest_copies(world, 20) == expected_count


def test_surplus_copies_are_deleted_only_from_disks_with_low_space():
    world = create_world(6, 400, zones="abc", archive_interval=20, spare_copies=0, min_workers=3)
    run_until_step(world, 50)
    kill_machines(world, names := [name for name, zone in world.zones.items() if zone == "a"])
    run_until_step(world, 90)
    for name in names:
        world.start_workers(name)
    run_until_step(world, 130)
    assert count_fewest_copies(world, 20) == 4
    set_free_space(world, 2)
    run_until_step(world, 350)
    assert {len(world.list_copies(20, chunk)) for chunk in range(world.chunk_count)} == {3}
    assert not [item for item in world.list_unrepaired_chunks() if item[0] == 20]


@pytest.mark.parametrize("machine_count", [3, 4, 5])
def test_loss_of_all_holders_recomputes_one_interval(machine_count):
    world = create_world(machine_count, replicas=2)
    destroy_machines(world, list(world.workers)[machine_count:])
    set_free_space(world, 1000)
    run_until_step(world, 250)
    destroy_machines(world, names := list_holders(world))
    if machine_count == 3:  # one machine is neither a quorum nor a cluster
        world.add_machine()
        world.coordinators["coordinator-0"].handle(events.RetireRequested(tuple(names), False))
    run_until_event(world, "training_resumed")
    assert get_start_step(world) > 100


@pytest.mark.parametrize("machine_count", [4, 5, 8, 20])
@pytest.mark.usefixtures("many_chunks")
def test_disks_with_room_for_five_saves_always_have_a_spare_save(machine_count):
    world = create_world(machine_count, 600, archive_interval=600)
    DiskCapacity(world, 5.5)
    assert max(measure_exposures_s(world, 100, 500)) <= MAX_EXPOSURE_S


@pytest.mark.parametrize("machine_count", [4, 8])
@pytest.mark.usefixtures("many_chunks")
def test_disks_with_room_for_one_spare_save_replace_it(machine_count):
    world = create_world(machine_count, 600, archive_interval=600)
    DiskCapacity(world, 4)
    ages_s = measure_exposures_s(world, 200, 500)
    assert sum(age_s > MAX_EXPOSURE_S for age_s in ages_s) < 0.1 * len(ages_s)


@pytest.mark.parametrize(
    ("machine_count", "replicas", "max_exposed_share"), [(4, 3, 0.1), (7, 2, 0.1), (20, 3, 0.1)]
)
@pytest.mark.usefixtures("many_chunks")
def test_disks_without_room_for_three_saves_have_a_spare_save(
    machine_count, replicas, max_exposed_share
):
    world = create_world(machine_count, 600, archive_interval=600, replicas=replicas)
    DiskCapacity(world, 2.99)
    ages_s = measure_exposures_s(world, 200, 450)
    # Without a spare save, every age exceeds it. Each replacement has a gap until its copies exist.
    assert sum(age_s > MAX_EXPOSURE_S for age_s in ages_s) < max_exposed_share * len(ages_s)
    assert get_status(world).reason is None


@pytest.mark.usefixtures("many_chunks")
def test_space_that_is_being_freed_does_not_release_the_spare_save(monkeypatch):
    def answer_request(disk, request, entries, answer=Disk.answer_request):
        if isinstance(request, MarkPublished):
            disk.free_byte_count = 0
        return answer(disk, request, entries)

    world = create_world(4, 600, archive_interval=600)
    DiskCapacity(world, 2.99)
    monkeypatch.setattr(Disk, "answer_request", answer_request)
    assert statistics.median(measure_exposures_s(world, 200, 450)) <= MAX_EXPOSURE_S


@pytest.mark.usefixtures("many_chunks")
def test_loss_of_all_holders_with_low_free_space_recomputes_one_interval():
    world = create_world(7, 600, archive_interval=600, replicas=2)
    DiskCapacity(world, 2.99)
    run_until_step(world, 250)
    destroy_machines(world, list_holders(world))
    run_until_event(world, "training_resumed")
    assert get_start_step(world) > 100
    run_until_step(world, 300)  # DiskCapacity asserts that no disk is full


@pytest.mark.parametrize("machine_count", [4, 20])
@pytest.mark.usefixtures("many_chunks")
def test_status_names_the_disks_once_an_archive_takes_the_room_of_the_spare_save(machine_count):
    world = create_world(machine_count, 600, archive_interval=250)
    DiskCapacity(world, 2.6)
    run_until_step(world, 240)
    assert world.published.record.spare_saves and get_status(world).reason is None
    run_until_step(world, 400)
    assert not world.published.record.spare_saves
    assert f"no room for a spare save on {min(world.disks)}" in get_status(world).reason
    set_free_space(world, 100)
    run_until_step(world, 550)
    assert world.published.record.spare_saves and get_status(world).reason is None


@pytest.mark.usefixtures("many_chunks")
def test_spare_saves_make_room_for_the_archives():
    world = create_world(4, 280, archive_interval=50)
    DiskCapacity(world, 6.5)
    run_until_step(world, 130)
    assert world.published.record.spare_saves
    run_until_step(world, 280)
    assert not world.published.record.spare_saves


def test_one_full_disk_does_not_retain_the_first_spare_save():
    world = create_world(6, 600, archive_interval=600)
    world.free_byte_counts = {min(world.disks): 0}
    run_until_step(world, 400)
    assert min(item.step for item in world.published.record.spare_saves) > 250


def test_one_full_disk_of_a_small_cluster_retains_no_spare_save():
    world = create_world(4)
    world.free_byte_counts = {min(world.disks): 0}
    run_until_step(world, 200)
    assert not world.published.record.spare_saves


def test_slow_copies_shorten_the_interval():
    world = create_world(7, 1000, archive_interval=1000)
    world.copy_delays_s |= dict.fromkeys(world.disks, 5 * world.timeout_s)
    ages_s = measure_exposures_s(world, 350, 900)
    peaks_s = [age_s for age_s, next_s in itertools.pairwise(ages_s) if next_s < age_s]
    assert statistics.median(peaks_s) <= MAX_EXPOSURE_S  # a second round has the delay again


@pytest.mark.parametrize(("save_count", "expected_counts"), [(12, []), (1000, [4])])
def test_the_machines_of_train_share_their_free_space(save_count, expected_counts):
    world = create_world(5, archive_interval=25)
    world.run = replace(world.run, expected_machines=tuple(world.disks))
    restart_coordinator(world)
    share_file_system(world)
    set_free_space(world, save_count)
    run_until_step(world, 145)
    spares = world.published.record.spare_saves
    assert [count_fewest_copies(world, item.step) for item in spares] == expected_counts
    assert count_fewest_copies(world, 25) == 3


@pytest.mark.usefixtures("many_chunks")
@pytest.mark.parametrize("machine_count", [4, 8])
def test_spare_copies_of_archives_do_not_fill_a_shared_file_system(machine_count):
    world = create_world(machine_count, archive_interval=10)
    share_file_system(world)
    set_free_space(world, 40 * len(world.disks))  # the replicas of the 40 archives
    run_until_step(world, 45)
    assert count_fewest_copies(world, 20) == 3


def test_only_a_network_file_system_has_one_id_on_two_hosts():
    mounts = "1 0 0:{} / /data rw - nfs4 server:/loans rw\n2 0 0:9 / / rw - ext4 /dev/vda rw\n"
    hosts = [(device, mounts.format(device), f"boot-{device}") for device in (3, 4)]
    assert len({compute_file_system_id(*host) for host in hosts}) == 1
    assert len({compute_file_system_id(9, *host[1:]) for host in hosts}) == 2


@pytest.mark.parametrize(("save_count", "expected_count"), [(8 * 1500, 3), (8 * 10_000, 6)])
def test_spare_copies_reserve_room_for_at_most_2000_later_archives(save_count, expected_count):
    world = create_world(8, 400_000, archive_interval=20)
    set_free_space(world, save_count)
    share_file_system(world)
    run_until_step(world, 90)
    assert count_fewest_copies(world, 20) == expected_count


def test_disk_with_low_space_deletes_surplus_copies_as_fast_as_archives_are_added(monkeypatch):
    world = create_world(8, 1000, archive_interval=10)
    run_until_step(world, 200)
    assert count_fewest_copies(world, 150) == 6
    worker_type = type(next(iter(world.workers.values()))[0])
    delete_surplus = worker_type._delete_surplus

    def delete_two_archives(worker, connection, copies):
        """A real worker stops as soon as the reserved space is free."""
        steps = sorted({copy.step for copy in copies})[:2]
        delete_surplus(worker, connection, [copy for copy in copies if copy.step in steps])

    monkeypatch.setattr(worker_type, "_delete_surplus", delete_two_archives)
    set_free_space(world, 2)
    run_until_step(world, 400)
    chunks = range(world.chunk_count)
    assert max(len(world.list_copies(150, chunk)) for chunk in chunks) == 3


@pytest.mark.parametrize(("archive_interval", "is_reserve_large"), [(2, True), (200, False)])
def test_deletions_free_room_for_the_archives_until_the_next_probe(
    archive_interval, is_reserve_large
):
    world = create_world(8, 10_000, archive_interval=archive_interval)
    run_until_step(world, 230)
    assert count_fewest_copies(world, 200) == 6
    set_free_space(world, 25)  # more than three saves and 16 archives
    run_until_step(world, 280)
    assert count_fewest_copies(world, 200) == (3 if is_reserve_large else 6)


def test_one_round_frees_space_on_every_disk(monkeypatch):
    world, hosts = create_world(6, 1000, archive_interval=10), set()
    run_until_step(world, 120)
    worker_type = type(next(iter(world.workers.values()))[0])
    monkeypatch.setattr(worker_type, "_delete_surplus", lambda worker, *_: hosts.add(worker.host))
    set_free_space(world, 2)
    restart_coordinator(world)  # it probes all disks at once
    run_until_step(world, 160)
    assert hosts == set(world.disks)  # although none has answered


@pytest.mark.parametrize("is_voter", [False, True])
@pytest.mark.parametrize("copy_delay_s", [0, 8])
def test_surplus_copies_are_deleted_before_a_shrunk_disk_is_full(copy_delay_s, is_voter):
    world = create_world(6, 10_000, zones="abc", archive_interval=2, timeout_s=5.0)
    capacity = DiskCapacity(world, 100_000)
    run_until_step(world, 80)
    world.copy_delays_s |= dict.fromkeys(world.disks, copy_delay_s)
    run_until_step(world, 84)
    voters = {member.name for member in world.published.record.members}
    name = min(name for name in world.disks if (name in voters) == is_voter)
    capacity.limit_free_space(name, 20)
    for step in range(85, 140):
        run_until_step(world, step)
        assert capacity.get(name) > 0, f"the disk of {name} is full"


@pytest.mark.parametrize("zones", ["", "abc"])
def test_archives_move_off_a_disk_that_the_later_ones_would_fill(zones):
    world = create_world(6, 600, zones=zones, archive_interval=6, spare_copies=0)
    capacity = DiskCapacity(world, 400)
    capacity.limit_free_space(name := list_holders(world)[0], 40)
    for step in range(10, 600, 10):
        run_until_step(world, step)
        assert capacity.get(name) > 0, f"the disk of {name} is full"
    assert min(count_fewest_copies(world, step) for step in range(6, 580, 6)) == 3
