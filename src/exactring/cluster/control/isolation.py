"""Whether a leader needs absent machines, so that it should resign or retire them."""

from exactring.cluster.chunk_listing import count_listed_chunks
from exactring.cluster.consensus.quorum import find_missing_writers, list_absent_disks
from exactring.cluster.control.health.failure_policy import find_shortage
from exactring.cluster.control.reporting import describe_state
from exactring.cluster.control.term_state import TermState
from exactring.cluster.status import FINAL_STATES
from exactring.storage.commit_record import MachineId


def needs_absent_machines(term: TermState) -> bool:
    """Return whether the connected machines cannot train, publish or supply an export."""
    state, machines = describe_state(term)[0], term.roster.machines.values()
    if state == "paused" or (history := term.published) is None:
        return state == "paused"
    record, machine_ids = history.record, [machine.id for machine in machines]
    if find_missing_writers(record.members, machine_ids, term.context.excluded_disk_ids):
        return True
    for checkpoint in record.checkpoints if state in FINAL_STATES else ():
        if checkpoint.step == record.step or checkpoint in record.archives:
            manifest = history.manifests.get(checkpoint.manifest_hash, b"")
            chunk_count = count_listed_chunks((m.listing for m in machines), checkpoint, manifest)
            if chunk_count < term.context.layout.chunk_count:
                return True
    return False


def list_blocking_machines(term: TermState) -> list[str]:
    """Return the absent voters that alone keep the connected machines from training."""
    machines = term.roster.machines
    staying = [machine for machine in machines.values() if not machine.is_leaving]
    if describe_state(term)[0] != "paused" or find_shortage(term.context, staying):
        return []
    if term.publisher is None and term.discovery.newest is None:
        return []
    return sorted({machine.name for machine in list_missing_disks(term)})


def list_missing_disks(term: TermState) -> list[MachineId]:
    """Return the absent disks of the missing machines, also if a new disk has taken the name."""
    names = (term.publisher or term.discovery).missing_machines
    overdue = term.discovery.overdue_disk_ids  # no longer missing, unless the term ends first
    known = (m for m in term.list_known_machines() if m.name in names or m.disk_id in overdue)
    return list_absent_disks(known, (machine.id for machine in term.roster.machines.values()))
