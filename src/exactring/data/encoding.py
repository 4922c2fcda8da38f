"""Raw rows as the inputs of a model, such as a float export."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

from exactring.compat.dispatch import open_input_encoder
from exactring.engines.parallel import OrderedPool
from exactring.ingest.sources.listing import Inputs
from exactring.job.arrays import Batch


def encode_inputs(
    directory: Path,
    inputs: Inputs,
    *,
    dataset_hash: str | None,
    worker_count: int | None = None,
    **options: Any,
) -> Iterator[Batch]:
    """Yield the batches of one InputEncoder.encode_rows(inputs, **options)."""
    with OrderedPool(worker_count) as pool:
        for rows in open_input_encoder(directory, dataset_hash, pool).encode_rows(
            inputs, **options
        ):
            yield rows.batch
