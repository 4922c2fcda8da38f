"""How an inactive run comes to share the voters of the current one (journal/cluster-record.md).

It is an ordinary change of voters: a read quorum of the run's voters has promised the leader's
epoch, and a write quorum of them stores a record that lists the run as adopted.
"""

from collections.abc import Collection

from msgspec.structs import replace

from exactring.cluster.consensus import head, quorum
from exactring.storage.commit_record import CommitRecord, MachineId, Membership, RetainedRun


def adopt_run(
    run: RetainedRun, evidence: head.Evidence, newest: CommitRecord | None
) -> RetainedRun:
    """Return run as adopted if evidence, from machines that have promised, proves its head.

    That needs every voter, because the leader's store is not that of run. The exception is a run
    that shares the voters of newest, which evidence has just proved to be the leader's own head.
    """
    if run.is_adopted:
        return run
    memberships = head.resolve_members((run.members, *run.predecessors), run, evidence)
    is_proved = newest is not None and (run.order, run.members) == (newest.order, newest.members)
    if head.find_missing_voters(run, memberships, evidence, is_proved)[0]:
        return run
    return replace(run, order=(0, 0), members=(), predecessors=memberships, zone_members=())


def omit_predecessors(run: RetainedRun, memberships: Collection[Membership]) -> RetainedRun:
    """Return run's entry for a record that itself needs write quorums of memberships."""
    if not (run.is_adopted and run.predecessors):
        return run
    return replace(run, predecessors=tuple(m for m in run.predecessors if m not in memberships))


def finish_adoption(
    run: RetainedRun, stored_on: Collection[MachineId], retired_disk_ids: Collection[str]
) -> RetainedRun:
    """Return run's next entry, after a published record with run has reached stored_on."""
    if not (run.is_adopted and run.predecessors):
        return run
    retired = {*retired_disk_ids, *run.retired_disk_ids}
    if any(quorum.find_missing_writers(m, stored_on, retired) for m in run.predecessors):
        return run
    return replace(run, predecessors=(), retired_disk_ids=())
