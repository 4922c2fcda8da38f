"""The training state that a worker keeps from one generation to the next."""

import gc
import threading
from collections.abc import Iterable, Iterator

import numpy as np

from exactring.cluster.protocol import MemoryState, Plan, Start
from exactring.job.arrays import Bytes
from exactring.job.hashes import hash_job
from exactring.job.layout import Layout
from exactring.job.spec import Job
from exactring.numerics.held_state import HeldState
from exactring.storage.ledger.entry import LedgerEntry
from exactring.system import failpoints


class RetainedTrainingState:
    """The training thread owns it. Others call only export_chunks, list_entries, get_state."""

    def __init__(self) -> None:
        self._condition = threading.Condition()
        self._job_hash = ""
        self._state: tuple[Layout, HeldState] | None = None
        self._serving_generation = -1  # the newest that has begun
        self._is_serving = False
        self._step_generation = -1
        self._failed_check_count = 0
        self.pending_generation: int | None = None
        self.slice_size = 0
        self.step_durations_s: dict[int, float] = {}  # by step, until it is published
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
            slice_size=self.slice_size,
        )

    def begin_generation(
        self, start: Start, plan: Plan, chunks: list[int]
    ) -> tuple[Layout, HeldState]:
        """Move to the plan's step, make room for chunks, and serve the old ones to peers."""
        with self._condition:
            self._is_serving = False
            has_failed_check = plan.failed_check_count != self._failed_check_count
            if has_failed_check and start.memory_action == "discard":
                self.drop_state()  # the wrong bit may be in its tables, which loading keeps
            self._failed_check_count = plan.failed_check_count
            layout, held_state = self._ensure_state(plan.job)
            if start.memory_action == "commit":
                assert plan.entry is not None and self.pending_generation is not None
                self.commit_step(plan.entry, self.pending_generation)
            else:
                held_state.rollback()
            if start.memory_action == "discard":
                self.loaded_chunks, self._step_generation = set(), -1
                self.entries, self.step_durations_s = [plan.entry] if plan.entry else [], {}
            self.pending_generation = None
            self._set_chunks(sorted(self.loaded_chunks.union(chunks)))
            self._serving_generation, self._is_serving = start.generation, True
            self._condition.notify_all()
        return layout, held_state

    def reserve_chunks(self, plan: Plan, chunks: list[int]) -> Layout:
        """Drop the state, and take the memory for chunks, so that loading them needs no more."""
        with self._condition:
            self.drop_state()
            self._failed_check_count = plan.failed_check_count
            layout, held_state = self._ensure_state(plan.job)
            self._set_chunks(chunks)
        for chunk in chunks:  # a page is allocated by its first write
            held_state.load_chunk(chunk, held_state.export_chunk(chunk))
        return layout

    def drop_state(self) -> None:
        with self._condition:
            self._state, self.entries, self.loaded_chunks = None, [], set()
            self._is_serving, self._step_generation, self.pending_generation = False, -1, None

    def get_state(self) -> tuple[Layout, HeldState] | None:
        return self._state

    def release_chunks(self, kept_chunks: list[int]) -> None:
        """Stop serving and drop the other chunks, once every worker has its own."""
        with self._condition:
            self._is_serving = False
            self.loaded_chunks = set(kept_chunks)
            self._set_chunks(kept_chunks)

    def commit_step(self, entry: LedgerEntry, generation: int) -> None:
        assert self._state is not None and entry.step == self.entries[-1].step + 1
        self._state[1].commit()
        self.entries.append(entry)
        self._step_generation = generation

    def forget_entries(self, published_step: int) -> None:
        self.entries = self.entries[max(0, published_step - self.entries[0].step) :]
        self.step_durations_s = self.select_durations(published_step + 1, self.entries[-1].step)

    def select_durations(self, first_step: int, last_step: int) -> dict[int, float]:
        items = self.step_durations_s.items()
        return {step: duration_s for step, duration_s in items if first_step <= step <= last_step}

    def list_entries(self, first_step: int, last_step: int) -> list[LedgerEntry]:
        return [entry for entry in self.entries.copy() if first_step <= entry.step <= last_step]

    def export_chunks(
        self, generation: int | None, chunks: Iterable[int], timeout_s: float
    ) -> Iterator[Bytes | None]:
        """Yield the states at which generation starts. A peer may ask before it has begun here.

        Without a generation, steps go on changing the chunks, so a state may mix several steps.
        """
        with self._condition:
            self._condition.wait_for(
                lambda: generation is None or self._serving_generation >= generation, timeout_s
            )
        for chunk in chunks:
            failpoints.hit("prefetch.serve" if generation is None else "recovery.serve")
            with self._condition:
                is_current = self._is_serving and self._serving_generation == generation
                has_chunk = chunk in self.loaded_chunks and (is_current or generation is None)
                state = self._state[1].export_chunk(chunk) if self._state and has_chunk else None
            yield state

    def _set_chunks(self, chunks: list[int]) -> None:
        assert self._state is not None
        try:
            self._state[1].set_chunks(np.array(chunks, np.int64))
        except MemoryError:
            self.drop_state()  # it is half changed, and must not be reported or served
            raise

    def _ensure_state(self, job: Job) -> tuple[Layout, HeldState]:
        job_hash = hash_job(job)
        if self._state is None or job_hash != self._job_hash:
            self.drop_state()  # before allocating
            gc.collect()  # closed executors refer to the state, and are in reference cycles
            layout = Layout(job)
            self._job_hash, self._state = job_hash, (layout, HeldState(job, layout))
        return self._state
