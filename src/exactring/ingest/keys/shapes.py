"""The shapes and the sample of a column's keys, which show whether a later export changed them."""

import string
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.ingest.keys.canonical import ColumnKeys
from exactring.ingest.keys.digest_tables import NO_ROWS, Rows, decode_rows, sort_rows
from exactring.ingest.sources.arrow_types import has_text_type
from exactring.ingest.sources.chunk import Mask, convert_to_numpy
from exactring.ingest.sources.lines import get_text_buffers
from exactring.job.arrays import Bytes, Int64Array
from exactring.kernels.jit import compile_kernel, inline_kernel

SAMPLE_SIZE = 1024
OPAQUE_PATTERNS = frozenset({"99", "AA"})  # of keys with more than _MAX_RUN_COUNT runs, like hashes
_MAX_RUN_COUNT = 4
_ZERO, _NINE, _LETTER, _LAST_LETTER = b"09AZ"
_IS_SEPARATOR = np.isin(np.arange(256), list(b" -_,./{}"))
_IS_PUNCTUATION = np.isin(np.arange(256), list(string.punctuation.encode())) & ~_IS_SEPARATOR
_SYMBOLS = np.arange(256, dtype=np.uint8)
_SYMBOLS[[*string.ascii_letters.encode(), *range(128, 256)]] = _LETTER
_SYMBOLS[_ZERO:_NINE], _SYMBOLS[: ord(" ")] = _NINE, 0
_SYMBOL_INDICES = np.unique(_SYMBOLS, return_inverse=True)[1]
_TEXTS = "Array(int64, 1, 'C', readonly=True), Array(uint8, 1, 'C', readonly=True)"
_EXPONENT_FORM = r"^\s*[-+]?\d(?:[.,](?P<fraction>\d+)[eE]\+?|[eE]\+)(?P<exponent>\d{1,2})\s*$"


class KeyDescriptions(NamedTuple):
    """Each array has one item for each key."""

    forms: pa.Array  # the shortest folded form, which all else describes
    entries: Rows  # of a sample: the hash of the number that its digits spell, and its own hash
    affixes: Int64Array
    shapes: Int64Array  # see decode_shape
    leading_digits: Int64Array
    digit_counts: Int64Array
    numbers: Int64Array  # that the digits spell, modulo 2**64
    is_round: Mask  # a multiple of 10, or a large number that a float has exactly


@inline_kernel
def _mix_bits(word: np.uint64) -> np.uint64:
    word = (word ^ (word >> np.uint64(31))) * np.uint64(0x9E3779B97F4A7C15)
    word = (word ^ (word >> np.uint64(29))) * np.uint64(0xD6E8FEB86659FD93)
    return word ^ (word >> np.uint64(32))


@inline_kernel
def _hash_word(word: np.uint64) -> np.uint64:
    """The sum of two permutations has no inverse, so a key can only be guessed."""
    return _mix_bits(word + np.uint64(1)) + _mix_bits(word ^ np.uint64(0xA5A5A5A5C3C3C3C3))


@inline_kernel
def _fits_float(number: np.uint64, mantissa_bits: int) -> bool:
    limit = np.uint64(1) << np.uint64(mantissa_bits)
    return bool(number > limit and float(number) < float(number & -number) * float(limit))


@compile_kernel(f"void({_TEXTS}, uint64[:, ::1], int64[:, ::1])")
def _describe_texts(offsets: Int64Array, content: Bytes, entries: Rows, fields: Int64Array) -> None:
    factor = np.uint64(0x100000001B3)
    for row in range(len(offsets) - 1):
        start, stop = offsets[row], offsets[row + 1]
        text_hash = affix_hash = number = np.uint64(0)
        pattern = run_count = digit_count = leading_digits = last_symbol = 0
        for index in range(start, stop):
            symbol = byte = int(content[index])
            text_hash = (text_hash ^ np.uint64(byte)) * factor
            if _ZERO <= byte <= _NINE:
                symbol, number = _NINE, number * np.uint64(10) + np.uint64(byte - _ZERO)
                if digit_count < 2:
                    leading_digits += (byte - _ZERO) * (1 if digit_count else 10)
                digit_count += 1
            else:
                affix_hash = (affix_hash ^ np.uint64(byte)) * factor
                if byte > 127 or _LETTER <= byte <= _LAST_LETTER:
                    symbol = _LETTER
            if symbol != last_symbol:
                pattern, run_count, last_symbol = pattern << 8 | symbol, run_count + 1, symbol
        if run_count > _MAX_RUN_COUNT:
            pattern = 0x101 * (_NINE if digit_count else _LETTER)
        entries[row, 0] = _hash_word(number if digit_count else text_hash)
        entries[row, 1] = _hash_word(text_hash)
        fields[0, row] = _hash_word(affix_hash) >> np.uint64(32)
        fields[1, row] = (digit_count if digit_count else stop - start) << 32 | pattern
        fields[2, row], fields[3, row], fields[4, row] = leading_digits, digit_count, number
        fields[5, row] = digit_count > 0 and (
            content[stop - 1] == _ZERO or _fits_float(number, 24) or _fits_float(number, 53)
        )


def describe_keys(keys: ColumnKeys) -> KeyDescriptions:
    return describe_forms(keys.shortest_forms)


def describe_forms(forms: pa.Array) -> KeyDescriptions:
    entries, fields = np.empty((len(forms), 2), np.uint64), np.empty((6, len(forms)), np.int64)
    _describe_texts(*get_text_buffers(forms), entries, fields)
    affixes, shapes, leading_digits, digit_counts, numbers, is_round = fields
    return KeyDescriptions(
        forms, entries, affixes, shapes, leading_digits, digit_counts, numbers, is_round > 0
    )


@compile_kernel(f"void({_TEXTS}, int64[:, ::1])")
def _measure_texts(offsets: Int64Array, content: Bytes, fields: Int64Array) -> None:
    factor = np.uint64(0x100000001B3)
    for row in range(len(offsets) - 1):
        pattern, size, run_count, last_symbol = _LETTER, 0, 0, 0
        frame, layout, alphabet = factor, factor, np.uint64(0)
        for index in range(offsets[row], offsets[row + 1]):
            size += not _IS_SEPARATOR[content[index]]
            if _IS_PUNCTUATION[content[index]] and pattern == _LETTER:
                pattern = int(content[index])
            symbol = int(_SYMBOLS[content[index]])
            layout = (layout ^ np.uint64(symbol)) * factor
            frame = (frame ^ np.uint64(_LETTER if symbol == _NINE else symbol)) * factor
            alphabet |= np.uint64(1) << np.uint64(_SYMBOL_INDICES[symbol])
            run_count, last_symbol = run_count + (symbol != last_symbol), symbol
        layout = frame if run_count > 2 * _MAX_RUN_COUNT else layout
        fields[0, row] = size << 32 | pattern
        fields[1, row] = _mix_bits(layout) >> np.uint64(32)
        fields[2, row] = _mix_bits(frame) >> np.uint64(32)
        fields[3, row] = _mix_bits(alphabet) >> np.uint64(32)


def describe_written_keys(keys: ColumnKeys) -> tuple[Int64Array, Int64Array]:
    """Return each key's text shape, and the hashes of its layout at three levels.

    For LN-0012, level 0 is AA-9999, level 1 is the frame AA-AAAA, and level 2 the set {A, -, 9}.
    If letters and digits alternate as in a hash, level 0 is the frame too.
    """
    fields = np.empty((4, len(keys.keys)), np.int64)
    _measure_texts(*get_text_buffers(keys.keys.fill_null("")), fields)
    return fields[0], fields[1:]


def decode_shape(shape: int) -> tuple[str, int]:
    """Return the pattern and the size of a KeyShape."""
    return (shape & 0xFFFFFFFF).to_bytes(4).lstrip(b"\0").decode(), shape >> 32


@compile_kernel(f"void({_TEXTS}, int64, Array(uint64, 1, 'C', readonly=True), int64[::1])")
def _find_numbers(
    offsets: Int64Array, content: Bytes, width: int, hashes: np.ndarray, rows: Int64Array
) -> None:
    for row in range(len(offsets) - 1):
        text = content[offsets[row] : offsets[row + 1]]
        positions = np.flatnonzero((text >= _ZERO) & (text <= _NINE))
        count = len(positions)
        spans, start = [(0, count)], 0
        longest = 0, 0
        for stop in range(1, count + 1):
            if stop == count or positions[stop] > positions[stop - 1] + 1:
                if stop - start >= longest[1] - longest[0]:
                    longest = start, stop
                if start == 0:
                    spans.append((0, stop))
                start = stop
            if 0 < width <= stop:
                spans.append((stop - width, stop))
        spans.append(longest)
        if width > 0 and count > 1:
            spans.append((0, count - 1))
        for start, stop in spans:
            number = np.uint64(0)
            for index in positions[start:stop]:
                number = number * np.uint64(10) + np.uint64(text[index] - _ZERO)
            index = np.searchsorted(hashes, _hash_word(number))
            while count > 0 and index < len(hashes) and hashes[index] == _hash_word(number):
                rows[index] = row
                index += 1


def find_containing_keys(forms: pa.Array, sample: Rows, width: int) -> Int64Array:
    """Return for each entry of sample the index of one of forms that contains its number, or -1.

    The number is all the digits of a form, or its first or longest run of them. With a width, it
    may also be that many adjacent ones, or all but the last.
    """
    rows = np.full(len(sample), -1)
    _find_numbers(*get_text_buffers(forms), width, np.ascontiguousarray(sample[:, 0]), rows)
    return rows


def thin_sample(*parts: Rows) -> Rows:
    """Return the smallest entries. Keys with the same digits are thus sampled together."""
    entries = np.concatenate([NO_ROWS, *parts])
    if len(entries) > (count := 4 * SAMPLE_SIZE):
        smallest = sort_rows(entries[entries[:, 0] <= np.partition(entries[:, 0], count)[count]])
        entries = smallest if len(smallest) >= SAMPLE_SIZE else entries
    return sort_rows(entries)[:SAMPLE_SIZE].copy()


def thin_companions(*parts: Rows) -> Rows:
    """Several keys may have the digits of each of SAMPLE_SIZE values."""
    return sort_rows(*parts)[: 4 * SAMPLE_SIZE]


def estimate_key_count(sample: bytes) -> float:
    """Return the number of distinct keys from which thin_sample gave sample, and at least 1."""
    entries = decode_rows(sample)
    share = (int(entries[-1, 0]) + 1) / 2**64 if len(entries) == SAMPLE_SIZE else 1
    return max(len(entries), 1) / share


def match_float_cells(cells: pa.Array) -> tuple[Mask, Mask]:
    """Return which cells are large floats, and which of those stand for several integers."""
    if pa.types.is_floating(cells.type):
        values = abs(convert_to_numpy(cells))
        is_large = np.isfinite(values) & (values > 2 << np.finfo(values.dtype).nmant)
        return is_large, is_large
    if not (has_text_type(cells) and _has_letter_e(cells)):
        return (is_large := np.zeros(len(cells), np.bool_)), is_large
    fractions, exponents = pc.extract_regex(cells, _EXPONENT_FORM).flatten()
    digit_counts = convert_to_numpy(pc.binary_length(fractions).fill_null(0))
    powers = convert_to_numpy(exponents.fill_null("0").cast(pa.int64()))
    # R writes an exact 100000 as 1e+05, and 1.5E25 may be a code.
    return (digit_counts > 1) | ((powers > 8) & (powers < 20)), digit_counts < powers


def _has_letter_e(texts: pa.Array) -> bool:
    return bool((np.frombuffer(texts.buffers()[2] or b"", np.uint8) | 32 == ord("e")).any())
