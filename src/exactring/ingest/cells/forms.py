"""The forms of cells within which no common tool changes a value when it saves a file again.

They only separate an edit from a possible conversion; SHA-256 finds the difference itself.
Lineage files store sums of the results, so a change here needs a new reader version.
"""

import numpy as np

from exactring.job.arrays import Bytes
from exactring.kernels.jit import inline_kernel
from exactring.kernels.random import mix_bits

# Any other form is the hash of a pattern of digits, such as that of 9999-99-99.
NO_FORM, NUMBER_FORM, WORD_FORM = 1, 2, 3

_DIGIT, _LETTER, _HEX_LETTER, _HYPHEN, _POINT, _COLON, _SPACE, _TIME_LETTER, _WORD_SIGN, _OTHER = (
    1 << bit for bit in range(10)
)
_ANY_LETTER = _LETTER | _HEX_LETTER | _TIME_LETTER
_CLASSES = np.full(256, _OTHER, np.int64)
for _characters, _class in (
    (bytes([*range(65, 91), *range(97, 123)]), _LETTER),
    (b"0123456789", _DIGIT),
    (b"abcdefABCDEF", _HEX_LETTER),
    (b"-", _HYPHEN),
    (b".", _POINT),
    (b":", _COLON),
    (b" ", _SPACE),
    (b"T", _TIME_LETTER),
    (b"_,@'/", _WORD_SIGN),
):
    _CLASSES[list(_characters)] = _class

_CASE_BIT, _ZERO = 0x20, 48
_TYPED_WORDS, _MONTHS = (
    np.array([int.from_bytes(word) for word in words.split()])
    for words in (
        b"t f true false na n/a nan nat null inf infinity",
        b"jan feb mar apr may jun jul aug sep oct nov dec",
    )
)
_END_OF_DAY, _NONE = int.from_bytes(b"24:00:00"), int.from_bytes(b"none")
_POWERS_OF_TEN = np.array([float(10**power) for power in range(19)])
_MAX_EXACT_INTEGER = 2**53
_NAN = float("nan")


@inline_kernel
def find_float_form(size: float, max_size: float) -> int:
    """A spreadsheet rounds longer fractions, and writes larger numbers with an exponent."""
    scale = 100.0 if size < 1e8 else 1.0
    return NUMBER_FORM if (size < max_size) & (np.rint(size * scale) / scale == size) else NO_FORM


@inline_kernel
def parse_decimal(content: Bytes, start: int, stop: int) -> tuple[float, int]:
    """Return the value and form of a plain decimal that float64 identifies, and else NaN."""
    first = start + (_CLASSES[content[start]] == _HYPHEN)
    digits, point = 0, stop
    if stop - first > 18:
        return _NAN, NO_FORM
    for offset in range(first, stop):
        if _CLASSES[content[offset]] == _DIGIT:
            digits = 10 * digits + int(np.int64(content[offset])) - _ZERO
        elif _CLASSES[content[offset]] == _POINT and point == stop and offset + 1 < stop:
            point = offset
        else:
            return _NAN, NO_FORM
    decimal_count = max(0, stop - point - 1)
    if point == first or (content[first] == _ZERO and point > first + 1):
        return _NAN, NO_FORM
    if decimal_count == 3 and point <= first + 3 and digits >= 1000 and digits % 10 == 0:
        return _NAN, NO_FORM  # 1.230 may be a thousand times 1.23
    while decimal_count > 0 and digits % 10 == 0:
        digits, decimal_count = digits // 10, decimal_count - 1
    if digits > (10**15 if decimal_count else _MAX_EXACT_INTEGER):
        return _NAN, NO_FORM
    size = digits / _POWERS_OF_TEN[decimal_count]
    if decimal_count == 0:  # a spreadsheet replaces a 16th digit by 0
        has_form = digits < 10**15 or digits % 10 != 0
    else:
        has_form = decimal_count <= 2 and size < 1e8
    return 0.0 - size if first > start else size, NUMBER_FORM if has_form else NO_FORM


@inline_kernel
def find_text_form(content: Bytes, start: int, stop: int) -> tuple[np.uint64, np.uint64]:
    """Return the form of a non-empty text that is no decimal, and a checksum that ignores case."""
    classes, last_bytes, checksum, pattern = 0, 0, np.uint64(0), np.uint64(0)
    for offset in range(start, stop):
        byte, byte_class = int(np.int64(content[offset])), _CLASSES[content[offset]]
        classes |= byte_class
        last_bytes = last_bytes << 8 | byte | _CASE_BIT
        checksum = checksum * np.uint64(0x100000001B3) + np.uint64(byte | _CASE_BIT)
        pattern = pattern * np.uint64(0x100000001B3) + np.uint64(byte_class)
    first_class, form = _CLASSES[content[start]], np.uint64(NO_FORM)
    if _CLASSES[content[stop - 1]] == _SPACE:
        return form, checksum
    if first_class & _ANY_LETTER and not classes & (_COLON | _OTHER):
        is_typed = 32 <= stop - start <= 36 and not classes & ~(_DIGIT | _HEX_LETTER | _HYPHEN)
        if classes & _DIGIT:
            is_typed |= _has_month_name(content, start, stop)
        else:
            is_typed |= last_bytes == _NONE and not content[start] & _CASE_BIT
            for word in _TYPED_WORDS:
                is_typed |= word == last_bytes
        form = np.uint64(NO_FORM if is_typed else WORD_FORM)
    elif first_class == _DIGIT and not classes & (_LETTER | _HEX_LETTER | _WORD_SIGN | _OTHER):
        is_long_number = stop - start > 15 and not classes & ~(_DIGIT | _POINT)
        has_second_fraction = classes & _POINT and classes & _COLON and last_bytes & 0x0F0F0F0F0F0F
        has_day_first = stop - start > 6 and (
            _CLASSES[content[start + 1]] | _CLASSES[content[start + 2]]
        ) & (_HYPHEN | _POINT)
        if not (is_long_number or has_second_fraction or has_day_first):
            form = form if last_bytes == _END_OF_DAY else mix_bits(pattern)
    return form, checksum


@inline_kernel
def _has_month_name(content: Bytes, start: int, stop: int) -> bool:
    """Return whether a word that starts like a month is the last one before a digit."""
    letters, letter_count, is_month = 0, 0, False
    for offset in range(start, stop):
        if not _CLASSES[content[offset]] & _ANY_LETTER:
            if is_month and _CLASSES[content[offset]] == _DIGIT:
                return True
            letters = letter_count = 0
        elif letter_count < 3:
            letter_count += 1
            letters, is_month = letters << 8 | int(np.int64(content[offset])) | _CASE_BIT, False
            for index in range(len(_MONTHS) if letter_count == 3 else 0):
                is_month |= _MONTHS[index] == letters
    return False
