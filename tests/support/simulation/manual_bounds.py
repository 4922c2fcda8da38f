"""A simulated cluster that asserts the bounds of the manual while faults continue."""

import dataclasses
import math
from random import Random

from exactring.cluster.consensus.stable_voters import REQUIRED_STABLE_COUNT
from tests.simulation.world import Scenario, World, run_for
from tests.support.simulation.preemptible import has_stable_copy

# All times are in failure timeouts of 1 s, so they are a fifth of the defaults.
CHECK_INTERVAL_S = 0.05
SAVE_INTERVAL_S = 6.0
# A loss is noticed within one timeout. The rest covers a change and a publication.
DETECTION_S = 2.0
MAX_RECOMPUTED_S = 12.0


class BoundedWorld(World):
    def __init__(self, seed, machine_count, save_interval_s=SAVE_INTERVAL_S, **scenario_fields):
        self.save_interval_s = save_interval_s
        fields = {"is_exclusive": True, "worker_count": 1, "replicas": 3} | scenario_fields
        fields |= {"step_count": 4000, "archive_interval": 4000}
        super().__init__(Random(seed), Scenario(min_machine_count=machine_count, **fields))
        self.clock.draw_delay_s = lambda: self.clock.random.uniform(0, 0.004)
        self._saved_at_s, self._running_at_s, self._paused_at_s = {0: 0.0}, {}, {}
        run_for(self, 2)

    def _build_run_settings(self, job, replicas):
        run = super()._build_run_settings(job, replicas)
        options = dataclasses.replace(run.options, save_interval_s=self.save_interval_s)
        return dataclasses.replace(run, options=options)

    def record_save(self, plan, step):
        """Unlike the base class, it excuses one zone only while no machine of another is up."""
        self._saved_at_s.setdefault(step, self.clock.now_s)
        if len({self.zones[name] for name in self._list_connected_names()}) == 1:
            self._one_zone_steps.add(step)

    def run_with_checks(self, duration_s, *checks):
        deadline_s = self.clock.now_s + duration_s
        while self.clock.now_s < deadline_s:
            run_for(self, CHECK_INTERVAL_S)
            for name in self.list_running_names():
                self._running_at_s[name] = self.clock.now_s
            for check in checks:
                check()

    def list_running_names(self):
        return [name for name, (w,) in self.workers.items() if w.is_alive and not w.is_paused]

    def get_leader(self):
        return next(item.leader for item in self.coordinators.values() if item.leader)

    def check_save_interval(self):
        age_s = self.clock.now_s - self._saved_at_s[self.published.record.step]
        assert age_s <= self.save_interval_s + DETECTION_S, f"the last save has {age_s=}"

    def check_voters(self):
        for member in self.published.record.members:
            absence_s = self.clock.now_s - self._running_at_s.get(member.name, -math.inf)
            assert absence_s <= DETECTION_S, f"{member.name} votes after {absence_s=}"

    def check_spare_save(self):
        steps = (item.step for item in self.published.record.checkpoints)
        step = max((step for step in steps if has_stable_copy(self, step)), default=0)
        age_s = self.clock.now_s - self._saved_at_s[step]
        assert age_s <= MAX_RECOMPUTED_S, f"the save on the stable machines has {age_s=}"

    def check_stable_machines(self):
        roster = self.get_leader()._roster
        stable = [m for m in roster.machines.values() if not m.is_preemptible]
        oldest_s = self.clock.now_s - CHECK_INTERVAL_S  # a new one has yet to promise
        staying = [m for m in stable if m.connected_at_s < oldest_s and not m.is_leaving]
        assert roster.count_stable_machines() >= min(REQUIRED_STABLE_COUNT, len(staying))

    def _list_connected_names(self):
        leaders = (item.leader for item in self.coordinators.values() if item.leader)
        machines = (m for leader in leaders for m in leader._roster.list_usable())
        return [machine.id.name for machine in machines if not machine.is_leaving]
