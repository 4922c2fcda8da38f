"""What the stable machines of a simulated cluster hold."""

from tests.support.simulation.correlated_faults import run_until_step

MAX_RECOMPUTED_S = 12.0  # 12 failure timeouts are a minute by default


def list_stable_names(world):
    return sorted(world.disks.keys() - world.preemptible_names)


def has_stable_copy(world, step):
    chunk_sets = (world.disks[name].chunks.get(step, ()) for name in list_stable_names(world))
    return len(set().union(*chunk_sets)) == world.chunk_count


def measure_longest_exposure_s(world, last_step):
    """Return the highest age, at any save, of the newest checkpoint on the stable machines."""
    saved_at_s, ages_s = {0: 0.0}, []
    while max(saved_at_s) < last_step:
        run_until_step(world, max(saved_at_s) + 1)
        saved_at_s[world.published.record.step] = world.clock.now_s
        steps = (item.step for item in world.published.record.checkpoints)
        step = max((step for step in steps if has_stable_copy(world, step)), default=0)
        ages_s.append(world.clock.now_s - saved_at_s[step])
    return max(ages_s)
