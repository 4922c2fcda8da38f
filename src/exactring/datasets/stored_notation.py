"""How the training files spelled numbers and dates, so that one later row is read the same way.

The file is outside the dataset hash, which must be equal for every spelling of the same rows.
"""

from pathlib import Path
from typing import Literal

import msgspec

from exactring.datasets.manifest import ColumnKind, ValueRules
from exactring.datasets.regular_files import read_regular_file
from exactring.errors import InputError
from exactring.job.spec import Spec
from exactring.system.decoding import DECODE_ERRORS

NOTATION_NAME = "notation.json"

ShapeMarks = dict[str, dict[str, str]]  # decimal marks by column name and shape of key_shapes.py


class CellReading(Spec, frozen=True, kw_only=True, omit_defaults=True):
    """How cells of one shape became keys. The empty shape stands for all other cells."""

    kind: ColumnKind | None = None
    shape: str = ""
    decimal_mark: str | None = None


class ExclusionReading(Spec, frozen=True, kw_only=True):
    """How the exclusions read a column, and so how --lift-exclusion reads a value of it."""

    kind: ColumnKind | None = None
    decimal_mark: str | None = None


class StoredNotation(Spec, frozen=True, kw_only=True):
    decimal_mark: Literal[".", ","] | None = None  # None if no file showed it, or files differed
    date_orders: dict[str, Literal["day-first", "month-first"]] = {}  # noqa: RUF012 - by column
    column_decimal_marks: dict[str, Literal[".", ","]] | msgspec.UnsetType = msgspec.UNSET
    # The fields of ValueRules that describe spellings. Reader version 1 has them in the manifest.
    date_rules: ValueRules | msgspec.UnsetType = msgspec.UNSET
    # Without it, training read a pandas Period as its ordinal number.
    converts_periods: Literal[True] | msgspec.UnsetType = msgspec.UNSET
    # Without it, training read '007 and ="007" as they are.
    removes_text_guards: Literal[True] | msgspec.UnsetType = msgspec.UNSET
    # Without it, training read a label or category 2,0 as it is, and 2.000 always as 2.
    applies_mark_to_keys: Literal[True] | msgspec.UnsetType = msgspec.UNSET
    # Without it, training read 03.01.2020 10:00 as January whatever the date format, and each week
    # of %Y-%W as January 1.
    follows_date_formats: Literal[True] | msgspec.UnsetType = msgspec.UNSET
    # The decimal mark of a missing value like 9,999, which later files do not change.
    missing_value_mark: Literal[".", ","] | msgspec.UnsetType = msgspec.UNSET
    # The marks of categories and labels like 1,6, and of key files. Later files do not change them.
    text_marks: ShapeMarks | msgspec.UnsetType = msgspec.UNSET
    key_marks: ShapeMarks | msgspec.UnsetType = msgspec.UNSET
    # The readings in which later exclusions compare a column's cells too.
    cell_readings: dict[str, tuple[CellReading, ...]] | msgspec.UnsetType = msgspec.UNSET
    exclusion_readings: dict[str, ExclusionReading] | msgspec.UnsetType = msgspec.UNSET

    def __post_init__(self) -> None:
        tables = [*(self.text_marks or {}).values(), *(self.key_marks or {}).values()]
        marks = {x.decimal_mark for items in (self.cell_readings or {}).values() for x in items}
        for mark in marks.union(*(table.values() for table in tables)) - {".", ",", None}:
            raise ValueError(f"decimal mark {mark!r} must be '.' or ','")

    def get_missing_value_mark(self, column_name: str) -> str:
        column_mark = (self.column_decimal_marks or {}).get(column_name)
        return column_mark or self.missing_value_mark or self.decimal_mark or "."


def copy_date_rules(source: ValueRules, target: ValueRules) -> ValueRules:
    """Return target with the date formats and the earliest year of source."""
    names = "date_format", "other_date_formats", "earliest_year"
    return msgspec.structs.replace(target, **{name: getattr(source, name) for name in names})


def encode_notation(notation: StoredNotation) -> bytes:
    return msgspec.json.encode(notation, order="sorted") + b"\n"


def read_notation(directory: Path) -> StoredNotation:
    """Read the notation of the dataset in directory. A dataset of format 1 has an empty one."""
    path = directory / NOTATION_NAME
    try:
        return msgspec.json.decode(read_regular_file(path), type=StoredNotation)
    except FileNotFoundError:
        return StoredNotation()
    except (OSError, *DECODE_ERRORS) as error:
        raise InputError(f"cannot read {path}: {error}") from error
