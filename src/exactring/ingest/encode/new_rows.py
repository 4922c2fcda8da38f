"""Raw rows as records, with a dataset's stored preprocessing."""

from typing import NamedTuple

from exactring.ingest.sources.chunk import Column
from exactring.job.arrays import Batch


class EncodedRows(NamedTuple):
    batch: Batch
    copied_columns: list[Column]  # as in the input
