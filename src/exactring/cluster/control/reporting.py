"""What a leader tells readers: the run's state with its reason, the status, and chunk holders."""

from collections import deque
from itertools import pairwise

from exactring.cluster.control.commit.discovery import (
    describe_missing_quorum,
    describe_unread_witness,
)
from exactring.cluster.control.copies.placement import MIN_HOLDER_COUNT
from exactring.cluster.control.health.disk_stalls import DISK_STALL_REASON
from exactring.cluster.control.health.health_monitor import STOP_TIMEOUT_FACTOR
from exactring.cluster.control.health.stalls import format_names
from exactring.cluster.control.membership.recovery_timers import MISSING_CHUNK_WAIT
from exactring.cluster.control.roster import Roster
from exactring.cluster.control.status_warnings import add_warnings, describe_unconfirmed_voters
from exactring.cluster.control.term_state import TermState
from exactring.cluster.status import FINAL_STATES, CheckpointHolders, ChunkHolder, State, Status

RATE_SAVE_COUNT = 8
MAX_RATE_SPAN_S = 60.0  # unless the last two saves are further apart
OVERDUE_INTERVAL_COUNT = 2


class SampleRate:
    """Saved samples per second over the last RATE_SAVE_COUNT saves."""

    def __init__(self, global_batch_size: int) -> None:
        self._global_batch_size = global_batch_size
        self._saves: deque[tuple[float, int]] = deque(maxlen=RATE_SAVE_COUNT)

    def compute_rate(self, now_s: float) -> float:
        """While the next save is overdue, the rate falls as if that save came now with no step."""
        if len(self._saves) < 2 or self._saves[-1][0] <= self._saves[0][0]:
            return 0.0
        (first_s, first_step), (last_s, last_step) = self._saves[0], self._saves[-1]
        longest_s = max(b[0] - a[0] for a, b in pairwise(self._saves))
        overdue_s = max(0.0, now_s - last_s - OVERDUE_INTERVAL_COUNT * longest_s)
        return (last_step - first_step) * self._global_batch_size / (last_s - first_s + overdue_s)

    def record_save(self, now_s: float, step: int) -> None:
        if not self._saves or step > self._saves[-1][1]:
            self._saves.append((now_s, step))
        while len(self._saves) > 2 and self._saves[0][0] < now_s - MAX_RATE_SPAN_S:
            self._saves.popleft()


def build_status(term: TermState, is_confirmed: bool, samples_per_second: float) -> Status:
    """Return the status; it names a step and its hashes only if is_confirmed."""
    state, reason = describe_state(term)
    reason = reason if state in FINAL_STATES else add_warnings(term, state, reason)
    reason = "; ".join(filter(None, (reason, describe_unconfirmed_voters(term)))) or None
    recovery = term.recovery
    published = term.published if is_confirmed else None
    entry = published.entries[-1] if published else None
    generation = recovery.generation if recovery else None
    workers = generation.workers if generation else list(term.roster.workers.values())
    missing = recovery.list_absent_machines() if recovery else term.discovery.missing_machines
    if unconfirmed := {member.name for group in term.unconfirmed for member in group.members}:
        missing = sorted(unconfirmed.union(missing))
    slow = recovery.health.list_slow_machines() if recovery else set()
    is_idle = recovery is not None and recovery.health.idle_s > term.context.timeout_s
    return Status(
        state=state,
        reason=reason,
        exit_code=term.exit_code,
        run_id=_get_public_run_id(term),
        job_hash=published.record.job_hashes[-1] if published else None,
        package_hash=published.record.package_hash if published else None,
        numerics_version=term.context.run.job.numerics_version,
        saved_step=entry.step if entry else None,
        recomputed_step=recovery.get_recomputed_step() if recovery else None,
        total_steps=term.context.run.job.steps,
        weights_hash=entry.weights_hash if entry else None,
        chain_hash=entry.chain_hash if entry else None,
        loss=entry.loss if entry and entry.step else None,
        worker_count=sum(worker.hello.computes for worker in workers),
        machine_count=len({worker.hello.machine for worker in workers}),
        samples_per_second=0.0
        if state == "paused" or (is_idle and state == "running")
        else samples_per_second,
        missing_machines=tuple(missing),
        slow_machines=tuple(sorted(slow)),
        quarantined_machines=tuple(term.roster.list_quarantined()),
    )


def _get_public_run_id(term: TermState) -> str | None:
    latest, run_id = term.publisher.latest if term.publisher else None, term.discovery.run_id
    record = latest.record if latest else term.discovery.newest
    return record.public_run_id if record and record.run_id == run_id else run_id


def list_checkpoint_holders(term: TermState, step: int | None) -> CheckpointHolders | None:
    if term.published is None:
        return None
    record = term.published.record
    step = record.step if step is None else step
    checkpoint = next((item for item in record.checkpoints if item.step == step), None)
    if checkpoint is None:
        return None
    manifest_hash = checkpoint.manifest_hash
    manifest = term.published.manifests.get(manifest_hash, b"")
    holders = [
        ChunkHolder(name, machine.id.disk_id, *machine.choose_worker().address, chunks)
        for name, machine in sorted(term.roster.machines.items())
        if (chunks := machine.listing.list_chunks(checkpoint, manifest))
    ]
    # A reader can recompute any archive itself, except step 0 of a warm start.
    needs_run = step == record.step or (step == 0 and term.context.run.paths.warm_start is not None)
    has_failed = term.recovery is not None and step in term.recovery.lost_archives.failed_steps
    external = term.context.external_checkpoints.find_copy(checkpoint, term.context.now_s)
    is_restorable = external is not None and len(term.roster.list_usable()) >= MIN_HOLDER_COUNT
    is_recomputable = (is_restorable and checkpoint in record.archives) or (
        needs_run and not has_failed and _can_recompute_head(term)
    )
    chunk_count = term.context.layout.chunk_count
    awaits_machines = needs_run and _awaits_machines(term)
    return CheckpointHolders(
        step, manifest_hash, chunk_count, holders, is_recomputable, awaits_machines
    )


def _awaits_machines(term: TermState) -> bool:
    """A new leader knows the names of the absent voters, but only the count of the others."""
    is_waiting = describe_state(term)[0] in ("starting", "paused")
    if term.publisher is None or term.recovery is None or not is_waiting:
        return False
    if term.recovery.list_absent_machines() or not term.publisher.has_all_machines:
        return True
    return term.recovery.can_recompute(term.roster.list_usable())  # the pause is about to end


def _can_recompute_head(term: TermState) -> bool:
    if term.publisher is None or term.recovery is None or term.publisher.missing_machines:
        return False
    is_idle = describe_state(term)[0] in ("starting", "stopped", "finished")
    return is_idle and term.recovery.can_recompute(term.roster.list_usable())


def describe_state(term: TermState) -> tuple[State, str | None]:
    publisher, recovery = term.publisher, term.recovery
    if term.failure:
        return "failed", term.failure.message
    names = term.roster.disk_stalls.waiting_names
    if names and not (term.is_stop_requested or (recovery and recovery.is_complete)):
        return "paused", f"{DISK_STALL_REASON} on {format_names(names)}"
    if publisher is None or recovery is None:
        return _describe_discovery(term)
    if publisher.missing_machines:
        reason = describe_missing_quorum(publisher.missing_machines)
        return "stopped" if term.is_stop_requested else "paused", reason
    if publisher.is_blocked:
        reason = describe_unread_witness(term.context)
        return "stopped" if term.is_stop_requested else "paused", reason
    if recovery.is_complete:
        is_last = publisher.latest and publisher.latest.record.step == term.context.last_step
        if is_last and term.unconfirmed and not term.is_stop_requested:
            return "paused", "the last step is saved"
        if term.published and term.published.record.step == term.context.run.job.steps:
            return "finished", None
        reason = "a stop was requested" if term.is_stop_requested else "until_step was reached"
        return "stopped", reason
    if recovery.generation and recovery.health.wait_reason:
        return "paused", recovery.health.wait_reason
    if (step := recovery.lost_archives.target_step) is not None:
        return "recovering", f"the archive of step {step} is lost; recomputing it"
    if (step := recovery.get_recomputed_step()) is not None and publisher.latest:
        return "recovering", (
            "every copy of some chunks of the saved step is unavailable; recomputing them, "
            f"at step {step} of {publisher.latest.record.head_step}"
        )
    if recovery.generation and recovery.generation.is_training:
        return "running", None
    if recovery.pause_reason:
        return "paused", _append_quarantines(recovery.pause_reason, term.roster)
    if recovery.recovery_reason:
        return "recovering", recovery.recovery_reason
    return "starting", None


def _describe_discovery(term: TermState) -> tuple[State, str | None]:
    context, discovery = term.context, term.discovery
    if term.is_exiting or (term.is_stop_requested and discovery.newest is None):
        return "stopped", "a stop was requested"
    if term.is_stop_requested and (discovery.decision.wait_reason or discovery.lacks_ledger):
        deadline_s = min(
            term.roster.changed_at_s + MISSING_CHUNK_WAIT * context.timeout_s,
            context.started_at_s + STOP_TIMEOUT_FACTOR * context.timeout_s,
        )
        if context.now_s >= deadline_s:
            return "stopped", discovery.reason
    is_overdue = context.now_s - context.started_at_s > context.timeout_s
    is_unread = discovery.decision.wait_reason == "unread_witness"
    is_alone = len(term.roster.machines) == 1
    is_paused = is_overdue and (is_alone or bool(discovery.missing_machines) or is_unread)
    return "paused" if is_paused else "starting", _append_quarantines(discovery.reason, term.roster)


def _append_quarantines(reason: str, roster: Roster) -> str:
    quarantines = [
        f"{name} is quarantined because {cause}"
        for name, machine in roster.machines.items()
        if (cause := roster.find_quarantine(machine))
    ]
    return "; ".join([reason, *quarantines])
