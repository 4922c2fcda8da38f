"""Key columns: raw values stored beside the records, so that a job can exclude rows by value."""

import hashlib
import logging
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.datasets.manifest import (
    ColumnKind,
    ValueRules,
    check_file_hash,
    get_keys_name,
    read_manifest,
)
from exactring.datasets.regular_files import open_regular_file
from exactring.datasets.stored_exclusions import StoredExclusion, read_dataset_exclusions
from exactring.errors import InputError
from exactring.ingest.exclusions.carried_exclusions import digest_tokens, subtract_exclusions
from exactring.ingest.exclusions.filters import RowMatcher
from exactring.ingest.exclusions.selected_records import SelectedRecords
from exactring.ingest.key_variants import (
    FoldedIndex,
    VariantSearch,
    describe_distinct_keys,
    describe_keys,
)
from exactring.ingest.options import ColumnFilter, normalize_name
from exactring.ingest.parallel import OrderedPool
from exactring.ingest.tables.chunk import Column, Mask
from exactring.ingest.tables.lines import split_lines
from exactring.ingest.tables.values.dates import parse_dates
from exactring.ingest.tables.values.numbers import parse_numbers
from exactring.ingest.tables.values.text import (
    DEFAULT_MISSING_VALUES,
    build_text_array,
    parse_texts,
)
from exactring.resources import count_available_cores

_BLOCK_BYTES = 1 << 20  # a block of one-letter keys takes about 20 times its size
_MAX_LINE_BYTES = 32 << 20
_MAX_THREAD_COUNT = 8  # the sequential reader feeds no more
_STORED_RULES = ValueRules(literal_values=DEFAULT_MISSING_VALUES)  # only an empty line is missing

_logger = logging.getLogger(__name__)


def format_keys(column: Column, kind: ColumnKind) -> pa.Array:
    """Return the values as text that does not depend on the file's types or notation."""
    if kind == "date":
        seconds = parse_dates(column)
        ticks = np.nan_to_num(seconds, posinf=2**53, neginf=-(2**53)).astype("datetime64[s]")
        stamps = pa.array(ticks, mask=np.isnan(seconds))
        return parse_texts(Column(column.name, column.spelling, stamps))
    texts = parse_texts(column)
    if kind == "text":
        return texts
    values = parse_numbers(column)
    # Integers keep their digits, which a float would round above 2**53.
    is_integer = pc.and_(pc.match_substring_regex(texts, r"^-?\d+$"), ~np.isnan(values))
    others = pc.if_else(is_integer, None, values)
    return pc.if_else(is_integer, texts, parse_texts(Column(column.name, column.spelling, others)))


def find_matching_records(
    directory: Path, column_filter: ColumnFilter, keep_distinct: Callable[[StoredExclusion], None]
) -> SelectedRecords:
    """Return the records of a dataset that column_filter selects.

    Raises InputError if it selects none, unless `prepare` has excluded them, or if a value occurs
    only in another spelling. Logs the values that match no record. keep_distinct receives the
    keys that are variants of a value that occurs too.
    """
    manifest = read_manifest(directory)
    key_columns, form = manifest.key_columns, manifest.preprocessing.rules.canonical_form
    rules = msgspec.structs.replace(_STORED_RULES, canonical_form=form)
    names, name = [column.name for column in key_columns], normalize_name(column_filter.column)
    if name not in names:
        raise InputError(
            f"an exclusion names column {column_filter.column!r}, but the key columns of "
            f"{directory} are {names}; run `prepare` with --key {column_filter.column}"
        )
    path = directory / get_keys_name(names.index(name))
    records = SelectedRecords(manifest.record_count)
    # A job may repeat last week's exclusions, whose keys this week's dataset no longer has.
    remaining = subtract_exclusions(column_filter, read_dataset_exclusions(directory), rules)
    if remaining is None:
        return records
    matcher = RowMatcher(remaining, rules)
    search = VariantSearch(FoldedIndex(matcher.text_keys))

    def match_block(block: tuple[int, bytes]) -> tuple[int, Mask]:
        first_index, content = block
        column = _build_stored_column(path, name, content, rules, first_index)
        if len(matcher.text_keys) > 0:
            search.add_keys(column.cells)
        return first_index, matcher.match_rows(column)

    blocks = _read_blocks(path, key_columns[names.index(name)].file_hash)
    with OrderedPool(min(count_available_cores(), _MAX_THREAD_COUNT)) as pool:
        for first_index, is_match in pool.map_items(match_block, blocks):
            records.add_mask(first_index, is_match)
    if variants := search.list_variants(is_distinct=False):
        raise InputError(
            f"{describe_keys(name, variants)}. The job's spelling matches no record, so write the "
            "values as the dataset has them, or pass the exclusion to `prepare`"
        )
    if variants := search.list_variants(is_distinct=True):
        _logger.warning(describe_distinct_keys(name, variants))
        keep_distinct(digest_tokens(name, "distinct", build_text_array(variants)))
    if (message := matcher.describe_misses()) is not None:
        if records.count == 0:
            raise InputError(message)
        _logger.warning(message)
    return records


def _build_stored_column(
    path: Path, name: str, content: bytes, rules: ValueRules, first_index: int
) -> Column:
    try:
        texts = split_lines(content)
    except pa.ArrowInvalid as error:
        raise _build_read_error(path, error) from error
    return Column(
        name,
        name,
        texts,
        rules,
        describe_row=lambda row: f"{path}, line {first_index + row + 1}",
    )


def _read_blocks(path: Path, expected_hash: str) -> Iterator[tuple[int, bytes]]:
    """Yield whole lines with the index of the first. They are verified only at the end."""
    digest, first_index = hashlib.sha256(), 0
    try:
        with open_regular_file(path)[0] as file:
            while content := file.read(_BLOCK_BYTES) + file.readline(_MAX_LINE_BYTES):
                digest.update(content)
                yield first_index, content
                first_index += int(np.count_nonzero(np.frombuffer(content, np.uint8) == ord("\n")))
    except OSError as error:
        raise _build_read_error(path, error) from error
    check_file_hash(path, digest.hexdigest(), expected_hash)


def _build_read_error(path: Path, error: Exception) -> InputError:
    return InputError(f"dataset file {path} was altered or is unreadable: {error}")
