"""What 1,234 and 01/02/2024 mean in a file, and the cells that show it."""

import copy
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import pyarrow as pa

from exactring.datasets.manifest import ColumnKind
from exactring.ingest.sources.arrow_types import simplify_cells
from exactring.ingest.values.text_guards import remove_text_guards

# The category Sc of Unicode 14. \p{Sc} would depend on the Unicode version of PyArrow.
CURRENCY_SIGN = (
    r"[$\x{a2}-\x{a5}\x{58f}\x{60b}\x{7fe}\x{7ff}\x{9f2}\x{9f3}\x{9fb}\x{af1}\x{bf9}\x{e3f}\x{17db}"
    r"\x{20a0}-\x{20c0}\x{a838}\x{fdfc}\x{fe69}\x{ff04}\x{ffe0}\x{ffe1}\x{ffe5}\x{ffe6}"
    r"\x{11fdd}-\x{11fe0}\x{1e2ff}\x{1ecb0}]"
)
# Codes are listed, because most other words beside a number make it a category, like "36 months".
CURRENCY_CODE = (
    r"USD|EUR|GBP|JPY|CHF|CAD|AUD|NZD|CNY|RMB|HKD|SGD|INR|KRW|SEK|NOK|DKK|PLN|CZK"
    r"|HUF|RON|TRY|RUB|BRL|MXN|ZAR|AED|SAR|IDR|NGN|KES|(?:[Kk]r|Rs|Fr)\.?|Rp|zł|Kč|Ft|lei|円|元"
)
CURRENCY = rf"[A-Z]{{0,2}}{CURRENCY_SIGN}|{CURRENCY_CODE}"
# An identifier like CAD-12300, or else a negative amount.
HYPHENATED_CODE = (
    rf"^(?:(?:{CURRENCY_CODE})(?:-| - )\d[\d.]*|\d[\d.]*(?:-| - )(?:{CURRENCY_CODE}))$"
)
GROUP_SPACES = r" '\x{2019}\x{a0}\x{2009}\x{202f}"
AFFIX = rf"(?:[-+\x{{2212}}()%\s\x{{a0}}\x{{202f}}]|{CURRENCY})*"
LAKH_INTEGER = r"[1-9]\d?(?:,\d\d)+,\d{3}"  # Indian grouping, as in 12,34,567
_DASH = r"[\s\x{a0}\x{202f}]*[-\x{2013}\x{2014}][\s\x{a0}\x{202f}]*"
ACCOUNTING_ZERO = rf"(?:{CURRENCY}){_DASH}|{_DASH}(?:{CURRENCY})"  # $ -
_DAY_ABOVE_12 = r"(1[3-9]|2\d|3[01])"


def build_ambiguous_pattern(marks: str) -> str:
    """Return the pattern of numbers like 1,234, whose mark may be decimal or group thousands."""
    return rf"^{AFFIX}[1-9]\d{{0,2}}[{marks}]\d{{3}}{AFFIX}$"


def _build_evidence_pattern(mark: str, group_mark: str) -> str:
    """Return the pattern of the numbers that are valid only with this decimal mark."""
    grouped = rf"\d+([{group_mark}{GROUP_SPACES}]\d{{3}})+[{mark}]\d+"
    if mark == ".":
        grouped += rf"|{LAKH_INTEGER}(\.\d+)?"
    fraction = rf"\d*[{mark}](\d\d?|\d{{4,}}|\d*[eE][-+]?\d+)|(0\d*|\d{{4,}})?[{mark}]\d{{3}}"
    return rf"^{AFFIX}({grouped}|{fraction}|\d{{1,3}}([{group_mark}]\d{{3}}){{2,}}){AFFIX}$"


MARK_PATTERNS = {".": _build_evidence_pattern(".", ","), ",": _build_evidence_pattern(",", ".")}
DATE_ORDER_PATTERNS = {
    "day-first": rf"^\s*{_DAY_ABOVE_12}[/-]\d\d?[/-]\d{{4}}",
    "month-first": rf"^\s*\d\d?[/-]{_DAY_ABOVE_12}[/-]\d{{4}}",
}


class NumberFormat(NamedTuple):
    decimal_mark: str = "."
    ambiguous_marks: str = ""  # one of these before exactly three digits is refused


class ParseRules(NamedTuple):
    """Steps of the cell parsers. Only the frozen readers of compat/ turn any off."""

    matches_respelled_missing_values: bool = True  # -999.00 beside decimal commas
    matches_converted_missing_values: bool = True  # as float32, as -999%, or with a time of day
    refuses_misplaced_currencies: bool = True  # 12€50
    refuses_respelled_labels: bool = True  # 3 beside the positive label 03
    divides_percentages_exactly: bool = True
    has_exact_keys: bool = True  # see keys.py


class Notation:
    """The notation of canonical text, and the interface of that of a file."""

    parse_rules = ParseRules()
    removes_text_guards = applies_mark_to_keys = False
    adds_leading_zeros = False  # an excluded .5 keeps its text, which an old vocabulary may have
    follows_date_formats = True
    compares_chunks = True  # so a cell may be refused because of the cells of earlier calls

    def __init__(self) -> None:
        # For each column with more than plain numbers, the currencies found in it so far.
        self.currencies: dict[str, set[str]] = {}

    def normalize_cells(self, cells: pa.Array) -> pa.Array:
        cells = simplify_cells(cells)
        return remove_text_guards(cells) if self.removes_text_guards else cells

    def find_number_format(self, name: str, shape: str | None = None) -> NumberFormat:
        """shape is that of the cells in question, if they are keys."""
        return NumberFormat()

    def get_kind(self, name: str) -> ColumnKind | None:
        """Return the kind of a feature or key column, and None for any other."""
        return None

    def get_feature_kind(self, name: str) -> ColumnKind | None:
        """Return the kind of a feature or weight column, and None for any other."""
        return None

    def get_key_currency(self, name: str) -> str | None:
        """Return the currency that a key of this column loses, as in StoredKeyColumn.currency."""
        return None

    def find_text_mark(self, name: str, shape: str) -> str:
        """Return the decimal mark of the categories that have this shape of key_shapes.py."""
        return "."

    def find_key_format(self, name: str, shape: str) -> NumberFormat:
        """Return the format of the keys that have this shape, in a column of any kind."""
        if self.get_kind(name) == "text":
            return NumberFormat(self.find_text_mark(name, shape))
        return self.find_number_format(name, shape)

    def find_missing_value_mark(self, name: str) -> str:
        """Return the decimal mark of a missing value like 9,999 in this column."""
        return self.find_number_format(name).decimal_mark

    def override_sentinels(
        self, name: str, cells: pa.Array, missing_values: tuple[str, ...]
    ) -> tuple[float, ...] | None:
        """Return the numbers of missing_values, or None if find_missing_value_mark decides them."""
        return None

    def get_selection_notation(self) -> "Notation":
        """Return the notation in which exclusions compare cells. This one depends on them."""
        return self

    def copy_without_history(self) -> "Notation":
        """Return this notation for cells that must not affect the checks of any other cells."""
        notation = copy.copy(self)
        notation.currencies, notation.compares_chunks = {}, False
        return notation

    def find_ambiguous_decimal_mark(
        self, names: Sequence[str], texts: pa.Array, sentinels: tuple[float, ...]
    ) -> str | None:
        """Return the decimal mark, if it more likely groups thousands in one of these columns.

        texts has the next cells of the columns names, end to end.
        """
        return None

    def find_date_order(self, name: str) -> str | None:
        """Return "day-first", "month-first", or None if the order in this column is unknown."""
        return None


@dataclass
class FixedNotation(Notation):
    """The known notation of one column's values in an option, a job or a key file."""

    kind: ColumnKind | None = None
    number_format: NumberFormat = field(default_factory=NumberFormat)
    date_order: str | None = None
    currencies: dict[str, set[str]] = field(default_factory=dict, compare=False)
    text_marks: dict[str, str] = field(default_factory=dict)  # by shape; overrides number_format
    has_shared_periods: bool = True  # whether a week or quarter format of all columns applies
    key_currency: str | None = None
    applies_mark_to_keys = True

    def get_key_currency(self, name: str) -> str | None:
        return self.key_currency

    def find_number_format(self, name: str, shape: str | None = None) -> NumberFormat:
        return self.number_format._replace(decimal_mark=self.find_text_mark(name, shape or ""))

    def get_kind(self, name: str) -> ColumnKind | None:
        return self.kind

    def find_text_mark(self, name: str, shape: str) -> str:
        return self.text_marks.get(shape, self.number_format.decimal_mark)

    def find_date_order(self, name: str) -> str | None:
        return self.date_order
