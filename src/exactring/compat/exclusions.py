"""The exclusions of a dataset or bundle of any format, in the terms of format 4."""

import functools
from collections.abc import Sequence
from pathlib import Path

import numpy as np
import pyarrow as pa
from msgspec import UNSET
from msgspec.structs import replace

from exactring.compat.readers.exclusions.carried_exclusions import build_stored_range_error
from exactring.compat.readers.exclusions.key_columns import iterate_key_lines
from exactring.compat.readers.exclusions.local_days import DAY_READING, TIME_READING
from exactring.compat.readers.exclusions.range_variants import build_range_variant_matchers
from exactring.compat.readers.fitting.reuse import StoredFeatures
from exactring.datasets.bundle_files import is_bundle
from exactring.datasets.manifest import Manifest, ValueRules, get_keys_name, read_manifest
from exactring.datasets.package import read_dataset_package
from exactring.datasets.stored_exclusions import (
    StoredExclusion,
    StoredExclusions,
    read_bundle_exclusions,
    subtract_items,
)
from exactring.datasets.stored_keys import KeyProfile, StoredKeyColumn
from exactring.datasets.stored_notation import StoredNotation
from exactring.engines.engine import LocalEngine
from exactring.errors import InputError
from exactring.ingest.encode.encoder import get_reading_rules
from exactring.ingest.keys.added_tables import resolve_added_columns
from exactring.ingest.keys.canonical import parse_key_lines
from exactring.ingest.keys.changes import extend_profile
from exactring.ingest.keys.digest_tables import (
    VALUE_BITS,
    Rows,
    build_rows,
    contains_rows,
    decode_rows,
    digest_texts,
    find_rows,
    open_temporary_table,
    sort_rows,
    split_blocks,
    write_table,
)
from exactring.ingest.keys.evidence import ColumnEvidence, merge_columns
from exactring.ingest.keys.forms import ValueReading
from exactring.ingest.keys.job_keys import (
    JobDataset,
    list_restated_amounts,
    list_unstored_companions,
)
from exactring.ingest.keys.lifting import collect_rows
from exactring.ingest.keys.matching import ColumnPlan
from exactring.ingest.keys.plan import CarriedExclusions
from exactring.ingest.keys.profiling import profile_keys
from exactring.ingest.keys.ranges import (
    describe_range,
    digest_order_mark,
    get_range_kind,
    list_order_marks,
    read_range,
)
from exactring.ingest.options import PrepareOptions
from exactring.ingest.sources.chunk import Mask
from exactring.ingest.values.notation import FixedNotation
from exactring.ingest.values.text import build_text_array
from exactring.object_store import is_directory, is_present, parse_path

_BUNDLE_SUBDIRECTORY = "preprocessing"


def read_carried_exclusions(options: PrepareOptions, work_directory: Path) -> CarriedExclusions:
    """Return those of options.preprocessing. Converted tables are written to work_directory."""
    assert options.preprocessing is not None
    directory = path = parse_path(options.preprocessing)
    if is_directory(path / _BUNDLE_SUBDIRECTORY):
        directory = path / _BUNDLE_SUBDIRECTORY
    if (manifest := read_manifest(directory)).format_version > 3:
        if directory.name == _BUNDLE_SUBDIRECTORY and is_bundle(directory.parent):
            stored = resolve_added_columns(read_bundle_exclusions(directory.parent), directory)
            return CarriedExclusions(stored, directory)
        read_dataset_package(directory)  # refuses a lost or altered file
        dataset = JobDataset(directory, manifest)
        companions = tuple(list_unstored_companions(dataset))
        return CarriedExclusions(dataset.exclusions, directory, companions=companions)
    features = StoredFeatures(path)
    rules = get_reading_rules(features.preprocessing, manifest.format_version, features.notation)
    stored = features.list_exclusions(options, rules, reader_version=4)
    columns = tuple(
        _convert_column(name, stored.items, manifest, features.notation, work_directory)
        for name in sorted(stored.list_columns())
    )
    profile_key_file = functools.partial(_profile_key_file, directory, manifest)
    columns = tuple(
        replace(x, profile=profile_key_file(x.name, accepts_dates=False))
        if x.is_converted and x.kind != "date"
        else x
        for x in columns
    )
    kept = (item for item in stored.items if item.kind in ("range", "missing", "distinct"))
    texts = [replace(item, kind="distinct") for item in stored.items if item.kind == "text"]
    items = tuple(map(_convert_range, subtract_items(kept, texts)))
    # A text range stays decided if its first input had neither other keys nor misordered ones.
    decided, undecided = list[StoredExclusion](), list[StoredExclusion]()
    for variants in build_range_variant_matchers(stored.items, (), rules):
        table = collect_rows(stored.items, variants.name, "distinct")
        is_stored = find_rows(table, decode_rows(variants.digest_differences().digests))[1]
        is_plain = is_stored[0] and not is_stored[1:].any()
        (decided if is_plain else undecided).append(_convert_range(variants.item))
    # Reader 4 padded no number after a point, so it never saw that A.B12 is before A.B110.
    items += tuple(
        list_order_marks((x for x in decided if "." not in describe_range(x).replace("..", "")), ())
    )
    converted = replace(stored, items=items, columns=columns or UNSET)
    return CarriedExclusions(converted, work_directory, True, tuple(undecided), profile_key_file)


def find_dropped_column(
    parent: StoredExclusions, parent_directory: Path, child: StoredExclusions, child_directory: Path
) -> str | None:
    """Return a column with an exclusion in parent that child, of format 4, neither has nor lifts.

    The directories have their digest tables.
    """
    parent = resolve_added_columns(parent, parent_directory)
    child = resolve_added_columns(child, child_directory)
    if child.lift_count and child.lift_count <= (parent.lift_count or 0):
        child = replace(child, lifted_columns=(), lifted_items=UNSET)  # the parent's are newer
    kept = [*child.items, *(child.lifted_items or ())]
    for name in sorted(parent.list_columns() - {*child.lifted_columns}):
        items = subtract_items((item for item in parent.items if item.column == name), kept)
        others = (item for item in items if item.kind in ("range", "missing", "number"))
        if subtract_items(map(_convert_range, others), kept):
            return name
        hashes = [item.get_column(name).table_hash for item in (parent, child)]
        hashes[0] = None if hashes[0] == hashes[1] else hashes[0]
        with (
            open_temporary_table(parent_directory, hashes[0]) as parent_table,
            open_temporary_table(child_directory, hashes[1]) as child_table,
        ):
            tables = child_table, collect_rows(kept, name, "rows")
            # Another value with the same form excludes a key too, unless that key is distinct.
            has_variants = child.get_column(name).type == "integer" or not _has_distinct_keys(
                child, name
            )
            excluded = (child_table, collect_rows(child.items, name, "rows")) * has_variants
            excluded += tables * (child.get_column(name).type == "integer")
            blocks = *split_blocks(parent_table), collect_rows(items, name, "rows")
            if any(len(_subtract_forms(_subtract_values(x, tables), excluded)) for x in blocks):
                return name
            if len(_subtract_forms(collect_rows(items, name, "date"), tables)) > 0:
                return name
            # A table has an earlier format's key 007 only as the value of the form 7.
            values = _subtract_forms(collect_rows(items, name, "text"), excluded)[:, 0] & VALUE_BITS
            for table in tables if len(values) > 0 else ():
                values = np.setdiff1d(values, table[:, 1] & VALUE_BITS)
            if len(values) > 0:
                return name
    return None


def find_unrestated_column(
    parent: StoredExclusions, parent_directory: Path, child: StoredExclusions, dataset: Path
) -> str | None:
    """Like find_dropped_column, but CAD-1007 in child restates an earlier reader's -1007."""
    column = find_dropped_column(parent, parent_directory, child, dataset)
    if column and any(item.kind == "amounts" for item in child.items):
        items = *child.items, *list_restated_amounts(JobDataset(dataset), child)
        return find_dropped_column(parent, parent_directory, replace(child, items=items), dataset)
    return column


def _has_distinct_keys(exclusions: StoredExclusions, name: str) -> bool:
    ranges = (item for item in exclusions.items if (item.column, item.kind) == (name, "range"))
    marks = sort_rows(*map(digest_order_mark, ranges))
    return not find_rows(marks, collect_rows(exclusions.items, name, "distinct"))[1].all()


def _subtract_values(rows: Rows, tables: Sequence[Rows]) -> Rows:
    """A converted table has rows without a value, for which the form suffices."""
    has_value = rows[:, 1] & VALUE_BITS > 0
    rows, forms = rows[has_value], _subtract_forms(rows[~has_value], tables)
    for table in tables:
        rows = rows[~contains_rows(table, rows)]
    return np.vstack([rows, forms])


def _subtract_forms(rows: Rows, tables: Sequence[Rows]) -> Rows:
    for table in tables:
        rows = rows[~find_rows(table, rows)[1]]
    return rows


def _convert_range(item: StoredExclusion) -> StoredExclusion:
    if item.kind != "range":
        return item
    reading = ValueReading(item.column, "text", ValueRules(canonical_form=2), FixedNotation("text"))
    try:
        return read_range(reading, item.minimum, item.maximum)
    except InputError as error:
        raise build_stored_range_error(error) from error


def _convert_column(
    name: str,
    items: Sequence[StoredExclusion],
    manifest: Manifest,
    notation: StoredNotation,
    directory: Path,
) -> StoredKeyColumn:
    items = [item for item in items if item.column == name]
    if count := len(collect_rows(items, name, "number")):
        raise InputError(
            f"an earlier release stored {-(-count // 2)} excluded values of column {name!r} as "
            f"floats, which identify no key; pass each once as --lift-exclusion {name}=VALUE and "
            f"--exclude-value {name}=VALUE, or --lift-exclusion {name} with all of its exclusions"
        )
    texts, folded = collect_rows(items, name, "text"), collect_rows(items, name, "folded")
    values = np.vstack([texts, collect_rows(items, name, "date")])
    # Each has the first word of a folded form's digest, and that of a further value's.
    shared = collect_rows(items, name, "shared")
    indices, is_found = find_rows(folded, shared, np.uint64(0))
    reading = (notation.exclusion_readings or {}).get(name)
    is_first = ~_match_added_spellings(name, values, texts)
    # Outside a column of dates, reader 4 stored one ISO date both as a text and as a date.
    if reading and reading.kind == "text" and len(values) <= 2 * len(texts):
        is_first[len(texts) :] = False
    rows = sort_rows(
        build_rows(values, values, is_first),
        build_rows(folded, np.zeros_like(folded), False),
        build_rows(folded[indices[is_found]], shared[is_found, ::-1], False),
    )
    key_kinds = (item.kind or None for item in manifest.key_columns if item.name == name)
    kind = reading.kind if reading else next(key_kinds, None)
    if len(texts) > 0 and (kind is None or any(item.kind == "released" for item in items)):
        kind = "text"  # a date like 15/03/2020 was stored as it is written
    readings = (notation.cell_readings or {}).get(name, ())
    has_days = kind == "date" and DAY_READING in readings and TIME_READING not in readings
    has_key_range = any(
        x.kind == "range" and get_range_kind(_convert_range(x)) != "date" for x in items
    )
    return StoredKeyColumn(
        name=name,
        kind=kind,
        type="day" if has_days else None,
        table_hash=write_table(directory, [rows]),
        is_converted=len(texts) > 0 or has_key_range,
        date_order=notation.date_orders.get(name) if kind == "text" and len(texts) > 0 else None,
    )


def _match_added_spellings(name: str, digests: Rows, texts: Rows) -> Mask:
    """Reader 4 adds 2.000 to an earlier reader's 2 in texts, which is no further value."""
    plain, grouped = (
        digest_texts(name, build_text_array(f"{number}{suffix}" for number in range(-999, 1000)))
        for suffix in ("", ".000")
    )
    return find_rows(sort_rows(grouped[find_rows(texts, plain)[1]]), digests)[1]


def _profile_key_file(
    directory: Path, manifest: Manifest, name: str, accepts_dates: bool = True
) -> KeyProfile | None:
    """A dataset's key file shows what its keys were like. A bundle has none.

    It has dates in ISO form, which show a snapshot, but not how an excluded one was written.
    """
    names = [item.name for item in manifest.key_columns]
    if name not in names or not is_present(directory / get_keys_name(index := names.index(name))):
        return None
    total, blocks = ColumnEvidence(), iterate_key_lines(directory, manifest, index)
    with LocalEngine() as engine:
        for evidence in engine.map_tasks(_profile_lines, ((x, accepts_dates) for x in blocks)):
            if evidence is None:
                return None
            total = merge_columns([total, evidence])
    return extend_profile(KeyProfile(), total, True) if total.counts.get("present") else None


def _profile_lines(lines: pa.Array, accepts_dates: bool) -> ColumnEvidence | None:
    keys = parse_key_lines(lines, has_dates=False)
    if keys.times.null_count < len(keys.times) and not accepts_dates:
        return None
    row_counts = np.bincount(keys.codes, minlength=len(keys.keys)) * keys.is_present
    column = ColumnPlan(stored=StoredKeyColumn(name=""), kind="text")
    return profile_keys(column, keys, row_counts, None)
