"""The output file of `predict`."""

import logging
from collections.abc import Sequence
from contextlib import ExitStack
from decimal import Decimal
from pathlib import Path

import msgspec
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet

from exactring.errors import InputError
from exactring.ingest.options import Dialect, normalize_name
from exactring.ingest.sources.chunk import Column
from exactring.ingest.sources.listing import list_sources, select_snapshot
from exactring.ingest.sources.stored_fields import find_stored_fields
from exactring.saved_state.outputs import check_output_file, spool_output_file
from exactring.scoring.prediction import Model

_logger = logging.getLogger(__name__)

_FORMULA_PATTERN = r"^[\s]*[=+\-@]"
_NUMBER_PATTERN = r"^[+-]?[0-9][0-9.,]*$"


class Prediction(msgspec.Struct, frozen=True):
    row_count: int
    step: int
    weights_hash: str
    package_hash: str


def write_predictions(
    model: Model,
    input_paths: Sequence[Path],
    output_path: Path,
    *,
    key_names: Sequence[str] = (),
    reason_count: int = 0,
    dialect: Dialect | None = None,
    snapshot: int | str | None = None,
    allow_unknown: Sequence[str] = (),
    missing_values: Sequence[str] = (),
) -> Prediction:
    """Write key_names, the probability and reason_count reasons, in the format of the suffix."""
    check_output_file(output_path, (".parquet", ".csv"), input_paths)
    score_schema = model.describe_output(reason_count)
    names = [*key_names, *score_schema.names]
    if len(set(map(normalize_name, names))) < len(names):
        raise InputError(f"--key would give the output a column twice: {names}")
    is_csv, row_count = output_path.suffix.lower() == ".csv", 0
    if is_csv:
        names = _escape_formulas(pa.array(names)).to_pylist()
    open_writer = pyarrow.csv.CSVWriter if is_csv else pyarrow.parquet.ParquetWriter
    metadata = {
        "step": str(model.step),
        "weights_hash": model.weights_hash,
        "package_hash": model.package_hash,
    }
    sources = list_sources(select_snapshot(input_paths, snapshot), _logger.warning)
    fields = {} if is_csv else find_stored_fields(sources, [*map(normalize_name, key_names)])
    options = {"dialect": dialect, "allow_unknown": allow_unknown, "stored_fields": fields}
    options["missing_values"] = missing_values
    with spool_output_file(output_path) as file, ExitStack() as stack:
        schema = None
        for columns, scores in model.tabulate_rows(sources, reason_count, key_names, **options):
            keys = [_escape_formulas(_cast_key(c)) if is_csv else c.cells for c in columns]
            probabilities, *reasons = scores.columns
            reasons = list(map(_escape_formulas, reasons)) if is_csv else reasons
            table = pa.table([*keys, probabilities, *reasons], names, metadata=metadata)
            if schema is None:
                schema = table.schema
                for index, name in enumerate(key_names):  # a Period may be only in the metadata
                    if (field := fields.get(normalize_name(name))) is not None:
                        schema = schema.set(index, field.with_name(name))
                writer = stack.enter_context(open_writer(file, schema))
            writer.write_table(_match_types(table, schema, columns))
            row_count += len(probabilities)
        if schema is None:
            types = [*[pa.string()] * len(key_names), *score_schema.types]
            stack.enter_context(
                open_writer(file, pa.schema(zip(names, types, strict=True), metadata))
            )
    return Prediction(row_count, model.step, model.weights_hash, model.package_hash)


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
