"""Days like 20200301, which are numbers without --date-format, in an excluded month like 202003."""

from collections.abc import Callable

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.ingest.sources.chunk import Column, Mask, convert_to_mask
from exactring.ingest.values.numbers import match_pattern
from exactring.ingest.values.text import encode_texts

PACKED_MONTH = r"(?:19|20)\d\d(?:0[1-9]|1[0-2])"
_PACKED_DAY = rf"^(?:{PACKED_MONTH}(?:0[1-9]|[12]\d|3[01])|99991231)$"
_SAMPLE_ROW_COUNT = 16  # suffices to rule out most columns


def refuse_packed_days(column: Column, match_months: Callable[[pa.Array], Mask]) -> None:
    """If column has only packed days, raise CellError for those that match_months selects."""
    sample = column.take_rows(np.arange(min(len(column.cells), _SAMPLE_ROW_COUNT)))
    if not (_has_only_days(sample) and _has_only_days(column)):
        return
    texts, codes = encode_texts(column)
    is_refused = convert_to_mask(texts.is_valid()).copy()
    is_refused[is_refused] = match_months(pc.utf8_slice_codeunits(texts.drop_null(), 0, 6))
    column.refuse_rows(
        is_refused[codes],
        "in a column of days like 20200131, but an exclusion names months like 202001; export the "
        "column as before, or exclude those days instead, with --lift-exclusion if it carries over",
    )


def _has_only_days(column: Column) -> bool:
    return bool(match_pattern(encode_texts(column)[0].drop_null(), _PACKED_DAY).all())
