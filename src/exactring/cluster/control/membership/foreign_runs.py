"""What the leader does with a machine whose data directory belongs to another job."""

import math

from exactring.cluster import protocol
from exactring.cluster.control.context import Context
from exactring.cluster.control.roster import Machine, Roster
from exactring.job.hashes import hash_job
from exactring.storage.commit_record import CommitRecord, MachineId, RetainedRun
from exactring.storage.directories.run_descriptions import StoredRun


def is_other_job(run: StoredRun, settings_hash: str, job_hash: str, run_id: str | None) -> bool:
    """Return whether run is not of the ended job, from which it may differ only in exclusions."""
    lacks_revision = bool(run.job_hashes) and job_hash not in run.job_hashes
    return run.settings_hash != settings_hash or (lacks_revision and run.run_id != run_id)


class ForeignRuns:
    def __init__(self, context: Context, roster: Roster) -> None:
        self._context, self._roster = context, roster
        self._settings_hash, self._job_hash = context.run.hash_settings(), hash_job(context.run.job)
        # By settings hash and run id. A later term may resume a stopped run, but no finished one.
        self._end_epochs: dict[tuple[str, str | None], float] = {}
        self._deleted_steps: dict[str, int] = {}  # the last step of each deleted run, by id
        self._revived_run_ids: set[str] = set()  # a machine has deleted them, and continued them
        self._same_settings_run_ids: set[str] = set()
        self._other_settings_run_ids: set[str | None] = set()  # a replay of this job is one
        self._other_job_run_ids: set[str] = set()  # they finished without this revision
        self._finished_run_ids: set[str] = set()  # they finished with this revision
        self._has_revision: dict[str, bool] = {}  # by run id: whether any of its records has it
        self._next_job_run_ids: set[str] = set()  # those that satisfy _is_next_job
        self._run_id_sets: set[frozenset[str | None]] = set()  # the runs of each machine
        self._served_run_id_sets: set[frozenset[str]] = set()  # likewise, with its deleted runs
        self._first_seen_at_s: dict[MachineId, float] = {}

    def record_runs(self, state: protocol.MachineState) -> None:
        """One machine that saw a job end speaks for those that were down at the time."""
        runs = (state.runs.current, *state.runs.inactive)
        listed = _list_retained_runs(state)
        run_ids = frozenset(run.run_id for run in runs if run and run.run_id)
        run_ids |= {run.run_id for run in listed if not run.deletion}
        for entry in listed:
            self._record_listed_run(entry)
        self._run_id_sets.add(run_ids)
        self._other_settings_run_ids.update(
            run.run_id
            for run in (*runs, *listed)
            if run and run.settings_hash != self._settings_hash
        )
        if state.published and state.published.settings_hash == self._settings_hash:
            self._same_settings_run_ids.add(state.published.run_id)
        for run in runs:
            if run and run.run_id and run.settings_hash == self._settings_hash:
                self._same_settings_run_ids.add(run.run_id)
                if run.run_id in state.runs.deleted and not run.is_deleted_copy:
                    self._revived_run_ids.add(run.run_id)
                if run.job_hashes and not self._has_revision.get(run.run_id):
                    self._has_revision[run.run_id] = self.has_job_revision(run)
        for run in (run for run in runs if run and run.has_ended):
            epoch = math.inf if run.finished_job_hashes else run.epoch
            for key in (run.settings_hash, run.run_id), (run.settings_hash, None):
                self._end_epochs[key] = max(epoch, self._end_epochs.get(key, 0))
            self._record_finished_run(run.run_id, run.finished_job_hashes)
        deletions = [(run.run_id, run.deletion) for run in listed if run.deletion]
        for run_id, deleted in (*deletions, *state.runs.deleted.items()):
            self._deleted_steps[run_id] = max(deleted.step, self._deleted_steps.get(run_id, 0))
            self._record_finished_run(run_id, deleted.finished_job_hashes)
        if served_run_ids := run_ids.union(state.runs.deleted, dict(deletions)):
            self._served_run_id_sets.add(served_run_ids)
            self._next_job_run_ids = set(filter(self._is_next_job, self._has_revision))

    def has_job_revision(self, run: StoredRun | CommitRecord) -> bool:
        return self._job_hash in run.job_hashes

    def is_own_run(self, run: StoredRun, run_id: str | None) -> bool:
        """A finished run accepts no edit, so a job with other exclusions is the next job."""
        if run.settings_hash != self._settings_hash:
            return False
        if run.run_id is None and run.finished_job_hashes:  # only its job files are left
            return self._job_hash in run.finished_job_hashes
        return run.run_id == run_id or not self.is_previous_job(run.run_id)

    def is_previous_job(self, run_id: str | None) -> bool:
        """Return whether run_id is the run of another job, or another run replaced it."""
        if self._context.run.expected_machines:
            return False
        deleted_run_ids = self._list_deleted_run_ids()
        other_run_ids = self._other_job_run_ids | self._next_job_run_ids
        kept_run_ids = self._same_settings_run_ids - other_run_ids - deleted_run_ids
        is_replaced = run_id in deleted_run_ids and bool(kept_run_ids)
        return run_id in other_run_ids or is_replaced

    def find_inactive_run(
        self, state: protocol.MachineState, run_id: str | None
    ) -> StoredRun | None:
        """Return an inactive run of this job with a record, unless the current run is one too."""
        record = state.record
        is_same_settings = record is not None and record.settings_hash == self._settings_hash
        if record and is_same_settings and not self.is_previous_job(record.run_id):
            return None
        return next((run for run in self._list_own_runs(state, run_id) if run.run_id), None)

    def switch_back(
        self, machine: Machine, state: protocol.MachineState, run_id: str | None
    ) -> bool:
        """Switch a machine that no record binds, if this leader's run is inactive on it."""
        if run := self.find_inactive_run(state, run_id):
            self._request_switch(machine, state, run.name)
            self._disconnect_workers(machine)
        return run is not None

    def switch_or_refuse(
        self, machine: Machine, state: protocol.MachineState, run_id: str | None, refusal: str
    ) -> None:
        """Switch machine to this leader's run if it has served that, or if its own job has ended.

        run_id is None while this leader's run is not known to be published.
        """
        context, current = self._context, state.runs.current
        runs = self._list_own_runs(state, run_id)
        if context.run.expected_machines or not current:
            self._roster.refuse(machine, refusal)
            return
        waited_s = context.now_s - self._first_seen_at_s.setdefault(machine.id, context.now_s)
        # Two runs of one job are of one cluster only if some machine has served both.
        is_shared = any({run_id, current.run_id} <= run_ids for run_ids in self._run_id_sets)
        is_deleted = self._has_deleted_run(state)
        is_other_cluster = self.is_own_run(current, run_id) and not (is_shared or is_deleted)
        has_ended = (
            self._end_epochs.get((current.settings_hash, current.run_id), -1) >= current.epoch
        )
        written_run_id = context.run.origin and context.run.origin.run_id
        if (
            written_run_id
            and not has_ended
            and is_other_job(current, self._settings_hash, self._job_hash, written_run_id)
        ):
            # A job whose bundle is written neither takes nor refuses the machines of the next.
            self._disconnect_workers(machine)
            return
        is_listed = any(
            run.settings_hash == self._settings_hash
            and (run.run_id == run_id if run_id else not self.is_previous_job(run.run_id))
            and run.run_id not in self._deleted_steps
            for run in _list_retained_runs(state)
        )
        if (runs or is_listed or has_ended or is_deleted) and not is_other_cluster:
            self._request_switch(machine, state, runs[0].name if runs else None)
        elif waited_s > context.timeout_s:
            suffix = "" if is_other_cluster else ", which has neither finished nor been stopped"
            self._roster.refuse(machine, refusal + suffix)
        self._disconnect_workers(machine)

    def disconnect_run_machines(self, run_id: str | None) -> None:
        """Have the machines with a record of run_id connect, and so be checked, again."""
        for machine in list(self._roster.machines.values()):
            if machine.state and machine.state.record and machine.state.record.run_id == run_id:
                self._disconnect_workers(machine)

    def discard_run(self, run_id: str) -> None:
        """Treat run_id as the run of another job from now on."""
        self._other_job_run_ids.add(run_id)
        self.disconnect_run_machines(run_id)

    def _record_listed_run(self, run: RetainedRun) -> None:
        if run.is_finished:
            self._end_epochs[run.settings_hash, run.run_id] = math.inf
            self._record_finished_run(run.run_id, run.job_hashes)
        if run.settings_hash == self._settings_hash:
            self._same_settings_run_ids.add(run.run_id)
            if not self._has_revision.get(run.run_id):
                self._has_revision[run.run_id] = self._job_hash in run.job_hashes

    def _record_finished_run(self, run_id: str | None, job_hashes: tuple[str, ...]) -> None:
        if run_id and job_hashes and self._job_hash not in job_hashes:
            self._other_job_run_ids.add(run_id)
        elif run_id and job_hashes:
            self._finished_run_ids.add(run_id)
            self._has_revision[run_id] = True

    def _list_deleted_run_ids(self) -> set[str]:
        return self._deleted_steps.keys() - self._revived_run_ids

    def _is_next_job(self, run_id: str) -> bool:
        """Return whether run_id lacks this revision, of which one of its machines has a run."""
        matching_run_ids = {key for key, has_revision in self._has_revision.items() if has_revision}
        own_run_ids = self._finished_run_ids | (matching_run_ids - self._list_deleted_run_ids())
        own_run_ids -= self._other_settings_run_ids
        return not self._has_revision[run_id] and any(
            run_id in run_ids and run_ids & own_run_ids for run_ids in self._served_run_id_sets
        )

    def _has_deleted_run(self, state: protocol.MachineState) -> bool:
        """Return whether another machine has deleted state's run, and state is not past its end."""
        if record := state.record:
            return record.step <= self._deleted_steps.get(record.public_run_id, -1)
        return state.runs.current is not None and state.runs.current.run_id in self._deleted_steps

    def _list_own_runs(self, state: protocol.MachineState, run_id: str | None) -> list[StoredRun]:
        """Return the inactive runs that this leader may continue, first those with a record."""
        runs = (run for run in state.runs.inactive if self.is_own_run(run, run_id))
        matching = (run for run in runs if run_id is None or run.run_id in (None, run_id))
        return sorted(matching, key=lambda run: run.run_id is None)

    def _request_switch(
        self, machine: Machine, state: protocol.MachineState, name: str | None
    ) -> None:
        previous_run_id = state.runs.current.run_id if state.runs.current else None
        self._context.log("run_switched", machine=machine.id.name, previous_run_id=previous_run_id)
        self._context.send(machine.choose_worker().connection_id, protocol.SwitchRun(name))

    def _disconnect_workers(self, machine: Machine) -> None:
        for worker in list(machine.workers.values()):  # they reconnect
            self._roster.disconnect(worker)


def _list_retained_runs(state: protocol.MachineState) -> tuple[RetainedRun, ...]:
    """Return the runs that the machine's records list, if state answers a Probe."""
    listed = state.record.retained_runs if state.record and state.runs.current else ()
    return (*listed, *state.runs.votes.runs)
