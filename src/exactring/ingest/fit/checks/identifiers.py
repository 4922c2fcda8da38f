"""Recognizing a feature that identifies a record or a person."""

import re

import numpy as np
import pyarrow as pa

from exactring.ingest.distributions.calendar_ranges import find_range_year_length
from exactring.ingest.features import Float32Array
from exactring.job.arrays import Int64Array

_MIN_IDENTIFIER_VALUE_COUNT = 20
_MAX_COUNTER, _MIN_SERIAL_NUMBER = 100, 10**6
_IDENTIFIER_NAME = re.compile(r"(.*[^a-z])?(id|uuid|key|index|no|nr)|(loan|account).?id")
_PERSONAL_NAME = re.compile(
    r"(.*[^a-z])?(e-?mail|phone|mobile|ssn|iban|passport|address|(first|last|full|sur).?name"
    r"|(customer|client|borrower|member|loan|account).?(id|no|nr|number|name))([^a-z].*)?"
)
_EMAIL_ADDRESS = re.compile(r"\S+@\S+\.\w+")


def is_numeric_identifier(name: str, values: Float32Array, counts: Int64Array) -> bool:
    """values are a sample's distinct values in increasing order, and counts has their counts."""
    if len(values) == 0 or not (values == np.floor(values)).all():
        return False
    low, high, value_count = float(values[0]), float(values[-1]), counts.sum()
    is_sequence = len(values) == value_count == high - low + 1
    # Unlike amounts, serial numbers share their first digits.
    is_serial = low >= _MIN_SERIAL_NUMBER and high < 1.1 * low
    if year_length := find_range_year_length(low, high):  # times that span a day or more
        is_serial &= 365 * (high - low) < year_length
    is_counter = high <= _MAX_COUNTER and value_count > 2 * len(values)
    is_personal = (
        _PERSONAL_NAME.fullmatch(name) and value_count < 10 * len(values) and not is_counter
    )
    is_long = len(values) >= _MIN_IDENTIFIER_VALUE_COUNT
    return bool(
        _IDENTIFIER_NAME.fullmatch(name) or (is_long and (is_sequence or is_serial or is_personal))
    )


def is_categorical_identifier(
    name: str, vocabulary: pa.Array, distinct_count: int, value_count: int
) -> bool:
    has_addresses = any(map(_EMAIL_ADDRESS.fullmatch, vocabulary[:3].to_pylist()))
    is_personal = has_addresses or _PERSONAL_NAME.fullmatch(name)
    is_unique = 10 * distinct_count >= 9 * value_count >= 9 * _MIN_IDENTIFIER_VALUE_COUNT
    return bool(is_unique or (is_personal and distinct_count >= _MIN_IDENTIFIER_VALUE_COUNT))


def describe_identifier(spelling: str) -> str:
    return (
        f"column {spelling!r} looks like an identifier, from which a model learns nothing that "
        "generalizes; pass --ignore COLUMN or --key COLUMN, or --categorical COLUMN if its values "
        "recur"
    )
