"""Two runs on one set of machines, with retirements, deletions, zones and disk faults.

Unlike in cluster_model.py, an election and its first record are one transition, and every record
is published at once. That leaves room for the faults. Each record adds a step.
"""

import functools
import itertools
from typing import Literal, NamedTuple

from msgspec.structs import replace

from exactring.cluster.consensus import adoption, quorum
from exactring.cluster.consensus.head import Evidence, Report, choose_head
from exactring.cluster.protocol import MachineState
from exactring.storage.commit_record import CommitRecord, DeletedRun, MachineId
from exactring.storage.retained_runs import describe_run, expand_runs, merge_runs
from tests.model_check.model import InvariantError

RUN_INDICES = (0, 1)


class Configuration(NamedTuple):
    machine_count: int
    voter_indices: tuple[tuple[int, ...], tuple[int, ...]]  # the initial voters of each run
    record_count: int
    # A run's store has its last publication, or may also be empty, or may have any earlier one.
    store_fault: Literal[None, "empty", "old"] = None
    lost_count: int = 0  # of the machines that are destroyed, and that an operator may retire
    # Of one machine: a new disk under its name, or a snapshot of its initial state.
    disk_fault: Literal[None, "empty", "old"] = None
    has_deletion: bool = False  # a run ends, and machines that have its last record delete it
    zone_count: int = 0  # then each zone has one voter, and the other machines copy each record


class History(NamedTuple):
    """One run's directory on one machine."""

    epoch: int = 0  # promised
    record: CommitRecord | None = None
    deletion: DeletedRun | None = None


class Disk(NamedTuple):
    machine_index: int
    histories: tuple[History, History] = (History(), History())
    is_replacement: bool = False


class State(NamedTuple):
    disks: tuple[Disk, ...]  # of the machines that are not destroyed
    publications: tuple[CommitRecord, ...]
    has_disk_fault: bool = False
    ended_run_indices: frozenset[int] = frozenset()


class ClusterFaultModel:
    def __init__(self, configuration):
        self._configuration = configuration
        self._choose_head = functools.cache(_choose_head)  # tests replace the rules

    def create_initial_state(self):
        configuration = self._configuration
        disks, publications = [Disk(index) for index in range(configuration.machine_count)], []
        for run_index, indices in enumerate(configuration.voter_indices):
            record = CommitRecord(
                run_id=str(run_index),
                epoch=1 + run_index,
                sequence=0,
                members=tuple(_get_machine(disks[index], run_index) for index in indices),
                zone_members=self._list_zone_members(disks, run_index),
                settings_hash="",
                job_hashes=("",),
                step=0,
                data_cursor=0,
                chain_hash="",
                recent_saves=(),
            )
            publications.append(record)
            for index in range(len(disks)) if configuration.zone_count else indices:
                disks[index] = _set_history(disks[index], run_index, History(record.epoch, record))
        return State(tuple(disks), tuple(publications))

    def list_successors(self, state):
        """Check every leader that could be elected now, and yield each (action, successor)."""
        elections = list(self._list_elections(state))
        for election in elections if self._may_publish(state) else ():
            yield from self._list_publications(state, *election)
        yield from self._list_faults(state)

    def choose_successor(self, state, random):
        """Like a random choice from list_successors, but it computes only one leader's records."""
        elections, successors = list(self._list_elections(state)), list(self._list_faults(state))
        if elections and (not successors or random.random() < 0.75):
            successors = list(self._list_publications(state, *random.choice(elections)))
        return random.choice(successors)[1] if successors else state

    def _may_publish(self, state):
        return len(state.publications) < len(RUN_INDICES) + self._configuration.record_count

    def _list_faults(self, state):
        configuration, disks = self._configuration, state.disks
        for position, disk in enumerate(disks):

            def replace_disk(*replacements, position=position):
                return state._replace(
                    disks=(*disks[:position], *replacements, *disks[position + 1 :])
                )

            if configuration.machine_count - len(disks) < configuration.lost_count:
                yield ("destroy", disk.machine_index), replace_disk()
            if configuration.disk_fault and not state.has_disk_fault:
                faulty = Disk(disk.machine_index, is_replacement=True)
                if configuration.disk_fault == "old":
                    faulty = self.create_initial_state().disks[disk.machine_index]
                successor = replace_disk(faulty)._replace(has_disk_fault=True)
                yield (configuration.disk_fault, disk.machine_index), successor
            for run_index in RUN_INDICES if configuration.has_deletion else ():
                history, last = disk.histories[run_index], _list_records(state, run_index)[-1]
                if history.record == last:
                    tombstone = History(history.epoch, None, DeletedRun(last.step, "", ""))
                    successor = replace_disk(_set_history(disk, run_index, tombstone))
                    ended = state.ended_run_indices | {run_index}
                    action = "delete", run_index, disk.machine_index
                    yield action, successor._replace(ended_run_indices=ended)

    def _list_elections(self, state):
        configuration = self._configuration
        present = {disk.machine_index for disk in state.disks}
        lost = [Disk(index) for index in range(configuration.machine_count) if index not in present]
        lost_ids = frozenset(_get_machine(d, i).disk_id for d in lost for i in RUN_INDICES)
        for run_index, heard in itertools.product(RUN_INDICES, _list_subsets(state.disks)):
            records = _list_records(state, run_index)
            stores = {None: records[-1:], "empty": [None, records[-1]], "old": [None, *records]}
            for stored, retired in itertools.product(
                stores[configuration.store_fault], {frozenset(), lost_ids}
            ):
                decision, runs = self._choose_head(run_index, heard, stored, retired)
                if decision.wait_reason or decision.newest is None or decision.unconfirmed:
                    continue
                if decision.newest.step < records[-1].step:
                    indices = [disk.machine_index for disk in heard]
                    raise InvariantError(f"a published step is lost: {indices} elect {decision}")
                if run_index not in state.ended_run_indices:
                    yield run_index, heard, stored, retired, decision, runs

    def _list_publications(self, state, run_index, heard, stored, retired, decision, runs):
        retired = {*retired, *decision.newest.retired_disk_ids}
        evidence = Evidence(reports=_read_disks(run_index, heard)[0], retired_disk_ids=retired)
        runs = [adoption.adopt_run(run, evidence) for run in runs if run.run_id != str(run_index)]
        epochs = (history.epoch for disk in heard for history in disk.histories)
        epoch = 1 + max(decision.newest.epoch, stored.epoch if stored else 0, *epochs)
        for voters in self._list_voter_sets(heard):
            members = tuple(_get_machine(disk, run_index) for disk in voters)
            predecessors = quorum.list_predecessors(decision.memberships, members)
            for writers in self._list_writer_sets(heard, voters):
                stored_on = [_get_machine(disk, run_index) for disk in writers]
                excluded = retired | decision.skipped_disk_ids
                if any(quorum.find_missing_writers(m, stored_on, excluded) for m in predecessors):
                    continue
                record = replace(
                    decision.newest,
                    epoch=epoch,
                    step=decision.newest.step + 1,
                    members=members,
                    predecessors=predecessors,
                    zone_members=self._list_zone_members(heard, run_index),
                    retired_disk_ids=tuple(sorted(retired)),
                    retained_runs=tuple(
                        adoption.finish_adoption(run, stored_on, retired) for run in runs
                    ),
                )
                disks = tuple(
                    _store_record(disk, run_index, record, disk in writers)
                    if disk in heard
                    else disk
                    for disk in state.disks
                )
                indices = [
                    [disk.machine_index for disk in item] for item in (heard, voters, writers)
                ]
                action = "publish", run_index, stored and stored.order, sorted(retired), *indices
                yield (
                    action,
                    state._replace(disks=disks, publications=(*state.publications, record)),
                )

    def _list_voter_sets(self, heard):
        if count := self._configuration.zone_count:
            zones = ([d for d in heard if d.machine_index % count == i] for i in range(count))
            return itertools.product(*zones)
        sizes = {len(indices) for indices in self._configuration.voter_indices}
        return (item for size in sorted(sizes) for item in itertools.combinations(heard, size))

    def _list_writer_sets(self, heard, voters):
        if self._configuration.zone_count:
            return [heard]
        return [item for item in _list_subsets(heard) if set(item).issuperset(voters)]

    def _list_zone_members(self, disks, run_index):
        count = self._configuration.zone_count
        return tuple(
            tuple(_get_machine(d, run_index) for d in disks if d.machine_index % count == index)
            for index in range(count)
        )


def _choose_head(run_index, heard, stored, retired):
    reports, runs = _read_disks(run_index, heard)
    deletions = {str(i): h.deletion for d in heard for i, h in enumerate(d.histories) if h.deletion}
    runs = merge_runs((*runs, *(expand_runs(stored, stored) if stored else ())), deletions)
    deletions |= {run.run_id: run.deletion for run in runs if run.deletion}
    evidence = Evidence(
        reports=reports,
        run_id=str(run_index),
        own_records=[stored] if stored else [],
        has_stored_record=stored is not None,
        recorded_epoch=1 << 20,  # so that no promise reveals an old store
        listed_run=next((run for run in runs if run.run_id == str(run_index)), None),
        deletions=tuple(deletions.items()),
        retired_disk_ids=retired,
    )
    return choose_head(evidence), runs


def _read_disks(run_index, heard):
    reports, runs = [], []
    for disk in heard:
        own, other = disk.histories[run_index], disk.histories[1 - run_index]
        machine, aliases = (
            _get_machine(disk, run_index),
            {_get_machine(disk, 1 - run_index).disk_id},
        )
        if own.deletion:  # it answers from a new directory
            aliases.add(machine.disk_id)
            machine = replace(machine, disk_id=machine.disk_id + "-next")
        state = MachineState(record=own.record, published=own.record)
        reports.append(Report(machine, state, frozenset(aliases)))
        runs += (run for h in disk.histories if h.record for run in expand_runs(h.record, h.record))
        runs += [describe_run(other.record, other.record)] if other.record else []
    return reports, runs


def _get_machine(disk, run_index):
    index, prefix = disk.machine_index, "new" if disk.is_replacement else "d"
    return MachineId(f"m{index}", f"{prefix}{index}-{run_index}")


def _list_records(state, run_index):
    return [record for record in state.publications if record.run_id == str(run_index)]


def _list_subsets(disks):
    sizes = range(2, len(disks) + 1)
    return [subset for size in sizes for subset in itertools.combinations(disks, size)]


def _set_history(disk, run_index, history):
    histories = list(disk.histories)
    histories[run_index] = history
    return disk._replace(histories=tuple(histories))


def _store_record(disk, run_index, record, is_written):
    stored = record if is_written else disk.histories[run_index].record
    return _set_history(disk, run_index, History(record.epoch, stored))
