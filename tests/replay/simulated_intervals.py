"""Simulated machines for the scheduler of a parallel replay. A step takes one report."""

from pathlib import Path

from exactring.cluster.settings import IntervalSettings, RunOptions, RunSettings
from exactring.job import job_file
from exactring.job.spec import SyntheticSpec
from exactring.replay.intervals.messages import MachineReport, Snapshot, TaskReport
from exactring.replay.intervals.progress import create_progress
from exactring.replay.intervals.scheduler import Scheduler
from exactring.storage.checkpoints.manifest import hash_manifest
from exactring.storage.commit_record import CheckpointId, MachineId

INTERVAL_STEP_COUNT, SNAPSHOT_STEP_COUNT = 20, 4
TICK_S = 1.0


def build_job(step_count, batch_size=65_536):
    spec = SyntheticSpec(record_count=10**9)
    sections = job_file.JobFile(
        numerics_version=2,
        steps=step_count,
        global_batch_size=batch_size,
        data=job_file.DataSection(synthetic=spec),
        model=job_file.ModelSection(hidden_sizes=(2048, 2048, 2048, 512)),
    )
    return job_file.resolve_job(sections, job_file.summarize_synthetic(spec), ())


def build_manifest(step):
    return step.to_bytes(32)


def build_run(interval_count, max_parallel_count=None, is_one_host=False, **options):
    job = build_job(interval_count * INTERVAL_STEP_COUNT)
    steps = range(INTERVAL_STEP_COUNT, job.steps + 1, INTERVAL_STEP_COUNT)
    intervals = IntervalSettings(
        checkpoints=tuple(CheckpointId(s, hash_manifest(build_manifest(s))) for s in steps),
        checkpoint_directory=Path("absent"),
        max_parallel_count=max_parallel_count or interval_count,
        is_one_host=is_one_host,
    )
    options = RunOptions(**{"until_step": job.steps} | options)
    return RunSettings(job=job, options=options, intervals=intervals)


class SimulatedMachine:
    def __init__(self, name, find_mismatch=lambda step: None, disk_id=None, **fields):
        self.name, self.find_mismatch, self.disk_id = name, find_mismatch, disk_id or name
        self.fields = {"worker_count": 1, "thread_count": 8, "memory_bytes": 32 << 30} | fields
        self.reports, self.steps = {}, {}  # by task
        self.computed_steps, self.assignments = [], []

    def restart(self):
        self.reports, self.steps = {}, {}

    def run_tick(self, scheduler, now_s, is_reply_lost=False):
        for task, report in self.reports.items():
            if report.is_running:
                self.reports[task] = self.run_step(task, report)
        machine_id, tasks = MachineId(self.name, self.disk_id), list(self.reports.values())
        reply = scheduler.handle_report(
            MachineReport(machine=machine_id, tasks=tasks, **self.fields), now_s
        )
        if is_reply_lost:
            return
        previous, self.reports, self.assignments = self.reports, {}, reply.assignments
        for item in reply.assignments:
            if item.task not in previous:
                self.steps[item.task] = (
                    item.snapshot_id.step if item.snapshot_id else item.task.start_step
                )
            step = previous[item.task].step if item.task in previous else 0
            self.reports[item.task] = TaskReport(item.task, step)

    def run_step(self, task, report):
        self.steps[task] = step = self.steps[task] + 1
        self.computed_steps.append(step)
        if mismatch := self.find_mismatch(step):
            return TaskReport(task, report.step, report.snapshot, mismatch, is_running=False)
        is_saved = step % SNAPSHOT_STEP_COUNT == 0 or step == task.stop_step
        snapshot = Snapshot(step, build_manifest(step)) if is_saved else report.snapshot
        return TaskReport(task, step, snapshot, is_running=step < task.stop_step)


def create_scheduler(run, progress=None):
    return Scheduler(run, progress or create_progress(run), lambda *_: None)


def run_ticks(scheduler, machines, first_tick=0, tick_count=10_000):
    """Return the tick after the last one, which ends the replay or is the last of tick_count."""
    for tick in range(first_tick, first_tick + tick_count):
        for machine in machines:
            machine.run_tick(scheduler, tick * TICK_S)
        if scheduler.is_done:
            break
    return tick + 1
