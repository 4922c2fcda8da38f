"""The output file of `predict`."""

import functools
import io
import itertools
import logging
import os
import shutil
from collections.abc import Iterable, Iterator, Sequence
from decimal import Decimal
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple

import msgspec
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet

from exactring.engines.engine import Engine
from exactring.errors import InputError
from exactring.ingest.dataset_output import (
    get_staging_root,
    get_temporary_root,
    lock_work_directory,
)
from exactring.ingest.options import Dialect, normalize_name
from exactring.ingest.sources.chunk import Column
from exactring.ingest.sources.listing import list_sources, select_snapshot
from exactring.ingest.sources.stored_fields import find_stored_fields
from exactring.ingest.sources.worker_paths import locate_sources
from exactring.saved_state.outputs import check_output_file, report_write_errors
from exactring.scoring import prediction_parts
from exactring.scoring.earlier_outputs import (
    COLUMN_COUNT_KEY,
    OUTPUT_SIGNATURE,
    check_earlier_output,
)
from exactring.scoring.graph import ScoringGraph, open_scoring_engine
from exactring.scoring.loaded_model import ModelPackage, ScoredRows
from exactring.system.files import create_directory

_logger = logging.getLogger(__name__)

_FORMULA_PATTERN = r"^[\s]*[=+\-@]"
_NUMBER_PATTERN = r"^[+-]?[0-9][0-9.,]*$"


class Prediction(msgspec.Struct, frozen=True):
    row_count: int
    step: int
    weights_hash: str
    package_hash: str


class _OutputFormat(NamedTuple):
    model: ModelPackage
    key_names: Sequence[str]
    reason_count: int
    is_csv: bool
    stored_fields: dict[str, pa.Field]
    key_types: Sequence[pa.DataType] | None = None  # in the first rows, if there are any

    def build_schema(self) -> pa.Schema:
        model, fields = self.model, []
        for index, name in enumerate(self.key_names):
            field = pa.field(name, pa.string())
            if self.key_types and not self.is_csv:  # a Period may be only in the field's metadata
                default = field.with_type(self.key_types[index])
                field = self.stored_fields.get(normalize_name(name), default).with_name(name)
            fields.append(field)
        fields += model.describe_output(self.reason_count)
        if self.is_csv:
            names = _escape_formulas(pa.array([field.name for field in fields])).to_pylist()
            fields = list(map(pa.Field.with_name, fields, names))
        hashes = {"weights_hash": model.weights_hash, "package_hash": model.package_hash}
        return pa.schema(
            fields, {"step": str(model.step), **hashes, COLUMN_COUNT_KEY: str(len(fields))}
        )

    def open_writer(self, file: BinaryIO, has_header: bool = True) -> Any:
        if not self.is_csv:
            return pyarrow.parquet.ParquetWriter(file, self.build_schema())
        options = pyarrow.csv.WriteOptions(include_header=has_header)
        return pyarrow.csv.CSVWriter(file, self.build_schema(), write_options=options)

    def write_rows(self, parts: Iterable[ScoredRows], has_header: bool, file: BinaryIO) -> int:
        model, schema, row_count = self.model.load_weights(), self.build_schema(), 0
        with self.open_writer(file, has_header) as writer:
            for rows in parts:
                columns, scores = model.tabulate_scores(rows, self.reason_count)
                keys = [_escape_formulas(_cast_key(x)) if self.is_csv else x.cells for x in columns]
                arrays, count = [*keys, *scores.columns], len(keys) + len(model.prediction_names)
                if self.is_csv:
                    arrays[count:] = map(_escape_formulas, arrays[count:])
                table = pa.table(arrays, schema.names, metadata=schema.metadata)
                writer.write_table(_match_types(table, schema, columns))
                row_count += len(scores)
        return row_count

    def write_part(
        self, directory: Path, task_name: str, streams: Sequence[Iterator[ScoredRows]]
    ) -> bytes:
        write_rows = functools.partial(self.write_rows, streams[0], False)
        return prediction_parts.write_part(directory / task_name, write_rows)

    def join_parts(self, paths: Iterable[Path], file: BinaryIO) -> None:
        with self.open_writer(file) as writer:
            for path in () if self.is_csv else paths:
                with pyarrow.parquet.ParquetFile(path) as part:
                    for index in range(part.num_row_groups):
                        writer.write_table(part.read_row_group(index).cast(writer.schema))
        for path in paths if self.is_csv else ():
            with path.open("rb") as lines:
                shutil.copyfileobj(lines, file)


def write_predictions(
    model: ModelPackage,
    input_paths: Sequence[Path],
    output_path: Path,
    *,
    key_names: Sequence[str] = (),
    reason_count: int = 0,
    dialect: Dialect | None = None,
    snapshot: int | str | None = None,
    allow_unknown: Sequence[str] = (),
    missing_values: Sequence[str] = (),
    scheduler: str | None = None,
) -> Prediction:
    """Write key_names, the predictions and reason_count reasons, in the format of the suffix.

    With scheduler, a Parquet output is a directory.
    """
    is_csv = output_path.suffix.lower() == ".csv"
    is_replaceable = None if is_csv else prediction_parts.has_only_parts
    check_output_file(
        output_path, (".parquet", ".csv"), OUTPUT_SIGNATURE, input_paths, is_replaceable
    )
    check_earlier_output(output_path)
    names = [*key_names, *model.describe_output(reason_count).names]
    if len(set(map(normalize_name, names))) < len(names):
        raise InputError(f"--key would give the output a column twice: {names}")
    sources = list_sources(select_snapshot(input_paths, snapshot), _logger.warning)
    with open_scoring_engine([model], sources, scheduler) as engine:
        sources = locate_sources(sources, engine) if engine else sources
        stored_names = [] if is_csv else [*map(normalize_name, key_names)]
        fields = find_stored_fields(sources, stored_names, engine)
        output = _OutputFormat(model, key_names, reason_count, is_csv, fields)
        options = model.build_output_options(
            key_names,
            reason_count,
            dialect=dialect,
            allow_unknown=allow_unknown,
            missing_values=missing_values,
            stored_fields=fields,
        )
        if engine is None:
            with prediction_parts.write_single_file(output_path) as file:
                parts = model.load_weights().score_rows(sources, **options._asdict())
                if first := next(parts, None):
                    types = [column.cells.type for column in first[0].copied_columns]
                    output, parts = (
                        output._replace(key_types=types),
                        itertools.chain([first], parts),
                    )
                row_count = output.write_rows(parts, True, file)
        else:
            graph = ScoringGraph(engine, [(model, options)], sources)
            with report_write_errors(output_path):
                output = output._replace(key_types=graph.copied_types)
                row_count = _write_in_tasks(engine, graph, output, output_path)
    return Prediction(row_count, model.step, model.weights_hash, model.package_hash)


def _write_in_tasks(engine: Engine, graph: ScoringGraph, output: _OutputFormat, path: Path) -> int:
    root = get_staging_root(path := path.absolute())
    create_directory(root.parent)
    if not os.access(root.parent, os.W_OK):  # path may be a mounted file
        root = get_temporary_root(str(path))
    with (
        lock_work_directory(root),
        prediction_parts.open_directory(engine, path, root) as directory,
    ):
        sizes = prediction_parts.list_part_sizes(directory)

        def is_intact(content: bytes) -> bool:
            part = prediction_parts.decode_part(content)
            return sizes.get(part.name) == part.byte_count

        write_part = functools.partial(output.write_part, directory)
        results = graph.run_tasks(write_part, (output.reason_count, output.is_csv), root, is_intact)
        parts = list(map(prediction_parts.decode_part, results))
        if engine.is_distributed and not output.is_csv:
            output.join_parts((), empty_part := io.BytesIO())
            prediction_parts.commit_parts(parts, directory, path, empty_part.getvalue())
        else:
            with prediction_parts.write_single_file(path) as file:
                output.join_parts([directory / part.name for part in parts], file)
    return sum(part.row_count for part in parts)


def _cast_key(column: Column) -> pa.Array:
    try:
        texts = column.cells.cast(pa.string())
    except pa.ArrowException as error:
        raise InputError(f"--key {column.spelling} cannot be written as CSV: {error}") from error
    if pa.types.is_floating(column.cells.type) or pa.types.is_decimal(column.cells.type):
        return pa.array(map(_remove_exponent, texts.to_pylist()), pa.string())
    return texts


def _remove_exponent(text: str | None) -> str | None:
    """Arrow prints the identifier 120000000000.0 as 1.2e+11."""
    return f"{Decimal(text):f}" if text and "e" in text.lower() else text


def _escape_formulas(texts: pa.Array) -> pa.Array:
    """Put an apostrophe before the texts that a spreadsheet would run."""
    is_formula = pc.and_not(
        pc.match_substring_regex(texts, _FORMULA_PATTERN),
        pc.match_substring_regex(texts, _NUMBER_PATTERN),
    )
    return pc.if_else(is_formula, pc.binary_join_element_wise("'", texts, ""), texts)


def _match_types(table: pa.Table, schema: pa.Schema, columns: list[Column]) -> pa.Table:
    """Give the keys the types of the first file, if that changes no value."""
    if table.schema == schema:
        return table
    try:
        converted = table.cast(schema)
        if converted.cast(table.schema).equals(table):
            return converted
    except pa.ArrowException:
        pass
    actual, expected = table.schema.types[: len(columns)], schema.types[: len(columns)]
    raise InputError(
        f"{columns[0].describe_row(0)}: the --key columns have types {actual}, "
        f"but {expected} in the first file"
    )
