"""The commit protocol as a transition system around the product's quorum and acceptance rules.

journal/model-check.md lists the abstractions and says why they omit no relevant interleaving.
"""

import functools
import itertools
from collections import defaultdict
from typing import NamedTuple

from msgspec.structs import replace

from exactring.cluster import protocol
from exactring.cluster.consensus import acceptance, quorum, stable_voters
from exactring.cluster.consensus.head import Evidence, Report, choose_head
from exactring.cluster.control.commit import voters
from exactring.job.spec import Exclusion
from exactring.storage.commit_record import Coordination, History, MachineId, continues_record
from tests.support.jobs import build_job
from tests.support.ledgers import build_ledger

JOB = build_job(steps=8)


class Configuration(NamedTuple):
    machine_count: int
    initial_member_count: int
    election_count: int  # besides the initial leader's, and the one that each state is checked with
    record_count: int  # besides the initial one
    has_faulty_store: bool = False  # any stored record may be read; any leader may publish
    disk_faults: tuple[str, ...] = ()  # "rollback", "wipe": at most one occurs, on machine 0
    min_member_count: int = 1  # besides the product's own minimum
    has_lost_store: bool = False  # like has_faulty_store, but never an old record
    is_exclusive: bool = False  # leaders confirm reads as on SQLite
    is_new_run: bool = False  # nothing is stored or published at first
    has_revisions: bool = False  # a leader's first record may add an exclusion
    max_retired_count: int = 0  # of machines that are destroyed and retired, all at once
    zones: str = ""  # of each machine; the voters then outlive the loss of any one zone
    has_backup: bool = False  # every leader finds the last publication in --backup
    may_retired_return: bool = False  # retired machines may answer leaders that do not know that
    detects_rollback: bool = False  # as after a restore of files, but not of a block device
    preemptible_count: int = 0  # the first machines; two of the others are always usable


class Record(NamedTuple):
    """The fields of a CommitRecord that the rules read."""

    order: tuple[int, int]
    step: int
    members: tuple[MachineId, ...]
    predecessors: tuple[tuple[MachineId, ...], ...] = ()
    revisions: tuple[int, ...] = ()  # the from_step of each added exclusion
    run_id: int = 0
    retired_disk_ids: frozenset[str] = frozenset()
    zone_members: tuple[tuple[MachineId, ...], ...] = ()
    has_stable_machines: bool = False

    head_step = property(lambda self: self.step)
    public_run_id = property(lambda self: self.run_id)
    settings_hash, is_first, is_resumed, unconfirmed = "", False, False, ()
    coordination, machine_count = Coordination(), 0
    epoch = property(lambda self: self.order[0])
    job_hashes = property(lambda self: [self.revisions[:i] for i in range(len(self.revisions) + 1)])
    entries = property(lambda self: _build_revised_ledger(self.revisions)[: self.step + 1])
    chain_hash = property(lambda self: self.entries[-1].chain_hash)


class Head(NamedTuple):
    step: int
    memberships: tuple[tuple[MachineId, ...], ...]
    revisions: tuple[int, ...]
    run_id: int | None  # None for a new run
    has_stable_machines: bool = False


class Knowledge(NamedTuple):
    """The newest publication that a new leader knows of, from its store or from a machine."""

    record: Record | None
    is_stored: bool
    backup_record: Record | None = None


NO_KNOWLEDGE = Knowledge(None, False)


class Disk(NamedTuple):
    machine: MachineId
    promise: tuple[int, int] = (0, 0)  # epoch and leader index
    record: Record | None = None
    is_restored: bool = False

    content = property(lambda self: self._replace(promise=None))  # all that decides the head


class Leader(NamedTuple):
    promise: tuple[int, int]
    sequence: int
    head: Head
    has_published: bool
    has_lease: bool


class State(NamedTuple):
    disks: tuple[Disk, ...]
    leaders: tuple[Leader, ...]
    publications: tuple[Record, ...]
    backups: frozenset[Disk] | None  # earlier states of disk 0; None if no fault can follow
    record_count: int
    retired_disk_ids: frozenset[str] = frozenset()


class InvariantError(AssertionError):
    pass


class Model:
    def __init__(self, configuration):
        self._configuration = configuration
        self._is_store_intact = not (configuration.has_faulty_store or configuration.has_lost_store)
        # The caches belong to one instance, because tests replace the rules.
        zones = configuration.zones
        self._zone_members = tuple(
            tuple(MachineId(f"m{i}", f"d{i}") for i, zone in enumerate(zones) if zone == name)
            for name in sorted(set(zones))
        )
        self._find_head = functools.cache(_find_head)
        self._accepts_record = functools.cache(_accepts_record)

    def create_initial_state(self):
        configuration = self._configuration
        machines = [MachineId(f"m{i}", f"d{i}") for i in range(configuration.machine_count)]
        members = tuple(machines[: configuration.initial_member_count])
        backups = frozenset() if configuration.disk_faults else None
        if configuration.is_new_run:
            return State(tuple(map(Disk, machines)), (), (), backups, 0)
        record = Record((1, 1), 0, members, zone_members=self._zone_members)
        disks = tuple(Disk(m, (1, 0), record) if m in members else Disk(m) for m in machines)
        leader = Leader((1, 0), 1, Head(0, (members,), (), 0), has_published=True, has_lease=True)
        return State(disks, (leader,), (record,), backups, 0)

    def list_successors(self, state):
        """Check the invariants in state, and yield each (action, successor)."""
        groups = _group_symmetric_machines(state, self._configuration.zones)
        self._check_elections(state, groups)
        self._check_zone_losses(state)
        self._check_preemption(state)
        if state.record_count < self._configuration.record_count:
            if len(state.leaders) <= self._configuration.election_count:
                yield from self._list_elections(state, groups)
            for leader in state.leaders:
                for action, successor in self._list_writes(state, leader, groups):
                    is_last = successor.record_count == self._configuration.record_count
                    yield action, self._drop_unused_fields(successor) if is_last else successor
        yield from self._list_disk_faults(state)
        yield from self._list_retirements(state, groups)

    def _drop_unused_fields(self, state):
        """After the last record, only what the invariants read distinguishes two states."""
        leaders = tuple(
            leader._replace(sequence=0, head=leader.head._replace(step=0), has_lease=False)
            for leader in state.leaders
            if leader.has_published
        )
        first_index = -1 if self._is_store_intact else 0
        return state._replace(leaders=leaders, publications=state.publications[first_index:])

    def _check_elections(self, state, groups):
        """Check every leader that could be elected now, and then publish on its read quorum."""
        # An older leader confirms a read with the machines that have not promised a higher epoch.
        readers = [
            (leader, [disk.machine for disk in state.disks if _can_promise(disk, leader)])
            for leader in state.leaders
            if leader.has_published
        ]
        configuration = self._configuration
        may_roll_back = state.backups is not None and "rollback" in configuration.disk_faults
        restored = {state.disks[0].machine} if may_roll_back else set()
        quorums = self._list_quorums(state, groups, self._list_knowledge(state))
        for indices, knowledge, head, epoch in quorums:
            if state.publications:
                _check_continuation(head, state.publications[-1], "elected by", indices)
            if knowledge.is_stored and configuration.is_exclusive and configuration.has_lost_store:
                continue  # it has the last leader's store, and so that leader has exited
            promised = {state.disks[index].machine for index in indices}
            for leader, machines in readers:
                excluded = promised if epoch >= leader.promise[0] else ()
                confirming = restored.union(m for m in machines if m not in excluded)
                if self._may_confirm_read(state, leader, confirming):
                    raise InvariantError(f"a read goes back: {indices} do not depose {leader}")

    def _check_zone_losses(self, state):
        """Without any one zone, a new leader finds the head, and may replace its members."""
        zones = self._configuration.zones
        for lost_zone in set(zones):
            disks = [d for d, zone in zip(state.disks, zones, strict=True) if zone != lost_zone]
            if not self._can_resume(state, disks):
                raise InvariantError(f"no quorum outlives zone {lost_zone}")

    def _check_preemption(self, state):
        """Once a record of three stable machines is published, no preemptible one is needed."""
        stable_disks = state.disks[self._configuration.preemptible_count :]
        is_due = any(record.has_stable_machines for record in state.publications)
        if is_due and not self._can_resume(state, stable_disks):
            raise InvariantError("no quorum outlives the preemptible machines")

    def _can_resume(self, state, disks):
        contents = tuple(disk.content for disk in disks)
        head = self._find_head(contents, Knowledge(state.publications[-1], True), frozenset())
        machines = [disk.machine for disk in disks]
        return head is not None and not any(
            quorum.find_missing_writers(members, machines, ()) for members in head.memberships
        )

    def _list_stable_flags(self, head, member_indices):
        """Return each has_stable_machines with which the product may choose member_indices."""
        configuration, had_stable = self._configuration, head.has_stable_machines
        if not (preemptible_count := configuration.preemptible_count):
            return {False}
        member_count = sum(index >= preemptible_count for index in member_indices)
        counts = range(max(2, member_count), configuration.machine_count - preemptible_count + 1)
        return {
            stable_voters.has_stable_machines(had_stable, count)
            for count in counts
            if member_count == len(member_indices)
            or not stable_voters.excludes_preemptible(had_stable, count)
        }

    def _is_spread_over_zones(self, member_indices):
        """The product may choose any machines of a zone, but only so many."""
        zones = self._configuration.zones
        names = sorted(set(zones))
        counts = [sum(zones[index] == name for index in member_indices) for name in names]
        return not zones or any(
            counts == voters.count_zone_voters(sizes)
            for sizes in itertools.product(*(range(1, zones.count(name) + 1) for name in names))
        )

    def _may_confirm_read(self, state, leader, machines):
        retired, is_exclusive = state.retired_disk_ids, self._configuration.is_exclusive
        machines = {machine for machine in machines if machine.disk_id not in retired}
        return all(
            quorum.is_confirmation_quorum(membership, machines, is_exclusive)
            for membership in leader.head.memberships
        )

    def _list_knowledge(self, state):
        """Return what a leader that holds the lease may know to be published."""
        current = Knowledge(state.publications[-1], True) if state.publications else NO_KNOWLEDGE
        if self._is_store_intact:
            return [current]
        is_stored = self._configuration.has_faulty_store
        earlier = (Knowledge(record, is_stored) for record in state.publications)
        options = dict.fromkeys([NO_KNOWLEDGE, *earlier, current])
        backup_record = current.record if self._configuration.has_backup else None
        return [item._replace(backup_record=backup_record) for item in options]

    def _list_quorums(self, state, groups, knowledge_options):
        """Yield each read quorum with its knowledge, its head and the lowest possible epoch."""
        retired = state.retired_disk_ids
        may_return = self._configuration.may_retired_return
        for indices in _list_subsets(groups if may_return else _exclude_retired(state, groups)):
            heard = [state.disks[index] for index in indices]
            contents = tuple(disk.content for disk in heard)
            for knowledge in knowledge_options:
                has_returned = any(disk.machine.disk_id in retired for disk in heard)
                if has_returned and knowledge.is_stored:  # that store has the retirement
                    continue
                head = self._find_head(
                    contents, knowledge, frozenset() if has_returned else retired
                )
                # A store and machines that have all lost the run are outside the fault model.
                if head and (head.run_id is not None or self._is_store_intact):
                    known_epoch = knowledge.record.epoch if knowledge.record else 0
                    yield (
                        indices,
                        knowledge,
                        head,
                        1 + max(known_epoch, *(d.promise[0] for d in heard)),
                    )

    def _list_elections(self, state, groups):
        current, is_intact = self._list_knowledge(state), self._is_store_intact
        outdated = [Knowledge(record, True) for record in state.publications[:-1]]
        outdated += [NO_KNOWLEDGE] * (self._configuration.is_new_run and bool(state.publications))
        deposed = tuple(leader._replace(has_lease=not is_intact) for leader in state.leaders)
        quorums = self._list_quorums(state, groups, current + outdated if is_intact else current)
        for indices, knowledge, head, lowest_epoch in quorums:
            # With an intact store, a leader may have lost its lease since it read the store.
            options = [(state.leaders, False)] if is_intact else []
            if knowledge in current:
                options.append((deposed, True))
            # The larger epoch stands for earlier leaders that ended before they had a quorum.
            epochs = lowest_epoch, lowest_epoch + 1
            for (others, has_lease), epoch in itertools.product(options, epochs):
                # Safety must hold without the store's fence, but availability relies on it.
                is_fenced = self._configuration.preemptible_count > 0
                if is_fenced and _misses_earlier_publication(state, knowledge, epoch):
                    continue
                promise = epoch, len(others)
                own_head = head._replace(run_id=len(others)) if head.run_id is None else head
                leader = Leader(promise, 0, own_head, has_published=False, has_lease=has_lease)
                disks = {index: state.disks[index]._replace(promise=promise) for index in indices}
                successor = _replace_disks(state, disks)._replace(leaders=(*others, leader))
                yield ("elect", promise, indices, knowledge), successor

    def _list_writes(self, state, leader, groups):
        groups = [
            g for g in _exclude_retired(state, groups) if _can_promise(state.disks[g[0]], leader)
        ]
        head, retired = leader.head, state.retired_disk_ids
        required_count = quorum.count_required_members(head.memberships, retired)
        contents = [(head.step, head.revisions), (head.step + 1, head.revisions)]
        if self._configuration.has_revisions and leader.sequence == 0:
            contents += [(step, (*head.revisions, head.step + 1)) for step, _ in contents]
        for member_indices in _list_subsets(groups):
            if len(member_indices) < max(required_count, self._configuration.min_member_count):
                continue
            if not self._is_spread_over_zones(member_indices):
                continue
            members = tuple(state.disks[index].machine for index in member_indices)
            predecessors = quorum.list_predecessors(head.memberships, members)
            inside = [tuple(i for i in g if i in member_indices) for g in groups]
            outside = [tuple(i for i in g if i not in member_indices) for g in groups]
            # Former members store it too, and so do the non-voters that copy it.
            targets = [
                *_list_subsets(inside),
                *(member_indices + s for s in _list_subsets(outside)),
            ]
            flags = self._list_stable_flags(head, member_indices)
            for (step, revisions), indices, flag in itertools.product(contents, targets, flags):
                order = leader.promise[0], leader.sequence + 1
                record = Record(
                    order,
                    step,
                    members,
                    predecessors,
                    revisions,
                    head.run_id,
                    retired,
                    self._zone_members,
                    flag,
                )
                yield from self._write_record(state, leader, record, indices)

    def _write_record(self, state, leader, record, indices):
        disks = {
            index: state.disks[index]._replace(promise=leader.promise, record=record)
            for index in indices
            if self._accepts_record(state.disks[index].record, leader.promise, record)
        }
        head = leader.head._replace(
            step=record.step,
            revisions=record.revisions,
            has_stable_machines=record.has_stable_machines,
        )
        leader = leader._replace(sequence=leader.sequence + 1, head=head)
        state = _replace_disks(state, disks)._replace(record_count=state.record_count + 1)
        names = [member.name for member in record.members]
        action = record.order, record.step, record.revisions, names, indices
        yield ("write", *action), _replace_leader(state, leader)
        stored_on, retired = {disk.machine for disk in disks.values()}, record.retired_disk_ids
        missing = (quorum.find_missing_writers(m, stored_on, retired) for m in record.predecessors)
        if leader.has_lease and stored_on.issuperset(record.members) and not any(missing):
            if state.publications:
                _check_continuation(head, state.publications[-1], "published as", action)
            head = head._replace(memberships=(record.members,))
            state = state._replace(publications=(*state.publications, record))
            if 0 in disks and disks[0].is_restored:
                state = _replace_disks(state, {0: disks[0]._replace(is_restored=False)})
            successor = _replace_leader(state, leader._replace(head=head, has_published=True))
            yield ("publish", *action), successor

    def _list_retirements(self, state, groups):
        """Every leader learns of a retirement at once, which lowers its quorums the most."""
        for indices in () if state.retired_disk_ids else _list_subsets(groups):
            if len(indices) <= self._configuration.max_retired_count:
                disk_ids = frozenset(state.disks[index].machine.disk_id for index in indices)
                yield ("retire", indices), state._replace(retired_disk_ids=disk_ids)

    def _list_disk_faults(self, state):
        if state.backups is None:
            return
        faults = self._configuration.disk_faults
        disks = sorted(state.backups, key=repr) if "rollback" in faults else []
        disks = [disk._replace(is_restored=self._configuration.detects_rollback) for disk in disks]
        if "wipe" in faults:
            disks.append(Disk(MachineId("m0", "new")))
        for disk in disks:
            action = "replace disk 0", disk.promise, disk.record and disk.record.order
            yield action, state._replace(disks=(disk, *state.disks[1:]), backups=None)


def search_states(configuration):
    return search_model(Model(configuration))


def search_model(model):
    """Return the number of reachable states; raise InvariantError with a shortest trace."""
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


@functools.cache
def _build_revised_ledger(revisions):
    exclusions = (Exclusion(start=i, stop=i + 1, from_step=s) for i, s in enumerate(revisions))
    return build_ledger(replace(JOB, exclusions=tuple(exclusions)))


def _check_continuation(head, published, *description):
    count = len(published.revisions)
    if head.step < published.step or head.run_id != published.run_id:
        raise InvariantError(f"a published step is lost: {head} {description}")
    is_kept = head.revisions[:count] == published.revisions
    if not is_kept or any(from_step <= published.step for from_step in head.revisions[count:]):
        raise InvariantError(f"a published hash changes: {head} {description}")


def _find_head(heard, knowledge, retired):
    """Return what a leader adopts after hearing those disks; None without a quorum."""
    published = [knowledge.record] if knowledge.record else []
    records = [disk.record for disk in heard if disk.record]
    states = (protocol.MachineState(record=d.record, is_restored=d.is_restored) for d in heard)
    evidence = Evidence(
        reports=[Report(disk.machine, state) for disk, state in zip(heard, states, strict=True)],
        run_id=knowledge.record.run_id if knowledge.record else None,
        own_records=published,
        has_stored_record=knowledge.is_stored,
        backup_records=[knowledge.backup_record] if knowledge.backup_record else [],
        # A leader finds these one by one, when it loads their ledgers.
        abandoned=[r for r in records if not all(_is_adoptable(r, item) for item in published)],
        retired_disk_ids=retired,
    )
    decision = choose_head(evidence)
    if decision.wait_reason:
        return None
    if (newest := decision.newest) is None:
        return Head(0, (), (), None) if len(heard) >= 2 else None
    return Head(
        newest.step,
        decision.memberships,
        newest.revisions,
        newest.run_id,
        newest.has_stable_machines,
    )


def _is_adoptable(record, published):
    history = History(record, JOB, record.entries, {})
    return continues_record(history, published)


def _exclude_retired(state, groups):
    return [g for g in groups if state.disks[g[0]].machine.disk_id not in state.retired_disk_ids]


def _accepts_record(stored, promise, record):
    epoch, leader_id = promise[0], str(promise[1])
    state = protocol.MachineState(promised_epoch=epoch, promised_leader_id=leader_id, record=stored)
    commit = protocol.Commit(record, leader_id, JOB, [])
    return acceptance.accepts_commit(state, commit, record.entries)


def _misses_earlier_publication(state, knowledge, epoch):
    """A leader reads the store under its lease, so only a higher epoch can publish after that."""
    unknown = state.publications[state.publications.index(knowledge.record) + 1 :]
    return any(record.epoch <= epoch for record in unknown)


def _can_promise(disk, leader):
    return disk.promise == leader.promise or disk.promise[0] < leader.promise[0]


def _replace_disks(state, disks):
    backups = state.backups
    if backups is not None and 0 in disks:
        backups = backups | {state.disks[0]}
    disks = tuple(disks.get(index, disk) for index, disk in enumerate(state.disks))
    return state._replace(disks=disks, backups=backups)


def _replace_leader(state, leader):
    index = leader.promise[1]
    return state._replace(leaders=(*state.leaders[:index], leader, *state.leaders[index + 1 :]))


def _group_symmetric_machines(state, zones):
    """Return the groups of machine indices that nothing in state distinguishes."""
    disks = (*state.disks, *(state.backups or ()))
    records = {*state.publications, *(disk.record for disk in disks if disk.record)}
    memberships = {m for record in records for m in (record.members, *record.predecessors)}
    memberships.update(m for leader in state.leaders for m in leader.head.memberships)
    groups = defaultdict(list)
    for index, (machine, *content) in enumerate(state.disks):
        is_faulty = index == 0 and (state.backups is not None or machine.disk_id == "new")
        roles = is_faulty, machine.disk_id in state.retired_disk_ids, zones[index : index + 1]
        groups[roles, *content, *(machine in m for m in memberships)].append(index)
    return [tuple(group) for group in groups.values()]


def _list_subsets(groups):
    """Return one non-empty subset for each choice of how many machines each group contributes."""
    return _list_cached_subsets(tuple(groups))


@functools.cache
def _list_cached_subsets(groups):
    prefixes = ([group[:size] for size in range(len(group) + 1)] for group in groups)
    return [tuple(sorted(itertools.chain(*parts))) for parts in itertools.product(*prefixes)][1:]
