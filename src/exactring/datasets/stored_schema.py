"""The kind of each feature and the notation of the training files, by which later input is read.

The file is in the package hash. It is outside the dataset hash, which must be equal for every
spelling of the same rows.
"""

from pathlib import Path

import msgspec

from exactring.datasets.manifest import ColumnKind, ValueRules
from exactring.datasets.regular_files import read_regular_file
from exactring.datasets.stored_keys import ROW_BYTES
from exactring.errors import InputError
from exactring.job.spec import Spec
from exactring.system.decoding import DECODE_ERRORS

SCHEMA_NAME = "schema.json"


class StoredSchema(Spec, frozen=True, kw_only=True):
    """Each dictionary is indexed by column name."""

    feature_kinds: dict[str, ColumnKind] = msgspec.field(default_factory=dict)
    decimal_mark: str | None = None  # None if no file showed it, or files differed
    column_decimal_marks: dict[str, str] = msgspec.field(default_factory=dict)  # of the options
    missing_value_mark: str | None = None  # that of a missing value like 9,999
    # The marks of categories, labels and keys like 1,6, by shape. Later files do not change them.
    text_marks: dict[str, dict[str, str]] = msgspec.field(default_factory=dict)
    # The same for the shapes that only excluded cells had. Only exclusions use them.
    selection_marks: dict[str, dict[str, str]] = msgspec.field(default_factory=dict)
    date_orders: dict[str, str] = msgspec.field(default_factory=dict)
    date_rules: ValueRules = ValueRules()  # only the fields that describe spellings of dates
    # By numeric feature: the digests of the keys like 7 that stay beside an excluded 007.
    distinct_keys: dict[str, bytes] | msgspec.UnsetType = msgspec.UNSET
    # False only if the vocabularies and levels are those of a frozen reader without that step.
    converts_periods: bool = True
    removes_text_guards: bool = True
    applies_mark_to_keys: bool = True
    follows_date_formats: bool = True

    def __post_init__(self) -> None:
        if any(len(digests) % ROW_BYTES for digests in (self.distinct_keys or {}).values()):
            raise ValueError(f"distinct_keys must have multiples of {ROW_BYTES} bytes")
        tables = [self.column_decimal_marks, *self.text_marks.values()]
        tables += self.selection_marks.values()
        marks = {self.decimal_mark, self.missing_value_mark}.union(*(x.values() for x in tables))
        for mark in marks - {".", ",", None}:
            raise ValueError(f"decimal mark {mark!r} must be '.' or ','")
        for order in {*self.date_orders.values()} - {"day-first", "month-first"}:
            raise ValueError(f"date order {order!r} must be 'day-first' or 'month-first'")

    def get_missing_value_mark(self, column_name: str) -> str:
        column_mark = self.column_decimal_marks.get(column_name)
        return column_mark or self.missing_value_mark or self.decimal_mark or "."


def encode_schema(schema: StoredSchema) -> bytes:
    return msgspec.json.encode(schema, order="sorted") + b"\n"


def read_schema(directory: Path) -> StoredSchema:
    path = directory / SCHEMA_NAME
    try:
        return msgspec.json.decode(read_regular_file(path), type=StoredSchema)
    except (OSError, *DECODE_ERRORS) as error:
        raise InputError(f"cannot read {path}: {error}") from error
