"""How an inactive run comes to share the voters of the current one (journal/cluster-record.md).

It is an ordinary change of voters: a read quorum of the run's voters has promised the leader's
epoch, and a write quorum of them stores a record that lists the run as adopted.
"""

import dataclasses
from collections.abc import Collection
from typing import NamedTuple

from msgspec.structs import replace

from exactring.cluster.consensus import head, quorum
from exactring.cluster.protocol import MachineState
from exactring.storage.commit_record import MachineId, Membership, RetainedRun


class AdoptionWait(NamedTuple):
    machine_names: tuple[str, ...]  # of the voters that are absent, or have new or restored disks
    has_unknown_saves: bool  # the other voters are no read quorum


def adopt_run(run: RetainedRun, evidence: head.Evidence) -> RetainedRun:
    """Return run as adopted if evidence, from machines that have promised, proves its head.

    That needs every voter, because the leader's store is not that of run. A run that was adopted
    in an earlier term is no exception: its own leader may have continued it since.
    """
    if run.is_adopted or find_adoption_wait(run, evidence):
        return run
    return _mark_adopted(run, _list_memberships(run, evidence), evidence)


def _mark_adopted(
    run: RetainedRun, memberships: tuple[Membership, ...], evidence: head.Evidence
) -> RetainedRun:
    # Under their current disk ids, the holders are known even after the run is removed by hand.
    [holders] = head.resolve_members([run.holders], run, evidence)
    return replace(
        run, order=(0, 0), members=(), predecessors=memberships, zone_members=(), holders=holders
    )


def adopt_finished_run(run: RetainedRun, evidence: head.Evidence) -> RetainedRun:
    """Return run as adopted if its last step is published: no absent voter can know a later one."""
    if run.is_adopted or run.unconfirmed or not run.is_finished:
        return run
    heard = {report.machine for report in evidence.reports}
    memberships = (tuple(filter(heard.__contains__, m)) for m in _list_memberships(run, evidence))
    return _mark_adopted(run, tuple(dict.fromkeys(filter(None, memberships))), evidence)


def find_adoption_wait(run: RetainedRun, evidence: head.Evidence) -> AdoptionWait | None:
    memberships = _list_memberships(run, evidence)
    voter_disk_ids = {m.disk_id for members in (run.members, *run.predecessors) for m in members}
    reports = [_restrict_report(report, voter_disk_ids) for report in evidence.reports]
    evidence = dataclasses.replace(evidence, reports=reports)
    reason, names = head.find_missing_voters(run, memberships, evidence, has_stored_record=False)
    if reason is None:
        return None
    disk_ids = {m.disk_id for members in memberships for m in members if m.name in names}
    disk_ids.update(evidence.retired_disk_ids)
    return AdoptionWait(
        names, quorum.breaks_read_quorum(memberships, run.retired_disk_ids, disk_ids)
    )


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


def _restrict_report(report: head.Report, voter_disk_ids: set[str]) -> head.Report:
    """A machine's state describes its current directory, and not that of a vote in another run."""
    if report.machine.disk_id in voter_disk_ids:
        return report
    is_restored = not report.restored_disk_ids.isdisjoint(voter_disk_ids)
    return report._replace(state=MachineState(is_restored=is_restored))


def _list_memberships(run: RetainedRun, evidence: head.Evidence) -> tuple[Membership, ...]:
    return head.resolve_members((run.members, *run.predecessors), run, evidence)
