"""The positions that each worker computes and recomputes. Rank 0 revises them in every step."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from exactring.job.arrays import Int64Array
from exactring.step.collective.plan import RingMember
from exactring.step.recomputation import CheckGroups
from exactring.step.work_split import WorkSplit, cut_positions

# Pages are fetched up to this many steps after the step being read (worker/pages/page_windows.py).
MOVE_DELAY_STEP_COUNT = 7
# By the steps since the last move: the least share by which the next one shrinks some slice.
# A small gain waits longer, so that no move follows the noise of a few steps.
_MIN_MOVE_GAINS = {3: 0.2, 6: 0.1}


class Assignment(NamedTuple):
    positions: range
    checked_positions: range  # in a recomputed step


def decode_assignment(row: Int64Array) -> Assignment:
    start, stop, checked_start, checked_stop = row.tolist()
    return Assignment(range(start, stop), range(checked_start, checked_stop))


class SliceAssigner:
    """A worker *reports* its slice, unless it is the second or third of a pair."""

    def __init__(
        self,
        members: Sequence[RingMember],
        groups: CheckGroups,
        sample_count: int,
        slice_sizes: Sequence[int],
        delays_moves: bool = False,
    ) -> None:
        """slice_sizes are as in WorkSplit.restore_shares; if they cover the batch, they are kept.

        With delays_moves, slices move only for _MIN_MOVE_GAINS, and after an announcement, so that
        no prefetched page is lost (journal/slow-machines.md).
        """
        self._is_paired, self._reporters = groups.is_paired, np.arange(len(members))
        self._group_ranks = [groups.list_ranks(group) for group in range(groups.group_count)]
        thread_counts = np.array([member.thread_count * member.computes for member in members])
        checks_only = [member.checks_only and not groups.is_paired for member in members]
        self._checker_thread_counts = thread_counts * checks_only
        sizes = np.array(slice_sizes, np.int64)
        for ranks in self._group_ranks if groups.is_paired else ():
            self._reporters[ranks], thread_counts[ranks] = ranks[0], thread_counts[ranks].min()
            # A change of members forms other pairs, each with the speed of its slowest worker.
            sizes[ranks] = min(filter(None, sizes[ranks]), default=0)
        self._is_reporter = self._reporters == np.arange(len(members))
        thread_counts = thread_counts * self._is_reporter - self._checker_thread_counts
        self._split = WorkSplit(thread_counts, sample_count)
        self._split.restore_shares(sizes, delays_moves)
        sizes *= thread_counts > 0
        is_complete = sizes.sum() == sample_count and sizes[thread_counts > 0].all()
        self._slices = (
            cut_positions(range(sample_count), sizes) if is_complete else self._split.list_slices()
        )
        self._assignments = self.add_checks(self._slices)
        self._delays_moves = delays_moves
        self._held_step_count = 0  # negative while a move is announced

    def list_assignments(self) -> Int64Array:
        """Return a row for decode_assignment for each rank."""
        return self._assignments

    def add_checks(self, slices: Int64Array) -> Int64Array:
        """Give a group's slices to all its workers, or cut them among the next group by share."""
        table, groups = np.hstack([slices, np.zeros_like(slices)]), self._group_ranks
        shares = self._split.get_shares(self._checker_thread_counts)
        for owners, checkers in zip(groups, groups[1:] + groups[:1], strict=True):
            start, stop = slices[owners[0], 0], slices[owners[-1], 1]
            if self._is_paired:
                table[owners, :2] = start, stop
            else:
                table[checkers, 2:] = cut_positions(range(start, stop), shares[checkers])
        return table

    def review_reports(self, table: Int64Array) -> tuple[Int64Array, Int64Array]:
        """Return all SliceReports as one row, with the OR of the flags, and new assignments.

        Each assignment is followed by the number of further steps after which it applies.
        """
        sample_counts, _, busy_times_us, flags = table.T
        longest_times_us = np.zeros_like(busy_times_us)
        np.maximum.at(longest_times_us, self._reporters, busy_times_us)
        self._split.record_times(sample_counts, longest_times_us)
        combined = table[self._is_reporter].sum(axis=0)  # the digests wrap modulo 2**64
        combined[-1] = np.bitwise_or.reduce(flags)
        self._held_step_count += 1
        slices = self._split.list_slices()
        if not self._delays_moves or self._is_move_due(slices):
            self._slices, self._assignments = slices, self.add_checks(slices)
            self._held_step_count = -MOVE_DELAY_STEP_COUNT * self._delays_moves
        delays = np.full(len(table), max(0, -self._held_step_count))
        return combined[None], np.column_stack([self._assignments, delays])

    def _is_move_due(self, slices: Int64Array) -> bool:
        sizes, held_sizes = np.diff(slices), np.diff(self._slices)
        return any(
            self._held_step_count >= step_count and (sizes < (1 - gain) * held_sizes).any()
            for step_count, gain in _MIN_MOVE_GAINS.items()
        )
