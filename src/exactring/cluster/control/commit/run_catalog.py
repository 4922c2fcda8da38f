"""What a leader knows of all runs of its machines, which each of its records lists."""

from collections.abc import Collection, Iterable

from exactring.cluster.consensus import adoption
from exactring.cluster.consensus.head import Evidence, Report
from exactring.cluster.control.context import Context
from exactring.cluster.control.roster import Machine, Roster
from exactring.cluster.protocol import MachineState
from exactring.storage.commit_record import (
    CommitRecord,
    DeletedRun,
    MachineId,
    Membership,
    RetainedRun,
)
from exactring.storage.retained_runs import expand_runs, list_unmoved_voters, merge_runs


class RunCatalog:
    def __init__(self, context: Context, roster: Roster) -> None:
        self._context, self._roster = context, roster
        self.runs: tuple[RetainedRun, ...] = ()
        self.deletions: dict[str, DeletedRun] = {}  # by run id
        self.has_changed = False  # since the last proposal
        self.adoption_waits: dict[str, adoption.AdoptionWait] = {}  # of unexported runs, by id
        self._accepts_unknown_saves = False  # as the last `retire` of this term did
        self._own_run_id: str | None = None  # once the head is known
        self._other_disk_ids: dict[str, frozenset[str]] = {}  # by a machine's current disk id
        self._restored_disk_ids: dict[str, frozenset[str]] = {}  # likewise
        self._checked_usable: list[Machine] | None = None  # the roster's list at the last attempt
        self._leaving_ids: set[MachineId] = set()  # that have given notice in this term
        self._proposed_run_ids: set[str] = set()  # the adopted ones

    def add_runs(self, runs: Iterable[RetainedRun]) -> None:
        runs = list(runs)
        self.add_deletions((run.run_id, run.deletion) for run in runs if run.deletion)
        others = (run for run in (*self.runs, *runs) if run.run_id != self._own_run_id)
        self._replace_runs(merge_runs(others, self.deletions))

    def record_state(self, machine: MachineId, state: MachineState) -> None:
        votes, record = state.runs.votes, state.record
        if votes.disk_ids:
            self._other_disk_ids[machine.disk_id] = frozenset(votes.disk_ids)
            self._restored_disk_ids[machine.disk_id] = frozenset(votes.restored_disk_ids)
        runs = list(votes.runs)
        if record and record.retained_runs and record.epoch != self._context.epoch:
            runs += expand_runs(record, state.published)
        if runs or state.runs.deleted:
            self.add_runs(runs)

    def list_reports(self, machines: Iterable[Machine]) -> list[Report]:
        return [
            Report(
                m.id,
                m.state,
                self._other_disk_ids.get(m.id.disk_id, frozenset()),
                self._restored_disk_ids.get(m.id.disk_id, frozenset()),
            )
            for m in machines
            if m.state
        ]

    def set_own_run(self, run_id: str) -> None:
        self._own_run_id = run_id
        self.add_runs(())

    def advance_adoptions(self) -> None:
        if self.runs and (usable := self._roster.list_usable()) is not self._checked_usable:
            self._adopt_runs()
            self._checked_usable = usable

    def record_leave(self, machine: MachineId) -> None:
        """A finished run no longer waits for its absent voters once one of the others leaves."""
        self._leaving_ids.add(machine)
        self._checked_usable = None

    def repeat_adoptions(self, accepts_unknown_saves: bool) -> None:
        """Call it after a retirement."""
        self._checked_usable, self._accepts_unknown_saves = None, accepts_unknown_saves

    def list_absent_voters(self) -> list[MachineId]:
        """Return the voters of unadopted runs whose disks no connected machine has."""
        present = {machine.id.disk_id for machine in self._roster.machines.values()}
        present.update(*(self._other_disk_ids.get(disk_id, ()) for disk_id in list(present)))
        runs = (run for run in self.runs if not run.is_adopted)
        voters = (
            m for run in runs for members in (run.members, *run.predecessors) for m in members
        )
        return [voter for voter in voters if voter.disk_id not in present]

    def has_unmoved_vote(self, machine: MachineId) -> bool:
        disk_ids = {machine.disk_id, *self._other_disk_ids.get(machine.disk_id, ())}
        return not disk_ids.isdisjoint(list_unmoved_voters(self.runs))

    def propose_runs(self, memberships: Collection[Membership]) -> tuple[RetainedRun, ...]:
        """Return the list for a record that needs write quorums of memberships."""
        self.has_changed = False
        self._proposed_run_ids = {run.run_id for run in self.runs if run.is_adopted}
        return tuple(adoption.omit_predecessors(run, memberships) for run in self.runs)

    def finish_adoptions(self, record: CommitRecord, stored_on: Collection[MachineId]) -> None:
        """record, the last proposal, is stored on all its voters and on stored_on."""
        retired = self._context.retired_disk_ids
        self.runs = tuple(
            adoption.finish_adoption(run, stored_on, retired)
            if run.run_id in self._proposed_run_ids
            else run
            for run in self.runs
        )
        joint_run_ids = {run.run_id for run in record.retained_runs if run.predecessors}
        self.has_changed |= any(r.run_id in joint_run_ids and not r.predecessors for r in self.runs)

    def _adopt_runs(self) -> None:
        self.adoption_waits = {}
        if all(run.is_adopted for run in self.runs):
            return
        roster, retired = self._roster, self._context.retired_disk_ids
        reports = self.list_reports(filter(roster.has_promised, roster.machines.values()))
        evidence = Evidence(
            reports=reports,
            retired_disk_ids=retired,
            accepts_unknown_saves=self._accepts_unknown_saves,
        )
        self._replace_runs(tuple(self._adopt_run(run, evidence) for run in self.runs))
        for run in (run for run in self.runs if run.needs_voters and not run.is_adopted):
            if wait := adoption.find_adoption_wait(run, evidence):
                self.adoption_waits[run.run_id] = wait

    def _adopt_run(self, run: RetainedRun, evidence: Evidence) -> RetainedRun:
        run = adoption.adopt_run(run, evidence)
        leaving = (report for report in evidence.reports if report.machine in self._leaving_ids)
        disk_ids = {key for r in leaving for key in (r.machine.disk_id, *r.other_disk_ids)}
        has_leaving_voter = not disk_ids.isdisjoint(list_unmoved_voters([run]))
        return adoption.adopt_finished_run(run, evidence) if has_leaving_voter else run

    def add_deletions(self, deletions: Iterable[tuple[str, DeletedRun]]) -> None:
        for run_id, deletion in deletions:
            self.deletions[run_id] = max(deletion, self.deletions.get(run_id, deletion))

    def _replace_runs(self, runs: tuple[RetainedRun, ...]) -> None:
        if runs != self.runs:
            # An adoption of a later head needs a record of its own.
            self._proposed_run_ids -= {run.run_id for run in runs if not run.is_adopted}
            self.runs, self.has_changed, self._checked_usable = runs, True, None
