"""The job: everything that determines the weights, and nothing else."""

import hashlib
from decimal import Decimal
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from msgspec import UNSET, Meta, Struct, UnsetType

from exactring.errors import InputError

NUMERICS_VERSIONS = (1, 2, 3)
DEFAULT_OBJECTIVE = "cross_entropy"
MAX_INDEX = 2**62
MAX_LEVEL_TABLE_WIDTH = 4
MAX_LISTED_RANGE_COUNT = 1000  # job/record_sets.py explains both limits
MAX_PACKED_RANGE_COUNT = 1_000_000  # hashes depend on this one

Index = Annotated[int, Meta(ge=0, le=MAX_INDEX)]
Count = Annotated[int, Meta(ge=1, le=MAX_INDEX)]
Direction = Literal["increasing", "decreasing"]


class Spec(Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """Base class of the immutable parts of a job."""


class SyntheticSpec(Spec, frozen=True, kw_only=True):
    """Records that are a pure function of (seed, index)."""

    record_count: Count
    numeric_column_count: Annotated[int, Meta(ge=0, le=16_384)] = 40
    categorical_cardinalities: tuple[Annotated[int, Meta(ge=1, lt=2**31)], ...] = ()
    default_rate: Decimal = Decimal("0.03")
    seed: Index = 0


class RecordSet(Spec, frozen=True, kw_only=True):
    """Many scattered records, as either packed ranges or the name of a bitmap."""

    count: Count
    packed_ranges: bytes | UnsetType = UNSET
    bitmap_hash: Annotated[str, Meta(pattern=r"\A[0-9a-f]{64}\Z")] | UnsetType = UNSET

    def check_bounds(self, start: int, stop: int) -> None:
        """Raise ValueError unless the set is valid, and fits the indices from start to stop."""
        if (self.packed_ranges is UNSET) == (
            self.bitmap_hash is UNSET
        ) or self.count > stop - start:
            raise ValueError(f"a set needs packed_ranges or bitmap_hash, and a count up to {stop}")
        if self.packed_ranges is not UNSET:
            from exactring.job.packed_integers import check_packed_ranges  # loads NumPy

            check_packed_ranges(self.packed_ranges, MAX_PACKED_RANGE_COUNT, self.count, start, stop)


def count_included_records(
    record_count: int, ranges: tuple[tuple[int, int], ...], records: RecordSet | UnsetType
) -> int:
    """The excluded records are either in the disjoint ranges or in records."""
    if records is not UNSET:
        return record_count - records.count
    return record_count - sum(stop - start for start, stop in ranges)


def _get_bitmap_hash(records: RecordSet | UnsetType) -> str | None:
    return None if records is UNSET or records.bitmap_hash is UNSET else records.bitmap_hash


class TargetCounts(Spec, frozen=True, kw_only=True):
    """The totals of one column of a target matrix, over the records in which it is not masked."""

    name: str | UnsetType = UNSET
    event: str | UnsetType = UNSET  # of a hazard
    is_fraction: bool = False
    record_count: Index
    positive_count: Index  # the sum of the values, rounded down
    weight_sums: tuple[Index, Index] | UnsetType = UNSET  # times 1 - value, and times the value


class DataSummary(Spec, frozen=True, kw_only=True):
    """What training needs to know about a dataset or the synthetic source."""

    dataset_hash: str | None  # None for the synthetic source
    record_count: int
    positive_count: int  # sets the initial output bias; the expected count when synthetic
    numeric_column_count: int
    categorical_names: tuple[str, ...]
    categorical_cardinalities: tuple[int, ...]  # embedding rows, reserved ones included
    has_weights: bool = False
    excluded_ranges: tuple[tuple[Index, Index], ...] = ()  # excluded by `prepare`; never scheduled
    excluded_records: RecordSet | UnsetType = UNSET  # instead of many excluded_ranges
    # Of the included (negative, positive) records, in a format 2 dataset with a weight column.
    weight_sums: tuple[int, int] | UnsetType = UNSET
    targets: tuple[TargetCounts, ...] | UnsetType = UNSET  # UNSET for one binary label

    def __post_init__(self) -> None:
        if self.excluded_records is not UNSET:
            if self.excluded_ranges:
                raise ValueError("excluded_records needs empty excluded_ranges")
            self.excluded_records.check_bounds(0, self.record_count)

    @property
    def bitmap_hash(self) -> str | None:
        return _get_bitmap_hash(self.excluded_records)

    @property
    def column_count(self) -> int:
        return self.numeric_column_count + len(self.categorical_names)

    @property
    def included_count(self) -> int:
        return count_included_records(
            self.record_count, self.excluded_ranges, self.excluded_records
        )


class TrainingCounts(Spec, frozen=True, kw_only=True):
    """The totals of DataSummary over the records that step 1 does not skip."""

    record_count: Count
    positive_count: Index
    weight_sums: tuple[Index, Index] | UnsetType = UNSET
    targets: tuple[TargetCounts, ...] | UnsetType = UNSET

    def __post_init__(self) -> None:
        if self.positive_count > self.record_count:
            raise ValueError(f"positive_count = {self.positive_count} exceeds record_count")


class Exclusion(Spec, frozen=True, kw_only=True):
    """Global indices start (inclusive) to stop (exclusive) are skipped from from_step on."""

    start: Index
    stop: Index
    from_step: Count = 1
    reason: str = ""
    records: RecordSet | UnsetType = UNSET  # if set, only these of the indices are skipped

    def __post_init__(self) -> None:
        if self.records is not UNSET:
            self.records.check_bounds(self.start, self.stop)

    @property
    def bitmap_hash(self) -> str | None:
        return _get_bitmap_hash(self.records)

    @property
    def record_count(self) -> int:
        return self.stop - self.start if self.records is UNSET else self.records.count


class Constraint(Spec, frozen=True, kw_only=True):
    """The probability only rises, or only falls, with the values of one numeric column."""

    column: str
    index: Index  # among the numeric columns
    direction: Direction

    @property
    def sign(self) -> int:
        return 1 if self.direction == "increasing" else -1


class SelectedColumn(Spec, frozen=True, kw_only=True):
    column: str
    index: Index  # the numeric columns come first, and then the categorical ones


class ModelSpec(Spec, frozen=True, kw_only=True):
    hidden_sizes: tuple[int, ...]
    embedding_sizes: tuple[int, ...]  # one per categorical column
    residual: bool = False  # hidden layers of equal input and output width add their input
    dropout: Decimal = Decimal(0)
    warm_start_hash: str | None = None  # weights hash of step 0, which a bundle provides
    parent_weights_hash: str | UnsetType = UNSET  # that bundle's, if its vocabularies differ
    # If that bundle's targets differ: the index there of each target, or -1 for a new one.
    parent_targets: tuple[int, ...] | UnsetType = UNSET
    # A key of numerics version 2 is UNSET in a version 1 job, so that its JSON and hash omit it.
    level_table_width: int | UnsetType = UNSET  # inputs per numeric column
    column_dropout: Decimal | UnsetType = UNSET
    monotonic: tuple[Constraint, ...] | UnsetType = UNSET  # by index; UNSET instead of empty
    monotonic_targets: tuple[str, ...] | UnsetType = UNSET  # set for monotonic with a target matrix
    columns: tuple[SelectedColumn, ...] | UnsetType = UNSET  # by index; UNSET instead of all
    objective: str | UnsetType = UNSET  # UNSET instead of DEFAULT_OBJECTIVE


class PilotSpec(Spec, frozen=True, kw_only=True):
    """The small network that chooses the records under forward sampling."""

    hidden_sizes: tuple[int, ...]
    embedding_size: int
    max_row_count: int  # of each embedding table; a power of two
    learning_rate: Decimal


class OptimizerSpec(Spec, frozen=True, kw_only=True):
    learning_rate: Decimal = Decimal("0.001")
    weight_decay: Decimal = Decimal("0.0625")
    warmup_steps: Index = 20
    decay: Literal["linear", "constant"] = "linear"
    backward_sampling: bool | UnsetType = UNSET  # this and the following keys: version 2
    embedding_learning_rate: Decimal | UnsetType = UNSET
    input_epsilon: Decimal | UnsetType = UNSET
    input_learning_rate: Decimal | UnsetType = UNSET  # UNSET: the same as learning_rate
    forward_sampling: bool | UnsetType = UNSET  # this and the following keys: version 3
    pilot: PilotSpec | UnsetType = UNSET  # set exactly with forward_sampling
    sampling_threshold: Decimal | UnsetType = UNSET  # the largest unit of the keep probability
    algorithm: Literal["muon", "adamw"] | UnsetType = UNSET  # of the hidden weights
    hidden_learning_rate: Decimal | UnsetType = UNSET
    level_learning_rate: Decimal | UnsetType = UNSET
    beta1: Decimal | UnsetType = UNSET
    headroom_bits: Annotated[int, Meta(ge=1, le=8)] | UnsetType = UNSET  # UNSET instead of 0


class Job(Spec, frozen=True, kw_only=True):
    numerics_version: Literal[1, 2, 3] = 1
    seed: int
    steps: int
    global_batch_size: int
    block_size: int  # consecutive records that the stream keeps together
    data: DataSummary
    synthetic: SyntheticSpec | None
    model: ModelSpec
    optimizer: OptimizerSpec
    exclusions: tuple[Exclusion, ...] = ()  # sorted by (from_step, start, stop, reason)
    # Set if the dataset has format 3, and it or the job excludes any record at step 1.
    training_counts: TrainingCounts | UnsetType = UNSET

    def get_training_counts(self) -> TrainingCounts:
        """Return the totals that set the sampling threshold and the epsilons."""
        data = self.data
        return self.training_counts or TrainingCounts(
            record_count=data.included_count,
            positive_count=data.positive_count,
            weight_sums=data.weight_sums,
            targets=data.targets,
        )

    def get_epoch_size(self) -> int:
        """Return the record count of the prior and the rates. Before format 3, that is all."""
        return (self.training_counts or self.data).record_count

    def list_bitmap_hashes(self) -> list[str]:
        hashes = {self.data.bitmap_hash, *(item.bitmap_hash for item in self.exclusions)}
        return sorted(filter(None, hashes))


class RowMap(Struct, frozen=True, kw_only=True):
    """Which rows of an embedding table are which rows of the warm start's bundle."""

    parent_row_count: int
    runs: bytes  # pack_pairs of half-open ranges of rows; all other rows are new
    parent_runs: bytes  # the same ranges in the bundle's table


class JobPaths(Struct, frozen=True):
    """Where a job's inputs are. Paths are not part of any hash."""

    dataset: Path | None = None
    warm_start: Path | None = None
    row_maps: tuple[RowMap, ...] = ()  # by table, if warm_start has other vocabularies
    bitmaps: dict[str, bytes] = {}
    bitmap_directory: Path | None = None  # a bundle's, which has all bitmaps of its job
    # By from_step: why a run that does not yet have the exclusions of that step must refuse them.
    wrong_selections: dict[int, str] = {}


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
            f"{NUMERICS_VERSIONS[0]} to {NUMERICS_VERSIONS[-1]}"
        )


def decode_job(content: bytes, source: object) -> Job:
    """Decode the JSON of a stored job. source names it in the error for an unknown version."""
    check_numerics_version(msgspec.json.decode(content, type=_Versioned).numerics_version, source)
    return msgspec.json.decode(content, type=Job)


def hash_json(value: object) -> str:
    """Return the SHA-256 of value as compact JSON with sorted keys."""
    return hashlib.sha256(msgspec.json.encode(value, order="sorted")).hexdigest()
