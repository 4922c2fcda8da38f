"""Finding the columns and records whose cells differ from those of a lineage."""

import itertools
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from exactring.datasets.stored_lineage import RangeHashes
from exactring.ingest.cells.hash_trees import RANGE_ENTRY
from exactring.numerics.sampling.ranges import merge_ranges

_MAX_LISTED_RANGE_COUNT = 5


class Difference(NamedTuple):
    column: str
    start: int
    stop: int
    is_edit: bool  # else the tool that saved the file may have caused it


def find_differences(expected: RangeHashes, actual: RangeHashes) -> list[Difference]:
    """Both have the same range_stops."""
    ranges, differences = list(itertools.pairwise([0, *expected.range_stops])), []
    empty = bytes(len(ranges) * RANGE_ENTRY.itemsize)
    for name in sorted(expected.columns.keys() | actual.columns.keys()):
        old, new = (
            np.frombuffer(x.columns.get(name, empty), RANGE_ENTRY) for x in (expected, actual)
        )
        is_edit = old["rounded"] != new["rounded"]
        is_edit |= (old["forms"] == new["forms"]) & (old["stable"] != new["stable"])
        # A tool empties only a cell like NA, and fills one only with such a text.
        is_edit |= old["stable_count"] > new["filled_count"]
        is_edit |= new["stable_count"] > old["filled_count"]
        is_edit &= name in expected.columns and name in actual.columns
        for index in np.flatnonzero(old["digest"] != new["digest"]):
            differences.append(Difference(name, *ranges[index], bool(is_edit[index])))
    return differences


def clip_differences(differences: Sequence[Difference], start: int, stop: int) -> list[Difference]:
    return [
        item._replace(start=max(start, item.start), stop=min(stop, item.stop))
        for item in differences
        if max(start, item.start) < min(stop, item.stop)
    ]


def describe_differences(differences: Sequence[Difference]) -> str:
    ranges = merge_ranges([(item.start, item.stop) for item in differences]).tolist()
    texts = [f"{start} to {stop - 1}" for start, stop in ranges[:_MAX_LISTED_RANGE_COUNT]]
    if other_count := len(ranges) - len(texts):
        texts.append(f"and {other_count} more ranges")
    names = sorted({item.column for item in differences})
    return f"among the records {', '.join(texts)}, the columns {names}"
