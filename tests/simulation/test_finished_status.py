import pytest

from tests.support.simulation.correlated_faults import create_world


@pytest.mark.parametrize("machine_count", [2, 3, 8])
def test_a_reader_sees_finished_only_after_a_machine_has_stored_the_end(machine_count):
    """Otherwise the next job refuses all machines, if the coordinator is killed at that moment."""
    world, answers = create_world(machine_count, step_count=20), []

    def record_answer(status):
        records = [disk.state.published for disk in world.disks.values()]
        answers.append((status.state, max(record.step for record in records if record)))

    world.clock.run_until(300, lambda: world.published and world.published.record.step == 20)
    coordinator = next(item for item in world.coordinators.values() if item.leader)
    coordinator.run(coordinator.read_status, record_answer)
    world.clock.run_until(world.clock.now_s + 0.5)
    assert answers == [("finished", 20)]


@pytest.mark.parametrize("machine_count", [2, 3, 8])
def test_a_reader_sees_until_step_only_after_a_machine_has_stored_the_end(machine_count):
    world, answers = create_world(machine_count, step_count=40, until_step=20), []

    def record_answer(status):
        records = [disk.state.published for disk in world.disks.values()]
        has_ended = any(record and record.is_stopped for record in records)
        answers.append((status.state, status.saved_step, has_ended))

    world.clock.run_until(300, lambda: world.published and world.published.record.step == 20)
    world.stalls |= dict.fromkeys(world.disks, (world.clock.now_s, world.clock.now_s + 0.3))
    world.clock.run_until(world.clock.now_s + 0.1)
    coordinator = next(item for item in world.coordinators.values() if item.leader)
    coordinator.run(coordinator.read_status, record_answer)
    world.clock.run_until(world.clock.now_s + 0.5)
    assert answers == [("stopped", 20, True)]
