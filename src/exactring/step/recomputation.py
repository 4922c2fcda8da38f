"""Recomputing a whole step on second machines: each slice, and then the step's result.

It also finds errors that are too rare for row_checks.py, and a third machine decides which of the
two was wrong. So the steps after any failed check are recomputed (journal/integrity-checks.md).
"""

import hashlib
from collections import Counter
from collections.abc import Callable, Sequence

import numpy as np

from exactring.job.arrays import Int64Array
from exactring.numerics.model.statistics import get_statistic_count
from exactring.step.collective.plan import RingMember
from exactring.step.executor import StepExecutor, StepOutcome
from exactring.step.row_checks import assign_checkers
from exactring.step.slice_pass import SlicePass
from exactring.transport.errors import ChecksumError


def add_checking_holders(members: Sequence[RingMember]) -> tuple[RingMember, ...]:
    """If only one machine computes, let holder-only workers of the others recompute its slices."""
    machines = [member.machine for member in members if member.computes]
    if len(set(machines)) != 1:
        return tuple(members)
    ranks = [rank for rank, member in enumerate(members) if member.machine != machines[0]]
    ranks = sorted(ranks, key=lambda rank: -members[rank].thread_count)[: len(machines)]
    return tuple(
        member._replace(computes=True, checks_only=True) if rank in ranks else member
        for rank, member in enumerate(members)
    )


def list_check_rounds(members: Sequence[RingMember]) -> list[dict[int, int]]:
    """Return maps from a rank to the rank that recomputes its slice, on another machine if any.

    A rank recomputes one slice in a round. Only a machine with most workers needs several rounds.
    """
    ranks = [rank for rank, member in enumerate(members) if member.computes]
    [(machine, count)] = Counter(members[rank].machine for rank in ranks).most_common(1)
    if count == len(ranks) or 2 * count <= len(ranks):
        return [assign_checkers(members)]
    majority = [rank for rank in ranks if members[rank].machine == machine]
    others = [rank for rank in ranks if members[rank].machine != machine]
    rounds = [
        dict(zip(majority[start:], others, strict=False)) for start in range(0, count, len(others))
    ]
    rounds[0].update(zip(others, majority, strict=False))
    return rounds


class Recomputation:
    """One worker's part in one step. All workers of the generation must take part."""

    def __init__(
        self,
        executor: StepExecutor,
        rounds: Sequence[dict[int, int]],
        step: int,
        read_slice: Callable[[range], SlicePass],
    ) -> None:
        """rounds is from list_check_rounds. read_slice returns the slice at batch positions."""
        self._executor, self._rounds = executor, rounds
        self._members, self._rank = executor.context.plan.members, executor.context.rank
        self._step, self._read_slice = step, read_slice
        self._checked_statistics = np.zeros(get_statistic_count(executor.context.layout), np.int64)

    def run_checked_slice(self, own_slice: SlicePass) -> None:
        """Run own_slice through all layers. Raise ChecksumError if any slice's results differ."""
        positions = own_slice.positions
        slices = [range(*row) for row in self._gather_values(positions.start, positions.stop)]
        checked_digests = []
        for checkers in self._rounds:
            checked = next((slices[r] for r, c in checkers.items() if c == self._rank), range(0))
            statistics = self._compute_statistics(self._read_slice(checked))
            self._checked_statistics += statistics
            checked_digests.append(_compute_digest(statistics))
        own_digest = _compute_digest(self._compute_statistics(own_slice))
        for checkers, checked_digest in zip(self._rounds, checked_digests, strict=True):
            digests = self._gather_values(own_digest, checked_digest)
            for rank, checker in checkers.items():
                if digests[rank][0] != digests[checker][1]:
                    results = [(rank, digests[rank][0]), (checker, digests[checker][1])]
                    raise ChecksumError(
                        f"in step {self._step}, ranks {rank} and {checker} computed different "
                        f"results for positions {slices[rank].start} to {slices[rank].stop}",
                        self._find_suspects(slices[rank], results),
                    )

    def confirm_outcome(self, outcome: StepOutcome) -> None:
        """Raise ChecksumError unless the checkers and second holders get the same outcome."""
        context = self._executor.context
        counts = context.held_state.get_pending_counts(context.confirmed_chunks)
        self._executor.confirm_digest(
            self._step,
            outcome.digest,
            np.append(self._checked_statistics, counts),
            np.append(outcome.statistics, outcome.update_counts),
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
        own_digest = _compute_digest(self._compute_statistics(third_slice))
        [digest] = self._gather_values(own_digest)[arbiter]
        return [rank for rank, rank_digest in results if rank_digest != digest]

    def _compute_statistics(self, slice_pass: SlicePass) -> Int64Array:
        if self._executor.context.fetches_rows:
            self._executor.fetch_rows(self._step, slice_pass.row_request)
        return slice_pass.compute_statistics()

    def _gather_values(self, *values: int) -> list[list[int]]:
        table = self._executor.gather_values(self._step, np.array(values, np.int64))
        rows: list[list[int]] = table.tolist()
        return rows


def _compute_digest(statistics: Int64Array) -> int:
    return int.from_bytes(hashlib.sha256(statistics.tobytes()).digest()[:8], "little", signed=True)
