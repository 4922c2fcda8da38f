"""Finding undeclared codes for a missing value, like -999, at the ends of a column's sample.

A usual code that lies apart from all other values is refused. One that may be a cap or an ordinary
value, and any date, gets a warning (journal/misread-inputs.md).
"""

import itertools
import re
import shlex
from typing import NamedTuple

import numpy as np

from exactring.ingest.features import Float32Array, NumericKind
from exactring.job.arrays import Int64Array

_USUAL_CODE = re.compile(r"(9{3,}|-9{2,}|9{3,}[78])(\.9+)?|99\.9+|-?([1-8])\3{3,}")
_SMALL_CODE = re.compile(r"-[1-9]|9[6-9]")  # may be real, as a district 98 is
_OTHER_CODE = re.compile(r"-?9{2,}[0-8]|32767|-32768|65535|2147483647|-2147483648")
# The codes that float32 does not hold exactly, by their rounded value
_ROUNDED_CODES = {
    np.float32(code): str(code)
    for code in (2**31 - 1, -(2**31), *(s * (10**n - 1) for n in range(8, 19) for s in (1, -1)))
}
_SENTINEL_DATES = (
    *("0001-01-01", "1753-01-01", "1899-12-30", "1900-01-01", "1970-01-01"),
    *("2099-12-31", "2999-12-31", "4712-12-31", "9999-01-01", "9999-12-31"),
)
_MAX_CODE_COUNT = 4  # at one end, such as 997, 998 and 999
_MIN_GAP_STEP_COUNT = 10  # in median distances between neighbouring values
_TAIL_SHARE = 0.05
_MIN_DISTINCT_COUNT = 10


class Sentinels(NamedTuple):
    """The codes at one end of a column, the most extreme first."""

    texts: list[str]
    is_refused: bool

    def list_options(self, spelling: str) -> list[str]:
        return [f"--missing-value {shlex.quote(f'{spelling}={text}')}" for text in self.texts]

    def describe_codes(self, spelling: str) -> str:
        start = f"column {spelling!r} often has the extreme value {' or '.join(self.texts)}"
        if self.is_refused:
            return (
                f"{start}, far from its other values, as a code for a missing value is; pass "
                "--missing-value COLUMN=VALUE, or --numeric COLUMN if it is a real value"
            )
        options = " ".join(f"--missing-value=COLUMN={text}" for text in self.texts)
        return f"{start}; if that is a code for a missing value, pass {options}"


def find_sentinels(values: Float32Array, counts: Int64Array, kind: NumericKind) -> list[Sentinels]:
    """values are a sample's distinct values in increasing order, and counts has their counts."""
    ends = [(values, counts), (values[::-1], counts[::-1])][: len(values)]
    find_codes = _find_date_code if kind == "date" else _find_number_codes
    return [found for end in ends if (found := find_codes(*end))]


def find_outside_code(value: np.float32, low: float, high: float) -> str | None:
    """Return the text of value if it is a code that lies apart from the range low to high."""
    text, gap = _format_value(value), max(low - float(value), float(value) - high)
    if value in (0, -1):  # a count may well begin at 0 in new rows
        return text if gap >= max(_MIN_GAP_STEP_COUNT, (high - low) / 4) else None
    is_apart = gap > (high - low) / 10 or value < 0 <= low
    is_code = _is_code(text) and not _SMALL_CODE.fullmatch(text)
    return text if is_code and is_apart and (value < 0) == (value < low) else None


def _find_date_code(values: Float32Array, counts: Int64Array) -> Sentinels | None:
    """An open end like 9999-12-31 is in the right order as it is, so it is not refused."""
    days = np.array(_SENTINEL_DATES, "datetime64[D]").astype(np.float64)
    matches = np.flatnonzero((days <= values[0]) & (values[0] <= days + 1))
    return (
        Sentinels([_SENTINEL_DATES[matches[0]]], False) if len(matches) and counts[0] > 1 else None
    )


def _find_number_codes(values: Float32Array, counts: Int64Array) -> Sentinels | None:
    """values begin at one end of the column."""
    texts = list(itertools.takewhile(_is_code, map(_format_value, values[:_MAX_CODE_COUNT])))
    for code_count in range(len(texts), 0, -1):
        if counts[:code_count].sum() > 1 and _is_isolated(values, counts, code_count):
            codes = texts[:code_count]
            return Sentinels(codes, codes == ["-1"] or not all(map(_SMALL_CODE.fullmatch, codes)))
    if not texts or counts[0] < 2:
        return None
    if _USUAL_CODE.fullmatch(texts[0]):
        return Sentinels(texts[:1], False)
    rest = values[len(texts) :]
    is_spike = len(rest) >= 2 * _MIN_DISTINCT_COUNT and counts[0] > 2 * np.median(counts)
    if is_spike and values[0] < 0 <= rest[0] and (len(texts) == 1 or texts[-1] != "-1"):
        return Sentinels(texts, False)
    return None


def _is_code(text: str) -> bool:
    return any(pattern.fullmatch(text) for pattern in (_USUAL_CODE, _SMALL_CODE, _OTHER_CODE))


def _format_value(value: np.float32) -> str:
    return _ROUNDED_CODES.get(value) or np.format_float_positional(value, trim="-")


def _is_isolated(values: Float32Array, counts: Int64Array, code_count: int) -> bool:
    """Return whether a gap that neither a long tail nor a cap has follows the first values."""
    code, rest = float(values[code_count - 1]), values[code_count:].astype(np.float64)
    if len(rest) < 2 or (code < 0) != (code < rest[0]):  # 999 below larger values is an amount
        return False
    gap, step = abs(code - rest[0]), float(np.median(abs(np.diff(rest))))
    if code < 0 <= rest[0]:
        return code <= -99 or gap >= _MIN_GAP_STEP_COUNT * step
    is_price_list = 2 * np.count_nonzero(np.floor(rest) % 10 == 9) > len(rest)
    is_coarse = step > 1 and (len(rest) < _MIN_DISTINCT_COUNT or abs(code) < 100)
    if is_price_list or is_coarse:
        return False
    ranks = counts[code_count:].cumsum()
    tail_width = abs(rest[0] - rest[np.searchsorted(ranks, _TAIL_SHARE * ranks[-1] + 1)])
    return bool(gap >= _MIN_GAP_STEP_COUNT * step and gap > 2 * tail_width)
