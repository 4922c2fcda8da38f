"""The prefix of a shard's name, which tells which leader had it uploaded."""

import os
import secrets
from pathlib import Path

from exactring.system.locks import compute_directory_id

_PROCESS_TOKEN = secrets.token_hex(4)


class UploadOwner:
    """One term of the process that has locked run_directory."""

    def __init__(self, run_directory: Path) -> None:
        try:
            directory_id = compute_directory_id(run_directory, str(run_directory.resolve()))
        except OSError:  # a wiped directory has no predecessor
            directory_id = secrets.token_hex(8)
        self._directory_prefix = directory_id[:16]
        self._process_prefix = f"{self._directory_prefix}{_PROCESS_TOKEN}{os.getpid():08x}"
        self.prefix = self._process_prefix + secrets.token_hex(4)

    def is_from_exited_process(self, shard_name: str) -> bool:
        """Return whether an earlier holder of the lock had the shard uploaded."""
        has_directory = shard_name.startswith(self._directory_prefix)
        return has_directory and not shard_name.startswith(self._process_prefix)
