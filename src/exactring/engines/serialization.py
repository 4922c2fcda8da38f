"""The arguments and results of tasks as JSON, for checkpoints. Decoding runs no code."""

import base64
import hashlib
import io
import json
import typing
from collections.abc import Iterable
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa


def encode_value(value: object) -> bytes:
    """value has types that msgspec supports, NumPy arrays and Arrow arrays."""
    # Unlike msgspec's encoders, json accepts the surrogates of a file name that is not UTF-8.
    return json.dumps(msgspec.to_builtins(value, enc_hook=_encode_array, str_keys=True)).encode()


def decode_value(content: bytes, value_type: Any) -> Any:
    return msgspec.convert(json.loads(content), value_type, dec_hook=_decode_array, str_keys=True)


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


def _decode_array(array_type: Any, text: str) -> Any:
    content = base64.b64decode(text)
    if (typing.get_origin(array_type) or array_type) is np.ndarray:
        return np.load(io.BytesIO(content), allow_pickle=False)
    return pa.ipc.open_stream(content).read_next_batch().column(0)
