"""Recomputing every slice of a step on a second machine, before the step's gradients leave.

It also finds errors that are too rare for row_checks.py, and a third machine decides which of the
two was wrong. So the steps after any failed check are recomputed (journal/integrity-checks.md).
"""

from collections.abc import Callable

import numpy as np

from exactring.step.executor import StepExecutor
from exactring.step.row_checks import assign_checkers
from exactring.step.slice_pass import SlicePass
from exactring.transport.errors import ChecksumError


class Recomputation:
    """One worker's part in one step. All workers of the generation must take part."""

    def __init__(
        self, executor: StepExecutor, step: int, read_slice: Callable[[range], SlicePass]
    ) -> None:
        """read_slice returns the step's slice with the given batch positions."""
        self._executor = executor
        self._members, self._rank = executor.context.plan.members, executor.context.rank
        self._step, self._read_slice = step, read_slice

    def run_checked_slice(self, own_slice: SlicePass) -> None:
        """Run own_slice through all layers. Raise ChecksumError if any slice's results differ."""
        positions, checkers = own_slice.positions, assign_checkers(self._members)
        slices = [range(*row) for row in self._gather_values(positions.start, positions.stop)]
        checked = next((slices[r] for r, c in checkers.items() if c == self._rank), range(0))
        checked_digest = self._compute_digest(self._read_slice(checked))
        digests = self._gather_values(self._compute_digest(own_slice), checked_digest)
        for rank, checker in checkers.items():
            if digests[rank][0] != digests[checker][1]:
                results = [(rank, digests[rank][0]), (checker, digests[checker][1])]
                raise ChecksumError(
                    f"in step {self._step}, ranks {rank} and {checker} computed different results "
                    f"for positions {slices[rank].start} to {slices[rank].stop}",
                    self._find_suspects(slices[rank], results),
                )

    def _find_suspects(self, positions: range, results: list[tuple[int, int]]) -> list[int]:
        """Let a third machine compute positions. results has two pairs of a rank and its digest."""
        members = self._members
        machines = {members[rank].machine for rank, _ in results}
        if len(machines) == 1:
            return [rank for rank, _ in results]
        arbiters = (r for r, m in enumerate(members) if m.computes and m.machine not in machines)
        if (arbiter := next(arbiters, None)) is None:
            return []
        third_slice = self._read_slice(positions if arbiter == self._rank else range(0))
        [digest] = self._gather_values(self._compute_digest(third_slice))[arbiter]
        return [rank for rank, rank_digest in results if rank_digest != digest]

    def _compute_digest(self, slice_pass: SlicePass) -> int:
        if self._executor.context.fetches_rows:
            self._executor.fetch_rows(self._step, slice_pass.row_request)
        return slice_pass.compute_digest()

    def _gather_values(self, *values: int) -> list[list[int]]:
        table = self._executor.gather_values(self._step, np.array(values, np.int64))
        rows: list[list[int]] = table.tolist()
        return rows
