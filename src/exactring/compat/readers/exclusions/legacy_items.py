"""Exclusions that reader versions 1 to 3 stored in another form than later versions do."""

import contextlib
from collections.abc import Iterable, Iterator

import msgspec
import numpy as np

from exactring.compat.readers.exclusions.carried_exclusions import (
    digest_filters,
    digest_tokens,
    digest_values,
    has_ambiguous_comma,
)
from exactring.compat.readers.exclusions.filters import classify_values, convert_point_range
from exactring.compat.readers.exclusions.option_values import list_filter_texts
from exactring.compat.readers.exclusions.ranges import ValueRange
from exactring.datasets.manifest import ValueRules
from exactring.datasets.stored_exclusions import (
    MAX_RELEASED_DIGEST_COUNT,
    StoredExclusion,
    merge_exclusions,
)
from exactring.datasets.stored_notation import StoredNotation
from exactring.errors import InputError
from exactring.ingest.options import ColumnFilter, normalize_name
from exactring.ingest.values.notation import FixedNotation, NumberFormat
from exactring.ingest.values.text import build_text_array, get_canonicalizer


def has_distinct_float(text: str) -> bool:
    """Return whether text is a plain number whose float is not also that of the next integer."""
    return classify_values([text, "0.5"]) == "number" and abs(float(text)) < 2**53


def list_released_items(column_filter: ColumnFilter, rules: ValueRules) -> list[StoredExclusion]:
    """Return the items of those versions that a job with column_filter still excludes.

    The other values of a list decided whether a value was stored as a text or as a float.
    """
    column_filter, name = convert_point_range(column_filter), normalize_name(column_filter.column)
    if column_filter.values is None:
        return digest_filters([column_filter], rules)
    values = list(filter(None, list_filter_texts(column_filter)))
    items = [digest_tokens(name, "text", build_text_array(map(get_canonicalizer(rules), values)))]
    if numbers := list(filter(has_distinct_float, values)):
        items.append(digest_values(name, "number", numbers))
    return items


def upgrade_items(
    items: Iterable[StoredExclusion], rules: ValueRules, notation: StoredNotation
) -> tuple[StoredExclusion, ...]:
    """Return items in a form that selects the same cells in reader version 4.

    notation is that of the dataset that stored them.
    """
    upgraded: list[StoredExclusion] = []
    for item in items:
        mark = (notation.column_decimal_marks or {}).get(item.column) or notation.decimal_mark
        upgraded.append(
            _convert_range(item, rules, mark) if item.kind == "range" and mark else item
        )
        if item.kind == "text" and (order := notation.date_orders.get(item.column)):
            upgraded.append(digest_date_order(item.column, order))
        if item.kind == "text" and mark != "." and rules.canonical_form:
            upgraded += _digest_grouped_spellings(item)
    texts = [item for item in upgraded if item.kind == "text"]
    if sum(len(item.digest_array) for item in texts) <= MAX_RELEASED_DIGEST_COUNT:
        upgraded += [msgspec.structs.replace(item, kind="released") for item in texts]
    return merge_exclusions(upgraded)


def digest_date_order(name: str, order: str) -> StoredExclusion:
    """Return the record of the order of day and month in the texts. No key has a tab."""
    return digest_tokens(name, "distinct", build_text_array([f"\t{order}"]))


def _convert_range(item: StoredExclusion, rules: ValueRules, mark: str) -> StoredExclusion:
    """The ends were stored as written, so 1,120 needs the decimal mark of its dataset."""
    bounds = ColumnFilter(column=item.column, minimum=item.minimum, maximum=item.maximum)
    if has_ambiguous_comma(bounds):
        with contextlib.suppress(InputError):  # StoredMatcher reports it, unless it is lifted
            ends = ValueRange(bounds, rules, FixedNotation(None, NumberFormat(mark)))
            return msgspec.structs.replace(item, minimum=ends.minimum, maximum=ends.maximum)
    return item


def _digest_grouped_spellings(item: StoredExclusion) -> Iterator[StoredExclusion]:
    """The digest of 2 also stood for the cell 2.000, but never for the cell 2000."""
    integers = build_text_array(str(number) for number in range(-999, 1000) if number)
    digests = digest_tokens(item.column, "text", integers).digest_array
    if found := integers.filter(np.isin(digests, item.digest_array)).to_pylist():
        yield digest_tokens(item.column, "text", build_text_array(f"{text}.000" for text in found))
