"""The key plan: each key column's type, and the index of the exclusions that every split reads."""

import dataclasses
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from exactring.datasets.manifest import ColumnKind
from exactring.datasets.stored_exclusions import StoredExclusion, StoredExclusions
from exactring.datasets.stored_keys import KeyProfile, StoredKeyColumn, check_value_count
from exactring.errors import InputError
from exactring.ingest.keys.digest_tables import (
    DigestTable,
    contains_rows,
    count_values,
    decode_rows,
    digest_texts,
    find_rows,
    merge_rows,
    open_table,
    sort_rows,
    split_blocks,
    store_table,
)
from exactring.ingest.keys.earlier_forms import list_amount_items
from exactring.ingest.keys.evidence import ColumnEvidence, KeyEvidence, merge_columns
from exactring.ingest.keys.forms import ValueReading
from exactring.ingest.keys.given import GivenExclusions, read_filters
from exactring.ingest.keys.lifting import CarriedColumn, collect_rows
from exactring.ingest.keys.matching import VALUES, ColumnPlan, digest_variants
from exactring.ingest.keys.ranges import describe_range, get_range_kind
from exactring.ingest.keys.shapes import thin_sample
from exactring.ingest.keys.value_tables import store_value_tables
from exactring.ingest.options import PrepareOptions, normalize_name
from exactring.ingest.plan.kinds import assign_kinds
from exactring.ingest.plan.read_plan import KeyReading, ReadPlan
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
    # For formats 1 to 3: returns the profile of a column from its key file, or None without one.
    profile_key_file: Callable[[str], KeyProfile | None] | None = None
    companions: tuple[StoredExclusion, ...] = ()  # from list_unstored_companions

    def read_profiled_column(self, name: str) -> StoredKeyColumn:
        """Return the column before any lift. Without a stored profile, this reads its key file."""
        column = self.exclusions.get_column(name)
        if column.profile or not self.profile_key_file:
            return column
        return replace(column, profile=self.profile_key_file(name))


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
    amount_items: tuple[StoredExclusion, ...] = ()  # from list_amount_items
    is_widened: bool = False
    has_job_ranges: bool = False  # which only the parent's job has
    new_range_names: tuple[str, ...] = ()  # of those and the given ones, unless they are carried
    padded_lifts: tuple[str, ...] = ()  # the texts like 007 that lifted an integer


class KeyPlan(msgspec.Struct, frozen=True, kw_only=True):
    columns: tuple[ColumnPlan, ...]
    summaries: tuple[ColumnSummary, ...]  # for each of columns
    key_names: tuple[str, ...]  # of the key files, in their order
    excluded_rows: tuple[tuple[int, int], ...]
    padded_names: tuple[str, ...] = ()  # the integer columns in which a lifted 007 is another key


_NOTHING = CarriedExclusions(StoredExclusions(), Path())


def list_compared_columns(options: PrepareOptions, carried: CarriedExclusions | None) -> list[str]:
    """Return the columns that exclusions read. Raises InputError for too many values."""
    check_value_count(sum(len(item.values or ()) for item in options.excluded_filters))
    names = (carried or _NOTHING).exclusions.list_columns() - list_lifted_columns(options)
    return sorted(names | {normalize_name(item.column) for item in options.excluded_filters})


def adopt_stored_keys(
    draft: ReadPlan, options: PrepareOptions, carried: CarriedExclusions | None
) -> ReadPlan:
    """Return draft with the kinds that earlier datasets gave its key columns."""
    if not (carried and draft.reads_all_key_cells):
        return draft
    names = sorted(draft.roles.keys | draft.roles.compared)
    columns = (_get_stored_column(options, carried, name) for name in names)
    readings = {x.name: KeyReading(kind=x.kind, currency=x.currency) for x in columns if x.kind}
    return assign_kinds(replace(draft, stored_keys=readings), draft.samples)


def plan_keys(
    plan: ReadPlan,
    options: PrepareOptions,
    carried: CarriedExclusions | None,
    work_directory: Path,
    padded_names: tuple[str, ...] = (),
) -> KeyPlan:
    """Return the first guess, which resolve_key_plan completes.

    The plan names digest tables, which it writes to work_directory.
    """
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
    pairs = [
        _plan_column(plan, options, carried or _NOTHING, work_directory, name, name in padded_names)
        for name in names
    ]
    check_value_count(sum(item.carried_value_count + item.new_value_count for _, item in pairs))
    return KeyPlan(
        columns=tuple(column for column, _ in pairs),
        summaries=tuple(summary for _, summary in pairs),
        key_names=tuple(key_names),
        excluded_rows=tuple((int(start), int(stop)) for start, stop in options.excluded_rows),
        padded_names=padded_names,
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
    totals = [
        merge_columns([item.get_column(column.name) for item in evidence if item])
        for column in key_plan.columns
    ]
    padded_names, is_outdated = {*key_plan.padded_names}, False
    for column, summary, total in zip(key_plan.columns, key_plan.summaries, totals, strict=True):
        stored = _get_stored_column(options, carried or _NOTHING, column.name)
        is_outdated |= summary.readings != (*_list_readings(plan, stored),)
        if any({x, x.lstrip("0") or "0"} <= total.lifted_texts for x in summary.padded_lifts):
            padded_names.add(column.name)  # the input has both 007 and the excluded 7
            is_outdated = True
    if is_outdated:
        key_plan = plan_keys(plan, options, carried, work_directory, (*sorted(padded_names),))
    columns, summaries = [], []
    for column, summary, total in zip(key_plan.columns, key_plan.summaries, totals, strict=True):
        if column.stored.type == "integer" or summary.is_widened:
            # Padding still distinguishes no keys in this input, as in the earlier ones.
            summary = replace(summary, is_widened=bool(total.counts.get("text")))
            stored = replace(column.stored, type="text" if summary.is_widened else "integer")
            column = replace(column, stored=stored)
        if plan.reads_all_key_cells and not is_outdated:
            column = _sample_converted_values(column, total)
        columns.append(_decide_variants(column, total))
        summaries.append(summary)
    return replace(key_plan, columns=tuple(columns), summaries=tuple(summaries))


def read_given_exclusions(
    plan: ReadPlan, options: PrepareOptions, stored: StoredKeyColumn
) -> list[GivenExclusions]:
    """Return the column's exclusions of options, in each distinct notation of the input."""
    filters = [x for x in options.excluded_filters if normalize_name(x.column) == stored.name]
    return [read_filters(item, filters) for item in _list_readings(plan, stored).values()]


def _sample_converted_values(column: ColumnPlan, total: ColumnEvidence) -> ColumnPlan:
    """Formats 1 to 3 have no value_sample, so the next scan compares the keys that were selected.

    They count as given values, for which no earlier input listed companions either.
    """
    stored = column.stored
    if not (stored.is_converted and stored.profile) or stored.value_sample:
        return column
    sample = thin_sample(decode_rows(column.given_sample + total.selected_sample))
    return replace(column, given_sample=sample.tobytes())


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
    # If an earlier column of integers has only flags, Y is its 1 in any file.
    if total.variant_keys and (column.has_distinct_variants or not total.flags):
        keys, rows = pa.concat_arrays(total.variant_keys), np.concatenate(total.variant_rows)
        is_beside = np.isin(rows, total.list_rows("given"))
        digests = digest_variants(column, keys.filter(is_beside), rows[is_beside])
        distinct = DigestTable(content=sort_rows(digests).tobytes())
    return replace(column, has_flag_letters=has_flag_letters, new_distinct=distinct)


def list_lifted_columns(options: PrepareOptions) -> set[str]:
    return {normalize_name(text) for text in options.lifted_exclusions if "=" not in text}


def _get_stored_column(
    options: PrepareOptions, carried: CarriedExclusions, name: str
) -> StoredKeyColumn:
    if name in list_lifted_columns(options):
        return StoredKeyColumn(name=name)
    stored = carried.exclusions.get_column(name)
    if stored.kind == "date" and name in map(normalize_name, options.allow_unmatched):
        return replace(stored, kind=None, type=None)
    return stored


def _is_amount(plan: ReadPlan, name: str) -> bool:
    """Excluding 007 may leave a feature of numbers, but it does not make 7 the same key."""
    reading = plan.key_readings.get(name) if name in plan.roles.inferred else None
    return plan.feature_kinds.get(name) == "number" and not (reading and reading.has_padded_codes)


def _get_kind(plan: ReadPlan, stored: StoredKeyColumn) -> ColumnKind:
    if reading := plan.get_key_reading(name := stored.name):
        return reading.kind
    return stored.kind or plan.feature_kinds.get(name) or plan.key_kinds.get(name) or "text"


def _list_readings(plan: ReadPlan, stored: StoredKeyColumn) -> dict[str, ValueReading]:
    """Return one reading for each distinct notation of the column, by its description."""
    name, kind, readings = stored.name, _get_kind(plan, stored), dict[str, ValueReading]()
    cells = plan.key_readings.get(name)
    earlier = stored.profile.shapes if stored.profile and stored.type == "text" else ()
    has_text_keys = any("A" in item.pattern for item in earlier) or bool(cells and cells.has_texts)
    has_text_keys &= kind == "number" and name not in plan.feature_kinds
    column = kind, name in plan.feature_kinds, has_text_keys, _is_amount(plan, name)
    for index in range(len(plan.sources)):
        notation = plan.get_notation(index).get_selection_notation()
        shapes = *AMBIGUOUS_PATTERNS, *UNAMBIGUOUS_SHAPES
        formats = [notation.find_key_format(name, shape) for shape in shapes]
        description = repr(
            (column, notation.get_key_currency(name), formats, notation.find_date_order(name))
        )
        reading = ValueReading(
            name,
            kind,
            plan.rules,
            notation,
            stored.type == "day",
            has_text_keys,
            plan.reads_all_key_cells,
        )
        readings.setdefault(description, reading)
    return readings


def _plan_column(
    plan: ReadPlan,
    options: PrepareOptions,
    carried: CarriedExclusions,
    directory: Path,
    name: str,
    has_padded_keys: bool,
) -> tuple[ColumnPlan, ColumnSummary]:
    exclusions = StoredExclusions() if name in list_lifted_columns(options) else carried.exclusions
    stored = _get_stored_column(options, carried, name)
    readings, kind = _list_readings(plan, stored), _get_kind(plan, stored)
    table = open_table(carried.directory, stored.table_hash, directory)
    kept = CarriedColumn.from_items(stored, table.load_rows(), exclusions.items)
    kept.has_integers = (
        stored.type == "integer" and plan.reads_all_key_cells and not has_padded_keys
    )
    earlier_distinct = DigestTable(content=kept.distinct.tobytes())
    currency = plan.get_notation(0).get_key_currency(name)
    # The input that an exclusion was written for may have had decimal commas.
    comma_notation = FixedNotation(kind, NumberFormat(","), key_currency=currency)
    lift_readings = [*readings.values(), ValueReading(name, kind, plan.rules, comma_notation)]
    if had_amounts := stored.kind not in (None, kind):
        has_values = len(kept.table) + len(kept.job_rows) > 0
        stored = replace(stored, kind=kind, type=None, has_amount_digests=has_values)
        kept.stored, kept.has_integers = stored, False
    amount_profile = None
    is_converting = had_amounts or stored.is_converted
    if stored.has_amount_profile or (is_converting and is_amount_profile(plan, stored)):
        amount_profile, stored = stored.profile, replace(stored, profile=None)
    try:
        for text in options.lifted_exclusions:
            column, equals_sign, value = text.partition("=")
            results = (kept.lift_text(item, value.strip()) for item in lift_readings)
            if equals_sign and normalize_name(column) == name and not any(results):
                raise _build_lift_error(text, options, carried.exclusions)
        if had_amounts and plan.key_readings[name].has_signs:
            _refuse_inverted_ranges(options, kept.ranges)
        given, *others = read_given_exclusions(plan, options, stored)
        is_categorical = plan.feature_kinds.get(name) == "text"
        given_table, value_rows, sample = store_value_tables(given, is_categorical, directory)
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
    # A later week may have the first values, or the codes of an earlier reader's exclusions.
    has_earlier_values = stored.kind == "number" and bool(table)
    is_undecided = (kind, stored.currency, currency) == ("number", None, "") and (
        has_earlier_values or not plan.key_readings[name].has_values
    )
    job_ranges = [x for x in kept.ranges if describe_range(x) not in stored.selected_counts]
    new_ranges = [item for item in given.ranges if item not in kept.ranges]
    new_ranges += job_ranges * (not carried.are_lifts_applied)  # formats 1 to 3 have no counts
    has_padded_keys = stored.type == "integer" and len(kept.distinct) > 0
    stored = replace(
        stored,
        type="text" if has_padded_keys else stored.type,
        currency=None if is_undecided else currency,
        selected_counts=_add_job_counts(stored, exclusions.items),
        value_sample=kept.sample.tobytes(),
    )
    is_amount = _is_amount(plan, name) and len(kept.distinct) == 0
    is_kept = plan.reads_all_key_cells and name not in list_lifted_columns(options)
    items = *exclusions.items, *carried.companions * is_kept
    column_plan = ColumnPlan(
        stored=stored,
        kind=kind,
        carried=table,
        given=given_table,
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
        has_flag_variants=plan.reads_all_key_cells and not is_amount,
        global_codes=() if name in plan.feature_kinds else (*list_global_codes(plan.rules, name),),
        given_sample=sample.tobytes(),
        has_earlier_forms=plan.reads_all_key_cells and bool(table or len(kept.lifted_rows)),
        companions=collect_rows(items, name, "companions").tobytes(),
    )
    if amount_profile:
        earlier = replace(
            column_plan, kind="number", stored=replace(stored, profile=amount_profile)
        )
        column_plan = replace(column_plan, as_amounts=earlier)
    if len(kept.lifted_rows) > 0 or column_plan.distinct != earlier_distinct:
        unlifted = replace(
            column_plan,
            given=DigestTable(content=kept.lifted_rows.tobytes()),
            given_ranges=(),
            undecided_ranges=(),
            distinct=earlier_distinct,
        )
        column_plan = replace(column_plan, unlifted=unlifted)
    new_rows = (
        x[~contains_rows(table.load_rows(), x)] for x in split_blocks(given_table.load_rows())
    )
    lifted = StoredExclusion(column=name, kind="rows", digests=kept.lifted_rows.tobytes())
    may_restate = plan.reads_all_key_cells and options.preprocessing and name in plan.roles.keys
    restated = given.values if may_restate else ()
    return column_plan, ColumnSummary(
        amount_items=tuple(list_amount_items(given.reading, restated, kept.amounts)),
        readings=(*readings,),
        carried_value_count=count_values(table.load_rows()),
        new_value_count=sum(map(count_values, new_rows)),
        carries_missing=kept.excludes_missing,
        has_job_ranges=bool(job_ranges),
        new_range_names=tuple(map(describe_range, new_ranges)) * plan.reads_all_key_cells,
        padded_lifts=tuple(kept.padded_texts),
        value_rows=value_rows,
        job_rows=store_table(directory, [job_rows[~contains_rows(kept.lifted_rows, job_rows)]]),
        lifted_items=(*kept.lifted_items, *[lifted] * bool(lifted.digests)),
    )


def _add_job_counts(stored: StoredKeyColumn, items: Sequence[StoredExclusion]) -> dict[str, int]:
    """A job selects only records that its dataset includes, so the two counts add up."""
    items = [item for item in items if item.column == stored.name]
    # Commit 20c8de82 stored a count with the sample of each of a job's exclusions.
    counts = {VALUES: sum(item.record_count for item in items if item.kind == "sample")}
    for item in (item for item in items if item.kind == "count"):
        is_range = (item.minimum, item.maximum) != (None, None)
        counts[describe_range(item) if is_range else VALUES] = item.record_count
    earlier = stored.selected_counts
    return earlier | {name: earlier.get(name, 0) + count for name, count in counts.items()}


def is_amount_profile(plan: ReadPlan, stored: StoredKeyColumn) -> bool:
    """Return whether an earlier reader version described codes like CAD-12300 as numbers."""
    cells = plan.key_readings.get(stored.name) if plan.get_key_reading(stored.name) else None
    if not (cells and cells.has_codes and stored.profile and stored.currency is None):
        return False
    patterns = {item.pattern for item in stored.profile.shapes}
    # Without negative numbers, no earlier dataset had CAD-12300, and it may be a changed key.
    if cells.has_signs:
        return any(item.startswith("-") for item in patterns)
    numbers = {item for item in patterns if "9" in item}
    return bool(numbers) and not any("A" in item for item in numbers)


def _refuse_inverted_ranges(options: PrepareOptions, ranges: Sequence[StoredExclusion]) -> None:
    for item in (item for item in ranges if get_range_kind(item) == "number"):
        raise InputError(
            f"{options.preprocessing} excludes the range {describe_range(item)} of column "
            f"{item.column!r}, whose keys an earlier release read as negative amounts, so it may "
            f"have selected other records. Pass --lift-exclusion {item.column} with all its "
            "exclusions, written as this input has its keys"
        )


def _build_lift_error(text: str, options: PrepareOptions, stored: StoredExclusions) -> InputError:
    return InputError(
        f"--lift-exclusion {text!r} matches no exclusion of {options.preprocessing}, which has "
        f"exclusions on the columns {sorted(stored.list_columns())}"
    )
