"""The SHA-256 of a stream, computed beside the thread that produces it."""

import hashlib
from concurrent.futures import Future

from exactring.system.background import start_daemon_call

_BATCH_BYTES = 16 << 20


class BackgroundHash:
    """Holds at most two batches. A stream of less than one batch starts no thread."""

    def __init__(self) -> None:
        self._digest, self._byte_count = hashlib.sha256(), 0
        self._batch: list[bytes | memoryview] = []
        self._running: Future[None] | None = None

    def add_content(self, content: bytes | memoryview) -> None:
        """content must not change afterwards."""
        self._batch.append(content)
        self._byte_count += len(content)
        if self._byte_count >= _BATCH_BYTES:
            batch = self._take_batch()
            self._running = start_daemon_call(lambda: self._hash_batch(batch), "sha256")

    def finish_hash(self) -> str:
        self._hash_batch(self._take_batch())
        return self._digest.hexdigest()

    def _take_batch(self) -> list[bytes | memoryview]:
        if self._running is not None:
            self._running.result()
        batch, self._batch, self._byte_count = self._batch, [], 0
        return batch

    def _hash_batch(self, batch: list[bytes | memoryview]) -> None:
        for content in batch:
            self._digest.update(content)
