"""The package: everything that scoring reads apart from the model (journal/package-hash.md).

The package hash is the SHA-256 of encode_package. It is outside the dataset hash, which must be
equal for every spelling of the same rows. A dataset records it in DATASET_CHECKSUMS_NAME.
"""

import hashlib
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import Annotated, Any

import msgspec

from exactring.datasets.bundle_files import PREPROCESSING_NAME, BundleFiles
from exactring.datasets.manifest import (
    MANIFEST_NAME,
    Manifest,
    list_preprocessing_files,
    read_manifest,
)
from exactring.datasets.regular_files import DATASET_CHECKSUMS_NAME as DATASET_CHECKSUMS_NAME
from exactring.datasets.regular_files import (
    MAX_CHECKSUMS_BYTES,
    REPLACEABLE_NAMES,
    InvalidFileError,
    read_regular_file,
)
from exactring.datasets.stored_lineage import (
    LINEAGE_NAME,
    DatasetLineage,
    list_time_partitions,
    read_dataset_lineage,
)
from exactring.errors import InputError, MismatchError
from exactring.job.spec import Spec
from exactring.system.decoding import DECODE_ERRORS
from exactring.system.files import write_durably

PACKAGE_NAME = "package.json"  # in a bundle's preprocessing directory
# The optional files of a package, which the dataset hash does not cover.
SIDECAR_NAMES = "notation.json", "schema.json", "distributions.json"
# The fields of Dialect with which the same bytes can become other values.
COMPARED_DIALECT_FIELDS = "decimal_mark", "column_decimal_marks", "column_names", "encoding"
_CHECKED_NAMES = MANIFEST_NAME, *REPLACEABLE_NAMES
_LAST_UNCHECKED_FORMAT_VERSION = 3  # earlier releases wrote no DATASET_CHECKSUMS_NAME

_Hash = Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{64}\Z")]
_FileName = Annotated[str, msgspec.Meta(pattern=r"\A[a-z][a-z0-9-]*\.[a-z]+\Z")]


class TrainingFiles(Spec, frozen=True, kw_only=True):
    """The part of the lineage that scoring reads: drift in a source file is only a warning."""

    hashes: tuple[str, ...] = ()
    excluded_hashes: tuple[str, ...] = ()  # of the files without an included record
    periods: tuple[str, ...] = ()  # their partitions like month=2024-03
    dialect: dict[str, Any] = {}  # noqa: RUF012 - those of COMPARED_DIALECT_FIELDS that were set


class Package(Spec, frozen=True, kw_only=True):
    files: dict[_FileName, _Hash]
    training_files: TrainingFiles

    @property
    def sidecar_hashes(self) -> tuple[str, ...]:
        return tuple(self.files[name] for name in SIDECAR_NAMES if name in self.files)


class SidecarError(InputError):
    """A dataset is intact apart from files of SIDECAR_NAMES."""


class _RunLineage(msgspec.Struct):
    dataset: DatasetLineage | None = None


class _DatasetChecksums(Spec, frozen=True, kw_only=True):
    package_hash: _Hash
    files: dict[_FileName, _Hash]  # those of _CHECKED_NAMES that the dataset has
    contents: dict[_FileName, bytes] | msgspec.UnsetType = msgspec.UNSET  # of an update


def build_package(
    manifest: Manifest, file_hashes: Mapping[str, str], lineage: DatasetLineage | None
) -> Package:
    """file_hashes is by name. Its entries other than SIDECAR_NAMES are ignored."""
    sidecars = {name: file_hashes[name] for name in SIDECAR_NAMES if name in file_hashes}
    return Package(
        files=list_preprocessing_files(manifest) | sidecars,
        training_files=_describe_training_files(lineage) if lineage else TrainingFiles(),
    )


def encode_package(package: Package) -> bytes:
    return msgspec.json.encode(package, order="sorted") + b"\n"


def decode_package(content: bytes) -> Package:
    """Raises one of DECODE_ERRORS."""
    return msgspec.json.decode(content, type=Package)


def hash_package(package: Package) -> str:
    return hashlib.sha256(encode_package(package)).hexdigest()


def write_dataset_checksums(directory: Path) -> str:
    """Record and return the package hash. Call it once the staged dataset has its JSON files."""
    files = _hash_checked_files(directory)
    package = build_package(read_manifest(directory), files, read_dataset_lineage(directory))
    checksums = _DatasetChecksums(package_hash=hash_package(package), files=files)
    content = msgspec.json.format(msgspec.json.encode(checksums, order="sorted"))
    write_durably(directory / DATASET_CHECKSUMS_NAME, content + b"\n")
    return checksums.package_hash


def encode_update_checksums(directory: Path, staging: Path) -> bytes | None:
    """Return the checksums of the dataset in directory together with its REPLACEABLE_NAMES.

    Readers take those contents, so the files can be replaced one by one by those of staging. None
    means that no file changes, or that directory has no intact package.
    """
    try:
        content = read_regular_file(directory / DATASET_CHECKSUMS_NAME, MAX_CHECKSUMS_BYTES)
        checksums = msgspec.json.decode(content, type=_DatasetChecksums)
        if checksums.contents or checksums.files == _hash_checked_files(staging):
            return None
        names = checksums.files.keys() & REPLACEABLE_NAMES
        contents = {name: read_regular_file(directory / name) for name in names}
    except (FileNotFoundError, InvalidFileError, *DECODE_ERRORS):
        return None
    if any(hashlib.sha256(contents[name]).hexdigest() != checksums.files[name] for name in names):
        return None
    return msgspec.json.encode(msgspec.structs.replace(checksums, contents=contents))


def read_dataset_package(directory: Path, dataset_hash: str | None = None) -> Package:
    """Raises InputError if a file outside the dataset hash was added, lost or altered."""
    manifest, files = read_manifest(directory, dataset_hash), _hash_checked_files(directory)
    checksums = _read_checksums(directory, manifest)
    for name in _CHECKED_NAMES:
        if checksums and files.get(name) != checksums.files.get(name):
            problem = f"differs from {DATASET_CHECKSUMS_NAME}" if name in files else "is missing"
            raise _build_refusal(directory / name, problem)
    if checksums is None and manifest.format_version > 1 and "notation.json" not in files:
        raise _build_refusal(directory / "notation.json", "is missing")  # every release wrote it
    lineage = read_dataset_lineage(directory)
    if lineage and lineage.dataset_hash != files[MANIFEST_NAME]:
        lineage = None
    package = build_package(manifest, files, lineage)
    if checksums and hash_package(package) != checksums.package_hash:
        problem = f"has package_hash {checksums.package_hash}, not {hash_package(package)}"
        raise _build_refusal(directory / DATASET_CHECKSUMS_NAME, problem)
    return package


def read_bundle_package(bundle: BundleFiles) -> Package:
    """Raises MismatchError unless the bundle has the package's sidecars, and lists its files."""
    prefix = f"{PREPROCESSING_NAME}/"
    listed = {name.removeprefix(prefix): value for name, value in bundle.checksums.items()}
    for name in SIDECAR_NAMES:  # the dataset hash covers the other files
        bundle.read_optional_file(prefix + name)
    try:
        manifest = msgspec.json.decode(bundle.read_file(prefix + MANIFEST_NAME), type=Manifest)
        if PACKAGE_NAME not in listed:  # bundle format 1
            lineage = b""
            with suppress(MismatchError):  # the package then shows that no file is known
                lineage = bundle.read_optional_file(LINEAGE_NAME)
            return build_package(manifest, listed, decode_source_lineage(lineage))
        package = decode_package(bundle.read_file(prefix + PACKAGE_NAME))
    except DECODE_ERRORS as error:
        raise MismatchError(f"the package of {bundle.directory} is malformed: {error}") from error
    if hash_package(package) != listed[PACKAGE_NAME]:
        raise MismatchError(f"{bundle.directory / prefix / PACKAGE_NAME} is not in canonical form")
    actual = build_package(manifest, listed, None).files
    if names := sorted({name for name, _ in actual.items() ^ package.files.items()}):
        raise MismatchError(
            f"{bundle.directory / prefix / names[0]} is missing or differs from {PACKAGE_NAME}"
        )
    return package


def decode_source_lineage(lineage: bytes) -> DatasetLineage | None:
    """Return the dataset's part of the lineage of a run or bundle; None if that is malformed."""
    try:
        return msgspec.json.decode(lineage, type=_RunLineage).dataset
    except DECODE_ERRORS:
        return None


def _describe_training_files(lineage: DatasetLineage) -> TrainingFiles:
    files = [(item.sha256, item.is_wholly_excluded) for item in lineage.sources if item.sha256]
    hashes = {file_hash for file_hash, _ in files}
    included = {file_hash for file_hash, is_excluded in files if not is_excluded}
    periods = {period for item in lineage.sources for period in list_time_partitions(item)}
    return TrainingFiles(
        hashes=tuple(sorted(hashes)),
        excluded_hashes=tuple(sorted(hashes - included)),
        periods=tuple(sorted(periods)),
        dialect={n: value for n in COMPARED_DIALECT_FIELDS if (value := lineage.dialect.get(n))},
    )


def _hash_checked_files(directory: Path) -> dict[str, str]:
    hashes = {}
    for name in _CHECKED_NAMES:
        try:
            hashes[name] = hashlib.sha256(read_regular_file(directory / name)).hexdigest()
        except FileNotFoundError:
            continue
        except OSError as error:
            raise InputError(f"cannot read {directory / name}: {error}") from error
    return hashes


def _read_checksums(directory: Path, manifest: Manifest) -> _DatasetChecksums | None:
    path = directory / DATASET_CHECKSUMS_NAME
    try:
        content = read_regular_file(path, MAX_CHECKSUMS_BYTES)
        return msgspec.json.decode(content, type=_DatasetChecksums)
    except FileNotFoundError as error:
        if manifest.format_version <= _LAST_UNCHECKED_FORMAT_VERSION:
            return None
        raise _build_refusal(path, "is missing") from error
    except (OSError, *DECODE_ERRORS) as error:
        raise InputError(f"cannot read {path}: {error}") from error


def _build_refusal(path: Path, problem: str) -> InputError:
    return (SidecarError if path.name in SIDECAR_NAMES else InputError)(
        f"dataset file {path} {problem}; restore it from a copy, or run `prepare` again"
    )
