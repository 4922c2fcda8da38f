"""The one place that opens a bundle, which is untrusted input (docs/reference/bundle-format.md).

SHA256SUMS is read once. Every later read is compared with it, so all results of one BundleFiles
describe the bundle hash that it reports, even if the directory is replaced meanwhile.
"""

import copy
import hashlib
import re
from collections.abc import Callable, Iterator, Sequence, Set
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO, Self, TypeVar

from exactring.datasets.regular_files import (
    MAX_DOCUMENT_BYTES,
    InvalidFileError,
    check_regular_file,
    open_regular_file,
    read_regular_file,
)
from exactring.datasets.stored_lineage import LINEAGE_NAME
from exactring.errors import InputError, MismatchError
from exactring.object_store import (
    AccessDeniedError,
    S3Path,
    is_directory,
    is_present,
    is_regular_file,
    is_symbolic_link,
)
from exactring.system.files import walk_files
from exactring.system.hashing import BackgroundHash

Result = TypeVar("Result")

CHECKSUMS_NAME = "SHA256SUMS"
SIGNER_NAME = "signer.pem"  # only in a signed bundle
SIGNATURE_SUFFIX = ".sig"
SUMMARY_NAME = "bundle.json"
JOB_NAME = "job.json"
PREPROCESSING_NAME = "preprocessing"
_LINE = re.compile(rb"^([0-9a-f]{64})  ([\w./-]+)\n", re.MULTILINE)
_FILE_NAME = re.compile(
    r"(bundle|job|lineage)\.json|(ledger|events)\.jsonl|model\.safetensors|signer\.pem"
    r"|preprocessing/((manifest|package|notation|schema|distributions)\.json|vocabulary-\d{1,9}\.txt"
    r"|(excluded|exclusions)-[0-9a-f]{64}\.bin)"
    r"|checkpoints/step-\d{9}/(all\.chunks|[0-9a-f]{64}\.manifest)"
)
_BLOCK_BYTES = 4 << 20
# check_run_settings accepts a job and a lineage of up to 1 GiB. A bundle has the job indented.
MAX_JOB_BYTES = 3 << 30
_MAX_BYTES_BY_NAME = {JOB_NAME: MAX_JOB_BYTES, LINEAGE_NAME: 1 << 30}


class HashingReader:
    """Reads the first byte_count bytes of file in order, and hashes what it returns."""

    def __init__(self, file: BinaryIO, byte_count: int) -> None:
        self._file, self._digest = file, BackgroundHash()
        self.byte_count = self._remaining_count = byte_count

    def read(self, size: int) -> bytes:
        return self._hash_content(self._file.read(min(size, self._remaining_count)) or b"")

    def read_parts(self, sizes: Sequence[int]) -> Iterator[memoryview]:
        """Like map(self.read, sizes), in few reads: each read and its hash must regain the GIL."""
        start = byte_count = 0
        for stop, size in enumerate(sizes, 1):
            byte_count += size
            if byte_count >= _BLOCK_BYTES or stop == len(sizes):
                block = memoryview(self.read(byte_count))
                for part_size in sizes[start:stop]:
                    yield block[:part_size]
                    block = block[part_size:]
                start, byte_count = stop, 0

    def readline(self, size: int) -> bytes:
        return self._hash_content(self._file.readline(min(size, self._remaining_count)))

    def finish_hash(self) -> str:
        """Read the remaining bytes, and return the SHA-256 of the whole file."""
        while self.read(_BLOCK_BYTES):
            pass
        return self._digest.finish_hash()

    def _hash_content(self, content: bytes) -> bytes:
        self._digest.add_content(content)
        self._remaining_count -= len(content)
        return content


def is_bundle(path: Path) -> bool:
    return any(is_present(path / name) for name in (SUMMARY_NAME, CHECKSUMS_NAME))


def check_outside_bundles(path: Path, description: str) -> None:
    """Raise InputError if path is a bundle or below one. description names the option."""
    for directory in (path := path.resolve(), *path.parents):
        try:
            is_found = all(
                is_regular_file(directory / name) for name in (SUMMARY_NAME, "ledger.jsonl")
            )
        except (AccessDeniedError, OSError):  # a policy's prefix ends here, or the write fails too
            return
        if is_found:
            raise InputError(
                f"{description} is inside the bundle {directory}, which must not change"
            )


class BundleFiles:
    """Raises MismatchError for a file that is not as listed, and InputError if a read fails."""

    def __init__(self, directory: Path) -> None:
        if not is_bundle(directory):
            raise InputError(f"{directory} is not a bundle written by `export`")
        self.directory = directory
        self.checksums = _read_checksums(directory / CHECKSUMS_NAME)
        self.checked_names: set[str] = set()  # the files that were read whole, and matched
        self._confirms_downloads = True
        if not isinstance(directory, S3Path):
            for name in self.checksums:
                # A missing file is an error only for the commands that need it.
                with _convert_read_errors(directory / name), suppress(FileNotFoundError):
                    check_regular_file(self._resolve_name(name))

    def compute_hash(self) -> str:
        """Return the bundle hash: the SHA-256 of CHECKSUMS_NAME."""
        return hashlib.sha256(encode_checksums(self.checksums)).hexdigest()

    def download_once(self, read_files: Callable[[Self], Result]) -> Result:
        """Call read_files with a view of this bundle that downloads each byte only once.

        Only a mismatch repeats the call, with the downloads that rule out damage in transit.
        """
        if isinstance(self.directory, S3Path) and self._confirms_downloads:
            view = copy.copy(self)
            view._confirms_downloads = False
            with suppress(MismatchError):
                return read_files(view)
        return read_files(self)

    def read_size(self, name: str) -> int:
        with _convert_read_errors(self.directory / name):
            return check_regular_file(self._resolve_name(name))

    @contextmanager
    def open_file(self, name: str, max_bytes: int | None) -> Iterator[HashingReader]:
        """The content is compared with its checksum when the block ends without an exception."""
        with _convert_read_errors(path := self.directory / name):
            file, byte_count = open_regular_file(
                self._resolve_name(name), max_bytes, self._confirms_downloads
            )
            with file:
                yield (reader := HashingReader(file, byte_count))
                actual_hash = reader.finish_hash()
        if actual_hash != self.checksums[name]:
            raise MismatchError(
                f"{path} was altered: its SHA-256 is {actual_hash}, "
                f"but {CHECKSUMS_NAME} has {self.checksums[name]}"
            )
        self.checked_names.add(name)

    def read_file(self, name: str, max_bytes: int | None = None) -> bytes:
        if max_bytes is None:
            max_bytes = _MAX_BYTES_BY_NAME.get(name, MAX_DOCUMENT_BYTES)

        def read_content(bundle: BundleFiles) -> bytes:
            with bundle.open_file(name, max_bytes) as file:
                return file.read(file.byte_count)

        return self.download_once(read_content)

    def read_optional_file(self, name: str) -> bytes:
        """Return no bytes if the file is neither listed nor present."""
        is_expected = name in self.checksums or is_present(self.directory / name)
        return self.read_file(name) if is_expected else b""

    def check_listing(self, streamed_names: Set[str] = frozenset()) -> None:
        """Raise MismatchError for any extra file, or a missing one outside streamed_names."""
        with _convert_read_errors(self.directory):
            names = list_file_names(self.directory) | streamed_names
        for name in sorted(names ^ self.checksums.keys()):
            self.read_size(name)  # its error tells an unlisted, a missing and an unreadable file
            raise InputError(f"cannot list the directory of {self.directory / name}")

    def _resolve_name(self, name: str) -> Path:
        path = self.directory
        if name not in self.checksums:
            raise MismatchError(f"{path / name} is not listed in {CHECKSUMS_NAME}")
        for part in name.split("/"):
            _refuse_link(path := path / part)
        return path


def read_unlisted_file(path: Path, max_bytes: int) -> bytes:
    """Read CHECKSUMS_NAME or a signature, which no checksum covers."""
    with _convert_read_errors(path):
        _refuse_link(path)
        return read_regular_file(path, max_bytes)


def list_file_names(directory: Path) -> set[str]:
    """Return the names that CHECKSUMS_NAME must list."""
    names = set()
    for path in directory.rglob("*") if isinstance(directory, S3Path) else walk_files(directory):
        if is_symbolic_link(path) or not (is_regular_file(path) or is_directory(path)):
            raise MismatchError(f"{path} is not a regular file or directory")
        if not is_regular_file(path):
            continue
        # Path drops the empty and "." parts of an object's key.
        if isinstance(path, S3Path) and path.object_name != S3Path(*path.parts).object_name:
            raise MismatchError(f"{path.object_name} is not listed in {CHECKSUMS_NAME}")
        names.add(path.relative_to(directory).as_posix())
    signature_names = {CHECKSUMS_NAME + SIGNATURE_SUFFIX} if SIGNER_NAME in names else set()
    return names - {CHECKSUMS_NAME} - signature_names


def encode_checksums(checksums: dict[str, str]) -> bytes:
    return "".join(f"{value}  {name}\n" for name, value in sorted(checksums.items())).encode()


def _read_checksums(path: Path) -> dict[str, str]:
    """Return the hashes by file name. Only the canonical encoding is accepted."""
    content = read_unlisted_file(path, MAX_DOCUMENT_BYTES)
    checksums = {name.decode(): value.decode() for value, name in _LINE.findall(content)}
    if encode_checksums(checksums) != content:
        raise MismatchError(f"{path} is malformed")
    for name in checksums:
        if not _FILE_NAME.fullmatch(name):
            raise MismatchError(f"{path} lists {name!r}, which is not a file name of a bundle")
    return checksums


def _refuse_link(path: Path) -> None:
    if is_symbolic_link(path):
        raise MismatchError(f"{path} is a symbolic link, not a regular file or directory")


@contextmanager
def _convert_read_errors(path: Path) -> Iterator[None]:
    """A failed read says nothing about the content, so it is not a MismatchError."""
    try:
        yield
    except (FileNotFoundError, NotADirectoryError) as error:
        raise MismatchError(f"{path} is missing") from error
    except InvalidFileError as error:
        raise MismatchError(str(error)) from error
    except OSError as error:
        raise InputError(f"cannot read {path}: {error}") from error
