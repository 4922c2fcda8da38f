"""A model of the attempts at a step. The leader's choice is the product's `describe_memory`.

Three workers hold three chunks, two holders each. A chunk's value is the tuple of the updates that
it has had, and an update is (step, is_right). Any attempt may compute a wrong update. Its checks
then fail, so rank 0 sends no result. A result reaches the workers one by one, or never.

The leader may exclude any worker at any time, as a false suspicion does. That worker goes on in its
old attempt with the frames that are still in flight, and may join a later attempt with its memory.
"""

import itertools
from typing import NamedTuple

from exactring.cluster.control.membership import restore
from exactring.cluster.protocol import MemoryState
from tests.model_check.model import InvariantError

WORKER_COUNT = CHUNK_COUNT = 3


class Worker(NamedTuple):
    chunks: frozenset
    updates: tuple = ()  # committed
    attempt: int | None = 0  # None after a survey
    step_attempt: int = -1  # in which it committed the last update
    pending: tuple | None = None  # (attempt, update)


class State(NamedTuple):
    workers: tuple
    members: tuple  # by attempt; the first is rank 0
    entered: frozenset = frozenset()  # (attempt, step, worker index): its gradients are sent
    totals: frozenset = frozenset()  # (attempt, update)
    applied: frozenset = frozenset()  # (attempt, step, worker index): its summary is sent
    results: frozenset = frozenset()  # (attempt, step)


class AttemptModel:
    def __init__(self, step_count, attempt_count, fences_frames=True):
        self._step_count, self._attempt_count = step_count, attempt_count
        self._fences_frames = fences_frames

    def create_initial_state(self):
        indices = range(WORKER_COUNT)
        workers = (Worker(frozenset({i, (i + 1) % CHUNK_COUNT})) for i in indices)
        return State(tuple(workers), (tuple(indices),))

    def list_successors(self, state):
        for index, worker in enumerate(state.workers):
            expected = tuple((step + 1, True) for step in range(len(worker.updates)))
            if worker.updates != expected:
                raise InvariantError(f"worker {index} has committed the updates {worker.updates}")
            if worker.attempt is not None and len(worker.updates) < self._step_count:
                yield from self._advance_worker(state, index)
        if len(state.members) < self._attempt_count:
            for count in (WORKER_COUNT - 1, WORKER_COUNT):
                for members in itertools.combinations(range(WORKER_COUNT), count):
                    yield from _start_attempt(state, members)

    def _advance_worker(self, state, index):
        worker = state.workers[index]
        attempt, step = worker.attempt, len(worker.updates) + 1
        members = state.members[attempt]
        keys = {(attempt, step, member) for member in members}
        accepted = [attempt] if self._fences_frames else range(attempt + 1)
        totals = [u for a, u in state.totals if a in accepted and u[0] == step]
        if (key := (attempt, step, index)) not in state.entered:
            yield ("enter", key), state._replace(entered=state.entered | {key})
        elif worker.pending is None:
            if not totals and keys <= state.entered:
                totals = [(step, True), (step, False)]
            for update in totals:
                successor = state._replace(
                    totals=state.totals | {(attempt, update)}, applied=state.applied | {key}
                )
                pending = worker._replace(pending=(attempt, update))
                yield ("apply", key, update), _replace_worker(successor, index, pending)
        else:
            update = worker.pending[1]
            decides = index == members[0] and keys <= state.applied and update[1]
            if decides or any((a, step) in state.results for a in accepted):
                successor = state._replace(results=state.results | {(attempt, step)})
                yield ("commit", key), _replace_worker(successor, index, _commit_update(worker))


def _start_attempt(state, members):
    """A survey only stops a worker, which any worker may also do by not being scheduled."""
    memories = [_describe_worker(state.workers[index]) for index in members]
    step = max(memory.step for memory in memories)
    point = restore.describe_memory(step, memories)
    if point.count_chunks() < CHUNK_COUNT:
        if set(members) <= set(state.members[-1]):
            raise InvariantError(f"the loss of one worker has lost step {step}")
        return
    for position, (index, action) in enumerate(zip(members, point.memory_actions, strict=True)):
        worker = state.workers[index]
        if action == "commit":
            worker = _commit_update(worker)
        elif action == "discard":  # its sources are checked in the same state
            worker = Worker(frozenset(), tuple((i + 1, True) for i in range(step)))
        chunks = {position, (position + 1) % CHUNK_COUNT}
        chunks = frozenset(chunks if len(members) == WORKER_COUNT else range(CHUNK_COUNT))
        worker = worker._replace(chunks=chunks, attempt=len(state.members), pending=None)
        state = _replace_worker(state, index, worker)
    yield ("start", members, step), state._replace(members=(*state.members, members))


def _describe_worker(worker):
    return MemoryState(
        job_hash="",
        step=len(worker.updates),
        chain_hash="",
        first_entry_step=0,
        chunk_indices=sorted(worker.chunks),
        step_generation=worker.step_attempt,
        pending_generation=worker.pending[0] if worker.pending else None,
    )


def _commit_update(worker):
    attempt, update = worker.pending
    return worker._replace(updates=(*worker.updates, update), step_attempt=attempt, pending=None)


def _replace_worker(state, index, worker):
    return state._replace(workers=(*state.workers[:index], worker, *state.workers[index + 1 :]))
