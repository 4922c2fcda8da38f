"""Raw rows as records, with a dataset's stored preprocessing."""

from collections.abc import Iterator
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa

from exactring.data.batches import allocate_batch
from exactring.data.fitting.quantiles import LevelTable, parse_feature_values
from exactring.data.fitting.vocabulary import Vocabulary
from exactring.data.manifest import (
    RESERVED_CATEGORY_COUNT,
    CategoricalColumn,
    Preprocessing,
    get_vocabulary_name,
    read_manifest,
    read_verified_file,
)
from exactring.data.options import Dialect
from exactring.data.parallel import OrderedPool
from exactring.data.tables.chunk import Chunk
from exactring.data.tables.lines import split_lines
from exactring.data.tables.reader import read_chunks
from exactring.data.tables.request import ReadRequest
from exactring.data.tables.sources import Inputs, Warn, list_sources
from exactring.data.tables.targets import parse_labels, parse_weights
from exactring.data.tables.text import encode_texts
from exactring.errors import InputError
from exactring.job.arrays import Batch, Int8Array, Int32Array


class Encoder:
    """Applies preprocessing, whose vocabulary files are in directory. Thread-safe."""

    def __init__(self, preprocessing: Preprocessing, directory: Path, pool: OrderedPool) -> None:
        self._preprocessing, self._pool = preprocessing, pool
        self._tables = [LevelTable(column) for column in preprocessing.numeric_columns]
        self._vocabularies = [
            _read_vocabulary(directory / get_vocabulary_name(index), column)
            for index, column in enumerate(preprocessing.categorical_columns)
        ]

    def encode_chunk(self, chunk: Chunk, with_labels: bool, with_weights: bool) -> Batch:
        """Return the records of chunk. Labels are 0 and weights are 1 unless requested."""
        preprocessing, rules = self._preprocessing, self._preprocessing.rules
        batch = allocate_batch(chunk.row_count, len(self._tables), len(self._vocabularies))
        batch.labels[:] = 0
        if with_labels:
            label_column = chunk.get_column(preprocessing.label, rules)
            batch.labels[:] = parse_labels(label_column, preprocessing.positive_labels)
        if with_weights and preprocessing.weight is not None:
            batch.weights[:] = parse_weights(chunk.get_column(preprocessing.weight, rules))
        # Transposed, so that the tasks do not write to the same cache lines.
        levels = np.empty(batch.levels.shape[::-1], np.int8)
        categories = np.empty(batch.categories.shape[::-1], np.int32)
        self._pool.run_tasks(
            [partial(self._encode_categorical, chunk, *item) for item in enumerate(categories)]
            + [partial(self._encode_numeric, chunk, *item) for item in enumerate(levels)]
        )
        batch.levels[:], batch.categories[:] = levels.T, categories.T
        return batch

    def _encode_numeric(self, chunk: Chunk, index: int, levels: Int8Array) -> None:
        numeric = self._preprocessing.numeric_columns[index]
        column = chunk.get_column(numeric.name, self._preprocessing.rules)
        self._tables[index].write_levels(parse_feature_values(column, numeric.kind), levels)

    def _encode_categorical(self, chunk: Chunk, index: int, categories: Int32Array) -> None:
        name = self._preprocessing.categorical_columns[index].name
        texts, codes = encode_texts(chunk.get_column(name, self._preprocessing.rules))
        self._vocabularies[index].find_categories(texts).take(codes, out=categories, mode="clip")


def encode_inputs(
    directory: Path,
    inputs: Inputs,
    *,
    dataset_hash: str | None,
    with_labels: bool,
    with_weights: bool = False,
    dialect: Dialect | None = None,
    worker_count: int | None = None,
    warn: Warn = lambda message: None,
) -> Iterator[Batch]:
    """Yield the rows of inputs in order, in bounded memory.

    directory holds the files of list_preprocessing_files. Only the features are read, the
    label if with_labels is true, and the weight if with_weights is true; otherwise weights are 1.
    """
    preprocessing = read_manifest(directory, dataset_hash).preprocessing
    label = [preprocessing.label] if with_labels else []
    weight = [preprocessing.weight] if with_weights and preprocessing.weight is not None else []
    request = ReadRequest(
        required_columns=[*label, *weight, *preprocessing.list_feature_names()],
        ignored_columns=None,
        label=preprocessing.label if with_labels else None,
        dialect=dialect or Dialect(),
        warn=warn,
    )
    with OrderedPool(worker_count) as pool:
        encoder = Encoder(preprocessing, directory, pool)
        chunks = read_chunks(list_sources(inputs, warn), request, pool)
        yield from pool.map_chunks(
            lambda chunk: encoder.encode_chunk(chunk, with_labels, with_weights), chunks
        )


def _read_vocabulary(path: Path, column: CategoricalColumn) -> Vocabulary:
    try:
        keys = split_lines(read_verified_file(path, column.vocabulary_hash))
    except pa.ArrowInvalid as error:
        raise InputError(f"vocabulary {path} is invalid: {error}") from error
    if RESERVED_CATEGORY_COUNT + len(keys) != column.cardinality:
        raise InputError(f"the {len(keys)} keys of {path} do not fit {column.cardinality=}")
    return Vocabulary(keys)
