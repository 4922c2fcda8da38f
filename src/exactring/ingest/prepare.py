"""From raw tables to an immutable dataset whose hash depends only on rows and options."""

from typing import NamedTuple

from exactring.datasets.manifest import (
    Manifest,
)


class PrepareResult(NamedTuple):
    dataset_hash: str
    manifest: Manifest
    warnings: tuple[str, ...]
    spellings: dict[str, str]  # the first file's column names, by normalized name
    resumed_at: str | None = None  # the checkpoint from which an interrupted command continued
    package_hash: str = ""
