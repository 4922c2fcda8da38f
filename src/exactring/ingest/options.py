"""The options of `prepare`. This module imports neither Numba nor PyArrow."""

import codecs
import functools
import itertools
import math
from collections.abc import Iterable, Mapping, Sequence, Set
from dataclasses import dataclass, field, fields, replace
from numbers import Number, Real
from pathlib import Path
from typing import Any

from exactring.datasets.manifest import (
    DATASET_FORMAT_VERSIONS,
    MAX_TARGET_COUNT,
    ColumnKind,
    PercentMode,
)
from exactring.errors import InputError
from exactring.ingest.values.unicode_forms import fold_case, normalize_text

DEFAULT_MIN_CATEGORY_COUNT = 2
DEFAULT_MAX_CATEGORIES = 1 << 24
MAX_CATEGORIES = 1 << 26
MAX_FOOTER_ROWS = 100
READER_VERSIONS = (1, 2, 3, 4, 5, 6)
DEFAULT_READER_VERSION = 6
MATRIX_OPTION_NAMES = "fraction_labels", "duration", "event", "horizons"
_SINGLE_TEXT_NAMES = "label", "weight", "duration", "event", "percent", "date_format"


@functools.lru_cache(maxsize=1 << 13)  # each call of Model.predict asks for every column
def normalize_name(name: str) -> str:
    """Return the form in which column names are compared and stored."""
    return normalize_text(fold_case(name.strip()))


@dataclass(frozen=True, kw_only=True)
class Dialect:
    """How files spell their table. None means detected per file. Not part of any hash."""

    separator: str | None = None
    decimal_mark: str | None = None
    header_rows: int = 1  # the row of column names and the rows below it that are not records
    encoding: str = "utf-8"
    column_names: Sequence[str] | None = None  # of CSV files that have no header row
    column_decimal_marks: Mapping[str, str] = field(default_factory=dict, hash=False)
    footer_rows: int | None = None  # last lines of a CSV file to skip; 0 makes every line a record
    # Whether a note with as many fields as the header keeps a global index. None: only with
    # excluded_rows, whose indices may count it.
    keeps_padded_notes: bool | None = None
    reader_version: int = DEFAULT_READER_VERSION  # see docs/compatibility.md for the others
    reads_bytes_as_uuids: bool = False  # `rebuild` sets it for files that lost that Parquet type
    text_byte_columns: tuple[str, ...] = ()  # the exceptions to reads_bytes_as_uuids

    def __post_init__(self) -> None:
        _convert_to_lists(self, ["column_names", "header_rows", "footer_rows", "reader_version"])
        if self.column_names is not None and (
            isinstance(self.column_names, str) or not self.column_names
        ):
            raise InputError(f"column_names = {self.column_names!r} must be a list of names")
        separator = self.separator
        if separator is not None and not _is_valid_separator(separator):
            raise InputError(f"--separator {separator!r} must be one ASCII character")
        for mark in (self.decimal_mark, *self.column_decimal_marks.values()):
            if mark not in (None, ".", ","):
                raise InputError(f"--decimal-mark {mark!r} must be '.' or ','")
        if self.footer_rows is not None and not 0 <= self.footer_rows <= MAX_FOOTER_ROWS:
            raise InputError(f"--footer-rows {self.footer_rows} is not 0 to {MAX_FOOTER_ROWS}")
        if self.reader_version not in READER_VERSIONS:
            raise InputError(
                f"--reader-version {self.reader_version} is not one of {list(READER_VERSIONS)}"
            )
        if self.header_rows < 1:
            raise InputError(f"--header-rows {self.header_rows} must be at least 1")
        try:
            codecs.lookup(self.encoding)
            "".encode(self.encoding)
        except LookupError as error:
            raise InputError(f"--encoding: {error}") from error


@dataclass(frozen=True, kw_only=True)
class ColumnFilter:
    """Selects rows whose column has one of values, or else lies in an inclusive range."""

    column: str
    values: Sequence[str] | None = None
    minimum: str | None = None
    maximum: str | None = None

    def __post_init__(self) -> None:
        _convert_to_lists(self, ["values"])
        if isinstance(self.values, str | bytes):
            raise InputError(
                f"values = {self.values!r} of the exclusion on column {self.column!r} must be a "
                "list of strings"
            )
        bounds = [bound for bound in (self.minimum, self.maximum) if bound is not None]
        for value in itertools.chain(bounds, () if self.values is None else self.values):
            if not isinstance(value, str):
                raise InputError(
                    f"the exclusion on column {self.column!r} has {value!r}, which is not a string"
                )
        if (self.values is None) == (self.minimum is None and self.maximum is None):
            raise InputError(
                f"the exclusion on column {self.column!r} needs either values, "
                "or a minimum and/or maximum"
            )


@dataclass(frozen=True, kw_only=True)
class PrepareOptions:
    """What `prepare` makes of the rows; docs/reference/commands.md describes each option."""

    label: str | Sequence[str] = ()  # without any target option: the targets of preprocessing
    fraction_labels: Sequence[str] = ()
    duration: str | None = None
    event: str | None = None
    horizons: Sequence[float] = ()
    positive_labels: Sequence[str] = ()  # each may be COLUMN=VALUE
    weight: str | None = None
    categorical: Sequence[str] = ()
    numeric: Sequence[str] = ()
    ignore: Sequence[str] = ()
    keys: Sequence[str] = ()
    missing_values: Sequence[str] = ()
    literal_values: Sequence[str] = ()
    percent: PercentMode | None = None
    date_format: str | Sequence[str] | None = None  # each is PATTERN or COLUMN=PATTERN
    earliest_year: int | None = None  # two-digit years are in the 100 years from this one
    min_category_count: int = DEFAULT_MIN_CATEGORY_COUNT
    max_categories: int = DEFAULT_MAX_CATEGORIES
    excluded_rows: Sequence[tuple[int, int]] = ()
    excluded_filters: Sequence[ColumnFilter] = ()
    preprocessing: Path | None = None  # a dataset or bundle whose columns and exclusions carry over
    format_version: int | None = None  # None: the newest that the reader version writes
    weight_scale: float | None = None  # multiplies each weight before it is rounded
    allow_unknown: Sequence[str] = ()  # with preprocessing: columns whose values may be new
    lifted_exclusions: Sequence[str] = ()  # of preprocessing: COLUMN, or COLUMN=VALUE or =MIN..MAX
    # Rebuilds a dataset of a release that copied the vocabularies. It is off because an erased
    # key keeps its embedding row, and a new key gets none (journal/weekly.md).
    keep_vocabularies: bool = False
    allow_unmatched: Sequence[
        str
    ] = ()  # columns whose carried exclusions need not be accounted for

    def __post_init__(self) -> None:
        _convert_to_lists(self, list(vars(self)))
        if isinstance(self.preprocessing, str):
            object.__setattr__(self, "preprocessing", Path(self.preprocessing))
        for name, value in vars(self).items():
            if isinstance(value, str) and name not in _SINGLE_TEXT_NAMES:
                raise InputError(f"{name} = {value!r} must not be a single string")
        self._check_texts()
        if self.percent not in (None, "points", "fraction"):
            raise InputError(f"--percent {self.percent!r} must be 'points' or 'fraction'")
        if self.format_version not in (None, *DATASET_FORMAT_VERSIONS):
            raise InputError(
                f"--format-version {self.format_version} is not one of "
                f"{list(DATASET_FORMAT_VERSIONS)}"
            )
        if self.earliest_year is not None and not 1 <= self.earliest_year <= 9900:
            raise InputError(f"--earliest-year {self.earliest_year} is not 1 to 9900")
        if self.allow_unknown and self.preprocessing is None:
            raise InputError(f"--allow-unknown {self.allow_unknown[0]} needs --preprocessing")
        if self.allow_unmatched and self.preprocessing is None:
            raise InputError(f"--allow-unmatched {self.allow_unmatched[0]} needs --preprocessing")
        if self.weight_scale is not None and not 0 < self.weight_scale < math.inf:
            raise InputError(f"--weight-scale {self.weight_scale} must be positive and finite")
        if (self.lifted_exclusions or self.keep_vocabularies) and self.preprocessing is None:
            raise InputError("--lift-exclusion and --keep-vocabularies need --preprocessing")
        if self.min_category_count < 1:
            raise InputError(f"--min-category-count {self.min_category_count} must be at least 1")
        if not 1 <= self.max_categories <= MAX_CATEGORIES:
            raise InputError(f"--max-categories {self.max_categories} is not 1 to {MAX_CATEGORIES}")
        for start, stop in self.excluded_rows:
            if not 0 <= start < stop < 2**63:
                raise InputError(f"--exclude-rows {start}:{stop} must satisfy 0 <= START < STOP")
        self._check_targets()
        self._check_roles()

    @property
    def has_target_matrix(self) -> bool:
        return len(self.list_labels()) > 1 or bool(self.fraction_labels or self.horizons)

    def list_labels(self) -> list[str]:
        return [self.label] if isinstance(self.label, str) else list(self.label)

    def get_target_kinds(self) -> dict[str, ColumnKind]:
        """Return the columns of the targets in their order, as the user spelled them."""
        kinds: dict[str, ColumnKind] = dict.fromkeys(self.list_labels(), "text")
        kinds |= dict.fromkeys(self.fraction_labels, "number")
        if self.event is not None and self.duration is not None:
            kinds[self.event], kinds[self.duration] = "text", "number"
        return kinds

    def get_first_target(self) -> str:
        return next(iter(self.get_target_kinds()))

    def list_positive_labels(self, label: str) -> list[str]:
        """Return the values that are given for this column, or else those given for all."""
        names = set(map(normalize_name, self.list_labels())) if self.has_target_matrix else set()
        values: dict[str | None, list[str]] = {}
        for item in self.positive_labels:
            column, equals_sign, value = item.partition("=")
            name = normalize_name(column) if equals_sign else None
            values.setdefault(name if name in names else None, []).append(
                value if name in names else item
            )
        return values.get(normalize_name(label)) or values.get(None, [])

    def remove_label_name(self, stored_labels: Sequence[str]) -> "PrepareOptions":
        """With one target, replace each positive label COLUMN=VALUE that is none of stored_labels.

        Reader versions up to 5 read it as a value, which an earlier dataset may have stored.
        """
        if self.has_target_matrix:
            return self
        name, values = normalize_name(self.get_first_target()), []
        for item in self.positive_labels:
            column, equals_sign, value = item.partition("=")
            has_name = equals_sign and normalize_name(column) == name and item not in stored_labels
            values.append(value if has_name else item)
        return replace(self, positive_labels=values)

    def list_named_columns(self) -> list[str]:
        """Return the columns that every file must have, as the user spelled them."""
        weight = [] if self.weight is None else [self.weight]
        filtered = [column_filter.column for column_filter in self.excluded_filters]
        features = *self.categorical, *self.numeric
        return [*self.get_target_kinds(), *weight, *features, *self.keys, *filtered]

    def _check_texts(self) -> None:
        """Convert the numbers that stand for cells to their texts, and refuse other types."""
        for name in ("positive_labels", "missing_values", "literal_values"):
            if any(isinstance(item, Number) for item in getattr(self, name)):
                texts = [str(x) if isinstance(x, Number) else x for x in getattr(self, name)]
                object.__setattr__(self, name, texts)
        lists = {x.name: getattr(self, x.name) for x in fields(self) if x.type == Sequence[str]}
        lists |= {name: [getattr(self, name) or ""] for name in ("weight", "duration", "event")}
        lists["label"] = self.label if isinstance(self.label, list | tuple) else [self.label]
        for name, items in lists.items():
            if not isinstance(items, Iterable):
                raise InputError(f"{name} = {items!r} must be a list of strings")
            for item in items:
                if not isinstance(item, str):
                    raise InputError(f"{name} has {item!r}, which is not a string")

    def _check_targets(self) -> None:
        """Also sorts the horizons."""
        if not isinstance(self.horizons, Sequence):
            raise InputError(f"horizons = {self.horizons!r} must be a list of numbers")
        for horizon in self.horizons:
            if not (isinstance(horizon, Real) and 0 < float(horizon) < 1e38):
                raise InputError(f"--horizon {horizon!r} must be a positive, finite number")
        object.__setattr__(self, "horizons", tuple(sorted(set(map(float, self.horizons)))))
        if len({self.duration is None, self.event is None, not self.horizons}) > 1:
            raise InputError("pass --duration COLUMN, --event COLUMN and --horizon N together")
        names = [normalize_name(name) for name in (*self.list_labels(), *self.fraction_labels)]
        if not (names or self.horizons or self.preprocessing):
            raise InputError("pass --label COLUMN, or --preprocessing DIR")
        if (target_count := len(names) + len(self.horizons)) > MAX_TARGET_COUNT:
            raise InputError(
                f"the options name {target_count} targets; the limit is {MAX_TARGET_COUNT}"
            )
        for name in (name for name in names if names.count(name) > 1):
            raise InputError(f"column {name!r} is given to --label or --fraction-label twice")
        if self.positive_labels and (names or self.horizons) and not self.list_labels():
            raise InputError(f"--positive-label {self.positive_labels[0]} needs --label")

    def _check_roles(self) -> None:
        labels = set(map(normalize_name, self.list_labels()))
        roles: dict[str, str] = {}
        for option, names in {
            "--label": self.list_labels(),
            "--fraction-label": self.fraction_labels,
            "--duration": [] if self.duration is None else [self.duration],
            "--event": [x for x in [self.event] if x and normalize_name(x) not in labels],
            "--weight": [] if self.weight is None else [self.weight],
            "--categorical": self.categorical,
            "--numeric": self.numeric,
            "--ignore": self.ignore,
        }.items():
            for name in names:
                if (other := roles.setdefault(normalize_name(name), option)) != option:
                    raise InputError(f"column {name!r} is given to both {other} and {option}")


def convert_to_builtin(value: Any) -> Any:
    """Return an iterator, a set or an array as a list, and a NumPy scalar as a Python one."""
    if hasattr(value, "tolist"):
        return value.tolist()
    if isinstance(value, Iterable) and not isinstance(value, Sequence):
        return sorted(value, key=str) if isinstance(value, Set) else list(value)
    return value


def _convert_to_lists(options: object, names: Sequence[str]) -> None:
    """Apply convert_to_builtin to these fields, since they are read repeatedly and stored."""
    for name in names:
        object.__setattr__(options, name, convert_to_builtin(getattr(options, name)))


def _is_valid_separator(separator: str) -> bool:
    return len(separator) == 1 and separator.isascii() and separator not in '"\r\n\0'
