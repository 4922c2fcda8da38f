"""Finding a machine whose processor or link is so slow that the job is faster without it.

Machines have different shares of the work, so time alone is no evidence. A suspect must lose much
of its time, and also be several times worse than the median per unit of work. If all machines are
slow, so is the median (journal/gray-failures.md).
"""

from collections import Counter, defaultdict
from statistics import median
from typing import NamedTuple

from exactring.cluster.control.context import Context
from exactring.cluster.control.health.findings import Finding
from exactring.cluster.control.membership.generation import Generation
from exactring.cluster.control.roster import Roster, Worker

HEARTBEATS_PER_WINDOW = 3
MIN_WINDOW_COUNT = 3  # in a row. One pause that is too short for a disconnection touches two.
MIN_STEP_COUNT = 2  # that those windows span, so that one phase of a long step does not decide
MIN_OUTLIER_RATIO = 4
MIN_SPEEDUP = 1.25
MIN_MACHINES_PER_EVICTION = 8  # at most one machine in so many is out for being slow, or one
# Healthy virtual machines differ by 2x, and the slices absorb that (journal/quarantine-policy.md).
MAX_HEALTHY_SUSPENDED_SHARE = 0.5
_EPSILON = 1e-9


class Usage(NamedTuple):
    """A worker's TimeUsage over one window, per second."""

    suspended: float
    working: float
    processor: float
    waiting: float
    transit: float
    received_bytes: float
    transit_by_machine: dict[str, float]

    @property
    def efficiency(self) -> float:
        """The share of its working time for which it had a processor."""
        return min(1.0, (self.processor + _EPSILON) / (self.working + _EPSILON))


class Suspect(NamedTuple):
    name: str
    lost_share: float  # of the job's time, that this machine costs
    reason: str


class StragglerDetector:
    def __init__(
        self,
        context: Context,
        roster: Roster,
        generation: Generation,
        previous: "StragglerDetector | None" = None,
    ) -> None:
        """It continues the windows of previous, since generations may be shorter than three."""
        self._context, self._roster, self._generation = context, roster, generation
        self._window_started_at_s = context.now_s
        self._window_counts: Counter[str] = Counter()  # in a row, by suspect
        self._thread_counts = generation.count_compute_threads()
        self._thread_count = self._thread_counts.total()
        self.slow_machines: set[str] = set()
        self._link_suspects: set[str] = set()
        self._has_earlier_ranks = previous is not None  # in the samples of this window
        if previous:
            self._window_started_at_s = previous._window_started_at_s
            self._window_counts, self._link_suspects = (
                previous._window_counts,
                previous._link_suspects,
            )
            self.slow_machines = previous.slow_machines.intersection(self._thread_counts)

    def find_stragglers(self, has_transfers: bool) -> list[Finding]:
        """Judge a finished window. has_transfers: other traffic may be filling some links."""
        context, generation = self._context, self._generation
        window_s = HEARTBEATS_PER_WINDOW * self._roster.heartbeats.interval_s
        if context.now_s < self._window_started_at_s + window_s or not generation.is_training:
            return []
        self._window_started_at_s = context.now_s
        usages = {w: usage for w in generation.workers if (usage := self._take_usage(w))}
        has_transfers, self._has_earlier_ranks = has_transfers or self._has_earlier_ranks, False
        suspects = self._find_suspects(usages, has_transfers)
        counts = Counter({s.name: self._window_counts[s.name] + 1 for s in suspects})
        for name in self._link_suspects - counts.keys() if has_transfers else ():
            counts[name] = self._window_counts[name]  # its links were not judged
        self._window_counts = counts
        step_s = generation.workers[0].heartbeat.step_s
        min_count = max(MIN_WINDOW_COUNT, MIN_STEP_COUNT * step_s / window_s)
        persistent = [s for s in suspects if self._window_counts[s.name] >= min_count]
        known_names, self.slow_machines = self.slow_machines, {s.name for s in persistent}
        if not persistent:
            return []
        evicted, gained_share = self._choose_evictions(persistent, usages)
        is_known = known_names.issuperset(suspect.name for suspect in evicted)
        weight = gained_share * window_s * (1 if is_known else min_count) / context.timeout_s
        machines = self._roster.machines
        return [Finding(machines[s.name].id, "slow", s.reason, weight) for s in evicted]

    def _choose_evictions(
        self, suspects: list[Suspect], usages: dict[Worker, Usage]
    ) -> tuple[list[Suspect], float]:
        """Return the suspects without which the job is fastest, and the share of its time gained.

        The next slowest machine sets the pace of the job without them.
        """
        suspects = sorted(suspects, key=lambda suspect: -suspect.lost_share)
        names = {suspect.name for suspect in suspects}
        others = [u.suspended for w, u in usages.items() if w.hello.machine.name not in names]
        floor = max(others) - median(others) if others else 1.0
        next_shares = [*(suspect.lost_share for suspect in suspects[1:]), floor]
        current_speed = 1 - suspects[0].lost_share
        best_count, best_speed, thread_share = 0, MIN_SPEEDUP * current_speed, 1.0
        for index, suspect in enumerate(suspects[: count_allowed_evictions(self._roster)]):
            thread_share -= self._thread_counts[suspect.name] / self._thread_count
            if (speed := thread_share * (1 - max(floor, next_shares[index]))) > best_speed:
                best_count, best_speed = index + 1, speed
        return suspects[:best_count], 1 - current_speed / (best_speed + _EPSILON)

    def _take_usage(self, worker: Worker) -> Usage | None:
        samples, workers = list(worker.time_usages), self._generation.workers
        worker.time_usages.clear()
        duration_s = sum(sample.duration_s for sample in samples)
        if not duration_s:
            return None
        transit_by_machine: defaultdict[str, float] = defaultdict(float)
        for sample in samples:
            if sample.slowest_transit_s and sample.slowest_rank < len(workers):
                name = workers[sample.slowest_rank].hello.machine.name
                transit_by_machine[name] += sample.slowest_transit_s / duration_s
        rows = (
            (
                s.suspended_s,
                s.working_s,
                s.processor_s,
                s.waiting_s,
                s.transit_s,
                s.received_byte_count,
            )
            for s in samples
        )
        suspended, working, processor, waiting, transit, received_bytes = (
            sum(column) / duration_s for column in zip(*rows, strict=True)
        )
        return Usage(
            suspended, working, processor, waiting, transit, received_bytes, transit_by_machine
        )

    def _find_suspects(self, usages: dict[Worker, Usage], has_transfers: bool) -> list[Suspect]:
        computing = [usage for worker, usage in usages.items() if worker.hello.computes]
        if len({worker.hello.machine.name for worker in usages}) < 3 or not computing:
            return []
        suspects = _find_slow_processors(usages, computing)
        # A process that does not run also delays its frames, in both directions.
        usual_suspended = median(usage.suspended for usage in computing)
        max_suspended = max(1 - 1 / MIN_SPEEDUP, MIN_OUTLIER_RATIO * usual_suspended)
        suspended = {w.hello.machine.name for w, u in usages.items() if u.suspended > max_suspended}
        running = _exclude_machines(usages, suspended.union(suspect.name for suspect in suspects))
        if not has_transfers:
            link_suspects = list(filter(None, [_find_slow_link(running)]))
            self._link_suspects = {suspect.name for suspect in link_suspects}
            suspects += link_suspects
        # No machine costs more time than the others spend waiting.
        waiting = median(usage.waiting for usage in computing)
        return [s._replace(lost_share=min(s.lost_share, waiting, 1.0)) for s in suspects]


def count_allowed_evictions(roster: Roster) -> int:
    limit = max(1, len(roster.machines) // MIN_MACHINES_PER_EVICTION)
    return max(0, limit - len(roster.list_slow_machines()))


def find_suspended_evictees(roster: Roster) -> list[Finding]:
    """Return a finding for each evicted machine whose heartbeats still show it suspended."""
    findings = []
    for machine in map(roster.machines.__getitem__, roster.list_slow_machines()):
        samples = machine.choose_worker().time_usages
        duration_s = sum(sample.duration_s for sample in samples)
        if sum(sample.suspended_s for sample in samples) > MAX_HEALTHY_SUSPENDED_SHARE * duration_s:
            findings.append(Finding(machine.id, "slow", "it is suspended most of the time"))
    return findings


def _find_slow_processors(usages: dict[Worker, Usage], computing: list[Usage]) -> list[Suspect]:
    """Find the machines that are suspended, or whose training thread runs too little."""
    usual_suspended = median(usage.suspended for usage in computing)
    usual_efficiency = median(usage.efficiency for usage in computing)
    suspects: dict[str, Suspect] = {}
    for worker, usage in usages.items():
        lost_share, running_share = 0.0, 1.0
        if usage.suspended > max(MIN_OUTLIER_RATIO * usual_suspended, MAX_HEALTHY_SUSPENDED_SHARE):
            lost_share, running_share = usage.suspended - usual_suspended, 1 - usage.suspended
        is_blocked = worker.heartbeat.blocked_s > 0  # stalls.py decides, and names that cause
        if usage.efficiency * MIN_OUTLIER_RATIO < usual_efficiency and not is_blocked:
            lost_share = max(lost_share, usage.working * (1 - usage.efficiency / usual_efficiency))
            running_share = usage.efficiency
        name = worker.hello.machine.name
        if lost_share > 1 - 1 / MIN_SPEEDUP and name not in suspects:
            reason = f"it runs only {max(running_share, 0.01):.0%} of the time"
            suspects[name] = Suspect(name, lost_share, reason)
    return list(suspects.values())


def _exclude_machines(usages: dict[Worker, Usage], names: set[str]) -> dict[Worker, Usage]:
    """Return the usages of the other machines, without their transit time from names."""
    kept = {}
    for worker, usage in usages.items():
        if worker.hello.machine.name not in names:
            by_machine = {m: t for m, t in usage.transit_by_machine.items() if m not in names}
            excluded = sum(usage.transit_by_machine.values()) - sum(by_machine.values())
            kept[worker] = usage._replace(
                transit=usage.transit - excluded, transit_by_machine=by_machine
            )
    return kept


def _find_slow_link(usages: dict[Worker, Usage]) -> Suspect | None:
    """Find the machine at one end of most of the transit time that workers wait for."""
    incoming: defaultdict[str, list[Usage]] = defaultdict(list)
    outgoing: defaultdict[str, list[float]] = defaultdict(list)
    for worker, usage in usages.items():
        incoming[worker.hello.machine.name].append(usage)
        for name, transit in usage.transit_by_machine.items():
            outgoing[name].append(transit)
    if len(incoming) < 3:
        return None
    name = max(incoming, key=lambda m: sum(u.transit for u in incoming[m]) + sum(outgoing[m]))
    lost_share = max([*(usage.transit for usage in incoming[name]), *outgoing[name]])
    others = [usage for worker, usage in usages.items() if worker.hello.machine.name != name]
    transits = [max(0.0, u.transit - u.transit_by_machine.get(name, 0.0)) for u in others]
    usual_transit = median(transits)
    if lost_share <= max(MIN_OUTLIER_RATIO * usual_transit, usual_transit + 1 - 1 / MIN_SPEEDUP):
        return None
    # A machine that holds more chunks than the others also moves more bytes.
    received_bytes = median(usage.received_bytes for usage in incoming[name])
    usual_bytes = median(usage.received_bytes for usage in others)
    if lost_share * usual_bytes <= MIN_OUTLIER_RATIO * usual_transit * received_bytes:
        return None
    rate = sum(usage.received_bytes for usage in incoming[name]) / lost_share
    reason = f"its links delay the job {lost_share:.0%} of the time, at {rate / 1e6:.1f} MB/s"
    return Suspect(name, lost_share - usual_transit, reason)
