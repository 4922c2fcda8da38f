"""The leader's work in a large simulated cluster, per save and per failure.

`python -m tests.simulation.scaling 100 1000 10000` prints it, with processor time as the cost.
"""

import gc
import sys
from random import Random

from tests.simulation.meter import LeaderMeter
from tests.simulation.world import Scenario, World

PHASE_TIMEOUT_S = 120


def create_large_world(machine_count, seed=0, **scenario_fields):
    fields = {"is_exclusive": True, "worker_count": 1, "timeout_s": 5.0} | scenario_fields
    return World(Random(seed), Scenario(min_machine_count=machine_count, **fields))


def count_events(world, name):
    return sum(f" {name} " in line for line in world.trace)


def find_last_event_time_s(world, name):
    return float(next(line for line in reversed(world.trace) if f" {name} " in line).split()[0])


def list_generation_end_reasons(world):
    lines = (line for line in world.trace if " generation_ended " in line)
    return [line.split("'reason': '")[1].split("'")[0] for line in lines]


def run_until_event(world, name):
    """Run until a leader logs the event name once more."""
    expected_count, deadline_s = count_events(world, name) + 1, world.clock.now_s + PHASE_TIMEOUT_S
    while count_events(world, name) < expected_count:
        assert world.clock.now_s < deadline_s, "\n".join(line[:200] for line in world.trace[-20:])
        world.clock.run_until(world.clock.now_s + 0.06)


def kill_machines(world, names):
    for name in names:
        for worker in world.workers[name]:
            worker.kill()


def measure_phases(machine_count, counts_lines=True):
    """Return a LeaderMeter for each phase. Each ends with a published save."""
    world, meters = create_large_world(machine_count, min_workers=machine_count * 3 // 4), {}
    names = list(world.workers)

    def restart_coordinator():
        world.coordinators["coordinator-0"].kill()
        world.start_coordinator("coordinator-0")

    phases = {
        "start": (lambda: None, "generation_started"),
        "save": (lambda: None, None),
        "one_lost": (lambda: kill_machines(world, names[:1]), "generation_started"),
        "new_leader": (restart_coordinator, "leader_elected"),
        "tenth_lost": (lambda: kill_machines(world, names[5::10]), "generation_started"),
    }
    for name, (inject_fault, event) in phases.items():
        world.meter = meters[name] = LeaderMeter(counts_lines)
        inject_fault()
        for awaited_event in filter(None, (event, "saved")):
            run_until_event(world, awaited_event)
    return meters


def print_phases(machine_count):
    for name, meter in measure_phases(machine_count, counts_lines=False).items():
        totals = meter.totals
        per_machine = {key: value / machine_count for key, value in totals.items()}
        print(
            f"{machine_count:6} {name:10} a machine: {per_machine['message_count']:5.1f} messages,"
            f" {per_machine['byte_count']:6.0f} bytes, {1e6 * per_machine['message_cost']:5.0f} us;"
            f" a tick {1e6 * per_machine['tick_cost'] / totals['tick_count']:5.1f} us,"
            f" the longest {1e6 * meter.max_tick_cost / machine_count:5.0f} us",
            flush=True,
        )


if __name__ == "__main__":
    gc.disable()  # collections of the simulated workers would be charged to the leader
    for argument in sys.argv[1:]:
        print_phases(int(argument))
