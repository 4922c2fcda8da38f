"""Normalization and case folding as in Unicode 14, whichever version this Python has.

Unicode never changes either for an assigned character. So it suffices to leave alone the characters
outside unicode-14.txt, which lists the assigned ranges of code points.
"""

import functools
import re
import unicodedata
from collections.abc import Callable
from pathlib import Path

_MAX_CASED_CODE_POINT = 0x1E943


class PortablePattern:
    """A regular expression whose \\w, \\d and \\b take no character that Unicode 14 lacks."""

    def __init__(self, pattern: str, flags: int = 0) -> None:
        self.pattern, self.flags, self._compiled = pattern, flags, re.compile(pattern, flags)

    def fullmatch(self, text: str) -> bool:
        return bool(self._compiled.fullmatch(replace_unassigned(text)))

    def search(self, text: str) -> bool:
        return bool(self._compiled.search(replace_unassigned(text)))


def replace_unassigned(text: str) -> str:
    """Return text with U+FFFD for each character that Unicode 14 lacks."""
    return text if is_assigned(text) else "".join(x if is_assigned(x) else "\ufffd" for x in text)


def normalize_text(text: str) -> str:
    """Return the normal form C."""
    return _convert_assigned(text, functools.partial(unicodedata.normalize, "NFC"))


def fold_case(text: str) -> str:
    return _convert_assigned(text, str.casefold)


@functools.cache
def build_upper_case_table() -> dict[str, str]:
    """Return the simple uppercase mapping, which is one character for each, and U+1E9E for ß."""
    table = {"ß": "\u1e9e"}
    for character in map(chr, range(_MAX_CASED_CODE_POINT + 1)):
        upper = character.upper() if len(character.upper()) == 1 else character.title()
        if upper != character and len(upper) == 1 and is_assigned(character + upper):
            table[character] = upper
    return table


def is_assigned(text: str) -> bool:
    return text.isascii() or bool(_compile_assigned_run().fullmatch(text))


def _convert_assigned(text: str, convert: Callable[[str], str]) -> str:
    if (converted := convert(text)) == text or text.isascii():
        return converted
    return _compile_assigned_run().sub(lambda run: convert(run[0]), text)


@functools.cache
def _compile_assigned_run() -> re.Pattern[str]:
    content = Path(__file__).with_name("unicode-14.txt").read_text("ascii")
    ranges = re.sub(r"(\w+)\s*", lambda code: rf"\U{code[1]:0>8}", content)
    return re.compile(f"[{ranges}]+")
