"""The form of a key that survives another export: 00007, L-007 and l7 become 7, L7 and L7.

Stored digests depend on it, so docs/reference/data-formats.md specifies it.
"""

import functools
import sys

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.ingest.sources.lines import contains_any_byte, get_text_buffers
from exactring.ingest.values.key_shapes import may_have_marks
from exactring.ingest.values.unicode_forms import build_upper_case_table
from exactring.job.arrays import Bytes, Int64Array
from exactring.kernels.jit import compile_kernel, inline_kernel

_ZERO, _NINE, _LOWER_A, _LOWER_Z, _POINT, _COMMA = b"09az.,"
_SPACE, _HYPHEN, _UNDERSCORE, _APOSTROPHE, _QUOTE, _EQUALS = b" -_'\"="
_CASE_OFFSET = ord("a") - ord("A")
_MIN_SEGMENTED_BYTES = 11  # as 123-45-6789 has; a short 1-23 is another key than 12-3
_MIN_SEGMENTED_DIGIT_COUNT = 9  # as 12-3456789 has
_ISO_DAY = r"^(?:19|20)\d\d-[01]\d-[0-3]\d$"
_ISO_MONTH = r"^((?:19|20)\d\d)-(0[1-9]|1[0-2])$"
_TWO_GROUPS = r"^\D*\d{3,}[-_ ]\d{4}$"  # no other key of this layout has the same digits
# Points, slashes and braces separate only these, and no fraction, IP address or e-mail address.
_PUNCTUATED = (
    r"^(?:(?:[A-Za-z]+[-./]?)?\d{2,}(?:/\d{3,}|(?:[-./]\d{3,}){2,})(?:[-/]\w\w?)?"
    r"|[A-Za-z]+/\d+|\{[\dA-Fa-f-]{32,36}\})$"
)
_FRACTION_FORMS = (
    (r"^(-?\d+)(?:\.(\d{3}))?(?:\.(\d{3}))?,(\d*[1-9])0*$", r"\1\2\3.\4"),
    (r"^(-?\d+)\.(\d+)$", r"\1,\2"),
    (r"^(-?\d+)\.(\d)$", r"\1,\20"),
)
_FLAG_FORMS = pa.array(list("TF01"), pa.large_string())  # reversed, it has the other form of each
_FLAG_WORDS = pa.array(["FALSE", "NO", "N", "TRUE", "YES", "Y"], pa.large_string())
_FLAG_DIGITS = pa.array(list("000111"), pa.large_string())


@inline_kernel
def _is_digit(byte: int) -> bool:
    return _ZERO <= byte <= _NINE


@compile_kernel(
    "void(Array(int64, 1, 'C', readonly=True), Array(uint8, 1, 'C', readonly=True), int64[::1],"
    " uint8[::1], int64)"
)
def _fold_texts(
    offsets: Int64Array,
    content: Bytes,
    new_offsets: Int64Array,
    folded: Bytes,
    min_segmented_bytes: int,
) -> None:
    size = 0
    for row in range(len(offsets) - 1):
        start, stop = offsets[row], offsets[row + 1]
        if stop - start > 1 and content[start] == _APOSTROPHE:
            start += 1
        elif stop - start > 3 and content[start] == _EQUALS and content[start + 1] == _QUOTE:
            start, stop = start + 2, stop - (content[stop - 1] == _QUOTE)
        is_in_prefix = True  # before the first significant digit
        for index in range(start, stop):
            byte = content[index]
            if index + 1 < stop:
                precedes_digit = _is_digit(content[index + 1])
                if byte == _ZERO and is_in_prefix and precedes_digit:
                    continue
                if index > start and byte in (_SPACE, _HYPHEN, _UNDERSCORE, _COMMA):
                    splits_digits = precedes_digit and _is_digit(content[index - 1])
                    groups_thousands = byte in (_SPACE, _COMMA) and (stop - index) % 4 == 0
                    if not splits_digits or groups_thousands or stop - start >= min_segmented_bytes:
                        continue
            is_in_prefix &= not (_is_digit(byte) or byte == _POINT)
            folded[size] = byte - _CASE_OFFSET * (_LOWER_A <= byte <= _LOWER_Z)
            size += 1
        new_offsets[row + 1] = size


@functools.cache
def _build_upper_code_points() -> np.ndarray:
    code_points, table = np.arange(sys.maxunicode + 1, dtype="<u4"), build_upper_case_table()
    code_points[[*map(ord, table)]] = [*map(ord, table.values())]
    return code_points


def _convert_to_upper_case(offsets: Int64Array, content: Bytes) -> tuple[Int64Array, Bytes]:
    """Unlike pc.utf8_upper, this does not depend on the Unicode version of PyArrow."""
    content = content[offsets[0] : offsets[-1]]
    code_points = np.frombuffer(content.tobytes().decode().encode("utf-32-le"), "<u4")
    text = _build_upper_code_points()[code_points].tobytes().decode("utf-32-le")
    upper = np.frombuffer(text.encode(), np.uint8)
    starts, upper_starts = (np.flatnonzero(x & 0xC0 != 0x80) for x in (content, upper))
    return np.append(upper_starts, len(upper))[np.searchsorted(starts, offsets - offsets[0])], upper


def fold_keys(keys: pa.Array, min_segmented_bytes: int = _MIN_SEGMENTED_BYTES) -> pa.Array:
    """Return keys without case, padding zeros, separators and a spreadsheet's text guard.

    A flag like true or N becomes 1 or 0.
    keys is of type large_string, without nulls. Only the empty key folds to the empty text.
    """
    offsets, content = get_text_buffers(keys)
    if content[offsets[0] : offsets[-1]].max(initial=0) > 127:
        offsets, content = _convert_to_upper_case(offsets, content)
    new_offsets = np.zeros(len(offsets), np.int64)
    folded = np.empty(offsets[-1] - offsets[0], np.uint8)
    _fold_texts(offsets, content, new_offsets, folded, min_segmented_bytes)
    buffers = [None, pa.py_buffer(new_offsets), pa.py_buffer(folded)]
    texts = pa.Array.from_buffers(pa.large_string(), len(keys), buffers)
    if np.diff(new_offsets).min(initial=sys.maxsize) > len("FALSE"):
        return texts
    positions = pc.index_in(texts, _FLAG_WORDS)
    if positions.null_count == len(keys):
        return texts
    return pc.coalesce(_FLAG_DIGITS.take(positions), texts)


def list_folded_forms(keys: pa.Array, has_second_forms: bool = True) -> tuple[pa.Array, Int64Array]:
    """Return the folded forms, and the index of the key of each. Variants have one in common.

    fold_keys keeps a separator between digits by the length of the key, which padding changes.
    So a key has the other choice as a second form if it is short without its padding, or if it
    is short and has many digits or is an ISO day. Reader version 3 has no second forms.
    """
    folded, rows = _list_separator_forms(keys, has_second_forms)
    if has_second_forms and contains_any_byte(keys, b"./{"):
        indices = np.flatnonzero(pc.match_substring_regex(keys, _PUNCTUATED))
        if len(indices) > 0:
            texts = convert_punctuation(keys.take(indices))
            forms, sources = _list_separator_forms(texts, has_second_forms)
            return pa.concat_arrays([folded, forms]), np.append(rows, indices[sources])
    return folded, rows


def convert_punctuation(keys: pa.Array) -> pa.Array:
    """Return keys with a hyphen for each point or slash that is a separator, and bare GUIDs."""
    if not (is_punctuated := pc.match_substring_regex(keys, _PUNCTUATED)).true_count:
        return keys
    texts = pc.replace_substring_regex(pc.utf8_trim(keys, "{}"), "[./]", "-")
    return pc.if_else(is_punctuated, texts, keys)


def match_joinable_keys(keys: pa.Array) -> pa.Array:
    """Return which keys are the same key without the separators between their digits."""
    is_long = pc.greater_equal(pc.binary_length(keys), _MIN_SEGMENTED_BYTES)
    pattern = rf"{_TWO_GROUPS}|(?:\d\D*){{{_MIN_SEGMENTED_DIGIT_COUNT}}}"
    return pc.or_(is_long, pc.match_substring_regex(keys, pattern))


def _list_separator_forms(keys: pa.Array, has_second_forms: bool) -> tuple[pa.Array, Int64Array]:
    folded, rows = fold_keys(keys), np.arange(len(keys))
    if not (has_second_forms and contains_any_byte(keys, b" -_,")):
        return folded, rows
    folded, rows = _add_separator_forms(keys, folded)
    # A zero before a separator stays, so without that separator 0-12 has new padding.
    padded = np.flatnonzero(pc.match_substring_regex(folded, r"^[^\d.]*0\d"))
    return pa.concat_arrays([folded, fold_keys(folded.take(padded))]), np.append(rows, rows[padded])


def list_cell_forms(
    keys: pa.Array, has_second_forms: bool = True, key_count: int | None = None
) -> tuple[pa.Array, Int64Array]:
    """Like list_folded_forms, and with the other decimal mark for the first key_count fractions.

    A key keeps its comma only if nothing shows a decimal comma. Excluded keys lack these forms, so
    1,10 is no variant of 1,1.
    """
    folded, rows = list_folded_forms(keys, has_second_forms)
    if not has_second_forms:
        return folded, rows
    forms, indices = list_fraction_forms(keys[:key_count])
    return pa.concat_arrays([folded, forms]), np.append(rows, indices)


def list_fraction_forms(keys: pa.Array) -> tuple[pa.Array, Int64Array]:
    """Return the fractions with the other decimal mark, 202003 for 2020-03, and their indices."""
    forms, rows = keys[:0], np.empty(0, np.int64)
    patterns = [*_FRACTION_FORMS] if may_have_marks(keys) else []
    if _HYPHEN in get_text_buffers(keys)[1]:
        patterns.append((_ISO_MONTH, r"\1\2"))
    for pattern, replacement in patterns:
        indices = np.flatnonzero(pc.match_substring_regex(keys, pattern))
        added = pc.replace_substring_regex(keys.take(indices), pattern, replacement)
        forms, rows = pa.concat_arrays([forms, added]), np.append(rows, indices)
    return forms, rows


def list_flag_forms(folded: pa.Array) -> tuple[pa.Array, Int64Array]:
    """Return 1 for each T among folded and T for each 1, likewise F and 0, and their indices."""
    positions = pc.index_in(folded, _FLAG_FORMS)
    return _FLAG_FORMS[::-1].take(positions.drop_null()), np.flatnonzero(positions.is_valid())


def _add_separator_forms(keys: pa.Array, folded: pa.Array) -> tuple[pa.Array, Int64Array]:
    rows = np.arange(len(keys))
    if not pc.less(pc.binary_length(folded), _MIN_SEGMENTED_BYTES).true_count:
        return folded, rows  # with its separators, no key is shorter
    separated, joined = fold_keys(keys, sys.maxsize), fold_keys(keys, 0)
    is_short = pc.less(pc.binary_length(separated), _MIN_SEGMENTED_BYTES)
    others = np.flatnonzero(pc.and_(is_short, pc.not_equal(separated, joined)))
    if len(others) == 0:
        return folded, rows
    first, separated, joined = (texts.take(others) for texts in (folded, separated, joined))
    is_joined = pc.equal(first, joined)
    digit_counts = pc.count_substring_regex(joined, r"\d")
    has_second = pc.or_(is_joined, pc.greater_equal(digit_counts, _MIN_SEGMENTED_DIGIT_COUNT))
    has_second = pc.or_(has_second, pc.match_substring_regex(separated, _ISO_DAY))
    has_second = pc.or_(has_second, pc.match_substring_regex(keys.take(others), _TWO_GROUPS))
    second = pc.if_else(is_joined, separated, joined).filter(has_second)
    return pa.concat_arrays([folded, second]), np.append(rows, others[np.asarray(has_second)])


def group_thousands(integers: pa.Array) -> pa.Array:
    """Return 1,234,567 for 1234567."""
    reversed_groups = pc.replace_substring_regex(pc.utf8_reverse(integers), r"(\d{3})", r"\1,")
    return pc.utf8_ltrim(pc.utf8_reverse(reversed_groups), ",")


def list_number_spellings(keys: pa.Array) -> pa.Array:
    """Return keys, and for each integer the texts with a plus sign or grouping that equal it."""
    integers = keys.filter(pc.match_substring_regex(keys, r"^[1-9]\d*$"))
    grouped = group_thousands(integers)
    millions = grouped.filter(pc.match_substring_regex(grouped, ",.*,"))
    spellings = [grouped, pc.replace_substring(millions, ",", ".")]
    spellings += [pc.replace_substring(grouped, ",", mark) for mark in " '_"]
    return pa.concat_arrays([keys, pc.utf8_replace_slice(integers, 0, 0, "+"), *spellings])
