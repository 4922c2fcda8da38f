"""The leader's work while a membership change stops the steps of a large simulated cluster.

`python -m tests.simulation.change_costs 200 1000 10000` prints it. Messages take at most 4 ms, and
the workers' computations no time, so a simulated stop shows only timeouts and round trips.
"""

import gc
import sys

from tests.simulation.meter import LeaderMeter
from tests.simulation.scaling import count_events, create_large_world, kill_machines
from tests.simulation.world import run_for
from tests.support.simulation.gray_failures import get_status

TIMEOUT_S = 300


def run_until_logged(world, name):
    """Stop at the very event, so that no later message is counted."""
    first_index = len(world.trace)

    def is_logged():
        return any(f" {name} " in line for line in world.trace[first_index:])

    world.clock.run_until(world.clock.now_s + TIMEOUT_S, is_logged)
    assert is_logged(), "\n".join(line[:200] for line in world.trace[-20:])


def measure_changes(machine_count, counts_lines=True):
    """Yield each change's name, the simulated seconds of its stop, and a LeaderMeter of that."""
    fields = {"replicas": 3, "step_count": 10_000, "archive_interval": 10_000}
    world = create_large_world(machine_count, min_workers=machine_count * 3 // 4, **fields)
    world.clock.draw_delay_s = lambda: world.clock.random.uniform(0, 0.004)
    while count_events(world, "saved") < 3 or get_status(world).state != "running":
        run_for(world, 1)
    names = list(world.workers)

    def pause_machines(paused_names):
        for name in paused_names:
            world.workers[name][0].is_paused = True

    def restart_machine():
        world.start_workers(names[0])
        run_until_logged(world, "generation_ended")

    changes = {
        "crash": lambda: kill_machines(world, names[:1]),
        "join": restart_machine,
        "tenth_silent": lambda: pause_machines(names[5::10]),
    }
    for name, start_change in changes.items():
        start_change()
        world.meter, started_at_s = LeaderMeter(counts_lines), world.clock.now_s
        run_until_logged(world, "training_resumed")
        yield name, world.clock.now_s - started_at_s, world.meter
        world.meter = None


def print_changes(machine_count):
    for name, stop_s, meter in measure_changes(machine_count, counts_lines=False):
        totals = meter.totals
        print(
            f"{machine_count:6} {name:13} stop {stop_s:5.2f} s; a machine: "
            f"{totals['message_count'] / machine_count:4.1f} messages, "
            f"{totals['byte_count'] / machine_count:5.0f} bytes; the leader's processor: "
            f"{1e3 * (totals['message_cost'] + totals['tick_cost']):5.0f} ms",
            flush=True,
        )


if __name__ == "__main__":
    gc.disable()  # collections of the simulated workers would be charged to the leader
    for argument in sys.argv[1:]:
        print_changes(int(argument))
