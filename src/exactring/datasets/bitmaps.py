"""The files of exclusions that are too scattered for ranges: one bit for each record."""

import hashlib
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np

from exactring.datasets.manifest import read_verified_file
from exactring.datasets.record_set_files import get_bitmap_name as get_bitmap_name
from exactring.errors import InputError
from exactring.job.arrays import Bytes
from exactring.job.spec import Job, JobPaths
from exactring.object_store import S3Path
from exactring.object_store.operations import ObjectVersion

Bitmaps = Mapping[str, Bytes]  # by SHA-256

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


def get_downloaded_bitmap(bitmap_hash: str) -> bytes | None:
    """Return the content that open_bitmap has verified, if this process still has it."""
    return download[1] if (download := _downloads.get(bitmap_hash)) else None


def _download_bitmap(path: S3Path, version: Any, bitmap_hash: str) -> bytes:
    if not (download := _downloads.get(bitmap_hash)) or download[0] != version:
        download = version, read_verified_file(path, bitmap_hash, version.st_size)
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
