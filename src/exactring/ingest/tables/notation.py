"""What the first rows of a file show about its decimal mark and its order of day and month."""

import threading
from collections.abc import Sequence

import pyarrow as pa
import pyarrow.compute as pc

_AFFIX = r"[-+−(\s$€£¥]*", r"[-)%\s\x{a0}$€£¥]*"  # noqa: RUF001
_DAY_ABOVE_12 = r"(1[3-9]|2\d|3[01])"


def build_ambiguous_pattern(marks: str) -> str:
    """Return the pattern of numbers like 1,234, whose mark may be decimal or group thousands."""
    return rf"^{_AFFIX[0]}[1-9]\d{{0,2}}[{marks}]\d{{3}}{_AFFIX[1]}$"


class Notation:
    """How one file spells numbers and dates. None means that the file does not show it.

    The first use searches text_columns, so that it runs on a worker, if at all. Thread-safe.
    """

    def __init__(
        self,
        text_columns: Sequence[pa.ChunkedArray] = (),
        separator: str | None = None,
        decimal_mark: str | None = ".",
    ) -> None:
        # 1.234 is ambiguous too while decimal_mark is None.
        self.may_group_with_points = separator not in (None, ",")
        # For each column with more than plain numbers, the symbols found in it so far.
        self.currency_symbols: dict[str, set[str]] = {}
        self._text_columns, self._decimal_mark = text_columns, decimal_mark
        self._is_day_first: bool | None = None
        self._lock = threading.Lock()

    @property
    def decimal_mark(self) -> str | None:
        self._search_texts()
        return self._decimal_mark

    @property
    def is_day_first(self) -> bool | None:
        self._search_texts()
        return self._is_day_first

    def _search_texts(self) -> None:
        with self._lock:
            if not self._text_columns:
                return
            sample = _join_columns(self._text_columns)
            is_day_first = _has_match(sample, rf"^\s*{_DAY_ABOVE_12}[/-]\d\d?[/-]\d{{4}}")
            is_month_first = _has_match(sample, rf"^\s*\d\d?[/-]{_DAY_ABOVE_12}[/-]\d{{4}}")
            self._is_day_first = is_day_first if is_day_first != is_month_first else None
            if self._decimal_mark is None:
                self._decimal_mark = _detect_decimal_mark(sample, self.may_group_with_points)
            self._text_columns = ()


def _join_columns(columns: Sequence[pa.ChunkedArray]) -> pa.Array:
    parts: dict[pa.DataType, list[pa.Array]] = {}
    for cells in columns:
        parts.setdefault(cells.type, []).extend(cells.chunks)
    joined = (pa.chunked_array(*item[::-1]).cast(pa.large_string()) for item in parts.items())
    return pa.concat_arrays([cells.combine_chunks() for cells in joined])


def _detect_decimal_mark(sample: pa.Array, may_group_with_points: bool) -> str | None:
    ambiguous_pattern = build_ambiguous_pattern(".,")
    certain = sample.filter(pc.invert(pc.match_substring_regex(sample, ambiguous_pattern)))
    if _has_match(certain, _build_evidence_pattern(".", ",")):
        return "."
    if not may_group_with_points and _has_match(sample, build_ambiguous_pattern(".")):
        return None
    return "," if _has_match(certain, _build_evidence_pattern(",", ".")) else None


def _build_evidence_pattern(decimal_mark: str, group_mark: str) -> str:
    groups = rf"[{group_mark} '\x{{a0}}\x{{202f}}]\d{{3}}"
    fraction = rf"\d+({groups})*[{decimal_mark}]\d+([eE][-+]?\d+)?"
    return rf"^{_AFFIX[0]}({fraction}|\d{{1,3}}([{group_mark}]\d{{3}}){{2,}}){_AFFIX[1]}$"


def _has_match(texts: pa.Array, pattern: str) -> bool:
    return bool(pc.any(pc.match_substring_regex(texts, pattern)).as_py())
