"""Unpacking and comparing what a released commit stored."""

import tarfile
from pathlib import Path

HASH_NAMES = "job_hash", "saved_step", "weights_hash", "chain_hash"


def extract_archive(name, directory):
    with tarfile.open(Path(__file__).parent / f"{name}.tar.xz") as archive:
        archive.extractall(directory, filter="data")


def get_hashes(status):
    return {name: status[name] for name in HASH_NAMES}


def read_files(directory):
    return {path.name: path.read_bytes() for path in Path(directory).iterdir()}
