"""`evaluate --by`: the metrics of the rows with each value of a column."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from typing import Generic, TypeVar

import numpy as np

from exactring.errors import InputError
from exactring.ingest.options import normalize_name
from exactring.ingest.sources.chunk import Column
from exactring.ingest.values.text import encode_texts
from exactring.job.arrays import Int64Array

MAX_SEGMENT_COUNT = 10_000  # for each column

SegmentColumns = str | Sequence[str] | None
Accumulator = TypeVar("Accumulator")


class SegmentTable(Generic[Accumulator]):
    """One accumulator for each value of each of the columns by. A repeated name counts once."""

    def __init__(self, by: SegmentColumns, create_accumulator: Callable[[], Accumulator]) -> None:
        names = [by] if isinstance(by, str) else by or ()
        self.column_names = list({normalize_name(name): name for name in names}.values())
        self._accumulators: list[dict[str | None, Accumulator]] = [
            defaultdict(create_accumulator) for _ in self.column_names
        ]

    def split_rows(self, columns: Sequence[Column]) -> Iterator[tuple[Accumulator, Int64Array]]:
        """Yield each segment's accumulator and rows. columns are those of column_names."""
        for name, column in zip(self.column_names, columns, strict=True):
            texts, codes = encode_texts(column)
            order = np.argsort(codes, kind="stable")
            for rows in np.split(order, np.flatnonzero(np.diff(codes[order])) + 1):
                yield self.get_accumulator(name, texts[int(codes[rows[0]])].as_py() or None), rows

    def get_accumulator(self, column_name: str, value: str | None) -> Accumulator:
        accumulators = self._accumulators[self.column_names.index(column_name)]
        if len(accumulators) >= MAX_SEGMENT_COUNT and value not in accumulators:
            raise InputError(f"--by {column_name}: the column has over {MAX_SEGMENT_COUNT} values")
        return accumulators[value]

    def list_segments(self) -> Iterator[tuple[str, str | None, Accumulator]]:
        """Yield column, value and accumulator, by column and value with the missing one last."""
        for name, accumulators in zip(self.column_names, self._accumulators, strict=True):
            for value in sorted(accumulators, key=lambda value: (value is None, value)):
                yield name, value, accumulators[value]
