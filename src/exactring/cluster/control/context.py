"""What all parts of a Leader share: settings, the current time and the pending actions."""

from dataclasses import dataclass, field
from functools import cached_property

from exactring.cluster.control.copies.external_checkpoints import ExternalCheckpoints
from exactring.cluster.control.events import Action, Log, Send, Term
from exactring.cluster.control.memory_checks import ValueChecksum
from exactring.cluster.protocol import CoordinatorMessage, PlanContent
from exactring.cluster.settings import ArchiveSchedule, RunSettings, build_archive_schedule
from exactring.job.layout import Layout
from exactring.storage.commit_record import CommitRecord, Failure


@dataclass
class Context:
    run: RunSettings
    layout: Layout
    term: Term
    started_at_s: float
    now_s: float
    head_step: int = 0  # of the last published record
    timed_step: int | None = None  # `saved` events have the durations of the steps up to it
    published_record: CommitRecord | None = None  # the last one of this term
    archives_origin: bool = True  # False if run.origin is only a later backup of this same run
    epoch: int = 0  # 0 until the leader has chosen one
    retired_disk_ids: set[str] = field(default_factory=set)
    skipped_disk_ids: set[str] = field(default_factory=set)  # absent; until the next publication
    has_head: bool = False  # until then, a retired machine may be a witness or have the ledger
    leaving_machines: frozenset[str] = frozenset()  # by name; they get no chunk, copy or vote
    low_space_machines: tuple[str, ...] = ()  # by name, while they prevent a spare save
    # By name: when a stable machine last had no room for a chunk that no other one had.
    stable_full_at_s: dict[str, float] = field(default_factory=dict)
    failure: Failure | None = None  # ends this term's work; a restart may try again
    relayed_plan: PlanContent | None = None  # the last one, for workers whose source fails
    attempt_count: int = 0
    failed_check_count: int = 0  # these two go into each plan
    recomputed_steps: set[int] = field(default_factory=set)
    is_pass_due: bool = False  # training is stopped until the next pass, so no tick is awaited
    actions: list[Action] = field(default_factory=list)

    def __post_init__(self) -> None:
        self.job_checksum = ValueChecksum("job", self.run.job)

    @property
    def timeout_s(self) -> float:
        return self.run.options.failure_timeout_s

    @property
    def excluded_disk_ids(self) -> set[str]:
        """The disk ids that no write quorum needs."""
        return self.retired_disk_ids | self.skipped_disk_ids

    @property
    def last_step(self) -> int:
        """The step past which no leader of this run publishes."""
        run = self.run
        return len(run.expected_ledger) - 1 if run.replay_id else run.job.steps

    @property
    def origin_step(self) -> int | None:
        """The step of the bundle or backup that the run starts from. Step 0 needs no run.origin."""
        run = self.run
        if run.origin:
            return run.origin.step
        return 0 if run.expected_ledger and run.replay_id is None else None

    @property
    def now_unix_s(self) -> float:
        return self.term.started_at_unix_s + self.now_s - self.started_at_s

    @cached_property
    def archives(self) -> ArchiveSchedule:
        return build_archive_schedule(self.run, self.archives_origin)

    @cached_property
    def external_checkpoints(self) -> ExternalCheckpoints:
        return ExternalCheckpoints(self.run)

    def record_stop_age(self, at_unix_s: float | None, age_s: float | None) -> None:
        """A message's delay only lowers an age, so the highest one counts."""
        if at_unix_s is not None and age_s is not None:
            times_s, time_s = self.term.evidence.stop_times_s, self.now_s - age_s
            times_s[at_unix_s] = min(time_s, times_s.get(at_unix_s, time_s))

    def find_stop_age_s(self, at_unix_s: float | None) -> float | None:
        time_s = None if at_unix_s is None else self.term.evidence.stop_times_s.get(at_unix_s)
        return None if time_s is None else self.now_s - time_s

    def allocate_attempt(self) -> int:
        self.attempt_count += 1
        return (self.epoch << 32) + self.attempt_count - 1

    def send(self, connection_id: int, message: CoordinatorMessage) -> None:
        self.actions.append(Send(connection_id, message))

    def log(self, event: str, **fields: object) -> None:
        self.actions.append(Log(event, fields))

    def fail(self, exit_code: int, message: str) -> None:
        if self.failure is None:
            self.failure = Failure(exit_code, message)
