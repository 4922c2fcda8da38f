"""The histogram of each column in training, for comparisons and as the reference of reason codes.

The file is outside the dataset hash, so the same rows keep the hash of earlier releases.
"""

from pathlib import Path
from typing import Annotated

import msgspec
from msgspec import UNSET, Meta, UnsetType

from exactring.datasets.regular_files import read_regular_file
from exactring.errors import InputError
from exactring.job.spec import Spec
from exactring.system.decoding import DECODE_ERRORS

DISTRIBUTIONS_NAME = "distributions.json"
BIN_COUNT = 256
_FLOAT32_MAX = 3.4028234663852886e38

BinIndex = Annotated[int, Meta(ge=0, lt=BIN_COUNT)]
BinCount = Annotated[int, Meta(ge=1, lt=2**48)]
Float32 = Annotated[float, Meta(ge=-_FLOAT32_MAX, le=_FLOAT32_MAX)]
KeyCounts = Annotated[dict[int, BinCount], Meta(max_length=20)]
RareKeys = Annotated[tuple[Annotated[int, Meta(ge=0)], ...], Meta(max_length=BIN_COUNT)]


class ValueSummary(Spec, frozen=True, kw_only=True):
    minimum: Float32
    maximum: Float32
    # The mean of the values other than 0 in octaves, with 127 for 1.0; 0 if there is none.
    magnitude: Annotated[float, Meta(ge=0, le=255)]


class DurationSummary(Spec, frozen=True, kw_only=True):
    """The included records of a dataset with hazards."""

    event_count: Annotated[int, Meta(ge=0)]
    censored_count: Annotated[int, Meta(ge=0)]
    magnitude: Annotated[float, Meta(ge=0, le=255)]  # as in ValueSummary


class StoredDistributions(Spec, frozen=True, kw_only=True):
    """Counts of the included records. docs/reference/data-formats.md defines the bins."""

    dataset_hash: str
    columns: dict[str, Annotated[dict[BinIndex, BinCount], Meta(min_length=1)]]
    # By column of calendar time: the first and last value of all included records.
    time_ranges: dict[str, tuple[str, str]] = {}  # noqa: RUF012
    # Earlier releases wrote neither of these, and counted a sample.
    values: dict[str, ValueSummary] | UnsetType = UNSET  # by numeric column that has a value
    rare_keys: dict[str, RareKeys] | UnsetType = UNSET  # a sample of the last bin's categories
    # From format 4 on: the count of that bin's most frequent categories, if they outnumber a key
    # that has its own bin.
    key_counts: dict[str, KeyCounts] | UnsetType = UNSET
    durations: DurationSummary | UnsetType = UNSET  # from reader version 6 on


def encode_distributions(distributions: StoredDistributions) -> bytes:
    return msgspec.json.encode(distributions) + b"\n"


def read_distributions(directory: Path, dataset_hash: str) -> StoredDistributions | None:
    """Return None for format 1, and for a dataset of a release that did not write the file."""
    path = directory / DISTRIBUTIONS_NAME
    try:
        distributions = msgspec.json.decode(read_regular_file(path), type=StoredDistributions)
    except FileNotFoundError:
        return None
    except (OSError, *DECODE_ERRORS) as error:
        raise InputError(f"cannot read {path}: {error}") from error
    if distributions.dataset_hash != dataset_hash:
        raise InputError(f"{path} is of dataset {distributions.dataset_hash}, not {dataset_hash}")
    return distributions
