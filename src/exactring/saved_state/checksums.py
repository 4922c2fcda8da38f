"""SHA256SUMS: the hash of every other file of a bundle, in the format of `sha256sum`."""

import hashlib
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from exactring.errors import MismatchError
from exactring.files import write_durably

CHECKSUMS_NAME = "SHA256SUMS"
SIGNER_NAME = "signer.pem"  # only in a signed bundle
SIGNATURE_SUFFIX = ".sig"
HASH_THREAD_COUNT = 8
_MAX_CHECKSUMS_BYTES = 256 << 20
_LINE = re.compile(rb"^([0-9a-f]{64})  ([\w./-]+)\n", re.MULTILINE)


def hash_file(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def write_checksums(directory: Path) -> None:
    checksums = _hash_files(directory, _list_file_names(directory))
    write_durably(directory / CHECKSUMS_NAME, encode_checksums(checksums))


def read_checksums(directory: Path) -> dict[str, str]:
    """Return the hashes by file name. Only the canonical encoding is accepted."""
    content = read_limited_file(directory / CHECKSUMS_NAME, _MAX_CHECKSUMS_BYTES)
    checksums = {name.decode(): value.decode() for value, name in _LINE.findall(content)}
    if encode_checksums(checksums) != content:
        raise MismatchError(f"{directory / CHECKSUMS_NAME} is malformed")
    return checksums


def read_limited_file(path: Path, max_bytes: int) -> bytes:
    require_file(path)
    if path.stat().st_size > max_bytes:
        raise MismatchError(f"{path} is larger than {max_bytes} bytes")
    return path.read_bytes()


def require_file(path: Path) -> None:
    if not path.is_file():
        raise MismatchError(f"{path} is missing or not a regular file")


def check_checksum(path: Path, actual_hash: str, expected_hash: str | None) -> None:
    if actual_hash != expected_hash:
        raise MismatchError(
            f"{path} was altered: its SHA-256 is {actual_hash}, "
            f"but {CHECKSUMS_NAME} has {expected_hash}"
        )


def check_all_files(directory: Path, checksums: dict[str, str]) -> None:
    """Raise MismatchError for any extra, missing or changed file."""
    for name in sorted(_list_file_names(directory) - checksums.keys()):
        raise MismatchError(f"{directory / name} is not listed in {CHECKSUMS_NAME}")
    for name in sorted(checksums.keys() - _list_file_names(directory)):
        raise MismatchError(f"{directory / name} is missing")
    for name, actual_hash in _hash_files(directory, set(checksums)).items():
        check_checksum(directory / name, actual_hash, checksums[name])


def _list_file_names(directory: Path) -> set[str]:
    names = set()
    for path in directory.rglob("*"):
        if path.is_symlink() or not (path.is_file() or path.is_dir()):
            raise MismatchError(f"{path} is not a regular file or directory")
        if path.is_file():
            names.add(path.relative_to(directory).as_posix())
    signature_names = {CHECKSUMS_NAME + SIGNATURE_SUFFIX} if SIGNER_NAME in names else set()
    return names - {CHECKSUMS_NAME} - signature_names


def _hash_files(directory: Path, names: set[str]) -> dict[str, str]:
    ordered_names = sorted(names)
    with ThreadPoolExecutor(HASH_THREAD_COUNT) as executor:
        hashes = executor.map(hash_file, (directory / name for name in ordered_names))
        return dict(zip(ordered_names, hashes, strict=True))


def encode_checksums(checksums: dict[str, str]) -> bytes:
    return "".join(f"{value}  {name}\n" for name, value in sorted(checksums.items())).encode()
