"""The key plan: each key column's type, and the index of the exclusions that every split reads."""

import dataclasses
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from exactring.datasets.manifest import ColumnKind
from exactring.datasets.stored_exclusions import StoredExclusion, StoredExclusions
from exactring.datasets.stored_keys import StoredKeyColumn, check_value_count
from exactring.errors import InputError
from exactring.ingest.keys.digest_tables import (
    DigestTable,
    contains_rows,
    count_values,
    digest_texts,
    find_rows,
    merge_rows,
    open_table,
    sort_rows,
    store_table,
)
from exactring.ingest.keys.evidence import ColumnEvidence, KeyEvidence, merge_columns
from exactring.ingest.keys.forms import ValueReading
from exactring.ingest.keys.given import GivenExclusions, read_filters
from exactring.ingest.keys.lifting import CarriedColumn
from exactring.ingest.keys.matching import VALUES, ColumnPlan, digest_variants
from exactring.ingest.options import PrepareOptions, normalize_name
from exactring.ingest.plan.read_plan import ReadPlan
from exactring.ingest.values.dates import list_date_formats
from exactring.ingest.values.key_shapes import AMBIGUOUS_PATTERNS, UNAMBIGUOUS_SHAPES
from exactring.ingest.values.keys import list_global_codes
from exactring.ingest.values.notation import FixedNotation, NumberFormat
from exactring.ingest.values.text import build_text_array


class CarriedExclusions(NamedTuple):
    """The exclusions of --preprocessing, in the terms of format 4."""

    exclusions: StoredExclusions
    directory: Path  # has their digest tables
    are_lifts_applied: bool = False  # if so, exclusions also records what they lifted
    undecided_ranges: tuple[StoredExclusion, ...] = ()  # as in ColumnPlan


class ColumnSummary(msgspec.Struct, frozen=True, kw_only=True):
    """What only the accounting needs to know about a column's exclusions."""

    readings: tuple[str, ...]  # the distinct notations in which the options were read
    problem: str = ""  # why they cannot be read so. It is an error only if the read plan is final
    carried_value_count: int = 0
    new_value_count: int = 0
    carries_missing: bool = False
    value_rows: DigestTable = DigestTable()  # pairs of a given value's index and a row of it
    job_rows: DigestTable = DigestTable()  # of the values that only the parent's job has
    lifted_items: tuple[StoredExclusion, ...] = ()
    is_widened: bool = False


class KeyPlan(msgspec.Struct, frozen=True, kw_only=True):
    columns: tuple[ColumnPlan, ...]
    summaries: tuple[ColumnSummary, ...]  # for each of columns
    key_names: tuple[str, ...]  # of the key files, in their order
    excluded_rows: tuple[tuple[int, int], ...]


_NOTHING = CarriedExclusions(StoredExclusions(), Path())


def list_compared_columns(options: PrepareOptions, carried: CarriedExclusions | None) -> list[str]:
    """Return the columns that exclusions read. Raises InputError for too many values."""
    check_value_count(sum(len(item.values or ()) for item in options.excluded_filters))
    names = (carried or _NOTHING).exclusions.list_columns() - list_lifted_columns(options)
    return sorted(names | {normalize_name(item.column) for item in options.excluded_filters})


def plan_keys(
    plan: ReadPlan, options: PrepareOptions, carried: CarriedExclusions | None, work_directory: Path
) -> KeyPlan:
    """The plan names digest tables, which it writes to work_directory."""
    key_names = sorted({*map(normalize_name, options.keys)})
    names = sorted({*key_names, *list_compared_columns(options, carried)})
    exclusions = (carried or _NOTHING).exclusions
    if carried and carried.are_lifts_applied:
        options = dataclasses.replace(options, lifted_exclusions=())
    for text in options.lifted_exclusions:
        if normalize_name(text.partition("=")[0]) not in exclusions.list_columns():
            raise _build_lift_error(text, options, exclusions)
    for name in options.allow_unmatched:
        if normalize_name(name) not in names:
            raise InputError(f"--allow-unmatched {name!r} is none of the key columns {names}")
    pairs = [_plan_column(plan, options, carried or _NOTHING, work_directory, x) for x in names]
    check_value_count(sum(item.carried_value_count + item.new_value_count for _, item in pairs))
    return KeyPlan(
        columns=tuple(column for column, _ in pairs),
        summaries=tuple(summary for _, summary in pairs),
        key_names=tuple(key_names),
        excluded_rows=tuple((int(start), int(stop)) for start, stop in options.excluded_rows),
    )


def resolve_key_plan(
    key_plan: KeyPlan,
    plan: ReadPlan,
    options: PrepareOptions,
    carried: CarriedExclusions | None,
    work_directory: Path,
    evidence: Sequence[KeyEvidence | None],
) -> KeyPlan:
    """Return the plan for the next scan, which equals key_plan if that is final.

    plan is the revised read plan, and evidence has that of the scans with key_plan.
    """
    pairs = zip(key_plan.columns, key_plan.summaries, strict=True)
    if any(item.readings != (*_list_readings(plan, column.stored),) for column, item in pairs):
        key_plan = plan_keys(plan, options, carried, work_directory)
    columns, summaries = [], []
    for column, summary in zip(key_plan.columns, key_plan.summaries, strict=True):
        total = merge_columns([item.get_column(column.name) for item in evidence if item])
        if column.stored.type == "integer" or summary.is_widened:
            # Padding still distinguishes no keys in this input, as in the earlier ones.
            summary = replace(summary, is_widened=bool(total.counts.get("text")))
            stored = replace(column.stored, type="text" if summary.is_widened else "integer")
            column = replace(column, stored=stored)
        columns.append(_decide_variants(column, total))
        summaries.append(summary)
    return replace(key_plan, columns=tuple(columns), summaries=tuple(summaries))


def read_given_exclusions(
    plan: ReadPlan, options: PrepareOptions, stored: StoredKeyColumn
) -> list[GivenExclusions]:
    """Return the column's exclusions of options, in each distinct notation of the input."""
    filters = [x for x in options.excluded_filters if normalize_name(x.column) == stored.name]
    return [read_filters(item, filters) for item in _list_readings(plan, stored).values()]


def _decide_variants(column: ColumnPlan, total: ColumnEvidence) -> ColumnPlan:
    """A variant is another key if the input also has the spelling that the exclusion gives."""
    has_flag_letters = False
    if total.flags and (column.carried or column.given):
        letters = {key.upper() for key in total.flags if len(key) == 1 and key.isalpha()}
        is_single_code = total.flags in (("T",), ("F",))  # also a grade or a sex
        digests = digest_texts(column.name, build_text_array("TF"))
        tables = column.carried, column.given
        names_letter = any(find_rows(table.load_rows(), digests)[1].any() for table in tables)
        has_flag_letters = (names_letter and letters <= {*"YN"}) or (
            bool(letters) and letters <= {*"TF"} and not is_single_code
        )
    distinct = DigestTable()
    if total.variant_keys:
        keys, rows = pa.concat_arrays(total.variant_keys), np.concatenate(total.variant_rows)
        is_beside = np.isin(rows, total.list_rows("given"))
        digests = digest_variants(column, keys.filter(is_beside), rows[is_beside])
        distinct = DigestTable(content=sort_rows(digests).tobytes())
    return replace(column, has_flag_letters=has_flag_letters, new_distinct=distinct)


def list_lifted_columns(options: PrepareOptions) -> set[str]:
    return {normalize_name(text) for text in options.lifted_exclusions if "=" not in text}


def _get_kind(plan: ReadPlan, stored: StoredKeyColumn) -> ColumnKind:
    name = stored.name
    return stored.kind or plan.feature_kinds.get(name) or plan.key_kinds.get(name) or "text"


def _list_readings(plan: ReadPlan, stored: StoredKeyColumn) -> dict[str, ValueReading]:
    """Return one reading for each distinct notation of the column, by its description."""
    name, kind, readings = stored.name, _get_kind(plan, stored), dict[str, ValueReading]()
    has_text_keys = stored.type == "text" and name not in plan.feature_kinds
    for index in range(len(plan.sources)):
        notation = plan.get_notation(index).get_selection_notation()
        shapes = *AMBIGUOUS_PATTERNS, *UNAMBIGUOUS_SHAPES
        formats = [notation.find_key_format(name, shape) for shape in shapes]
        description = repr(
            (kind, name in plan.feature_kinds, formats, notation.find_date_order(name))
        )
        reading = ValueReading(
            name, kind, plan.rules, notation, stored.type == "day", has_text_keys
        )
        readings.setdefault(description, reading)
    return readings


def _plan_column(
    plan: ReadPlan, options: PrepareOptions, carried: CarriedExclusions, directory: Path, name: str
) -> tuple[ColumnPlan, ColumnSummary]:
    exclusions = StoredExclusions() if name in list_lifted_columns(options) else carried.exclusions
    stored = exclusions.get_column(name)
    if stored.kind == "date" and name in map(normalize_name, options.allow_unmatched):
        stored = replace(stored, kind=None, type=None)
    readings, kind = _list_readings(plan, stored), _get_kind(plan, stored)
    table = open_table(carried.directory, stored.table_hash, directory)
    kept = CarriedColumn.from_items(stored, table.load_rows(), exclusions.items)
    # The input that an exclusion was written for may have had decimal commas.
    comma_notation = FixedNotation(kind, NumberFormat(","))
    lift_readings = [*readings.values(), ValueReading(name, kind, plan.rules, comma_notation)]
    try:
        for text in options.lifted_exclusions:
            column, equals_sign, value = text.partition("=")
            results = (kept.lift_text(item, value.strip()) for item in lift_readings)
            if equals_sign and normalize_name(column) == name and not any(results):
                raise _build_lift_error(text, options, carried.exclusions)
        given, *others = read_given_exclusions(plan, options, stored)
        is_categorical = plan.feature_kinds.get(name) == "text"
        rows, value_indices, sample = given.digest_values(is_categorical)
        for text in filter(None, map(given.find_other_meaning, others)):
            raise InputError(
                f"column {name!r} has another notation in one file than in another, so the "
                f"exclusion's {text!r} is ambiguous; write a number like 2000 or 2.0000, or an ISO "
                "date"
            )
    except InputError as error:
        summary = ColumnSummary(readings=(*readings,), problem=str(error))
        return ColumnPlan(stored=stored, kind=kind), summary
    job_rows = kept.job_rows[~contains_rows(kept.table, kept.job_rows)]
    if len(job_rows) > 0 or len(kept.lifted_rows) > 0:
        table = store_table(directory, merge_rows(kept.table, job_rows, kept.lifted_rows))
    counts = dict(stored.selected_counts)
    job_count = sum(item.record_count for item in exclusions.items if item.column == name)
    counts[VALUES] = 0 if len(kept.lifted_rows) > 0 else counts.get(VALUES, 0) + job_count
    has_padded_keys = stored.type == "integer" and len(kept.distinct) > 0
    stored = replace(
        stored,
        type="text" if has_padded_keys else stored.type,
        selected_counts=counts,
        value_sample=kept.sample.tobytes(),
    )
    is_amount = plan.feature_kinds.get(name) == "number" and len(kept.distinct) == 0
    given_rows = sort_rows(rows)
    column_plan = ColumnPlan(
        stored=stored,
        kind=kind,
        carried=table,
        given=store_table(directory, [given_rows]),
        carried_ranges=tuple(kept.ranges),
        given_ranges=tuple(given.ranges),
        undecided_ranges=(
            *(item for item in given.ranges if item not in kept.ranges),
            *(item for item in kept.ranges if item in carried.undecided_ranges),
        ),
        has_packed_months=not any("%y" in item for item in list_date_formats(plan.rules, name)),
        has_given_dates=given.has_dates(),
        excludes_missing=kept.excludes_missing or given.excludes_missing,
        distinct=DigestTable(content=kept.distinct.tobytes()),
        has_distinct_variants=not (stored.type == "integer" or is_amount),
        global_codes=() if name in plan.feature_kinds else (*list_global_codes(plan.rules, name),),
        given_sample=sample.tobytes(),
    )
    pairs = np.column_stack([value_indices, find_rows(given_rows, rows)[0]]).view(np.uint64)
    lifted = StoredExclusion(column=name, kind="rows", digests=kept.lifted_rows.tobytes())
    return column_plan, ColumnSummary(
        readings=(*readings,),
        carried_value_count=count_values(table.load_rows()),
        new_value_count=count_values(given_rows[~contains_rows(table.load_rows(), given_rows)]),
        carries_missing=kept.excludes_missing,
        value_rows=store_table(directory, [pairs]),
        job_rows=store_table(directory, [job_rows[~contains_rows(kept.lifted_rows, job_rows)]]),
        lifted_items=(*kept.lifted_items, *[lifted] * bool(lifted.digests)),
    )


def _build_lift_error(text: str, options: PrepareOptions, stored: StoredExclusions) -> InputError:
    return InputError(
        f"--lift-exclusion {text!r} matches no exclusion of {options.preprocessing}, which has "
        f"exclusions on the columns {sorted(stored.list_columns())}"
    )
