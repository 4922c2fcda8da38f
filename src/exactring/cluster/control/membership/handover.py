"""Planned leaves: a machine hands over its vote, its chunks and its checkpoints before it exits.

It stays a member meanwhile, so it can serve its chunks from memory (journal/handover.md).
"""

from exactring.cluster import protocol
from exactring.cluster.control.commit.publisher import Publisher
from exactring.cluster.control.context import Context
from exactring.cluster.control.copies.placement import MIN_HOLDER_COUNT
from exactring.cluster.control.membership.generation import Generation
from exactring.cluster.control.membership.recovery import Recovery
from exactring.cluster.control.roster import Roster, Worker

BATCH_WAIT_IN_TIMEOUTS = 0.1  # for the notices of a machine's other workers, and of other machines
RECONNECT_WAIT_IN_TIMEOUTS = 1  # after a join or a loss, before too few machines are taken to stay
RESTART_WAIT_IN_TIMEOUTS = 4  # for a lost machine that would be the second to stay


class Handover:
    """Maintains Context.leaving_machines, which placement, repair and the voters avoid."""

    def __init__(self, context: Context, roster: Roster) -> None:
        self._context, self._roster = context, roster
        self._workers: set[Worker] = set()  # those that have asked to leave, and have no answer
        self._noticed_at_s = context.now_s
        self._ending: tuple[Generation, set[Worker]] | None = None  # its end releases the workers

    def receive_notice(self, worker: Worker) -> None:
        worker.is_leaving, self._noticed_at_s = True, self._context.now_s
        self._workers.add(worker)

    def release_workers(self, waits_for_others: bool = True) -> None:
        """Let the leaving workers exit without a handover, unless others may be reconnecting."""
        context = self._context
        since_s = self._roster.unplanned_change_at_s if waits_for_others else context.started_at_s
        wait_s = RECONNECT_WAIT_IN_TIMEOUTS * context.timeout_s
        if context.now_s < since_s + wait_s:
            return
        for worker in sorted(self._workers, key=lambda worker: worker.connection_id):
            context.send(worker.connection_id, protocol.Release(is_handed_over=False))
        self._workers, self._ending, context.leaving_machines = set(), None, frozenset()

    def advance_handover(self, publisher: Publisher, recovery: Recovery, is_copied: bool) -> None:
        """is_copied says that no retained checkpoint needs Context.leaving_machines any more."""
        context, roster = self._context, self._roster
        generation = None if recovery.is_complete else recovery.generation
        if self._ending and self._ending[0] is not generation:
            self._finish_handover(publisher, self._ending[1])
        self._workers = set(filter(roster.is_connected, self._workers))
        if not self._workers:
            context.leaving_machines = frozenset()
            return
        machines = {roster.get_machine(worker) for worker in self._workers}
        names = {machine.id.name for machine in machines if machine.is_leaving}
        staying = [m for m in roster.list_usable() if not m.is_leaving]
        is_batch_complete = (
            context.now_s >= self._noticed_at_s + BATCH_WAIT_IN_TIMEOUTS * context.timeout_s
        )
        if len(staying) < MIN_HOLDER_COUNT or publisher.missing_machines:
            if not len(staying) < MIN_HOLDER_COUNT <= len(staying) + self._count_recent_losses():
                self.release_workers()
        elif not is_batch_complete:
            return
        elif not names:  # single workers of machines that stay
            self.release_workers(waits_for_others=False)
        elif names != context.leaving_machines:
            if not context.leaving_machines.issuperset(names):
                context.log("handover_started", machines=sorted(names))
                recovery.cancel_preparation()
                if generation:  # an idle run keeps its voters, or a shutdown would leave only two
                    publisher.amend()
            context.leaving_machines = frozenset(names)
        elif generation and self._has_chunks_to_move(generation):
            generation.has_deferred_moves = True
        elif is_copied and publisher.is_idle:
            self._end_membership(publisher, recovery, generation)

    def _count_recent_losses(self) -> int:
        oldest_s = self._context.now_s - RESTART_WAIT_IN_TIMEOUTS * self._context.timeout_s
        return sum(lost_at_s > oldest_s for lost_at_s in self._roster.lost_at_s.values())

    def _has_chunks_to_move(self, generation: Generation) -> bool:
        pairs = zip(generation.members, generation.held_chunks, strict=True)
        return self._context.run.options.replicas != "all" and any(
            chunks and member.machine in self._context.leaving_machines for member, chunks in pairs
        )

    def _end_membership(
        self, publisher: Publisher, recovery: Recovery, generation: Generation | None
    ) -> None:
        names = self._context.leaving_machines
        workers = {worker for worker in self._workers if worker.hello.machine.name in names}
        if generation is None:
            if recovery.is_complete or recovery.pause_reason:
                self._finish_handover(publisher, workers)
        elif generation.save_count and not generation.saves.is_saving:
            if workers.isdisjoint(generation.ranks):
                self._finish_handover(publisher, workers)
            else:
                self._ending = generation, workers
                generation.request_end()

    def _finish_handover(self, publisher: Publisher, workers: set[Worker]) -> None:
        context, self._ending = self._context, None
        connected = sorted(
            filter(self._roster.is_connected, workers), key=lambda w: w.connection_id
        )
        names = sorted({worker.hello.machine.name for worker in connected})
        for worker in connected:
            context.send(worker.connection_id, protocol.Release(is_handed_over=True))
            self._roster.disconnect(worker)
        for name in names:
            publisher.known_machines.pop(name, None)  # the status does not report it as missing
        context.log("handover_finished", machines=names)
