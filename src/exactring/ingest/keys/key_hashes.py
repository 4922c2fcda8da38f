"""The form in which a format 2 vocabulary stores a key, so that a bundle does not disclose it."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.ingest.sources.lines import get_text_buffers
from exactring.job.arrays import Bytes, Int64Array
from exactring.kernels.ir.memory import get_address
from exactring.kernels.jit import compile_kernel
from exactring.kernels.sha256 import DIGEST_BYTES, allocate_address_table, hash_scattered_messages

_DIGIT_COUNT = 32
_HEX_PAIRS = np.frombuffer(bytes(range(256)).hex().encode(), np.uint16)
_GROUP_SIZE = 1024
_LINE_FEED = pa.scalar("\n", pa.large_string())


@compile_kernel(
    "void(Array(int64, 1, 'C', readonly=True), Array(uint8, 1, 'C', readonly=True), int64[::1],"
    " uint16[:, ::1])"
)
def _hash_texts(offsets: Int64Array, content: Bytes, rows: Int64Array, digits: np.ndarray) -> None:
    """rows is sorted by the size of the text, because texts of one size are hashed together."""
    sources, targets = allocate_address_table(_GROUP_SIZE), allocate_address_table(_GROUP_SIZE)
    digests, start = np.empty((_GROUP_SIZE, DIGEST_BYTES), np.uint8), 0
    while start < len(rows):
        size, count = offsets[rows[start] + 1] - offsets[rows[start]], 0
        for row in rows[start : start + _GROUP_SIZE]:
            if offsets[row + 1] - offsets[row] != size:
                break
            sources[count] = get_address(content, offsets[row])
            targets[count] = get_address(digests, count * DIGEST_BYTES)
            count += 1
        hash_scattered_messages(sources, targets, count, size)
        for index in range(count):
            target = np.uint64(rows[start + index])
            for byte in range(_DIGIT_COUNT // 2):
                digits[target, byte] = _HEX_PAIRS[digests[index, byte]]
        start += count


def hash_keys(column_names: pa.Array | pa.Scalar, keys: pa.Array) -> pa.Array:
    """Return the first 32 hex digits of the SHA-256 of column name, line feed and key.

    Both arguments are of type large_string. The empty key, which means missing, stays empty.
    """
    is_present = np.diff(get_text_buffers(keys)[0]) > 0
    messages = pc.binary_join_element_wise(column_names, keys, _LINE_FEED)
    offsets, content = get_text_buffers(
        messages if is_present.all() else messages.filter(is_present)
    )
    digits = np.empty((len(offsets) - 1, _DIGIT_COUNT // 2), np.uint16)
    # NumPy sorts 16-bit values in linear time; a wrapped size only makes the groups smaller.
    _hash_texts(
        offsets, content, np.argsort(np.diff(offsets).astype(np.uint16), kind="stable"), digits
    )
    hash_offsets = np.concatenate([[0], is_present.cumsum() * _DIGIT_COUNT])
    buffers = [None, pa.py_buffer(hash_offsets), pa.py_buffer(digits.reshape(-1))]
    return pa.Array.from_buffers(pa.large_string(), len(keys), buffers)
