"""A supervisor's simulated processes, and the copies of a leaving machine's chunks."""

from exactring.cluster.machine.events import CopiesChecked, ProcessId, Role
from exactring.cluster.machine.leave import REQUIRED_COPY_COUNT
from tests.simulation.clock import Process


class SupervisedProcess(Process):
    def __init__(self, world, machine, process_id, supervisor):
        super().__init__(world.clock, machine)
        self._world, self.disk = world, world.disks[machine]
        self.id, self.supervisor, self.plan = process_id, supervisor, None

    def kill(self):
        self.exit(-9, is_fault=True)

    def exit(self, exit_code, is_fault=False):
        was_alive, self.is_alive = self.is_alive, False
        if was_alive and self.supervisor:
            self.supervisor.receive_exit(self, exit_code, is_fault)

    def send_report(self, report):
        if self.is_alive and self.supervisor:
            self.supervisor.receive_report(self, report)

    def copy_disk(self, peers, has_vote=False):
        """Report one attempt. Return the machines that have confirmed it, or None if too few."""
        world, published = self._world, self._world.published
        peers = {peer.machine: world.find_worker(peer.address[1]) for peer in peers}
        peers = {
            key: worker
            for key, worker in peers.items()
            if world.is_reachable(self, worker) and not worker.is_leaving
        }
        retention, confirmed, missing_steps = published and published.record.retention, set(), set()
        writable = [key for key in peers if key.name not in world.full_disks]
        for step, chunks in self.disk.chunks.items():
            if retention and step < retention.first_step and step not in retention.steps:
                continue
            for chunk in chunks:
                holders = [key for key, p in peers.items() if chunk in p.disk.chunks.get(step, ())]
                holders = list(dict.fromkeys(holders + writable))[:REQUIRED_COPY_COUNT]
                if len(holders) < REQUIRED_COPY_COUNT:
                    missing_steps.add(step)
                confirmed.update(holders)
                for key in holders:
                    peers[key].disk.add_chunks(step, [chunk])
        shortfall = f"steps {sorted(missing_steps)}" if missing_steps else None
        self.send_report(CopiesChecked(shortfall, len(peers), has_vote))
        return None if missing_steps else sorted(confirmed)


class LeaderlessHandover(SupervisedProcess):
    def __init__(self, world, machine, supervisor):
        super().__init__(world, machine, ProcessId(Role.LEADERLESS_HANDOVER), supervisor)
        self.call_later(world.timeout_s / 8, self._repeat_attempts)

    def _repeat_attempts(self):
        records = filter(None, (self.disk.state.record, self.disk.state.published))
        has_vote = any(m.disk_id == self.disk.disk_id for record in records for m in record.members)
        if self.copy_disk(self.disk.peers, has_vote) is None:
            self.call_later(self._world.timeout_s / 8, self._repeat_attempts)
