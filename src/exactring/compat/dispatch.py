"""Choosing the reader: by the options for a new dataset, and by the stored format for new rows."""

import os
from collections.abc import Callable
from pathlib import Path

from exactring.compat.readers import prepare as frozen_prepare
from exactring.compat.readers.encoding import InputEncoder
from exactring.compat.readers.fitting.reuse import StoredFeatures
from exactring.datasets.stored_lineage import CellHashes
from exactring.engines.parallel import OrderedPool
from exactring.ingest.options import Dialect, PrepareOptions
from exactring.ingest.original import OriginalDataset
from exactring.ingest.prepare import PrepareResult
from exactring.ingest.sources.listing import Inputs


def prepare_dataset(
    inputs: Inputs,
    output_directory: str | os.PathLike[str],
    options: PrepareOptions,
    dialect: Dialect | None = None,
    worker_count: int | None = None,
    original: OriginalDataset | None = None,
    check_cell_hashes: Callable[[list[CellHashes]], None] = lambda _: None,
) -> PrepareResult:
    """Encode inputs with the reader that dialect and options.format_version select."""
    return frozen_prepare.prepare_dataset(
        inputs, output_directory, options, dialect, worker_count, original, check_cell_hashes
    )


def open_input_encoder(
    directory: Path, dataset_hash: str | None, pool: OrderedPool
) -> InputEncoder:
    """Return the encoder of new rows for the preprocessing files in directory."""
    return InputEncoder(directory, dataset_hash, pool)


def read_stored_label(directory: Path) -> str:
    """Return the label column of the dataset or bundle in directory."""
    return StoredFeatures(directory).preprocessing.label
