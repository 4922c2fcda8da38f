"""The embedded back end."""

import logging
import os
import sqlite3
from collections.abc import Iterator, Mapping
from contextlib import closing, contextmanager, suppress
from pathlib import Path

from exactring.cluster.store.backend import StoreError
from exactring.errors import ExactringError, InputError
from exactring.object_store import is_directory, is_present, is_regular_file
from exactring.system.files import create_directory, open_output

LOCK_TIMEOUT_S = 1.0
# The statements here are constant, so SQLITE_ERROR means a damaged schema or header.
_CORRUPTION_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR)
_HEADER = b"SQLite format 3\0"
_TABLE = "store_v1 (key TEXT PRIMARY KEY, value BLOB)"
_MAX_PAGE_BYTES = 1 << 16  # the first page has the schema
_MAX_REPLACEMENT_COUNT = 10  # of corrupt files, without a successful write between them
_CORRUPTION_CHECK_COUNT = 3
_logger = logging.getLogger(__name__)


class SqliteBackend:
    """Opens the file for each call, so a deleted or restored file takes effect at once."""

    def __init__(self, path: Path) -> None:
        self._path = path
        # Since the last write. The second counts the errors after which the file was intact.
        self._replacement_count = self._unexplained_count = 0

    def read(self, key: str) -> bytes | None:
        with self._connect() as connection:
            return _select_value(connection, key)

    def write_if(self, key: str, expected: bytes | None, updates: Mapping[str, bytes]) -> bool:
        with self._connect() as connection, connection:
            connection.execute("BEGIN IMMEDIATE")
            if _select_value(connection, key) != expected:
                return False
            connection.executemany("INSERT OR REPLACE INTO store_v1 VALUES (?, ?)", updates.items())
        self._replacement_count = self._unexplained_count = 0
        return True

    def close(self) -> None:
        """No connection outlives a call."""

    @contextmanager
    def _connect(self) -> Iterator[sqlite3.Connection]:
        try:
            if not is_directory(self._path.parent):
                create_directory(self._path.parent)
            # SQLite gives its journal the permissions of the database. An existing database is
            # not opened here: closing it would drop the POSIX locks of this process.
            with suppress(FileExistsError):
                open_output(self._path, "xb").close()
            connection = sqlite3.connect(self._path, timeout=LOCK_TIMEOUT_S, isolation_level=None)
            with closing(connection):
                # FULL omits the directory fsync that makes a rollback-journal commit durable.
                connection.execute("PRAGMA synchronous = EXTRA")
                connection.execute(f"CREATE TABLE IF NOT EXISTS {_TABLE}")
                yield connection
        except (OSError, UnicodeDecodeError, sqlite3.Error) as error:
            if self._is_corruption(error):
                self._record_corruption()
            raise StoreError(f"SQLite store {self._path}: {error}") from error

    def _is_corruption(self, error: Exception) -> bool:
        code = getattr(error, "sqlite_errorcode", 0)
        if code == sqlite3.SQLITE_READONLY:  # also the answer to a damaged version in the header
            return os.access(self._path, os.W_OK)
        # The module fails to decode an error message that quotes a damaged schema.
        return code & 0xFF in _CORRUPTION_CODES or isinstance(error, UnicodeDecodeError)

    def _record_corruption(self) -> None:
        """SQLite reports a read that fails with EIO as corruption, so the file is read again."""
        for _ in range(_CORRUPTION_CHECK_COUNT):
            try:
                connection = sqlite3.connect(
                    self._path, timeout=LOCK_TIMEOUT_S, isolation_level=None
                )
                with closing(connection):
                    connection.execute("BEGIN IMMEDIATE")
                    connection.execute("SELECT key, CAST(value AS BLOB) FROM store_v1").fetchall()
                    if connection.execute("PRAGMA integrity_check").fetchall() == [("ok",)]:
                        self._unexplained_count += 1
                        if self._unexplained_count < _MAX_REPLACEMENT_COUNT:
                            return
            except (UnicodeDecodeError, sqlite3.Error) as error:
                if not self._is_corruption(error):
                    return
        self._rename_corrupt_file()

    def _rename_corrupt_file(self) -> None:
        """Turn a corrupt store into a lost one, which the machines' commit records cover."""
        _logger.warning("the store %s is corrupt; starting an empty one", self._path)
        with suppress(OSError):
            self._path.replace(f"{self._path}.corrupt")
            self._replacement_count += 1
        if self._replacement_count >= _MAX_REPLACEMENT_COUNT:  # so a statement is damaged
            raise ExactringError(f"every new store {self._path} fails; restart the coordinator")


def claim_store_file(path: Path) -> None:
    """Raise InputError if path, which the user has named, is a file that never was a store.

    A marker file identifies the store from now on, however much of it is damaged.
    """
    marker = Path(f"{path}.exactring")
    with suppress(OSError):  # the back end reports it, and retries
        if is_present(path) and not is_regular_file(path):
            raise InputError(f"the store {path} is not a regular file")
        if is_present(marker):
            return
        if is_present(path):
            with path.open("rb") as file:
                page = file.read(_MAX_PAGE_BYTES)
            if page and _TABLE.encode() not in page and not _is_intact_database(path, page):
                raise InputError(
                    f"the store {path} is not an SQLite database; name another file, or delete "
                    "this one if it is a damaged store"
                )
        create_directory(path.parent)
        open_output(marker, "ab").close()


def _is_intact_database(path: Path, first_page: bytes) -> bool:
    if not first_page.startswith(_HEADER):
        return False
    try:
        with closing(sqlite3.connect(path, timeout=LOCK_TIMEOUT_S)) as connection:
            connection.execute("SELECT count(*) FROM sqlite_master")
    except (UnicodeDecodeError, sqlite3.Error) as error:
        return getattr(error, "sqlite_errorcode", 0) == sqlite3.SQLITE_BUSY
    return True


def _select_value(connection: sqlite3.Connection, key: str) -> bytes | None:
    # A column may hold any type, and damage can change it.
    query = "SELECT CAST(value AS BLOB) FROM store_v1 WHERE key = ?"
    row = connection.execute(query, (key,)).fetchone()
    return None if row is None else row[0]
