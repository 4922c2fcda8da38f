"""The progress of an object as MessagePack, for a checkpoint. Decoding runs no code.

A class lists the attributes that change with each chunk in STATE_FIELDS, or defines export_state
and import_state. An attribute may hold arrays, sets, plain values, or other such objects.
"""

import io
from typing import Any

import msgspec
import numpy as np

_ARRAY_CODE, _SET_CODE = 1, 2


def encode_state(owner: object) -> bytes:
    return msgspec.msgpack.encode(_export_value(owner))


def restore_state(owner: object, content: bytes) -> None:
    """Give owner, which was constructed like the encoded one, the state of content."""
    _import_value(owner, msgspec.msgpack.decode(content, ext_hook=_decode_extension))


def _has_state(value: object) -> bool:
    return hasattr(value, "STATE_FIELDS") or hasattr(value, "export_state")


def _export_value(value: Any) -> Any:
    if hasattr(value, "export_state"):
        return _export_value(value.export_state())
    if hasattr(value, "STATE_FIELDS"):
        return {name: _export_value(getattr(value, name)) for name in value.STATE_FIELDS}
    if isinstance(value, np.ndarray):
        np.save(buffer := io.BytesIO(), value, allow_pickle=False)
        return msgspec.msgpack.Ext(_ARRAY_CODE, buffer.getbuffer())
    if isinstance(value, set):  # of texts; a file name may not be UTF-8
        texts = [text.encode(errors="surrogateescape") for text in list(value)]
        return msgspec.msgpack.Ext(_SET_CODE, msgspec.msgpack.encode(texts))
    if isinstance(value, dict):
        return {key: _export_value(item) for key, item in list(value.items())}
    return list(map(_export_value, value)) if isinstance(value, list | tuple) else value


def _decode_extension(code: int, content: memoryview) -> Any:
    if code == _ARRAY_CODE:
        return np.load(io.BytesIO(content), allow_pickle=False)
    return {text.decode(errors="surrogateescape") for text in msgspec.msgpack.decode(content)}


def _import_value(current: Any, state: Any) -> Any:
    """Return the value that replaces current. Objects with a state, and sets, change in place."""
    if hasattr(current, "import_state"):
        current.import_state(state)
    elif hasattr(current, "STATE_FIELDS"):
        for name in current.STATE_FIELDS:
            setattr(current, name, _import_value(getattr(current, name), state[name]))
    elif isinstance(current, list) and any(map(_has_state, current)):
        return [_import_value(*pair) for pair in zip(current, state, strict=True)]
    elif isinstance(current, set):
        current |= state
    else:
        return state
    return current
