"""Checking that a dataset is the one that a bundle or backup names."""

from pathlib import Path

from exactring.datasets.manifest import Manifest, hash_manifest, read_manifest
from exactring.errors import InputError, MismatchError
from exactring.object_store import is_directory


def check_dataset(expected: Manifest, dataset: Path | None, from_step: int) -> None:
    expected_hash = hash_manifest(expected)
    command = f"`prepare --format-version {expected.format_version}`"
    if dataset is None or not is_directory(dataset):
        raise InputError(
            f"the job needs dataset {expected_hash}, which is not at {dataset}: "
            f"run {command} on the raw files and pass --data DATASET"
        )
    if (actual_hash := hash_manifest(read_manifest(dataset))) != expected_hash:
        raise MismatchError(
            f"step {from_step} does not match the ledger: the data differs; {dataset} has "
            f"dataset hash {actual_hash}, expected {expected_hash}, which {command} "
            "computes from the original rows and options"
        )
