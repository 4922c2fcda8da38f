"""Random losses of any number of disks under --retire-after, with reused names and two stores."""

from random import Random

import pytest

from tests.simulation.faults import Faults
from tests.simulation.scaling import kill_machines
from tests.simulation.world import Scenario, World, run_for

FAULT_PHASE_S = 30
STEP_COUNT = 600  # no leader reaches it while there are two
STORE_FIELDS = {
    "private": {"is_exclusive": True},
    "two_private": {"has_separate_stores": True},
    "shared": {"is_exclusive": False},
}


def lead_with_each_store(world):
    """A coordinator with an empty store would begin a new run on empty machines."""
    for coordinator in world.coordinators.values():
        coordinator.kill()
    for host in ("coordinator-0", *world.separate_stores):
        world.start_coordinator(host)
        world.clock.run_until(60, lambda host=host: host in world.mirrors)
        if world.backup and not world.backup.history:
            world.backup.store_history(world.published)
        world.coordinators[host].kill()
    for host in list(world.coordinators):
        world.start_coordinator(host)
    return world.published


def retire_skipped_voters(world, host):
    """Without a witness, only an operator can say that they follow no other coordinator."""
    coordinator = world.coordinators[host]
    world.clock.run_until(
        world.clock.now_s + 300, lambda: world.mirrors[host].record.step == STEP_COUNT
    )
    run_for(world, 2)
    if groups := world.mirrors[host].record.unconfirmed:
        assert world.final_status is None
        names = {member.name for group in groups for member in group.members}
        assert coordinator.retire_machines(names, accepts_unknown_saves=True)


def run_history(seed, store_kind, has_backup):
    fields = STORE_FIELDS[store_kind] | {"has_backup": has_backup, "retire_after_s": 2}
    random = Random(seed)
    world = World(random, Scenario(3, step_count=STEP_COUNT, archive_interval=150, **fields))
    faults, absent_names = Faults(world), []

    def draw_names():
        names = sorted(world.workers.keys() - set(absent_names))
        return random.sample(names, random.randint(1, len(names)))

    def replace_disks():
        for name in draw_names():
            world.replace_disk(name)

    def replace_machines():
        kill_machines(world, names := draw_names())
        absent_names.extend(names)
        for _ in names:
            world.add_machine()

    def return_machines():
        while absent_names and len(world.workers) - len(absent_names) < 7:
            world.start_workers(absent_names.pop(random.randrange(len(absent_names))))

    def interrupt_backup():
        if backup := world.backup:
            backup.is_down = True
            world.clock.call_later(random.uniform(0, 4), setattr, backup, "is_down", False)

    choices = [replace_disks, replace_machines, return_machines, interrupt_backup]
    choices += [faults.restart_coordinator, faults.pause_coordinator, faults.partition_hosts]
    first, check_publication = lead_with_each_store(world), world.check_publication

    def check_record(history):
        """A paused leader may write an old record to its own store, which no reader then sees."""
        world.published = None
        check_publication(history)

    if world.separate_stores:
        world.check_publication = check_record
    try:
        while world.clock.now_s < FAULT_PHASE_S:
            fault = random.choice(choices)
            world.log("fault", fault.__name__, fault())
            run_for(world, random.expovariate(0.5))
        run_for(world, 5)
        # A coordinator that has never led has no ledger, and no record in a private store.
        host = max(world.mirrors, key=lambda key: world.mirrors[key].record.step)
        for coordinator in (item for item in world.coordinators.values() if item.host != host):
            coordinator.kill()
        if world.separate_stores and not world.backup:
            retire_skipped_voters(world, host)
        world.clock.run_until(world.clock.now_s + 300, lambda: world.final_status)
        assert world.final_status and world.final_status.run_id == first.record.run_id
    except AssertionError as error:
        lines = [line[:200] for line in world.trace if " saved " not in line]
        error.add_note(f"seed {seed}:\n" + "\n".join(lines[-80:]))
        raise


@pytest.mark.parametrize(
    "seeds", [range(2), pytest.param(range(2, 25), marks=pytest.mark.slow)], ids=str
)
@pytest.mark.parametrize("has_backup", [False, True])
@pytest.mark.parametrize("store_kind", STORE_FIELDS)
def test_job_finishes_without_an_operator_and_no_read_goes_back(store_kind, has_backup, seeds):
    for seed in seeds:
        run_history(seed, store_kind, has_backup)
