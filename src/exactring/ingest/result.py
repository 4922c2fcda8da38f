"""The result of `prepare`, which the API exports without loading the kernels of its stages."""

from typing import NamedTuple

from exactring.datasets.manifest import Manifest
from exactring.datasets.stored_keys import ExclusionCount
from exactring.datasets.stored_lineage import TableSnapshot


class PrepareResult(NamedTuple):
    dataset_hash: str
    manifest: Manifest
    warnings: tuple[str, ...]
    spellings: dict[str, str]  # the first file's column names, by normalized name
    resumed_at: str | None = None  # the checkpoint from which an interrupted command continued
    package_hash: str = ""
    exclusion_counts: tuple[ExclusionCount, ...] = ()
    source_names: tuple[str, ...] = ()  # in the order of each of exclusion_counts
    snapshots: tuple[TableSnapshot, ...] = ()
    event_counts: dict[str, int] | None = None  # of the included records; "" is censored
