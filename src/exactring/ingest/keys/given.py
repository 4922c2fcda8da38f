"""The exclusions that options or a job give for one column, read like its cells."""

import itertools
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np

from exactring.datasets.stored_exclusions import StoredExclusion
from exactring.ingest.keys.digest_tables import Rows, digest_texts, sort_rows
from exactring.ingest.keys.forms import ISO_DATE, ValueReading, ValueRows, digest_values
from exactring.ingest.keys.key_folding import list_number_spellings
from exactring.ingest.keys.ranges import describe_range, get_range_kind, read_filter
from exactring.ingest.keys.shapes import thin_sample
from exactring.ingest.options import ColumnFilter
from exactring.ingest.packed_texts import PackedTexts
from exactring.ingest.sources.chunk import Mask
from exactring.ingest.values.numbers import match_pattern
from exactring.ingest.values.text import build_text_array, parse_texts

MAX_EXAMPLE_COUNT = 5
_MAX_MISS_COUNT = 20
_NUMBER_OR_DATE_PART = r"(?i)\pN|\b(?:inf|infinity|nan)\b"


class GivenExclusions(NamedTuple):
    reading: ValueReading
    values: PackedTexts
    ranges: list[StoredExclusion]
    excludes_missing: bool

    def digest_values(self, is_categorical: bool) -> ValueRows:
        result = digest_values(self.reading, self.values, is_categorical)
        return result._replace(sample=thin_sample(result.sample, self.sample_range_ends()))

    def sample_range_ends(self) -> Rows:
        """They are excluded keys too."""
        ranges = (item for item in self.ranges if get_range_kind(item) != "date")
        ends = [end for item in ranges for end in (item.minimum, item.maximum) if end]
        return digest_values(self.reading, [end for end in ends if "." not in end]).sample

    def has_dates(self) -> bool:
        """Return whether a value is a date in a column of other texts too."""
        return self.reading.kind != "date" and any(
            match_pattern(build_text_array(x), ISO_DATE).any() for x in self.values.iterate_blocks()
        )

    def has_only_words(self) -> bool:
        """Return whether no value can be a number or a date."""
        blocks = map(build_text_array, self.values.iterate_blocks())
        return not any(match_pattern(item, _NUMBER_OR_DATE_PART).any() for item in blocks)

    def find_other_meaning(self, other: "GivenExclusions") -> str | None:
        """Return a value or range that means other keys in the reading of other."""

        def has_difference(texts: list[str]) -> bool:
            own, others = (digest_values(item.reading, texts).rows for item in (self, other))
            return not np.array_equal(own, others)

        blocks = ([x for x in block if not x.isalnum()] for block in self.values.iterate_blocks())
        if (texts := next(filter(has_difference, blocks), None)) is None:
            texts = [describe_range(item) for item in self.ranges if item not in other.ranges][:1]
        while (middle := len(texts) // 2) > 0:
            texts = texts[:middle] if has_difference(texts[:middle]) else texts[middle:]
        return texts[0] if texts else None

    def digest_spellings(self, is_missed: Mask) -> Rows:
        """Return the sorted digests of the categories that the missed values may have been."""
        column = self.reading.build_column([*itertools.compress(self.values, is_missed)])
        spellings = list_number_spellings(parse_texts(column).drop_null())
        return sort_rows(digest_texts(column.name, spellings))

    def describe_misses(self, is_missed: Mask) -> str:
        """is_missed has one item for each of values."""
        listed = itertools.islice(itertools.compress(self.values, is_missed), _MAX_MISS_COUNT + 1)
        count = np.count_nonzero(is_missed)
        return (
            f"the exclusion on column {self.reading.name!r} matches no record for {count} of "
            f"its {len(self.values)} values: {format_examples(listed, _MAX_MISS_COUNT)}"
        )


def read_filters(reading: ValueReading, filters: Iterable[ColumnFilter]) -> GivenExclusions:
    parts, ranges = list[Sequence[str]](), []
    for column_filter in filters:
        if column_filter.values is not None:
            parts.append(column_filter.values)
        elif isinstance(item := read_filter(reading, column_filter), list):
            parts.append(item)
        else:
            ranges.append(item)
    values = PackedTexts.from_texts(filter(None, map(str.strip, itertools.chain(*parts))))
    excludes_missing = len(values) < sum(map(len, parts))
    return GivenExclusions(reading, values, [*dict.fromkeys(ranges)], excludes_missing)


def format_examples(keys: Iterable[str], max_count: int = MAX_EXAMPLE_COUNT) -> str:
    texts = [*map(repr, dict.fromkeys(keys))]
    return ", ".join(texts[:max_count]) + ", ..." * (len(texts) > max_count)


def describe_variants(name: str, keys: Iterable[str], are_distinct: bool = False) -> str:
    start = f"column {name!r} has keys that differ from an excluded one only in their spelling"
    end = (
        ". The excluded spelling occurs beside them, so they are other keys and stay; if they are "
        "not, exclude them too"
    )
    return f"{start}: {format_examples(sorted(keys))}{end * are_distinct}"
