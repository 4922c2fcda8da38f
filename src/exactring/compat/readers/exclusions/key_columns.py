"""Key columns: raw values stored beside the records, so that a job can exclude rows by value."""

import contextlib
import hashlib
import logging
from collections.abc import Callable, Collection, Iterable, Iterator
from dataclasses import replace
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.compat.readers.exclusions.carried_exclusions import (
    StoredMatcher,
    convert_valid_cells,
    digest_tokens,
    find_selecting_items,
    match_valid_cells,
    parse_valid_dates,
)
from exactring.compat.readers.exclusions.cell_readings import list_key_readings
from exactring.compat.readers.exclusions.day_readings import list_day_readings
from exactring.compat.readers.exclusions.job_values import (
    JobValueCheck,
    check_date_values,
    check_number_strings,
)
from exactring.compat.readers.exclusions.key_variants import (
    FoldedIndex,
    VariantSearch,
    describe_distinct_keys,
    describe_keys,
)
from exactring.compat.readers.exclusions.local_days import restore_days
from exactring.compat.readers.exclusions.matchers import FilterMatcher, build_matcher
from exactring.compat.readers.exclusions.range_variants import build_range_variant_matchers
from exactring.compat.readers.key_decisions import RESTORED_READING
from exactring.compat.readers.version_rules import (
    FrozenNotation,
    get_frozen_notation,
)
from exactring.datasets.manifest import (
    ColumnKind,
    Manifest,
    ValueRules,
    check_file_hash,
    get_keys_name,
    read_manifest,
)
from exactring.datasets.regular_files import open_regular_file
from exactring.datasets.stored_exclusions import (
    VARIANT_KINDS,
    StoredExclusion,
    read_dataset_exclusions,
)
from exactring.engines.parallel import OrderedPool
from exactring.errors import InputError, MismatchError
from exactring.ingest.keys.job_keys import check_key_column, open_excluded_records
from exactring.ingest.keys.selected_records import SelectedRecords
from exactring.ingest.options import ColumnFilter, normalize_name
from exactring.ingest.sources.chunk import Column, Mask, convert_to_mask
from exactring.ingest.sources.lines import split_lines
from exactring.ingest.values.dates import parse_dates
from exactring.ingest.values.keys import (
    clear_missing_values,
    encode_keys,
    find_hidden_keys,
    list_global_codes,
    parse_second_fractions,
)
from exactring.ingest.values.notation import FixedNotation, Notation
from exactring.ingest.values.numbers import match_pattern, parse_numbers
from exactring.ingest.values.text import (
    DEFAULT_MISSING_VALUES,
    build_text_array,
    parse_texts,
)
from exactring.system.resources import count_available_cores

_BLOCK_BYTES = 1 << 20  # a block of one-letter keys takes about 20 times its size
_MAX_LINE_BYTES = 32 << 20
_MAX_THREAD_COUNT = 8  # the sequential reader feeds no more
_MISSING_PREFIX = "\t"  # of the line of a --missing-value; no key has a tab
_STORED_RULES = ValueRules(literal_values=DEFAULT_MISSING_VALUES)  # only an empty line is missing

_logger = logging.getLogger(__name__)


def format_keys(column: Column, kind: ColumnKind, is_exact: bool) -> pa.Array:
    """Return the values as text that does not depend on the file's types or notation.

    Without is_exact, a number that is not a plain integer is rounded to a float.
    """
    keys, named = _format_present_keys(column, kind, is_exact), clear_missing_values(column)
    if not is_exact or named is column or keys.null_count == 0:
        return keys
    is_missing = convert_to_mask(keys.is_null())
    named = named.take_rows(np.flatnonzero(is_missing))
    # A value like UNK is a text in a column of any kind.
    converters = (partial(_format_missing_keys, is_date=x) for x in (kind == "date", False))
    texts = pc.coalesce(*(convert_valid_cells(named, x).cast(keys.type) for x in converters))
    lines = pc.utf8_replace_slice(texts, 0, 0, _MISSING_PREFIX)
    return pc.replace_with_mask(keys, is_missing, lines)


def _format_missing_keys(column: Column, is_date: bool) -> pa.Array:
    return (
        _format_present_keys(column, "date", True)
        if is_date
        else _format_exact_keys(column, "text")
    )


def _format_present_keys(column: Column, kind: ColumnKind, is_exact: bool) -> pa.Array:
    if kind == "date":
        seconds = parse_dates(column)
        if is_exact:
            readings, restored = list_day_readings(column, seconds), restore_days(column)
            days = seconds if restored is column else parse_valid_dates(restored)
            readings += [RESTORED_READING] * (not np.array_equal(days, seconds, equal_nan=True))
            get_frozen_notation(column.notation).record_keys(column.name, readings)
        ticks = np.nan_to_num(seconds, posinf=2**53, neginf=-(2**53)).astype("datetime64[s]")
        stamps = pa.array(ticks, mask=np.isnan(seconds))
        if is_exact and (fractions := parse_second_fractions(column)).null_count < len(stamps):
            times = pc.if_else(np.isfinite(seconds), stamps, None).cast(pa.large_string())
            point = pa.scalar(".", pa.large_string())
            whole = parse_texts(Column(column.name, column.spelling, stamps))
            return pc.coalesce(pc.binary_join_element_wise(times, fractions, point), whole)
        return parse_texts(Column(column.name, column.spelling, stamps))
    if is_exact:
        keys = _format_exact_keys(column, kind)
        get_frozen_notation(column.notation).record_keys(column.name, list_key_readings(column))
        global_codes = list_global_codes(column.rules, column.name)
        return pc.coalesce(keys, find_hidden_keys(column, global_codes)) if global_codes else keys
    texts = parse_texts(column)
    if kind == "text":
        return texts
    values = parse_numbers(column)
    # Integers keep their digits, which a float would round above 2**53.
    is_integer = pc.and_(pc.match_substring_regex(texts, r"^-?\d+$"), ~np.isnan(values))
    others = pc.if_else(is_integer, None, values)
    return pc.if_else(is_integer, texts, parse_texts(Column(column.name, column.spelling, others)))


def _format_exact_keys(column: Column, kind: ColumnKind) -> pa.Array:
    encoded = encode_keys(column)
    is_float = pa.types.is_floating(column.cells.type)  # its CSV text has the shortest digits too
    keys = (encoded.texts if is_float else encoded.get_keys()).take(encoded.codes)
    if kind == "text":
        return keys
    # This refuses an ambiguous notation, and finds the missing values. Other cells stay texts.
    rows = np.flatnonzero(match_pattern(encoded.get_keys(), r"^-?\d+(\.\d+)?$")[encoded.codes])
    is_missing = np.zeros(len(keys), np.bool_)
    if len(rows) > 0:
        is_missing[rows] = np.isnan(parse_numbers(column.take_rows(rows)))
    return pc.if_else(is_missing, None, keys)


def build_job_matcher(manifest: Manifest, column_filter: ColumnFilter) -> FilterMatcher:
    """Return the matcher of a job's exclusion. It depends on nothing outside the dataset hash."""
    notation = _get_stored_notation(manifest, normalize_name(column_filter.column))
    if not isinstance(notation, FixedNotation):
        return build_matcher(column_filter, _get_stored_rules(manifest), None, is_job=True)
    check_number_strings(column_filter)
    rules = manifest.preprocessing.rules
    return build_matcher(column_filter, rules, notation)


def _get_stored_rules(manifest: Manifest) -> ValueRules:
    form = manifest.preprocessing.rules.canonical_form
    return msgspec.structs.replace(_STORED_RULES, canonical_form=form)


def _get_stored_notation(manifest: Manifest, name: str) -> Notation:
    for column in manifest.key_columns:
        if column.name == name and column.kind:
            return FixedNotation(column.kind)
    return FrozenNotation(3)


def find_matching_records(
    directory: Path,
    column_filter: ColumnFilter,
    keep_distinct: Callable[[StoredExclusion], None],
    manifest: Manifest | None = None,
) -> SelectedRecords:
    """Return the records of a dataset that column_filter selects.

    Raises InputError if it selects none, unless `prepare` has excluded them, or if a value occurs
    only in another spelling. Logs the values that match no record. keep_distinct receives the
    keys that are variants of a value that occurs too.
    """
    manifest = manifest or read_manifest(directory)
    key_columns, rules = manifest.key_columns, _get_stored_rules(manifest)
    check_key_column(directory, manifest, column_filter)
    names, name = [column.name for column in key_columns], normalize_name(column_filter.column)
    path = directory / get_keys_name(names.index(name))
    records = SelectedRecords(manifest.record_count)
    # A job may repeat last week's exclusions, whose keys this week's dataset no longer has. No
    # hash covers the stored ones, so they decide only what is reported, never what is selected.
    matcher = reporter = build_job_matcher(manifest, column_filter)
    remaining = matcher.subtract_stored(read_dataset_exclusions(directory))
    if remaining is not None and remaining is not column_filter:
        reporter = build_job_matcher(manifest, remaining)
    notation = _get_stored_notation(manifest, name)
    if notation.get_kind(name) == "date":
        check_date_values(directory, column_filter, manifest.preprocessing.rules)
    if is_exact := isinstance(notation, FixedNotation):
        rules = msgspec.structs.replace(rules, percent=manifest.preprocessing.rules.percent)
    value_check = JobValueCheck(directory, column_filter, notation) if is_exact else None
    search = VariantSearch(FoldedIndex(reporter.text_keys, is_exact))
    ranges = matcher.list_items() if is_exact and column_filter.values is None else []
    range_variants = build_range_variant_matchers(ranges, (), manifest.preprocessing.rules)
    names_values = all(item.kind != "range" for item in ranges)
    # The empty line of a record that `prepare` excluded is no missing key.
    excluded = (
        open_excluded_records(directory, manifest) if "" in (column_filter.values or ()) else None
    )
    missing_counts: list[int] = []

    def match_block(block: tuple[int, bytes]) -> tuple[int, Mask]:
        first_index, content = block
        column = _build_stored_column(path, name, content, rules, first_index)
        column = replace(column, notation=notation.copy_without_history())
        column, named = _split_missing_values(column)
        if value_check is not None:
            value_check.check_keys(column)
        if len(reporter.text_keys) > 0:
            search.add_keys(named.cells)
        for item in range_variants:
            item.add_job_keys(column.cells)
        if reporter is not matcher:
            _match_keys(reporter.match_rows, column, named if names_values else column)
        is_match = _match_keys(matcher.match_rows, column, named if names_values else column)
        if excluded is not None:
            is_included = ~excluded.build_mask(first_index, first_index + len(is_match))
            is_missing = _match_missing_keys(column, manifest.preprocessing.rules) & is_included
            missing_counts.append(int(is_missing.sum()))
            is_match = is_match & is_included | is_missing
        return first_index, is_match

    blocks = _read_blocks(path, key_columns[names.index(name)].file_hash)
    with OrderedPool(min(count_available_cores(), _MAX_THREAD_COUNT)) as pool:
        for first_index, is_match in pool.map_items(match_block, blocks):
            records.add_mask(first_index, is_match)
    if value_check is not None:
        value_check.finish_checks()
    if remaining is None:
        return records
    if variants := search.list_variants(is_distinct=False):
        raise InputError(
            f"{describe_keys(name, variants)}. The job's spelling matches no record, so write the "
            "values as the dataset has them, or pass the exclusion to `prepare`"
        )
    if variants := search.list_variants(is_distinct=True):
        _logger.warning(describe_distinct_keys(name, variants))
        keep_distinct(digest_tokens(name, "distinct", build_text_array(variants)))
    messages = [reporter.describe_misses()] * (list(remaining.values or ()) != [""])
    if "" in (remaining.values or ()) and not any(missing_counts):
        messages.append(
            f"the exclusion on column {column_filter.column!r} has an empty value, which matches "
            "no record"
        )
    for message in filter(None, messages):
        if records.count == 0:
            raise InputError(message)
        _logger.warning(message)
    for item in range_variants:
        for message in item.describe_variants():
            _logger.warning(message)
        for decision in item.list_items():
            keep_distinct(decision)
    return records


def match_stored_keys(
    directory: Path, name: str, items: Iterable[StoredExclusion]
) -> Iterator[tuple[int, Mask]]:
    """Yield for each block of keys its first index, and which keys items select in a job."""
    manifest = read_manifest(directory)
    names = [column.name for column in manifest.key_columns]
    if name not in names:
        raise MismatchError(
            f"no job can have an exclusion on column {name!r}: the keys are {names}"
        )
    path = directory / get_keys_name(index := names.index(name))
    rules, notation = _get_stored_rules(manifest), _get_stored_notation(manifest, name)
    items = [item for item in items if item.column == name and item.kind not in VARIANT_KINDS]
    matchers = [(StoredMatcher(item), item.kind != "range") for item in items]
    for first_index, content in _read_blocks(path, manifest.key_columns[index].file_hash):
        column = _build_stored_column(path, name, content, rules, first_index)
        column = replace(column, notation=notation.copy_without_history())
        is_match = np.zeros(len(column.cells), np.bool_)
        column, named = _split_missing_values(column)
        for matcher, names_values in matchers:
            with contextlib.suppress(InputError):  # a job would be refused, so `prepare` had it
                is_match |= _match_keys(
                    matcher.match_rows, column, named if names_values else column
                )
        yield first_index, is_match


def find_stored_key_values(
    directory: Path, items: Collection[StoredExclusion], build_mask: Callable[[int, int], Mask]
) -> Iterator[StoredExclusion]:
    """Yield the digests of items that select the key of a record in build_mask(start, stop)."""
    manifest = read_manifest(directory)
    for index, key in enumerate(manifest.key_columns):
        values = [item for item in items if item.column == key.name and item.kind != "range"]
        matchers = {item: StoredMatcher(item) for item in values}
        path, rules = directory / get_keys_name(index), _get_stored_rules(manifest)
        for start, content in _read_blocks(path, key.file_hash) if values else ():
            column = _build_stored_column(path, key.name, content, rules, start)
            has_key = convert_to_mask(pc.not_equal(column.cells, ""))
            if len(rows := np.flatnonzero(has_key & build_mask(start, start + len(has_key)))) > 0:
                column = replace(column, notation=_get_stored_notation(manifest, key.name))
                yield from find_selecting_items(column.take_rows(rows), matchers)


def iterate_key_lines(directory: Path, manifest: Manifest, index: int) -> Iterator[pa.Array]:
    """Yield the lines of key column index in blocks, with null for an empty one."""
    path, key = directory / get_keys_name(index), manifest.key_columns[index]
    for start, content in _read_blocks(path, key.file_hash):
        lines = _build_stored_column(path, key.name, content, _STORED_RULES, start).cells
        yield pc.if_else(pc.equal(lines, ""), None, lines)


def _split_missing_values(lines: Column) -> tuple[Column, Column]:
    """Return the keys without those of a --missing-value, and with them."""
    is_missing = pc.starts_with(lines.cells, _MISSING_PREFIX)
    if not is_missing.true_count:
        return lines, lines
    keys, named = (
        pc.if_else(is_missing, "", lines.cells),
        pc.utf8_ltrim(lines.cells, _MISSING_PREFIX),
    )
    return replace(lines, cells=keys), replace(lines, cells=named)


def _match_keys(match_cells: Callable[[Column], Mask], keys: Column, named: Column) -> Mask:
    """Also compare the cells in which named differs, which need not be of the column's kind."""
    is_match = match_cells(keys).copy()
    if named is not keys:
        rows = np.flatnonzero(pc.not_equal(keys.cells, named.cells))
        is_match[rows] |= match_valid_cells(named.take_rows(rows), match_cells)[0]
    return is_match


def _match_missing_keys(keys: Column, rules: ValueRules) -> Mask:
    """A --missing-value like 999 that may be an identifier has no _MISSING_PREFIX."""
    texts = build_text_array(["", *list_global_codes(rules, keys.name)])
    return convert_to_mask(pc.is_in(keys.cells, texts))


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
