"""The rows of a chunk that `prepare` does not exclude."""

import functools
from collections.abc import Callable, Sequence
from dataclasses import replace
from pathlib import Path
from typing import Literal, NamedTuple, Protocol

import msgspec
import numpy as np
import pyarrow as pa

from exactring.datasets.manifest import ValueRules
from exactring.datasets.stored_exclusions import (
    EXCLUSIONS_NAME,
    VARIANT_KINDS,
    StoredExclusion,
    StoredExclusions,
    encode_exclusions,
    merge_exclusions,
)
from exactring.datasets.stored_notation import StoredNotation
from exactring.errors import InputError, MismatchError
from exactring.files import write_durably
from exactring.ingest.exclusions.carried_exclusions import (
    StoredMatcher,
    digest_filters,
    digest_tokens,
)
from exactring.ingest.exclusions.filters import RowMatcher
from exactring.ingest.key_variants import VariantMatcher
from exactring.ingest.options import PrepareOptions, normalize_name
from exactring.ingest.tables.chunk import Chunk, Mask
from exactring.ingest.tables.values.text import build_text_array
from exactring.numerics.sampling.excluded_records import ExcludedRecords
from exactring.numerics.sampling.ranges import convert_ranges_to_mask, merge_ranges

# What the input has for excluded records. "unchanged": rows with any cells. "blank": some are CSV
# rows of bare separators, which are otherwise no records. "absent": no row for any of them.
ExcludedRowForm = Literal["unchanged", "blank", "absent"]


class IncludedRows(NamedTuple):
    chunk: Chunk  # the included rows only
    is_included: Mask  # for each record from chunk.first_index on


class RowChecker(Protocol):
    """Checks of `rebuild` that the dataset hash does not imply. They raise MismatchError."""

    column_names: list[str]  # that the original's exclusions read

    def check_rows(self, rows: IncludedRows, rules: ValueRules) -> None:
        """Called in every pass, on any thread."""

    def finish_checks(self) -> None: ...


class OriginalDataset(NamedTuple):
    """The dataset that `rebuild` repeats. Its excluded records replace every exclusion option."""

    dataset_hash: str
    excluded_records: ExcludedRecords
    exclusions: StoredExclusions
    checker: RowChecker
    row_form: ExcludedRowForm = "unchanged"
    notation: StoredNotation | None = None  # decides what only erased records showed


class RowSelector:
    """Cells of excluded rows are never interpreted, so they may be invalid.

    carried are the exclusions of an earlier dataset, which apply besides those of options.
    """

    STATE_FIELDS = "_filter_matchers", "_variant_matchers"

    def __init__(
        self,
        options: PrepareOptions,
        rules: ValueRules,
        carried: Sequence[StoredExclusion] = (),
        original: OriginalDataset | None = None,
    ) -> None:
        self._rules, self._original, self._carried = rules, original, carried
        self._excluded_ranges = merge_ranges(options.excluded_rows)
        self._filter_matchers = [RowMatcher(item, rules, True) for item in options.excluded_filters]
        self._matchers: list[tuple[str, RowMatcher | StoredMatcher | VariantMatcher]] = [
            (normalize_name(item.column), matcher)
            for item, matcher in zip(options.excluded_filters, self._filter_matchers, strict=True)
        ]
        keys: dict[str, list[pa.Array]] = {
            item.column: [] for item in carried if item.kind == "text"
        }
        for item, matcher in zip(options.excluded_filters, self._filter_matchers, strict=True):
            if len(matcher.text_keys) > 0:
                keys.setdefault(normalize_name(item.column), []).append(matcher.text_keys)
        self._variant_matchers = [
            VariantMatcher(name, pa.concat_arrays([build_text_array([]), *parts]), carried)
            for name, parts in keys.items()
        ]
        self._matchers += [
            (normalize_name(item.column), StoredMatcher(item))
            for item in carried
            if item.kind not in VARIANT_KINDS
        ]
        self._matchers += [(normalize_name(item.name), item) for item in self._variant_matchers]
        # Then a matcher that parses cells sees no row that another one excludes by its text.
        self._matchers.sort(key=lambda item: item[1].interprets_cells)
        self.column_names = [name for name, _ in self._matchers]  # that the exclusions read
        self.exclusions = StoredExclusions(
            items=merge_exclusions([*carried, *digest_filters(options.excluded_filters, rules)]),
            lifted_columns=tuple(
                sorted({normalize_name(text.split("=")[0]) for text in options.lifted_exclusions})
            ),
        )
        self.keeps_blank_rows = original is not None and original.row_form == "blank"
        if options.format_version == 1 and options.preprocessing is None:
            self.exclusions = StoredExclusions()  # it repeats the files of the first release
        if original is not None:
            self.exclusions = original.exclusions
            self.column_names = original.checker.column_names
        # If set, it receives the excluded rows of each chunk, on any thread.
        self.inspect_excluded: Callable[[Chunk], None] | None = None

    def select_rows(self, chunk: Chunk) -> IncludedRows:
        rows = self._find_included_rows(chunk)
        if self._original is not None:
            self._original.checker.check_rows(rows, self._rules)
        return rows

    def _find_included_rows(self, chunk: Chunk) -> IncludedRows:
        if self._original is not None and self._original.row_form == "absent":
            return _restore_indices(chunk, self._original.excluded_records)
        is_included = self._match_rows(chunk)
        if self.inspect_excluded is not None and not is_included.all():
            self.inspect_excluded(chunk.take_rows(np.flatnonzero(~is_included)))
        chunk = chunk.take_rows(np.flatnonzero(is_included))
        chunk.refuse_footer()
        return IncludedRows(chunk, is_included)

    def describe_misses(self) -> list[str]:
        """Describe the exclusions that have values, or a range, without a matching record.

        Also name the variants of excluded keys, and each carried range without a maximum, which
        may cover all the newest records.
        """
        by_name = {matcher.name: matcher for matcher in self._variant_matchers}
        for name, matcher in self._matchers:
            if isinstance(matcher, RowMatcher) and len(matcher.text_keys) > 0:
                matcher.add_matches(by_name[name].match_found_keys(matcher.text_keys))
        messages = [item.describe_misses() for item in self._filter_matchers]
        messages += [text for item in self._variant_matchers for text in item.describe_variants()]
        return list(filter(None, messages)) + [
            f"the exclusion {item.column}={item.minimum}.. of --preprocessing still applies; pass "
            "it to --lift-exclusion if it only held out records for validation"
            for item in self._carried
            if item.kind == "range" and item.maximum is None
        ]

    def finish_dataset(self, dataset_hash: str, directory: Path) -> None:
        """Check the hash against the original's, and write the exclusions to directory."""
        if self._original is not None and dataset_hash != self._original.dataset_hash:
            raise MismatchError(
                f"the rows have dataset hash {dataset_hash}, but the bundle has "
                f"{self._original.dataset_hash}"
            )
        if self._original is not None:
            self._original.checker.finish_checks()
        if self.exclusions != StoredExclusions():
            distinct = (
                digest_tokens(matcher.name, "distinct", build_text_array(matcher.distinct_keys))
                for matcher in self._variant_matchers
                if matcher.distinct_keys
            )
            items = merge_exclusions([*self.exclusions.items, *distinct])
            exclusions = msgspec.structs.replace(self.exclusions, items=items)
            write_durably(directory / EXCLUSIONS_NAME, encode_exclusions(exclusions))

    def _match_rows(self, chunk: Chunk) -> Mask:
        start, stop = chunk.first_index, chunk.first_index + chunk.row_count
        if self._original is not None:
            return ~self._original.excluded_records.build_mask(start, stop)
        is_included = ~convert_ranges_to_mask(self._excluded_ranges, start, stop)
        get_column = functools.cache(lambda name: chunk.get_column(name, self._rules))
        for name, matcher in self._matchers:
            if isinstance(matcher, VariantMatcher):
                if chunk.notation.reader_version > 2:
                    is_included &= ~matcher.match_rows(get_column(name), is_included)
                continue
            rows = np.flatnonzero(is_included | (not matcher.interprets_cells))
            is_match = matcher.match_rows(get_column(name).take_rows(rows))
            is_included[rows[is_match]] = False
        return is_included


def _restore_indices(chunk: Chunk, excluded: ExcludedRecords) -> IncludedRows:
    """Give a chunk of an input without the excluded records those that follow each of its rows."""
    ranks = np.array([chunk.first_index, chunk.first_index + chunk.row_count])
    if ranks[1] > excluded.included_count:
        raise InputError(f"the input has more than {excluded.included_count} rows")
    bounds = excluded.find_included(ranks[ranks < excluded.included_count]).tolist()
    start, stop = bounds[0] if ranks[0] > 0 else 0, [*bounds, excluded.record_count][1]
    return IncludedRows(replace(chunk, first_index=start), ~excluded.build_mask(start, stop))
