"""s3://BUCKET/PATH as a subclass of Path."""

import fnmatch
import io
import os
import re
import stat
from collections.abc import Generator
from contextlib import suppress
from pathlib import Path, PosixPath
from typing import Any, Self

from exactring.errors import InputError
from exactring.object_store import operations
from exactring.object_store.client import (
    MAX_ATTEMPT_COUNT,
    AccessDeniedError,
    PreconditionError,
    build_missing_error,
)
from exactring.object_store.operations import ObjectName, ObjectVersion
from exactring.object_store.reader import ObjectReader
from exactring.system.files import find_file

_SCHEME = "s3:"
_URL_SCHEME_PATTERN = re.compile(r"[A-Za-z][A-Za-z0-9+.-]*:")


def parse_path(name: str | os.PathLike[str]) -> Path:
    """Return an S3Path for s3://BUCKET/PATH, also after Path() has merged its two slashes."""
    if isinstance(name, S3Path):
        return name
    path = Path(name)
    scheme, *parts = path.parts or ("",)
    if scheme.lower() == _SCHEME:
        if not parts:
            raise InputError(f"{name} names no bucket; write s3://BUCKET/PATH")
        return S3Path(_SCHEME, *parts)
    if parts and _URL_SCHEME_PATTERN.fullmatch(scheme):
        raise InputError(
            f"{name} has the unsupported URL scheme {scheme}//; write s3://BUCKET/PATH for an "
            "object store, or an absolute path for a local directory of that name"
        )
    return path


def join_path(directory: Path, name: str) -> Path:
    """Return the path that name stands for in a file of directory."""
    path = parse_path(name)
    return path if path.is_absolute() else directory / path


def is_directory(path: Path) -> bool:
    """Like Path.is_dir, but any error other than the absence of path is raised."""
    if isinstance(path, S3Path):
        return path.is_dir()
    return (status := find_file(path)) is not None and stat.S_ISDIR(status.st_mode)


def is_regular_file(path: Path) -> bool:
    """Like Path.is_file, but any error other than the absence of path is raised."""
    if isinstance(path, S3Path):
        return path.is_file()
    return (status := find_file(path)) is not None and stat.S_ISREG(status.st_mode)


def is_present(path: Path) -> bool:
    """Like Path.exists, but any error other than the absence of path is raised."""
    return path.exists() if isinstance(path, S3Path) else find_file(path) is not None


def is_symbolic_link(path: Path) -> bool:
    """Like Path.is_symlink, but any error other than the absence of path is raised."""
    status = None if isinstance(path, S3Path) else find_file(path, follow_symlinks=False)
    return status is not None and stat.S_ISLNK(status.st_mode)


def is_special_file(path: Path) -> bool:
    """Return whether path exists, and is neither a regular file nor a directory."""
    status = None if isinstance(path, S3Path) else find_file(path)
    return status is not None and not (stat.S_ISREG(status.st_mode) or stat.S_ISDIR(status.st_mode))


class S3Path(PosixPath):
    """The reading methods of Path, uploads and deletion.

    A directory is a prefix of at least one key. An empty object with a directory's name, which
    some tools write as a marker, is not a file.

    A path from a listing or from pin_version is pinned, like os.DirEntry: its type and size need
    no request, and it reads that version of the object or raises PreconditionError.
    """

    _pinned_version: ObjectVersion | None = None
    _is_listed_directory = False

    def __str__(self) -> str:
        if self.parts[:1] != (_SCHEME,):
            return self.as_relative()
        return f"{_SCHEME}//{'/'.join(self.parts[1:])}"

    def __fspath__(self) -> str:
        # Every operation that is not overridden ends here, and not at a local directory "s3:".
        raise InputError(f"{self} is in an object store, but a local path is needed here")

    def as_relative(self) -> str:
        return "/".join(self.parts) or "."

    @property
    def object_name(self) -> ObjectName:
        if self._pinned_version:  # its key may have parts that Path drops, as in a//b
            return self._pinned_version.name
        return ObjectName(self.parts[1], "/".join(self.parts[2:]))

    @property
    def parents(self) -> tuple[Self, ...]:
        """The ancestors, of which the bucket is the last."""
        return tuple(type(self)(*self.parts[:end]) for end in range(len(self.parts) - 1, 1, -1))

    def is_absolute(self) -> bool:
        return True

    def absolute(self) -> Self:
        return self

    def resolve(self, strict: bool = False) -> Self:
        return type(self)(os.path.normpath(self.as_relative()))

    def exists(self, **_: Any) -> bool:
        return self.is_dir() or self.is_file()

    def is_file(self, **_: Any) -> bool:
        version = self._read_version()
        return version is not None and (version.st_size > 0 or not self._has_children())

    def is_dir(self, **_: Any) -> bool:
        try:
            version = self._read_version()
        except AccessDeniedError:  # a policy for team/* does not cover the key team
            return self._has_children()
        return (version is None or version.st_size == 0) and self._has_children()

    def is_nonempty_object(self) -> bool:
        """An empty one marks a directory, and a policy for team/* does not cover the key team."""
        try:
            version = self._read_version()
        except AccessDeniedError:
            return False
        return version is not None and version.st_size > 0

    def is_symlink(self) -> bool:
        return False

    def stat(self, **_: Any) -> Any:
        if (version := self._read_version()) is None:
            raise build_missing_error(str(self))
        return version

    def pin_version(self, version: ObjectVersion | None = None) -> Self:
        """Return this path, pinned to version, or else to the object's current version."""
        return self._build_pinned_path(version or self.stat())

    def iterdir(self) -> Generator[Self, None, None]:
        return self.glob("*")

    def glob(self, pattern: Any, **_: Any) -> Generator[Self, None, None]:
        """Yield the children whose name matches pattern."""
        return self._list_paths(pattern, is_recursive=False)

    def rglob(self, pattern: Any, **_: Any) -> Generator[Self, None, None]:
        return self._list_paths(pattern, is_recursive=True)

    def open(
        self,
        mode: str = "r",
        buffering: int = -1,
        *arguments: Any,
        **options: Any,
    ) -> Any:
        """Open the object for reading. With buffering=0, a read requests only its own range.

        Each range is downloaded twice and compared, so a wrong hash means a damaged object.
        """
        if mode not in ("r", "rb"):
            raise InputError(f"{self} is in an object store, and cannot be opened in mode {mode}")
        file: Any = ObjectReader(self.stat(), buffering != 0)
        return file if mode == "rb" else io.TextIOWrapper(file, *arguments, **options)

    def read_bytes(self) -> bytes:
        """A path that is not pinned gives one whole version, also while a writer replaces it."""
        for _ in range(0 if self._pinned_version else MAX_ATTEMPT_COUNT - 1):
            with suppress(PreconditionError), self.open("rb") as file:
                return bytes(file.read())
        with self.open("rb") as file:
            return bytes(file.read())

    def write_bytes(self, data: Any) -> int:
        """Replace the object by data. It appears complete or not at all."""
        operations.write_object(self.object_name, data)
        return len(data)

    def unlink(self, missing_ok: bool = True) -> None:
        operations.delete_object(self.object_name)

    def upload_file(self, source: Path) -> None:
        """Replace the object by the local file source. It appears complete or not at all."""
        operations.upload_file(self.object_name, source)

    def _get_prefix(self) -> ObjectName:
        bucket, key = self.object_name
        return ObjectName(bucket, f"{key}/" if key else "")

    def _read_version(self) -> ObjectVersion | None:
        if self._pinned_version or self._is_listed_directory or not self.object_name.key:
            return self._pinned_version
        return operations.read_version(self.object_name)

    def _has_children(self) -> bool:
        if self._pinned_version or self._is_listed_directory:
            return self._is_listed_directory
        first = operations.find_first_object(self._get_prefix())
        return first is not None or not self.object_name.key

    def _build_pinned_path(self, version: ObjectVersion) -> Self:
        path = type(self)(f"{_SCHEME}/{version.name.bucket}/{version.name.key}")
        path._pinned_version = version
        return path

    def _list_paths(self, pattern: str, is_recursive: bool) -> Generator[Self, None, None]:
        files: list[Self] = []
        directories: set[Self] = set()
        for item in operations.list_objects(self._get_prefix(), "" if is_recursive else "/"):
            name = item.name if isinstance(item, ObjectVersion) else item
            if isinstance(item, ObjectVersion) and not name.key.endswith("/"):
                files.append(self._build_pinned_path(item))
            directory = type(self)(f"{_SCHEME}/{name.bucket}/{name.key.rpartition('/')[0]}")
            while len(directory.parts) > len(self.parts) and directory not in directories:
                directory._is_listed_directory = True
                directories.add(directory)
                directory = directory.parent
        files = [path for path in files if path not in directories or path.stat().st_size > 0]
        for path in (*sorted(directories), *files):
            if fnmatch.fnmatchcase(path.name, pattern):
                yield path
