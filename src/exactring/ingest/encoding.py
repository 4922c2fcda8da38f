"""Raw rows as records, with a dataset's stored preprocessing."""

from collections.abc import Iterator
from pathlib import Path

import pyarrow as pa

from exactring.data.batches import allocate_batch
from exactring.data.manifest import (
    RESERVED_CATEGORY_COUNT,
    CategoricalColumn,
    Preprocessing,
    get_vocabulary_name,
    read_manifest,
    read_verified_file,
)
from exactring.errors import InputError
from exactring.ingest.features import FeatureParser, Features
from exactring.ingest.fitting.quantiles import LevelTables
from exactring.ingest.fitting.vocabulary import Vocabularies
from exactring.ingest.options import Dialect
from exactring.ingest.parallel import OrderedPool
from exactring.ingest.tables.chunk import Chunk
from exactring.ingest.tables.lines import split_lines
from exactring.ingest.tables.reader import read_chunks
from exactring.ingest.tables.request import ReadRequest
from exactring.ingest.tables.sources import Inputs, Warn, list_sources
from exactring.ingest.tables.targets import parse_labels, parse_weights
from exactring.job.arrays import Batch


class Encoder:
    """Applies preprocessing, whose vocabulary files are in directory. Thread-safe."""

    def __init__(self, preprocessing: Preprocessing, directory: Path, pool: OrderedPool) -> None:
        self._tables = LevelTables(preprocessing.numeric_columns)
        vocabularies = pool.map_items(
            lambda item: _read_vocabulary(directory / get_vocabulary_name(item[0]), item[1]),
            enumerate(preprocessing.categorical_columns),
        )
        self._vocabularies = Vocabularies(list(vocabularies))

    def encode_features(self, features: Features) -> Batch:
        """Return the records of features, with label 0 and weight 1."""
        numeric_count, row_count = features.values.shape
        batch = allocate_batch(row_count, numeric_count, len(features.codes))
        batch.labels[:] = 0
        self._tables.write_levels(features.values, batch.levels)
        self._vocabularies.write_categories(features, batch.categories)
        return batch


def build_feature_parser(preprocessing: Preprocessing) -> FeatureParser:
    return FeatureParser(
        {column.name: column.kind for column in preprocessing.numeric_columns},
        [column.name for column in preprocessing.categorical_columns],
        preprocessing.rules,
    )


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
    parser = build_feature_parser(preprocessing)

    def encode_chunk(chunk: Chunk) -> Batch:
        batch, rules = encoder.encode_features(parser.parse_chunk(chunk)), preprocessing.rules
        for name in label:
            column = chunk.get_column(name, rules)
            batch.labels[:], _ = parse_labels(column, preprocessing.positive_labels)
        for name in weight:
            batch.weights[:] = parse_weights(chunk.get_column(name, rules))
        return batch

    with OrderedPool(worker_count) as pool:
        encoder = Encoder(preprocessing, directory, pool)
        chunks = read_chunks(list_sources(inputs, warn), request, pool)
        yield from pool.map_items(encode_chunk, chunks)


def _read_vocabulary(path: Path, column: CategoricalColumn) -> pa.Array:
    try:
        keys = split_lines(read_verified_file(path, column.vocabulary_hash))
    except pa.ArrowInvalid as error:
        raise InputError(f"vocabulary {path} is invalid: {error}") from error
    if RESERVED_CATEGORY_COUNT + len(keys) != column.cardinality:
        raise InputError(f"the {len(keys)} keys of {path} do not fit {column.cardinality=}")
    return keys
