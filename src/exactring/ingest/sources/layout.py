"""The values that the plan exchanges with the reader of a format."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from exactring.ingest.sources.request import Selection


class ByteRange(NamedTuple):
    """Whole records of a text file that is neither compressed nor transcoded."""

    start: int
    stop: int
    first_line: int
    ends_file: bool


class Span(NamedTuple):
    """Consecutive rows of a source. By default, all of them."""

    first_row: int = 0
    stop_group: int | None = None  # the row group after the last one
    byte_range: ByteRange | None = None  # replaces both in a source without row groups


class FileLayout(NamedTuple):
    """What the header or footer of a source shows."""

    selection: Selection
    row_groups: Sequence[tuple[int, int]] = ()  # the count of rows and of uncompressed bytes
    # Returns ranges of about the given size, or none for a small file.
    cut_ranges: Callable[[int], list[ByteRange]] | None = None
    separator: str | None = None
    typed_names: frozenset[str] = frozenset()  # the columns whose cells are never text
    range_index_name: str | None = None  # no column, but --ignore may name it
