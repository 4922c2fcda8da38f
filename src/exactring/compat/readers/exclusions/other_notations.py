"""The cells that stored exclusions select in a notation that `rebuild` may not find again.

It reads no excluded record, although those may have decided how `prepare` compared their cells.
"""

import itertools
from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from exactring.compat.readers.exclusions.carried_exclusions import StoredMatcher, match_valid_cells
from exactring.compat.readers.exclusions.filters import compare_texts
from exactring.datasets.stored_exclusions import VARIANT_KINDS, StoredExclusion
from exactring.datasets.stored_notation import ExclusionReading
from exactring.ingest.sources.chunk import Column, Mask
from exactring.ingest.values.notation import FixedNotation, NumberFormat


def match_in_other_notations(
    column: Column, items: Sequence[StoredExclusion], reading: ExclusionReading | None
) -> Mask:
    """items are the exclusions of column, and reading says how their values were read."""
    is_match = np.zeros(len(column.cells), np.bool_)
    kind = reading.kind if reading else column.notation.get_kind(column.name)
    matchers = [StoredMatcher(x).match_rows for x in items if x.kind not in VARIANT_KINDS]
    for mark, order in itertools.product(".,", ("day-first", "month-first")):
        cells = replace(column, notation=FixedNotation(kind, NumberFormat(mark), order))
        for match_rows in matchers:
            is_match |= match_valid_cells(cells, match_rows)[0]
    # A stored range does not say that ends like 19,0 were compared as text.
    for item in (x for x in items if x.kind == "range" and reading and reading.kind == "text"):
        ends = {"greater_equal": item.minimum, "less_equal": item.maximum}
        masks = [compare_texts(column, name, end) for name, end in ends.items() if end is not None]
        is_match |= np.logical_and.reduce(masks)
    return is_match
