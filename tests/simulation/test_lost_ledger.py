"""A ledger that was lost with its voters is recomputed, in whichever order its copies return."""

import dataclasses

import pytest
from msgspec.structs import replace

from exactring.job.spec import Exclusion
from tests.simulation.scaling import kill_machines
from tests.simulation.world import run_for
from tests.support.simulation.correlated_faults import (
    create_world,
    destroy_machines,
    run_until_step,
)
from tests.support.simulation.head_evidence import STEP_COUNT
from tests.support.simulation.large_clusters import restart_coordinator


@pytest.mark.parametrize("is_edited", [False, True])
@pytest.mark.parametrize("delay_s", [0, 1, 30])
def test_machine_with_a_longer_copy_returns_after_the_recomputation_began(delay_s, is_edited):
    world = create_world(4, STEP_COUNT)
    run_until_step(world, 20)
    short_copy_name, long_copy_name, *voter_names = sorted(world.workers)
    kill_machines(world, [short_copy_name])
    run_until_step(world, 50)
    kill_machines(world, [long_copy_name])
    run_until_step(world, 70)
    if is_edited:
        job = replace(world.run.job, exclusions=(Exclusion(start=0, stop=9, from_step=90),))
        world.run, world.ledger = dataclasses.replace(world.run, job=job), world.get_ledger(job)
        restart_coordinator(world)
    run_until_step(world, 110)
    world.mirrors.clear()
    world.clock.call_later(0.1, world.start_workers, short_copy_name)
    destroy_machines(world, voter_names)
    restart_coordinator(world)
    run_for(world, 3)
    assert world.coordinators["coordinator-0"].retire_machines(tuple(voter_names))
    run_for(world, delay_s)
    world.start_workers(long_copy_name)
    run_until_step(world, STEP_COUNT)
    assert any(record.lost_head for record in world.proposals)
