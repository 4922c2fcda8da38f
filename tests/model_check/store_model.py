"""Two coordinators with private stores, around the product's rules for skipped voters.

A leader reaches any subset of the machines, and publishes one step on all of them in one
transition. Absent voters may be overdue or retired, and may return. One disk may be replaced under
its name, and one store may be lost. The invariant is that no reader sees a step twice or too early.
"""

import functools
import itertools
from typing import NamedTuple

from msgspec.structs import replace

from exactring.cluster.consensus import quorum, skipped_voters
from exactring.cluster.consensus.head import Evidence, Report, choose_head
from exactring.cluster.protocol import MachineState
from exactring.storage.commit_record import CommitRecord, Coordination, MachineId
from tests.model_check.model import InvariantError


class Configuration(NamedTuple):
    machine_count: int
    member_count: int
    record_count: int
    has_backup: bool = False
    has_retire_after: bool = False
    has_operator: bool = False  # it retires all absent voters whenever `retire` needs no option
    may_replace_disk: bool = False
    may_lose_store: bool = False  # the coordinator's copy of the history stays


class Disk(NamedTuple):
    machine: MachineId
    record: CommitRecord | None = None  # published; its epoch is also the disk's promise


class Coordinator(NamedTuple):
    record: CommitRecord | None = None  # its last publication
    has_store: bool = False
    is_leading: bool = False


class State(NamedTuple):
    disks: tuple[Disk, ...]
    coordinators: tuple[Coordinator, Coordinator]
    backup_records: frozenset[CommitRecord]
    read_step: int = 0  # the highest that a reader has seen
    record_count: int = 0
    faults: frozenset[str] = frozenset()


class StoreModel:
    def __init__(self, configuration):
        self._configuration = configuration
        self._coordination = Coordination(
            backup_path="backup" if configuration.has_backup else None,
            has_retire_after=configuration.has_retire_after,
        )
        self._choose_head = functools.cache(self._choose_head)  # tests replace the rules

    def create_initial_state(self):
        configuration = self._configuration
        machines = [MachineId(f"m{i}", f"d{i}") for i in range(configuration.machine_count)]
        record = CommitRecord(
            run_id="run",
            epoch=1,
            sequence=0,
            members=tuple(machines[: configuration.member_count]),
            settings_hash="",
            job_hashes=("",),
            step=0,
            data_cursor=0,
            chain_hash="",
            recent_saves=(),
            coordination=self._coordination,
        )
        disks = tuple(Disk(m, record if m in record.members else None) for m in machines)
        coordinators = Coordinator(record, True, True), Coordinator()
        return State(disks, coordinators, frozenset([record] * configuration.has_backup))

    def list_successors(self, state):
        configuration = self._configuration
        if state.record_count == configuration.record_count:
            return
        for size in range(2, len(state.disks) + 1):
            for heard, index in itertools.product(
                itertools.combinations(state.disks, size), (0, 1)
            ):
                yield from self._list_elections(state, index, heard)
                yield from self._list_continuations(state, index, heard)
        if configuration.may_replace_disk and "disk" not in state.faults:
            for count in range(1, configuration.member_count + 1):
                disks = (Disk(MachineId(f"m{i}", f"new{i}")) for i in range(count))
                successor = state._replace(disks=(*disks, *state.disks[count:]))
                yield ("replace", count), successor._replace(faults=state.faults | {"disk"})
        if configuration.may_lose_store and "store" not in state.faults:
            coordinators = Coordinator(state.coordinators[0].record), state.coordinators[1]
            faults = state.faults | {"store"}
            yield "lose store", state._replace(coordinators=coordinators, faults=faults)

    def _list_elections(self, state, index, heard):
        coordinator = state.coordinators[index]._replace(is_leading=False)
        for is_operator in {False, self._configuration.has_operator}:
            decision, retired = self._choose_head(
                coordinator, heard, state.backup_records, is_operator
            )
            if decision.wait_reason or decision.newest is None:
                continue
            retired = {*retired, *decision.retired_disk_ids, *decision.newest.retired_disk_ids}
            known = *(disk.record for disk in heard), coordinator.record, *state.backup_records
            record = replace(
                decision.newest,
                epoch=1 + max(item.epoch for item in known if item),
                unconfirmed=decision.unconfirmed,
                retired_disk_ids=tuple(sorted(retired)),
            )
            is_fenced = decision.needs_voter_record or bool(decision.newest.unconfirmed)
            yield from self._publish(state, index, heard, record, is_fenced, "elect")

    def _choose_head(self, coordinator, heard, backup_records, is_operator):
        absent = {f"d{i}" for i in range(self._configuration.machine_count)}
        absent -= {disk.machine.disk_id for disk in heard}
        evidence = Evidence(
            reports=[Report(disk.machine, _describe_disk(disk)) for disk in heard],
            run_id="run",
            own_records=[coordinator.record] if coordinator.record else [],
            has_stored_record=coordinator.has_store,
            coordination=self._coordination,
            backup_records=sorted(backup_records, key=lambda record: record.order),
        )
        decision = choose_head(evidence)
        missing = absent & {
            member.disk_id
            for members in decision.memberships
            for member in members
            if member.name in decision.missing_machines
        }
        retired = missing if is_operator else ()
        overdue = missing if self._configuration.has_retire_after else ()
        fields = vars(evidence) | {"retired_disk_ids": retired, "overdue_disk_ids": overdue}
        return choose_head(Evidence(**fields)), retired

    def _list_continuations(self, state, index, heard):
        """The rules of AbsentVoters and BackupFence."""
        configuration, coordinator = self._configuration, state.coordinators[index]
        record, machines = coordinator.record, [disk.machine for disk in heard]
        if not coordinator.is_leading or any(_has_left(disk, record) for disk in heard):
            return
        if not quorum.find_missing_writers(record.members, machines, ()):
            yield from self._publish(state, index, heard, record, False, "continue")
            return
        if any(item.order > record.order for item in state.backup_records):
            return
        absent = tuple(m.disk_id for m in quorum.list_absent_disks(record.members, machines))
        retiring = replace(record, retired_disk_ids=tuple(sorted(record.retired_disk_ids + absent)))
        if configuration.has_operator:
            yield from self._publish(state, index, heard, retiring, True, "retire")
        is_replaced = quorum.is_blocked_by_replacements(record.members, machines, ())
        if configuration.has_retire_after or is_replaced:
            added = skipped_voters.find_unconfirmed_voters(
                record.members,
                {machine.disk_id for machine in machines},
                (),
                order=skipped_voters.get_confirmed_order(record),
                has_stored_record=True,
                is_store_shared=False,
                has_backup_record=configuration.has_backup,
                is_skip_announced=configuration.has_retire_after,
            )
            if added or not configuration.has_retire_after:
                retiring = replace(record, unconfirmed=record.unconfirmed + added)
            yield from self._publish(state, index, heard, retiring, True, "skip")

    def _publish(self, state, index, heard, head, is_fenced, name):
        members = tuple(d.machine for d in heard if d.machine.disk_id not in head.retired_disk_ids)
        if len(members) < 2:
            return
        unconfirmed = head.unconfirmed
        for disk in heard:
            is_skipped = any(disk.machine in group.members for group in unconfirmed)
            if is_skipped and disk.record and disk.record.unconfirmed:
                unconfirmed = skipped_voters.follow_withheld_record(unconfirmed, disk.record)
        unconfirmed = skipped_voters.remove_voters(
            unconfirmed, {member.disk_id for member in members}, head.retired_disk_ids
        )
        action = name, index, [member.disk_id for member in members]
        if not unconfirmed and head.step < state.read_step:
            raise InvariantError(
                f"a read goes back from {state.read_step} to {head.step}: {action}"
            )
        record = replace(
            head,
            step=head.step + 1,
            sequence=head.sequence + 1,
            members=members,
            unconfirmed=unconfirmed,
        )
        is_fenced |= bool(head.unconfirmed)
        is_recorded = self._configuration.has_backup and is_fenced and not unconfirmed
        coordinators = list(state.coordinators)
        coordinators[index] = Coordinator(record, True, True)
        yield (
            action,
            state._replace(
                disks=tuple(
                    Disk(d.machine, record) if d.machine in members else d for d in state.disks
                ),
                coordinators=tuple(coordinators),
                backup_records=state.backup_records | ({record} if is_recorded else set()),
                read_step=state.read_step if unconfirmed else record.step,
                record_count=state.record_count + 1,
            ),
        )


def _describe_disk(disk):
    epoch = disk.record.epoch if disk.record else 0
    return MachineState(promised_epoch=epoch, record=disk.record, published=disk.record)


def _has_left(disk, record):
    """Return whether disk makes the leader of record resign."""
    if (stored := disk.record) is None or stored == record:
        return False
    is_other_leader = stored.epoch == record.epoch and stored.sequence >= record.sequence
    order = skipped_voters.get_confirmed_order(record)
    is_later = record.unconfirmed and not stored.unconfirmed and stored.order > order
    return stored.epoch > record.epoch or stored.step > record.step or is_other_leader or is_later
