"""The SHA-256 of a stream, computed beside the thread that produces it."""

import hashlib
from collections import deque
from concurrent.futures import Future

from exactring.system.background import ThreadExecutor

_BATCH_BYTES, _MAX_PENDING_BATCH_COUNT = 4 << 20, 6


class BackgroundHash:
    """Its thread never waits for a fast producer. A stream of less than one batch starts none."""

    def __init__(self) -> None:
        self._digest, self._byte_count = hashlib.sha256(), 0
        self._batch: list[bytes | memoryview] = []
        self._executor, self._pending = ThreadExecutor(1, "sha256"), deque[Future[None]]()

    def add_content(self, content: bytes | memoryview) -> None:
        """content must not change afterwards."""
        self._batch.append(content)
        self._byte_count += len(content)
        if self._byte_count >= _BATCH_BYTES:
            self._wait_for_batches(_MAX_PENDING_BATCH_COUNT - 1)
            self._pending.append(self._executor.submit(self._hash_batch, self._batch))
            self._batch, self._byte_count = [], 0

    def finish_hash(self) -> str:
        self._wait_for_batches(0)
        self._executor.shutdown()
        self._hash_batch(self._batch)
        self._batch = []
        return self._digest.hexdigest()

    def _wait_for_batches(self, max_pending_count: int) -> None:
        while len(self._pending) > max_pending_count:
            self._pending.popleft().result()

    def _hash_batch(self, batch: list[bytes | memoryview]) -> None:
        for content in batch:
            self._digest.update(content)
