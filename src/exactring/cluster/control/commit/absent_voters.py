"""How a leader with a head does without voters: retired, overdue, or replaced under their names."""

from collections.abc import Collection

from msgspec.structs import replace

from exactring.cluster.consensus import other_stores, quorum, skipped_voters
from exactring.cluster.control.commit.publisher import Publisher
from exactring.cluster.control.roster import Machine
from exactring.cluster.control.term_state import TermState
from exactring.storage.commit_record import (
    CommitRecord,
    Coordination,
    MachineId,
    Membership,
    merge_former_urls,
)


class AbsentVoters:
    def __init__(self, state: TermState) -> None:
        self._state, self._context, self._roster = state, state.context, state.roster
        self._discovery, self._evidence = state.discovery, state.context.term.evidence
        self._has_requested_backup = False  # since the quorum was lost
        self._followed_records: list[CommitRecord] = []

    def apply_decision(self, publisher: Publisher) -> None:
        """Call it when the head is assumed."""
        context, decision = self._context, self._discovery.decision
        self._log_retirement(decision.retired_disk_ids - context.retired_disk_ids)
        context.retired_disk_ids |= decision.retired_disk_ids
        context.skipped_disk_ids, context.has_head = set(decision.skipped_disk_ids), True
        self._discovery.overdue_disk_ids = set()
        self._evidence.release_backup_history()
        if publisher.latest is None:
            return
        record, workers = publisher.latest.record, self._roster.workers.values()
        former_urls = merge_former_urls(*(url for w in workers for url in w.hello.former_urls))
        coordination = self._update_coordination(publisher, record, former_urls)
        self._evidence.former_urls = coordination.former_urls
        is_edit = all(item.job_hashes != record.job_hashes for item in decision.published)
        needs_record = decision.needs_voter_record or (is_edit and coordination.checks_backup)
        if needs_record or decision.unconfirmed:
            publisher.backup_fence.require_record()

    def retire_disks(self, disk_ids: Collection[str]) -> None:
        self._context.retired_disk_ids.update(disk_ids)
        if (publisher := self._state.publisher) is None:
            return
        if any(m.disk_id in disk_ids for members in publisher.list_memberships() for m in members):
            self._change_quorums(publisher)
        publisher.update_record()

    def advance_voters(self, publisher: Publisher) -> None:
        if publisher.latest is None or publisher.backup_fence.resign_if_replaced():
            return
        self._evidence.checked_former_urls |= self._evidence.asked_former_urls
        if publisher.published:
            publisher.backup_fence.record_voters(publisher.published.record)
        if publisher.missing_machines:
            self._skip_voters(publisher, publisher.latest.record)
        else:
            self._has_requested_backup, self._discovery.overdue_disk_ids = False, set()
        self._update_coordination(publisher, publisher.latest.record)
        if publisher.latest.record.unconfirmed:
            self._confirm_voters(publisher, publisher.latest.record)

    def _update_coordination(
        self, publisher: Publisher, record: CommitRecord, former_urls: Collection[str] = ()
    ) -> Coordination:
        own, decision = self._context.term.coordination, self._discovery.decision
        earlier, job_hash = record.coordination, None
        if record.unconfirmed:
            shown = (item for item in self._list_publications(publisher) if not item.unconfirmed)
            last = max(shown, key=lambda item: item.order, default=None)
            job_hash = earlier.confirmed_job_hash or (last.job_hashes[-1] if last else None)
        is_takeover = bool(decision.published) and not decision.has_stored_record
        self._evidence.add_coordinator_urls(earlier.urls)
        replaced = earlier.replaced_run_ids
        if record.is_first and not self._list_publications(publisher):
            run_ids = {item.run_id for item in self._evidence.list_backup_records()}
            run_ids.update(self._evidence.resumed_run_ids)
            replaced = tuple(sorted(run_ids - {record.run_id}))
        coordination = replace(
            own,
            output_path=own.output_path if earlier.output_path or not own.backup_path else None,
            has_retire_after=own.has_retire_after or earlier.has_retire_after,
            has_earlier_store=is_takeover or earlier.has_earlier_store,
            urls=tuple(sorted(self._evidence.coordinator_urls)),
            former_urls=merge_former_urls(*earlier.former_urls, *former_urls),
            replaced_run_ids=replaced,
            confirmed_job_hash=job_hash,
        )
        if coordination != earlier:
            publisher.update_record(coordination=coordination)
        return coordination

    def _list_publications(self, publisher: Publisher) -> list[CommitRecord]:
        own = [publisher.published.record] if publisher.published else []
        return [*self._discovery.decision.published, *own]

    def _list_backup_records(self, record: CommitRecord) -> list[CommitRecord]:
        return [r for r in self._evidence.list_backup_records() if r.run_id == record.run_id]

    def _list_witnesses(self, record: CommitRecord) -> set[MachineId]:
        own = self._context.term.coordination
        return other_stores.list_own_witnesses(own, self._list_backup_records(record))

    def _has_finished(self) -> bool:
        """Return whether readers may have seen the job's last step."""
        published = self._state.published
        is_final = published is not None and published.record.step >= self._context.last_step
        return is_final or self._discovery.decision.is_final

    def _skip_voters(self, publisher: Publisher, record: CommitRecord) -> None:
        context, evidence = self._context, self._evidence
        present = [m.id for m in self._roster.machines.values() if self._roster.is_usable_voter(m)]
        overdue = self._discovery.overdue_disk_ids - {
            m.id.disk_id for m in self._roster.machines.values()
        }
        excluded = context.excluded_disk_ids | overdue
        blocked: list[Membership] = []
        for members in publisher.list_memberships():
            if quorum.find_missing_writers(members, present, context.excluded_disk_ids):
                has_names = quorum.is_blocked_by_replacements(members, present, excluded)
                if not has_names and quorum.find_missing_writers(members, present, excluded):
                    return
                blocked.append(members)
        # This leader knows its own proposals, and had a quorum of all records before its epoch.
        order = context.epoch, publisher.proposed_sequence
        order = skipped_voters.get_confirmed_order(record) if record.unconfirmed else order
        last = max(self._list_publications(publisher), key=lambda item: item.order, default=record)
        is_final = self._has_finished()
        added: skipped_voters.Unconfirmed = ()
        for members in () if is_final or context.run.expected_machines else blocked:
            added += skipped_voters.find_unconfirmed_voters(
                members,
                {machine.disk_id for machine in present},
                context.excluded_disk_ids,
                order=order,
                has_stored_record=True,
                is_store_shared=not context.term.is_exclusive,
                has_backup_record=bool(self._list_backup_records(record)),
                is_skip_announced=other_stores.is_skip_announced(
                    last, self._list_witnesses(record)
                ),
            )
        if added and not self._has_requested_backup:  # it may have been empty at the last read
            self._has_requested_backup = True
            evidence.request_backup_read()
        if not blocked or (added and evidence.is_backup_unknown):
            return
        absent = (m for members in blocked for m in quorum.list_absent_disks(members, present))
        context.skipped_disk_ids.update(member.disk_id for member in absent)
        if added:
            publisher.update_record(unconfirmed=(*record.unconfirmed, *added))
            self._discovery.confirmed_order = order
        elif overdue:
            self._log_retirement(overdue)
            context.retired_disk_ids |= overdue
            self._discovery.catalog.repeat_adoptions(accepts_unknown_saves=False)
        self._change_quorums(publisher)

    def _confirm_voters(self, publisher: Publisher, record: CommitRecord) -> None:
        context, roster = self._context, self._roster
        members = {member for group in record.unconfirmed for member in group.members}
        machines = [
            machine
            for member in sorted(members)
            if (machine := roster.find_machine(member)) and machine.id.disk_id == member.disk_id
        ]
        promised = self._discovery.promised_disk_ids
        groups = skipped_voters.require_all_voters(record.unconfirmed, promised)
        if groups != record.unconfirmed:  # before a record of this term hides their promises
            publisher.discard_proposal()
        for stored in (machine.state.record for machine in machines if machine.state):
            is_other = stored and stored.unconfirmed and stored.epoch != context.epoch
            if stored and is_other and stored not in self._followed_records:
                self._followed_records.append(stored)
                groups = skipped_voters.follow_withheld_record(groups, stored)
                publisher.discard_proposal()
        # A machine that this term has written to was probed before, and showed no later record.
        heard = {
            machine.id.disk_id
            for machine in machines
            if roster.has_promised(machine)
            if machine.published_order[0] == context.epoch and _has_withheld_record(machine)
        }
        heard.update(witness.disk_id for witness in self._list_witnesses(record))
        groups = skipped_voters.remove_voters(groups, heard, context.retired_disk_ids)
        if record.head_step >= context.last_step and other_stores.may_finish(
            replace(record, unconfirmed=groups),
            (r for r in self._evidence.list_publications() if r.run_id == record.run_id),
            self._list_backup_records(record),
            is_store_shared=not context.term.is_exclusive,
        ):
            groups = ()
        if groups != record.unconfirmed:
            publisher.update_record(unconfirmed=groups)
        if not groups:
            self._discovery.confirmed_order = None

    def _change_quorums(self, publisher: Publisher) -> None:
        if not self._has_finished():
            publisher.backup_fence.require_record()
        publisher.discard_proposal()

    def _log_retirement(self, disk_ids: Collection[str]) -> None:
        known = self._state.list_known_machines()
        if names := sorted({machine.name for machine in known if machine.disk_id in disk_ids}):
            self._context.log("retired", machines=names)


def _has_withheld_record(machine: Machine) -> bool:
    """A skipped voter may still have a publication of this term from before it was skipped."""
    published = machine.state.published if machine.state else None
    return machine.copied_order != (0, 0) or bool(published and published.unconfirmed)
