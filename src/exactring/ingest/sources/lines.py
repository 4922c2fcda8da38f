"""Canonical texts as lines of a UTF-8 file, and their raw bytes for kernels."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.job.arrays import Bytes, Int64Array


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


def is_utf8(content: Bytes) -> bool:
    buffers = [None, pa.py_buffer(np.array([0, len(content)], np.int64)), pa.py_buffer(content)]
    try:
        pa.Array.from_buffers(pa.large_binary(), 1, buffers).cast(pa.large_string())
    except pa.ArrowInvalid:
        return False
    return True


def join_lines(texts: pa.Array) -> bytes:
    """Return each text followed by a line feed; a null becomes an empty line."""
    empty, line_feed = (pa.scalar(text, pa.large_string()) for text in ("", "\n"))
    lines = pc.binary_join_element_wise(texts.fill_null(empty), empty, line_feed)
    offsets, content = get_text_buffers(lines)
    return content[offsets[0] : offsets[-1]].tobytes()


def split_lines(content: bytes) -> pa.Array:
    """Invert join_lines. Raises ArrowInvalid if content is not UTF-8."""
    text = pa.array([content], pa.large_binary()).cast(pa.large_string())
    return pc.split_pattern(text, "\n").values[:-1]
