"""Limits the copying of shards that no step needs, so that it does not slow the steps."""

import threading
import time
from collections.abc import Callable

import numpy as np

from exactring.cluster.worker.cancellation import Cancellation
from exactring.datasets.shard_cache import ShardCache
from exactring.job.arrays import Bytes

BYTES_PER_TURN = 1 << 20
_MIN_TURN_S, _MAX_IDLE_WAIT_S = 0.2, 0.5


class TransferPacer:
    """A turn begins when a step leaves the network idle. One pacer serves all generations."""

    def __init__(self) -> None:
        self._is_network_idle, self._lock = threading.Event(), threading.Lock()
        self._budget_bytes = BYTES_PER_TURN
        self.urgent_shards: frozenset[int] = frozenset()  # of a cold start; they are not paced

    def notify_idle_network(self) -> None:
        self._is_network_idle.set()

    def download_shard(
        self,
        cache: ShardCache,
        shard: int,
        read_pages: Callable[[range], Bytes],
        cancellation: Cancellation,
    ) -> None:
        """Finish shard once it has begun: a generation may be shorter than one download.

        It collects the pages first, since a step may need the lock of the cache meanwhile.
        """
        with self._lock:
            if cancellation.is_cancelled or shard in cache.list_cached_shards():
                return
            pages, parts = cache.get_shard_pages(shard), []
            page_bytes = cache.reader.layout.stored_page_bytes
            size = max(1, BYTES_PER_TURN // page_bytes)
            for start in range(0, len(pages), size):
                self._spend_budget(len(part := pages[start : start + size]) * page_bytes)
                parts.append(read_pages(part))
            content, first = np.concatenate(parts), pages.start
            cache.download_shard(shard, lambda x: content[x.start - first : x.stop - first])

    def _spend_budget(self, byte_count: int) -> None:
        if self._budget_bytes < byte_count:
            time.sleep(_MIN_TURN_S)
            self._is_network_idle.clear()
            self._is_network_idle.wait(_MAX_IDLE_WAIT_S)
            self._budget_bytes = BYTES_PER_TURN
        self._budget_bytes -= byte_count
