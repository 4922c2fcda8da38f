"""Random faults within the fault model, followed by a liveness phase."""

from random import Random

from exactring.cluster.control import events
from tests.simulation.disk import Disk
from tests.simulation.operator import Operator
from tests.simulation.world import STEP_COUNT, Scenario, World

FAULT_PHASE_S = 14.0
HALF_OUTAGE_S = 2
LIVENESS_LIMIT_S = 200.0


class Faults:
    """Any number of crashes, pauses and partitions; plus rollbacks of the store or of disks."""

    def __init__(self, world):
        self._world, self._random = world, world.clock.random
        self.destroyed = []
        self._snapshots, self._store_backups = {}, [(None, 0)]
        self._faults = [
            self.kill_worker,
            self.restart_machine,
            self.pause_worker,
            self.restart_coordinator,
            self.pause_coordinator,
            self.partition_hosts,
            self.cut_link,
            self.fill_disk,
            self.stall_disk,
            self.lose_chunks,
            self.restart_everything,
            world.add_machine,
        ]
        if world.scenario.has_notices:
            self._faults += [self.terminate_machines] * 4
        if world.scenario.zones:
            self._faults += [self.restart_zone] * 2
        if world.scenario.has_joint_rollback:
            self._faults += [self.roll_back_store_and_disk] * 4
        elif world.scenario.has_outdated_half:
            self._faults += [self.outdate_half] * 4
        elif world.scenario.has_lost_voters:
            self._faults += [self.destroy_voters] * 4
        elif world.scenario.has_retirement:
            self._faults += [self.destroy_machine] * 4
        elif self._random.random() < 0.5:
            self._faults += [self.roll_back_store] * 2
        else:
            self._faults += [self.roll_back_disk, self.roll_back_disk, self.destroy_machine]
        self._target_machine = self._draw_machine()

    def inject_fault(self):
        world = self._world
        self._store_backups.append((world.store.record, world.store.epoch))
        self._snapshots.setdefault(self._target_machine, [])
        if self._target_machine in world.disks:
            self._snapshots[self._target_machine].append(
                world.disks[self._target_machine].take_snapshot()
            )
        fault = self._random.choice(self._faults)
        world.log("fault", fault.__name__, fault())

    def _draw_machine(self):
        return self._random.choice(sorted(self._world.workers))

    def _undo_later(self, function, *arguments):
        self._world.clock.call_later(self._random.choice([0.02, 0.5, 1.5, 4]), function, *arguments)

    def kill_worker(self):
        worker = self._random.choice(self._world.workers[self._draw_machine()])
        worker.kill()
        self._undo_later(self._world.start_workers, worker.host)
        return worker.host

    def restart_machine(self, name=None):
        name = name or self._draw_machine()
        for worker in self._world.workers[name]:
            worker.kill()
        self._undo_later(self._world.start_workers, name)
        return name

    def terminate_machines(self):
        world, notice_s = self._world, self._random.choice([0.2, 3])
        names = {self._draw_machine() for _ in range(self._random.randint(1, 3))}
        for name in sorted(names):
            for worker in world.workers[name]:
                worker.run(worker.terminate, notice_s)
            for delay_s in (0.1, 4.1):  # a paused worker gets the signal later
                world.clock.call_later(notice_s + delay_s, world.start_workers, name)
        return sorted(names)

    def restart_zone(self):
        world = self._world
        zone = world.zones[self._draw_machine()]
        return [self.restart_machine(name) for name in world.workers if world.zones[name] == zone]

    def _pause(self, process):
        process.is_paused = True
        self._undo_later(process.resume)
        return process.host

    def pause_worker(self):
        return self._pause(self._random.choice(self._world.workers[self._draw_machine()]))

    def _draw_coordinator(self):
        coordinators = list(self._world.coordinators.values())
        return self._random.choice([c for c in coordinators if c.leader] or coordinators)

    def pause_coordinator(self):
        return self._pause(self._draw_coordinator())

    def restart_coordinator(self, coordinator=None):
        coordinator = coordinator or self._draw_coordinator()
        coordinator.kill()
        self._undo_later(self._world.start_coordinator, coordinator.host)
        return coordinator.host

    def restart_everything(self):
        for name in self._world.workers:
            self.restart_machine(name)
        for coordinator in self._world.coordinators.values():
            self.restart_coordinator(coordinator)

    def _cut(self, links):
        self._world.cut_links |= links
        self._undo_later(self._world.cut_links.difference_update, links)

    def partition_hosts(self):
        hosts = [*self._world.workers, *self._world.coordinators]
        side = self._random.sample(hosts, self._random.randint(1, len(hosts) - 1))
        links = {(left, right) for left in side for right in hosts if right not in side}
        is_one_way = self._random.random() < 0.3
        self._cut(links if is_one_way else links | {(right, left) for left, right in links})
        return side

    def cut_link(self):
        link = tuple(self._random.sample(sorted(self._world.workers), 2))
        self._cut({link})
        return link

    def fill_disk(self):
        name = self._draw_machine()
        self._world.full_disks.add(name)
        self._undo_later(self._world.full_disks.discard, name)
        return name

    def stall_disk(self):
        name, now_s = self._draw_machine(), self._world.clock.now_s
        self._world.stalls[name] = now_s, now_s + self._random.choice([1, 5])
        return name

    def lose_chunks(self):
        chunk = self._random.randrange(self._world.chunk_count)
        for disk in self._world.disks.values():
            if self._random.random() < 0.8:
                disk.chunks = {step: chunks - {chunk} for step, chunks in disk.chunks.items()}

    def roll_back_store(self):
        world = self._world
        # A new run is told from a forgotten one only by hearing a machine that knows it.
        knows_run = all(disk.state.published for disk in world.disks.values())
        backups = [backup for backup in self._store_backups if backup[0] or knows_run]
        if backups:
            self._restore_store(self._random.choice(backups))

    def _restore_store(self, backup):
        world = self._world
        world.store.record, world.store.epoch = backup
        world.store.holder, world.store.expires_at_s = None, 0.0
        world.mirrors.clear()
        if world.is_exclusive:
            self.restart_coordinator()
        if world.store.record is None and world.add_machine in self._faults:
            self._faults.remove(world.add_machine)

    def outdate_half(self):
        """Stop half of the machines. Later, swap them for the others and roll the store back."""
        world, backup = self._world, self._store_backups[-1]
        names = self._random.sample(sorted(world.workers), len(world.workers))
        outdated, current = names[: len(names) // 2], names[len(names) // 2 :]
        if backup[0]:
            self._stop_machines(outdated)
            world.clock.call_later(HALF_OUTAGE_S, self._stop_machines, current)
            world.clock.call_later(HALF_OUTAGE_S, self._restore_store, backup)
        return outdated

    def _stop_machines(self, names):
        for name in names:
            for worker in self._world.workers[name]:
                worker.kill()
            self._world.clock.call_later(HALF_OUTAGE_S, self._world.start_workers, name)

    def roll_back_disk(self):
        world, name = self._world, self._target_machine
        if name in world.disks:
            self.restart_machine(name)
            empty_disk = Disk(world.create_id("disk"))
            world.disks[name] = self._random.choice(
                [empty_disk, *self._snapshots[name]]
            ).take_snapshot()
        return name

    def roll_back_store_and_disk(self):
        if all(len(record.members) >= 5 for record in self._world.proposals):
            self.roll_back_store()
            return self.roll_back_disk()
        return "omitted, because a membership had fewer than 5 machines"

    def destroy_voters(self):
        world = self._world
        names = [m.name for m in world.published.record.members] if world.published else []
        copies = (disk.state.published for name, disk in world.disks.items() if name not in names)
        if self.destroyed or not any(copies):
            return "omitted, because no non-voter has the history or voters were already lost"
        return [self.destroy_machine(name) for name in names]

    def destroy_machine(self, name=None):
        world, name = self._world, name or self._target_machine
        if name in world.disks:
            self.restart_machine(name)
            del world.workers[name], world.disks[name]
            self.destroyed.append(name)
            world.add_machine()
        return name


def run_history(seed, scenario=None):
    """Run one history, and return its world. Raises AssertionError if a promise is broken."""
    world = World(Random(seed), scenario or Scenario())
    clock, faults = world.clock, Faults(world)
    Operator(world, faults).schedule_commands()
    try:
        fault_at_s = 0.0
        while (fault_at_s := fault_at_s + clock.random.expovariate(1.2)) < FAULT_PHASE_S:
            clock.call_later(fault_at_s, faults.inject_fault)
        clock.run_until(FAULT_PHASE_S + 5)
        _run_liveness_phase(world, faults)
    except AssertionError as error:
        error.add_note(f"seed {seed}:\n" + "\n".join(world.trace[-80:]))
        raise
    return world


def _has_last_checkpoint(world):
    """A job that has failed recomputes nothing."""
    copies = (world.list_copies(STEP_COUNT, chunk) for chunk in range(world.chunk_count))
    return bool(world.scenario.overflow_step) or all(copies)


def _has_lost_one_of_two_first_voters(world, destroyed_names):
    """Only then is accepts_unknown_saves needed: the store cannot be told from a lost one."""
    return world.published is None and any(
        len(record.members) == 2 and any(m.name in destroyed_names for m in record.members)
        for record in world.proposals
    )


def _run_liveness_phase(world, faults):
    """With every fault undone and destroyed machines retired, the job finishes and is repaired."""
    clock, leaders = world.clock, []
    while clock.now_s < LIVENESS_LIMIT_S:
        leaders = [c for c in world.coordinators.values() if c.leader]
        for coordinator in leaders:
            if set(faults.destroyed) & set(coordinator.leader.get_status(False).missing_machines):
                coordinator.handle(events.RetireRequested(tuple(faults.destroyed)))
                if _has_lost_one_of_two_first_voters(world, faults.destroyed):
                    coordinator.handle(events.RetireRequested(tuple(faults.destroyed), True))
        clock.run_until(clock.now_s + 1)
        is_done = world.final_status and any(c.leader and c.leader.is_done for c in leaders)
        if is_done and not world.list_unrepaired_chunks() and _has_last_checkpoint(world):
            break
    statuses = [c.leader.get_status(True) for c in leaders if c.leader]
    last_step = (world.scenario.overflow_step or STEP_COUNT + 1) - 1
    assert world.final_status and world.final_status.saved_step == last_step, statuses
    assert not world.list_unrepaired_chunks(), world.list_unrepaired_chunks()
    assert _has_last_checkpoint(world)
    assert clock.now_s < LIVENESS_LIMIT_S, statuses
    assert not world.refusals, world.refusals
