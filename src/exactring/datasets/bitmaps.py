"""The files of exclusions that are too scattered for ranges: one bit for each record."""

import hashlib
from collections.abc import Mapping
from pathlib import Path

import numpy as np

from exactring.datasets.record_set_files import get_bitmap_name as get_bitmap_name
from exactring.errors import InputError
from exactring.job.arrays import Bytes
from exactring.job.spec import Job, JobPaths
from exactring.object_store import S3Path

Bitmaps = Mapping[str, Bytes]  # by SHA-256


def open_bitmap(path: Path, bitmap_hash: str, record_count: int) -> Bytes:
    """Verify the file. A local one is mapped, so the workers of a machine share its memory."""
    try:
        if (byte_count := path.stat().st_size) != -(-record_count // 8):
            raise InputError(f"{path} was altered: {byte_count} bytes do not fit {record_count=}")
        if isinstance(path, S3Path):
            bitmap = np.frombuffer(path.read_bytes(), np.uint8)
        else:
            bitmap = np.asarray(np.memmap(path, np.uint8, "r"))
    except OSError as error:
        raise InputError(f"cannot read the excluded records: {error}") from error
    if (actual_hash := hashlib.sha256(bitmap.data).hexdigest()) != bitmap_hash:
        raise InputError(f"{path} was altered: its hash is {actual_hash}")
    return bitmap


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
