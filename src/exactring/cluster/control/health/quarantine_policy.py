"""The one place that decides which machines the job leaves out (journal/quarantine-policy.md).

Each finding adds to the machine's blame of that kind, and blame decays linearly. Above the kind's
tolerance, the machine is quarantined until its blame has decayed, and after a repetition for
twice as long as last time, within the rule's limits.
"""

import math
from collections import deque
from collections.abc import Callable, Container, Iterable
from dataclasses import dataclass
from typing import Literal, NamedTuple

from msgspec.structs import replace

from exactring.cluster.control.context import Context
from exactring.cluster.control.health.findings import Finding
from exactring.storage.commit_record import Blame, FindingKind, MachineId

REPEAT_WINDOW_IN_TIMEOUTS = 64  # after a quarantine, or its duration if that is longer
RECENT_CHANGE_COUNT = 3
MAX_STORED_BLAME_COUNT = 32  # bounds the commit record

_Key = tuple[MachineId, FindingKind]


class Rule(NamedTuple):
    tolerance: float = 0.0  # the blame up to which nothing follows
    decay_in_timeouts: float = 0.0  # the time in which a blame of 1 decays
    min_quarantine_in_timeouts: float = 2
    max_quarantine_in_timeouts: float = 64
    # Repetitions lengthen a quarantine to at most this multiple of the blame's decay time.
    max_backoff_factor: float | None = None
    # For a machine without which the job would pause. No machine can join a local cluster.
    if_needed: Literal["quarantine", "keep", "keep_if_local"] = "quarantine"
    # Set if blame is lost time: the further tolerance, in durations of a generation change.
    tolerated_change_count: int = 0
    is_stored: bool = False  # in the commit record, so that it outlives the leader
    may_vote: bool = False  # see Roster.may_vote
    blame_event: str | None = None  # logged for each finding
    exclusion_event: str | None = None  # logged beside "quarantined"


RULES: dict[FindingKind, Rule] = {
    "unusable": Rule(),
    "hung": Rule(),
    "error": Rule(if_needed="keep_if_local"),
    "broken_links": Rule(if_needed="keep"),
    "late_sender": Rule(
        tolerance=1,
        decay_in_timeouts=64,
        max_quarantine_in_timeouts=720,
        if_needed="keep",
        blame_event="stalled",
    ),
    # One timeout and two crashes are free; a loss and its return are two changes. With the whole
    # backoff it costs 1/37 of the time, which is less than its absence does once it has recovered.
    "flapping": Rule(
        tolerance=1.5,
        decay_in_timeouts=12,
        max_quarantine_in_timeouts=2880,
        max_backoff_factor=3,
        if_needed="keep",
        tolerated_change_count=4,
        is_stored=True,
    ),
    # It stays until it has cost as much as its eviction and its return will. If it returns as slow
    # as it left, finding that out costs about two failure timeouts.
    "slow": Rule(
        decay_in_timeouts=12,
        min_quarantine_in_timeouts=24,
        max_quarantine_in_timeouts=2880,
        if_needed="keep",
        tolerated_change_count=2,
        is_stored=True,
    ),
    "wrong_result": Rule(
        tolerance=1,
        decay_in_timeouts=17_280,  # a day, by default
        max_quarantine_in_timeouts=120_960,
        if_needed="keep_if_local",
        is_stored=True,
        may_vote=True,
        blame_event="machine_blamed",
        exclusion_event="machine_excluded",
    ),
}


@dataclass
class Quarantine:
    kind: FindingKind
    reason: str
    duration_s: float
    until_s: float
    is_optional: bool  # the machine can work, so the quarantine ends when the job needs it
    may_vote: bool = False  # only its results are suspect, and not its disk


class QuarantinePolicy:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._blames: dict[_Key, tuple[float, float]] = {}  # with its time
        self._quarantines: dict[MachineId, Quarantine] = {}  # each machine's last one
        self._stored: dict[_Key, Blame] = {}  # oldest first
        self._change_durations_s: deque[float] = deque(maxlen=RECENT_CHANGE_COUNT)

    @property
    def change_duration_s(self) -> float:
        """What a generation change costs. The recent minimum, since a faulty machine slows some."""
        return min(self._change_durations_s, default=0.0)

    def record_change(self, duration_s: float) -> None:
        self._change_durations_s.append(duration_s)

    def evaluate_finding(
        self, finding: Finding, machine_count: int, take_spare: Callable[[], bool]
    ) -> bool:
        """Return whether finding starts a quarantine.

        take_spare returns whether the job can do without the machine, and then subtracts it.
        """
        context, rule = self._context, RULES[finding.kind]
        is_local = bool(context.run.expected_machines)
        is_optional = rule.if_needed == "keep" or (rule.if_needed == "keep_if_local" and is_local)
        active = self.find_quarantine(finding.machine)
        if active and finding.kind != "wrong_result":
            active.is_optional &= is_optional
            active.may_vote &= finding.kind not in ("unusable", "hung")
            if finding.kind in ("hung", "slow"):  # its detector repeats it while it holds
                active.until_s = max(active.until_s, context.now_s + context.timeout_s)
            return False
        if rule.blame_event:
            context.log(rule.blame_event, machine=finding.machine.name, reason=finding.reason)
        decay_s, tolerance = rule.decay_in_timeouts * context.timeout_s, rule.tolerance
        if rule.tolerated_change_count:  # a machine may cost the job as much as it contributes
            decay_s = max(decay_s, machine_count * context.timeout_s)
            tolerance += rule.tolerated_change_count * self.change_duration_s / context.timeout_s
        blame = self._compute_blame(finding, decay_s) + finding.weight
        is_excluded = blame > tolerance and (not is_optional or bool(active) or take_spare())
        blame = blame if is_excluded else min(blame, tolerance)
        self._blames[finding.machine, finding.kind] = blame, context.now_s
        if is_excluded:
            self._start_quarantine(finding, blame * decay_s, is_optional)
        if rule.is_stored and (is_excluded or not rule.tolerated_change_count):
            self._store_blame(finding, blame, is_excluded)
        return is_excluded

    def find_quarantine(self, machine_id: MachineId) -> Quarantine | None:
        quarantine = self._quarantines.get(machine_id) if self._quarantines else None
        return quarantine if quarantine and self._context.now_s < quarantine.until_s else None

    def list_quarantines(self) -> list[tuple[MachineId, Quarantine]]:
        now_s = self._context.now_s
        return [(key, item) for key, item in self._quarantines.items() if now_s < item.until_s]

    def mark_optional(self, machine_id: MachineId) -> None:
        """The cause of the machine's quarantine no longer prevents it from working."""
        self._quarantines[machine_id].is_optional = True

    def lift_optional_quarantines(self, machine_ids: Container[MachineId] | None = None) -> bool:
        """End those of machine_ids, by default of all machines. Return whether any ended."""
        lifted = [
            (key, item)
            for key, item in self.list_quarantines()
            if item.is_optional and (machine_ids is None or key in machine_ids)
        ]
        for machine_id, quarantine in lifted:
            quarantine.until_s = self._context.now_s
            if quarantine.kind != "wrong_result":
                self._stored.pop((machine_id, quarantine.kind), None)
            self._context.log("quarantine_lifted", machine=machine_id.name)
        return bool(lifted)

    def rename_machines(self, machine_ids: Iterable[MachineId]) -> None:
        """Blame belongs to a disk id, so move it to each of machine_ids from other names."""
        ids = {item.disk_id: item for item in machine_ids}

        def get_id(machine_id: MachineId) -> MachineId:
            return ids.get(machine_id.disk_id, machine_id)

        if all(get_id(key) == key for key, _ in self._blames):
            return
        self._blames = {(get_id(key), kind): item for (key, kind), item in self._blames.items()}
        quarantines = sorted(self._quarantines.items(), key=lambda item: item[1].until_s)
        self._quarantines = {get_id(key): item for key, item in quarantines}
        stored = (replace(item, machine=get_id(item.machine)) for item in self._stored.values())
        self._stored = {(item.machine, item.kind): item for item in stored}

    def export_blames(self) -> tuple[Blame, ...]:
        """Return what the commit record keeps for the next leader."""
        return tuple(self._stored.values())

    def restore_blames(self, blames: Iterable[Blame]) -> None:
        context = self._context
        for item in blames:
            self._stored[item.machine, item.kind], rule = item, RULES[item.kind]
            # The clock of the previous leader may be ahead of this one.
            blamed_at_s = context.now_s - max(0.0, context.now_unix_s - item.at_unix_s)
            self._blames[item.machine, item.kind] = item.blame, blamed_at_s
            if item.quarantine_s:
                is_optional = rule.if_needed == "keep" or bool(context.run.expected_machines)
                until_s = blamed_at_s + item.quarantine_s
                self._quarantines[item.machine] = Quarantine(
                    item.kind, item.reason, item.quarantine_s, until_s, is_optional, rule.may_vote
                )

    def _compute_blame(self, finding: Finding, decay_s: float) -> float:
        """Return what remains of the machine's earlier blame of finding's kind."""
        blame, at_s = self._blames.get((finding.machine, finding.kind), (0.0, 0.0))
        decayed = (self._context.now_s - at_s) / decay_s if decay_s else math.inf
        return max(0.0, blame - decayed - finding.penalty_reduction)

    def _start_quarantine(self, finding: Finding, duration_s: float, is_optional: bool) -> None:
        context, rule = self._context, RULES[finding.kind]
        max_duration_s = rule.max_quarantine_in_timeouts * context.timeout_s
        if rule.max_backoff_factor:
            max_duration_s = min(max_duration_s, rule.max_backoff_factor * duration_s)
        last = self._quarantines.get(finding.machine)
        if last and last.kind == finding.kind:
            window_s = max(REPEAT_WINDOW_IN_TIMEOUTS * context.timeout_s, last.duration_s)
            if context.now_s < last.until_s + window_s:
                duration_s = max(duration_s, 2 * last.duration_s)
        duration_s = max(duration_s, rule.min_quarantine_in_timeouts * context.timeout_s)
        duration_s = min(duration_s, max_duration_s)
        until_s = context.now_s + duration_s
        self._quarantines[finding.machine] = Quarantine(
            finding.kind, finding.reason, duration_s, until_s, is_optional, rule.may_vote
        )
        name = finding.machine.name
        for event in filter(None, ("quarantined", rule.exclusion_event)):
            context.log(event, machine=name, reason=finding.reason, duration_s=duration_s)

    def _store_blame(self, finding: Finding, blame: float, is_excluded: bool) -> None:
        self._stored.pop((finding.machine, finding.kind), None)
        self._stored[finding.machine, finding.kind] = Blame(
            machine=finding.machine,
            kind=finding.kind,
            reason=finding.reason,
            blame=blame,
            at_unix_s=self._context.now_unix_s,
            quarantine_s=self._quarantines[finding.machine].duration_s if is_excluded else 0.0,
        )
        if len(self._stored) > MAX_STORED_BLAME_COUNT:
            del self._stored[min(self._stored, key=self._get_retention_key)]

    def _get_retention_key(self, key: _Key) -> tuple[bool, float]:
        item = self._stored[key]
        return item.kind == "wrong_result", item.at_unix_s + item.quarantine_s
