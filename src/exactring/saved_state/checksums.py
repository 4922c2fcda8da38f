"""Writing SHA256SUMS: the hash of every other file of a bundle, in the format of `sha256sum`."""

from collections.abc import Mapping
from pathlib import Path

from exactring.datasets.bundle_files import CHECKSUMS_NAME, encode_checksums, list_file_names
from exactring.system.background import ThreadExecutor
from exactring.system.files import hash_file, write_durably

HASH_THREAD_COUNT = 8


def write_checksums(directory: Path, known: Mapping[str, str] | None = None) -> None:
    """known has the hashes of files that are not read, and need not be in directory."""
    checksums = dict(known or {})
    names = sorted(list_file_names(directory) - checksums.keys())
    with ThreadExecutor(HASH_THREAD_COUNT) as executor:
        hashes = executor.map(hash_file, (directory / name for name in names))
        checksums |= dict(zip(names, hashes, strict=True))
    write_durably(directory / CHECKSUMS_NAME, encode_checksums(checksums))
