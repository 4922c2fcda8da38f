"""Hiding declared missing values from the search for a notation, in each of their spellings.

A code like 12/31/9999 or -999.00 may have the notation of another system.
"""

from collections.abc import Sequence

import pyarrow as pa
import pyarrow.compute as pc

from exactring.datasets.manifest import ValueRules
from exactring.ingest.values.dates import DateRules, match_missing_dates
from exactring.ingest.values.numbers import (
    list_sentinels,
    match_missing_numbers,
    remove_decorations,
)
from exactring.ingest.values.text import SPACES, build_text_array, list_missing_values


def remove_missing_evidence(texts: pa.Array, name: str, missing_values: Sequence[str]) -> pa.Array:
    """Return the cells texts of the column name, without those among missing_values."""
    values = list_missing_values(ValueRules(missing_values=tuple(missing_values)), name, ",")
    texts = pc.utf8_trim(pc.unique(texts), SPACES)
    texts = texts.filter(pc.invert(pc.is_in(texts, build_text_array(values))))
    # The number of a code like 9,999 itself depends on the decimal mark.
    if sentinels := {*list_sentinels(values)} & {*list_sentinels(values, ",")}:
        texts = texts.filter(~match_missing_numbers(remove_decorations(texts), sentinels))
    return texts.filter(~match_missing_dates(texts, values, DateRules()))
