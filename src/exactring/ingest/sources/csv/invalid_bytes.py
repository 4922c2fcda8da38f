"""Cells that are not UTF-8, which only an excluded row may have."""

import numpy as np
import pyarrow as pa

from exactring.ingest.sources.chunk import Mask


def replace_invalid_bytes(table: pa.Table) -> tuple[pa.Table, Mask]:
    """Return the string columns of table with U+FFFD for invalid bytes, and the changed rows."""
    is_changed = np.zeros(table.num_rows, np.bool_)
    for index, name in enumerate(table.column_names):
        cells = table[name].combine_chunks()
        try:
            cells.validate(full=True)
        except pa.ArrowInvalid:
            contents = cells.view(pa.binary()).to_pylist()
            texts = [None if item is None else item.decode(errors="replace") for item in contents]
            pairs = zip(texts, contents, strict=True)
            is_changed |= [text is not None and text.encode() != item for text, item in pairs]
            table = table.set_column(index, name, pa.array(texts, pa.string()))
    return table, is_changed
