"""The pass that finds all invalid values, once the first pass has stopped at one."""

import contextlib
import functools
from pathlib import Path

import numpy as np

from exactring.compat.readers.exclusions.key_columns import format_keys
from exactring.compat.readers.fitting.prepare_input import PrepareInput
from exactring.compat.readers.fitting.schema import Schema
from exactring.compat.readers.original import IncludedRows
from exactring.errors import InputError
from exactring.ingest.fit.checks.sentinels import find_sentinels
from exactring.ingest.fit.diagnosis import (
    MAX_ROW_COUNT,
    ColumnParser,
    Diagnosis,
    Problem,
    inspect_chunk,
    merge_problems,
)
from exactring.ingest.fit.quantiles import QuantileSampler
from exactring.ingest.sources.chunk import CellError
from exactring.ingest.values.targets import parse_labels, parse_weights


def diagnose_input(data: PrepareInput, schema: Schema, error: CellError, spill_path: Path) -> None:
    """Raise InputError with all problems, unless whole columns give schema other kinds."""
    are_kinds_stored = data.options.preprocessing is not None
    kinds = {} if are_kinds_stored else schema.features
    sampled_names = [name for name, kind in kinds.items() if kind == "number"]
    sampler = QuantileSampler(len(sampled_names))
    problems, is_complete = _find_problems(data, schema, sampled_names, sampler)
    names = {problem.name for problem in problems} | {*schema.list_provisional_features("text")}
    if names := names & schema.list_provisional_names():
        with contextlib.suppress(InputError):  # a line that cannot be read, which problems has
            if schema.survey_columns(names, spill_path):
                return
    sentinels = {
        name: [
            item
            for item in find_sentinels(*sampler.count_values(index), "number")
            if data.refuses_sentinels(name, item)
        ]
        for index, name in enumerate(sampled_names)
    }
    diagnosis = Diagnosis(
        data.label, schema.features, schema.spellings, data.rules, are_kinds_stored
    )
    raise diagnosis.build_error(
        problems or [Problem(str(error))], sentinels, is_complete
    ) from error


def _find_problems(
    data: PrepareInput, schema: Schema, sampled_names: list[str], sampler: QuantileSampler
) -> tuple[list[Problem], bool]:
    """Also return whether all rows were searched."""
    labels = data.positive_labels, data.negative_labels, data.distinct_labels
    parsers: list[ColumnParser] = [(data.label, lambda item: parse_labels(item, *labels))]
    parsers += [] if data.weight is None else [(data.weight, parse_weights)]
    for name, kind in schema.keys.items():
        parsers += [(name, functools.partial(format_keys, kind=kind, is_exact=data.has_exact_keys))]

    def inspect_rows(included: IncludedRows) -> tuple[int, list[Problem]]:
        chunk = included.chunk
        values = np.full((len(sampled_names), chunk.row_count), np.nan, np.float32)
        values_by_name = dict(zip(sampled_names, values, strict=True))
        found = inspect_chunk(chunk, data.rules, schema.features, parsers, values_by_name)
        sampler.add_values(values, chunk.first_index + np.flatnonzero(included.is_included))
        return chunk.row_count, found

    for currencies in data.notations.currencies.values():
        currencies.clear()  # or every amount would be in another currency
    problems, row_count = [], 0
    try:
        with data.pool.drain_on_error():
            for chunk_row_count, found in data.map_rows(inspect_rows):
                problems += found
                row_count += chunk_row_count if problems else 0
                if row_count > MAX_ROW_COUNT:
                    break
    except InputError as error:  # the rows from here on cannot be read
        problems.append(Problem(str(error)))
    return merge_problems(problems), row_count <= MAX_ROW_COUNT
