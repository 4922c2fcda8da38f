"""The arguments and results of tasks as JSON, for checkpoints. Decoding runs no code."""

import hashlib
import io
import json
import typing
from collections.abc import Iterable
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa

_BUFFER_KEY = "\ud800"  # in no text: a file name that is not UTF-8 has only other surrogates
EncodedValue = tuple[str, list[bytes]]  # JSON, and the byte strings that it refers to


def encode_value(value: object) -> EncodedValue:
    """value has types that msgspec supports, NumPy arrays and Arrow arrays."""
    buffers: list[bytes] = []

    def add_buffer(buffer: bytes) -> dict[str, int]:
        buffers.append(buffer)
        return {_BUFFER_KEY: len(buffers) - 1}

    content = msgspec.to_builtins(
        value, builtin_types=[bytes], enc_hook=_encode_array, str_keys=True
    )
    # Unlike msgspec's encoders, json accepts the surrogates of a file name that is not UTF-8.
    return json.dumps(content, default=add_buffer), buffers


def decode_value(encoded: EncodedValue, value_type: Any) -> Any:
    text, buffers = encoded
    content = json.loads(
        text, object_hook=lambda x: buffers[x[_BUFFER_KEY]] if _BUFFER_KEY in x else x
    )
    return msgspec.convert(
        content, value_type, builtin_types=[bytes], dec_hook=_decode_array, str_keys=True
    )


def hash_value(value: object) -> str:
    """Like encode_value, but other iterables count as lists, and other objects as their text."""

    def convert_object(item: Any) -> object:
        if isinstance(item, np.ndarray | pa.Array):
            return _encode_array(item)
        return list(item) if isinstance(item, Iterable) else str(item)

    content = msgspec.to_builtins(value, enc_hook=convert_object, order="deterministic")
    return hashlib.sha256(json.dumps(content).encode()).hexdigest()


def _encode_array(array: Any) -> bytes:
    buffer = io.BytesIO()
    if isinstance(array, np.ndarray):
        np.save(buffer, array, allow_pickle=False)
    elif isinstance(array, pa.Array):
        with pa.ipc.new_stream(buffer, pa.schema({"": array.type})) as writer:
            writer.write_batch(pa.record_batch({"": array}))
    else:
        raise NotImplementedError(f"a task result cannot have a value of {type(array)}")
    return buffer.getvalue()


def _decode_array(array_type: Any, content: bytes) -> Any:
    if (typing.get_origin(array_type) or array_type) is np.ndarray:
        return np.load(io.BytesIO(content), allow_pickle=False)
    return pa.ipc.open_stream(content).read_next_batch().column(0)
