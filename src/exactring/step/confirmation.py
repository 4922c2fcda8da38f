"""The second computation of a step's outcome, which shares no deciding worker with the first.

The checkers' statistics and the second holders' digests go up a tree of their own, whose root is
the last rank. Every worker compares that root's result with the one of rank 0.
"""

from collections import Counter
from collections.abc import Callable

import numpy as np

from exactring.job.arrays import Int64Array
from exactring.numerics.majority import find_outvoted_ranks
from exactring.numerics.model.statistics import get_statistic_count
from exactring.numerics.weights_hash import WeightsDigest, combine_digests
from exactring.step.collective.dataflow import Graph
from exactring.step.context import RingContext
from exactring.step.summary import DIGEST_WORDS, Result, Summary, SummaryTree
from exactring.transport.errors import ChecksumError

_NO_VALUES = np.empty(0, np.int64)
_VOTER_COUNT = 3  # the holders of a chunk whose digests are compared after a mismatch


class SliceMismatchError(ChecksumError):
    """All workers have found that two computations of a slice differ; see arbitration.py."""


class Confirmation:
    def __init__(
        self, context: RingContext, first_tree: SummaryTree, exchange: Callable[[Summary], Result]
    ) -> None:
        """exchange runs a collective that has only a summary."""
        self._context, self._first_tree, self._exchange = context, first_tree, exchange
        self.tree = SummaryTree(context, is_confirming=True)
        self._coefficients = context.check_groups.get_coefficients(context.rank)

    def build_terms(self, statistics: Int64Array, is_confirming: bool) -> Int64Array:
        """Return this worker's terms in one tree. Those of both trees must have the same sums."""
        context = self._context
        chunks = context.confirmed_chunks if is_confirming else context.reported_chunks
        weighted = self._coefficients[is_confirming][:, None] * statistics
        return np.append(weighted, context.held_state.get_pending_counts(chunks))

    def split_terms(self, sums: Int64Array) -> tuple[Int64Array, Int64Array]:
        """Return the plain and the weighted statistics as two rows, and the update counts."""
        stop = 2 * get_statistic_count(self._context.layout)
        return sums[:stop].reshape(2, -1), sums[stop:].reshape(-1, 2)

    def build_summary(self, sums: Int64Array) -> Summary:
        return Summary(sums, _NO_VALUES, np.zeros(self._context.layout.chunk_count, np.int64))

    def compute_digest(self, step: int) -> WeightsDigest:
        """Run a collective in which the second holders hash the committed state."""
        graph = Graph()
        self._context.hash_chunks(self._context.confirmed_chunks, is_confirming=True)
        self.tree.add_tasks(graph, lambda: self.build_summary(_NO_VALUES), False)
        self._context.dataflow.run(step, graph)
        return self.tree.take_result().digest

    def verify_digest(self, step: int, digest: WeightsDigest, confirmed: WeightsDigest) -> None:
        """Unless the two roots' digests are equal, raise ChecksumError with all other workers."""
        if digest != confirmed:
            raise ChecksumError(
                f"in step {step}, second workers got another hash",
                self._find_suspects(digest, confirmed),
            )

    def _find_suspects(self, digest: WeightsDigest, confirmed: WeightsDigest) -> list[int]:
        """Return the holders that a third one outvotes, or else the root that most workers do."""
        context, votes = self._context, self._collect_chunk_digests()
        is_disputed = (votes[0, :, 1:] != votes[1, :, 1:]).any(axis=1)
        if is_disputed.any():
            chunks = votes[:, is_disputed].swapaxes(0, 1).tolist()
            digests = ({row[0] - 1: tuple(row[1:]) for row in rows if row[0]} for rows in chunks)
            return sorted(find_outvoted_ranks(digests))
        expected = combine_digests(context.layout, votes[0, :, 1:].copy().view(np.uint8))
        verdict = np.array([digest != expected, confirmed != expected], np.int64)
        table = self._exchange(Summary(_NO_VALUES, verdict, None)).member_values
        members = context.plan.members
        verdicts = {m.machine: tuple(row) for m, row in zip(members, table.tolist(), strict=True)}
        [(majority, count)] = Counter(verdicts.values()).most_common(1)
        roots = zip((0, len(members) - 1), majority, strict=True)
        return [rank for rank, is_wrong in roots if is_wrong and 2 * count > len(verdicts)]

    def _collect_chunk_digests(self) -> Int64Array:
        """Return [voter, chunk]: 1 + the rank, or 0 if there is none, and then its digest.

        The first two voters repeat what they have sent up their trees.
        """
        context, holders = self._context, self._context.plan.holders
        votes = np.zeros((_VOTER_COUNT, len(holders), 1 + DIGEST_WORDS), np.int64)

        def add_votes(voter: int, chunks: Int64Array, digests: Int64Array) -> None:
            votes[voter, chunks, 0], votes[voter, chunks, 1:] = context.rank + 1, digests
            votes[voter].flat = self._exchange(Summary(votes[voter].ravel(), _NO_VALUES, None)).sums

        sent_rows = self._first_tree.sent_chunk_rows, self.tree.sent_chunk_rows
        for voter, rows in enumerate(sent_rows):
            add_votes(voter, rows[:, 0], rows[:, -DIGEST_WORDS:])
        is_left = (holders >= 0) & (holders + 1 != votes[:2, :, :1]).all(axis=0)
        third_holders = holders[np.arange(len(holders)), is_left.argmax(axis=1)]
        chunks = np.flatnonzero(is_left.any(axis=1) & (third_holders == context.rank))
        add_votes(2, chunks, context.held_state.hash_chunks(chunks).view(np.int64))
        return votes
