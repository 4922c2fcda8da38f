"""What the status adds to its reason, because the state alone would look healthier than it is."""

from exactring.cluster.consensus.other_stores import find_witness_location
from exactring.cluster.consensus.stable_voters import MIN_STABLE_COUNT, REQUIRED_STABLE_COUNT
from exactring.cluster.control.commit.discovery import EXPECTED_MACHINE_WAIT
from exactring.cluster.control.commit.voters import list_stable_machines
from exactring.cluster.control.copies.repair import RETRY_INTERVAL
from exactring.cluster.control.health.stalls import format_names
from exactring.cluster.control.roster import STALL_LIMIT
from exactring.cluster.control.term_state import TermState
from exactring.cluster.status import State

MAX_NAMED_CONFLICTS = 3


def add_warnings(term: TermState, state: State, reason: str | None) -> str | None:
    if state == "paused" and _trains_without_quorum(term):
        reason = f"the workers train, but nothing can be published: {reason}"
    elif state == "running" and (wait := _describe_publication_wait(term)):
        reason = f"the workers train, but nothing has been published for {wait}"
    conflicts = (
        f"the machine name {name} is taken, so the worker on {host} needs another --machine"
        for name, host in term.roster.list_name_conflicts()[:MAX_NAMED_CONFLICTS]
    )
    low_space = _describe_low_space(term) if state == "running" else None
    adoption = _describe_blocked_adoption(term) if state == "running" else None
    preemption = _describe_preemption_risk(term) if state == "running" else None
    return "; ".join(filter(None, (reason, low_space, adoption, preemption, *conflicts))) or None


def describe_unconfirmed_voters(term: TermState) -> str | None:
    if not (groups := term.unconfirmed):
        return None
    members = sorted({member for group in groups for member in group.members})
    option = " --accept-unknown-saves" if any(item.has_unknown_saves for item in groups) else ""
    for member in members:
        if location := find_witness_location(member):
            return (
                f"saved_step is withheld, because a coordinator with another store would not "
                f"learn of this one. Restart this one with {location}, or declare that gone "
                f"with `exactring retire{option} RUN {member.name}`"
            )
    names = sorted({member.name for member in members})
    return (
        f"saved_step is withheld, because the disks of {format_names(names)} may know later steps "
        f"of another coordinator. Start them, or declare them gone with `exactring retire{option}`"
    )


def _describe_preemption_risk(term: TermState) -> str | None:
    context, usable = term.context, term.roster.list_usable()
    stable_count = term.roster.count_stable_machines()
    if stable_count == len(usable) or not (term.publisher and term.publisher.latest):
        return None
    record = term.publisher.latest.record
    if not (stable := list_stable_machines(usable, record)):
        required_count = MIN_STABLE_COUNT if record.has_stable_machines else REQUIRED_STABLE_COUNT
        return (
            f"only {stable_count} of the {required_count} required stable machines are usable, so "
            "preemptible ones vote, and losing most of them needs `retire`"
        )
    oldest_s = context.now_s - 2 * RETRY_INTERVAL * context.timeout_s
    full = {name for name, at_s in context.stable_full_at_s.items() if at_s > oldest_s}
    if names := [machine.id.name for machine in stable if machine.id.name in full]:
        return (
            f"the stable machines {format_names(names)} lack room for two saves and the archives, "
            "so losing the preemptible ones may recompute from the backup or step 0"
        )
    zone, *other_zones = {machine.zone for machine in stable}
    if zone and not other_zones and any(machine.zone != zone for machine in usable):
        return f"all stable machines are in zone {zone}, so losing it needs `retire`"
    return None


def _describe_low_space(term: TermState) -> str | None:
    if not (names := term.context.low_space_machines):
        return None
    return (
        f"no room for a spare save on {format_names(list(names))}, so losing all holders of a "
        "chunk may recompute from the backup or step 0"
    )


def _describe_blocked_adoption(term: TermState) -> str | None:
    context = term.context
    if context.now_s < context.started_at_s + EXPECTED_MACHINE_WAIT * context.timeout_s:
        return None
    for run_id, wait in term.discovery.catalog.adoption_waits.items():
        option = " with --accept-unknown-saves" if wait.has_unknown_saves else ""
        return (
            f"the votes of the inactive run {run_id} cannot move until "
            f"{format_names(wait.machine_names)} return with their disks, or are retired{option}"
        )
    return None


def _trains_without_quorum(term: TermState) -> bool:
    if term.publisher and not term.publisher.missing_machines:
        return False
    heartbeats = [worker.heartbeat for worker in term.roster.workers.values()]
    return any(h.step_s and h.no_progress_s < term.context.timeout_s for h in heartbeats)


def _describe_publication_wait(term: TermState) -> str | None:
    context, publisher = term.context, term.publisher
    since_s = term.recovery.health.saving_since_s if term.recovery else None
    if publisher is None or since_s is None:
        return None
    if (waited_s := context.now_s - since_s) <= STALL_LIMIT * context.timeout_s:
        return None
    if publisher.recording:
        cause = "the control store or the coordinator's disk"
    elif publisher.is_caught_up:
        cause = "the disks of its holders"
    else:
        names = [name for name, m in term.roster.machines.items() if m.pending_request_worker]
        cause = f"its voters {format_names(names)}".rstrip()
    return f"{waited_s:.0f} s: the save waits for {cause}"
