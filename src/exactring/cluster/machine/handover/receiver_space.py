"""The free space that a receiver keeps for the current job, whatever its senders have planned."""

import errno
import shutil
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from exactring.cluster.control.copies.spare_saves import RESERVED_SAVE_COUNT
from exactring.storage.directories.history_reader import HistoryReader
from exactring.storage.directories.machine_record import read_run_entry

RECORD_BYTES = 1 << 20  # for the commit records


class ReceiverSpace:
    """Thread-safe. A save_byte_count is the leader's size of this machine's share, or None."""

    def __init__(self, directory: Path) -> None:
        self._directory, self._lock = directory, threading.Lock()
        self._claimed_byte_count = 0  # of the writes in progress

    def count_available_bytes(self, save_byte_count: int | None) -> tuple[int, int]:
        """Return the room for a recent save of the current run, and that for permanent copies.

        As in a repair, the first leaves room for one save, and the second for all rolling saves.
        """
        sizes = self._list_save_sizes()
        if save_byte_count is None:
            summary = read_run_entry(self._directory).summary
            is_finished = summary is not None and bool(summary.finished_job_hashes)
            save_byte_count = 0 if is_finished else max(sizes, default=0)
        byte_count = shutil.disk_usage(self._directory).free - self._claimed_byte_count
        byte_count -= RECORD_BYTES + save_byte_count
        rolling_byte_count = max(0, (RESERVED_SAVE_COUNT - 1) * save_byte_count - sum(sizes))
        return max(0, byte_count), max(0, byte_count - rolling_byte_count)

    @contextmanager
    def claim_bytes(
        self, byte_count: int, save_byte_count: int | None, is_permanent: bool
    ) -> Iterator[None]:
        """Count byte_count as used during the block. Raises OSError if it is not available."""
        with self._lock:
            if byte_count > self.count_available_bytes(save_byte_count)[is_permanent]:
                raise OSError(errno.ENOSPC, f"{byte_count=} would leave no room for the saves")
            self._claimed_byte_count += byte_count
        try:
            yield
        finally:
            with self._lock:
                self._claimed_byte_count -= byte_count

    def _list_save_sizes(self) -> list[int]:
        store = HistoryReader(self._directory)
        record = store.read_stored_record()
        archives = set(record.archives).difference(record.recent_saves) if record else ()
        return list(store.checkpoints.count_step_bytes({item.step for item in archives}).values())
