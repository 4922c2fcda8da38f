"""What one task of `predict` or `evaluate` does, on any machine (journal/scoring-graph.md)."""

import io
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from msgspec import Struct

from exactring.errors import InputError
from exactring.ingest.dataset_output import is_io_error
from exactring.ingest.encode.new_rows import ChunkEncoder, RowOptions
from exactring.ingest.plan.new_splits import Reading, SplitFindings, map_splits, read_first_chunk
from exactring.ingest.plan.read_plan import ReadPlan, SourceNotation, Split
from exactring.scoring.input_downloads import attach_downloads
from exactring.scoring.loaded_model import ModelPackage, ScoredRows

# Receives a name that identifies the task, and the scored rows of each model.
ConsumeRows = Callable[[str, Sequence[Iterator[ScoredRows]]], bytes]


class ModelInput(NamedTuple):
    model: ModelPackage
    options: RowOptions
    plan: ReadPlan


class TaskResult(Struct, frozen=True):
    findings: list[SplitFindings]  # for each model
    counts: list[bytes]  # for each model, those of its drift checks
    output: bytes  # the result of ConsumeRows
    error: str | None  # or its error


def probe_input(item: ModelInput) -> tuple[SourceNotation, list[pa.DataType] | None]:
    """Return the notation of the first rows, and the types of their copied columns."""
    if (first := read_first_chunk(item.plan)) is None:
        return SourceNotation(), None
    columns = ChunkEncoder(item.model.encoder, item.options).copy_columns(first[0])
    return first[1], [column.cells.type for column in columns]


def score_splits(
    path: Path,
    inputs: Sequence[ModelInput],
    consume_rows: ConsumeRows,
    splits: Sequence[Split],
    readings: Sequence[Reading],
) -> TaskResult:
    with ExitStack() as stack:
        plans = [stack.enter_context(attach_downloads(item.plan, splits)) for item in inputs]
        inputs = [item._replace(plan=plan) for item, plan in zip(inputs, plans, strict=True)]
        return _score_inputs(path, inputs, consume_rows, splits, readings)


def _score_inputs(
    path: Path,
    inputs: Sequence[ModelInput],
    consume_rows: ConsumeRows,
    splits: Sequence[Split],
    readings: Sequence[Reading],
) -> TaskResult:
    findings, encoders, streams = [SplitFindings() for _ in inputs], [], []
    for (package, options, plan), reading, item in zip(inputs, readings, findings, strict=True):
        model = package.load_weights()
        encoders.append(encoder := ChunkEncoder(model.encoder, options, item.warnings.append))
        rows = map_splits(encoder.encode_chunk, plan, splits, reading, item)
        streams.append(map(model.score_encoded_rows, rows))
    output, message = b"", None
    try:
        output = consume_rows(path.stem, streams)
    except InputError as error:
        if is_io_error(error):
            raise
        message = str(error)
    for stream in streams:
        deque(stream, maxlen=0)  # for the evidence of the rows after an error
    return TaskResult(findings, [pack_arrays(x.export_counts()) for x in encoders], output, message)


def pack_arrays(arrays: Sequence[np.ndarray]) -> bytes:
    buffer = io.BytesIO()
    for array in arrays:
        np.save(buffer, array, allow_pickle=False)
    compressed: bytes = pa.Codec("zstd", 1).compress(buffer.getvalue(), asbytes=True)
    return buffer.tell().to_bytes(8, "little") + compressed


def unpack_arrays(content: bytes) -> list[np.ndarray]:
    byte_count, arrays = int.from_bytes(content[:8], "little"), []
    buffer = io.BytesIO(pa.decompress(content[8:], byte_count, "zstd"))
    while buffer.tell() < byte_count:
        arrays.append(np.load(buffer, allow_pickle=False))
    return arrays
