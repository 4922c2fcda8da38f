"""In every step, the holders of each chunk compare the checksums of their updated states.

A save compares their hashes too, but a failure before it could leave only the wrong copy.
"""

from collections import defaultdict
from collections.abc import Callable

import numpy as np

from exactring.errors import CorruptionError
from exactring.job.arrays import Int64Array
from exactring.numerics.majority import find_outvoted_ranks
from exactring.step.context import RingContext
from exactring.transport.errors import ChecksumError

_MAX_GATHERED_COUNT_PER_CHUNK = 32  # keeps the table of all checksums within a summary's limit


class HolderChecks:
    def __init__(self, context: RingContext) -> None:
        self._context, holders = context, context.plan.holders
        is_owner, is_holder = holders[:, 0] == context.rank, (holders == context.rank).any(axis=1)
        self._coefficients = np.where(is_owner, 1 - (holders >= 0).sum(axis=1), is_holder)

    def compute_checksum(self) -> int:
        """Return this worker's term, after its update. Those of equal holders add up to 0."""
        return int(self._context.held_state.get_newest_checksums() @ self._coefficients)

    def find_cause(
        self, step: int, gather_values: Callable[[int, Int64Array], Int64Array]
    ) -> ChecksumError:
        """With all other workers, name the ranks whose memory has changed or that are outvoted."""
        context, holders = self._context, self._context.plan.holders
        width = np.bincount(holders[holders >= 0]).max()
        if width * len(context.plan.members) > _MAX_GATHERED_COUNT_PER_CHUNK * len(holders):
            width = 0
        values, chunks = np.zeros(1 + width, np.int64), self._list_chunks(context.rank)[:width]
        values[1 : 1 + len(chunks)] = context.held_state.get_newest_checksums()[chunks]
        try:
            context.held_state.verify_checksums(context.pool)
        except CorruptionError:
            values[0] = 1
        table = gather_values(step, values)
        suspects = np.flatnonzero(table[:, 0]).tolist() or self._list_outvoted_ranks(table[:, 1:])
        return ChecksumError(
            f"in step {step}, the holders of a chunk have different states; "
            f"the suspects are ranks {suspects}",
            suspects,
        )

    def _list_chunks(self, rank: int) -> Int64Array:
        return np.flatnonzero((self._context.plan.holders == rank).any(axis=1))

    def _list_outvoted_ranks(self, table: Int64Array) -> list[int]:
        """table has a row for each rank, with the checksums of its chunks in ascending order."""
        checksums: dict[int, dict[int, int]] = defaultdict(dict)  # by chunk, and there by rank
        for rank, row in enumerate(table.tolist()):
            for chunk, checksum in zip(self._list_chunks(rank).tolist(), row, strict=False):
                checksums[chunk][rank] = checksum
        return sorted(find_outvoted_ranks(checksums.values()))
