"""A pandas Period column, which Arrow stores as ordinals, as the text that pandas writes to CSV."""

import json
import re

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.errors import InputError

_EXTENSION_NAME = "pandas.period"
_WEEKDAYS = "SUN", "MON", "TUE", "WED", "THU", "FRI", "SAT"
_EPOCH_WEEKDAY = 4  # 1970-01-01 was a Thursday
# The NumPy unit of each frequency whose ordinal counts from 1970-01-01, also by its older alias.
_UNITS = {"Y": "Y", "A": "Y", "M": "M", "D": "D", "h": "h", "H": "h", "min": "m", "T": "m"}
_UNITS |= {"s": "s", "S": "s", "ms": "ms", "L": "ms", "us": "us", "U": "us", "ns": "ns", "N": "ns"}


def get_period_frequency(field: pa.Field) -> str | None:
    """Return a frequency like "Q-DEC". The type is an extension only if pandas registered it."""
    metadata = field.metadata or {}
    if getattr(field.type, "extension_name", None) == _EXTENSION_NAME:
        content = field.type.__arrow_ext_serialize__()
    elif metadata.get(b"ARROW:extension:name") == _EXTENSION_NAME.encode():
        content = metadata.get(b"ARROW:extension:metadata", b"")
    else:
        return None
    try:
        return str(json.loads(content)["freq"])
    except (ValueError, KeyError, TypeError):
        return ""


def format_periods(ordinals: pa.ChunkedArray, frequency: str, location: str) -> pa.ChunkedArray:
    """Return the text of each period. location names the column in an InputError."""
    unit, _, anchor = re.sub(r"^\d+", "", frequency).partition("-")
    is_known = unit in (*_UNITS, "Q", "B") or (unit == "W" and anchor in _WEEKDAYS)
    if not is_known or ordinals.type != pa.int64():
        raise InputError(f"{location} has periods of the unknown frequency {frequency!r}")
    encoded = pc.dictionary_encode(ordinals.combine_chunks())
    texts = _format_ordinals(encoded.dictionary.to_numpy(), unit, anchor)
    return pa.chunked_array([pa.array(texts, pa.large_string()).take(encoded.indices)])


def _format_ordinals(ordinals: np.ndarray, unit: str, anchor: str) -> list[str]:
    if unit == "Q":
        return [f"{1970 + ordinal // 4}Q{ordinal % 4 + 1}" for ordinal in ordinals.tolist()]
    if unit == "W":
        last_days = 7 * ordinals + _WEEKDAYS.index(anchor) - _EPOCH_WEEKDAY
        return [f"{day - 6}/{day}" for day in last_days.astype("datetime64[D]")]
    if unit == "B":
        moments = np.busday_offset(np.datetime64("1970-01-01"), ordinals)
    else:
        moments = ordinals.astype(f"datetime64[{_UNITS[unit]}]")
    minutes = ":00" if _UNITS.get(unit) == "h" else ""
    return [f"{moment}{minutes}".replace("T", " ") for moment in moments]
