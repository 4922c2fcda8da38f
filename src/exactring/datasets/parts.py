"""Files of a large dataset that are stored in parts, because separate tasks wrote them.

PARTS_NAME lists the parts. It depends on the tasks, so the dataset hash does not cover it. It is
not trusted either: readers verify the bytes that it leads to.
"""

import bisect
import itertools
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import msgspec

from exactring.datasets.regular_files import open_regular_file, read_regular_file
from exactring.errors import InputError
from exactring.object_store import S3Path, StoreUnavailableError, is_regular_file
from exactring.object_store.client import PROBE_LIMITS
from exactring.object_store.operations import ObjectVersion, read_range, read_version
from exactring.system.decoding import DECODE_ERRORS
from exactring.system.encryption import apply_cipher

PARTS_NAME = "parts.json"
PART_NAME_PATTERN = r"part-[0-9a-f]{64}\.bin"


class Extent(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """A range of the bytes of a stored file."""

    name: Annotated[str, msgspec.Meta(pattern=rf"^{PART_NAME_PATTERN}\Z")]
    file_offset: Annotated[int, msgspec.Meta(ge=0, lt=1 << 62)]
    byte_count: Annotated[int, msgspec.Meta(gt=0)]
    cipher_key: Annotated[str, msgspec.Meta(pattern=r"^([0-9a-f]{64})?\Z")] = ""  # of that file


PartTable = dict[str, list[Extent]]  # each file is the concatenation of its extents


def read_part_table(directory: Path) -> PartTable:
    """Return an empty table for a dataset without parts."""
    path = directory / PARTS_NAME
    try:
        return msgspec.json.decode(read_regular_file(path), type=PartTable)
    except FileNotFoundError:
        return {}
    except OSError as error:
        raise InputError(f"cannot read dataset file: {error}") from error
    except DECODE_ERRORS as error:
        raise InputError(f"dataset file {path} was altered: {error}") from error


def encode_part_table(table: PartTable) -> bytes:
    """An extent without cipher_key has three elements."""
    rows = {
        name: [msgspec.structs.astuple(e)[: 4 if e.cipher_key else 3] for e in extents]
        for name, extents in table.items()
    }
    return msgspec.json.encode(rows) + b"\n"


def list_part_names(directory: Path) -> set[str]:
    return {extent.name for extents in read_part_table(directory).values() for extent in extents}


class DatasetFile:
    """The byte_count bytes of the dataset's file path, stored as extents, or else as itself.

    If the dataset is still staged, part_directory has the parts that its tasks have uploaded.
    """

    def __init__(
        self,
        path: Path,
        byte_count: int,
        extents: list[Extent] | None = None,
        part_directory: Path | None = None,
    ) -> None:
        self._directory, self._part_directory = path.parent, part_directory
        self.extents = extents or [Extent(path.name, 0, byte_count)]
        *self.offsets, total = itertools.accumulate((e.byte_count for e in self.extents), initial=0)
        if total != byte_count:
            raise InputError(
                f"dataset file {path.with_name(PARTS_NAME)} was altered: it lists {total} bytes "
                f"of {path.name}, expected {byte_count}"
            )
        self.file_sizes = {e.name: e.file_offset + e.byte_count for e in self.extents}

    def get_path(self, offset: int) -> Path:
        """Return the stored file that has the byte at offset."""
        return self._directory / self.extents[bisect.bisect(self.offsets, offset) - 1].name

    def read_range(self, offset: int, byte_count: int) -> bytes:
        """Return unverified bytes. Raises InputError for a file that is absent or too short."""
        contents, stop = [], offset + byte_count
        while offset < stop:
            index = bisect.bisect(self.offsets, offset) - 1
            extent, skipped_bytes = self.extents[index], offset - self.offsets[index]
            size = min(stop - offset, extent.byte_count - skipped_bytes)
            assert size > 0, f"{offset=} is past the end of the file"
            path, file_offset = self._directory / extent.name, extent.file_offset + skipped_bytes
            if self._part_directory and not is_regular_file(path):
                path = self._part_directory / extent.name
            try:
                content = self._read_file_range(path, file_offset, size)
            except OSError as error:
                raise InputError(f"cannot read dataset file {path}: {error}") from error
            if extent.cipher_key:
                content = apply_cipher(bytes.fromhex(extent.cipher_key), content, b"", file_offset)
            contents.append(content)
            offset += size
        return b"".join(contents)

    def _read_file_range(self, path: Path, offset: int, byte_count: int) -> bytes:
        expected_size = self.file_sizes[path.name]
        if isinstance(path, S3Path):
            try:  # any version will do, since the caller verifies the bytes
                return read_range(ObjectVersion(path.object_name, "", 0, 0), offset, byte_count)
            except StoreUnavailableError:  # also raised for a range past the object's end
                with suppress(StoreUnavailableError):
                    if version := read_version(path.object_name, PROBE_LIMITS):
                        check_file_size(path, version.st_size, expected_size)
                raise
        file, size = open_regular_file(path)
        with file:
            file.seek(offset)
            if len(content := file.read(byte_count)) < byte_count:
                check_file_size(path, min(size, offset + len(content)), expected_size)
            return content


def locate_file(path: Path, byte_count: int, part_directory: Path | None = None) -> DatasetFile:
    """Return the records or keys that a dataset's manifest names as path."""
    try:
        extents = None if is_regular_file(path) else read_part_table(path.parent).get(path.name)
    except OSError as error:
        raise InputError(f"cannot read dataset file: {error}") from error
    return DatasetFile(path, byte_count, extents, part_directory)


def check_file_size(path: Path, byte_count: int, expected_byte_count: int) -> None:
    if byte_count != expected_byte_count:
        raise InputError(
            f"dataset {path.parent} was altered or is incomplete: {path.name} has {byte_count} "
            f"bytes, expected {expected_byte_count}"
        )
