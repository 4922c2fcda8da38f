"""Cells like 3/15/20, which are no dates without --date-format, but may be an excluded 20200315."""

import contextlib
import functools
import re
from collections.abc import Callable
from datetime import date

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.compat.readers.exclusions.carried_exclusions import convert_valid_cells
from exactring.compat.readers.version_rules import (
    get_date_like_pattern,
)
from exactring.ingest.sources.arrow_types import has_text_type
from exactring.ingest.sources.chunk import Column, Mask, convert_to_mask
from exactring.ingest.values.dates import (
    get_month_number,
    parse_dates,
)
from exactring.ingest.values.numbers import match_pattern
from exactring.ingest.values.text import SPACES, build_text_array

_FIELD_ORDERS = {2: ("my", "ym"), 3: ("dmy", "mdy", "ymd")}  # by the count of fields


def refuse_unreadable_dates(column: Column, match_forms: Callable[[pa.Array], Mask]) -> None:
    """Raise CellError for an unreadable date if match_forms selects one of its packed readings."""
    if not has_text_type(column.cells):
        return
    texts = pc.utf8_trim(column.cells, SPACES)
    pattern = f"^{get_date_like_pattern(column.notation)}$"
    if not (is_date_like := match_pattern(texts, pattern)).any():
        return
    days = pc.replace_substring_regex(texts, r"\d\d?:\d\d[\d:.]*", " ")
    distinct_days = pc.unique(days.filter(is_date_like))
    readings = list(map(_list_packed_readings, distinct_days.to_pylist()))
    if 2 * sum(map(bool, readings)) <= len(readings):  # codes like 20-45-77
        return
    owners = np.repeat(np.arange(len(readings)), list(map(len, readings)))
    is_excluded = match_forms(build_text_array(form for forms in readings for form in forms))
    is_refused = convert_to_mask(pc.is_in(days, distinct_days.take(owners[is_excluded]))).copy()
    if len(rows := np.flatnonzero(is_refused)) > 0:
        dates = convert_valid_cells(column.take_rows(rows), lambda x: pa.array(parse_dates(x)))
        is_refused[rows] = convert_to_mask(dates.is_null())
    column.refuse_rows(
        is_refused,
        "which cannot be read as a date, but may be an excluded day or month like 20200131 or "
        "202001; export the column as before or as ISO dates, or exclude this spelling too",
    )


@functools.lru_cache(maxsize=1 << 15)  # each chunk has mostly the same dates
def _list_packed_readings(text: str) -> tuple[str, ...]:
    """Return YYYYMM and YYYYMMDD for each valid order of the fields of text, and each century."""
    words = re.findall(r"[0-9]+|[a-z]+", re.sub(r"^(\d{4})(\d\d)(\d\d)", r"\1 \2 \3", text.lower()))
    fields = [word for word in words if word.isdecimal() or get_month_number(word)][:3]
    forms: list[str] = []
    for order in _FIELD_ORDERS.get(len(fields), ()):
        parts = dict(zip(order, fields, strict=True))
        year, month = parts["y"], get_month_number(parts["m"]) or parts["m"]
        for century in {2: ("19", "20"), 4: ("",)}.get(len(year), ()):
            with contextlib.suppress(ValueError, OverflowError):
                packed = f"{date(int(century + year), int(month), int(parts.get('d', 1))):%Y%m%d}"
                forms += [packed[:6], *[packed] * ("d" in parts)]
    return tuple(forms)
