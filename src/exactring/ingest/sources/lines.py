"""Canonical texts as lines of a UTF-8 file, and their raw bytes for kernels."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.job.arrays import Bytes, Int64Array
from exactring.kernels.ir.memory import copy_bytes, get_address
from exactring.kernels.jit import compile_kernel

_LINE_FEED = 10


@compile_kernel(
    "void(Array(int64, 1, 'C', readonly=True), Array(uint8, 1, 'C', readonly=True), uint8[::1])"
)
def _write_lines(offsets: Int64Array, content: Bytes, lines: Bytes) -> None:
    start = 0
    for row in range(len(offsets) - 1):
        size = offsets[row + 1] - offsets[row]
        copy_bytes(get_address(lines, start), get_address(content, offsets[row]), size)
        lines[np.uint64(start + size)] = _LINE_FEED
        start += size + 1


def get_text_buffers(texts: pa.Array) -> tuple[Int64Array, Bytes]:
    """Return (offsets, content) of a large_string array: text i is at offsets[i]:offsets[i + 1]."""
    assert texts.type == pa.large_string()
    if len(texts) == 0:
        return np.zeros(1, np.int64), np.empty(0, np.uint8)
    _, offsets, content = texts.buffers()
    return (
        np.frombuffer(offsets, np.int64, len(texts) + 1, 8 * texts.offset),
        np.frombuffer(content or b"", np.uint8),
    )


def export_texts(texts: pa.Array) -> tuple[Int64Array, Bytes]:
    """Like get_text_buffers, without the bytes outside a slice. A null becomes an empty text."""
    offsets, content = get_text_buffers(texts.fill_null("") if texts.null_count else texts)
    return offsets - offsets[0], content[offsets[0] : offsets[-1]]


def import_texts(offsets: Int64Array, content: Bytes) -> pa.Array:
    buffers = [None, pa.py_buffer(offsets), pa.py_buffer(content)]
    return pa.Array.from_buffers(pa.large_string(), len(offsets) - 1, buffers)


def pack_texts(texts: pa.Array) -> tuple[np.ndarray, Bytes]:
    """Like export_texts, with sizes of the smallest type instead of the offsets."""
    offsets, content = export_texts(texts)
    sizes = np.diff(offsets)
    return sizes.astype(np.min_scalar_type(sizes.max(initial=0))), content


def unpack_texts(sizes: np.ndarray, content: Bytes) -> pa.Array:
    offsets = np.zeros(len(sizes) + 1, np.int64)
    offsets[1:] = sizes
    return import_texts(offsets.cumsum(out=offsets), content)


def is_utf8(content: Bytes) -> bool:
    buffers = [None, pa.py_buffer(np.array([0, len(content)], np.int64)), pa.py_buffer(content)]
    try:
        pa.Array.from_buffers(pa.large_binary(), 1, buffers).cast(pa.large_string())
    except pa.ArrowInvalid:
        return False
    return True


def join_lines(texts: pa.Array) -> bytes:
    """Return each text followed by a line feed; a null becomes an empty line."""
    return encode_lines(texts).tobytes()


def encode_lines(texts: pa.Array) -> Bytes:
    """Like join_lines, without its copy."""
    offsets, content = get_text_buffers(texts.fill_null("") if texts.null_count else texts)
    lines = np.empty(offsets[-1] - offsets[0] + len(texts), np.uint8)
    _write_lines(offsets, content, lines)
    return lines


def clear_texts(texts: pa.Array, is_kept: np.ndarray) -> pa.Array:
    """Return texts with null where is_kept is false. Unlike pc.if_else, this copies no text."""
    is_valid = is_kept & np.asarray(texts.is_valid()) if texts.null_count else is_kept
    buffers = np.packbits(is_valid, bitorder="little"), *get_text_buffers(texts)
    return pa.Array.from_buffers(texts.type, len(texts), list(map(pa.py_buffer, buffers)))


def contains_any_byte(texts: pa.Array, characters: bytes) -> bool:
    offsets, content = get_text_buffers(texts)
    return any(map(content[offsets[0] : offsets[-1]].tobytes().__contains__, characters))


def split_lines(content: bytes) -> pa.Array:
    """Invert join_lines. Raises ArrowInvalid if content is not UTF-8."""
    text = pa.array([content], pa.large_binary()).cast(pa.large_string())
    return pc.split_pattern(text, "\n").values[:-1]
