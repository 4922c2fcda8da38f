"""A coordinator's copy of the dataset's manifest and vocabularies, which outlives the dataset.

Files are named by their SHA-256, so a start with another job's dataset overwrites nothing.
"""

import operator
import os
from collections.abc import Iterable, Mapping
from contextlib import suppress
from pathlib import Path

import msgspec

from exactring.cluster.settings import RunSettings
from exactring.datasets.manifest import (
    compute_max_vocabulary_bytes,
    hash_manifest,
    list_preprocessing_files,
    read_manifest,
    read_verified_file,
)
from exactring.datasets.regular_files import read_regular_file
from exactring.datasets.stored_distributions import (
    DISTRIBUTIONS_NAME,
    StoredDistributions,
    encode_distributions,
    read_distributions,
)
from exactring.datasets.stored_lineage import read_dataset_lineage
from exactring.datasets.stored_notation import (
    NOTATION_NAME,
    StoredNotation,
    encode_notation,
    read_notation,
)
from exactring.errors import InputError, MismatchError
from exactring.job.hashes import hash_job, hash_job_settings
from exactring.job.spec import Job
from exactring.storage.commit_record import hash_content
from exactring.storage.directories.blobs import is_media_error
from exactring.storage.directories.history import HistoryStore
from exactring.storage.directories.revision_files import read_hashed_file
from exactring.system.decoding import DECODE_ERRORS
from exactring.system.files import create_directory, replace_durably, write_durably

PREPROCESSING_DIRECTORY = "preprocessing"
# By kind, the files of a dataset that scoring uses and that its hash does not cover.
SIDECAR_NAMES = {"notation": NOTATION_NAME, "distributions": DISTRIBUTIONS_NAME}
# Of the file with a sidecar's SHA-256, which also names its second copy. Earlier releases had none.
_CHECKSUM_SUFFIX = ".sha256"


def copy_preprocessing_files(run: RunSettings, run_directory: Path) -> None:
    _store_lineage(run, run_directory)
    own_files = {hash_content(item): item for item in (run.lineage, run.excluded_values) if item}
    store_hashed_files(run_directory, own_files)
    dataset = run.paths.dataset
    if dataset is None:
        return
    from exactring.datasets.bitmaps import open_bitmaps  # loads NumPy, which `status` does not need

    manifest = read_manifest(dataset, run.job.data.dataset_hash)
    create_directory(run_directory / PREPROCESSING_DIRECTORY)
    max_bytes = compute_max_vocabulary_bytes(sum(run.job.data.categorical_cardinalities))
    for name, file_hash in list_preprocessing_files(manifest).items():
        if find_preprocessing_file(run_directory, file_hash) is None:
            content = read_verified_file(dataset / name, file_hash, max_bytes)
            write_durably(run_directory / PREPROCESSING_DIRECTORY / file_hash, content)
    for bitmap_hash, bitmap in open_bitmaps(run.job, run.paths).items():
        if find_preprocessing_file(run_directory, bitmap_hash) is None:
            with replace_durably(run_directory / PREPROCESSING_DIRECTORY / bitmap_hash) as file:
                file.write(bitmap.data)
    dataset_hash = hash_manifest(manifest)
    sources = [run.sidecars]
    with suppress(OSError):  # unreadable files are replaced
        if HistoryStore(run_directory).read_stored_record():
            sources.append(find_intact_sidecars(run_directory, dataset_hash))
    # A dataset with the same hash may have other sidecars than the one that the run began with.
    contents = {
        kind: source[kind]
        for source in sources
        for kind in SIDECAR_NAMES
        if _is_valid_sidecar(kind, source.get(kind, b""), dataset_hash)
        and (
            source.get(kind + _CHECKSUM_SUFFIX)
            or not _is_corrupted(kind, source[kind], dataset)
            or not _has_original_sources(dataset, run.job, run_directory)
        )
    }
    if manifest.format_version > 1 and "notation" not in contents:
        contents["notation"] = encode_notation(read_notation(dataset))
    if distributions := read_distributions(dataset, dataset_hash):
        contents.setdefault("distributions", encode_distributions(distributions))
    _store_sidecars(run_directory, dataset_hash, contents)
    path = run_directory / PREPROCESSING_DIRECTORY / f"{dataset_hash}.path"
    write_durably(path, os.fsencode(str(dataset.absolute())))


def adopt_sidecars(
    backup_directory: Path, run_directory: Path, dataset_hash: str, own_files: Mapping[str, bytes]
) -> dict[str, bytes]:
    """Store and return the backup's checksummed sidecars that differ from own_files.

    own_files and the result are by name, like that of read_unhashed_files.
    """
    try:
        stored = find_intact_sidecars(backup_directory, dataset_hash)
    except OSError:  # unreadable files are replaced
        return {}
    sidecars = {
        kind: stored[kind]
        for kind in SIDECAR_NAMES
        if kind + _CHECKSUM_SUFFIX in stored
        and stored[kind] != own_files.get(f"{dataset_hash}.{kind}")
        and _is_valid_sidecar(kind, stored[kind], dataset_hash)
    }
    return _store_sidecars(run_directory, dataset_hash, sidecars)


def add_checksums(sidecars: dict[str, bytes]) -> dict[str, bytes]:
    """Return sidecars, which are by kind, with the SHA-256 of each under KIND.sha256."""
    return sidecars | {
        kind + _CHECKSUM_SUFFIX: hash_content(item).encode() for kind, item in sidecars.items()
    }


def _store_sidecars(
    run_directory: Path, dataset_hash: str, sidecars: dict[str, bytes]
) -> dict[str, bytes]:
    """Write both copies and the checksum of each of sidecars, and return the files HASH.KIND."""
    store_hashed_files(run_directory, {hash_content(item): item for item in sidecars.values()})
    files = {f"{dataset_hash}.{kind}": item for kind, item in add_checksums(sidecars).items()}
    for name, content in files.items():
        write_durably(run_directory / PREPROCESSING_DIRECTORY / name, content)
    return files


def _is_corrupted(kind: str, content: bytes, dataset: Path) -> bool:
    """Return whether content, which has no checksum, is the dataset's file but for one byte."""
    try:
        expected = read_regular_file(dataset / SIDECAR_NAMES[kind])
    except OSError:
        return False
    return len(content) == len(expected) and sum(map(operator.ne, content, expected)) == 1


def _has_original_sources(dataset: Path, job: Job, run_directory: Path) -> bool:
    """Return whether the lineage of job's first start names each source file of dataset."""
    try:
        lineage = read_dataset_lineage(dataset)
        stored = [find_lineage(run_directory, h) for h in (hash_job_settings(job), hash_job(job))]
    except (OSError, InputError):
        return False
    hashes = [record.sha256 for record in lineage.sources] if lineage else [None]
    return all(item and item.encode() in content for item in hashes for content in stored)


def _is_valid_sidecar(kind: str, content: bytes, dataset_hash: str) -> bool:
    """Earlier releases stored no checksum. An empty notation may stand for a missing file."""
    sidecar_type = StoredNotation if kind == "notation" else StoredDistributions
    try:
        sidecar = msgspec.json.decode(content, type=sidecar_type)
    except DECODE_ERRORS:
        return False
    if isinstance(sidecar, StoredDistributions):
        return sidecar.dataset_hash == dataset_hash
    return sidecar != StoredNotation()


def store_hashed_files(run_directory: Path, files: Mapping[str, bytes]) -> None:
    """Write each of files, which are by SHA-256, whose copy is absent or damaged."""
    for file_hash, content in files.items():
        if find_preprocessing_file(run_directory, file_hash) is None:
            create_directory(run_directory / PREPROCESSING_DIRECTORY)
            write_durably(run_directory / PREPROCESSING_DIRECTORY / file_hash, content)


def find_hashed_files(run_directory: Path, hashes: Iterable[str]) -> dict[str, bytes]:
    """Return the intact files among hashes."""
    return {h: content for h in hashes if (content := find_preprocessing_file(run_directory, h))}


def read_unhashed_files(run_directory: Path) -> dict[str, bytes]:
    """Return by name the readable files HASH.KIND, whose names are not their hashes."""
    files = {}
    for path in (run_directory / PREPROCESSING_DIRECTORY).glob("[0-9a-f]" * 64 + ".*"):
        with suppress(OSError, MismatchError):
            files[path.name] = find_sidecar(run_directory, *path.name.split(".", 1))
    return files


def _store_lineage(run: RunSettings, run_directory: Path) -> None:
    """Store the first start's lineage by job hash, where a record without lineage_hash has it."""
    for job_hash in {hash_job_settings(run.job), hash_job(run.job)}:
        if run.lineage and not find_lineage(run_directory, job_hash):
            directory = run_directory / PREPROCESSING_DIRECTORY
            create_directory(directory)
            write_durably(directory / f"{job_hash}.lineage", run.lineage)


def find_lineage(run_directory: Path, settings_hash: str) -> bytes:
    """Return the lineage of the job with that hash_job or hash_job_settings, or no bytes."""
    return _read_optional_file(run_directory, f"{settings_hash}.lineage")


def find_dataset_path(run_directory: Path, dataset_hash: str) -> bytes:
    """Return where the dataset was at the last start, as a hint for a replay; empty if unknown."""
    try:
        return (run_directory / PREPROCESSING_DIRECTORY / f"{dataset_hash}.path").read_bytes()
    except OSError:
        return b""


def find_sidecar(run_directory: Path, dataset_hash: str, kind: str) -> bytes:
    """Return the dataset's file SIDECAR_NAMES[kind]; empty if there is none.

    Raise MismatchError if both of its copies are missing or damaged.
    """
    name = f"{dataset_hash}.{kind}"
    checksum = _read_optional_file(run_directory, name + _CHECKSUM_SUFFIX)
    content = _read_optional_file(run_directory, name)
    if checksum in (b"", hash_content(content).encode()):
        return content
    # If the checksum is the damaged file, content equals its second copy.
    hashes = [checksum.decode()] if checksum.isalnum() else []
    for copy in find_hashed_files(run_directory, [*hashes, hash_content(content)]).values():
        return copy
    raise MismatchError(
        f"{run_directory / PREPROCESSING_DIRECTORY / name} is missing or damaged; "
        "running the job again copies it from the dataset"
    )


def find_intact_sidecars(run_directory: Path, dataset_hash: str) -> dict[str, bytes]:
    """Return by kind the results of find_sidecar and their checksums, without damaged ones."""
    sidecars = {}
    for kind in SIDECAR_NAMES:
        try:
            sidecars[kind] = find_sidecar(run_directory, dataset_hash, kind)
            if _read_optional_file(run_directory, f"{dataset_hash}.{kind}{_CHECKSUM_SUFFIX}"):
                sidecars |= add_checksums({kind: sidecars[kind]})
        except (OSError, MismatchError) as error:
            if isinstance(error, OSError) and not is_media_error(error):
                raise
    return sidecars


def check_sidecars(run_directory: Path, job: Job) -> None:
    """Raise MismatchError unless each sidecar of job's dataset has an intact copy."""
    if job.data.dataset_hash is not None:
        for kind in SIDECAR_NAMES:
            find_sidecar(run_directory, job.data.dataset_hash, kind)


def _read_optional_file(run_directory: Path, name: str) -> bytes:
    try:
        return (run_directory / PREPROCESSING_DIRECTORY / name).read_bytes()
    except FileNotFoundError:
        return b""


def find_preprocessing_file(run_directory: Path, file_hash: str) -> bytes | None:
    """Return the content whose SHA-256 is file_hash, or None if it is absent or damaged."""
    return read_hashed_file(run_directory / PREPROCESSING_DIRECTORY / file_hash)
