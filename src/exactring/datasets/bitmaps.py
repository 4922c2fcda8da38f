"""The files of exclusions that are too scattered for ranges: one bit for each record."""

import hashlib
import zlib
from collections.abc import Iterator, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np

from exactring.datasets.manifest import read_verified_file
from exactring.datasets.record_set_files import get_bitmap_name as get_bitmap_name
from exactring.datasets.regular_files import read_regular_file
from exactring.errors import InputError
from exactring.job.arrays import Bytes
from exactring.job.spec import Job, JobPaths
from exactring.object_store import S3Path
from exactring.object_store.operations import ObjectVersion

Bitmaps = Mapping[str, Bytes]  # by SHA-256

MIN_COMPRESSED_BYTES = 16 << 20  # from this size on, a dataset in a store also has a small copy
_BLOCK_BYTES = 4 << 20

# By SHA-256, the latest bitmap from an object store. A command opens it several times.
_downloads: dict[str, tuple[ObjectVersion, bytes]] = {}


def open_bitmap(path: Path, bitmap_hash: str, record_count: int) -> Bytes:
    """Verify the file. A local one is mapped, so the workers of a machine share its memory."""
    try:
        if (byte_count := (version := path.stat()).st_size) != -(-record_count // 8):
            raise InputError(f"{path} was altered: {byte_count} bytes do not fit {record_count=}")
        if isinstance(path, S3Path):
            return np.frombuffer(_download_bitmap(path, version, bitmap_hash), np.uint8)
        bitmap = np.asarray(np.memmap(path, np.uint8, "r"))
    except OSError as error:
        raise InputError(f"cannot read the excluded records: {error}") from error
    if (actual_hash := hashlib.sha256(bitmap.data).hexdigest()) != bitmap_hash:
        raise InputError(f"{path} was altered: its hash is {actual_hash}")
    return bitmap


def get_compressed_path(path: Path) -> Path:
    return path.with_name(f"{path.stem}.zlib")


def compress_bitmap(bitmap: Bytes) -> bytes:
    compressor = zlib.compressobj(strategy=zlib.Z_RLE)
    return compressor.compress(bitmap.data) + compressor.flush()


def read_compressed_bitmap(path: Path, byte_count: int) -> Iterator[bytes]:
    """Yield up to byte_count bytes from the compressed copy, which may be absent or damaged."""
    if isinstance(path, S3Path) and byte_count >= MIN_COMPRESSED_BYTES:
        with suppress(OSError, InputError, zlib.error):
            content = read_regular_file(get_compressed_path(path), byte_count, False)
            decompressor = zlib.decompressobj()
            for start in range(0, byte_count, _BLOCK_BYTES):
                yield decompressor.decompress(content, min(_BLOCK_BYTES, byte_count - start))
                content = decompressor.unconsumed_tail


def get_downloaded_bitmap(bitmap_hash: str) -> bytes | None:
    """Return the content that open_bitmap has verified, if this process still has it."""
    return download[1] if (download := _downloads.get(bitmap_hash)) else None


def _download_bitmap(path: S3Path, version: Any, bitmap_hash: str) -> bytes:
    if not (download := _downloads.get(bitmap_hash)) or download[0] != version:
        content = b"".join(read_compressed_bitmap(path, version.st_size))
        if hashlib.sha256(content).hexdigest() != bitmap_hash:
            content = read_verified_file(path, bitmap_hash, version.st_size)
        download = version, content
        _downloads.clear()
        _downloads[bitmap_hash] = download
    return download[1]


def open_bitmaps(job: Job, paths: JobPaths) -> Bitmaps:
    """Return those of job: from its job file, else from its bundle, else from its dataset."""
    bitmaps = {}
    for bitmap_hash in job.list_bitmap_hashes():
        if bitmap_hash in paths.bitmaps:
            bitmaps[bitmap_hash] = np.frombuffer(paths.bitmaps[bitmap_hash], np.uint8)
        else:
            directory = paths.bitmap_directory or paths.dataset
            assert directory is not None
            path = directory / get_bitmap_name(bitmap_hash)
            bitmaps[bitmap_hash] = open_bitmap(path, bitmap_hash, job.data.record_count)
    return bitmaps
