"""After the first invalid value: the invalid values of every column, and the options to pass."""

import contextlib
import copy
import dataclasses
import math
import re
import shlex
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.datasets.manifest import ColumnKind, ValueRules
from exactring.errors import InputError
from exactring.ingest.features import Float32Array, round_to_float32
from exactring.ingest.fit.checks.sentinels import Sentinels
from exactring.ingest.fit.date_formats import find_date_formats
from exactring.ingest.fit.weight_rounding import choose_weight_scale
from exactring.ingest.sources.chunk import Cause, CellError, Chunk, Column
from exactring.ingest.values.dates import parse_dates
from exactring.ingest.values.numbers import parse_numbers
from exactring.ingest.values.text import encode_texts, get_text_rules

MAX_ROW_COUNT = 5_000_000  # that are searched after the first invalid value
_MAX_VALUE_COUNT = 256  # distinct ones that are kept of each problem
_MAX_LISTED_COUNT = 5
_MAX_PROBLEM_COUNT = 60
_ADVICE = re.compile(r"(?:; |\. )(?=[Pp]ass |If |For |convert |correct )")
_MISSING_ADVICE = (
    "if it means a missing value, pass --missing-value [COLUMN=]VALUE; if the line is a second "
    "header, --header-rows 2; otherwise write the value as in the training files"
)
_MARK_ADVICE = "pass --decimal-mark '.' or ',', or for one column --decimal-mark COLUMN=MARK"
_SCORING_ADVICE: dict[Cause, str] = {
    "number": _MISSING_ADVICE,
    "date": _MISSING_ADVICE,
    "grouping": _MARK_ADVICE,
    "decimal-mark": _MARK_ADVICE,
    "label": "correct or remove such rows, or pass --header-rows 2 for a second header",
    "type": "convert it",
}

ColumnParser = tuple[str, Callable[[Column], object]]  # a column's name, and what refuses its cells


class Problem(msgspec.Struct):
    message: str  # that of its first row
    name: str = ""  # empty for a problem of a whole line
    cause: Cause = "other"
    row_count: int = 1
    is_first_row: bool = False  # whether it is only in the first row of a CSV file
    values: dict[str, None] = msgspec.field(default_factory=dict)  # in the order of the rows
    weight_range: tuple[float, float] = (math.inf, 0)


@dataclasses.dataclass(frozen=True)
class Diagnosis:
    """Describes the problems of an input with these columns."""

    label: str
    feature_names: Collection[str]
    spellings: dict[str, str]
    rules: ValueRules
    are_kinds_stored: bool
    has_target_matrix: bool = False

    def build_error(
        self, problems: list[Problem], sentinels: dict[str, list[Sentinels]], is_complete: bool
    ) -> InputError:
        """Return one error for all problems: a line for each, and the options that solve them."""
        # Other problems of a column end when it is read as categories.
        categorical = {
            p.name for p in problems if "--categorical" in "".join(self._list_options(p))
        }
        problems = [
            p for p in problems if p.name not in categorical or p.cause in ("number", "date")
        ]
        lines, given_advice = [], set()
        for problem in problems:
            message = problem.message
            finding, *advice = _ADVICE.split(message, maxsplit=1) if problem.name else [message]
            lines.append(finding if tuple(advice) in given_advice else message)
            given_advice.add(tuple(advice))
            if problem.row_count > 1:
                listed = ", ".join(
                    repr(text[:40]) for text in [*problem.values][:_MAX_LISTED_COUNT]
                )
                more = ", ..." * (len(problem.values) > _MAX_LISTED_COUNT)
                lines[-1] += f" [{problem.row_count} rows{': ' * bool(listed)}{listed}{more}]"
        options = [item for problem in problems for item in self._list_options(problem)]
        if self._is_second_header(problems):
            options = ["--header-rows 2"]
        sentinels = {name: items for name, items in sentinels.items() if name not in categorical}
        more_lines, more_options = _describe_sentinels(sentinels, self.spellings)
        note = f"only {MAX_ROW_COUNT} rows from the first problem on were searched"
        return _join_problems(
            lines + more_lines, options + more_options, [note] * (not is_complete)
        )

    def _is_second_header(self, problems: list[Problem]) -> bool:
        has_label = any(problem.name == self.label for problem in problems)
        return has_label and len(problems) > 1 and all(item.is_first_row for item in problems)

    def _list_options(self, problem: Problem) -> list[str]:
        """Return the options that accept the values, with a placeholder for a user's choice."""
        if not problem.name:
            return []
        spelling, values = self.spellings[problem.name], list(problem.values)
        is_feature = problem.name in self.feature_names
        match problem.cause:
            case "percent":
                is_target = self.has_target_matrix and not is_feature
                return ["--percent fraction" if is_target else "--percent points"]
            case "decimal-mark" | "grouping":
                return [f"--decimal-mark {shlex.quote(f'{spelling}=')}MARK"]
            case "type":
                return [f"--ignore {shlex.quote(spelling)}"]
            case "label" if values:
                prefix = shlex.quote(f"{spelling}=") if self.has_target_matrix else ""
                return [f"--positive-label {prefix}VALUE"]
            case "label":
                return [f"--exclude-value {shlex.quote(f'{spelling}=')}"]
            case "weight" if scale := choose_weight_scale(np.array(problem.weight_range)):
                return [f"--weight-scale {scale:.17g}"]
            case "date" if formats := find_date_formats(list(filter(_has_digit, values))):
                pattern = shlex.quote(
                    f"{spelling}={formats[0] if len(formats) == 1 else 'PATTERN'}"
                )
                has_short_year = "%y" in formats[0] and not self.rules.earliest_year
                options = [f"--date-format {pattern}", *["--earliest-year YEAR"] * has_short_year]
                return options + _declare_missing(
                    spelling, [t for t in values if not _has_digit(t)]
                )
            case "number" | "date" if is_feature and not self.are_kinds_stored:
                if any(map(_has_digit, values)) or len(values) > _MAX_LISTED_COUNT:
                    # One mistyped cell is no reason to discard the order of a column.
                    return [f"--categorical {shlex.quote(spelling)}"] * (problem.row_count > 1)
                return _declare_missing(spelling, values)
        return []


def inspect_chunk(
    chunk: Chunk,
    rules: ValueRules,
    feature_kinds: Mapping[str, ColumnKind],
    other_parsers: Sequence[ColumnParser],
    values_by_name: Mapping[str, Float32Array],
) -> list[Problem]:
    """Return the problems by the position of their column. Valid numbers go to values_by_name."""
    by_kind: dict[ColumnKind, Callable[[Column], object]] = {
        "number": lambda item: _store_numbers(item, values_by_name.get(item.name)),
        "date": parse_dates,
        "text": encode_texts,
    }
    parsers = [*((name, by_kind[kind]) for name, kind in feature_kinds.items()), *other_parsers]
    positions = {name: index for index, name in enumerate(chunk.spellings)}
    problems = [
        problem
        for name, parse in sorted(parsers, key=lambda item: positions[item[0]])
        for problem in _inspect_column(chunk.get_column(name, rules), parse)
    ]
    if chunk.separator and chunk.cursor.source_row_count == chunk.table.num_rows:
        location = f"{chunk.describe_row(0)}:"
        for problem in problems:
            problem.is_first_row = problem.message.startswith(location) and problem.row_count == 1
    return problems


def merge_problems(problems: Iterable[Problem]) -> list[Problem]:
    """Return one problem for each column and cause. problems are in the order of their rows."""
    merged: dict[tuple[str, str], Problem] = {}
    for problem in map(copy.deepcopy, problems):
        finding = problem.message.rpartition("', ")[2] if problem.name else ""
        key = problem.name, finding if problem.cause in ("other", "label") else problem.cause
        first = merged.setdefault(key, problem)
        if problem.cause == "grouping":  # name a value like 1.200, not one of the whole numbers
            merged[key] = first if first.values else problem
        elif first is not problem:
            first.row_count += problem.row_count
            first.is_first_row &= problem.is_first_row
            first.values |= problem.values if len(first.values) < _MAX_VALUE_COUNT else {}
            lows, highs = zip(first.weight_range, problem.weight_range, strict=True)
            first.weight_range = min(lows), max(highs)
    return list(merged.values())


def build_scoring_error(error: CellError) -> CellError:
    """Return error without the advice to pass an option that only `prepare` has."""
    message = str(error)
    if advice := _SCORING_ADVICE.get(error.cause):
        message = f"{_ADVICE.split(message, maxsplit=1)[0]}; {advice}"
    return CellError(message, error.column_name, error.is_invalid, error.cause)


def build_sentinel_error(
    by_name: dict[str, list[Sentinels]], spellings: dict[str, str]
) -> InputError:
    return _join_problems(*_describe_sentinels(by_name, spellings))


def _describe_sentinels(
    by_name: dict[str, list[Sentinels]], spellings: dict[str, str]
) -> tuple[list[str], list[str]]:
    """Return a line for each problem, and the options that declare the codes."""
    pairs = [(spellings[name], item) for name in sorted(by_name) for item in by_name[name]]
    lines = [item.describe_codes(spelling) for spelling, item in pairs]
    lines[1:] = [line.rpartition(", far from")[0] for line in lines[1:]]
    return lines, [text for spelling, item in pairs for text in item.list_options(spelling)]


def _join_problems(
    lines: list[str], options: Sequence[str], notes: Sequence[str] = ()
) -> InputError:
    title = f"the input has {len(lines)} problems:\n  " if len(lines) > 1 else ""
    if len(lines) > _MAX_PROBLEM_COUNT:
        more = f"{len(lines) - _MAX_PROBLEM_COUNT} more problems are not listed"
        lines = [*lines[:_MAX_PROBLEM_COUNT], more]
    suggestion = [f"suggested options: {' '.join(dict.fromkeys(options))}"] * bool(options)
    return InputError(title + "\n  ".join([*lines, *notes, *suggestion]))


def _store_numbers(column: Column, values: Float32Array | None) -> None:
    """Parse column, which may lack its invalid rows, into the start of values."""
    numbers = parse_numbers(column)
    if values is not None:
        values[: len(numbers)] = round_to_float32(numbers.astype(np.float64))


def _has_digit(text: str) -> bool:
    return bool(re.search(r"[^\D0]", text))  # without 0, because 0000-00-00 means missing


def _declare_missing(spelling: str, values: list[str]) -> list[str]:
    return [f"--missing-value {shlex.quote(f'{spelling}={text}')}" for text in values]


def _inspect_column(column: Column, parse: Callable[[Column], object]) -> Iterator[Problem]:
    """Parse column, then again without the refused rows, until the rest is valid."""
    while len(column.cells) > 0:
        try:
            parse(column)
            return
        except CellError as error:
            if error.is_invalid is None:
                yield Problem(str(error), column.name, error.cause)
                return
            rows = np.flatnonzero(error.is_invalid)
            problem = Problem(str(error), column.name, error.cause, len(rows))
            problem.values = dict.fromkeys(_list_values(column.take_rows(rows)))
            if error.cause == "weight":
                weights = parse_numbers(column)
                problem.weight_range = weights[weights != 0].min(), weights.max()
            if error.cause == "grouping":  # that holds for the other rows too
                values = filter(re.compile(r"\d[.,]\d").search, problem.values)
                yield msgspec.structs.replace(problem, row_count=1, values=dict.fromkeys(values))
                return
            yield problem
            column = column.take_rows(np.flatnonzero(~error.is_invalid))


def _list_values(column: Column) -> list[str]:
    with contextlib.suppress(InputError, pa.ArrowException):
        texts, _ = encode_texts(dataclasses.replace(column, rules=get_text_rules(column.rules)))
        return list(pc.drop_null(texts)[:_MAX_VALUE_COUNT].to_pylist())
    return []
