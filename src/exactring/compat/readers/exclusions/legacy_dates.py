"""Dates like 15/03/2020 and 2020-03, which reader versions 1 to 3 stored only as hashed texts."""

import math
import threading
from collections.abc import Sequence

import numpy as np

from exactring.compat.readers.exclusions.carried_exclusions import parse_valid_dates
from exactring.compat.readers.exclusions.date_spellings import find_date_texts
from exactring.compat.readers.exclusions.filters import floor_to_days
from exactring.compat.readers.exclusions.legacy_items import digest_date_order
from exactring.compat.readers.exclusions.local_days import restore_days
from exactring.compat.readers.exclusions.option_values import read_date
from exactring.datasets.stored_exclusions import StoredExclusion, subtract_items
from exactring.ingest.sources.arrow_types import SECONDS_PER_DAY
from exactring.ingest.sources.chunk import Column, Mask
from exactring.ingest.values.dates import count_period_days, list_date_formats

_ORDERS = "day-first", "month-first"
_SEARCH_LOCK = threading.Lock()  # one thread fills the cache of find_date_texts


class ReleasedDateMatcher:
    """Selects each day that a text of the "released" item names, in a column of dates."""

    def __init__(self, item: StoredExclusion, carried: Sequence[StoredExclusion]) -> None:
        self._item = item
        self._released_orders = {
            order
            for order in _ORDERS
            if not subtract_items(
                [digest_date_order(item.column, order)],
                [x for x in carried if x.kind == "distinct"],
            )
        }

    def match_rows(self, column: Column) -> Mask:
        """Raises CellError for a day that only one possible order of day and month excludes."""
        notation, name = column.notation, column.name
        texts: tuple[str, ...] = ()
        if notation.get_kind(name) == "date":
            with _SEARCH_LOCK:
                texts = find_date_texts(self._item, list_date_formats(column.rules, name))
        if not texts:
            return np.zeros(len(column.cells), np.bool_)
        days, order = (
            floor_to_days(parse_valid_dates(restore_days(column))),
            notation.find_date_order(name),
        )
        orders = self._released_orders.union(filter(None, [order])) or _ORDERS
        masks = [np.isin(days, _list_days(column, texts, item)) for item in orders]
        column.refuse_rows(
            masks[0] != masks[-1],
            "which an earlier release may have excluded, in another order of day and month; "
            f"pass --lift-exclusion {name}=DATE as it was written, and exclude it as an ISO date",
        )
        return masks[0]


def _list_days(column: Column, texts: tuple[str, ...], order: str) -> list[float]:
    """Return the first second of each day of texts. A text with one valid order has that."""
    formats, days = list_date_formats(column.rules, column.name), list[float]()
    for text in texts:
        readings = (read_date(column.name, text, column.rules, x) for x in (order, *_ORDERS))
        if (start := next(filter(math.isfinite, readings), None)) is not None:
            day_count = count_period_days(text, start, formats)
            days += [start + index * SECONDS_PER_DAY for index in range(day_count)]
    return days
