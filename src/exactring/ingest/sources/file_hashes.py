"""The size and SHA-256 of source files."""

import hashlib
import os
import threading
from collections.abc import Sequence
from typing import Self

import numpy as np

from exactring.datasets.stored_lineage import SourceRecord
from exactring.errors import InputError
from exactring.ingest.sources.listing import Source
from exactring.ingest.sources.snapshots.reader import read_deleted_rows
from exactring.system.background import ThreadExecutor

_READ_BYTES = 8 << 20


class SourceHasher:
    """Hashes the files of sources on thread_count background threads."""

    def __init__(self, sources: Sequence[Source], thread_count: int = 2) -> None:
        self._is_closed = threading.Event()
        self._executor = ThreadExecutor(thread_count, "lineage")
        self._records = [self._executor.submit(self._describe_source, item) for item in sources]

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._is_closed.set()
        self._executor.shutdown(cancel_futures=True)

    def list_records(self) -> list[SourceRecord]:
        """Wait for the hashes, and return one record for each source."""
        return [future.result() for future in self._records]

    def _describe_source(self, source: Source) -> SourceRecord:
        if source.table is not None:
            return SourceRecord(name=source.name, row_count=source.table.num_rows)
        sha256 = source.sha256 or self._hash_file(source)
        source.check_version()
        name = os.fsencode(str(source.path.absolute())).decode(errors="backslashreplace")
        return SourceRecord(
            name=name,
            byte_count=get_file_size(source),
            sha256=sha256,
            deleted_count=len(read_deleted_rows(source)),
        )

    def _hash_file(self, source: Source) -> str:
        digest = hashlib.sha256()
        buffer = np.empty(_READ_BYTES, np.uint8).data  # zeroing it would hold the GIL
        try:
            with source.open_file(buffering=0) as file:
                while not self._is_closed.is_set() and (size := file.readinto(buffer)):
                    digest.update(buffer[:size])
        except OSError as error:
            raise InputError(f"cannot read {source.name}: {error}") from error
        return digest.hexdigest()


def get_file_size(source: Source) -> int:
    """Return the size that the file had when it was listed."""
    return source.version[1] if isinstance(source.version, tuple) else source.path.stat().st_size
