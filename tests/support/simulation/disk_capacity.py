"""Simulated disks of a fixed size, and the age of the checkpoint that has spare copies on them."""

from dataclasses import replace

from exactring.job.layout import STATE_BYTES_PER_VALUE, Layout
from tests.simulation.world import run_for
from tests.support.simulation.correlated_faults import count_fewest_copies, run_until_step
from tests.support.simulation.large_clusters import restart_coordinator

MAX_EXPOSURE_S = 12.0  # 12 failure timeouts are a minute by default


class DiskCapacity:
    """Replaces world.free_byte_counts with the space that the stored chunks leave."""

    def __init__(self, world, save_count):
        self._world = world
        self._sizes = (STATE_BYTES_PER_VALUE * Layout(world.run.job).chunk_value_counts).tolist()
        run_until_step(world, 5)
        share = world.run.options.replicas * sum(self._sizes) / len(world.disks)
        self._byte_counts = {}
        for name, (worker,) in world.workers.items():  # two recent saves, and save_count more
            held = sum(self._sizes[chunk] for chunk in worker.list_held_chunks())
            self._byte_counts[name] = 2 * held + int(save_count * max(share, held))
            world.disks[name].chunk_sizes = self._sizes
        world.free_byte_counts = self

    def get(self, name):
        byte_count = self._byte_counts[name] - self._count_used_bytes(name)
        assert byte_count >= 0, f"the disk of {name} is full"
        return byte_count

    def limit_free_space(self, name, save_count):
        """Leave room for save_count more saves, as if another program had filled the disk."""
        (worker,) = self._world.workers[name]
        save_byte_count = sum(self._sizes[chunk] for chunk in worker.list_held_chunks())
        self._byte_counts[name] = self._count_used_bytes(name) + save_count * save_byte_count

    def __contains__(self, name):
        return name in self._byte_counts

    def _count_used_bytes(self, name):
        return sum(self._world.disks[name].count_step_bytes().values())


def set_save_interval(world, interval_s):
    options = replace(world.run.options, save_interval_s=interval_s)
    world.run = replace(world.run, options=options)
    restart_coordinator(world)


def measure_exposures_s(world, first_step, last_step):
    """Return, for each save, the age of the newest checkpoint that has spare copies."""
    saved_at_s, ages_s = {}, []
    while not saved_at_s or max(saved_at_s) < last_step:
        run_until_step(world, max(saved_at_s, default=0) + 1)
        record, replica_count = world.published.record, world.run.options.replicas
        saved_at_s[record.step] = world.clock.now_s
        steps = (item.step for item in record.checkpoints)
        step = max((s for s in steps if count_fewest_copies(world, s) > replica_count), default=0)
        if record.step >= first_step:
            ages_s.append(world.clock.now_s - saved_at_s.get(step, 0.0))
    return ages_s


def measure_longest_exposure_s(world, last_step):
    """Return the highest age of the newest checkpoint with spare copies, from the first one on."""
    saved_at_s, ages_s, replica_count = {}, [], world.run.options.replicas
    while (record := world.published.record).step < last_step:
        saved_at_s.setdefault(record.step, world.clock.now_s)
        steps = (item.step for item in record.checkpoints)
        step = max((s for s in steps if count_fewest_copies(world, s) > replica_count), default=0)
        if step or ages_s:
            ages_s.append(world.clock.now_s - saved_at_s.get(step, 0.0))
        run_for(world, 0.05)
    return max(ages_s, default=world.clock.now_s)
