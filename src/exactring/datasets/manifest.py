"""The manifest of a prepared dataset. Its SHA-256 is the dataset hash, and it hashes every file."""

import hashlib
import itertools
import json
from collections.abc import Iterable
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from msgspec import UNSET, Meta, UnsetType

from exactring.datasets.regular_files import MAX_DOCUMENT_BYTES, InvalidFileError, read_regular_file
from exactring.errors import InputError
from exactring.job.spec import (
    MAX_LISTED_RANGE_COUNT,
    Count,
    DataSummary,
    Index,
    RecordSet,
    Spec,
    TargetCounts,
    count_included_records,
)
from exactring.system.decoding import DECODE_ERRORS

DATASET_FORMAT_VERSIONS = (1, 2, 3, 4)
MANIFEST_NAME = "manifest.json"
RECORDS_NAME = "records.bin"
INDEX_NAME = "index.bin"
MAX_MANIFEST_BYTES = MAX_DOCUMENT_BYTES
_MAX_MEAN_KEY_BYTES = 4096

MISSING_CATEGORY = 0
OTHER_CATEGORY = 1  # a key that is not in the vocabulary
RESERVED_CATEGORY_COUNT = 2
TARGET_SCALE = 1 << 15  # an entry of a target matrix is a fraction times this
MAX_TARGET_COUNT = 256
SEGMENT_COUNT = 64  # of equal length, in the interval of a hazard

ColumnKind = Literal["number", "date", "text"]
KeyType = Literal["text", "integer", "day", "instant"]
PercentMode = Literal["points", "fraction"]
Level = Annotated[int, Meta(ge=-127, le=127)]
Share = Annotated[float, Meta(ge=0, le=1)]
KeepRate = Annotated[int, Meta(ge=0, le=TARGET_SCALE)]


class ValueRules(Spec, frozen=True, kw_only=True):
    """How values are interpreted, in the training files and in all later input."""

    missing_values: tuple[str, ...] = ()  # VALUE for every column, or COLUMN=VALUE
    literal_values: tuple[str, ...] = ()  # default spellings of missing that are ordinary text
    percent: PercentMode | None = None
    date_format: str | None = None  # for every column
    # The fields that default to UNSET, here and below, are absent from format 1.
    other_date_formats: tuple[str, ...] | UnsetType = UNSET  # PATTERN or COLUMN=PATTERN
    earliest_year: int | UnsetType = UNSET  # of the century that two-digit years are in
    canonical_form: Literal[2] | UnsetType = UNSET  # 2 also makes 2.50 and 2.5 one key
    weight_scale: Annotated[float, Meta(gt=0)] | UnsetType = UNSET  # multiplies each weight


class NumericColumn(Spec, frozen=True, kw_only=True):
    """A value has levels[i], where i is the count of edges that are at most the value."""

    name: str
    kind: Literal["number", "date"]
    edges: tuple[float, ...]
    levels: tuple[Level, ...]
    value_range: tuple[float, float] | UnsetType = UNSET  # of the training sample
    unknown_share: Share | UnsetType = UNSET  # of new values, expected outside value_range

    def __post_init__(self) -> None:
        if len(self.levels) != len(self.edges) + 1 or len(self.levels) > 255:
            raise ValueError(f"{len(self.edges)} edges do not fit {len(self.levels)} levels")


class CategoricalColumn(Spec, frozen=True, kw_only=True):
    name: str
    cardinality: Annotated[int, Meta(ge=RESERVED_CATEGORY_COUNT, lt=2**31)]
    vocabulary_hash: str
    unknown_share: Share | UnsetType = UNSET  # of new values, expected outside the vocabulary


class KeyColumn(Spec, frozen=True, kw_only=True):
    """A column that is kept as text, so that exclusions can refer to its values."""

    name: str
    file_hash: str  # from format 4 on, of the index of the file's blocks
    # With it, a job's values are compared exactly. Without it, as in reader versions 1 to 3.
    kind: ColumnKind | UnsetType = UNSET
    type: KeyType | UnsetType = UNSET  # replaces kind from format 4 on


class Target(Spec, frozen=True, kw_only=True, omit_defaults=True):
    """A column of the target matrix. datasets/hazards.py defines a hazard."""

    name: str
    kind: Literal["binary", "fraction", "hazard"]
    column: str
    positive_labels: tuple[str, ...] = ()
    negative_labels: tuple[str, ...] = ()
    duration_column: str | None = None
    event: str | None = None
    interval: tuple[float, float] | None = None  # above the previous horizon, up to its own
    # The shares that are 0 and not masked: of the records censored in each segment of interval, and
    # of those with a later hazard's event in interval.
    censored_keep_rates: tuple[KeepRate, ...] = ()
    competing_keep_rate: KeepRate = TARGET_SCALE

    def __post_init__(self) -> None:
        if len(self.censored_keep_rates) not in (0, SEGMENT_COUNT):
            raise ValueError(f"target {self.name!r} needs {SEGMENT_COUNT} censored_keep_rates")
        fields = self.duration_column, self.event, self.interval
        if any((field is None) == (self.kind == "hazard") for field in fields):
            raise ValueError(
                f"target {self.name!r} has kind {self.kind!r}, but duration_column, event and "
                "interval are set exactly for kind 'hazard'"
            )


class TargetTotals(Spec, frozen=True, kw_only=True):
    """Sums over the included records in which a target is not masked, of the stored integers."""

    record_count: Index
    value_sum: Index
    weight_sum: Index
    weighted_value_sum: int

    def __post_init__(self) -> None:
        if self.value_sum > self.record_count * TARGET_SCALE or not (
            0 <= self.weighted_value_sum <= self.weight_sum * TARGET_SCALE
        ):
            raise ValueError(f"{self} has a mean value outside 0 to {TARGET_SCALE}")


class Preprocessing(Spec, frozen=True, kw_only=True):
    """Everything that turns a raw row into a record. Columns are sorted by name."""

    label: str
    positive_labels: tuple[str, ...]
    weight: str | None
    rules: ValueRules
    numeric_columns: tuple[NumericColumn, ...]
    categorical_columns: tuple[CategoricalColumn, ...]
    negative_labels: tuple[str, ...] | UnsetType = UNSET  # all others, if positive_labels has any
    # Format 4, for anything but one binary label. label is then the column of the first target.
    targets: (
        Annotated[tuple[Target, ...], Meta(min_length=1, max_length=MAX_TARGET_COUNT)] | UnsetType
    ) = UNSET

    def index_numeric_columns(self) -> dict[str, int]:
        return {column.name: index for index, column in enumerate(self.numeric_columns)}

    def list_targets(self) -> tuple[Target, ...]:
        """One binary label counts as a target."""
        label = Target(
            name=self.label,
            kind="binary",
            column=self.label,
            positive_labels=self.positive_labels,
            negative_labels=self.negative_labels or (),
        )
        return self.targets or (label,)

    def get_target_kinds(self) -> dict[str, ColumnKind]:
        """Return the columns from which the label or the targets are derived."""
        kinds: dict[str, ColumnKind] = {self.label: "text"}
        for target in self.targets or ():
            kinds[target.column] = "number" if target.kind == "fraction" else "text"
            if target.duration_column is not None:
                kinds[target.duration_column] = "number"
        return kinds

    def list_feature_names(self) -> list[str]:
        numeric_names = [column.name for column in self.numeric_columns]
        return numeric_names + [column.name for column in self.categorical_columns]


class Manifest(Spec, frozen=True, kw_only=True):
    format_version: int
    record_count: Count
    positive_count: Index
    excluded_ranges: tuple[tuple[Index, Index], ...]
    index_hash: str
    key_columns: tuple[KeyColumn, ...]
    preprocessing: Preprocessing
    weight_sums: tuple[Index, Index] | UnsetType = UNSET  # of the included negatives and positives
    excluded_records: RecordSet | UnsetType = UNSET  # a bitmap, instead of too many excluded_ranges
    target_totals: tuple[TargetTotals, ...] | UnsetType = UNSET  # of preprocessing.targets

    def __post_init__(self) -> None:
        names = [target.name for target in self.preprocessing.targets or ()]
        if names and (self.format_version < 4 or len(names) > MAX_TARGET_COUNT):
            raise ValueError(f"format {self.format_version} cannot have {len(names)} targets")
        if not len(names) == len(set(names)) == len(self.target_totals or ()):
            raise ValueError(f"the targets {names} must differ, and each needs its target_totals")
        if self.positive_count > self.record_count:
            raise ValueError(f"positive_count = {self.positive_count} exceeds record_count")
        bounds = [*itertools.chain.from_iterable(self.excluded_ranges), self.record_count]
        if bounds != sorted(bounds) or any(start == stop for start, stop in self.excluded_ranges):
            raise ValueError("excluded_ranges must be non-empty, sorted and below record_count")

        if (records := self.excluded_records) is not UNSET:
            if self.excluded_ranges or records.bitmap_hash is UNSET:
                raise ValueError("excluded_records needs a bitmap_hash, and empty excluded_ranges")
            records.check_bounds(0, self.record_count)

    @property
    def included_count(self) -> int:
        return count_included_records(
            self.record_count, self.excluded_ranges, self.excluded_records
        )


class _Versioned(msgspec.Struct):
    format_version: int


def get_vocabulary_name(column_index: int) -> str:
    return f"vocabulary-{column_index}.txt"


def get_keys_name(column_index: int) -> str:
    return f"keys-{column_index}.txt"


def encode_manifest(manifest: Manifest) -> bytes:
    # The standard library's spelling of floats is specified; a dependency's could change.
    text = json.dumps(msgspec.to_builtins(manifest), sort_keys=True, separators=(",", ":"))
    return f"{text}\n".encode()


def hash_manifest(manifest: Manifest) -> str:
    """Return the dataset hash."""
    return hashlib.sha256(encode_manifest(manifest)).hexdigest()


def read_manifest(directory: Path, dataset_hash: str | None = None) -> Manifest:
    """Read the manifest in directory, and check it against dataset_hash if that is given."""
    path = directory / MANIFEST_NAME
    try:
        content = read_regular_file(path, MAX_MANIFEST_BYTES)
    except OSError as error:
        raise InputError(f"{directory} is not a dataset written by `prepare`: {error}") from error
    actual_hash = hashlib.sha256(content).hexdigest()
    if dataset_hash not in (None, actual_hash):
        raise InputError(
            f"the data differs from the job's: {directory} has dataset hash {actual_hash}, "
            f"expected {dataset_hash}"
        )
    try:
        version = msgspec.json.decode(content, type=_Versioned).format_version
        if version not in DATASET_FORMAT_VERSIONS:
            raise InputError(
                f"{path} has format_version {version}, but this release reads only "
                f"{list(DATASET_FORMAT_VERSIONS)}; upgrade exactring"
            )
        manifest = msgspec.json.decode(content, type=Manifest)
    except DECODE_ERRORS as error:
        raise InputError(f"dataset manifest {path} is invalid: {error}") from error
    if encode_manifest(manifest) != content:
        raise InputError(f"dataset manifest {path} was altered: it is not in canonical form")
    return manifest


def compute_max_vocabulary_bytes(key_count: int) -> int:
    """Return the size limit of vocabularies with key_count keys. Those of format 1 vary in size."""
    return MAX_DOCUMENT_BYTES + _MAX_MEAN_KEY_BYTES * key_count


def read_verified_file(
    path: Path, expected_hash: str, max_bytes: int = MAX_DOCUMENT_BYTES
) -> bytes:
    try:
        content = read_regular_file(path, max_bytes, confirms_download=False)
        if hashlib.sha256(content).hexdigest() == expected_hash:
            return content
        content = read_regular_file(path, max_bytes)  # it may have been damaged in transit
    except InvalidFileError as error:
        raise InputError(f"a dataset file was altered: {error}") from error
    except OSError as error:
        raise InputError(f"cannot read dataset file: {error}") from error
    check_file_hash(path, hashlib.sha256(content).hexdigest(), expected_hash)
    return content


def read_vocabulary_file(path: Path, column: CategoricalColumn) -> bytes:
    max_bytes = compute_max_vocabulary_bytes(column.cardinality)
    return read_verified_file(path, column.vocabulary_hash, max_bytes)


def check_file_hash(path: Path, actual_hash: str, expected_hash: str) -> None:
    if actual_hash != expected_hash:
        raise InputError(
            f"dataset file {path} was altered: its hash is {actual_hash}, "
            f"but the manifest has {expected_hash}"
        )


def list_preprocessing_files(manifest: Manifest) -> dict[str, str]:
    """Return name and SHA-256 of the files that encoding new rows needs. They hold no records."""
    columns = manifest.preprocessing.categorical_columns
    return {MANIFEST_NAME: hash_manifest(manifest)} | {
        get_vocabulary_name(index): column.vocabulary_hash for index, column in enumerate(columns)
    }


def read_data_summary(dataset_path: Path) -> DataSummary:
    manifest = read_manifest(dataset_path)
    columns = manifest.preprocessing.categorical_columns
    ranges, records = manifest.excluded_ranges, manifest.excluded_records
    if len(ranges) > MAX_LISTED_RANGE_COUNT:
        from exactring.job.record_sets import pack_ranges  # loads NumPy

        ranges, records = (), pack_ranges(ranges)
    return DataSummary(
        dataset_hash=hash_manifest(manifest),
        record_count=manifest.record_count,
        positive_count=manifest.positive_count,
        numeric_column_count=len(manifest.preprocessing.numeric_columns),
        categorical_names=tuple(column.name for column in columns),
        categorical_cardinalities=tuple(column.cardinality for column in columns),
        has_weights=manifest.preprocessing.weight is not None,
        excluded_ranges=ranges,
        excluded_records=records,
        weight_sums=manifest.weight_sums,
        targets=summarize_targets(manifest.preprocessing, manifest.target_totals or ()) or UNSET,
    )


def summarize_targets(
    preprocessing: Preprocessing, totals: Iterable[TargetTotals]
) -> tuple[TargetCounts, ...]:
    counts = []
    for target, item in zip(preprocessing.targets or (), totals, strict=True):
        positive_sum = item.weighted_value_sum // TARGET_SCALE
        weight_sums = item.weight_sum - positive_sum, positive_sum
        counts.append(
            TargetCounts(
                name=target.name,
                event=target.event or UNSET,
                is_fraction=target.kind == "fraction",
                record_count=item.record_count,
                positive_count=item.value_sum // TARGET_SCALE,
                weight_sums=UNSET if preprocessing.weight is None else weight_sums,
            )
        )
    return tuple(counts)
