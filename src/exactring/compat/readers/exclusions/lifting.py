"""The exclusions of --preprocessing that --lift-exclusion leaves."""

import contextlib
import functools
import itertools
import shlex
from collections import Counter
from collections.abc import Collection, Sequence
from dataclasses import replace

import msgspec
import numpy as np
import pyarrow as pa

from exactring.compat.readers.exclusions.carried_exclusions import (
    digest_filters,
    digest_tokens,
    digest_values,
)
from exactring.compat.readers.exclusions.cell_readings import build_notation
from exactring.compat.readers.exclusions.filters import classify_values
from exactring.compat.readers.exclusions.legacy_items import upgrade_items
from exactring.compat.readers.exclusions.legacy_layouts import match_released_layouts
from exactring.compat.readers.exclusions.matchers import build_matcher
from exactring.compat.readers.exclusions.option_values import (
    list_ambiguous_numbers,
    list_filter_texts,
)
from exactring.compat.readers.exclusions.range_variants import build_range_variant_matchers
from exactring.datasets.manifest import ValueRules
from exactring.datasets.stored_exclusions import (
    VARIANT_KINDS,
    StoredExclusion,
    StoredExclusions,
    merge_exclusions,
    split_digests,
    subtract_items,
)
from exactring.datasets.stored_notation import StoredNotation
from exactring.errors import InputError
from exactring.ingest.keys.key_folding import (
    list_cell_forms,
    list_flag_forms,
    list_folded_forms,
    list_number_spellings,
)
from exactring.ingest.options import ColumnFilter, PrepareOptions, normalize_name
from exactring.ingest.sources.chunk import Mask
from exactring.ingest.values.key_shapes import split_by_shape
from exactring.ingest.values.notation import FixedNotation, NumberFormat
from exactring.ingest.values.text import build_text_array, get_canonicalizer

ANY_COLUMN = "*"  # of an unrecorded exclusion of format 1, which has no lineage

_Items = tuple[StoredExclusion, ...]


def carry_exclusions(
    stored: StoredExclusions,
    options: PrepareOptions,
    rules: ValueRules,
    notation: StoredNotation,
    repeated_columns: Collection[str],
    is_released: bool,
    reader_version: int,
) -> StoredExclusions:
    """Return the items of stored that options do not lift, and what they lift.

    notation is that of the dataset of stored, in which a lifted value is written. For
    repeated_columns, options provably has the exclusions that stored lacks. is_released says
    that a reader version before 4 wrote stored.
    """
    needs_upgrade = is_released and reader_version > 3
    items = upgrade_items(stored.items, rules, notation) if needs_upgrade else stored.items
    lifted_columns = set()
    for text in options.lifted_exclusions:  # COLUMN, COLUMN=VALUE or COLUMN=MIN..MAX
        column, equals_sign, value = text.partition("=")
        name = normalize_name(column)
        if equals_sign:
            kept = _lift_value(items, name, value.strip(), rules, notation)
        else:
            kept = tuple(item for item in items if normalize_name(item.column) != name)
            lifted_columns.add(name)
        if kept == items:
            raise InputError(
                f"--lift-exclusion {text!r} matches no exclusion of {options.preprocessing}, which "
                f"has exclusions on the columns {sorted({item.column for item in stored.items})}"
            )
        items = kept
    for item in items:
        if item.kind != "unrecorded" and item.column != normalize_name(item.column):
            raise InputError(
                f"the exclusions of {options.preprocessing} were altered: column {item.column!r} "
                f"must be stored as {normalize_name(item.column)!r}"
            )
        if item.kind == "unrecorded" and normalize_name(item.column) not in repeated_columns:
            column = "any column" if item.column == ANY_COLUMN else f"column {item.column!r}"
            raise InputError(
                f"{options.preprocessing} may exclude values of {column}, but is of an earlier "
                "release, which did not store them; pass all of those exclusions once more, and "
                f"--lift-exclusion {shlex.quote(item.column)} to confirm that no other is needed"
            )
    lifted_items = tuple(
        item
        for item in (subtract_items(stored.items, items) if items != stored.items else ())
        if item.kind not in VARIANT_KINDS and normalize_name(item.column) not in lifted_columns
    )
    is_counted = bool(options.lifted_exclusions) and reader_version > 3
    return StoredExclusions(
        items=merge_exclusions(item for item in items if item.kind != "unrecorded"),
        lifted_columns=tuple(sorted(lifted_columns)),
        lifted_items=lifted_items or msgspec.UNSET,
        lift_count=(stored.lift_count or 0) + is_counted or msgspec.UNSET,
    )


def _lift_value(
    items: _Items, name: str, value: str, rules: ValueRules, stored: StoredNotation
) -> _Items:
    filters = [ColumnFilter(column=name, values=[value])]
    minimum, dots, maximum = value.partition("..")
    if dots and (minimum or maximum):
        filters.append(ColumnFilter(column=name, minimum=minimum or None, maximum=maximum or None))
    notations = _list_notations(name, list_filter_texts(filters[-1]), stored)
    number_format = notations[0].number_format
    # Reader version 3 stored the text, or a float if another value of the list had a fraction.
    lifted = digest_filters(filters[-1:], rules)
    with contextlib.suppress(InputError):  # a range of times resembles one invalid time
        lifted += digest_filters(filters[:-1], rules)
    if classify_values([value, "0.5"]) == "number":
        lifted.append(digest_values(name, "number", [value]))
    if number_format.decimal_mark == "," and "." in value and list_ambiguous_numbers([value]):
        lifted, keys = [item for item in lifted if item.kind != "text"], []
    else:
        keys = [get_canonicalizer(rules)(value)]
    for column_filter, notation in itertools.product(filters, notations):
        with contextlib.suppress(InputError):  # a value with two points may be no range
            matcher = build_matcher(column_filter, rules, notation)
            if subtract_items(matcher.list_items(), items):  # 2023-05 may have been no week
                other = build_matcher(
                    column_filter, rules, replace(notation, has_shared_periods=False)
                )
                matcher = matcher if subtract_items(other.list_items(), items) else other
            lifted += matcher.list_items()
            keys += matcher.text_keys.to_pylist()
    keys = list(filter(None, dict.fromkeys(keys)))
    lifted.append(digest_tokens(name, "text", build_text_array(keys)))
    # upgrade_items adds the token 2.000, which is a key of its own only with a decimal comma.
    grouped = value if number_format.decimal_mark == "," else f"{value.removesuffix('.000')}.000"
    if grouped.endswith(".000"):
        lifted.append(_digest_key(name, grouped))
    kept = subtract_items(items, [item for item in lifted if item.kind not in VARIANT_KINDS])
    unused_kinds = {*VARIANT_KINDS}
    for variants in build_range_variant_matchers((i for i in items if i.column == name), (), rules):
        if variants.item not in kept:
            kept = subtract_items(kept, [variants.digest_differences()])
            continue
        unused_kinds.discard("distinct")
        texts = build_text_array([] if dots else keys)
        if len(texts := texts.filter(variants.find_differences(texts) > 0)) > 0:
            kept = merge_exclusions([*kept, digest_tokens(name, "distinct", texts)])
    if not any((item.column, item.kind) == (name, "text") for item in kept):
        return tuple(i for i in kept if i.column != name or i.kind not in unused_kinds)
    # An excluded key takes its variants with it, but a variant is lifted alone.
    for key in keys if stored.applies_mark_to_keys or not _may_share_forms(items, name) else ():
        if _has_digest(items, digest := _digest_key(name, key), "text"):
            spellings = list_number_spellings(build_text_array(keys))
            for folded in {*list_folded_forms(spellings)[0].to_pylist()} - {key}:
                kept = _release_folded_form(kept, _digest_key(name, folded), digest)
    for key in keys:
        forms = list_cell_forms(build_text_array([key]))[0]
        forms = pa.concat_arrays([forms, list_flag_forms(forms)[0]])
        match_forms = functools.partial(_match_stored_forms, kept, name)
        is_variant = match_forms(forms).any()
        if any((item.column, item.kind) == (name, "released") for item in kept):
            is_variant |= match_released_layouts(build_text_array([key]), match_forms)[0]
        if is_variant:
            distinct = digest_tokens(name, "distinct", build_text_array([key]))
            kept = merge_exclusions([*kept, distinct])
    return kept


def _list_notations(name: str, texts: list[str], stored: StoredNotation) -> list[FixedNotation]:
    """Return each notation in which the exclusions of stored may have read texts."""
    reading = (stored.exclusion_readings or {}).get(name)
    kind = reading.kind if reading else "text"
    shape = next(iter(split_by_shape(build_text_array(texts))), "")
    earlier = [x for x in (stored.cell_readings or {}).get(name, ()) if x.shape == shape]
    if shape and earlier:
        return list(map(build_notation, earlier))
    mark = (
        (stored.text_marks or {}).get(name, {}).get(shape)
        or (reading and reading.decimal_mark)
        or (stored.column_decimal_marks or {}).get(name)
        or stored.decimal_mark
    )
    latest = FixedNotation(kind, NumberFormat(mark or "."), stored.date_orders.get(name))
    return [latest, *map(build_notation, earlier)]


def _may_share_forms(items: _Items, name: str) -> bool:
    """Reader version 3 stored no "shared" item, so only the counts show that each form is one's."""
    counts = Counter({item.kind: len(item.digest_array) for item in items if item.column == name})
    return counts["text"] > counts["folded"] + counts["shared"]


def _release_folded_form(items: _Items, folded: StoredExclusion, key: StoredExclusion) -> _Items:
    """Remove the digest folded, or if further keys have that form, one of their entries."""
    removed = StoredExclusion(column=key.column, kind="folded", digests=folded.digests)
    (folded_prefix, _), (key_prefix, _) = (split_digests(item)[0] for item in (folded, key))
    for item in items:
        if (item.column, item.kind) == (key.column, "shared"):
            entries = split_digests(item)
            if len(entries := entries[entries[:, 0] == folded_prefix]) > 0:
                entry = entries[np.argmax(entries[:, 1] == key_prefix)]
                removed = item.replace_digests(entry.tobytes())
    return subtract_items(items, [removed])


def _digest_key(name: str, key: str) -> StoredExclusion:
    return digest_tokens(name, "text", pa.array([key], pa.large_string()))


def _match_stored_forms(items: _Items, name: str, forms: pa.Array) -> Mask:
    """Return which of the folded forms are those of a key that items exclude in column name."""
    content = b"".join(item.digests for item in items if item.kind in ("text", "folded"))
    digests = digest_tokens(name, "text", forms)
    return np.isin(digests.digest_array, digests.replace_digests(content).digest_array)


def _has_digest(items: Sequence[StoredExclusion], value: StoredExclusion, kind: str) -> bool:
    return any(
        item.kind == kind and np.isin(value.digest_array, item.digest_array).any() for item in items
    )
