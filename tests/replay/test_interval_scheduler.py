"""The scheduler against simulated machines, whose steps take one report each."""

import random
from dataclasses import replace

import pytest

from exactring.cluster.sizing import is_faster_than_ring
from exactring.replay.intervals.messages import Mismatch
from exactring.replay.intervals.progress import MAX_ATTEMPT_COUNT
from exactring.replay.intervals.scheduler import Scheduler
from tests.replay.simulated_intervals import (
    INTERVAL_STEP_COUNT,
    SNAPSHOT_STEP_COUNT,
    TICK_S,
    SimulatedMachine,
    build_job,
    build_run,
    create_scheduler,
    run_ticks,
)


def test_each_interval_gets_a_machine_and_idle_machines_duplicate():
    scheduler = create_scheduler(build_run(10))
    machines = [SimulatedMachine(f"m{index}") for index in range(16)]
    tick = run_ticks(scheduler, machines, tick_count=3)
    start_steps = [item.task.start_step for machine in machines for item in machine.assignments]
    assert (len(start_steps), len(set(start_steps))) == (16, 10)
    duplicated = next(
        m for m in machines if start_steps.count(m.assignments[0].task.start_step) > 1
    )
    machines.remove(duplicated)
    assert run_ticks(scheduler, machines, tick) <= INTERVAL_STEP_COUNT + 3
    assert scheduler.describe_state() == ("finished", None, 0)


def test_a_restarted_machine_continues_from_its_snapshot():
    scheduler = create_scheduler(build_run(4))
    machines = [SimulatedMachine(f"m{index}") for index in range(4)]
    tick = run_ticks(scheduler, machines, tick_count=15)
    machines[2].restart()
    assert run_ticks(scheduler, machines, tick) <= INTERVAL_STEP_COUNT + SNAPSHOT_STEP_COUNT + 1
    assert machines[2].computed_steps[13:16] == [54, 53, 54]


def test_a_machine_that_reports_but_never_steps_delays_neither_the_end_nor_a_stop():
    for is_stopped in (False, True):
        scheduler, hung = create_scheduler(build_run(2)), SimulatedMachine("hung")
        hung.run_step = lambda task, report: report
        machines = [hung, SimulatedMachine("healthy")]
        tick = run_ticks(scheduler, machines, tick_count=2)
        if is_stopped:
            scheduler.request_stop()
        assert run_ticks(scheduler, machines, tick) < 100
        assert scheduler.describe_state()[0] == ("stopped" if is_stopped else "finished")


def test_no_more_intervals_run_than_requested():
    scheduler = create_scheduler(build_run(6, max_parallel_count=2))
    machines = [SimulatedMachine(f"m{index}") for index in range(5)]
    tick = 0
    while not scheduler.is_done:
        tick = run_ticks(scheduler, machines, tick, 1)
        open_starts = {i.start_step for i in scheduler.progress.list_open_intervals(120)}
        starts = {item.task.start_step for machine in machines for item in machine.assignments}
        assert len(starts & open_starts) <= 2
    assert scheduler.progress.find_head().step == 120


def test_the_last_intervals_of_one_host_get_the_free_threads():
    scheduler = create_scheduler(build_run(5, max_parallel_count=3, is_one_host=True))
    machine = SimulatedMachine("host")
    tick = run_ticks(scheduler, [machine], tick_count=2)
    assert [item.thread_count for item in machine.assignments] == [3, 3, 2]
    run_ticks(scheduler, [machine], tick, INTERVAL_STEP_COUNT)
    assert [item.thread_count for item in machine.assignments] == [4, 4]


def test_the_lowest_mismatch_wins_although_a_higher_one_is_confirmed_first():
    def find_mismatch(step):
        return Mismatch(step, f"step {step} differs", "") if step in (39, 41) else None

    scheduler = create_scheduler(build_run(4))
    machines = [SimulatedMachine(f"m{index}", find_mismatch) for index in range(6)]
    run_ticks(scheduler, machines)
    assert scheduler.describe_state() == ("failed", "step 39 differs", 4)
    assert scheduler.progress.find_head().step == 36
    assert sum(39 in machine.computed_steps for machine in machines) >= 2
    assert not any(80 in machine.computed_steps for machine in machines)


def test_a_machine_that_always_computes_wrongly_causes_no_mismatch():
    scheduler = create_scheduler(build_run(3))
    faulty = SimulatedMachine("faulty", lambda step: Mismatch(step, "differs", "same"))
    run_ticks(scheduler, [faulty, SimulatedMachine("healthy")])
    assert scheduler.describe_state() == ("finished", None, 0)


def test_results_that_never_repeat_are_an_error_and_not_a_mismatch():
    digests = iter(range(100))
    scheduler = create_scheduler(build_run(1))
    run_ticks(scheduler, [SimulatedMachine("m", lambda s: Mismatch(s, "x", str(next(digests))))])
    state, reason, exit_code = scheduler.describe_state()
    assert (state, exit_code) == ("failed", 1)
    assert f"{MAX_ATTEMPT_COUNT} attempts" in reason


@pytest.mark.parametrize(
    ("options", "fields", "cause"),
    [({"min_workers": 2}, {}, "min_workers = 2"), ({}, {"memory_bytes": 1 << 20}, "MiB of memory")],
)
def test_the_replay_pauses_and_names_the_cause(options, fields, cause):
    scheduler, machine = create_scheduler(build_run(2, **options)), SimulatedMachine("m", **fields)
    run_ticks(scheduler, [machine], tick_count=3)
    state, reason, _ = scheduler.describe_state()
    assert (state, machine.computed_steps) == ("paused", [])
    assert cause in reason


def test_reports_of_another_replay_do_not_count():
    run, machine = build_run(2), SimulatedMachine("m")
    run_ticks(create_scheduler(run), [machine], tick_count=INTERVAL_STEP_COUNT)
    scheduler = create_scheduler(replace(run, replay_id="another"))
    run_ticks(scheduler, [machine], tick_count=1)
    assert scheduler.progress.find_head() is None


@pytest.mark.parametrize("seed", range(40))
def test_random_failures_never_advance_the_prefix_past_a_step_that_was_not_computed(seed):
    generator = random.Random(seed)
    interval_count = generator.randint(1, 8)
    until_step = generator.randint(1, interval_count * INTERVAL_STEP_COUNT)
    wrong_steps = generator.sample(range(1, 200), generator.choice([0, 0, 3]))
    run = build_run(interval_count, generator.randint(1, 8), until_step=until_step)

    def find_mismatch(step):
        return Mismatch(step, str(step), "") if step in wrong_steps else None

    machines = [
        SimulatedMachine(f"m{index}", find_mismatch, thread_count=generator.choice([4, 8, 32]))
        for index in range(generator.randint(1, 6))
    ]
    scheduler, head_step, silent_until = create_scheduler(run), 0, dict.fromkeys(machines, 0)
    for tick in range(5000):
        for machine in machines:
            draw = generator.random()
            if draw < 0.02:
                machine.restart()
            elif draw < 0.04:
                silent_until[machine] = tick + generator.randint(1, 20)
            if tick >= silent_until[machine]:
                machine.run_tick(scheduler, tick * TICK_S, is_reply_lost=draw > 0.9)
        if generator.random() < 0.02:
            scheduler = create_scheduler(run, scheduler.progress)
        head = scheduler.progress.find_head()
        assert (head.step if head else 0) >= head_step
        head_step = head.step if head else 0
        computed_steps = {step for machine in machines for step in machine.computed_steps}
        assert computed_steps.difference(wrong_steps).issuperset(range(1, head_step + 1))
        if scheduler.is_done:
            break
    if lowest_step := min((step for step in wrong_steps if step <= until_step), default=None):
        assert scheduler.describe_state() == ("failed", str(lowest_step), 4)
    else:
        assert (head_step, scheduler.describe_state()[2]) == (until_step, 0)


def test_one_ring_is_preferred_for_few_intervals_and_for_large_steps_on_many_machines():
    small_steps, large_steps = build_job(40_000), build_job(2500, 1 << 20)
    assert is_faster_than_ring(small_steps, 10, 1)
    assert is_faster_than_ring(large_steps, 16, 1)
    assert not is_faster_than_ring(small_steps, 2, 1)
    assert not is_faster_than_ring(large_steps, 16, 64)


def test_a_machine_does_not_confirm_its_own_mismatch_after_a_restart():
    run = build_run(1)
    scheduler = create_scheduler(run)
    faulty = SimulatedMachine("faulty", lambda step: Mismatch(step, "differs", "same"))
    scheduler.progress.intervals[0].record_mismatch("faulty", Mismatch(1, "differs", "same"))
    restarted = Scheduler(run, scheduler.progress, lambda *_: None)
    tick = run_ticks(restarted, [faulty], tick_count=3)  # it reconnects first
    run_ticks(restarted, [faulty, SimulatedMachine("healthy")], tick)
    assert restarted.describe_state() == ("finished", None, 0)


@pytest.mark.parametrize("order", [1, -1])
def test_a_mismatch_is_confirmed_by_another_machine_from_the_same_disk_image(order):
    def find_mismatch(step):
        return Mismatch(step, "differs", "same") if step == 3 else None

    faulty = SimulatedMachine("faulty", find_mismatch, disk_id="image")
    healthy = SimulatedMachine("healthy", disk_id="image")
    scheduler = create_scheduler(build_run(1))
    run_ticks(scheduler, [faulty, healthy][::order])
    assert scheduler.describe_state() == ("finished", None, 0)


def test_a_renamed_machine_continues_from_its_snapshot():
    scheduler = create_scheduler(build_run(1))
    tick = run_ticks(scheduler, [SimulatedMachine("before", disk_id="disk")], tick_count=10)
    run_ticks(scheduler, [renamed := SimulatedMachine("after", disk_id="disk")], tick)
    assert renamed.computed_steps == list(range(9, 21))
