"""Consecutive raw rows, with what is needed to interpret their cells and to locate them."""

import functools
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from typing import Any, Literal, NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import DTypeLike, NDArray

from exactring.datasets.manifest import ValueRules
from exactring.errors import InputError
from exactring.ingest.sources.arrow_types import simplify_cells
from exactring.ingest.values.notation import Notation
from exactring.job.arrays import Int64Array

Mask = NDArray[np.bool_]
Cause = Literal[
    "number", "date", "percent", "decimal-mark", "grouping", "label", "weight", "type", "other"
]

_MAX_QUOTED_LENGTH = 80
_MAX_LISTED_ROW_COUNT = 5


class CellError(InputError):
    """Values that do not fit the type of the column column_name, in the rows of is_invalid."""

    def __init__(
        self,
        message: str,
        column_name: str = "",
        is_invalid: Mask | None = None,
        cause: Cause = "other",
    ) -> None:
        super().__init__(message)
        self.column_name, self.is_invalid, self.cause = column_name, is_invalid, cause


@dataclass(frozen=True)
class Column:
    name: str  # normalized
    spelling: str  # as in the file
    cells: pa.Array
    rules: ValueRules = field(default_factory=ValueRules)
    notation: Notation = field(default_factory=Notation)
    describe_row: Callable[[int], str] = "value {}".format
    stacked_names: Sequence[str] = ()  # if cells holds several columns end to end
    # The results of encode_texts and list_distinct_cells, once they were called
    encodings: dict[str, Any] = field(default_factory=dict, init=False, repr=False, compare=False)

    def take_rows(self, rows: Int64Array) -> "Column":
        """Return the column of the given increasing row numbers."""
        if len(rows) == len(self.cells):
            return self
        return replace(
            self,
            cells=simplify_cells(self.cells.take(rows)),  # the other rows' bytes may be no text
            describe_row=lambda row: self.describe_row(int(rows[row])),
        )

    def refuse_rows(self, is_invalid: Mask, problem: str, cause: Cause = "other") -> None:
        """Raise InputError for the first row where is_invalid is true, if there is one."""
        if is_invalid.any():
            row = int(is_invalid.argmax())
            try:
                value = self.cells[row].as_py()
            except (ValueError, OverflowError):  # nanoseconds or years that datetime lacks
                value = self.cells[row].cast(pa.string()).as_py()
            text = "no value" if value is None else repr(str(value)[:_MAX_QUOTED_LENGTH])
            raise CellError(
                f"{self.describe_row(row)}: column {self.spelling!r} has {text}, {problem}",
                self.name,
                is_invalid,
                cause,
            )


class ReadCursor(NamedTuple):
    """The position after a chunk, from which a reader can continue."""

    source_index: int
    block_count: int  # of the source so far, also those without rows
    source_row_count: int
    row_count: int  # of all sources so far
    summary_state: bytes  # of the source's SummaryFinder


_START = ReadCursor(0, 0, 0, 0, b"")


class CsvRows(NamedTuple):
    """The raw form of a chunk's rows, with their unread columns."""

    read_fields: Callable[[int], list[str]]
    is_last: bool  # whether the chunk ends its file
    footer_count: int  # of the non-empty lines that were skipped below it
    probe_names: list[str]  # the columns whose running sums find the summary rows
    amounts: NDArray[np.float64]  # their value and unit, by column and row
    # Else only a file's first and last rows are checked, so that an earlier dataset rebuilds.
    searches_all_rows: bool = True


@dataclass(frozen=True)
class Chunk:
    source_name: str
    spellings: dict[str, str]  # by normalized name, for all named columns of the file
    table: pa.Table  # the requested columns, under their normalized names
    describe_row: Callable[[int], str]  # locates a row of table
    separator: str | None = None  # of a CSV file
    csv_rows: CsvRows | None = None
    summaries: dict[int, str] = field(
        default_factory=dict
    )  # why these rows of table are no records
    # The rows of table with bytes that are not UTF-8, and what builds the error for one.
    undecodable: tuple[Int64Array, Callable[[int], InputError]] | None = None
    notation: Notation = field(default_factory=Notation)
    first_index: int = 0  # the global index of the first row of table
    cursor: ReadCursor = _START
    rows: Int64Array | None = None  # the rows of table that belong to the chunk, or None for all
    stored_table: pa.Table | None = None  # a typed source's table before its types were converted
    line_count: int = 0  # of a CSV block, with the lines that are no records
    # The number_columns of a CSV file whose floats may have had a decimal point in the text.
    fraction_names: frozenset[str] = frozenset()
    # In a rebuild, a table beside many deleted records has one chunk for each range of records.
    record_range: range | None = None
    is_table_repeated: bool = False  # true for all those chunks but the first

    @property
    def row_count(self) -> int:
        return int(self.table.num_rows) if self.rows is None else len(self.rows)

    @functools.cached_property
    def _row_mask(self) -> Mask:
        mask = np.zeros(self.table.num_rows, np.bool_)
        mask[self.rows] = True
        return mask

    def get_column(self, name: str, rules: ValueRules) -> Column:
        return self.stack_columns([name], rules)

    def stack_columns(self, names: Sequence[str], rules: ValueRules) -> Column:
        """Join columns of one type end to end. Only the first one's rows can be described."""
        name = names[0]
        parts = [part for item in names for part in self.table[item].chunks if len(part) > 0]
        if pa.types.is_dictionary(parts[0].type):
            parts = [simplify_cells(part) for part in parts]
        cells = self.notation.normalize_cells(
            parts[0] if len(parts) == 1 else pa.concat_arrays(parts)
        )
        column = Column(
            name, self.spellings[name], cells, rules, self.notation, self.describe_row, names
        )
        if (rows := self.rows) is None:
            return column
        bits = pa.py_buffer(np.packbits(np.tile(self._row_mask, len(names)), bitorder="little"))
        # Unlike take, filter copies runs of rows.
        cells = cells.filter(pa.Array.from_buffers(pa.bool_(), len(cells), [None, bits]))
        return replace(
            column,
            cells=simplify_cells(cells),  # the other rows' bytes may be no text
            describe_row=lambda row: self.describe_row(int(rows[row % len(rows)])),
        )

    def refuse_footer(self) -> None:
        """Raise InputError if the chunk includes a row of totals or another summary.

        It also refuses a row of undecodable.
        """
        if self.undecodable is not None:
            invalid_rows, build_error = self.undecodable
            if self.rows is not None:
                invalid_rows = np.intersect1d(invalid_rows, self.rows)
            if len(invalid_rows) > 0:
                raise build_error(int(invalid_rows[0]))
        rows = np.fromiter(self.summaries, np.int64)
        if self.rows is not None and len(rows) > 0:
            rows = rows[np.isin(rows, self.rows)]
        if len(rows) == 0:
            return
        first, row_count = int(rows[0]), self.table.num_rows
        indices = self.first_index + rows[:_MAX_LISTED_ROW_COUNT]
        options = " ".join(f"--exclude-rows {index}:{index + 1}" for index in indices)
        advice = f"remove the {'line' if self.separator else 'row'}, or pass to `prepare` {options}"
        if (
            self.separator
            and self.csv_rows
            and self.csv_rows.is_last
            and len(rows) == row_count - first
        ):
            advice = f"pass --footer-rows {len(rows) + self.csv_rows.footer_count} to skip it"
        elif len(rows) > 1:
            advice += f" or --exclude-value COLUMN=CAPTION for the {len(rows)} such rows near it"
        raise InputError(
            f"{self.describe_row(first)} {self.summaries[first]}, so it is a footer or subtotal "
            f"and not a record; {advice}. If every line is a record, pass --footer-rows 0"
        )

    def take_rows(self, rows: Int64Array) -> "Chunk":
        """Return the chunk of the given increasing row numbers."""
        if len(rows) == self.row_count:
            return self
        return replace(self, rows=rows if self.rows is None else self.rows[rows])


def allocate_array(shape: tuple[int, ...], dtype: DTypeLike) -> NDArray[Any]:
    """Like np.empty, from Arrow's pool, which reuses large buffers without page faults."""
    buffer = pa.allocate_buffer(math.prod(shape) * np.dtype(dtype).itemsize)
    return np.ndarray(shape, dtype, buffer)


def convert_to_mask(condition: pa.Array) -> Mask:
    """Return an Arrow boolean array as a NumPy one, with null as false."""
    return convert_to_numpy(condition.fill_null(False) if condition.null_count else condition)


def convert_to_numpy(values: pa.Array) -> NDArray[Any]:
    """Return an array that may be read-only, with null as NaN."""
    is_number = pa.types.is_floating(values.type) or pa.types.is_signed_integer(values.type)
    if is_number and len(values) > 0 and values.null_count == 0:  # without releasing the GIL
        dtype = np.dtype(
            f"{'f' if pa.types.is_floating(values.type) else 'i'}{values.type.byte_width}"
        )
        return np.frombuffer(
            values.buffers()[1], dtype, len(values), values.offset * dtype.itemsize
        )
    array: NDArray[Any] = values.to_numpy(zero_copy_only=False)
    return array
