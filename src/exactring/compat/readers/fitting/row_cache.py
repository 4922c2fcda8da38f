"""The files that keep the parsed chunks between the two passes."""

import shutil
import threading
from pathlib import Path

from exactring.engines.task_files import open_task_file
from exactring.ingest.scan.parsed_rows import (
    ParsedRows,
    compute_cache_budget,
    read_cached_rows,
    write_row_cache,
)
from exactring.ingest.sources.chunk import ReadCursor
from exactring.object_store import is_present


class RowCache:
    """Deletes its files and stops once they exceed the budget. Thread-safe."""

    def __init__(self, directory: Path, is_enabled: bool) -> None:
        shutil.rmtree(directory, ignore_errors=True)
        directory.mkdir()
        self._directory, self._lock = directory, threading.Lock()
        self._remaining_bytes = compute_cache_budget(directory) if is_enabled else -1
        self._cursors: dict[int, ReadCursor] = {}

    def add_rows(self, rows: ParsedRows, cursor: ReadCursor) -> None:
        if self._remaining_bytes < 0:
            return
        path = self._directory / str(rows.first_index)
        with write_row_cache(path, self._remaining_bytes) as add_rows:
            add_rows(rows)
        with self._lock:
            self._cursors[rows.first_index] = cursor
            self._remaining_bytes = (
                self._remaining_bytes - path.stat().st_size if is_present(path) else -1
            )
            while self._remaining_bytes < 0 and self._cursors:
                (self._directory / str(self._cursors.popitem()[0])).unlink(missing_ok=True)

    def list_chunks(self) -> list[tuple[int, ReadCursor]] | None:
        """Return the first index and cursor of every chunk in order, or None if one is absent."""
        return sorted(self._cursors.items()) if self._remaining_bytes >= 0 else None

    def remove_rows(self, first_index: int) -> ParsedRows:
        with open_task_file(path := self._directory / str(first_index)) as reader:
            path.unlink()
            return read_cached_rows(reader, first_index)
