"""Inferring a column's kind from its first values, as text, so that CSV and Parquet agree."""

import re
from collections.abc import Sequence

from exactring.data.manifest import ColumnKind
from exactring.ingest.tables.dates import looks_like_date
from exactring.ingest.tables.numbers import CURRENCY_SYMBOLS

_NUMBER = (
    rf"[-+\u2212( {CURRENCY_SYMBOLS}]*"
    rf"(?:[.,]?\d+(?:[.,]\d*|[' ]\d{{3}})*(?:e[-+]?\d{{1,3}})?|inf|infinity)"
    rf"[-)% {CURRENCY_SYMBOLS}]*"
)
_NUMBER_PATTERN = re.compile(_NUMBER, re.IGNORECASE)
_QUANTITY_PATTERN = re.compile(rf"{_NUMBER}(?P<unit>[^\d]{{1,12}})", re.IGNORECASE)
# A leading zero, or more digits than a float holds exactly.
_CODE_PATTERN = re.compile(r"0\d+|-?\d{16,}")
_FRACTION_PATTERN = re.compile(r"-?\d*[.,]\d+")
_PLAIN_LINES_PATTERN = re.compile(r"(?:-?\d{1,30}(?:\.\d{1,30})?\n)+", re.ASCII)
_MAX_NUMBER_LENGTH = 64
_MIN_QUANTITY_COUNT = 16  # fewer distinct quantities, like "36 months", work well as categories


def infer_kind(texts: Sequence[str], date_format: str | None) -> ColumnKind:
    """Return the kind of most of the distinct canonical texts.

    A few other texts among numbers or dates make `prepare` stop at them. Falling back to
    categories would silently discard the order of the values.
    """
    if set(texts) <= {"true", "false"}:
        return "number"
    # The common case, without trying each pattern on each text.
    is_plain = date_format is None and _PLAIN_LINES_PATTERN.fullmatch("\n".join([*texts, ""]))
    short_texts = [text for text in texts if len(text) <= _MAX_NUMBER_LENGTH]
    is_date = (looks_like_date(text, date_format) for text in short_texts)
    if not is_plain and 2 * sum(is_date) > len(texts):
        return "date"
    if not any(map(_FRACTION_PATTERN.fullmatch, texts)) and any(
        map(_CODE_PATTERN.fullmatch, texts)
    ):
        return "text"
    if is_plain or 2 * sum(1 for text in short_texts if _NUMBER_PATTERN.fullmatch(text)) > len(
        texts
    ):
        return "number"
    matches = [_QUANTITY_PATTERN.fullmatch(text) for text in short_texts]
    units = {match["unit"] for match in matches if match}
    has_one_unit = len(matches) >= _MIN_QUANTITY_COUNT and all(matches) and len(units) == 1
    return "number" if has_one_unit else "text"
