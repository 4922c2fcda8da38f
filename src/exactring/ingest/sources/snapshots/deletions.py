"""The positions of a data file's deleted rows: deletion vectors and Iceberg's position deletes."""

import functools
import struct
import zlib

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from pyroaring import BitMap64

from exactring.errors import InputError
from exactring.ingest.sources.file_versions import pin_path
from exactring.ingest.sources.snapshots.values import Deletions, SnapshotFile
from exactring.job.arrays import Int64Array

_BITMAP_MAGIC = bytes.fromhex("d1d33964")  # both formats frame a bitmap alike
_FRAME_BYTES = 8  # a length before the bitmap, and a CRC-32 after it
_MAX_CACHED_FILE_COUNT = 4096


def read_deleted_rows(file: SnapshotFile) -> Int64Array:
    """Return the distinct positions in ascending order."""
    positions = BitMap64()
    for deletions in file.deletions:
        try:
            positions |= _read_bitmaps(deletions).get(file.uri, BitMap64())
        except (OSError, ValueError, LookupError, OverflowError, pa.ArrowException) as error:
            location = deletions.name or f"the log of {file.snapshot.location}"
            raise InputError(f"cannot read the deleted rows in {location}: {error}") from error
    return np.frombuffer(positions.to_array(), np.int64)


def encode_deletions(positions: BitMap64) -> Deletions:
    """Return them as an inline deletion vector, for a SnapshotFile without a uri."""
    positions.run_optimize()
    content = _BITMAP_MAGIC + positions.serialize()
    return Deletions(format="delta", inline_bitmap=content, row_count=len(positions))


@functools.lru_cache(_MAX_CACHED_FILE_COUNT)
def _read_bitmaps(deletions: Deletions) -> dict[str, BitMap64]:
    """Return them by SnapshotFile.uri. One delete file of Iceberg may serve many data files."""
    if deletions.format == "delta":
        return {"": _read_delta_vector(deletions)}
    content, bitmaps = (
        pin_path(deletions.name, deletions.version).read_bytes(),
        dict[str, BitMap64](),
    )
    if deletions.format == "parquet":
        file = pq.ParquetFile(pa.BufferReader(content), page_checksum_verification=True)
        groups = file.read(["file_path", "pos"]).group_by("file_path").aggregate([("pos", "list")])
        for uri, positions in zip(groups["file_path"], groups["pos_list"], strict=True):
            bitmaps[uri.as_py()] = BitMap64(positions.values.to_numpy().tolist())
        return bitmaps
    from pyiceberg.table.puffin import PuffinFile

    for blob in PuffinFile(content).footer.blobs:
        bitmap = bitmaps.setdefault(blob.properties["referenced-data-file"], BitMap64())
        bitmap |= _decode_bitmap(_remove_frame(content[blob.offset : blob.offset + blob.length]))
    return bitmaps


def _read_delta_vector(deletions: Deletions) -> BitMap64:
    content = deletions.inline_bitmap
    if deletions.name:
        with pin_path(deletions.name, deletions.version).open("rb", buffering=0) as file:
            file.seek(deletions.offset)
            content = _remove_frame(file.read(deletions.byte_count + _FRAME_BYTES))
    if len(bitmap := _decode_bitmap(content)) != deletions.row_count:
        raise ValueError(f"it has {len(bitmap)} rows, but the log has {deletions.row_count}")
    return bitmap


def _remove_frame(frame: bytes) -> bytes:
    content = frame[4:-4]
    if frame[:4] + frame[-4:] != struct.pack(">II", len(content), zlib.crc32(content)):
        raise ValueError("a deletion vector has a wrong length or checksum")
    return content


def _decode_bitmap(content: bytes) -> BitMap64:
    if not content.startswith(_BITMAP_MAGIC):
        raise ValueError(f"a deletion vector has the unknown magic number {content[:4].hex()}")
    return BitMap64.deserialize(content[len(_BITMAP_MAGIC) :])
