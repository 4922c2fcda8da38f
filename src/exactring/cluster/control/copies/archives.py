"""Fewer default archives on machines whose disks could not hold them all."""

import statistics
from collections.abc import Collection
from dataclasses import replace

from exactring.cluster.control.context import Context
from exactring.cluster.control.copies.spare_saves import RESERVED_SAVE_COUNT
from exactring.cluster.control.roster import Machine
from exactring.cluster.settings import ArchiveSchedule, build_archive_schedule
from exactring.job.layout import STATE_BYTES_PER_VALUE

USABLE_DISK_SHARE = 0.75
_INTERVAL_FACTORS = 1, 2, 4, 8, 16  # each schedule's steps are among those of the one before


def list_archive_schedules(context: Context) -> list[ArchiveSchedule]:
    """Return the schedules that a generation may have, from the most archives to the fewest."""
    schedule = build_archive_schedule(context.run, context.archives_origin)
    if context.run.options.archive_interval is not None:
        return [schedule]
    return [replace(schedule, interval=factor * schedule.interval) for factor in _INTERVAL_FACTORS]


def choose_archive_schedule(
    context: Context, machines: Collection[Machine], step: int
) -> ArchiveSchedule:
    """Return the densest schedule whose archives after step fit the median machine's disk."""
    run, schedules = context.run, list_archive_schedules(context)
    states = (machine.state for machine in machines if machine.state)
    free_counts = [item.free_byte_count for item in states if item.free_byte_count is not None]
    if not free_counts:
        return schedules[0]
    replica_count = run.options.count_replicas(len(machines), len(machines))
    disk_count = 1 if run.expected_machines else len(machines)  # those of `train` share one
    save_bytes = replica_count * STATE_BYTES_PER_VALUE * context.layout.parameter_count / disk_count
    max_count = USABLE_DISK_SHARE * statistics.median(free_counts) / save_bytes
    for schedule in schedules:
        later_count = -(-run.job.steps // schedule.interval) - step // schedule.interval
        if later_count + RESERVED_SAVE_COUNT <= max_count:
            return schedule
    return schedules[-1]
