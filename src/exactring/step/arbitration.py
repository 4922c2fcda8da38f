"""Finding the faulty machine after two computations of a step's slices have differed.

Every worker states its results as *claims*. Another machine computes each claim's positions again,
and a third one decides about the first claim that differs.
"""

import hashlib
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from exactring.job.arrays import Int64Array
from exactring.kernels.random import MASK_64
from exactring.step.executor import StepExecutor
from exactring.step.in_flight import InFlightStep


class _Claim(NamedTuple):
    rank: int
    positions: range
    has_gradients: bool  # the digest also covers the dense gradient sums that rank computed
    digest: int


class Arbitration:
    """All workers of the generation must take part."""

    def __init__(self, executor: StepExecutor, run_slice: Callable[[range], Int64Array]) -> None:
        """run_slice is a collective. It runs positions on the trainer, and returns statistics."""
        self._executor, self._run_slice = executor, run_slice
        self._context, self._members = executor.context, executor.context.plan.members
        self._ranks = [rank for rank, member in enumerate(self._members) if member.computes]

    def find_suspects(self, step: InFlightStep, restore_weights: Callable[[], None]) -> list[int]:
        """restore_weights is a collective that returns to the weights before step."""
        machine_count = len({self._members[rank].machine for rank in self._ranks})
        if machine_count < 3:
            return self._ranks if machine_count == 1 else []
        self._step, claims = step.number, self._gather_claims(step)
        restore_weights()
        while claims:
            assigned = self._assign_claims(claims)
            digests = self._recompute_claims(assigned)
            for rank, claim in assigned.items():
                if digests[rank] != claim.digest:
                    return self._decide(claim, {claim.rank: claim.digest, rank: digests[rank]})
        return []

    def _gather_claims(self, step: InFlightStep) -> list[_Claim]:
        has_gradients = len(self._executor.list_summed_chunks(self._context.rank)) > 0
        own, checked = step.assignment
        own_digest = _compute_digest(
            step.statistics, sum(step.records.dense_totals) * has_gradients
        )
        values = [own.start, own.stop, own_digest]
        values += [checked.start, checked.stop, _compute_digest(step.checked_statistics, 0)]
        table = self._executor.gather_values(step.number, np.array(values, np.int64))
        return [
            _Claim(rank, range(start, stop), index == 0, digest)
            for rank, rows in enumerate(table.reshape(-1, 2, 3).tolist())
            for index, (start, stop, digest) in enumerate(rows)
            if start < stop
        ]

    def _assign_claims(self, claims: list[_Claim]) -> dict[int, _Claim]:
        """Take one claim of another machine out of claims for each rank, as far as they last."""
        assigned = {}
        for rank in self._ranks:
            if claim := next((c for c in claims if self._is_independent(rank, [c.rank])), None):
                assigned[rank] = claim
                claims.remove(claim)
        return assigned

    def _decide(self, claim: _Claim, digests: dict[int, int]) -> list[int]:
        arbiter = next(rank for rank in self._ranks if self._is_independent(rank, list(digests)))
        expected = self._recompute_claims({arbiter: claim})[arbiter]
        return [rank for rank, digest in digests.items() if digest != expected]

    def _is_independent(self, rank: int, others: Sequence[int]) -> bool:
        return all(self._members[rank].machine != self._members[other].machine for other in others)

    def _recompute_claims(self, assigned: dict[int, _Claim]) -> list[int]:
        """Return, by rank, the digest that it computes for its claim."""
        claim, total = assigned.get(self._context.rank), 0
        statistics = self._run_slice(claim.positions if claim else range(0))
        if claim and claim.has_gradients:
            for chunk in self._executor.list_summed_chunks(claim.rank).reshape(-1, 1):
                self._context.dataflow.raise_error()
                sums = np.empty(self._context.layout.chunk_value_counts[chunk[0]], np.int64)
                self._context.trainer.compute_dense_gradients(chunk, sums)
                total += int(sums.sum())
        digest = np.array([_compute_digest(statistics, total)], np.int64)
        digests: list[int] = self._executor.gather_values(self._step, digest)[:, 0].tolist()
        return digests


def _compute_digest(statistics: Int64Array, gradient_total: int) -> int:
    content = statistics.tobytes() + (gradient_total & MASK_64).to_bytes(8, "little")
    return int.from_bytes(hashlib.sha256(content).digest()[:8], "little", signed=True)
