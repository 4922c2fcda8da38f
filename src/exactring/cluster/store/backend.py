"""What the election needs from a database: reads and one conditional write."""

from collections.abc import Mapping
from typing import Protocol


class StoreError(Exception):
    """The store did not answer. A write may or may not have been applied."""


class Backend(Protocol):
    """A key-value database. Calls block, and fail with StoreError."""

    def read(self, key: str) -> bytes | None: ...

    def write_if(self, key: str, expected: bytes | None, updates: Mapping[str, bytes]) -> bool:
        """Apply updates atomically and return True, if key has the expected value."""

    def close(self) -> None: ...


class PrefixedBackend:
    """The keys of backend that start with prefix."""

    def __init__(self, backend: Backend, prefix: str) -> None:
        self._backend, self._prefix = backend, prefix

    def read(self, key: str) -> bytes | None:
        return self._backend.read(self._prefix + key)

    def write_if(self, key: str, expected: bytes | None, updates: Mapping[str, bytes]) -> bool:
        prefixed = {self._prefix + name: value for name, value in updates.items()}
        return self._backend.write_if(self._prefix + key, expected, prefixed)

    def close(self) -> None:
        self._backend.close()
