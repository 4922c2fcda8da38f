"""After the first invalid value: the invalid values of every column, and the options to pass."""

import contextlib
import dataclasses
import functools
import math
import re
import shlex
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from exactring.compat.readers.exclusions.key_columns import format_keys
from exactring.compat.readers.fitting.prepare_input import PrepareInput
from exactring.compat.readers.fitting.schema import Schema
from exactring.datasets.manifest import ColumnKind
from exactring.errors import InputError
from exactring.ingest.features import Float32Array, round_to_float32
from exactring.ingest.fit.checks.sentinels import Sentinels, find_sentinels
from exactring.ingest.fit.date_formats import find_date_formats
from exactring.ingest.fit.quantiles import QuantileSampler
from exactring.ingest.fit.weight_rounding import choose_weight_scale
from exactring.ingest.original import IncludedRows
from exactring.ingest.sources.chunk import Cause, CellError, Column
from exactring.ingest.values.dates import parse_dates
from exactring.ingest.values.numbers import parse_numbers
from exactring.ingest.values.targets import parse_labels, parse_weights
from exactring.ingest.values.text import encode_texts, get_text_rules

MAX_ROW_COUNT = 5_000_000  # that are searched after the first invalid value
_MAX_VALUE_COUNT = 256  # distinct ones that are kept of each problem
_MAX_LISTED_COUNT = 5
_MAX_PROBLEM_COUNT = 60
_ADVICE = re.compile(r"(?:; |\. )(?=[Pp]ass |If |convert |correct )")


@dataclasses.dataclass
class _Problem:
    error: InputError  # that of its first row
    name: str = ""  # empty for a problem of a whole line
    cause: Cause = "other"
    row_count: int = 1
    is_first_row: bool = False  # whether it is only in the first row of a CSV file
    values: dict[str, None] = dataclasses.field(default_factory=dict)  # in the order of the rows
    weight_range: tuple[float, float] = (math.inf, 0)


def diagnose_input(data: PrepareInput, schema: Schema, error: CellError, spill_path: Path) -> None:
    """Raise InputError with all problems, unless whole columns give schema other kinds."""
    diagnosis = _Diagnosis(data, schema, error)
    names = diagnosis.list_column_names() | {*schema.list_provisional_features("text")}
    if names := names & schema.list_provisional_names():
        with contextlib.suppress(InputError):  # a line that cannot be read, which diagnosis has
            if schema.survey_columns(names, spill_path):
                return
    raise diagnosis.build_error() from error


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


class _Diagnosis:
    """The problems of the included rows under the current kinds of schema."""

    def __init__(self, data: PrepareInput, schema: Schema, first_error: InputError) -> None:
        self._data, self._schema = data, schema
        self._problems: dict[tuple[str, str], _Problem] = {}
        self._is_complete = True
        kinds = schema.features if data.options.preprocessing is None else {}
        self._sampled_names = [name for name, kind in kinds.items() if kind == "number"]
        self._sampler = QuantileSampler(len(self._sampled_names))
        for currencies in data.notations.currencies.values():
            currencies.clear()  # or every amount would be in another currency
        row_count = 0
        try:
            with data.pool.drain_on_error():
                for chunk_row_count, problems in data.map_rows(self._inspect_rows):
                    list(map(self._add_problem, problems))
                    row_count += chunk_row_count if self._problems else 0
                    if row_count > MAX_ROW_COUNT:
                        self._is_complete = False
                        break
        except InputError as error:  # the rows from here on cannot be read
            self._add_problem(_Problem(error))
        if not self._problems:
            self._add_problem(_Problem(first_error))

    def list_column_names(self) -> set[str]:
        return {problem.name for problem in self._problems.values() if problem.name}

    def build_error(self) -> InputError:
        """Return one error for all problems: a line for each, and the options that solve them."""
        problems = list(self._problems.values())
        # Other problems of a column end when it is read as categories.
        categorical = {
            p.name for p in problems if "--categorical" in "".join(self._list_options(p))
        }
        problems = [
            p for p in problems if p.name not in categorical or p.cause in ("number", "date")
        ]
        lines, given_advice = [], set()
        for problem in problems:
            message = str(problem.error)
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
        sentinels = {
            name: [
                item
                for item in find_sentinels(*self._sampler.count_values(index), "number")
                if self._data.refuses_sentinels(name, item)
            ]
            for index, name in enumerate(self._sampled_names)
            if name not in categorical
        }
        more_lines, more_options = _describe_sentinels(sentinels, self._schema.spellings)
        note = f"only {MAX_ROW_COUNT} rows from the first problem on were searched"
        return _join_problems(
            lines + more_lines, options + more_options, [note] * (not self._is_complete)
        )

    def _is_second_header(self, problems: list[_Problem]) -> bool:
        has_label = any(problem.name == self._data.label for problem in problems)
        return has_label and len(problems) > 1 and all(item.is_first_row for item in problems)

    def _add_problem(self, problem: _Problem) -> None:
        finding = str(problem.error).rpartition("', ")[2] if problem.name else ""
        key = problem.name, finding if problem.cause in ("other", "label") else problem.cause
        first = self._problems.setdefault(key, problem)
        if problem.cause == "grouping":  # name a value like 1.200, not one of the whole numbers
            self._problems[key] = first if first.values else problem
        elif first is not problem:
            first.row_count += problem.row_count
            first.is_first_row &= problem.is_first_row
            first.values |= problem.values if len(first.values) < _MAX_VALUE_COUNT else {}
            lows, highs = zip(first.weight_range, problem.weight_range, strict=True)
            first.weight_range = min(lows), max(highs)

    def _inspect_rows(self, included: IncludedRows) -> tuple[int, list[_Problem]]:
        chunk, data = included.chunk, self._data
        parsers: list[tuple[str, Callable[[Column], object]]] = [
            (
                data.label,
                lambda item: parse_labels(
                    item, data.positive_labels, data.negative_labels, data.distinct_labels
                ),
            )
        ]
        parsers += [] if data.weight is None else [(data.weight, parse_weights)]
        values = np.full((len(self._sampled_names), chunk.row_count), np.nan, np.float32)
        values_by_name = dict(zip(self._sampled_names, values, strict=True))
        by_kind: dict[ColumnKind, Callable[[Column], object]] = {
            "number": lambda item: _store_numbers(item, values_by_name.get(item.name)),
            "date": parse_dates,
            "text": encode_texts,
        }
        parsers += [(name, by_kind[kind]) for name, kind in self._schema.features.items()]
        for name, kind in self._schema.keys.items():
            parsers.append(
                (name, functools.partial(format_keys, kind=kind, is_exact=data.has_exact_keys))
            )
        positions = {name: index for index, name in enumerate(chunk.spellings)}
        problems = [
            problem
            for name, parse in sorted(parsers, key=lambda item: positions[item[0]])
            for problem in _inspect_column(chunk.get_column(name, data.rules), parse)
        ]
        self._sampler.add_values(values, chunk.first_index + np.flatnonzero(included.is_included))
        if chunk.separator and chunk.cursor.source_row_count == chunk.table.num_rows:
            location = f"{chunk.describe_row(0)}:"
            for problem in problems:
                is_first = str(problem.error).startswith(location)
                problem.is_first_row = is_first and problem.row_count == 1
        return chunk.row_count, problems

    def _list_options(self, problem: _Problem) -> list[str]:
        """Return the options that accept the values, with a placeholder for a user's choice."""
        if not problem.name:
            return []
        spelling, values = self._schema.spellings[problem.name], list(problem.values)
        is_feature = problem.name in self._schema.features
        match problem.cause:
            case "percent":
                return ["--percent points"]
            case "decimal-mark" | "grouping":
                return [f"--decimal-mark {shlex.quote(f'{spelling}=')}MARK"]
            case "type":
                return [f"--ignore {shlex.quote(spelling)}"]
            case "label" if values:
                return ["--positive-label VALUE"]
            case "label":
                return [f"--exclude-value {shlex.quote(f'{spelling}=')}"]
            case "weight" if scale := choose_weight_scale(np.array(problem.weight_range)):
                return [f"--weight-scale {scale:.17g}"]
            case "date" if formats := find_date_formats(list(filter(_has_digit, values))):
                pattern = shlex.quote(
                    f"{spelling}={formats[0] if len(formats) == 1 else 'PATTERN'}"
                )
                has_short_year = "%y" in formats[0] and not self._data.rules.earliest_year
                options = [f"--date-format {pattern}", *["--earliest-year YEAR"] * has_short_year]
                return options + _declare_missing(
                    spelling, [t for t in values if not _has_digit(t)]
                )
            case "number" | "date" if is_feature and self._data.options.preprocessing is None:
                if any(map(_has_digit, values)) or len(values) > _MAX_LISTED_COUNT:
                    # One mistyped cell is no reason to discard the order of a column.
                    return [f"--categorical {shlex.quote(spelling)}"] * (problem.row_count > 1)
                return _declare_missing(spelling, values)
        return []


def _store_numbers(column: Column, values: Float32Array | None) -> None:
    """Parse column, which may lack its invalid rows, into the start of values."""
    numbers = parse_numbers(column)
    if values is not None:
        values[: len(numbers)] = round_to_float32(numbers.astype(np.float64))


def _has_digit(text: str) -> bool:
    return bool(re.search(r"[^\D0]", text))  # without 0, because 0000-00-00 means missing


def _declare_missing(spelling: str, values: list[str]) -> list[str]:
    return [f"--missing-value {shlex.quote(f'{spelling}={text}')}" for text in values]


def _inspect_column(column: Column, parse: Callable[[Column], object]) -> Iterator[_Problem]:
    """Parse column, then again without the refused rows, until the rest is valid."""
    while len(column.cells) > 0:
        try:
            parse(column)
            return
        except CellError as error:
            if error.is_invalid is None:
                yield _Problem(error, column.name, error.cause)
                return
            rows = np.flatnonzero(error.is_invalid)
            problem = _Problem(error, column.name, error.cause, len(rows))
            problem.values = dict.fromkeys(_list_values(column.take_rows(rows)))
            if error.cause == "weight":
                weights = parse_numbers(column)
                problem.weight_range = weights[weights != 0].min(), weights.max()
            if error.cause == "grouping":  # that holds for the other rows too
                values = filter(re.compile(r"\d[.,]\d").search, problem.values)
                yield dataclasses.replace(problem, row_count=1, values=dict.fromkeys(values))
                return
            yield problem
            column = column.take_rows(np.flatnonzero(~error.is_invalid))


def _list_values(column: Column) -> list[str]:
    with contextlib.suppress(InputError, pa.ArrowException):
        texts, _ = encode_texts(dataclasses.replace(column, rules=get_text_rules(column.rules)))
        return list(pc.drop_null(texts)[:_MAX_VALUE_COUNT].to_pylist())
    return []
