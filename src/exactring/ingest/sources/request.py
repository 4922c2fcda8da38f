"""Which columns a pass over the input needs, checked against each file's header."""

import difflib
import re
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from exactring.errors import InputError
from exactring.ingest.options import Dialect, normalize_name
from exactring.ingest.sources.file_rules import FileRules
from exactring.ingest.sources.source import Source, Warn

MAX_COLUMN_COUNT = 4096
_MAX_LISTED_COLUMNS = 60
_HEADER_HINT = ". If the file has no header row, pass --column-names NAME,..."
# As pandas, Dask and R write a row index.
_INDEX_NAME = re.compile(r"|__index_level_\d+__|__null_dask_index__|unnamed: [\d.]+|\.\.\.\d+")


@dataclass(frozen=True, kw_only=True)
class ReadRequest:
    required_columns: Sequence[str]
    ignored_columns: frozenset[str] | None  # normalized; None ignores all that are not required
    label: str | None  # normalized
    dialect: Dialect
    warn: Warn
    file_rules: FileRules = field(default_factory=FileRules)
    optional_columns: frozenset[str] = frozenset()  # normalized; read if the file has them
    # Normalized. Their text is not needed, so a CSV block may give their plain numbers as floats.
    number_columns: frozenset[str] = frozenset()
    # Called with one of number_columns and the file's separator: whether 1.234 is a fraction.
    has_decimal_point: Callable[[str, str], bool] = lambda _name, _separator: False
    max_batch_row_count: int | None = None  # a hint, if only the first rows may be needed
    prefers_large_chunks: bool = False  # of a CSV file: faster on many threads, for more memory
    has_large_chunks: bool = False  # of Parquet: more memory, and fewer waits for the GIL
    needs_cells: bool = True  # else a CSV chunk only has its row count and its csv_rows
    converts_periods: bool = True  # else a pandas Period is its ordinal number
    keeps_invalid_bytes: bool = False  # until Chunk.refuse_footer, since the row may be excluded
    keeps_blank_rows: bool = False  # else a CSV row of bare separators is no record
    missing_values: Sequence[str] = ()  # those of ValueRules
    # Called with the normalized name of each required column that is a row index.
    report_index: Callable[[str], None] = lambda _: None

    def select_columns(
        self, source: Source, header: Sequence[str], index_names: Sequence[str] = ()
    ) -> "Selection":
        """Raises InputError if header has a name twice, or lacks a required column.

        index_names are the columns that the file declares as the index of a data frame.
        """
        required = {normalize_name(name): name for name in self.required_columns}
        spellings = {normalize_name(name): name for name in source.partition_values}
        present = spellings | {normalize_name(spelling): spelling.strip() for spelling in header}
        if absent := [spelling for name, spelling in required.items() if name not in present]:
            error = build_missing_column_error(source.name, absent, present)
            is_headerless = source.format == "csv" and not required.keys() & present.keys()
            raise InputError(f"{error}{_HEADER_HINT if is_headerless else ''}")
        positions: dict[str, int] = {}
        for position, spelling in enumerate(header):
            name = normalize_name(spelling)
            is_index = is_index_name(name) or spelling in index_names
            if is_index and name in required:
                self.report_index(name)
            elif is_index:
                if name and not is_index_name(name):
                    spellings[name] = spelling.strip()
                if self._is_requested(name):
                    self.warn(
                        f"column {spelling or position + 1!r} has no name, or is a row index, and "
                        "is ignored; pass --numeric COLUMN or --categorical COLUMN to use an index"
                    )
                continue
            spellings[name] = spelling.strip()
            if name in positions:
                raise InputError(f"{source.name} has column {spelling!r} twice, ignoring case")
            if name in required or name in self.optional_columns or self._is_requested(name):
                positions[name] = position
        if len(positions) > MAX_COLUMN_COUNT:
            raise InputError(
                f"{source.name} has {len(positions)} columns; the limit is {MAX_COLUMN_COUNT}"
            )
        return Selection(spellings, positions)

    def _is_requested(self, name: str) -> bool:
        return self.ignored_columns is not None and name not in self.ignored_columns


@dataclass(frozen=True)
class Selection:
    spellings: dict[str, str]  # by normalized name, for all named columns
    positions: dict[str, int]  # by normalized name, for the columns to read


def is_index_name(name: str) -> bool:
    return bool(_INDEX_NAME.fullmatch(name))


def build_missing_column_error(
    source_name: str, names: str | Sequence[str], spellings: dict[str, str]
) -> InputError:
    names = [names] if isinstance(names, str) else names

    def describe_name(name: str) -> str:
        similar = difflib.get_close_matches(normalize_name(name), spellings, n=1)
        return f"{name!r} (is it {spellings[similar[0]]!r}?)" if similar else repr(name)

    absent = ", nor ".join(map(describe_name, names[:_MAX_LISTED_COLUMNS]))
    listed = [spelling[:80] for spelling in spellings.values()][:_MAX_LISTED_COLUMNS]
    return InputError(f"{source_name} has no column {absent}; its columns are {listed}")
