"""model.safetensors: the int32 master weights, with the same bytes for every run of a job.

The header is encoded here, because the safetensors library needs all tensors in memory and
does not specify its key order or padding.
"""

import itertools
import json
import struct
from collections.abc import Iterable
from pathlib import Path

import numpy as np

from exactring.errors import InputError
from exactring.files import replace_durably
from exactring.job.arrays import Int32Array
from exactring.job.layout import MASTER_FRACTION, Layout

MODEL_FILE_NAME = "model.safetensors"
MODEL_FORMAT_VERSION = 1
_MASTER_TYPE = np.dtype("<i4")


def write_model_file(directory: Path, layout: Layout, masters: Iterable[Int32Array]) -> None:
    """Write the master weights of all chunks, given in chunk order."""
    tiles = zip(layout.chunks, masters, strict=True)
    with replace_durably(directory / MODEL_FILE_NAME) as file:
        file.write(_encode_header(layout))
        for _, band in itertools.groupby(tiles, lambda t: (t[0].tensor_index, t[0].row_start)):
            rows = np.hstack([master.reshape(chunk.row_count, -1) for chunk, master in band])
            file.write(rows.astype(_MASTER_TYPE, copy=False).data)


class ModelFile:
    """Random access to the chunks of a model file whose tensors are exactly those of layout."""

    def __init__(self, directory: Path, layout: Layout) -> None:
        self._path = directory / MODEL_FILE_NAME
        self._layout = layout
        header = _encode_header(layout)
        self._offsets = [len(header) + offset for offset in _compute_offsets(layout)]
        try:
            with self._path.open("rb") as file:
                actual = file.read(len(header)), self._path.stat().st_size
        except OSError as error:
            raise InputError(f"cannot read the model file: {error}") from error
        if actual != (header, self._offsets[-1]):
            raise InputError(f"{self._path} does not have the tensor shapes of the job")

    def read_chunk(self, chunk_index: int) -> Int32Array:
        """Return the chunk's master weights, flat and row-major."""
        chunk = self._layout.chunks[chunk_index]
        width = self._layout.tensors[chunk.tensor_index].column_count
        offset = self._offsets[chunk.tensor_index] + chunk.row_start * width * _MASTER_TYPE.itemsize
        with self._path.open("rb") as file:
            file.seek(offset)
            content = file.read(chunk.row_count * width * _MASTER_TYPE.itemsize)
        rows = np.frombuffer(content, _MASTER_TYPE).reshape(chunk.row_count, width)
        return np.array(rows[:, chunk.slices[1]], np.int32).reshape(-1)


def read_master_chunk(bundle_directory: Path, layout: Layout, chunk_index: int) -> Int32Array:
    """Return one chunk of a bundle's model. The caller checks the weights hash."""
    return ModelFile(bundle_directory, layout).read_chunk(chunk_index)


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
