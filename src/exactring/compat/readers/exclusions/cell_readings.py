"""A cell that an exclusion selected stays selected, whatever other cells a later input has.

Those other cells decide its column's kind and decimal mark. So an exclusion compares each cell
both as its file is read, and as cells of that shape were read since the exclusion was given.
"""

import re
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, replace

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.compat.readers.exclusions.carried_exclusions import match_valid_cells
from exactring.compat.readers.key_decisions import ROUNDED_SHAPES
from exactring.compat.readers.version_rules import (
    get_frozen_notation,
)
from exactring.datasets.stored_exclusions import StoredExclusion
from exactring.datasets.stored_notation import CellReading
from exactring.ingest.sources.arrow_types import has_text_type
from exactring.ingest.sources.chunk import Column, Mask, convert_to_numpy
from exactring.ingest.sources.lines import get_text_buffers
from exactring.ingest.values.key_shapes import AMBIGUOUS_PATTERNS, split_by_shape
from exactring.ingest.values.notation import FixedNotation, Notation, NumberFormat
from exactring.ingest.values.numbers import (
    match_pattern,
    parse_numbers,
    refuse_ambiguous_marks,
)
from exactring.ingest.values.text import encode_texts
from exactring.job.arrays import Int64Array

_LONG_INTEGER_PATTERNS = {"2^24": r"^[-+]?(?:\d[ ,']?){8}", "2^53": r"^[-+]?\d+(?:\D?\d{3}){5}$"}
_LONG_INTEGER_PATTERNS["10^7"] = _LONG_INTEGER_PATTERNS["2^24"]
# _ROUNDED_TEXT has the exponents 16 to 19. Without a point or a plus sign, 1E12 is a code.
_EXPONENT_TEXT = r"^\s*-?[1-9](?:[.,]\d+[eE]\+?|[eE]\+)0*(?P<exponent>[7-9]|1[0-5]|[2-9]\d)\s*$"
_JAVA_TEXT = r"\.\d+E(?:[7-9]|1[0-5])\s*$"  # the shortest exact digits of a float
_SPREADSHEET_TEXT = r"^\s*-?[1-9](?:[.,]\d{1,5})?E\+1[1-5]\s*$"
_ROUNDED_TEXT = r"^-?\d(?:[.,]\d+)?[eE]\+1[6-9]$"  # a 64-bit key, as the text of a float
_INTEGRAL_FLOAT_TEXT = r"^(?:[1-9]\d{7,14}\.0|[1-9]\.\d+[eE]\+?0*(?:[7-9]|1[0-4]))$"
_MAX_ROUND_AMOUNT_COUNT = 16
_RANGE_PREFIX = "range "  # of the shapes that only ranges use, so they cancel none of the values
_LONG_KEY_READINGS = {CellReading(shape=ROUNDED_SHAPES[x]) for x in ("float64", "rounded number")}
_MIN_FLOAT32_EVIDENCE_BITS = 24  # random exact keys have so many with a probability of 2^-24


def list_readings(column: Column) -> set[CellReading]:
    """Return how the cells of column are read as keys."""
    notation, name = column.notation, column.name
    if (kind := notation.get_kind(name)) == "date":
        return set()
    readings = {CellReading(kind=kind)}
    for shape in split_by_shape(column.cells) if has_text_type(column.cells) else ():
        mark, ambiguous_marks = notation.find_key_format(name, shape)
        is_unknown = shape in AMBIGUOUS_PATTERNS and shape[1] in ambiguous_marks
        readings.add(CellReading(kind=kind, shape=shape, decimal_mark=None if is_unknown else mark))
    texts, _ = encode_texts(column)
    shapes = [s for s, item in _LONG_INTEGER_PATTERNS.items() if match_pattern(texts, item).any()]
    shapes += _find_rounded_cells(column)
    return readings | {CellReading(kind=kind, shape=shape) for shape in shapes}


def list_key_readings(column: Column) -> set[CellReading]:
    """Like list_readings for a key file. The large amounts of a feature are no identifiers."""
    is_amount = column.notation.get_feature_kind(column.name) == "number"
    ignored_shapes = ROUNDED_SHAPES.values() if is_amount else ()
    return {item for item in list_readings(column) if item.shape not in ignored_shapes}


def list_value_readings(values: Column) -> set[CellReading]:
    """Like list_readings for an exclusion's values, which may name the float32 cells themselves."""
    ignored_shapes = *ROUNDED_SHAPES, ROUNDED_SHAPES["float32"]
    return {item for item in list_readings(values) if item.shape not in ignored_shapes}


def record_selection(
    notation: Notation, name: str, readings: Collection[CellReading], is_range: bool
) -> None:
    """A range needs only the marks of ambiguous cells, and reads a numeric feature as it is."""
    if not is_range:
        get_frozen_notation(notation).record_selection(name, readings)
    elif notation.get_feature_kind(name) != "number":
        get_frozen_notation(notation).record_selection(
            name, (x for x in readings if x.shape in AMBIGUOUS_PATTERNS)
        )


def record_rounded_cells(column: Column, is_accepted: Mask, prefix: str = "") -> None:
    """Record the rounded cells of the rows is_accepted, since the next input may have them too."""
    masks, kind = _find_rounded_cells(column), column.notation.get_kind(column.name)
    shapes = [prefix + shape for shape, mask in masks.items() if (mask & is_accepted).any()]
    get_frozen_notation(column.notation).record_selection(
        column.name, [CellReading(kind=kind, shape=x) for x in shapes]
    )


def refuse_rounded_keys(column: Column, integer_shapes: Collection[str]) -> None:
    """Raise CellError for a float that may stand for an excluded integer of integer_shapes."""
    if {*integer_shapes}.isdisjoint(ROUNDED_SHAPES.values()):
        return
    for shape, is_rounded in _find_rounded_cells(column).items():
        column.refuse_rows(
            is_rounded & (ROUNDED_SHAPES[shape] in integer_shapes),
            f"a {shape} that stands for several integers, so it may be an excluded key; export the "
            "column as integers or text. If its exclusions carry over and name only other keys, "
            f"pass --lift-exclusion {column.name} and give them again",
        )


def _refuse_rounded_ends(
    column: Column, ends: Collection[float], stored_shapes: Collection[str]
) -> None:
    """Raise CellError for a float that stands for integers on both sides of one of ends.

    Unless stored_shapes shows only exact integers, a float32 or the end itself is an amount.
    """
    for shape, is_rounded in _find_rounded_cells(column).items():
        shapes, rows = (
            {x.removeprefix(_RANGE_PREFIX) for x in stored_shapes},
            np.flatnonzero(is_rounded),
        )
        had_integers = ROUNDED_SHAPES[shape] in shapes and shape not in shapes
        if shape == "float32" and not had_integers:
            continue
        values = parse_numbers(part := column.take_rows(rows))
        errors = np.spacing(abs(values).astype(np.float32 if shape == "float32" else np.float64))
        if shape == "rounded number":
            exponents = np.floor(np.log10(abs(values)))
            errors = 10 ** (exponents + 1 - _count_mantissa_digits(part.cells).max()) / 2
        distances = abs(values.astype(np.float64)[:, None] - np.array([*ends]))
        is_near = (distances <= errors[:, None]) & ((distances > 0) | had_integers)
        column.refuse_rows(
            np.isin(np.arange(len(is_rounded)), rows[is_near.any(axis=1)]),
            f"a {shape} that stands for several integers, on both sides of an end of an excluded "
            "range; export the column as integers or text",
        )


@dataclass(frozen=True)
class ReadingMatcher:
    """Applies match_cells in each reading, and records those of the selected cells. Thread-safe.

    given_readings are those of the values of this command's exclusions on the column.
    long_ends are the results of list_long_ends for a range.
    """

    match_cells: Callable[[Column], Mask]
    given_readings: Collection[CellReading]
    is_range: bool
    has_key_digests: bool
    long_ends: Collection[float] = ()

    def match_rows(self, column: Column) -> Mask:
        notation, name = column.notation, column.name
        is_amount = notation.get_feature_kind(name) == "number"
        if get_frozen_notation(notation).reader_version < 4 or (is_amount and self.is_range):
            return self.match_cells(column)
        readings = {
            *(stored := get_frozen_notation(notation).get_stored_readings(name)),
            *self.given_readings,
        }
        if not self.is_range:
            # An earlier release did not store whether an excluded key is long.
            is_known = any(not item.shape.startswith(_RANGE_PREFIX) for item in stored)
            if self.has_key_digests and not (is_known or is_amount):
                readings |= _LONG_KEY_READINGS
                get_frozen_notation(notation).record_selection(name, _LONG_KEY_READINGS)
            refuse_rounded_keys(column, [item.shape for item in readings])
        is_match = self.match_cells(column).copy()
        if self.long_ends:
            _refuse_rounded_ends(column, self.long_ends, [item.shape for item in stored])
            record_rounded_cells(column, np.ones_like(is_match), _RANGE_PREFIX)
        if is_match.any():
            selected = list_readings(column.take_rows(np.flatnonzero(is_match)))
            # Only the other rows show whether a text like 1.23457e+11 is rounded.
            selected = {item for item in selected if item.shape not in ROUNDED_SHAPES}
            record_selection(notation, name, selected, self.is_range)
            if self.long_ends:
                shapes = [x.shape for x in selected if x.shape in ROUNDED_SHAPES.values()]
                get_frozen_notation(notation).record_selection(
                    name, [CellReading(shape=_RANGE_PREFIX + x) for x in shapes]
                )
            elif not self.is_range:
                record_rounded_cells(column, is_match)
        for reading, mask in self._find_differences(column, readings):
            if len(rows := np.flatnonzero(mask & ~is_match)) > 0:
                part = replace(column.take_rows(rows), notation=build_notation(reading))
                is_match[rows] = match_valid_cells(part, self.match_cells)[0]
        if not self.is_range and has_text_type(column.cells):
            self._refuse_undecided_cells(column, is_match)
        return is_match

    def _refuse_undecided_cells(self, column: Column, is_match: Mask) -> None:
        """Raise CellError for a cell like 1.500 that only a possible decimal comma selects."""
        notation, name = column.notation, column.name
        for shape, mask in split_by_shape(column.cells).items():
            if shape in AMBIGUOUS_PATTERNS and get_frozen_notation(notation).is_mark_undecided(
                name, shape
            ):
                comma = FixedNotation(notation.get_kind(name), NumberFormat(","))
                is_selected, _ = match_valid_cells(
                    replace(column, notation=comma), self.match_cells
                )
                refuse_ambiguous_marks(column, is_selected & mask & ~is_match)

    def _find_differences(
        self, column: Column, readings: Collection[CellReading]
    ) -> list[tuple[CellReading, Mask]]:
        """Return the readings that differ from that of column, with the rows of each."""
        if not has_text_type(column.cells):
            return []
        notation, name = column.notation, column.name
        kind, masks, differences = notation.get_kind(name), split_by_shape(column.cells), []
        for item in readings:
            if self.is_range and item.shape not in AMBIGUOUS_PATTERNS:
                continue
            if item.shape in masks:
                mark = notation.find_key_format(name, item.shape).decimal_mark
                if (item.kind, item.decimal_mark) != (kind, mark):
                    differences.append((item, masks[item.shape]))
            elif not item.shape and item.kind not in ("text", kind):  # $7.50 was a number
                is_unambiguous = np.ones(len(column.cells), np.bool_)
                for shape in masks.keys() & AMBIGUOUS_PATTERNS.keys():
                    is_unambiguous &= ~masks[shape]
                differences.append((item, is_unambiguous))
        return differences


def list_long_ends(items: Iterable[StoredExclusion]) -> list[float]:
    """Return the ends of the ranges among items that are numbers of 8 digits or more."""
    ends = (end or "" for item in items for end in (item.minimum, item.maximum))
    return [float(end) for end in ends if re.fullmatch(r"[-+]?\d{8,}(?:\.\d+)?", end)]


def build_notation(reading: CellReading) -> FixedNotation:
    mark = reading.decimal_mark
    return FixedNotation(reading.kind, NumberFormat(mark) if mark else NumberFormat(".", ","))


def _find_rounded_cells(column: Column) -> dict[str, Mask]:
    """Return the rows with a float that several integers round to, by the float's shape."""
    if pa.types.is_floating(column.cells.type):
        values = abs(convert_to_numpy(column.cells))
        is_rounded = (values > 2 << np.finfo(values.dtype).nmant) & np.isfinite(values)
        return {values.dtype.name: is_rounded} if is_rounded.any() else {}
    if not has_text_type(column.cells):
        return {}
    content, masks = get_text_buffers(column.cells.cast(pa.large_string()))[1], {}
    is_key = column.notation.get_feature_kind(column.name) != "number"
    if ord("e") in content or ord("E") in content:
        texts, codes = encode_texts(column)
        masks["float64"] = match_pattern(texts, _ROUNDED_TEXT)[codes]
        if is_key:
            masks["rounded number"] = _find_short_mantissas(column.cells)
    if is_key and ord(".") in content:
        masks["float32"] = _find_float32_texts(column.cells)
    return {shape: mask for shape, mask in masks.items() if mask.any()}


def _find_short_mantissas(cells: pa.Array) -> Mask:
    """Return the cells like 1.23457e+11 whose integer has more digits than their writer keeps.

    An exact writer omits only trailing zeros, so its other cells have the full precision.
    """
    if not (has_exponent := match_pattern(cells, _EXPONENT_TEXT)).any():
        return has_exponent
    digit_counts = _count_mantissa_digits(cells)
    texts = pc.struct_field(pc.extract_regex(cells, _EXPONENT_TEXT), "exponent")
    exponents = convert_to_numpy(texts.cast(pa.int64()).fill_null(-1))
    # Without a plus sign, an exact 1.234567e7 may be beside keys of one digit less.
    exponents = exponents - ~match_pattern(cells, r"\+")
    exponents = np.where(match_pattern(cells, _JAVA_TEXT), -1, exponents)
    # 1e+09 is also an exact placeholder beside shorter keys, unless no cell has more digits.
    min_digit_count = 1 if digit_counts.max() < 3 and len(cells) > 1 else 3
    is_short = (exponents >= digit_counts.max()) & (digit_counts >= min_digit_count)
    # A few distinct cells like 1.25e+08 beside a longer one like 750000 are round amounts.
    if len(pc.unique(cells.filter(has_exponent))) <= _MAX_ROUND_AMOUNT_COUNT:
        is_short &= digit_counts[has_exponent].max() >= min(digit_counts.max(), 5)
    # Beside intact keys, few exact ones have a long mantissa and still end in several zeros.
    is_suspect = (exponents > digit_counts[has_exponent].max()) & (digit_counts >= 5)
    is_short |= is_suspect & (is_suspect.sum() > 1 + len(cells) // 100)
    is_rounded: Mask = is_short | match_pattern(cells, _SPREADSHEET_TEXT)
    return is_rounded


def _count_mantissa_digits(cells: pa.Array) -> Int64Array:
    mantissas = pc.struct_field(pc.extract_regex(cells, r"^\s*-?(?P<digits>[\d.,]+)"), "digits")
    return np.asarray(pc.count_substring_regex(mantissas, r"\d").fill_null(0), np.int64)


def _find_float32_texts(cells: pa.Array) -> Mask:
    """Return the cells like 1.2345601E8 or 123456010.0 if each has the digits of a float32.

    A cell is evidence of that only if it has more digits than a float32 can choose.
    """
    # The first cells rule out most columns.
    if _measure_float32_evidence(cells[:64])[1] >= 0:
        is_float, evidence_bits = _measure_float32_evidence(cells)
        if evidence_bits >= _MIN_FLOAT32_EVIDENCE_BITS:
            return is_float
    return np.zeros(len(cells), np.bool_)


def _measure_float32_evidence(cells: pa.Array) -> tuple[Mask, float]:
    """Return the integral floats above 2^24, and their bits of evidence; -1 if one refutes it."""
    is_float = match_pattern(cells, _INTEGRAL_FLOAT_TEXT).copy()
    values = convert_to_numpy(cells.filter(is_float).cast(pa.float64()))
    is_float[is_float] = values > 2**24
    values = np.unique(values[values > 2**24])
    integers, floats = values.astype(np.int64), values.astype(np.float32)
    units = 10 ** np.sum([integers % 10**exponent == 0 for exponent in range(1, 15)], axis=0)
    if (abs(floats - values) > units / 2).any():
        return is_float, -1
    return is_float, float(np.log2(np.maximum(np.spacing(floats) / units, 1)).sum())
