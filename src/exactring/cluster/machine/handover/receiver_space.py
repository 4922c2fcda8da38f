"""The free space that a receiver keeps for the current job, whatever its senders have planned."""

import errno
import shutil
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from exactring.cluster.control.copies.disk_space import divide_job_space
from exactring.cluster.control.copies.spare_saves import RESERVED_SAVE_COUNT
from exactring.cluster.machine.peer_registry import read_peers
from exactring.cluster.network.handover_messages import CopyKind, Reserve, StayingPeers
from exactring.cluster.protocol import SpaceReserve
from exactring.storage.directories.history_reader import HistoryReader
from exactring.storage.directories.machine_record import read_run_entry

RECORD_BYTES = 1 << 20  # for the commit records


class ReceiverSpace:
    """Thread-safe. Without a leader, it computes the reserve from its last list of peers."""

    def __init__(self, directory: Path, is_preemptible: bool) -> None:
        self._directory, self._is_preemptible = directory, is_preemptible
        self._lock = threading.Lock()
        self._claimed_byte_count = 0  # of the writes in progress

    def count_available_bytes(self, reserve: Reserve) -> tuple[int, int, int]:
        """Return the room for each CopyKind.

        As in a repair, a recent save leaves room for the next one, and an archive for all rolling
        saves. Nothing deletes an inactive run's copy, so it leaves room for the rest of the job.
        """
        sizes = self._list_save_sizes()
        if not isinstance(reserve, SpaceReserve):
            reserve = self._compute_reserve(reserve, max(sizes, default=0))
        recent = shutil.disk_usage(self._directory).free - self._claimed_byte_count
        recent -= RECORD_BYTES + reserve.save_byte_count
        archive = recent - max(0, (RESERVED_SAVE_COUNT - 1) * reserve.save_byte_count - sum(sizes))
        inactive = archive - reserve.later_byte_count
        inactive -= 0 if self._is_preemptible else reserve.stable_byte_count
        return max(0, recent), max(0, archive), max(0, inactive)

    @contextmanager
    def claim_bytes(self, byte_count: int, reserve: Reserve, kind: CopyKind) -> Iterator[None]:
        """Count byte_count as used during the block. Raises OSError if it is not available."""
        with self._lock:
            if byte_count > self.count_available_bytes(reserve)[kind]:
                raise OSError(errno.ENOSPC, f"{byte_count=} would leave no room for the saves")
            self._claimed_byte_count += byte_count
        try:
            yield
        finally:
            with self._lock:
                self._claimed_byte_count -= byte_count

    def _compute_reserve(self, staying: StayingPeers | None, save_byte_count: int) -> SpaceReserve:
        """Notices may still follow: for all preemptible machines, and half of the others."""
        summary = read_run_entry(self._directory).summary
        if summary is not None and summary.finished_job_hashes:
            return SpaceReserve()
        if (space := read_peers(self._directory).job_space) is None:
            return SpaceReserve(save_byte_count)
        half_count = -(-(space.stable_count or space.machine_count) // 2)
        later_byte_count = divide_job_space(space, half_count, 0).later_byte_count
        share = SpaceReserve()
        if staying:
            scale = max(1.0, (space.machine_count - 1) / max(1, staying.peer_count))
            stable_count = min(int(scale * staying.stable_count), max(1, space.stable_count))
            share = divide_job_space(space, int(scale * staying.machine_count), stable_count)
        return SpaceReserve(
            max(save_byte_count, share.save_byte_count),
            max(later_byte_count, share.later_byte_count),
            max(0, share.stable_byte_count - max(0, later_byte_count - share.later_byte_count)),
        )

    def _list_save_sizes(self) -> list[int]:
        store = HistoryReader(self._directory)
        record = store.read_stored_record()
        archives = set(record.archives).difference(record.recent_saves) if record else ()
        return list(store.checkpoints.count_step_bytes({item.step for item in archives}).values())
