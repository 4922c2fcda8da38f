"""`rebuild` gives the dataset of every input that a released commit misread."""

import json

import pytest

from exactring.audit.rebuild import rebuild_dataset
from tests.compat.archives import extract_archive
from tests.compat.write_misread_inputs import CASES, MARKER_CASE


@pytest.fixture(scope="module")
def archive_directory(tmp_path_factory):
    extract_archive("misread-inputs", directory := tmp_path_factory.mktemp("misread"))
    return directory


@pytest.mark.parametrize("name", [*CASES, MARKER_CASE])
def test_released_bundle_rebuilds(archive_directory, tmp_path, name):
    directories = list(archive_directory.glob(f"*/{name}"))
    assert directories
    for case in directories:
        expected = json.loads((case / "bundle/job.json").read_text())["data"]["dataset_hash"]
        result = rebuild_dataset(case / "bundle", case / "inputs", tmp_path / case.parent.name)
        assert (result.dataset_hash, result.unmatched_sources) == (expected, [])
