"""Collecting, between two generations, the state and ledger entries that workers have in memory."""

from weakref import WeakKeyDictionary, WeakSet

from exactring.cluster import protocol
from exactring.cluster.control.commit.known_ledger import KnownLedger
from exactring.cluster.control.context import Context
from exactring.cluster.control.copies.placement import MIN_HOLDER_COUNT
from exactring.cluster.control.roster import Roster, Worker
from exactring.cluster.protocol import MemoryState


class Survey:
    def __init__(
        self, context: Context, roster: Roster, ledger: KnownLedger, job_hash: str
    ) -> None:
        self._context, self._roster, self._ledger = context, roster, ledger
        self._job_hash = job_hash
        self.trusts_memory = True
        # Weak, because workers may reconnect any number of times during a pause.
        self._surveyed: WeakSet[Worker] = WeakSet()
        self._memories: WeakKeyDictionary[Worker, MemoryState | None] = WeakKeyDictionary()
        self._pending: set[Worker] = set()  # surveyed, connected, and without an answer
        self._entry_source: Worker | None = None
        self._progressed_at_s = context.now_s  # the last request or answer

    @property
    def is_loading_entries(self) -> bool:
        return self._entry_source is not None and self._roster.is_responsive(self._entry_source)

    @property
    def is_stalled(self) -> bool:
        is_waiting = bool(self._pending) or self.is_loading_entries
        return is_waiting and self._context.now_s > self._progressed_at_s + protocol.STALL_DELAY_S

    def clear_answers(self) -> None:
        self._surveyed, self._memories = WeakSet(), WeakKeyDictionary()
        self._pending = set()

    def stop_waiting(self, worker: Worker) -> None:
        """worker has answered, or is a suspect or lost."""
        if worker in self._pending:
            self._pending.remove(worker)
            self._progressed_at_s = self._context.now_s
            self._context.is_pass_due |= not self._pending

    def send_requests(self, generation_number: int) -> None:
        for machine in filter(self._roster.has_promised, self._roster.machines.values()):
            for worker in machine.workers.values():
                if worker not in self._surveyed:
                    self._surveyed.add(worker)
                    self._progressed_at_s = self._context.now_s
                    if not self._roster.is_suspect(worker):
                        self._pending.add(worker)
                    self._context.send(worker.connection_id, protocol.Survey(generation_number))

    def receive_answer(self, worker: Worker, message: protocol.GenerationMessage) -> None:
        if isinstance(message, protocol.MemoryReport):
            self._memories[worker] = message.memory
            self.stop_waiting(worker)
        elif isinstance(message, protocol.EntriesSent) and worker is self._entry_source:
            self._entry_source, self._context.is_pass_due = None, True
            if not self._ledger.extend(worker.take_pages()):
                self._memories[worker] = None
        elif isinstance(message, protocol.EntriesSent):  # from a former suspect
            worker.take_pages()

    def has_answers(self, workers: list[Worker]) -> bool:
        return all(worker in self._memories for worker in workers)

    def has_enough_members(self) -> bool:
        """Return whether the workers that have reported a state could train without others."""
        chunks = {worker: item.chunk_indices for worker, item in self._memories.items() if item}
        return (
            len(set().union(*chunks.values())) >= self._context.layout.chunk_count
            and len({worker.hello.machine for worker in chunks}) >= MIN_HOLDER_COUNT
            and sum(w.hello.computes for w in chunks) >= self._context.run.options.min_workers
        )

    def has_reported_step(self, worker: Worker, step: int) -> bool:
        """Return whether worker has answered, with a state at step or later."""
        memory = self._memories.get(worker)
        return memory is not None and memory.step >= step

    def get_usable_memory(self, worker: Worker, last_step: int) -> MemoryState | None:
        memory = self._memories[worker]
        if memory is None or not self.trusts_memory or memory.job_hash != self._job_hash:
            return None
        chunk_count = self._context.layout.chunk_count
        is_in_range = max(memory.chunk_indices, default=0) < chunk_count
        is_usable = is_in_range and memory.step <= last_step
        return memory if is_usable and self._ledger.is_consistent(memory) else None

    def request_earlier_entries(self, generation_number: int, last_step: int) -> bool:
        """Load the entries before those of the joiners, and return whether a request was sent.

        A joiner's ledger begins at its join, which may be later than all that a new leader knows.
        """
        known_count, memories = len(self._ledger.entries), self._memories
        step = max((item.first_entry_step for item in memories.values() if item), default=0)
        for worker in filter(self._roster.is_responsive, memories) if step > known_count else ():
            if (memory := self.get_usable_memory(worker, last_step)) and memory.step >= known_count:
                self._entry_source = worker
                request = protocol.SendEntries(
                    generation_number, known_count, min(step, memory.step)
                )
                self._context.send(worker.connection_id, request)
                return True
        return False

    def request_missing_entries(
        self,
        generation_number: int,
        step: int,
        workers: list[Worker],
        memories: list[MemoryState | None],
    ) -> bool:
        """Return whether entries up to step are missing. Ask a worker that is not a suspect."""
        known_count, self._entry_source = len(self._ledger.entries), None
        pairs = zip(workers, memories, strict=True)
        sources = [w for w, memory in pairs if memory and memory.step == step >= known_count]
        for worker in sources:
            if not self._roster.is_suspect(worker):
                self._entry_source = worker
                request = protocol.SendEntries(generation_number, known_count, step)
                self._context.send(worker.connection_id, request)
                break
        return bool(sources)
