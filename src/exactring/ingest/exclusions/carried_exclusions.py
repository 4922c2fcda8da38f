"""Exclusions by value as digests, which select the same rows later without holding the values."""

import itertools
from collections.abc import Iterable, Iterator, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.datasets.manifest import RESERVED_CATEGORY_COUNT, ColumnKind, ValueRules
from exactring.datasets.stored_exclusions import (
    DIGEST_TYPE,
    VARIANT_KINDS,
    ExclusionKind,
    StoredExclusion,
    StoredExclusions,
    find_dropped_column,
    merge_exclusions,
)
from exactring.errors import InputError
from exactring.ingest.exclusions.filters import (
    build_range_matcher,
    classify_values,
    convert_point_range,
    floor_to_days,
    parse_date_values,
)
from exactring.ingest.fitting.vocabularies.vocabulary import Vocabularies
from exactring.ingest.key_folding import fold_keys
from exactring.ingest.key_hashes import hash_keys
from exactring.ingest.options import ColumnFilter, PrepareOptions, normalize_name
from exactring.ingest.tables.chunk import Column, Mask, convert_to_mask
from exactring.ingest.tables.lines import get_text_buffers
from exactring.ingest.tables.values.dates import parse_dates
from exactring.ingest.tables.values.numbers import FloatArray, parse_numbers
from exactring.ingest.tables.values.text import build_text_array, encode_texts, get_canonicalizer

# A digest is the hash of a key's vocabulary hash. So a vocabulary's excluded keys can be found,
# although the bundle has no line of theirs.
_DIGEST_DOMAIN = pa.scalar("excluded", pa.large_string())


def hash_column_keys(column_name: str, keys: pa.Array) -> pa.Array:
    """Return the lines that a format 2 vocabulary of the column has for keys."""
    return hash_keys(pa.scalar(column_name, pa.large_string()), keys)


def digest_filters(filters: Iterable[ColumnFilter], rules: ValueRules) -> list[StoredExclusion]:
    return [item for column_filter in filters for item in _digest_filter(column_filter, rules)]


def _digest_filter(column_filter: ColumnFilter, rules: ValueRules) -> Iterator[StoredExclusion]:
    column_filter = convert_point_range(column_filter)
    name = normalize_name(column_filter.column)
    if column_filter.values is None:
        bounds = column_filter.minimum, column_filter.maximum
        minimum, maximum = (None if bound is None else bound.strip() for bound in bounds)
        yield StoredExclusion(column=name, kind="range", minimum=minimum, maximum=maximum)
        return
    values = [text.strip() for text in column_filter.values]
    if "" in values:
        yield StoredExclusion(column=name, kind="missing")
    if values := [text for text in values if text]:
        yield (item := _digest_values(name, classify_values(values), values, rules))
        if item.kind == "text":
            keys = build_text_array(map(get_canonicalizer(rules), values))
            folded = fold_keys(keys)
            if len(folded := folded.filter(pc.not_equal(folded, keys))) > 0:
                yield digest_tokens(name, "folded", folded)


def _digest_values(
    name: str, kind: ColumnKind, values: Sequence[str], rules: ValueRules
) -> StoredExclusion:
    if kind == "text":
        tokens = [build_text_array(map(get_canonicalizer(rules), values))]
    elif kind == "date":
        seconds, is_day = parse_date_values(values)
        tokens = [_format_tokens("day", seconds[is_day]), _format_tokens("time", seconds[~is_day])]
    else:  # a cell is compared in its own precision
        with np.errstate(over="ignore"):
            numbers = [np.array(values, np.float64).astype(dtype) for dtype in ("f4", "f8")]
        tokens = [_format_tokens("number", item) for item in numbers]
    return digest_tokens(name, kind, pa.concat_arrays(tokens))


def digest_tokens(name: str, kind: ExclusionKind, tokens: pa.Array) -> StoredExclusion:
    texts = hash_keys(_DIGEST_DOMAIN, hash_column_keys(name, tokens))
    digests = bytes.fromhex(get_text_buffers(texts)[1].tobytes().decode())
    return StoredExclusion(column=name, kind=kind, digests=digests)


def _format_tokens(prefix: str, values: FloatArray) -> pa.Array:
    """Return prefix, the precision and the bits of each value. Adding 0 makes -0 and 0 equal."""
    bits = pa.array((values + 0).view(f"i{values.itemsize}")).cast(pa.large_string())
    start, separator = (
        pa.scalar(t, pa.large_string()) for t in (f"{prefix}{values.itemsize}", " ")
    )
    return pc.binary_join_element_wise(start, bits, separator)


class StoredMatcher:
    """Says which rows a stored exclusion selects, as RowMatcher did for its filter. Thread-safe."""

    def __init__(self, exclusion: StoredExclusion) -> None:
        self._exclusion = exclusion
        self.interprets_cells = exclusion.kind not in ("text", "missing")
        content = exclusion.digests.hex().encode()
        offsets = np.arange(0, len(content) + 1, 2 * DIGEST_TYPE.itemsize)
        buffers = [None, pa.py_buffer(offsets), pa.py_buffer(content)]
        texts = pa.Array.from_buffers(pa.large_string(), len(offsets) - 1, buffers)
        self._digests = Vocabularies([texts])

    def match_rows(self, column: Column) -> Mask:
        item = self._exclusion
        if item.kind == "range":
            bounds = ColumnFilter(column=item.column, minimum=item.minimum, maximum=item.maximum)
            return build_range_matcher(bounds)(column)
        if item.kind == "number":
            return self._match_values("number", parse_numbers(column))
        if item.kind == "date":
            times = parse_dates(column)
            return self._match_values("day", floor_to_days(times)) | self._match_values(
                "time", times
            )
        texts, codes = encode_texts(column)
        if item.kind == "missing":
            return convert_to_mask(texts.is_null())[codes]
        return self.match_hashes(hash_column_keys(item.column, texts.fill_null("")))[codes]

    def match_hashes(self, key_hashes: pa.Array) -> Mask:
        """Return which results of hash_column_keys are those of an excluded value."""
        categories = self._digests.find_categories(hash_keys(_DIGEST_DOMAIN, key_hashes))
        return categories >= RESERVED_CATEGORY_COUNT

    def _match_values(self, prefix: str, values: FloatArray) -> Mask:
        distinct, codes = np.unique(values, return_inverse=True)
        tokens = _format_tokens(prefix, distinct)
        return self.match_hashes(hash_column_keys(self._exclusion.column, tokens))[codes]


def subtract_exclusions(
    column_filter: ColumnFilter, stored: StoredExclusions, rules: ValueRules
) -> ColumnFilter | None:
    """Return column_filter without texts that stored excludes, or None if stored has all of it."""
    name = normalize_name(column_filter.column)
    if not (items := tuple(item for item in stored.items if item.column == name)):
        return column_filter
    own = StoredExclusions(items=tuple(digest_filters([column_filter], rules)))
    if own.items and find_dropped_column(own, StoredExclusions(items=items)) is None:
        return None
    values = [text.strip() for text in column_filter.values or ()]
    for item in (item for item in items if item.kind == "text" == classify_values(values)):
        keys = build_text_array(map(get_canonicalizer(rules), values))
        is_stored = StoredMatcher(item).match_hashes(hash_column_keys(name, keys))
        remaining = list(itertools.compress(values, ~is_stored))
        if remaining and classify_values(remaining) == "text":
            return ColumnFilter(column=column_filter.column, values=remaining)
    return column_filter


def carry_exclusions(
    stored: StoredExclusions, options: PrepareOptions, rules: ValueRules
) -> Sequence[StoredExclusion]:
    """Return the items of stored that options do not lift."""
    items = list(stored.items)
    for text in options.lifted_exclusions:
        kept = _lift_exclusion(items, text, rules)
        if kept == items:
            raise InputError(
                f"--lift-exclusion {text!r} matches no exclusion of {options.preprocessing}, which "
                f"has exclusions on the columns {sorted({item.column for item in stored.items})}"
            )
        items = kept
    repeated = {normalize_name(item.column) for item in options.excluded_filters}
    for item in items:
        if item.kind == "unrecorded" and normalize_name(item.column) not in repeated:
            raise InputError(
                f"{options.preprocessing} excludes values of column {item.column!r}, but is of an "
                "earlier release, which did not store them; pass those exclusions once more, or "
                f"pass --lift-exclusion {item.column} to include the records again"
            )
    return merge_exclusions(item for item in items if item.kind != "unrecorded")


def _lift_exclusion(
    items: Sequence[StoredExclusion], text: str, rules: ValueRules
) -> list[StoredExclusion]:
    """text is COLUMN, COLUMN=VALUE or COLUMN=MIN..MAX."""
    column, equals_sign, value = text.partition("=")
    name = normalize_name(column)
    if not equals_sign:
        return [item for item in items if normalize_name(item.column) != name]
    filters = [ColumnFilter(column=name, values=[value])]
    minimum, dots, maximum = value.partition("..")
    if dots and (minimum or maximum):
        filters.append(ColumnFilter(column=name, minimum=minimum or None, maximum=maximum or None))
    # The other values of a list decide how one is compared, so 7 may be a text or a number.
    lifted = [*digest_filters(filters, rules), _digest_values(name, "text", [value], rules)]
    if classify_values([value.strip(), "0.5"]) == "number":
        lifted.append(_digest_values(name, "number", [value], rules))
    digests = np.concatenate([item.digest_array for item in lifted if item.kind != "folded"])
    key = build_text_array([get_canonicalizer(rules)(value)])
    distinct, folded = (
        digest_tokens(name, "distinct", key),
        digest_tokens(name, "folded", fold_keys(key)),
    )
    # An excluded key takes its variants with it, but a variant is lifted alone.
    is_excluded = _has_digest(items, distinct, "text")
    removed = {"distinct": digests[:0], "folded": folded.digest_array[: int(is_excluded)]}
    reduced = (
        item.replace_digests(
            np.setdiff1d(item.digest_array, removed.get(item.kind, digests)).tobytes()
        )
        for item in items
        if item.digests or item not in lifted
    )
    digest_kinds = "text", "number", "date", *VARIANT_KINDS
    kept = [item for item in reduced if item.digests or item.kind not in digest_kinds]
    if not any((item.column, item.kind) == (name, "text") for item in kept):
        return [item for item in kept if item.column != name or item.kind not in VARIANT_KINDS]
    is_variant = _has_digest(kept, folded, "text") or _has_digest(kept, folded, "folded")
    return [*kept, distinct] if is_variant and not _has_digest(kept, distinct, "distinct") else kept


def _has_digest(items: Sequence[StoredExclusion], value: StoredExclusion, kind: str) -> bool:
    """Return whether an item of this kind has the digest of value. An empty key has none."""
    return any(
        item.kind == kind and np.isin(value.digest_array, item.digest_array).any() for item in items
    )
