"""Two runs on one set of machines, around the product's rules for heads, lists and adoptions.

A machine may serve the leader of either run at any time, and a leader's store may be empty or have
any earlier record of its run. Each record adds a step.
"""

import functools
import itertools
from typing import NamedTuple

from msgspec.structs import replace

from exactring.cluster.consensus import adoption, quorum
from exactring.cluster.consensus.head import Evidence, Report, choose_head
from exactring.cluster.protocol import MachineState
from exactring.storage.commit_record import CommitRecord, MachineId
from exactring.storage.retained_runs import describe_run, expand_runs, merge_runs
from tests.model_check.model import InvariantError

RUN_INDICES = (0, 1)


class History(NamedTuple):
    """One run's directory on one machine."""

    promise: tuple[int, int] = (0, 0)  # epoch and leader index
    record: CommitRecord | None = None
    published: CommitRecord | None = None


class Leader(NamedTuple):
    run_index: int
    promise: tuple[int, int]
    head: CommitRecord
    memberships: tuple
    runs: tuple = ()


class State(NamedTuple):
    disks: tuple[tuple[History, History], ...]
    leaders: tuple[Leader, ...]
    publications: tuple[CommitRecord, ...]
    record_count: int = 0


class ClusterModel:
    """voter_indices has the initial voters of each run. Neither run knows of the other yet.

    With is_atomic, each record has two voters, and is published in one transition or not written.
    """

    def __init__(self, machine_count, voter_indices, election_count, record_count, is_atomic=False):
        self._is_atomic = is_atomic
        self._machine_count, self._voter_indices = machine_count, voter_indices
        self._leader_count, self._record_count = 2 + election_count, record_count
        self._choose_head = functools.cache(_choose_head)  # tests replace the rules

    def create_initial_state(self):
        disks, leaders = [[History(), History()] for _ in range(self._machine_count)], []
        for run_index, indices in enumerate(self._voter_indices):
            record = CommitRecord(
                run_id=str(run_index),
                epoch=1 + run_index,
                sequence=0,
                members=_list_machines(run_index, indices),
                settings_hash="",
                job_hashes=("",),
                step=0,
                data_cursor=0,
                chain_hash="",
                recent_saves=(),
            )
            leaders.append(Leader(run_index, (record.epoch, run_index), record, (record.members,)))
            for index in indices:
                disks[index][run_index] = History(leaders[-1].promise, record, record)
        return State(tuple(map(tuple, disks)), tuple(leaders), tuple(x.head for x in leaders))

    def list_successors(self, state):
        """Check every leader that could be elected now, and yield each (action, successor)."""
        elections = list(self._list_elections(state))
        if state.record_count < self._record_count:
            yield from elections if len(state.leaders) < self._leader_count else ()
            for arguments in self._list_writes(state):
                yield from self._write_record(state, *arguments)

    def choose_successor(self, state, random):
        """Like a random choice from list_successors, but it computes only one write."""
        elections, writes = list(self._list_elections(state)), list(self._list_writes(state))
        if not writes or random.random() < 0.3:
            return random.choice(elections)[1]  # all machines together always find a head
        weights = [10 if indices == members else 1 for *_, members, indices in writes]
        [arguments] = random.choices(writes, weights)
        return random.choice(list(self._write_record(state, *arguments)))[1]

    def _list_elections(self, state):
        subsets = _list_subsets(range(self._machine_count))
        for run_index, indices in itertools.product(RUN_INDICES, subsets):
            publications = _list_publications(state, run_index)
            heard = tuple((index, state.disks[index]) for index in indices)
            for stored in (None, *publications):
                decision, runs = self._choose_head(run_index, heard, stored)
                if decision.wait_reason or decision.newest is None:
                    continue
                if decision.newest.step < publications[-1].step:
                    raise InvariantError(f"a published step is lost: {indices} elect {decision}")
                epochs = (history.promise[0] for _, disk in heard for history in disk)
                promise = 1 + max(stored.epoch if stored else 0, *epochs), len(state.leaders)
                leader = Leader(run_index, promise, decision.newest, decision.memberships, runs)
                successor = _update_disks(state, run_index, indices, promise=promise)
                leader = _adopt_runs(successor, leader, indices)
                action = "elect", run_index, indices, stored and stored.order
                yield action, successor._replace(leaders=(*state.leaders, leader))

    def _list_writes(self, state):
        for leader in state.leaders:
            reachable = [i for i, disk in enumerate(state.disks) if can_promise(disk, leader)]
            subsets = _list_subsets(reachable)
            for member_indices, indices in itertools.product(subsets, subsets):
                is_complete = len(member_indices) == 2 and set(indices).issuperset(member_indices)
                if is_complete or (len(member_indices) >= 2 and not self._is_atomic):
                    heard = tuple(sorted({*member_indices, *indices}))
                    for heard_indices in dict.fromkeys((heard, tuple(reachable))):
                        yield leader, heard_indices, member_indices, indices

    def _write_record(self, state, leader, heard_indices, member_indices, indices):
        run_index, action = leader.run_index, (leader.promise, member_indices, indices)
        state = _update_disks(state, run_index, heard_indices, promise=leader.promise)
        leader = _adopt_runs(state, leader, heard_indices)
        members = _list_machines(run_index, member_indices)
        predecessors = quorum.list_predecessors(leader.memberships, members)
        memberships = members, *predecessors
        record = replace(
            leader.head,
            epoch=leader.promise[0],
            sequence=leader.head.sequence + 1,
            step=leader.head.step + 1,
            members=members,
            predecessors=predecessors,
            retained_runs=tuple(adoption.omit_predecessors(r, memberships) for r in leader.runs),
        )
        state = _update_disks(state, run_index, indices, record=record)
        state = state._replace(record_count=state.record_count + 1)
        if not self._is_atomic:
            yield ("write", *action), _replace_leader(state, leader._replace(head=record))
        stored_on = _list_machines(run_index, indices)
        missing = (quorum.find_missing_writers(item, stored_on, ()) for item in predecessors)
        if any(missing) or not set(indices).issuperset(member_indices):
            return
        if record.step < _list_publications(state, run_index)[-1].step:
            raise InvariantError(f"a published step is lost: {action} publishes {record}")
        runs = tuple(adoption.finish_adoption(run, stored_on, ()) for run in leader.runs)
        leader = leader._replace(head=record, memberships=(members,), runs=runs)
        state = _replace_leader(state, leader)._replace(publications=(*state.publications, record))
        if not self._is_atomic:
            yield ("publish", *action), state
        state = _update_disks(state, run_index, indices, published=record)
        self._check_adopted_runs(state, record, member_indices)
        yield ("publish and mark", *action), state

    def _check_adopted_runs(self, state, record, member_indices):
        """An adopted run needs its store or a copy, and no machine besides record's voters."""
        heard = tuple((index, state.disks[index]) for index in member_indices)
        for run in record.retained_runs:
            stored = _list_publications(state, int(run.run_id))[-1]
            decision, _ = self._choose_head(int(run.run_id), heard, stored)
            if run.is_adopted and not run.predecessors and decision.wait_reason:
                raise InvariantError(f"an adopted run needs {decision.missing_machines}")


def can_promise(disk, leader):
    own, other = disk[leader.run_index].promise, disk[1 - leader.run_index].promise
    return other[0] < leader.promise[0] and (own == leader.promise or own[0] < leader.promise[0])


def _choose_head(run_index, heard, stored):
    reports, runs = _read_disks(run_index, heard)
    runs = merge_runs((*runs, *(expand_runs(stored, stored) if stored else ())))
    evidence = Evidence(
        reports=reports,
        run_id=str(run_index),
        own_records=[stored] if stored else [],
        has_stored_record=stored is not None,
        recorded_epoch=1 << 20,  # so that no promise reveals an old store
        listed_run=next((run for run in runs if run.run_id == str(run_index)), None),
    )
    return choose_head(evidence), runs


def _read_disks(run_index, heard):
    reports, runs = [], []
    for index, disk in heard:
        own, other = disk[run_index], disk[1 - run_index]
        [machine], [alias] = (_list_machines(i, [index]) for i in (run_index, 1 - run_index))
        state = MachineState(record=own.record, published=own.published)
        reports.append(Report(machine, state, frozenset([alias.disk_id])))
        runs += (run for h in disk if h.record for run in expand_runs(h.record, h.published))
        runs += [describe_run(other.record, other.published)] if other.record else []
    return reports, runs


def _adopt_runs(state, leader, indices):
    reports, runs = _read_disks(leader.run_index, [(i, state.disks[i]) for i in indices])

    def adopt_run(run):
        return adoption.adopt_run(run, Evidence(reports=reports))

    others = (run for run in (*leader.runs, *runs) if run.run_id != str(leader.run_index))
    return leader._replace(runs=tuple(map(adopt_run, merge_runs(others))))


def _list_machines(run_index, indices):
    return tuple(MachineId(f"m{index}", f"d{index}-{run_index}") for index in indices)


def _list_publications(state, run_index):
    return [record for record in state.publications if record.run_id == str(run_index)]


def _list_subsets(indices):
    sizes = range(1, len(indices) + 1)
    return [subset for size in sizes for subset in itertools.combinations(indices, size)]


def _update_disks(state, run_index, indices, **fields):
    disks = [list(disk) for disk in state.disks]
    for index in indices:
        disks[index][run_index] = disks[index][run_index]._replace(**fields)
    return state._replace(disks=tuple(map(tuple, disks)))


def _replace_leader(state, leader):
    index = leader.promise[1]
    return state._replace(leaders=(*state.leaders[:index], leader, *state.leaders[index + 1 :]))
