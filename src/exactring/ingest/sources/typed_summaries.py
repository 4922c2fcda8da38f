"""The last rows of a Parquet file as text, if they may hold a total, for SummaryFinder.

A spreadsheet that was converted whole, or a ROLLUP query, leaves such a row at the end.
"""

import pyarrow as pa
import pyarrow.compute as pc

from exactring.ingest.sources.arrow_types import has_text_type, simplify_cells
from exactring.ingest.sources.chunk import CsvRows
from exactring.ingest.sources.csv.summary_rows import choose_probes, is_caption, read_amounts
from exactring.ingest.values.numbers import has_number_type

_TAIL_ROW_COUNT = 16
_SAMPLE_ROW_COUNT = 256


def describe_last_rows(table: pa.Table, spellings: dict[str, str]) -> CsvRows | None:
    """table ends its file. Return None unless its last row has a caption or an unusual null."""
    tail = table.slice(max(0, table.num_rows - _TAIL_ROW_COUNT))
    if tail.num_rows < 2 or tail.num_columns < 2 or not any(map(_has_unusual_end, tail.columns)):
        return None
    names = [name for name in table.column_names if _may_hold_amounts(table[name])]
    if not names:
        return None
    probes = choose_probes(_convert_to_texts(table.select(names)[:_SAMPLE_ROW_COUNT]))
    return CsvRows(
        lambda row: [_format_cell(cells[row]) for cells in table.columns],
        True,
        0,
        [spellings[name] for name in probes],
        read_amounts(_convert_to_texts(table.select(probes))),
    )


def _has_unusual_end(cells: pa.ChunkedArray) -> bool:
    last = cells[-1]
    if not last.is_valid:
        return bool(2 * cells.null_count < len(cells))
    is_text = has_text_type(cells) or pa.types.is_dictionary(cells.type)
    return is_text and is_caption(_format_cell(last))


def _may_hold_amounts(cells: pa.ChunkedArray) -> bool:
    return has_text_type(cells) or has_number_type(cells)


def _convert_to_texts(table: pa.Table) -> pa.Table:
    columns = (simplify_cells(cells.combine_chunks()) for cells in table.columns)
    # The last digit of a float is noise, which a sum of other summands need not share.
    rounded = (
        pc.round(cells.cast(pa.float64()), 6) if pa.types.is_floating(cells.type) else cells
        for cells in columns
    )
    return pa.table([cells.cast(pa.large_string()) for cells in rounded], table.column_names)


def _format_cell(cell: pa.Scalar) -> str:
    if pa.types.is_temporal(cell.type):  # Python cannot hold every one, and it is no caption
        return "0" if cell.is_valid else ""
    value = cell.as_py()
    if value is None or value != value:
        return ""
    return str(int(value) if isinstance(value, bool) else value).strip()
