"""The commit protocol as a transition system around the product's quorum and acceptance rules.

journal/model-check.md lists the abstractions and says why they omit no relevant interleaving.
"""

import functools
import itertools
from collections import defaultdict
from typing import NamedTuple

from exactring.cluster import protocol
from exactring.cluster.control import acceptance, quorum
from exactring.cluster.record import MachineId
from tests.support.jobs import build_job
from tests.support.ledgers import build_ledger

JOB = build_job(steps=8)
LEDGER = build_ledger(JOB)


class Configuration(NamedTuple):
    machine_count: int
    initial_member_count: int
    election_count: int  # besides the initial leader's, and the one that each state is checked with
    record_count: int  # besides the initial one
    has_faulty_store: bool = False  # any witness may be read, and any leader may publish
    disk_faults: tuple[str, ...] = ()  # "rollback", "wipe": at most one occurs, on machine 0
    min_member_count: int = 1  # besides the product's own minimum


class Record(NamedTuple):
    """The fields of a CommitRecord that the rules read."""

    order: tuple[int, int]
    step: int
    members: tuple[MachineId, ...]
    predecessors: tuple[tuple[MachineId, ...], ...] = ()

    job_hashes = ("job",)
    epoch = property(lambda self: self.order[0])
    chain_hash = property(lambda self: LEDGER[self.step].chain_hash)


class Disk(NamedTuple):
    machine: MachineId
    promise: tuple[int, int] = (0, 0)  # epoch and leader index
    record: Record | None = None


class Leader(NamedTuple):
    promise: tuple[int, int]
    sequence: int
    step: int
    memberships: tuple[tuple[MachineId, ...], ...]
    has_published: bool
    has_lease: bool


class State(NamedTuple):
    disks: tuple[Disk, ...]
    leaders: tuple[Leader, ...]
    publications: tuple[Record, ...]
    backups: frozenset[Disk] | None  # earlier states of disk 0; None if no fault can follow
    record_count: int


class InvariantError(AssertionError):
    pass


class Model:
    def __init__(self, configuration):
        self._configuration = configuration
        # The caches belong to one instance, because tests replace the rules.
        self._find_head = functools.cache(_find_head)
        self._accepts_record = functools.cache(_accepts_record)

    def create_initial_state(self):
        configuration = self._configuration
        machines = [MachineId(f"m{i}", f"d{i}") for i in range(configuration.machine_count)]
        members = tuple(machines[: configuration.initial_member_count])
        record = Record((1, 1), 0, members)
        disks = tuple(Disk(m, (1, 0), record) if m in members else Disk(m) for m in machines)
        leader = Leader((1, 0), 1, 0, (members,), has_published=True, has_lease=True)
        return State(
            disks, (leader,), (record,), frozenset() if configuration.disk_faults else None, 0
        )

    def list_successors(self, state):
        """Check the invariants in state, and yield each (action, successor)."""
        groups = _group_symmetric_machines(state)
        self._check_elections(state, groups)
        if state.record_count < self._configuration.record_count:
            if len(state.leaders) <= self._configuration.election_count:
                yield from self._list_elections(state, groups)
            for leader in state.leaders:
                for action, successor in self._list_writes(state, leader, groups):
                    is_last = successor.record_count == self._configuration.record_count
                    yield action, self._drop_unused_fields(successor) if is_last else successor
        yield from self._list_disk_faults(state)

    def _drop_unused_fields(self, state):
        """After the last record, only what the invariants read distinguishes two states."""
        leaders = tuple(
            leader._replace(sequence=0, step=0, has_lease=False)
            for leader in state.leaders
            if leader.has_published
        )
        first_index = 0 if self._configuration.has_faulty_store else -1
        return state._replace(leaders=leaders, publications=state.publications[first_index:])

    def _check_elections(self, state, groups):
        """Check every leader that could be elected now, and then publish on its read quorum."""
        # An older leader confirms a read with the machines that have not promised a higher epoch.
        readers = [
            (leader, [disk.machine for disk in state.disks if _can_promise(disk, leader)])
            for leader in state.leaders
            if leader.has_published
        ]
        may_roll_back = state.backups is not None and "rollback" in self._configuration.disk_faults
        restored = {state.disks[0].machine} if may_roll_back else set()
        witnesses = state.publications[-1:]
        if self._configuration.has_faulty_store:
            witnesses = (None, *state.publications)
        for indices, _, (step, _), epoch in self._list_quorums(state, groups, witnesses):
            if step < state.publications[-1].step:
                raise InvariantError(f"a published step is lost: {indices} yield step {step}")
            promised = {state.disks[index].machine for index in indices}
            for leader, machines in readers:
                excluded = promised if epoch >= leader.promise[0] else ()
                confirming = restored.union(m for m in machines if m not in excluded)
                memberships = leader.memberships
                if all(
                    quorum.is_confirmation_quorum(m, confirming, (), False) for m in memberships
                ):
                    raise InvariantError(f"a read goes back: {indices} do not depose {leader}")

    def _list_quorums(self, state, groups, witnesses):
        """Yield each read quorum with its witness, its head and the lowest possible epoch."""
        for indices in _list_subsets(groups):
            heard = [state.disks[index] for index in indices]
            contents = tuple((disk.machine, disk.record) for disk in heard)
            for witness in witnesses:
                if head := self._find_head(contents, witness):
                    epoch = max(witness.epoch if witness else 0, *(d.promise[0] for d in heard))
                    yield indices, witness, head, epoch + 1

    def _list_elections(self, state, groups):
        is_faulty = self._configuration.has_faulty_store
        witnesses = (None, *state.publications) if is_faulty else state.publications
        deposed = tuple(leader._replace(has_lease=is_faulty) for leader in state.leaders)
        for indices, witness, head, lowest_epoch in self._list_quorums(state, groups, witnesses):
            # With an intact store, a leader may have lost its lease since it read the witness.
            options = [] if is_faulty else [(state.leaders, False)]
            if is_faulty or witness == state.publications[-1]:
                options.append((deposed, True))
            # The larger epoch stands for earlier leaders that ended before they had a quorum.
            epochs = lowest_epoch, lowest_epoch + 1
            for (others, has_lease), epoch in itertools.product(options, epochs):
                promise = epoch, len(others)
                leader = Leader(promise, 0, *head, has_published=False, has_lease=has_lease)
                disks = {index: state.disks[index]._replace(promise=promise) for index in indices}
                successor = _replace_disks(state, disks)._replace(leaders=(*others, leader))
                yield ("elect", promise, indices, witness and witness.order), successor

    def _list_writes(self, state, leader, groups):
        groups = [g for g in groups if _can_promise(state.disks[g[0]], leader)]
        required_count = quorum.count_required_members(leader.memberships, ())
        for member_indices in _list_subsets(groups):
            if len(member_indices) < max(required_count, self._configuration.min_member_count):
                continue
            members = tuple(state.disks[index].machine for index in member_indices)
            predecessors = quorum.list_predecessors(leader.memberships, members)
            inside = [tuple(i for i in g if i in member_indices) for g in groups]
            outside = [tuple(i for i in g if i not in member_indices) for g in groups]
            # A machine that joins after the proposal stores it too, without being a member.
            targets = [
                *_list_subsets(inside),
                *(member_indices + s for s in _list_subsets(outside)),
            ]
            for step, indices in itertools.product((leader.step, leader.step + 1), targets):
                record = Record(
                    (leader.promise[0], leader.sequence + 1), step, members, predecessors
                )
                yield from self._write_record(state, leader, record, indices)

    def _write_record(self, state, leader, record, indices):
        disks = {
            index: Disk(state.disks[index].machine, leader.promise, record)
            for index in indices
            if self._accepts_record(state.disks[index].record, leader.promise, record)
        }
        leader = leader._replace(sequence=leader.sequence + 1, step=record.step)
        state = _replace_disks(state, disks)._replace(record_count=state.record_count + 1)
        action = record.order, record.step, [member.name for member in record.members], indices
        yield ("write", *action), _replace_leader(state, leader)
        stored_on = {disk.machine for disk in disks.values()}
        missing = (quorum.find_missing_writers(m, stored_on, ()) for m in record.predecessors)
        if leader.has_lease and stored_on.issuperset(record.members) and not any(missing):
            if record.step < state.publications[-1].step:
                raise InvariantError(f"a published step is lost: {action} is published")
            leader = leader._replace(memberships=(record.members,), has_published=True)
            state = state._replace(publications=(*state.publications, record))
            yield ("publish", *action), _replace_leader(state, leader)

    def _list_disk_faults(self, state):
        if state.backups is None:
            return
        faults = self._configuration.disk_faults
        disks = sorted(state.backups, key=repr) if "rollback" in faults else []
        if "wipe" in faults:
            disks.append(Disk(MachineId("m0", "new")))
        for disk in disks:
            action = "replace disk 0", disk.promise, disk.record and disk.record.order
            yield action, state._replace(disks=(disk, *state.disks[1:]), backups=None)


def search_states(configuration):
    """Return the number of reachable states; raise InvariantError with a shortest trace."""
    model = Model(configuration)
    queue = [model.create_initial_state()]
    parents = {queue[0]: None}
    for state in queue:
        try:
            for action, successor in model.list_successors(state):
                if successor not in parents:
                    parents[successor] = state, action
                    queue.append(successor)
        except InvariantError as error:
            error.add_note(_format_trace(parents, state))
            raise
    return len(parents)


def _format_trace(parents, state):
    actions = []
    while parents[state]:
        state, action = parents[state]
        actions.append(str(action))
    return "\n".join(reversed(actions))


def _find_head(heard, witness):
    """Return the adopted step and its live memberships, or None without a read quorum."""
    published = [witness] if witness else []
    newest = quorum.choose_newest_record([record for _, record in heard if record], published)
    if newest is None:
        return None
    memberships = quorum.list_live_memberships(newest, published)
    machines = [machine for machine, _ in heard]
    if any(quorum.find_missing_readers(m, machines, (), bool(witness)) for m in memberships):
        return None
    return newest.step, memberships


def _accepts_record(stored, promise, record):
    epoch, leader_id = promise[0], str(promise[1])
    state = protocol.MachineState(promised_epoch=epoch, promised_leader_id=leader_id, record=stored)
    commit = protocol.Commit(record, leader_id, JOB, [])
    return acceptance.accepts_commit(state, commit, LEDGER[: record.step + 1])


def _can_promise(disk, leader):
    return disk.promise == leader.promise or disk.promise[0] < leader.promise[0]


def _replace_disks(state, disks):
    backups = state.backups
    if backups is not None and 0 in disks:
        backups = backups | {state.disks[0]}
    disks = tuple(disks.get(index, disk) for index, disk in enumerate(state.disks))
    return State(disks, state.leaders, state.publications, backups, state.record_count)


def _replace_leader(state, leader):
    index = leader.promise[1]
    return state._replace(leaders=(*state.leaders[:index], leader, *state.leaders[index + 1 :]))


def _group_symmetric_machines(state):
    """Return the groups of machine indices that nothing in state distinguishes."""
    disks = (*state.disks, *(state.backups or ()))
    records = {*state.publications, *(disk.record for disk in disks if disk.record)}
    memberships = {m for record in records for m in (record.members, *record.predecessors)}
    memberships.update(m for leader in state.leaders for m in leader.memberships)
    groups = defaultdict(list)
    for index, (machine, promise, record) in enumerate(state.disks):
        is_faulty = index == 0 and (state.backups is not None or machine.disk_id == "new")
        groups[is_faulty, promise, record, *(machine in m for m in memberships)].append(index)
    return [tuple(group) for group in groups.values()]


def _list_subsets(groups):
    """Return one non-empty subset for each choice of how many machines each group contributes."""
    return _list_cached_subsets(tuple(groups))


@functools.cache
def _list_cached_subsets(groups):
    prefixes = ([group[:size] for size in range(len(group) + 1)] for group in groups)
    return [tuple(sorted(itertools.chain(*parts))) for parts in itertools.product(*prefixes)][1:]
