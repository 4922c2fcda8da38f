"""Objects in S3 as paths, so that readers treat s3://BUCKET/PATH like a local path.

The standard AWS_* variables configure the client. PyArrow is imported at the first request.
"""

import errno
import fnmatch
import functools
import io
import os
import time
from collections.abc import Callable, Generator, Iterator
from contextlib import contextmanager
from pathlib import Path, PosixPath
from typing import Any, NamedTuple, Self

from exactring.errors import ExactringError, InputError

_SCHEME = "s3:"
_READ_BUFFER_BYTES = 1 << 20
_MAX_ATTEMPT_COUNT = 6  # with the client's backoff, a request outlasts seconds of throttling
_FIRST_BACKOFF_S = 0.2
_TIMEOUT_S = 10.0


class StoreUnavailableError(ExactringError):
    """A request failed although the object may exist. It says nothing about the data.

    It is no OSError, because readers take those to mean that a file is missing or damaged.
    """


class _ObjectStatus(NamedTuple):
    st_size: int
    st_mtime_ns: int
    st_ctime_ns: int


def parse_path(name: str | os.PathLike[str]) -> Path:
    """Return an S3Path for s3://BUCKET/PATH, also after Path() has merged its two slashes."""
    if isinstance(name, S3Path):
        return name
    path = Path(name)
    if path.parts[:1] != (_SCHEME,):
        return path
    if len(path.parts) == 1:
        raise InputError(f"{name} names no bucket; write s3://BUCKET/PATH")
    return S3Path(path)


def join_path(directory: Path, name: str) -> Path:
    """Return the path that name stands for in a file of directory."""
    path = parse_path(name)
    return path if path.is_absolute() else directory / path


class S3Path(PosixPath):
    """The reading methods of Path, and uploads. A directory is a prefix of at least one key."""

    def __str__(self) -> str:
        return f"{_SCHEME}//{self._key}" if self.parts[:1] == (_SCHEME,) else self.as_relative()

    def __fspath__(self) -> str:
        # Every operation that is not overridden ends here, and not at a local directory "s3:".
        raise InputError(f"{self} is in an object store, but a local path is needed here")

    def as_relative(self) -> str:
        return "/".join(self.parts) or "."

    @property
    def _key(self) -> str:
        return "/".join(self.parts[1:])

    def is_absolute(self) -> bool:
        return True

    def absolute(self) -> Self:
        return self

    def resolve(self, strict: bool = False) -> Self:
        return type(self)(os.path.normpath(self.as_relative()))

    def exists(self, **_: Any) -> bool:
        return bool(self._read_info().type.name != "NotFound")

    def is_file(self, **_: Any) -> bool:
        return bool(self._read_info().is_file)

    def is_dir(self, **_: Any) -> bool:
        return bool(self._read_info().type.name == "Directory")

    def is_symlink(self) -> bool:
        return False

    def stat(self, **_: Any) -> Any:
        info = self._read_info()
        if not info.is_file:
            raise self._build_missing_error()
        return _ObjectStatus(info.size, info.mtime_ns, info.mtime_ns)

    def iterdir(self) -> Generator[Self, None, None]:
        return self.glob("*")

    def glob(self, pattern: Any, **_: Any) -> Generator[Self, None, None]:
        """Yield the children whose name matches pattern."""
        return self._list_objects(pattern, is_recursive=False)

    def rglob(self, pattern: Any, **_: Any) -> Generator[Self, None, None]:
        return self._list_objects(pattern, is_recursive=True)

    def open(self, mode: str = "r", buffering: int = -1, *arguments: Any, **options: Any) -> Any:
        """Open the object for reading. With buffering=0, each read is one ranged request."""
        if mode not in ("r", "rb"):
            raise InputError(f"{self} is in an object store, and cannot be opened in mode {mode}")
        with self._report_errors():
            raw = _ObjectReader(self, _connect(os.getpid()).open_input_file(self._key))
        if buffering == 0:
            return raw
        file = io.BufferedReader(raw, _READ_BUFFER_BYTES)
        return file if mode == "rb" else io.TextIOWrapper(file, *arguments, **options)

    def read_bytes(self) -> bytes:
        with self.open("rb", buffering=0) as file:
            return bytes(file.read())

    def upload_file(self, source: Path) -> None:
        """Replace the object by the local file source. It appears complete or not at all."""
        from pyarrow import fs

        with self._report_errors():
            fs.copy_files(
                str(source.absolute()),
                self._key,
                source_filesystem=fs.LocalFileSystem(),
                destination_filesystem=_connect(os.getpid()),
            )

    def upload_directory(self, source: Path, last_name: str) -> None:
        """Upload the files below source. The file last_name, which marks it complete, goes last."""
        paths = sorted(path for path in source.rglob("*") if path.is_file())
        for path in sorted(paths, key=lambda path: path == source / last_name):
            (self / path.relative_to(source)).upload_file(path)

    def _read_info(self) -> Any:
        with self._report_errors():
            return _connect(os.getpid()).get_file_info(self._key)

    def _list_objects(self, pattern: str, is_recursive: bool) -> Generator[Self, None, None]:
        from pyarrow import fs

        selector = fs.FileSelector(self._key, allow_not_found=True, recursive=is_recursive)
        with self._report_errors():
            infos = _connect(os.getpid()).get_file_info(selector)
        for info in infos:
            if fnmatch.fnmatchcase(info.base_name, pattern):
                yield type(self)(_SCHEME, info.path)

    def _build_missing_error(self) -> FileNotFoundError:
        return FileNotFoundError(errno.ENOENT, "No such object", str(self))

    @contextmanager
    def _report_errors(self) -> Iterator[None]:
        try:
            yield
        except FileNotFoundError as error:
            raise self._build_missing_error() from error
        except OSError as error:
            raise StoreUnavailableError(f"a request for {self} failed: {error}") from error
        except ValueError as error:  # PyArrow refuses the key
            raise InputError(f"{self} is not a valid object name: {error}") from error


class _ObjectReader(io.RawIOBase):
    """A PyArrow file whose failures are StoreUnavailableError."""

    def __init__(self, path: S3Path, file: Any) -> None:
        self._path, self._file = path, file

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET, /) -> int:
        start = (0, self._file.tell(), self._file.size())[whence]
        if start + offset < 0:
            raise OSError(errno.EINVAL, f"offset {start + offset} is negative", str(self._path))
        return int(self._file.seek(min(start + offset, self._file.size())))

    def readinto(self, buffer: Any, /) -> int:
        return int(self._retry_read(lambda: self._file.readinto(buffer)))

    def readall(self) -> bytes:
        return bytes(self._retry_read(self._file.read))

    def _retry_read(self, read: Callable[[], Any]) -> Any:
        """The client does not retry an error whose XML body is longer than the requested range."""
        with self._path._report_errors():
            for attempt in range(_MAX_ATTEMPT_COUNT - 1):
                try:
                    return read()
                except OSError as error:
                    if "Failed to flush response stream" not in str(error):
                        raise
                time.sleep(_FIRST_BACKOFF_S * 2**attempt)
            return read()

    def close(self) -> None:
        self._file.close()
        super().close()


@functools.cache
def _connect(_process_id: int) -> Any:
    """Return this process's client. A forked child must not share its parent's connections."""
    from pyarrow import fs

    return fs.S3FileSystem(
        endpoint_override=os.environ.get("AWS_ENDPOINT_URL_S3") or os.getenv("AWS_ENDPOINT_URL"),
        connect_timeout=_TIMEOUT_S,
        request_timeout=_TIMEOUT_S,
        retry_strategy=fs.AwsStandardS3RetryStrategy(_MAX_ATTEMPT_COUNT),
    )
