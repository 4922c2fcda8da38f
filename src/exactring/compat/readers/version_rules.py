"""What each of the reader versions 1 to 4 changes in the shared parts of ingest/."""

import contextlib
import functools
from collections.abc import Iterable, Iterator, Sequence

import numpy as np
import pyarrow as pa

from exactring.datasets.stored_notation import CellReading
from exactring.ingest.fit.inference import InferenceRules
from exactring.ingest.sources.arrow_types import has_text_type
from exactring.ingest.sources.file_rules import FileRules
from exactring.ingest.values.key_shapes import may_have_marks
from exactring.ingest.values.notation import Notation, ParseRules
from exactring.ingest.values.numbers import list_sentinels

LAST_READER_VERSION, LAST_FORMAT_VERSION = 4, 3


def get_file_rules(reader_version: int) -> FileRules:
    return FileRules(
        finds_typed_summaries=reader_version > 2,
        finds_inner_summaries=reader_version > 3,
        reads_all_xz_streams=reader_version > 3,
        refuses_zero_bytes=reader_version > 3,
        refuses_joined_cells=reader_version > 3,
        refuses_altered_columns=reader_version > 3,
        confirms_non_records=reader_version > 3,
        confirms_decimal_points=reader_version > 3,
    )


def get_inference_rules(reader_version: int) -> InferenceRules:
    return InferenceRules(
        knows_periods=reader_version > 1,
        knows_printed_numbers=reader_version > 1,
        knows_rare_dates=reader_version > 2,
        knows_number_variants=reader_version > 3,
        knows_durations=reader_version > 3,
        knows_partial_dates=reader_version > 3,
        limits_shared_formats=reader_version > 3,
        knows_hyphenated_codes=False,
    )


def get_date_like_pattern(notation: Notation) -> str:
    return get_inference_rules(get_frozen_notation(notation).reader_version).build_date_pattern()


class FrozenNotation(Notation):
    """A notation with a reader version, and with the readings that its exclusions record."""

    def __init__(self, reader_version: int) -> None:
        super().__init__()
        self.reader_version = reader_version
        self.parse_rules = ParseRules(
            matches_converted_missing_values=reader_version > 1,
            matches_respelled_missing_values=reader_version > 3,
            refuses_misplaced_currencies=reader_version > 3,
            refuses_respelled_labels=reader_version > 3,
            divides_percentages_exactly=reader_version > 3,
            has_exact_keys=reader_version > 3,
        )

    def override_sentinels(
        self, name: str, cells: pa.Array, missing_values: tuple[str, ...]
    ) -> tuple[float, ...] | None:
        if self.reader_version == 1:
            return _list_version_1_sentinels(missing_values)
        if self.reader_version > 3:
            return None
        with_point, with_comma = (list_sentinels(missing_values, mark) for mark in ".,")
        # The result depends on the cells of one chunk.
        needs_mark = with_point != with_comma and has_text_type(cells) and may_have_marks(cells)
        has_comma = needs_mark and self.find_number_format(name).decimal_mark == ","
        return with_comma if has_comma else with_point

    def is_mark_undecided(self, name: str, shape: str) -> bool:
        """Return whether nothing decides the mark of such keys, and their file may have either."""
        return False

    def list_undecided_shapes(self, name: str) -> list[str]:
        """Return the shapes like 1.234 whose mark in find_text_mark no option or number shows."""
        return []

    def find_column_mark(self, name: str) -> str | None:
        """Return the decimal mark that the cells of this column show, also if they are keys."""
        return None

    def is_mark_inherited(self, name: str, shape: str) -> bool:
        """Return whether only the other numbers of an earlier input give such keys their mark."""
        return False

    def get_stored_readings(self, name: str) -> Sequence[CellReading]:
        """Return the readings of earlier datasets in which exclusions compare this column too."""
        return ()

    def record_keys(self, name: str, readings: Iterable[CellReading]) -> None:
        """Record how the cells of a key file were read."""

    def record_selection(self, name: str, readings: Iterable[CellReading]) -> None:
        """Record how the values of an exclusion, or the cells that it selects, were read."""

    def read_files(self, name: str) -> Iterator[Iterator[pa.Array]]:
        """Yield the cells of this column for each file of the input, in parts."""
        return iter(())


_NOTATION_WITHOUT_FILE = FrozenNotation(4)


def get_frozen_notation(notation: Notation) -> FrozenNotation:
    """Return the version and the readings of notation. One of an option or a key file has none."""
    return notation if isinstance(notation, FrozenNotation) else _NOTATION_WITHOUT_FILE


@functools.lru_cache(maxsize=1 << 14)
def _list_version_1_sentinels(missing_values: tuple[str, ...]) -> tuple[float, ...]:
    sentinels = []
    for text in missing_values:
        with contextlib.suppress(ValueError):
            sentinels.append(float(text.replace(",", ".")))
    return tuple(sentinel for sentinel in sentinels if not np.isnan(sentinel))
