"""model.safetensors: the int32 master weights, with the same bytes for every run of a job.

The header is encoded here, because the safetensors library needs all tensors in memory and
does not specify its key order or padding.
"""

import itertools
import json
import struct
from collections.abc import Iterable, Iterator
from pathlib import Path

import numpy as np

from exactring.datasets.bundle_files import HashingReader
from exactring.errors import InputError, MismatchError
from exactring.job.arrays import Int32Array
from exactring.job.layout import MASTER_FRACTION, Layout
from exactring.object_store import S3Path

MODEL_FILE_NAME = "model.safetensors"
MODEL_FORMAT_VERSION = 1
_MASTER_TYPE = np.dtype("<i4")


def encode_model_file(
    layout: Layout, masters: Iterable[Int32Array]
) -> Iterator[bytes | memoryview]:
    yield _encode_header(layout)
    tiles = zip(layout.chunks, masters, strict=True)
    for _, band in itertools.groupby(tiles, lambda t: (t[0].tensor_index, t[0].row_start)):
        parts = [master.reshape(chunk.row_count, -1) for chunk, master in band]
        rows = parts[0] if len(parts) == 1 else np.hstack(parts)
        yield np.ascontiguousarray(rows, _MASTER_TYPE).reshape(-1).view(np.uint8).data


class ModelFile:
    """Random access to the chunks of a model file whose tensors are exactly those of layout.

    If stream is given, it is that file, and all chunks must be read once and in order.
    """

    def __init__(
        self, directory: Path, layout: Layout, stream: HashingReader | None = None
    ) -> None:
        self._path = directory / MODEL_FILE_NAME
        self._layout, header = layout, _encode_header(layout)
        self._parts = None
        if stream is not None:
            self._parts = stream.read_parts([len(header), *_list_band_sizes(layout)])
        self._offsets = [len(header) + offset for offset in _compute_offsets(layout)]
        try:
            if stream is None and isinstance(self._path, S3Path):
                self._path = self._path.pin_version()
            byte_count = stream.byte_count if stream else self._path.stat().st_size
            actual = self._read_bytes(0, len(header)), byte_count
        except OSError as error:
            raise InputError(f"cannot read the model file: {error}") from error
        if actual != (header, self._offsets[-1]):
            raise InputError(f"{self._path} does not have the tensor shapes of the job")

    def read_chunks(self, chunk_indices: Iterable[int]) -> Iterator[Int32Array]:
        """Yield each chunk's master weights, flat and row-major. The caller checks their hash.

        Consecutive chunks of one band share a read. A stream's embedding chunks are read-only.
        Thread-safe.
        """
        for band in group_by_band(self._layout, chunk_indices):
            first = self._layout.chunks[band[0]]
            rows = self.read_rows(first.tensor_index, first.row_start, first.row_count)
            for index in band:
                is_view = self._parts is not None and index >= self._layout.dense_chunk_count
                master = rows[:, self._layout.chunks[index].slices[1]]
                yield np.array(master, np.int32, copy=None if is_view else True).reshape(-1)

    def read_rows(self, tensor_index: int, row_start: int, row_count: int) -> Int32Array:
        """Return whole rows of one tensor, read-only."""
        width = self._layout.tensors[tensor_index].column_count
        row_bytes = width * _MASTER_TYPE.itemsize
        offset = self._offsets[tensor_index] + row_start * row_bytes
        content = self._read_bytes(offset, row_count * row_bytes)
        if len(content) != row_count * row_bytes:
            raise MismatchError(f"{self._path} was truncated while it was being read")
        return np.frombuffer(content, _MASTER_TYPE).reshape(row_count, width)

    def _read_bytes(self, offset: int, byte_count: int) -> bytes | memoryview:
        if self._parts is not None:
            return next(self._parts)
        with self._path.open("rb", buffering=0) as file:
            file.seek(offset)
            content = file.read(byte_count)
            # A short read precedes a bad sector's EIO. Only an empty one is the end of the file.
            while len(content) < byte_count and (rest := file.read(byte_count - len(content))):
                content += rest
            return content


def group_by_band(layout: Layout, chunk_indices: Iterable[int]) -> list[list[int]]:
    """Split chunk_indices into runs of chunks that cover the same rows of one tensor."""

    def get_band(chunk_index: int) -> tuple[int, int]:
        return layout.chunks[chunk_index].tensor_index, layout.chunks[chunk_index].row_start

    return [list(band) for _, band in itertools.groupby(chunk_indices, get_band)]


def _list_band_sizes(layout: Layout) -> list[int]:
    bands = group_by_band(layout, range(layout.chunk_count))
    sizes = (layout.chunk_value_counts * _MASTER_TYPE.itemsize).tolist()
    return [sum(sizes[band[0] : band[-1] + 1]) for band in bands]


def _compute_offsets(layout: Layout) -> list[int]:
    sizes = (t.row_count * t.column_count * _MASTER_TYPE.itemsize for t in layout.tensors)
    return [0, *itertools.accumulate(sizes)]


def _encode_header(layout: Layout) -> bytes:
    header: dict[str, object] = {
        "__metadata__": {
            "format_version": str(MODEL_FORMAT_VERSION),
            "fraction_bits": str(MASTER_FRACTION),
        }
    }
    extents = itertools.pairwise(_compute_offsets(layout))
    for tensor, extent in zip(layout.tensors, extents, strict=True):
        shape = tensor.row_count, tensor.column_count
        header[tensor.name] = {"dtype": "I32", "shape": shape, "data_offsets": extent}
    text = json.dumps(header, separators=(",", ":")).encode()
    text += b" " * (-len(text) % 8)
    return struct.pack("<Q", len(text)) + text
