"""Inclusive ranges of keys: their canonical ends, and the keys between them."""

import operator
import re
from collections.abc import Collection, Iterable, Sequence
from decimal import Decimal
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.datasets.manifest import ColumnKind
from exactring.datasets.stored_exclusions import StoredExclusion
from exactring.errors import InputError
from exactring.ingest.keys.canonical import (
    NUMBER_PATTERN,
    ColumnKeys,
    match_date_like,
    read_keys,
    select_shortest_forms,
)
from exactring.ingest.keys.digest_tables import Rows, digest_texts
from exactring.ingest.keys.forms import ISO_DATE, ValueReading, read_periods
from exactring.ingest.keys.key_folding import list_folded_forms
from exactring.ingest.keys.times import DAY_LENGTH
from exactring.ingest.options import ColumnFilter
from exactring.ingest.sources.chunk import Mask, convert_to_mask, convert_to_numpy
from exactring.ingest.values.dates import has_date_format, is_period_format, list_date_formats
from exactring.ingest.values.notation import AFFIX, HYPHENATED_CODE, build_ambiguous_pattern
from exactring.ingest.values.numbers import match_pattern, refuse_ambiguous_marks
from exactring.ingest.values.text import build_text_array
from exactring.ingest.values.unicode_forms import build_upper_case_table

_MONTH_OR_QUARTER = r"(?:19|20)\d\d(?:-0[1-9]|-1[0-2]|-?Q[1-4])"
# A fiscal year sorts as text, and no date has 00 or over 31 in the middle, as a sort code may.
_SORTABLE_CODE = r"^(?:(?i:[fc]y ?\d+)|\d\d-(?:00|3[2-9]|[4-9]\d)-\d\d)$"
_OPERATORS = {"greater_equal": operator.ge, "less_equal": operator.le}
_PADDED_WIDTH = 40
UNREADABLE_DATE = (
    "which is not a date, or is ambiguous about day, month or century, but an exclusion compares "
    "dates; pass the exclusion and --date-format [COLUMN=]PATTERN to `prepare`"
)


class RangeMatch(NamedTuple):
    """Each mask has one item for each key."""

    is_inside: Mask
    is_variant: Mask  # inside only apart from case, separators and padding
    is_misordered: Mask  # inside only with them, as L15 is in L100..L199
    problems: list[tuple[Mask, str]]  # the keys that cannot be compared, and why


def describe_range(item: StoredExclusion) -> str:
    return f"{item.minimum or ''}..{item.maximum or ''}"


def read_filter(reading: ValueReading, column_filter: ColumnFilter) -> list[str] | StoredExclusion:
    """Return the values or the range. A range of one key may be an erasure, so it is a value."""
    if column_filter.values is not None:
        return [text.strip() for text in column_filter.values]
    item = read_range(reading, column_filter.minimum, column_filter.maximum)
    return [str(column_filter.minimum).strip()] if item.minimum == item.maximum else item


def read_range(reading: ValueReading, minimum: str | None, maximum: str | None) -> StoredExclusion:
    """Return the range with canonical ends. Raises InputError for ends that have no one order."""
    texts = [text.strip() for text in (minimum, maximum) if text is not None]
    start = f"the exclusion on column {reading.name!r} has the ends {texts}; write both as"
    formats = list_date_formats(reading.rules, reading.name) if reading.kind == "date" else ()
    formats = tuple(x for x in formats if is_period_format(x) or x.startswith("%Y"))
    is_iso = [re.fullmatch(f"{ISO_DATE}|{_MONTH_OR_QUARTER}", text) for text in texts]
    if all(iso or has_date_format(text, formats) for iso, text in zip(is_iso, texts, strict=True)):
        periods = read_periods(reading._replace(kind="date"), texts)
        if len(periods) < len(texts):
            raise InputError(f"{start} valid ISO dates, like 2020-01-31")
        ends = [periods[0][0], periods[len(texts) - 1][-1]]
    else:
        column = reading.build_column(texts, is_iso=True)
        keys = read_keys(column, "text" if reading.kind == "text" else "number", is_strict=True)
        ends = keys.keys.take(keys.codes).fill_null("").to_pylist()
        is_number = match_pattern(build_text_array(ends), NUMBER_PATTERN)
        is_ambiguous = match_pattern(column.cells, build_ambiguous_pattern(".,")) & ~is_number
        refuse_ambiguous_marks(column, is_ambiguous)
        is_date = match_date_like(column.cells).any() and not is_number.all()
        if reading.kind == "date" or (
            is_date and not match_pattern(column.cells, _SORTABLE_CODE).any()
        ):
            raise InputError(f"{start} ISO dates, like 2020-01-31")
        is_text = reading.has_text_keys and all(end[:1].isalpha() for end in ends)
        if reading.kind == "number" and not (
            is_number.all() or is_text or build_code_pattern(ends)
        ):
            raise InputError(f"{start} plain numbers, like 1500 or 0.25")
    return StoredExclusion(
        column=reading.name,
        kind="range",
        minimum=None if minimum is None else ends[0],
        maximum=None if maximum is None else ends[-1],
    )


def get_range_kind(item: StoredExclusion) -> ColumnKind:
    ends = _list_ends(item).values()
    if all(re.fullmatch(ISO_DATE, end) for end in ends):
        return "date"
    return "number" if all(re.fullmatch(NUMBER_PATTERN, end) for end in ends) else "text"


def match_range(item: StoredExclusion, keys: ColumnKeys, global_codes: Sequence[str]) -> RangeMatch:
    """global_codes are the missing values of all columns that may be keys of this one."""
    ends, kind = _list_ends(item), get_range_kind(item)
    is_variant = is_misordered = np.zeros(len(keys.keys), np.bool_)
    exclusion = f"the exclusion has the ends {[*ends.values()]}"
    if kind == "date":
        is_inside = np.logical_and.reduce([_compare_times(keys, *end) for end in ends.items()])
        is_other = convert_to_mask(keys.times.is_null())
        problem = UNREADABLE_DATE
    elif kind == "number":
        is_inside, is_other = is_variant, ~is_variant
        for texts in [keys.keys] if keys.numbers is None else [keys.keys, keys.numbers]:
            is_number = match_pattern(texts, NUMBER_PATTERN)
            is_inside = is_inside | _compare_numbers(pc.if_else(is_number, texts, None), ends)
            is_other = is_other & ~is_number
        problem = f"which is not a number, but {exclusion}"
    else:
        is_inside = _compare_texts(keys.keys, ends)
        forms = select_shortest_forms(*list_folded_forms(build_text_array(ends.values())))
        folded_ends = dict(zip(ends, _pad_numbers(forms).to_pylist(), strict=True))
        is_folded_inside = _compare_texts(_pad_numbers(keys.shortest_forms), folded_ends)
        is_folded_inside &= keys.is_present
        is_variant = is_folded_inside & ~is_inside
        is_misordered = is_inside & ~is_folded_inside & keys.is_present
        is_other = _match_ordered_keys(keys, [*ends.values()])
        is_other = is_other | (is_misordered & bool(build_code_pattern([*ends.values()])))
        problem = f"a number or date, but {exclusion}; write both as plain numbers or ISO dates"
    problems = [(is_other & keys.is_present, problem)]
    if kind == "number" and global_codes and (is_inside & keys.is_missing).any():
        codes = "|".join(code.lstrip("0") or "0" for code in global_codes)
        problem = (
            f"which is a --missing-value of all columns, but may be a key, and {exclusion}. If it "
            f"is a key, exclude it as a value; if not, pass --missing-value {item.column}=VALUE"
        )
        problems.append((is_inside & match_pattern(keys.keys, f"^0*(?:{codes})$"), problem))
    return RangeMatch(is_inside & keys.is_present & ~is_other, is_variant, is_misordered, problems)


def digest_layouts(item: StoredExclusion, keys: pa.Array) -> Rows:
    """Return for each variant the digest of all with its case, separators and padding."""
    prefix = f"{describe_range(item)}\t"
    return digest_texts(item.column, pc.utf8_replace_slice(_format_layouts(keys), 0, 0, prefix))


def has_own_spelling(item: StoredExclusion, keys: pa.Array) -> bool:
    """Return whether one of keys, which are inside the range, is written like its ends."""
    layouts = _format_layouts(build_text_array(_list_ends(item).values()))
    if get_range_kind(item) != "text" or not match_pattern(layouts, "9").all():
        return len(keys) > 0
    return bool(pc.is_in(_format_layouts(keys), layouts).true_count)


def _format_layouts(keys: pa.Array) -> pa.Array:
    lower, upper = "a-z", "A-Z"
    if pc.string_is_ascii(keys).false_count:
        table = build_upper_case_table()
        lower, upper = "".join(table), "".join(table.values())
    for pattern, symbol in (f"[{lower}]+", "a"), (f"[{upper}]+", "A"), (r"[1-9]\d*", "9"):
        keys = pc.replace_substring_regex(keys, pattern, symbol)
    return keys


def digest_order_mark(item: StoredExclusion) -> Rows:
    """Among the distinct keys, it says that the range's first input had no misordered key."""
    return digest_layouts(item, build_text_array([""]))


def list_order_marks(
    ranges: Iterable[StoredExclusion], misordered_ranges: Collection[str]
) -> list[StoredExclusion]:
    """Return the items for ranges after their first input."""
    return [
        StoredExclusion(
            column=item.column, kind="distinct", digests=digest_order_mark(item).tobytes()
        )
        for item in ranges
        if get_range_kind(item) == "text" and describe_range(item) not in misordered_ranges
    ]


def _list_ends(item: StoredExclusion) -> dict[str, str]:
    pairs = zip(_OPERATORS, (item.minimum, item.maximum), strict=True)
    return {name: end for name, end in pairs if end is not None}


def _compare_texts(texts: pa.Array, ends: dict[str, str]) -> Mask:
    masks = [convert_to_mask(pc.call_function(name, [texts, end])) for name, end in ends.items()]
    is_inside: Mask = np.logical_and.reduce(masks)
    return is_inside


def _compare_times(keys: ColumnKeys, name: str, end: str) -> Mask:
    """An end includes its whole day, or its whole second unless it has a fraction."""
    if "." in end:
        return _compare_texts(keys.times, {name: end.removesuffix(".0")})
    times = (
        keys.days if len(end) == DAY_LENGTH else pc.utf8_slice_codeunits(keys.times, 0, len(end))
    )
    return _compare_texts(times, {name: end})


def _compare_numbers(texts: pa.Array, ends: dict[str, str]) -> Mask:
    """Rounding is monotonic, so only the keys that round to the float of an end need digits."""
    values, is_inside = convert_to_numpy(texts.cast(pa.float64())), np.ones(len(texts), np.bool_)
    for name, end in ends.items():
        compare, is_tied = _OPERATORS[name], values == float(end)
        mask = compare(values, float(end))
        mask[is_tied] = [
            compare(Decimal(x), Decimal(end)) for x in texts.filter(is_tied).to_pylist()
        ]
        is_inside &= mask
    return is_inside


def _pad_numbers(forms: pa.Array) -> pa.Array:
    """Return folded forms whose order as text is that of their first number."""
    folded = pc.replace_substring_regex(forms, "[ _]", "-")
    padded = pc.replace_substring_regex(folded, r"^(\D*)(\d)", rf"\1{'0' * _PADDED_WIDTH}\2")
    pattern = rf"^(\D*)0*(\d{{{_PADDED_WIDTH}}})"
    return pc.replace_substring_regex(padded, pattern, r"\1\2")


def _match_ordered_keys(keys: ColumnKeys, ends: list[str]) -> Mask:
    """Return the numbers and dates, if an end starts like one. As text, 900 is after 1k."""
    texts = build_text_array(ends)
    if not (match_pattern(texts, rf"^{AFFIX}\d") & ~match_pattern(texts, HYPHENATED_CODE)).any():
        return np.zeros(len(keys.keys), np.bool_)
    is_ordered = match_pattern(keys.keys, rf"{NUMBER_PATTERN}|^\d{{4}}-\d\d-\d\d")
    code_pattern = build_code_pattern(ends)
    return is_ordered & ~match_pattern(keys.keys, code_pattern) if code_pattern else is_ordered


def build_code_pattern(ends: list[str]) -> str | None:
    """For ends like 100A and 120A, match the keys whose order as text is that of their numbers.

    Return None for other ends, and for magnitudes like 100K.
    """
    are_codes = all(re.fullmatch(r"[0-9]+[A-Z]", end) for end in ends)
    if not are_codes or len(set(map(len, ends))) > 1 or all(end[-1] in "KMB" for end in ends):
        return None
    return rf"^\d{{{len(ends[0]) - 1}}}[A-Z]*$"
