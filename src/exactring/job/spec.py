"""The job: everything that determines the weights, and nothing else."""

import hashlib
from decimal import Decimal
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from msgspec import UNSET, Meta, Struct, UnsetType

from exactring.errors import InputError

NUMERICS_VERSIONS = (1, 2)
MAX_INDEX = 2**62
MAX_LEVEL_TABLE_WIDTH = 4

Index = Annotated[int, Meta(ge=0, le=MAX_INDEX)]
Count = Annotated[int, Meta(ge=1, le=MAX_INDEX)]


class Spec(Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """Base class of the immutable parts of a job."""


class SyntheticSpec(Spec, frozen=True, kw_only=True):
    """Records that are a pure function of (seed, index)."""

    record_count: Count
    numeric_column_count: Annotated[int, Meta(ge=0, le=16_384)] = 40
    categorical_cardinalities: tuple[Annotated[int, Meta(ge=1, lt=2**31)], ...] = ()
    default_rate: Decimal = Decimal("0.03")
    seed: Index = 0


class DataSummary(Spec, frozen=True, kw_only=True):
    """What training needs to know about a dataset or the synthetic source."""

    dataset_hash: str | None  # None for the synthetic source
    record_count: int
    positive_count: int  # sets the initial output bias; the expected count when synthetic
    numeric_column_count: int
    categorical_names: tuple[str, ...]
    categorical_cardinalities: tuple[int, ...]  # embedding rows, reserved ones included
    has_weights: bool = False
    excluded_ranges: tuple[tuple[int, int], ...] = ()  # excluded by `prepare`; never scheduled
    # Of the included (negative, positive) records, in a format 2 dataset with a weight column.
    weight_sums: tuple[int, int] | UnsetType = UNSET

    @property
    def included_count(self) -> int:
        return self.record_count - sum(stop - start for start, stop in self.excluded_ranges)


class Exclusion(Spec, frozen=True, kw_only=True):
    """Global indices start (inclusive) to stop (exclusive) are skipped from from_step on."""

    start: Index
    stop: Index
    from_step: Count = 1
    reason: str = ""


class ModelSpec(Spec, frozen=True, kw_only=True):
    hidden_sizes: tuple[int, ...]
    embedding_sizes: tuple[int, ...]  # one per categorical column
    residual: bool = False  # hidden layers of equal input and output width add their input
    dropout: Decimal = Decimal(0)
    warm_start_hash: str | None = None  # weights hash of the bundle that step 0 copies
    # A key of numerics version 2 is UNSET in a version 1 job, so that its JSON and hash omit it.
    level_table_width: int | UnsetType = UNSET  # inputs per numeric column
    column_dropout: Decimal | UnsetType = UNSET


class OptimizerSpec(Spec, frozen=True, kw_only=True):
    learning_rate: Decimal = Decimal("0.001")
    weight_decay: Decimal = Decimal("0.0625")
    warmup_steps: Index = 20
    decay: Literal["linear", "constant"] = "linear"
    backward_sampling: bool | UnsetType = UNSET  # this and the following keys: version 2
    embedding_learning_rate: Decimal | UnsetType = UNSET
    input_epsilon: Decimal | UnsetType = UNSET


class Job(Spec, frozen=True, kw_only=True):
    numerics_version: Literal[1, 2] = 1
    seed: int
    steps: int
    global_batch_size: int
    block_size: int  # consecutive records that the stream keeps together
    data: DataSummary
    synthetic: SyntheticSpec | None
    model: ModelSpec
    optimizer: OptimizerSpec
    exclusions: tuple[Exclusion, ...] = ()  # sorted by (from_step, start, stop, reason)


class JobPaths(Struct, frozen=True):
    """Where a job's inputs are. Paths are not part of any hash."""

    dataset: Path | None = None
    warm_start: Path | None = None


class WarmStart(Struct, frozen=True):
    """What a job takes from the bundle that model.warm_start names."""

    weights_hash: str
    numerics_version: int


class _Versioned(Struct):
    numerics_version: int


def check_numerics_version(version: int, source: object) -> None:
    """Raise InputError unless this release implements version. source names where it was read."""
    if version not in NUMERICS_VERSIONS:
        raise InputError(
            f"{source} has numerics_version {version}; this release implements "
            f"{' and '.join(map(str, NUMERICS_VERSIONS))}"
        )


def decode_job(content: bytes, source: object) -> Job:
    """Decode the JSON of a stored job. source names it in the error for an unknown version."""
    check_numerics_version(msgspec.json.decode(content, type=_Versioned).numerics_version, source)
    return msgspec.json.decode(content, type=Job)


def hash_json(value: object) -> str:
    """Return the SHA-256 of value as compact JSON with sorted keys."""
    return hashlib.sha256(msgspec.json.encode(value, order="sorted")).hexdigest()


def hash_job(job: Job) -> str:
    """Return the hash of one revision of job: all settings and all exclusions."""
    return hash_json(job)


def hash_job_settings(job: Job) -> str:
    """Return the hash of job without its exclusions, which enter the chain at their own steps."""
    return hash_json(msgspec.structs.replace(job, exclusions=()))
