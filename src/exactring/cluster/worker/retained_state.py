"""The training state that a worker keeps from one generation to the next."""

import threading
from collections.abc import Iterable, Iterator

import numpy as np

from exactring import failpoints
from exactring.cluster.protocol import MemoryState, Plan, Start
from exactring.job.layout import Layout
from exactring.job.spec import Job, hash_job
from exactring.ledger.entry import LedgerEntry
from exactring.numerics.held_state import HeldState


class RetainedTrainingState:
    """The training thread owns it. Other threads only call export_chunks and list_entries."""

    def __init__(self) -> None:
        self._condition = threading.Condition()
        self._job_hash = ""
        self._state: tuple[Layout, HeldState] | None = None
        self._serving_generation = -1  # the newest that has begun
        self._is_serving = False
        self._step_generation = -1
        self.pending_generation: int | None = None
        self.loaded_chunks: set[int] = set()
        self.entries: list[LedgerEntry] = []  # consecutive, up to the committed step

    def describe(self) -> MemoryState | None:
        if not self.entries:
            return None
        return MemoryState(
            job_hash=self._job_hash,
            step=self.entries[-1].step,
            chain_hash=self.entries[-1].chain_hash,
            first_entry_step=self.entries[0].step,
            chunk_indices=sorted(self.loaded_chunks),
            step_generation=self._step_generation,
            pending_generation=self.pending_generation,
        )

    def begin_generation(
        self, start: Start, plan: Plan, chunks: list[int]
    ) -> tuple[Layout, HeldState]:
        """Move to the plan's step, make room for chunks, and serve the old ones to peers."""
        with self._condition:
            self._is_serving = False
            layout, held_state = self._get_state(plan.job)
            if start.memory_action == "commit":
                assert plan.entry is not None and self.pending_generation is not None
                self.commit_step(plan.entry, self.pending_generation)
            else:
                held_state.rollback()
            if start.memory_action == "discard":
                self.loaded_chunks, self._step_generation = set(), -1
                self.entries = [plan.entry] if plan.entry else []
            self.pending_generation = None
            held_state.set_chunks(np.array(sorted(self.loaded_chunks.union(chunks)), np.int64))
            self._serving_generation, self._is_serving = start.generation, True
            self._condition.notify_all()
        return layout, held_state

    def release_chunks(self, kept_chunks: list[int]) -> None:
        """Stop serving and drop the other chunks, once every worker has its own."""
        assert self._state is not None
        with self._condition:
            self._is_serving = False
            self.loaded_chunks = set(kept_chunks)
            self._state[1].set_chunks(np.array(kept_chunks, np.int64))

    def commit_step(self, entry: LedgerEntry, generation: int) -> None:
        assert self._state is not None and entry.step == self.entries[-1].step + 1
        self._state[1].commit()
        self.entries.append(entry)
        self._step_generation = generation

    def forget_entries(self, published_step: int) -> None:
        self.entries = self.entries[max(0, published_step - self.entries[0].step) :]

    def list_entries(self, first_step: int, last_step: int) -> list[LedgerEntry]:
        return [entry for entry in self.entries.copy() if first_step <= entry.step <= last_step]

    def export_chunks(
        self, generation: int, chunks: Iterable[int], timeout_s: float
    ) -> Iterator[memoryview | None]:
        """Yield the states at which generation starts. A peer may ask before it has begun here."""
        with self._condition:
            self._condition.wait_for(lambda: self._serving_generation >= generation, timeout_s)
        for chunk in chunks:
            failpoints.hit("recovery.serve")
            with self._condition:
                is_current = self._is_serving and self._serving_generation == generation
                held_state = self._state[1] if self._state and is_current else None
                has_chunk = held_state and chunk in self.loaded_chunks
                state = held_state.export_chunk(chunk).data if held_state and has_chunk else None
            yield state

    def _get_state(self, job: Job) -> tuple[Layout, HeldState]:
        job_hash = hash_job(job)
        if self._state is None or job_hash != self._job_hash:
            self._state, self.entries = None, []  # free the old state before allocating
            layout = Layout(job)
            self._job_hash, self._state = job_hash, (layout, HeldState(job, layout))
        return self._state
