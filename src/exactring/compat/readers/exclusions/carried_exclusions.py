"""Exclusions by value as digests, which select the same rows later without holding the values."""

import functools
import itertools
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.compat.readers.exclusions.filters import (
    build_range_matcher,
    classify_values,
    convert_point_range,
    floor_to_days,
    parse_date_values,
)
from exactring.compat.readers.exclusions.local_days import restore_days
from exactring.compat.readers.exclusions.option_values import (
    list_ambiguous_numbers,
    list_filter_texts,
)
from exactring.compat.readers.exclusions.ranges import ValueRange
from exactring.compat.readers.version_rules import (
    get_date_like_pattern,
    get_frozen_notation,
)
from exactring.datasets.manifest import RESERVED_CATEGORY_COUNT, ColumnKind, ValueRules
from exactring.datasets.stored_exclusions import (
    DIGEST_TYPE,
    ExclusionKind,
    StoredExclusion,
    StoredExclusions,
    find_dropped_column,
    split_digests,
)
from exactring.datasets.stored_notation import copy_date_rules
from exactring.errors import InputError
from exactring.ingest.fit.vocabularies.vocabulary import Vocabularies
from exactring.ingest.keys.key_folding import list_folded_forms
from exactring.ingest.keys.key_hashes import hash_keys
from exactring.ingest.options import ColumnFilter, normalize_name
from exactring.ingest.sources.arrow_types import has_text_type
from exactring.ingest.sources.chunk import CellError, Column, Mask, convert_to_mask
from exactring.ingest.sources.lines import get_text_buffers
from exactring.ingest.values.dates import (
    match_date_formats,
    parse_dates,
)
from exactring.ingest.values.keys import (
    clear_missing_values,
    encode_named_keys,
    parse_second_fractions,
)
from exactring.ingest.values.notation import FixedNotation, NumberFormat
from exactring.ingest.values.numbers import FloatArray, match_pattern, parse_numbers
from exactring.ingest.values.text import (
    SPACES,
    build_text_array,
    encode_texts,
    get_canonicalizer,
)
from exactring.job.arrays import Int64Array

# A digest is the hash of a key's vocabulary hash. So a vocabulary's excluded keys can be found,
# although the bundle has no line of theirs.
_DIGEST_DOMAIN = pa.scalar("excluded", pa.large_string())


def hash_column_keys(column_name: str, keys: pa.Array) -> pa.Array:
    """Return the lines that a format 2 vocabulary of the column has for keys."""
    return hash_keys(pa.scalar(column_name, pa.large_string()), keys)


def digest_filters(
    filters: Iterable[ColumnFilter], rules: ValueRules, has_second_forms: bool = False
) -> list[StoredExclusion]:
    """Return filters as reader versions 1 to 3 stored them, unless has_second_forms is true."""
    return [item for x in filters for item in _digest_filter(x, rules, has_second_forms)]


def _digest_filter(
    column_filter: ColumnFilter, rules: ValueRules, has_second_forms: bool
) -> Iterator[StoredExclusion]:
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
        if (kind := classify_values(values)) == "text":
            keys = build_text_array(map(get_canonicalizer(rules), values))
            yield from digest_keys(name, keys, keys, has_second_forms)
        else:
            yield digest_values(name, kind, values)


def digest_values(name: str, kind: ColumnKind, values: Sequence[str]) -> StoredExclusion:
    """Return ISO dates or numbers as reader versions 1 to 3 stored them."""
    if kind == "date":
        return digest_tokens(name, kind, format_date_tokens(*parse_date_values(values)))
    with np.errstate(over="ignore"):  # a cell is compared in its own precision
        numbers = [np.array(values, np.float64).astype(dtype) for dtype in ("f4", "f8")]
    tokens = [_format_tokens("number", item) for item in numbers]
    return digest_tokens(name, kind, pa.concat_arrays(tokens))


def digest_cells(column: Column, items: Iterable[StoredExclusion]) -> Iterator[StoredExclusion]:
    """Yield the digests by which reader versions 1 to 3 selected these cells, and no others.

    items are the stored exclusions of the column, whose kinds are yielded.
    """
    name, by_kind = column.name, {item.kind: item for item in items}
    if "text" in by_kind:
        keys = encode_texts(column)[0].drop_null()
        yield digest_tokens(name, "text", keys)
        if distinct := by_kind.get("distinct"):  # another excluded key has their folded form
            keys = keys.filter(~StoredMatcher(distinct).match_hashes(hash_column_keys(name, keys)))
        yield from digest_keys(name, keys, keys, has_second_forms=False)
    if "number" in by_kind:
        numbers = convert_valid_cells(column, lambda part: pa.array(parse_numbers(part)))
        values = np.array(numbers.drop_null(), np.float64)
        # Neighbouring integers above 2**24 have the same float32.
        for part in values, values[abs(values) < 2**24].astype(np.float32):
            yield digest_tokens(name, "number", _format_tokens("number", part))
    if "date" in by_kind:
        seconds = parse_valid_dates(column)
        for prefix, times in ("day", floor_to_days(seconds)), ("time", seconds):
            yield digest_tokens(name, "date", _format_tokens(prefix, times))


def find_selecting_items(
    column: Column, matchers: Mapping[StoredExclusion, "StoredMatcher"]
) -> Iterator[StoredExclusion]:
    """Yield the ranges and the digests of reader versions 1 to 3 that select a cell of column."""
    for item, matcher in matchers.items():
        if item.kind in ("text", "number", "date", "range"):
            rows = np.flatnonzero(match_valid_cells(column, matcher.match_rows)[0])
            if len(rows) > 0 and item.kind == "range":
                yield item
            elif len(rows) > 0:
                yield from digest_cells(column.take_rows(rows), matchers)


def format_date_tokens(seconds: FloatArray, is_day: Mask) -> pa.Array:
    """Return the token of each whole day, or else of each whole second."""
    return pc.if_else(pa.array(is_day), *(_format_tokens(p, seconds) for p in ("day", "time")))


def append_fractions(tokens: pa.Array, fractions: pa.Array) -> pa.Array:
    """Return the tokens of single instants, from those of their seconds."""
    point = pa.scalar(".", pa.large_string())
    return pc.binary_join_element_wise(tokens, fractions.fill_null("0"), point)


def encode_date_tokens(column: Column) -> Iterator[tuple[pa.Array, Int64Array]]:
    """Yield (tokens, codes) for the days, the seconds and the instants of the rows of column."""
    seconds, restored = _parse_named_dates(column), restore_days(column)
    local_seconds = seconds if restored is column else _parse_named_dates(restored)
    pairs = [("day", floor_to_days(local_seconds))]
    pairs += [("time", local_seconds)] * (restored is not column)
    for prefix, values in *pairs, ("time", seconds):
        distinct, codes = np.unique(values, return_inverse=True)
        yield (tokens := _format_tokens(prefix, distinct)), codes
    fractions = parse_second_fractions(column)
    if fractions.null_count < len(fractions):
        tokens, codes = tokens.take(codes), np.arange(len(codes))
    yield append_fractions(tokens, fractions[: len(tokens)]), codes


def digest_keys(
    name: str, keys: pa.Array, spellings: pa.Array, has_second_forms: bool = True
) -> list[StoredExclusion]:
    """Return the items for extend_exclusions. spellings has the canonical text of each key."""
    items = [digest_tokens(name, "text", keys)] * (len(keys) > 0)
    folded, rows = list_folded_forms(spellings, has_second_forms)
    keys = keys.take(rows)
    if (differs := pc.not_equal(folded, keys)).true_count:
        items.append(digest_tokens(name, "folded", folded.filter(differs)))
        owners = digest_tokens(name, "shared", keys.filter(differs))
        halves = [split_digests(item)[:, 0] for item in (items[-1], owners)]
        items.append(owners.replace_digests(np.column_stack(halves).tobytes()))
    return items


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
    """Says which rows a stored exclusion selects, as its filter did. Thread-safe."""

    def __init__(self, exclusion: StoredExclusion) -> None:
        self._exclusion = exclusion
        content = exclusion.digests.hex().encode()
        offsets = np.arange(0, len(content) + 1, 2 * DIGEST_TYPE.itemsize)
        buffers = [None, pa.py_buffer(offsets), pa.py_buffer(content)]
        texts = pa.Array.from_buffers(pa.large_string(), len(offsets) - 1, buffers)
        self._digests = Vocabularies([texts])

    def match_rows(self, column: Column) -> Mask:
        item = self._exclusion
        if item.kind == "range":
            bounds = ColumnFilter(column=item.column, minimum=item.minimum, maximum=item.maximum)
            if get_frozen_notation(column.notation).reader_version < 4:
                return build_range_matcher(bounds)(column)
            mark = "."
            if has_ambiguous_comma(bounds):  # of an earlier release's dataset without a stored mark
                mark = column.notation.find_key_format(column.name, "1,234").decimal_mark
            return _read_range(bounds, column.rules, mark).match_rows(column)
        if item.kind == "number":
            return self._match_floats(column)
        if item.kind == "date":
            is_match = np.zeros(len(column.cells), np.bool_)
            for tokens, rows in encode_date_tokens(column):
                is_match |= self.match_hashes(hash_column_keys(item.column, tokens))[rows]
            return is_match
        if item.kind == "missing":
            return match_missing(column)
        texts, numbers, codes = encode_named_keys(column)
        is_match = self.match_hashes(hash_column_keys(item.column, texts.fill_null("")))
        if numbers.null_count < len(numbers):
            is_match |= self.match_hashes(hash_column_keys(item.column, numbers.fill_null("")))
        return is_match[codes] | self._match_grouped_spellings(column)

    def match_hashes(self, key_hashes: pa.Array) -> Mask:
        """Return which results of hash_column_keys are those of an excluded value."""
        categories = self._digests.find_categories(hash_keys(_DIGEST_DOMAIN, key_hashes))
        return categories >= RESERVED_CATEGORY_COUNT

    def _match_grouped_spellings(self, column: Column) -> Mask:
        """Compare cells like 2.000 as written, with the tokens that upgrade_items adds."""
        is_match, notation = np.zeros(len(column.cells), np.bool_), column.notation
        is_upgraded = (
            get_frozen_notation(notation).reader_version > 3 and not notation.applies_mark_to_keys
        )
        if is_upgraded and has_text_type(column.cells):
            cells = pc.utf8_trim(column.cells, SPACES).cast(pa.large_string())
            if (is_grouped := match_pattern(cells, r"^-?\d{1,3}\.000$")).any():
                hashes = hash_column_keys(self._exclusion.column, cells.filter(is_grouped))
                is_match[is_grouped] = self.match_hashes(hashes)
        return is_match

    def _match_floats(self, column: Column) -> Mask:
        values = parse_numbers(column)
        distinct, codes = np.unique(values, return_inverse=True)
        hashes = hash_column_keys(self._exclusion.column, _format_tokens("number", distinct))
        is_match = self.match_hashes(hashes)[codes]
        if get_frozen_notation(column.notation).reader_version > 3 and not pa.types.is_floating(
            column.cells.type
        ):
            column.refuse_rows(
                is_match & (abs(values) >= 2**53),
                "and an earlier release stored an exclusion of it or of a neighbouring key as a "
                f"float; pass --lift-exclusion {column.name}=KEY and --exclude-value "
                f"{column.name}=KEY with the excluded key",
            )
        return is_match


@functools.lru_cache(maxsize=1 << 10)
def has_ambiguous_comma(bounds: ColumnFilter) -> bool:
    return any("," in text for text in list_ambiguous_numbers(list_filter_texts(bounds)))


@functools.lru_cache(maxsize=1 << 10)
def _read_range(bounds: ColumnFilter, rules: ValueRules, mark: str) -> ValueRange:
    rules = copy_date_rules(ValueRules(), rules)  # stored ends are in ISO form
    try:
        return ValueRange(bounds, rules, FixedNotation(None, NumberFormat(mark)))
    except InputError as error:
        raise build_stored_range_error(error) from error


def is_text_range(item: StoredExclusion, rules: ValueRules) -> bool:
    if item.kind != "range":
        return False
    bounds = ColumnFilter(column=item.column, minimum=item.minimum, maximum=item.maximum)
    try:
        return _read_range(bounds, rules, ".").kind == "text"
    except InputError:  # StoredMatcher reports it, unless it is lifted
        return False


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


def match_valid_cells(column: Column, match_cells: Callable[[Column], Mask]) -> tuple[Mask, Mask]:
    """Return which rows match, and for which match_cells raises CellError."""
    is_match, is_invalid = np.zeros((2, len(column.cells)), np.bool_)
    while len(rows := np.flatnonzero(~is_invalid)) > 0:
        part = replace(column, notation=column.notation.copy_without_history())
        part.encodings.update(column.encodings)
        try:
            is_match[rows] = match_cells(part.take_rows(rows))
            column.encodings.update(part.encodings)
            break
        except CellError as error:
            is_invalid[rows if error.is_invalid is None else rows[error.is_invalid]] = True
    return is_match, is_invalid


def convert_valid_cells(column: Column, convert_cells: Callable[[Column], pa.Array]) -> pa.Array:
    """Return the value of each row, or null where convert_cells raises CellError."""
    results = [pa.nulls(0)]

    def add_result(part: Column) -> Mask:
        results.append(convert_cells(part))
        return np.ones(len(part.cells), np.bool_)

    is_valid, _ = match_valid_cells(column, add_result)
    return results[-1].take(pa.array(np.cumsum(is_valid) - 1, mask=~is_valid))


def parse_valid_dates(column: Column) -> FloatArray:
    """Like parse_dates, with NaN for each cell that is no date."""
    dates = convert_valid_cells(column, lambda part: pa.array(parse_dates(part)))
    return np.asarray(dates.cast(pa.float64()).to_numpy(zero_copy_only=False))


def match_missing(column: Column) -> Mask:
    """Return the rows that have no value, or a declared missing one in any notation."""
    texts, codes = encode_texts(column)
    is_missing: Mask = convert_to_mask(texts.is_null())[codes]
    kind = column.notation.get_kind(column.name)
    if kind == "text":  # a numeric feature like 00999 is a code only as a key
        kind = column.notation.get_feature_kind(column.name) or kind
    if get_frozen_notation(column.notation).reader_version > 3 and column.rules.missing_values:
        if kind in ("number", None):
            is_missing |= match_valid_cells(column, lambda part: np.isnan(parse_numbers(part)))[0]
        if kind in ("date", None):
            is_missing |= match_valid_cells(column, lambda part: np.isnan(parse_dates(part)))[0]
    return is_missing


def _parse_named_dates(column: Column) -> FloatArray:
    """Like _parse_date_cells, but a --missing-value that is a valid date keeps its seconds."""
    seconds, named = _parse_date_cells(column), clear_missing_values(column)
    if named is not column and len(rows := np.flatnonzero(np.isnan(seconds))) > 0:
        dates = convert_valid_cells(named.take_rows(rows), lambda x: pa.array(_parse_date_cells(x)))
        seconds[rows] = dates.cast(pa.float64()).to_numpy(zero_copy_only=False)
    return seconds


def _parse_date_cells(column: Column) -> FloatArray:
    """Like parse_dates, but among categories a text that resembles no date is NaN."""
    version = get_frozen_notation(column.notation).reader_version
    if version < 4 or column.notation.get_kind(column.name) in ("date", "number"):
        return parse_dates(column)
    texts, codes = encode_texts(column)
    pattern = rf"^(?:{get_date_like_pattern(column.notation)}|(?:19|20)\d\d[01]\d[0-3]\d)$"
    rows = np.flatnonzero(match_pattern(texts, pattern)[codes] | match_date_formats(column))
    seconds = np.full(len(codes), np.nan)
    try:
        seconds[rows] = parse_dates(column.take_rows(rows)) if len(rows) > 0 else ()
    except CellError as error:
        if error.is_invalid is not None:
            error.is_invalid = np.isin(np.arange(len(codes)), rows[error.is_invalid])
        raise
    return seconds


def build_stored_range_error(error: InputError) -> InputError:
    return InputError(
        f"{error}. An earlier release compared this range as text; pass it to "
        "--lift-exclusion, and the corrected one to --exclude-range"
    )
