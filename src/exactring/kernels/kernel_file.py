"""One compiled kernel on disk, in place of Numba's cache, which is keyed by path and mtime.

The file is the SHA-256 of the payload, then the payload. It is not synced: after a power loss the
checksum fails, and the kernel is compiled again. The payload is machine code, so the cache
directory must be as trusted as the installation.
"""

import hashlib
import os
import pickle
from contextlib import suppress
from pathlib import Path
from typing import Any

from numba.core import compiler, serialize

_CHECKSUM_SIZE = hashlib.sha256().digest_size


class KernelFile:
    """What a Numba dispatcher calls on its cache, for one signature of one kernel."""

    def __init__(self, path: Path) -> None:
        self.cache_path = path

    def load_overload(self, _signature: object, target_context: Any) -> Any:
        """Return the stored compile result, or None if it is absent or damaged."""
        target_context.refresh()
        try:
            content = self.cache_path.read_bytes()
        except OSError:
            return None
        checksum, payload = content[:_CHECKSUM_SIZE], content[_CHECKSUM_SIZE:]
        if hashlib.sha256(payload).digest() != checksum:
            return None
        return compiler.CompileResult._rebuild(target_context, *pickle.loads(payload))

    def save_overload(self, _signature: object, result: Any) -> None:
        assert not result.library.has_dynamic_globals, f"{self.cache_path} embeds an address"
        payload = serialize.dumps(result._reduce())
        temporary_path = self.cache_path.with_suffix(f".{os.getpid()}.tmp")
        try:
            temporary_path.write_bytes(hashlib.sha256(payload).digest() + payload)
            temporary_path.replace(self.cache_path)
        except OSError:  # the cache is full or read-only
            with suppress(OSError):
                temporary_path.unlink()
