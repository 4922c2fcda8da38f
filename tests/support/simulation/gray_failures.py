"""Helpers that simulation/test_gray_failures.py shares with other tests."""

import re

from msgspec.structs import replace

from exactring.cluster.protocol import Heartbeat, TimeUsage
from tests.simulation.scaling import (
    create_large_world,
    run_until_event,
)

HEALTHY = TimeUsage(
    duration_s=1,
    working_s=0.5,
    processor_s=0.5,
    waiting_s=0.5,
    transit_s=0.05,
    slowest_transit_s=0.01,
    received_byte_count=30_000_000,
)
WAITING = replace(HEALTHY, working_s=0.1, processor_s=0.1, waiting_s=0.9)
FAULTY_RANK = 2


def create_training_world(machine_count=16, **scenario_fields):
    world = create_large_world(machine_count, timeout_s=0.5, **scenario_fields)
    run_until_event(world, "training_resumed")
    return world, sorted(world.workers)[FAULTY_RANK]


def get_status(world):
    return world.coordinators["coordinator-0"].leader.get_status(True)


def list_quarantined(world):
    lines = (line for line in world.trace if " quarantined {" in line)
    return {re.search(r"machine-\d+", line)[0] for line in lines}


def report_usage(world, faulty, faulty_usage, other_usage):
    world.create_heartbeat = lambda name: Heartbeat(
        0.0, usage=faulty_usage if name == faulty else other_usage
    )
