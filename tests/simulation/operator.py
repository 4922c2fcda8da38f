"""The commands of a scenario: stop, resume, and a restart with an added exclusion."""

import dataclasses

from msgspec.structs import replace

from exactring.job.spec import Exclusion

POLL_INTERVAL_S = 0.3


class Operator:
    def __init__(self, world, faults):
        self._world, self._faults, self._clock = world, faults, world.clock

    def schedule_commands(self):
        scenario, clock = self._world.scenario, self._clock
        if scenario.has_stop or scenario.until_step:
            clock.call_later(clock.random.uniform(0, 6), self._stop_and_resume)
        if scenario.has_revision:
            clock.call_later(clock.random.uniform(1, 6), self._add_exclusion)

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
                coordinator.run(coordinator.stop_job)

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
        else:
            self._clock.call_later(POLL_INTERVAL_S, self._restore_job_file, old_job)

    def _restart_coordinators(self, **settings):
        world = self._world
        world.log("operator", "restarts the coordinators with new", *settings)
        world.run = dataclasses.replace(world.run, **settings)
        for coordinator in world.coordinators.values():
            self._faults.restart_coordinator(coordinator)
