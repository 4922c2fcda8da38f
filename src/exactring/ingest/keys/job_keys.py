"""A job's exclusions by key, on a dataset of format 4.

Only what the dataset hash covers decides which records they select. The other files can only
cause a refusal, and decide what is reported.
"""

import dataclasses
import itertools
import logging
import re
from collections.abc import Iterable, Iterator, Sequence
from decimal import Decimal
from functools import cached_property, partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from exactring.datasets.bitmaps import get_bitmap_name, open_bitmap
from exactring.datasets.key_files import KeyFile
from exactring.datasets.manifest import (
    ColumnKind,
    KeyType,
    Manifest,
    ValueRules,
    get_keys_name,
    read_manifest,
)
from exactring.datasets.parts import read_part_table
from exactring.datasets.stored_exclusions import (
    StoredExclusion,
    StoredExclusions,
    read_dataset_exclusions,
)
from exactring.datasets.stored_keys import StoredKeyColumn
from exactring.datasets.stored_lineage import DatasetLineage, read_dataset_lineage
from exactring.datasets.stored_notation import copy_date_rules
from exactring.datasets.stored_schema import read_schema
from exactring.engines.engine import LocalEngine
from exactring.errors import InputError, MismatchError
from exactring.ingest.keys.canonical import (
    MISSING_PREFIX,
    parse_key_lines,
    read_keys,
    read_numbers,
    restore_float32_numbers,
)
from exactring.ingest.keys.digest_tables import (
    NO_ROWS,
    DigestTable,
    Rows,
    contains_rows,
    decode_rows,
    find_rows,
    open_temporary_table,
    sort_rows,
)
from exactring.ingest.keys.earlier_forms import (
    digest_amounts,
    list_amount_items,
    match_earlier_forms,
)
from exactring.ingest.keys.forms import ValueReading, ValueRows, digest_values
from exactring.ingest.keys.given import GivenExclusions, describe_variants, read_filters
from exactring.ingest.keys.lifting import collect_rows
from exactring.ingest.keys.matching import (
    MISSING,
    VALUES,
    ColumnPlan,
    digest_variants,
    match_keys,
    unite_masks,
)
from exactring.ingest.keys.profiling import has_few_affixes, list_companions
from exactring.ingest.keys.ranges import get_range_kind, list_order_marks
from exactring.ingest.keys.selected_records import SelectedRecords
from exactring.ingest.keys.shapes import describe_keys, match_float_cells, thin_companions
from exactring.ingest.keys.times import DAY_LENGTH
from exactring.ingest.options import ColumnFilter, normalize_name
from exactring.ingest.sources.chunk import Column, Mask, convert_to_mask
from exactring.ingest.values.dates import list_date_formats
from exactring.ingest.values.keys import list_global_codes, match_amounts, match_other_currencies
from exactring.ingest.values.notation import FixedNotation
from exactring.ingest.values.numbers import match_pattern
from exactring.ingest.values.text import build_text_array
from exactring.job.arrays import Int64Array
from exactring.numerics.sampling.excluded_records import ExcludedRecords
from exactring.numerics.sampling.ranges import merge_ranges
from exactring.object_store import is_present

_PART_RECORD_COUNT = 1 << 20
_MAX_KEY = 2**63 - 1
_NUMBERED_VALUE = r"^(?:[A-Za-z]+[-_]?|-)?(?P<digits>\d{1,15})$"  # a float64 has no more digits
_DAY_VALUE = r"^(?P<digits>[1-9]\d{3}-\d\d-\d\d)$"
_KINDS: dict[KeyType, ColumnKind] = {
    "text": "text",
    "integer": "number",
    "day": "date",
    "instant": "date",
}
_AMBIGUOUS_FLOAT32 = (
    "the shortest digits of a float32 of which the exclusion selects only the exact value; write "
    "those digits in the job, or pass the exclusion to `prepare`"
)

_logger = logging.getLogger(__name__)


class _PartMatches(NamedTuple):
    is_selected: Mask
    has_value: Mask  # those of is_selected that a value selects
    rows: Int64Array  # KeyMatches.given_rows
    variant_rows: Int64Array
    variant_keys: pa.Array
    has_missing_keys: bool
    misordered_ranges: frozenset[str]
    rounded_keys: list[str]  # examples
    companions: Rows  # as in ColumnEvidence


class JobSelection(NamedTuple):
    records: SelectedRecords
    items: list[StoredExclusion]  # the form in which the exclusion carries over, without counts
    value_records: SelectedRecords  # those of records that a value selects


class JobDataset:
    """The files of a dataset that exclusions need, each read once for all exclusions of a job."""

    def __init__(self, directory: Path, manifest: Manifest | None = None) -> None:
        self.directory, self.manifest = directory, manifest or read_manifest(directory)
        self._tables: dict[str, Rows] = {}

    @cached_property
    def exclusions(self) -> StoredExclusions:
        return read_dataset_exclusions(self.directory)

    @cached_property
    def date_rules(self) -> ValueRules:
        return read_schema(self.directory).date_rules or ValueRules()

    @cached_property
    def excluded_records(self) -> ExcludedRecords:
        return open_excluded_records(self.directory, self.manifest)

    @cached_property
    def _lineage(self) -> DatasetLineage | None:
        return read_dataset_lineage(self.directory)

    @property
    def has_all_keys(self) -> bool:
        """A record that --exclude-rows selects has no key in the dataset."""
        return bool(self._lineage and not self._lineage.options.get("excluded_rows"))

    @property
    def has_reader_5(self) -> bool:
        """A run on such a dataset must still load, and find its stored values again."""
        return bool(self._lineage and self._lineage.dialect.get("reader_version") == 5)

    def load_table(self, name: str) -> Rows:
        if name not in self._tables:
            table_hash = self.exclusions.get_column(name).table_hash
            with open_temporary_table(self.directory, table_hash) as table:
                self._tables[name] = table  # its mapping outlasts a temporary file
        return self._tables[name]


def check_key_column(directory: Path, manifest: Manifest, column_filter: ColumnFilter) -> None:
    names = [column.name for column in manifest.key_columns]
    if normalize_name(column_filter.column) not in names:
        raise InputError(
            f"an exclusion names column {column_filter.column!r}, but the key columns of "
            f"{directory} are {names}; run `prepare` with --key {column_filter.column}"
        )


def select_job_records(dataset: JobDataset, column_filter: ColumnFilter) -> JobSelection:
    """Raises InputError if column_filter selects no record, unless `prepare` has excluded them."""
    manifest, name = dataset.manifest, normalize_name(column_filter.column)
    check_key_column(dataset.directory, manifest, column_filter)
    stored = dataset.exclusions
    given, (rows, value_indices, sample), items = _read_job_filter(dataset, column_filter)
    _refuse_ambiguous_texts(dataset, given, column_filter)
    records, parts = SelectedRecords(manifest.record_count), []
    value_records = SelectedRecords(manifest.record_count) if given.excludes_missing else records
    column = replace(
        _plan_column(manifest, name, items),
        stored=StoredKeyColumn(
            name=name, has_large_float32=stored.get_column(name).has_large_float32
        ),
        distinct=DigestTable(content=collect_rows(stored.items, name, "distinct").tobytes()),
        has_given_dates=given.has_dates(),
        # A run on a dataset of reader 5 keeps its lineage, which has no companions.
        given_sample=sample.tobytes()
        * (_needs_companions(stored.get_column(name)) and not dataset.has_reader_5),
    )
    has_dates = not list_date_formats(dataset.date_rules, name)
    for first_index, part in _match_parts(dataset, column, has_dates, None, given.values):
        records.add_mask(first_index, part.is_selected)
        if value_records is not records:
            value_records.add_mask(first_index, part.has_value)
        parts.append(part[2:])
    matched_rows, variant_rows, variant_keys, has_missing_keys, misordered, rounded, companions = (
        zip(*parts, strict=True)
    )
    matched, variants = np.concatenate(matched_rows), pa.concat_arrays(variant_keys)
    is_distinct = np.isin(np.concatenate(variant_rows), matched)
    distinct = variants.filter(is_distinct)
    if others := variants.filter(pc.invert(pc.is_in(variants, distinct))).to_pylist():
        raise InputError(
            f"{describe_variants(name, others)}. The job's spelling matches no record, so write "
            "the values as the dataset has them, or pass the exclusion to `prepare`"
        )
    # A job may repeat last week's exclusions, whose keys this week's dataset no longer has.
    start = f"the exclusion on column {column_filter.column!r}"
    messages = [f"{start} matches no record" for item in given.ranges if item not in stored.items]
    messages *= records.count == 0
    is_missed = np.ones(len(given.values), np.bool_)
    is_missed[value_indices[np.isin(find_rows(sort_rows(rows), rows)[0], matched)]] = False
    if is_missed.any():
        table = dataset.load_table(name)
        is_missed[value_indices[find_rows(table, rows)[1]]] = False
        is_missed &= ~match_earlier_forms(
            given.reading, given.values, stored.get_column(name), table
        )
        is_missed &= ~_match_excluded_amounts(dataset, given, is_missed)
    if is_missed.any():
        messages.append(given.describe_misses(is_missed))
        _refuse_exact_float32(dataset, name, itertools.compress(given.values, is_missed))
        for key in itertools.chain(*rounded):
            raise InputError(
                f"{messages[-1]}. The dataset has keys like {key!r} of which each stands for "
                "several integers; export them as integers or text"
            )
    if given.excludes_missing and not (any(has_missing_keys) or items[0] in stored.items):
        messages.append(f"{start} has an empty value, which matches no record")
    for message in messages:
        if records.count == 0:
            raise InputError(message)
        _logger.warning(message)
    if len(distinct) > 0:
        _logger.warning(describe_variants(name, distinct.to_pylist(), are_distinct=True))
        digests = digest_variants(
            column, distinct, np.concatenate(variant_rows)[is_distinct]
        ).tobytes()
        items.append(StoredExclusion(column=name, kind="distinct", digests=digests))
    if given.ranges and dataset.has_all_keys:
        new_ranges = (item for item in given.ranges if item not in stored.items)
        items += list_order_marks(new_ranges, frozenset().union(*misordered))
    if len(sample) > 0:
        items.append(StoredExclusion(column=name, kind="sample", digests=sample.tobytes()))
    if digests := thin_companions(*companions).tobytes():
        items.append(StoredExclusion(column=name, kind="companions", digests=digests))
    return JobSelection(records, items, value_records)


def _needs_companions(stored: StoredKeyColumn) -> bool:
    """A profile with few affixes knows each branch."""
    if stored.profile is None or stored.has_unmatched_keys:  # its keys may be changed ones
        return False
    return not has_few_affixes(stored.profile)


def list_unstored_companions(dataset: JobDataset) -> list[StoredExclusion]:
    """Return the "companions" of a dataset of reader 5, which only its key files have."""
    items, directory = [], dataset.directory
    for index, key in enumerate(dataset.manifest.key_columns if dataset.has_reader_5 else ()):
        stored, file_name = dataset.exclusions.get_column(key.name), get_keys_name(index)
        if not (stored.value_sample and stored.kind == "text" and _needs_companions(stored)):
            continue
        if is_present(directory / file_name) or file_name in read_part_table(directory):
            column = _plan_column(dataset.manifest, key.name, ())
            parts = _match_parts(dataset, replace(column, given_sample=stored.value_sample), False)
            digests = thin_companions(*(part.companions for _, part in parts)).tobytes()
            items.append(StoredExclusion(column=key.name, kind="companions", digests=digests))
    return items


def count_job_records(selections: Sequence[JobSelection]) -> list[StoredExclusion]:
    """Return the record count of each range, and that of all values of each column."""
    counts, by_column = [], dict[str, list[SelectedRecords]]()
    for records, items, value_records in selections:
        for item in items:
            if item.kind == "range":
                counts.append(replace(item, kind="count", record_count=records.count))
            elif item.kind == "rows":
                by_column.setdefault(item.column, []).append(value_records)
    for name, parts in by_column.items():  # several exclusions may have the same value
        ranges = np.vstack([item.list_ranges() for item in parts])
        bitmaps = [item.bitmap for item in parts if item.bitmap is not None]
        union = ExcludedRecords(parts[0].record_count, ranges, bitmaps)
        count = union.record_count - union.included_count
        counts.append(StoredExclusion(column=name, kind="count", record_count=count))
    return counts


def match_job_items(
    directory: Path, name: str, items: Sequence[StoredExclusion], part_directory: Path | None = None
) -> Iterator[tuple[int, Mask]]:
    """Yield for parts of a dataset their first index, and which records items select in a job."""
    manifest = (dataset := JobDataset(directory)).manifest
    if name not in (names := [column.name for column in manifest.key_columns]):
        raise MismatchError(
            f"no job can have an exclusion on column {name!r}: the keys are {names}"
        )
    column = _plan_column(manifest, name, items)
    for first_index, part in _match_parts(dataset, column, True, part_directory):
        yield first_index, part.is_selected


def list_job_items(
    dataset: JobDataset, column_filter: ColumnFilter, has_amounts: bool = False
) -> list[StoredExclusion]:
    """Return the part of JobSelection.items that does not depend on the records.

    With has_amounts, also return the result of list_amount_items.
    """
    given, _, items = _read_job_filter(dataset, column_filter)
    return items + list_amount_items(given.reading, given.values if has_amounts else ())


def list_restated_amounts(dataset: JobDataset, stored: StoredExclusions) -> list[StoredExclusion]:
    """Return as "rows" the "amounts" of stored that no key of dataset has, apart from the job's.

    Reader versions 4 and 5 excluded USD-1007 together with EUR-1007, so one alone restates neither.
    """
    items = []
    for index, key in enumerate(dataset.manifest.key_columns):
        if len(amounts := collect_rows(stored.items, key.name, "amounts")) == 0:
            continue
        rules = dataset.manifest.preprocessing.rules
        reading = ValueReading(key.name, "text", rules, FixedNotation("text"))
        job_rows = collect_rows(stored.items, key.name, "rows")
        for _, lines in KeyFile(dataset.directory, dataset.manifest, index).iterate_keys():
            keys = pc.unique(lines.drop_null())
            rows, indices, _ = digest_amounts(reading, keys.to_pylist())
            texts = keys.take(np.unique(indices[find_rows(amounts, rows)[1]]))
            own_rows, indices, _ = digest_values(reading, texts.to_pylist())
            included = texts.take(np.unique(indices[~contains_rows(job_rows, own_rows)]))
            rows = sort_rows(digest_amounts(reading, included.to_pylist()).rows)
            amounts = amounts[~contains_rows(rows, amounts)]
        items.append(StoredExclusion(column=key.name, kind="rows", digests=amounts.tobytes()))
    return items


def _read_job_filter(
    dataset: JobDataset, column_filter: ColumnFilter
) -> tuple[GivenExclusions, ValueRows, list[StoredExclusion]]:
    manifest = dataset.manifest
    name, preprocessing = normalize_name(column_filter.column), manifest.preprocessing
    kind = _KINDS[key_type := _get_key_type(manifest, name)]
    reading = ValueReading(name, kind, preprocessing.rules, FixedNotation(kind), key_type == "day")
    reading = reading._replace(names_periods=kind == "date" and not dataset.has_reader_5)
    given = read_filters(reading, [column_filter])
    values = given.digest_values(any(x.name == name for x in preprocessing.categorical_columns))
    items = given.ranges + [StoredExclusion(column=name, kind="missing")] * given.excludes_missing
    if given.values:
        items.append(StoredExclusion(column=name, kind="rows", digests=values.rows.tobytes()))
    return given, values, items


def _get_key_type(manifest: Manifest, name: str) -> KeyType:
    return next(column.type or "text" for column in manifest.key_columns if column.name == name)


def _refuse_ambiguous_texts(
    dataset: JobDataset, given: GivenExclusions, column_filter: ColumnFilter
) -> None:
    """Refuse the texts whose meaning depends on the notation or the time zone of the input."""
    reading, start = given.reading, f"the exclusion on column {column_filter.column!r} has"
    texts = [*given.values, *filter(None, (column_filter.minimum, column_filter.maximum))]
    stored = dataset.exclusions.get_column(reading.name)
    for text in texts:
        if re.fullmatch(r"\D*[1-9]\d{0,2}[.,]\d{3}\D*", text) and not text[0].isalpha():
            raise InputError(
                f"{start} the string {text!r}, whose mark could be decimal or group thousands; "
                "write it as a number without quotes, like 1500 or 1.5"
            )
        if stored.has_offsets and reading.kind == "date" and ":" not in text:
            raise InputError(
                f"{start} the day {text!r}, but that column has times whose day in UTC is another "
                "one than in their time zone; write a range of times with their offset"
            )
    if reading.kind == "number":
        _check_currencies(dataset, stored, texts, start)
    if reading.kind == "date":
        rules = copy_date_rules(dataset.date_rules, reading.rules)
        other = read_filters(reading._replace(rules=rules), [column_filter])
        if text := given.find_other_meaning(other) or "":
            raise InputError(
                f"{start} {text!r}, which is another date with the dataset's --date-format; write "
                "it as an ISO date, like 2020-01-31, or a period as a range of those"
            )


def _match_excluded_amounts(dataset: JobDataset, given: GivenExclusions, is_missed: Mask) -> Mask:
    """Return the missed values like $7.50 that `prepare` excluded as 7.5, and refuse the others.

    A column of fractions has the type text, so a job reads no currency in it.
    """
    name, is_excluded = given.reading.name, np.zeros_like(is_missed)
    stored = dataset.exclusions.get_column(name)
    if (given.reading.kind, stored.kind) != ("text", "number") or dataset.has_reader_5:
        return is_excluded
    notation = FixedNotation("number", key_currency=stored.currency)
    readings = given.reading, given.reading._replace(kind="number", notation=notation)
    values = [*itertools.compress(given.values, is_missed)]
    texts, numbers = (
        read_keys(x.build_column(values), x.kind).expand_rows().keys for x in readings
    )
    rows, indices, _ = digest_values(readings[1], values)
    is_found = np.isin(
        np.arange(len(values)), indices[find_rows(dataset.load_table(name), rows)[1]]
    )
    for index in np.flatnonzero(convert_to_mask(pc.not_equal(texts, numbers)) & ~is_found):
        raise InputError(
            f"the exclusion on column {name!r} has {values[index]!r}, which is the key "
            f"{numbers[index]} in the dataset; write that number without quotes"
        )
    is_excluded[is_missed] = is_found
    return is_excluded


def _refuse_exact_float32(dataset: JobDataset, name: str, missed_values: Iterable[str]) -> None:
    """A CSV export of a float32 column has 100000020 for the key 100000016."""
    texts = build_text_array(missed_values)
    texts = texts.filter(match_pattern(texts, r"^-?[1-9]\d{7,15}$"))
    texts = texts.filter(pc.equal(texts, read_numbers(Column("", "", texts.cast(pa.float32())))))
    if len(texts) == 0 or dataset.has_reader_5:
        return
    index = [item.name for item in dataset.manifest.key_columns].index(name)
    found: list[tuple[str, str]] = []
    for _, lines in KeyFile(dataset.directory, dataset.manifest, index).iterate_keys():
        keys = lines.filter(pc.invert(pc.starts_with(lines, MISSING_PREFIX)))
        if (exact := restore_float32_numbers(keys)).null_count:
            return  # no float32 has that key
        is_found = pc.is_in(exact, texts)
        found += zip(*(x.filter(is_found)[:1].to_pylist() for x in (exact, keys)), strict=True)
    for value, key in found:
        raise InputError(
            f"the exclusion on column {name!r} has {value}, which matches no record, but is the "
            f"exact value of the float32 key {key}; if they are the same key, write {key}"
        )


def _check_currencies(
    dataset: JobDataset, stored: StoredKeyColumn, texts: Sequence[str], start: str
) -> None:
    """In a column of integers, a job reads USD 1001 as 1001, and CAD-12300 as -12300."""
    cells = build_text_array(text for text in texts if not text.isalnum())
    cells = cells.filter(match_amounts(cells))
    if stored.currency is not None:
        for text in cells.filter(match_other_currencies(cells, stored.currency)).to_pylist():
            raise InputError(
                f"{start} {text!r}, but the keys of that column are integers without that "
                "currency; write them as the input has them"
            )
    elif stored.name not in dataset.manifest.preprocessing.list_feature_names():
        for text in cells.filter(match_other_currencies(cells, ""))[:1].to_pylist():
            _logger.warning(
                f"{start} {text!r}, and reader version 5 stored such keys as amounts, without "
                "their currency and with a hyphen as a minus sign. So it may select other records; "
                "prepare the dataset again"
            )


def _plan_column(manifest: Manifest, name: str, items: Sequence[StoredExclusion]) -> ColumnPlan:
    key_type, preprocessing = _get_key_type(manifest, name), manifest.preprocessing
    codes = list_global_codes(preprocessing.rules, name)
    ranges = tuple(item for item in items if (item.column, item.kind) == (name, "range"))
    return ColumnPlan(
        stored=StoredKeyColumn(name=name),
        kind=_KINDS[key_type],
        given=DigestTable(content=collect_rows(items, name, "rows").tobytes()),
        given_ranges=ranges,
        undecided_ranges=ranges,
        excludes_missing=StoredExclusion(column=name, kind="missing") in items,
        has_distinct_variants=key_type != "integer",
        global_codes=() if name in preprocessing.list_feature_names() else tuple(codes),
    )


def _match_parts(
    dataset: JobDataset,
    column: ColumnPlan,
    has_dates: bool,
    part_directory: Path | None = None,
    values: Sequence[str] = (),
) -> Iterator[tuple[int, _PartMatches]]:
    """has_dates is false if a --date-format may give a text key another date.

    values are those of column.given, if they are known.
    """
    manifest = dataset.manifest
    index = [item.name for item in manifest.key_columns].index(column.name)
    key_file = KeyFile(dataset.directory, manifest, index, part_directory)
    ranges = np.array([[0, manifest.record_count]])
    if (intervals := _list_candidate_keys(column, values)) is not None:
        ranges = merge_ranges(np.vstack([[(0, 1)], key_file.find_records(intervals)]))
    parts = [
        (start, min(start + _PART_RECORD_COUNT, stop))
        for first, stop in ranges.tolist()
        for start in range(first, stop, _PART_RECORD_COUNT)
    ]
    excluded = dataset.excluded_records if column.excludes_missing else None
    with LocalEngine() as engine:
        arguments = ((key_file, column, has_dates, excluded, *part) for part in parts)
        starts = (start for start, _ in parts)
        yield from zip(starts, engine.map_tasks(_match_part, arguments), strict=True)


def _list_candidate_keys(column: ColumnPlan, values: Sequence[str]) -> Int64Array | None:
    """Return intervals of the blocks' bounds outside which no key can be selected or refused."""
    if column.excludes_missing or column.stored.has_large_float32:
        return None
    if column.given:
        return _list_value_intervals(column.kind, values) if values and not column.ranges else None
    if column.kind == "text" or {*map(get_range_kind, column.ranges)} != {column.kind}:
        return None

    def convert_end(end: str | None, default: int) -> int:
        if end is None:
            return default
        text = end[:DAY_LENGTH].replace("-", "") if column.kind == "date" else end
        return int(max(Decimal(-_MAX_KEY), min(Decimal(_MAX_KEY), Decimal(text))))

    return np.sort(
        [
            (convert_end(x.minimum, -_MAX_KEY), convert_end(x.maximum, _MAX_KEY))
            for x in column.ranges
        ]
    )


def _list_value_intervals(kind: ColumnKind, values: Sequence[str]) -> Int64Array | None:
    """Each variant of such a value has its number, unless it is a day or a time with its digits."""
    pattern = _DAY_VALUE if kind == "date" else _NUMBERED_VALUE
    if (matches := pc.extract_regex(build_text_array(values), pattern)).null_count:
        return None
    digits = pc.utf8_ltrim(pc.replace_substring(matches.field(0), "-", ""), "0")
    numbers, days = (
        pc.utf8_lpad(texts, 1, "0").cast(pa.int64()).to_numpy()
        for texts in (digits, pc.utf8_slice_codeunits(digits, 0, len("YYYYMMDD")))
    )
    months = np.column_stack([100 * numbers, 100 * numbers + 99])[
        (numbers >= 10**5) & (numbers < 10**6)
    ]
    return np.vstack([np.concatenate([numbers, -numbers, days])[:, None].repeat(2, 1), months])


def _match_part(
    key_file: KeyFile,
    column: ColumnPlan,
    has_dates: bool,
    excluded: ExcludedRecords | None,
    start: int,
    stop: int,
) -> _PartMatches:
    """A job selects no variant, and no record that `prepare` excluded, whose key is missing."""
    masks, rows, variant_rows, variant_keys, has_missing_keys = [], [], [], [], False
    value_masks, misordered, rounded_keys, companions = [], frozenset[str](), [], NO_ROWS
    for first_index, lines in key_file.iterate_keys(start, stop):
        keys = parse_key_lines(lines, has_dates)
        matches = match_keys(column, keys)
        describe_row = partial(_describe_record, first_index)
        cells = Column(
            column.name, column.name, keys.keys.take(keys.codes), describe_row=describe_row
        )
        for is_refused, problem in matches.problems:
            cells.refuse_rows(is_refused[keys.codes], problem)
        if column.stored.has_large_float32:
            exact = dataclasses.replace(keys, numbers=restore_float32_numbers(keys.keys))
            is_ambiguous = unite_masks(keys, match_keys(column, exact).selected)
            is_ambiguous &= ~unite_masks(keys, matches.selected)
            cells.refuse_rows(is_ambiguous[keys.codes], _AMBIGUOUS_FLOAT32)
        is_selected = (unite_masks(keys, matches.selected) & ~matches.is_variant)[keys.codes]
        if excluded is not None:
            is_selected &= ~excluded.build_mask(first_index, first_index + len(lines))
            has_missing_keys |= bool((matches.selected[MISSING][keys.codes] & is_selected).any())
        masks.append(is_selected)
        has_value = matches.selected.get(VALUES, np.zeros_like(keys.is_missing))
        value_masks.append(is_selected & has_value[keys.codes])
        is_float, is_inexact = match_float_cells(keys.keys)
        rounded_keys += keys.keys.filter(is_float & is_inexact)[:1].to_pylist()
        if column.given_sample:
            is_included = keys.is_present & ~unite_masks(keys, matches.selected)
            entries = describe_keys(keys).entries[is_included]
            found = list_companions(decode_rows(column.given_sample), entries)
            companions = thin_companions(companions, found)
        misordered |= matches.misordered_ranges
        rows.append(matches.given_rows)
        variant_rows.append(matches.variants.rows)
        variant_keys.append(keys.keys.take(matches.variants.key_indices))
    return _PartMatches(
        np.concatenate(masks),
        np.concatenate(value_masks),
        np.unique(np.concatenate(rows)),
        np.concatenate(variant_rows),
        pa.concat_arrays(variant_keys),
        has_missing_keys,
        misordered,
        rounded_keys,
        companions,
    )


def _describe_record(first_index: int, row: int) -> str:
    return f"record {first_index + row}"


def open_excluded_records(directory: Path, manifest: Manifest) -> ExcludedRecords:
    count, records = manifest.record_count, manifest.excluded_records
    hashes = [records.bitmap_hash] if records and records.bitmap_hash else []
    bitmaps = [open_bitmap(directory / get_bitmap_name(item), item, count) for item in hashes]
    return ExcludedRecords(count, manifest.excluded_ranges, bitmaps)
