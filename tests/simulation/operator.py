"""The commands of a scenario: stop, resume, and a restart with an added exclusion."""

import dataclasses

from msgspec.structs import replace

from exactring.job.spec import Exclusion
from exactring.storage.commit_record import hash_content
from tests.support.lineages import encode_lineage, encode_values

POLL_INTERVAL_S = 0.3


class Operator:
    def __init__(self, world, faults):
        self._world, self._faults, self._clock = world, faults, world.clock

    def schedule_commands(self):
        scenario, clock = self._world.scenario, self._clock
        if scenario.has_stop or scenario.until_step:
            clock.call_later(clock.random.uniform(0, 6), self._stop_and_resume)
        if scenario.has_retirement:
            self._retire_destroyed_machines()
        if scenario.has_revision:
            clock.call_later(clock.random.uniform(1, 6), self._add_exclusion)
        if scenario.edit_count:
            clock.call_later(clock.random.uniform(1, 3), self._add_value, 1)

    def _retire_destroyed_machines(self):
        """Repeat the command only until one coordinator has confirmed it."""
        names, coordinators = self._faults.destroyed, self._world.coordinators.values()
        if not (names and any(c.retire_machines(names) for c in coordinators if not c.is_paused)):
            self._clock.call_later(POLL_INTERVAL_S, self._retire_destroyed_machines)

    def _stop_and_resume(self):
        """Resume only after a reader has seen the stopped state with its saved step."""
        world = self._world
        if world.final_status:
            return
        if world.stopped_status:
            assert world.scenario.until_step in (None, world.stopped_status.saved_step)
            self._restart_coordinators(
                options=dataclasses.replace(world.run.options, until_step=None)
            )
            return
        self._clock.call_later(POLL_INTERVAL_S, self._stop_and_resume)
        if world.scenario.has_stop and world.published:
            for coordinator in world.coordinators.values():
                coordinator.run(coordinator.stop_job, self._clock.now_s)

    def _add_exclusion(self):
        """The workers' memory may already be past from_step."""
        world, old_job = self._world, self._world.run.job
        if not world.published:
            self._clock.call_later(POLL_INTERVAL_S, self._add_exclusion)
            return
        from_step = max(record.step for record in world.proposals) + 1
        job = replace(old_job, exclusions=(Exclusion(start=0, stop=9, from_step=from_step),))
        world.ledger = world.get_ledger(job)
        self._restart_coordinators(job=job)
        self._restore_job_file(old_job)

    def _restore_job_file(self, old_job):
        """Coordinators that start after the revision is published get the older job file."""
        world = self._world
        if len(world.published.record.job_hashes) > 1:
            world.run = dataclasses.replace(world.run, job=old_job)
            world.has_outdated_followers = True
        else:
            self._clock.call_later(POLL_INTERVAL_S, self._restore_job_file, old_job)

    def _add_value(self, value):
        """Exclude the values 1 to value. The last one may have no record, and keep the job hash."""
        world, job = self._world, self._world.run.job
        if not world.published:
            self._clock.call_later(POLL_INTERVAL_S, self._add_value, value)
            return
        runs, world.earlier_runs = [*world.earlier_runs, world.run], []
        if self._clock.random.random() < 0.7:
            from_step = max(record.head_step for record in world.proposals) + 1
            exclusion = Exclusion(start=value, stop=value + 1, from_step=from_step)
            job = replace(job, exclusions=(*job.exclusions, exclusion))
        lineage, values = encode_lineage(range(1, value + 1)), encode_values(range(1, value + 1))
        world.ledger, world.final_status = world.get_ledger(job), None
        world.lineages[hash_content(values)] = lineage
        self._restart_coordinators(
            job=job, lineage=lineage, excluded_values=values, origin=None, expected_ledger=()
        )
        self._mix_job_files(runs, value)

    def _mix_job_files(self, earlier_runs, value):
        world = self._world
        if world.published.record.values_hash != hash_content(world.run.excluded_values):
            self._clock.call_later(POLL_INTERVAL_S, self._mix_job_files, earlier_runs, value)
            return
        world.earlier_runs = earlier_runs
        self._restart_coordinators()
        if value < world.scenario.edit_count:
            self._clock.call_later(self._clock.random.uniform(1, 4), self._add_value, value + 1)

    def _restart_coordinators(self, **settings):
        world = self._world
        world.log("operator", "restarts the coordinators with new", *settings)
        world.run = dataclasses.replace(world.run, **settings)
        for coordinator in world.coordinators.values():
            self._faults.restart_coordinator(coordinator)
