"""Copying the chunks of retained checkpoints up to the replica count, and to their spare disks."""

import itertools
from collections import Counter
from collections.abc import Callable, Sequence
from functools import partial

from exactring.cluster import protocol
from exactring.cluster.control.commit.publisher import Publisher
from exactring.cluster.control.commit.voters import list_stable_machines
from exactring.cluster.control.context import Context
from exactring.cluster.control.copies.disk_space import CopyBudget
from exactring.cluster.control.copies.evacuation import Evacuation
from exactring.cluster.control.copies.placement import MIN_HOLDER_COUNT, place_copies
from exactring.cluster.control.copies.spare_saves import NO_COPIES, SpareCopies, SpareSaves
from exactring.cluster.control.copies.stable_copies import STABLE_SAVE_COUNT, place_stable_copies
from exactring.cluster.control.copies.surplus import SurplusCopies
from exactring.cluster.control.membership.generation import Generation
from exactring.cluster.control.membership.restore import (
    FetchPlanner,
    Source,
    count_fewest_copies,
    list_disk_chunks,
)
from exactring.cluster.control.roster import Machine, Roster, Worker
from exactring.job.layout import STATE_BYTES_PER_VALUE
from exactring.storage.commit_record import CheckpointId, CommitRecord, History

PROMPT_ROUND_COUNT = 3  # after a change of machines; later rounds follow at RETRY_INTERVAL
RETRY_INTERVAL = 12  # failure timeouts
# A round takes no further checkpoint once a machine copies this many chunks, so that a long repair
# of archives delays neither a spare save nor a handover.
ROUND_CHUNK_COUNT = 128
# The next round goes on without a few machines that need longer than these two allow together.
ROUND_TIMEOUT_FACTOR = 2  # failure timeouts
MIN_COPIED_CHUNKS_PER_S = 20
MAX_OVERDUE_SHARE = 0.25
# Copying this many chunks of a spare save at once would fill a link for over a second, and all
# steps wait for that machine (journal/held-joins.md).
MIN_PACED_CHUNK_COUNT = 128
# In failure timeouts. For this long, leaves delay all copies but the required ones and those of the
# spare save, because a notice is short. Further leaves do not extend it.
NOTICE_DURATION = 6


class Repair:
    def __init__(self, context: Context, roster: Roster) -> None:
        self._context, self._roster = context, roster
        self._spares = SpareSaves(context)
        self._surplus = SurplusCopies(context, roster, self._spares)
        self._copying: set[Worker] = set()
        self._overdue: set[Worker] = set()  # they get no more while they copy
        self._deleting: set[Worker] = set()  # nor do these
        self._round_deadline_s = context.now_s
        self._has_finished_copies = False
        self._machines: list[Machine] = []
        self._generation: Generation | None = None
        self._archives: tuple[CheckpointId, ...] = ()
        self._leaving_machines: frozenset[str] = frozenset()
        self._no_leave_at_s = context.now_s  # the last time at which no machine was leaving
        self._is_notice_period = False
        self._fetches: dict[Machine, list[tuple[int, protocol.Fetch]]] = {}  # of the last round
        self._round_steps: set[int] = set()  # of its checkpoints, until it is cancelled
        self._settled: set[CheckpointId] = set()  # the last round found no further copy to make
        self._prompt_round_count = PROMPT_ROUND_COUNT
        self._next_round_at_s = context.now_s + RETRY_INTERVAL * context.timeout_s
        self._paced_machines: set[Machine] = set()  # at the start of the round, if it is paced

    @property
    def is_idle(self) -> bool:
        return not self._copying and self._prompt_round_count == 0

    def finish_copy(self, worker: Worker) -> None:
        self._copying.discard(worker)
        self._overdue.discard(worker)
        self._has_finished_copies = True

    def finish_deletion(self, worker: Worker) -> None:
        self._deleting.discard(worker)
        self._roster.get_machine(worker).is_stale = True

    def delete_surplus(self, published: History) -> None:
        """A copy whose source is deleted meanwhile is repeated in the next round."""
        self._deleting = set(filter(self._roster.is_connected, self._deleting))
        if not self._deleting:
            self._deleting.update(self._surplus.request_deletions(published, bool(self._copying)))
        if self._surplus.awaits_stable_copies:
            self._surplus.awaits_stable_copies = False
            self._prompt_round_count = max(1, self._prompt_round_count)

    def advance_repair(self, publisher: Publisher, generation: Generation | None) -> None:
        """generation is the one that still trains, if there is one."""
        context, machines = self._context, self._roster.list_usable()
        published = publisher.published
        assert published is not None
        record = published.record
        self._end_round(machines)
        self._end_pacing_if_urgent(machines, generation)
        self._cancel_obsolete_round(record)
        self.delete_surplus(published)
        if generation and generation is not self._generation:
            self._spares.record_holders(generation.workers, generation.held_chunks)
        inputs = machines, generation, record.archives, context.leaving_machines
        if inputs != (self._machines, self._generation, self._archives, self._leaving_machines):
            self._machines, self._generation, self._archives, self._leaving_machines = inputs
            self._prompt_round_count = PROMPT_ROUND_COUNT
        self._update_notice_period()
        has_saved = generation and generation.save_count
        step = generation.saves.published_step if generation and has_saved else record.step
        has_copies = partial(self._has_spare_copies, published)
        if publisher.is_caught_up and self._spares.choose_save(
            publisher, machines, step, generation is None, has_copies
        ):
            self._prompt_round_count = PROMPT_ROUND_COUNT
            return
        if not self._copying and context.now_s >= self._next_round_at_s:
            self._prompt_round_count = max(1, self._prompt_round_count)
            self._next_round_at_s = context.now_s + RETRY_INTERVAL * context.timeout_s
            for machine in machines:
                machine.is_stale = True  # files may have been lost since its last listing
        is_due = self._prompt_round_count > 0
        if not is_due or self._copying or not all(machine.is_current for machine in machines):
            return
        checkpoints = _list_repaired_checkpoints(record, generation)
        if generation and any(generation.saves.is_write_awaited(c.step) for c in checkpoints):
            return
        self._start_round(published, checkpoints)
        if (
            publisher.is_caught_up
            and len(record.spare_saves) > 1
            and has_copies(record.spare_saves[1])
        ):
            publisher.update_record(spare_saves=record.spare_saves[1:])

    def _update_notice_period(self) -> None:
        context = self._context
        if not context.leaving_machines:
            self._no_leave_at_s = context.now_s
        ends_at_s = self._no_leave_at_s + NOTICE_DURATION * context.timeout_s
        is_notice_period = bool(context.leaving_machines) and context.now_s < ends_at_s
        if is_notice_period != self._is_notice_period:
            self._is_notice_period, self._prompt_round_count = is_notice_period, PROMPT_ROUND_COUNT

    def _list_staying(self, machines: list[Machine]) -> list[Machine]:
        return [machine for machine in machines if machine.id.name not in self._leaving_machines]

    def _is_delayed(self, record: CommitRecord, checkpoint: CheckpointId) -> bool:
        return self._is_notice_period and checkpoint not in record.spare_saves[-1:]

    def _copies_only_spare_save(self, record: CommitRecord) -> bool:
        return self._round_steps <= {checkpoint.step for checkpoint in record.spare_saves[-1:]}

    def _choose_pacing_s(self, published: History, chunk_count: int) -> float:
        """Return the duration of a round in which a machine copies at most chunk_count chunks."""
        is_training = self._generation is not None and not self._leaving_machines
        is_large = chunk_count >= MIN_PACED_CHUNK_COUNT
        if not (is_training and is_large and self._copies_only_spare_save(published.record)):
            return 0.0
        checkpoint = published.record.spare_saves[-1]
        manifest = published.manifests[checkpoint.manifest_hash]
        on_disk = list_disk_chunks(self._machines, checkpoint, manifest)
        copy_count = count_fewest_copies(on_disk.values(), self._context.layout.chunk_count)
        return self._spares.compute_pacing_s() if copy_count >= MIN_HOLDER_COUNT else 0.0

    def _end_pacing_if_urgent(self, machines: list[Machine], generation: Generation | None) -> None:
        """The next round may have lost copies to make, or the job's end waits for this one."""
        if not self._paced_machines:
            return
        has_loss = not self._paced_machines.issubset(machines)
        if has_loss or generation is None or self._context.leaving_machines:
            self._paced_machines = set()
            for worker in self._copying:
                self._context.send(worker.connection_id, protocol.EndCopyPacing())

    def _cancel_obsolete_round(self, record: CommitRecord) -> None:
        """The last save replaces an incomplete spare save, and must not wait for its copies."""
        if self._round_steps and self._round_steps.isdisjoint(c.step for c in record.checkpoints):
            self._round_steps = set()
            for worker in self._copying:
                self._context.send(worker.connection_id, protocol.EndCopyPacing(is_cancelled=True))

    def _end_round(self, machines: list[Machine]) -> None:
        """Stop waiting for the workers that are lost or overdue."""
        context, roster = self._context, self._roster
        connected = filter(roster.is_connected, self._copying)
        self._copying = {w for w in connected if roster.is_usable(roster.get_machine(w))}
        self._overdue = set(filter(roster.is_connected, self._overdue))
        are_few = len(self._copying | self._overdue) <= MAX_OVERDUE_SHARE * len(machines)
        is_overdue = context.now_s > self._round_deadline_s
        if self._copying and are_few and is_overdue:
            self._overdue |= self._copying
            self._copying, self._has_finished_copies = set(), True
        if self._has_finished_copies and not self._copying:
            self._has_finished_copies = False
            for machine in machines:
                machine.is_stale = True  # a source may have found its copy damaged

    def _start_round(self, published: History, checkpoints: Sequence[CheckpointId]) -> None:
        context, record, machines = self._context, published.record, self._machines
        busy = set(map(self._roster.get_machine, self._overdue | self._deleting))
        spares = dict.fromkeys(record.archives, self._spares.plan_archive_copies(machines, record))
        if (
            record.spare_saves
        ):  # an archive that is also the spare save needs only the room for that
            spares[record.spare_saves[-1]] = self._spares.plan_save_copies(machines, record)
        self._settled = set()
        fetches: dict[Machine, list[tuple[int, protocol.Fetch]]] = {}
        chunk_counts: Counter[Machine] = Counter()
        headrooms = self._spares.compute_headrooms(machines, record) if record.spare_saves else {}
        is_partial, budget = False, CopyBudget(context, record.step, machines, headrooms)
        sizes = (STATE_BYTES_PER_VALUE * context.layout.chunk_value_counts).tolist()
        evacuation = Evacuation(sizes, self._surplus.count_spare_bytes(machines, record))
        settled_inputs: set[object] = set()  # that need no copy; most archives have the same
        for checkpoint in reversed(checkpoints):
            if is_partial := max(chunk_counts.values(), default=0) >= ROUND_CHUNK_COUNT:
                break
            if manifest := published.manifests.get(checkpoint.manifest_hash):
                spare = spares.get(checkpoint, NO_COPIES)
                spare = spare._replace(receivers=spare.receivers - busy)
                is_permanent = checkpoint not in (*record.recent_saves, *record.spare_saves)
                is_spare_save = checkpoint in record.spare_saves
                take_space = partial(budget.take_space, is_permanent, is_spare_save)
                listings = (machine.listing for machine in self._roster.machines.values())
                inputs = (
                    tuple(listing.get_chunk_mask(checkpoint, manifest) for listing in listings),
                    (spare.copy_count, frozenset(spare.receivers), is_permanent, is_spare_save),
                    self._is_delayed(record, checkpoint),
                    context.external_checkpoints.find_copy(checkpoint, context.now_s) is None,
                )
                copies = []
                if inputs not in settled_inputs:
                    copies = self._plan_copies(
                        record,
                        checkpoint,
                        manifest,
                        spare,
                        take_space,
                        evacuation if is_permanent else None,
                    )
                if not copies:
                    settled_inputs.add(inputs)
                if not (copies or busy or self._is_delayed(record, checkpoint)):
                    self._settled.add(checkpoint)
                for machine, fetch in (item for item in copies if item[0] not in busy):
                    fetches.setdefault(machine, []).append((checkpoint.step, fetch))
                    chunk_counts[machine] += len(fetch.chunk_indices)
                    if is_permanent:
                        machine.disk_usages.clear()
        if not is_partial or fetches == self._fetches:
            self._prompt_round_count = max(0, self._prompt_round_count - 1) if fetches else 0
        self._fetches, largest_count = fetches, max(chunk_counts.values(), default=0)
        self._round_steps = {step for items in fetches.values() for step, _ in items}
        pacing_s = self._choose_pacing_s(published, largest_count)
        self._paced_machines = set(machines if pacing_s else ())
        for machine, machine_fetches in fetches.items():
            worker = machine.choose_worker()
            self._copying.add(worker)
            context.send(worker.connection_id, protocol.CopyChunks(machine_fetches, pacing_s))
        if fetches:
            context.log("repair_started", machine_count=len(fetches), pacing_s=round(pacing_s, 1))
        copy_s = max(pacing_s, largest_count / MIN_COPIED_CHUNKS_PER_S)
        self._round_deadline_s = context.now_s + ROUND_TIMEOUT_FACTOR * context.timeout_s + copy_s
        self._surplus.record_evacuation(evacuation, self._round_deadline_s)
        if fetches:  # its end lists the disks
            self._next_round_at_s = context.now_s + RETRY_INTERVAL * context.timeout_s

    def _plan_copies(
        self,
        record: CommitRecord,
        checkpoint: CheckpointId,
        manifest: bytes,
        spare: SpareCopies,
        take_space: Callable[..., bool],
        evacuation: Evacuation | None,
    ) -> list[tuple[Machine, protocol.Fetch]]:
        context, machines, leaving = self._context, self._machines, self._leaving_machines
        sources = [m for m in self._roster.machines.values() if self._roster.has_promised(m)]
        on_disk = list_disk_chunks(sources, checkpoint, manifest)
        zones = {m.id.name: m.zone for m in machines if m.id.name not in leaving}
        if len(zones) < MIN_HOLDER_COUNT:
            return []
        replica_count = context.run.options.count_replicas(len(zones), len(zones))
        spare_count = spare.copy_count if spare.receivers else 0
        delayed = leaving if self._is_delayed(record, checkpoint) else ()
        stable_copies = self._place_stable_copies(
            record, checkpoint, on_disk, take_space, evacuation
        )
        present = {name: on_disk[name] + stable_copies.get(name, []) for name in zones}
        low_names = evacuation.low_names if evacuation else set()
        counts = Counter(itertools.chain(*present.values()) if low_names else ())

        def take_space_for_copy(name: str, chunk: int, is_required: bool) -> bool:
            is_surplus = name in low_names and counts[chunk] >= replica_count and not is_required
            return not is_surplus and take_space(name, chunk, is_required)

        missing = place_copies(
            context.layout,
            present,
            zones,
            replica_count,
            copy_count=MIN_HOLDER_COUNT if delayed else replica_count + spare_count,
            spare_machines={machine.id.name for machine in spare.receivers},
            other_chunks=set().union(*(on_disk[name] for name in on_disk.keys() - zones.keys())),
            skipped_chunks=set().union(*(on_disk.get(name, ()) for name in delayed)),
            take_space=take_space_for_copy,
        )
        if evacuation and not (missing or delayed):
            busy = {worker.hello.machine.name for worker in self._overdue | self._deleting}
            idle = zones.keys() - busy
            missing = evacuation.place_copies(present, zones, idle, replica_count, take_space)
        for name, stable_chunks in stable_copies.items():
            missing.setdefault(name, []).extend(stable_chunks)
        planner = FetchPlanner(manifest)
        if external := context.external_checkpoints.find_copy(checkpoint, context.now_s):
            # One machine reads each chunk that none has; the next round makes its replicas.
            absent = set(range(self._context.layout.chunk_count)).difference(*on_disk.values())
            planner.add_source(Source("origin", path=external.directory), absent)
            names = list(zones)
            for chunk in sorted(absent):
                missing.setdefault(names[chunk % len(names)], []).append(chunk)
        usable_chunks = set().union(*(on_disk[m.id.name] for m in machines if missing))
        for machine in dict.fromkeys(machines + sources) if missing else ():
            source = Source("disk", machine.id.name, machine.choose_worker().address)
            chunks = on_disk[machine.id.name]
            if not self._roster.is_usable(machine):  # its disk may be full, but readable
                chunks = [chunk for chunk in chunks if chunk not in usable_chunks]
            planner.add_source(source, chunks)
        return [
            (self._roster.machines[name], fetch)
            for name, chunks in missing.items()
            for fetch in planner.plan_fetches(name, chunks)
        ]

    def _place_stable_copies(
        self,
        record: CommitRecord,
        checkpoint: CheckpointId,
        on_disk: dict[str, list[int]],
        take_space: Callable[..., bool],
        evacuation: Evacuation | None,
    ) -> dict[str, list[int]]:
        """They count as spare copies. Those of an archive leave room for the spare saves.

        With evacuation, a copy on a disk with low free space does not count, so it moves.
        """
        context = self._context
        stable = self._list_staying(list_stable_machines(self._machines, record))
        is_spare_save = checkpoint in record.spare_saves
        is_retained = is_spare_save or checkpoint in record.archives
        if self._is_delayed(record, checkpoint) or not (stable and is_retained):
            return {}
        busy = set(map(self._roster.get_machine, self._overdue | self._deleting))
        receivers = [machine.id.name for machine in stable if machine not in busy]
        save_count = 0 if is_spare_save else STABLE_SAVE_COUNT - len(record.spare_saves)
        share = STATE_BYTES_PER_VALUE * context.layout.parameter_count // len(stable)
        take_space = partial(take_space, is_required=False, kept_byte_count=save_count * share)
        names = [machine.id.name for machine in stable]
        keepers = names
        if evacuation:
            keepers = [name for name in names if name not in evacuation.low_names]
            take_space = partial(evacuation.take_stable_space, take_space)
        copies, has_room = place_stable_copies(
            context.layout, on_disk, keepers, receivers, take_space
        )
        if has_room:
            return copies
        if evacuation and set(receivers).issuperset(keepers):
            evacuation.full_stable_names = set(names)
        present = set().union(*(on_disk[name] for name in names), *copies.values())
        if not all(map(present.issuperset, on_disk.values())):
            context.stable_full_at_s |= dict.fromkeys(receivers, context.now_s)
        return copies

    def _has_spare_copies(self, published: History, checkpoint: CheckpointId) -> bool:
        """Return whether a spare save has all copies for which the disks have room."""
        if not (machines := self._list_staying(self._machines)):
            return False
        manifest = published.manifests.get(checkpoint.manifest_hash, b"")
        on_disk = list_disk_chunks(machines, checkpoint, manifest)
        copy_count = count_fewest_copies(on_disk.values(), self._context.layout.chunk_count)
        replica_count = self._context.run.options.count_replicas(len(machines), len(machines))
        spare_count = max(1, self._spares.count_copies(len(machines)))
        if checkpoint in self._settled:
            return copy_count >= replica_count
        stable_machines = self._list_staying(list_stable_machines(self._machines, published.record))
        stable = [on_disk[machine.id.name] for machine in stable_machines]
        if stable and not count_fewest_copies(stable, self._context.layout.chunk_count):
            return False
        return copy_count >= replica_count + spare_count


def _list_repaired_checkpoints(
    record: CommitRecord, generation: Generation | None
) -> list[CheckpointId]:
    """Leave out the copies that the next saves of generation make unnecessary.

    The older save is about to be deleted. The newest lacks copies only until its slowest holders
    have written theirs, or until the lost replicas are back in memory.
    """
    if generation is None:
        return record.checkpoints
    is_settled = generation.saves.is_written(record.step) and not generation.has_deferred_moves
    newest = record.recent_saves[-1:] if is_settled else ()
    return sorted({*record.archives, *record.spare_saves[-1:], *newest}, key=lambda item: item.step)
