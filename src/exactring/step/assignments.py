"""The positions that each worker computes and recomputes. Rank 0 revises them in every step."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from exactring.job.arrays import Int64Array
from exactring.step.collective.plan import RingMember
from exactring.step.recomputation import CheckGroups
from exactring.step.work_split import WorkSplit, cut_positions


class Assignment(NamedTuple):
    positions: range
    checked_positions: range  # in a recomputed step


def decode_assignment(row: Int64Array) -> Assignment:
    start, stop, checked_start, checked_stop = row.tolist()
    return Assignment(range(start, stop), range(checked_start, checked_stop))


class SliceAssigner:
    def __init__(
        self,
        members: Sequence[RingMember],
        groups: CheckGroups,
        sample_count: int,
        slice_sizes: Sequence[int],
    ) -> None:
        """slice_sizes are as in WorkSplit.restore_shares."""
        thread_counts = np.array([member.thread_count * member.computes for member in members])
        self._checker_thread_counts = thread_counts * [member.checks_only for member in members]
        self._split = WorkSplit(thread_counts - self._checker_thread_counts, sample_count)
        self._split.restore_shares(np.array(slice_sizes, np.int64))
        self._group_ranks = [groups.list_ranks(group) for group in range(groups.group_count)]

    def list_assignments(self) -> Int64Array:
        """Return a row for decode_assignment for each rank."""
        return self.add_checks(self._split.list_slices())

    def add_checks(self, slices: Int64Array) -> Int64Array:
        """Cut the slices of each group among the next group, in the ratio of its shares."""
        checks, groups = np.zeros_like(slices), self._group_ranks
        shares = self._split.get_shares(self._checker_thread_counts)
        for owners, checkers in zip(groups, groups[1:] + groups[:1], strict=True):
            positions = range(slices[owners[0], 0], slices[owners[-1], 1])
            checks[checkers] = cut_positions(positions, shares[checkers])
        return np.hstack([slices, checks])

    def review_reports(self, table: Int64Array) -> tuple[Int64Array, Int64Array]:
        """Return all SliceReports as one row, with the OR of the flags, and new assignments."""
        sample_counts, _, busy_times_us, flags = table.T
        self._split.record_times(sample_counts, busy_times_us)
        combined = table.sum(axis=0)  # the digests wrap modulo 2**64
        combined[-1] = np.bitwise_or.reduce(flags)
        return combined[None], self.list_assignments()
