"""Writing, unpacking and comparing what a released commit stored."""

import contextlib
import tarfile
from pathlib import Path

HASH_NAMES = "job_hash", "saved_step", "weights_hash", "chain_hash"


def write_archive(write_files, directory, archive_path):
    """Call write_files() in the empty directory, and archive what it leaves there."""
    with tarfile.open(archive_path, "w:xz") as archive, contextlib.chdir(directory):
        write_files()
        archive.add(".")


def extract_archive(name, directory):
    with tarfile.open(Path(__file__).parent / f"{name}.tar.xz") as archive:
        archive.extractall(directory, filter="data")


def get_hashes(status):
    return {name: status[name] for name in HASH_NAMES}


def read_files(directory):
    """Leave out checksums.json, which no release wrote."""
    paths = (path for path in Path(directory).iterdir() if path.name != "checksums.json")
    return {path.name: path.read_bytes() for path in paths}
