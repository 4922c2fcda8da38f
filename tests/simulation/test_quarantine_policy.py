"""The quarantine policy alone, and what a flapping machine costs a simulated cluster."""

from random import Random

import pytest

from exactring.cluster.control.context import Context
from exactring.cluster.control.events import Term
from exactring.cluster.control.health.findings import Finding
from exactring.cluster.control.health.quarantine_policy import (
    MAX_STORED_BLAME_COUNT,
    RULES,
    QuarantinePolicy,
)
from exactring.cluster.settings import RunOptions, RunSettings
from exactring.job.layout import Layout
from exactring.storage.commit_record import MachineId
from tests.simulation.scaling import (
    count_events,
    create_large_world,
    kill_machines,
    run_until_event,
)
from tests.simulation.world import run_for
from tests.support.jobs import build_job
from tests.support.simulation.gray_failures import get_status, list_quarantined

FAULTY_MACHINE = MachineId("faulty", "disk")


class PolicyDriver:
    """A policy with a failure timeout of 1 s, and a clock that the test advances."""

    def __init__(self, started_at_unix_s=0.0, expected_machines=(), machine_count=5):
        job, options = build_job(), RunOptions(failure_timeout_s=1.0)
        run = RunSettings(job=job, options=options, expected_machines=expected_machines)
        term = Term(
            leader_id="leader",
            stored_record=None,
            stored_epoch=0,
            mirror=None,
            is_exclusive=True,
            process_started_at_unix_s=0.0,
            started_at_unix_s=started_at_unix_s,
        )
        self.context, self._machine_count = Context(run, Layout(job), term, 50, 50), machine_count
        self.policy = QuarantinePolicy(self.context)

    def report(self, kind, weight=1.0, after_s=0.0, is_spare=True, machine=FAULTY_MACHINE):
        """Return the seconds for which machine is out after the finding."""
        self.context.now_s += after_s
        finding = Finding(machine, kind, "reason", weight)
        self.policy.evaluate_finding(finding, self._machine_count, lambda: is_spare)
        return self.measure_remaining_s(machine)

    def measure_remaining_s(self, machine=FAULTY_MACHINE):
        quarantine = self.policy.find_quarantine(machine)
        return quarantine.until_s - self.context.now_s if quarantine else 0


def test_quarantine_doubles_up_to_its_limit_and_starts_over_after_a_long_time():
    driver, durations_s = PolicyDriver(), [0]
    for _ in range(7):
        durations_s.append(driver.report("unusable", after_s=durations_s[-1]))
    assert durations_s[1:] == [2, 4, 8, 16, 32, 64, 64]
    assert driver.report("unusable", after_s=200) == 2


@pytest.mark.parametrize("kind", ["late_sender", "wrong_result"])
def test_second_finding_quarantines_unless_the_first_has_decayed(kind):
    driver, decay_s = PolicyDriver(), RULES[kind].decay_in_timeouts
    assert driver.report(kind) == driver.report(kind, after_s=decay_s + 1) == 0
    assert driver.report(kind, after_s=decay_s / 2) == pytest.approx(1.5 * decay_s)


@pytest.mark.parametrize(
    ("kind", "expected_machines", "is_kept"),
    [
        ("unusable", ("faulty",), False),
        ("wrong_result", (), False),
        ("wrong_result", ("faulty",), True),
        ("flapping", (), True),
        ("slow", (), True),
    ],
)
def test_needed_machine_is_kept_only_if_it_can_work(kind, expected_machines, is_kept):
    driver = PolicyDriver(expected_machines=expected_machines)
    assert (driver.report(kind, weight=2, is_spare=False) == 0) == is_kept


def test_slow_machine_stays_until_it_has_cost_two_changes():
    driver = PolicyDriver(machine_count=512)
    for duration_s in (0.6, 5.0):
        driver.policy.record_change(duration_s)
    assert [driver.report("slow", 0.5, after_s=0.6) > 0 for _ in range(3)] == [False, False, True]
    assert driver.measure_remaining_s() > 1.2 * 512


@pytest.mark.parametrize("seed", range(5))
def test_machine_that_fails_after_each_return_costs_under_a_tenth(seed):
    driver, generator, lost_s, absence_s = PolicyDriver(), Random(seed), 0.0, 0.0
    for _ in range(30):
        cost_s = generator.uniform(0.05, 1.4)
        absence_s = driver.report("flapping", cost_s, after_s=absence_s + cost_s)
        lost_s += cost_s
        assert lost_s <= 3 + (driver.context.now_s - 50) / 10


def test_backoff_of_a_flapping_machine_ends_at_three_times_its_decay_time():
    driver, durations_s = PolicyDriver(), [0]
    for _ in range(5):
        durations_s.append(driver.report("flapping", weight=2, after_s=durations_s[-1]))
    assert durations_s[1:] == [24, 48, 72, 72, 72]


@pytest.mark.parametrize("elapsed_s", [-1e6, 0, 100])
def test_next_leader_continues_quarantines_and_blame(elapsed_s):
    first, second = PolicyDriver(1e7), PolicyDriver(1e7 + elapsed_s)
    blamed = MachineId("blamed", "disk")
    first.report("wrong_result", machine=blamed)
    duration_s = first.report("wrong_result", weight=2)
    for index in range(2 * MAX_STORED_BLAME_COUNT):
        first.report("flapping", weight=2, machine=MachineId(str(index), "disk"))
    assert len(first.policy.export_blames()) == MAX_STORED_BLAME_COUNT
    second.policy.restore_blames(first.policy.export_blames())
    assert second.measure_remaining_s() == duration_s - max(0, elapsed_s)
    assert second.measure_remaining_s(blamed) == 0 < second.report("wrong_result", machine=blamed)


def freeze_machines(world, names):
    """Pause the machines until the job has gone on without them."""
    workers = [worker for name in names for worker in world.workers[name]]
    for worker in workers:
        worker.is_paused = True
        world.clock.call_later(1.5 * world.timeout_s, worker.resume)
    run_until_event(world, "training_resumed")


def test_machine_that_freezes_after_each_admission_stays_out_under_the_next_leader():
    world = create_large_world(5, timeout_s=1.0)
    run_until_event(world, "training_resumed")
    faulty = max(world.workers)
    freeze_machines(world, [faulty])
    run_until_event(world, "training_resumed")  # with its replicas on the others
    run_until_event(world, "training_resumed")
    assert get_status(world).machine_count == 5 and not list_quarantined(world)
    freeze_machines(world, [faulty])
    run_until_event(world, "saved")
    run_for(world, 0.5)
    world.coordinators["coordinator-0"].kill()
    world.start_coordinator("coordinator-0")
    run_until_event(world, "leader_elected")
    run_until_event(world, "saved")
    status = get_status(world)
    assert (status.machine_count, status.quarantined_machines) == (4, (faulty,))
    assert list_quarantined(world) == {faulty}


def measure_detection_s(world, names):
    """Freeze the machines, and return after how long they are dropped, once all train again."""
    frozen_at_s, workers = world.clock.now_s, [world.workers[name][0] for name in names]
    for worker in workers:
        worker.is_paused = True
    world.clock.run_until(frozen_at_s + 60, lambda: get_status(world).missing_machines == (*names,))
    detection_s = world.clock.now_s - frozen_at_s
    for worker in workers:
        worker.resume()
    run_for(world, world.timeout_s)
    return detection_s


@pytest.mark.parametrize(
    ("timeout_s", "frozen_count", "delay_s"),
    [(5, 1, 0), (10, 1, 0), (2, 1, 0), (5, 2, 0), (5, 1, 60)],
)
def test_suspect_is_lost_after_the_failure_timeout_and_blamed_if_that_repeats(
    timeout_s, frozen_count, delay_s
):
    world = create_large_world(6, timeout_s=timeout_s, step_count=1200)
    run_until_event(world, "training_resumed")
    names = sorted(world.workers)[:frozen_count]
    assert measure_detection_s(world, names) > 0.75 * timeout_s
    run_for(world, delay_s)
    assert get_status(world).machine_count == 6
    assert 0.75 * timeout_s < measure_detection_s(world, names) < timeout_s + 0.2
    assert list_quarantined(world) == (set(names) if (frozen_count, delay_s) == (1, 0) else set())


def test_machines_that_are_lost_together_are_not_blamed():
    world = create_large_world(12, timeout_s=1.0, min_workers=8)
    run_until_event(world, "training_resumed")
    names = sorted(world.workers)[:4]
    for _ in range(2):
        freeze_machines(world, names)
        while get_status(world).machine_count < 12:
            run_until_event(world, "training_resumed")
    kill_machines(world, names)
    run_until_event(world, "training_resumed")
    assert not count_events(world, "quarantined")
