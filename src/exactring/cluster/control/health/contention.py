"""Finding the machines whose *contention*, steal / (steal + busy time), delays every step.

Steal time alone understates it, because an idle processor has none. A smaller slice does not help:
the frames of a step pass through every machine (journal/slow-machines.md).
"""

from collections import deque
from statistics import median

from exactring.cluster.control.context import Context
from exactring.cluster.control.copies.placement import MIN_HOLDER_COUNT
from exactring.cluster.control.health.findings import Finding
from exactring.cluster.control.health.quarantine_policy import RULES
from exactring.cluster.control.health.stragglers import count_allowed_evictions
from exactring.cluster.control.membership.generation import Generation
from exactring.cluster.control.roster import Roster, Worker
from exactring.storage.commit_record import MachineId

WINDOW_COUNT = 5  # of one failure timeout each; a machine's contention is their median
MIN_ACTIVE_PROCESSOR_COUNT = 0.05  # below it, a window has too few clock ticks
MIN_MEASURED_SHARE = 0.75  # of the members, or the slowest ones may be among the others
MAX_CONTENTION = 0.99
MAX_HEALTHY_CONTENTION = 0.5
MIN_HEALTHY_RELATIVE_SPEED = 0.6  # to the median machine; a speed is 1 - contention
# The share of an uncontended step that stretches with the slowest machine, whatever its slice.
# It is fitted to 64 machines, whose step took 1.7 times as long with a contention of 0.75.
STRETCHED_STEP_SHARE = 0.23
MIN_GAINED_SHARE = 0.05
MIN_LOGGED_CONTENTION = 0.05
MAX_LOGGED_MACHINE_COUNT = 64


class ContentionDetector:
    """Its windows are independent of generations, which may be shorter than a measurement."""

    def __init__(self, context: Context, roster: Roster) -> None:
        self._context, self._roster = context, roster
        self._window_started_at_s, self._window_count = context.now_s, 0
        self._histories: dict[MachineId, deque[float]] = {}
        self._contentions: dict[str, float] = {}  # by name, of those with enough windows
        self._lost_s = 0.0  # that the suspects have cost together, so that they leave together

    def find_contended_machines(self, generation: Generation | None) -> list[Finding]:
        """Judge a finished window. Evict once the suspects have cost a leave and a return."""
        context, roster = self._context, self._roster
        window_s = context.now_s - self._window_started_at_s
        if window_s < max(context.timeout_s, roster.heartbeats.interval_s):
            return []
        members = generation.workers if generation else []
        waiting_share = median([_compute_rate(w, "waiting_s") for w in members] or [0.0])
        self._finish_window()
        if not (generation and generation.is_training and all(map(roster.is_connected, members))):
            return []
        names, gained_share = self._choose_suspects(generation, waiting_share)
        tolerance_s = RULES["slow"].tolerated_change_count * roster.policy.change_duration_s
        gained_s = (gained_share - MIN_GAINED_SHARE) * window_s
        self._lost_s = min(max(0.0, self._lost_s + gained_s), tolerance_s + window_s)
        if gained_s <= 0 or self._lost_s <= tolerance_s:
            return []
        findings = []
        for name in _select_removable(generation, names):
            reason = f"its host takes {self._contentions[name]:.0%} of its processor time"
            weight = self._lost_s / context.timeout_s
            findings.append(Finding(roster.machines[name].id, "slow", reason, weight))
        self._lost_s *= not findings
        return findings

    def _finish_window(self) -> None:
        self._window_started_at_s = self._context.now_s
        self._window_count += 1
        samples = {}
        for machine in self._roster.machines.values():
            worker = machine.choose_worker()
            stolen, busy = _compute_rate(worker, "stolen_s"), _compute_rate(worker, "busy_s")
            if stolen + busy > MIN_ACTIVE_PROCESSOR_COUNT:
                samples[machine.id] = min(stolen / (stolen + busy), MAX_CONTENTION)
            for worker in machine.workers.values():
                worker.contention_usages.clear()
        for key in self._histories.keys() - samples.keys():
            self._histories[key].popleft()
        for key, sample in samples.items():
            self._histories.setdefault(key, deque(maxlen=WINDOW_COUNT)).append(sample)
        self._histories = {key: history for key, history in self._histories.items() if history}
        self._contentions = {
            key.name: median(self._histories[key])
            for key in samples
            if len(self._histories[key]) == WINDOW_COUNT
        }
        if self._window_count % WINDOW_COUNT == 0:
            self._log_contentions()

    def _choose_suspects(
        self, generation: Generation, waiting_share: float
    ) -> tuple[list[str], float]:
        """Return the machines without which the job is fastest, and the share of its time gained.

        The next slowest machine then sets the pace, and the others take over the slices.
        """
        thread_counts = generation.count_compute_threads()
        speeds = {name: 1 - c for name, c in self._contentions.items() if name in thread_counts}
        names = sorted(speeds, key=speeds.__getitem__)
        capacity = sum(speeds[name] * thread_counts[name] for name in names)
        if len(names) < max(3, MIN_MEASURED_SHARE * len(thread_counts)) or not capacity:
            return [], 0.0
        usual_speed = median(speeds.values())
        min_speed = min(1 - MAX_HEALTHY_CONTENTION, MIN_HEALTHY_RELATIVE_SPEED * usual_speed)
        durations = [1 + STRETCHED_STEP_SHARE * (1 / speeds[name] - 1) for name in names]
        best_count, best_share, removed_share = 0, 0.0, 0.0
        for count, name in enumerate(names[: count_allowed_evictions(self._roster)], 1):
            if speeds[name] >= min_speed:
                break
            removed_share += speeds[name] * thread_counts[name] / capacity
            # No machine costs more time than the others spend waiting.
            share = min(1 - durations[count] / durations[0], waiting_share) - removed_share
            if share > best_share:
                best_count, best_share = count, share
        return names[:best_count], best_share

    def _log_contentions(self) -> None:
        ranked = sorted(self._contentions.items(), key=lambda item: -item[1])
        highest = ranked[:MAX_LOGGED_MACHINE_COUNT]
        if by_machine := {n: round(c, 2) for n, c in highest if c >= MIN_LOGGED_CONTENTION}:
            usual = round(median(self._contentions.values()), 2)
            self._context.log("contention", median=usual, by_machine=by_machine)


def _compute_rate(worker: Worker, field_name: str) -> float:
    """Return that field of the worker's TimeUsage per second of the current window."""
    usages = worker.contention_usages
    duration_s = sum(usage.duration_s for usage in usages)
    return sum(getattr(usage, field_name) for usage in usages) / duration_s if duration_s else 0.0


def _select_removable(generation: Generation, names: list[str]) -> list[str]:
    """Return those of names, in order, after whose removal each chunk still has enough holders."""
    assert generation.plan is not None
    min_holder_count = max(1, min(MIN_HOLDER_COUNT, generation.plan.replica_count - 1))
    removed: list[str] = []
    for name in names:
        removed.append(name)
        count = generation.count_fewest_holders(lambda w: w.hello.machine.name not in removed)
        if count < min_holder_count:
            removed.pop()
    return removed
