"""Only reader version 4 reads a line of --exclude-file as a CSV cell."""

import pytest

from exactring.datasets.manifest import read_manifest
from tests.support.commands import run_command


@pytest.mark.parametrize(
    ("versions", "expected_index"),
    [((), 0), (("--reader-version", "3"), 1), (("--format-version", "1"), 1)],
)
def test_quoted_line_follows_the_reader_version(tmp_path, versions, expected_index):
    source, dataset = tmp_path / "loans.csv", tmp_path / "dataset"
    source.write_text('id,age,default\nL7,20,0\n"""L7""",21,1\nL8,22,0\nL9,23,1\n')
    (tmp_path / "ids.txt").write_text('"L7"\n')
    options = "--label", "default", "--key", "id", "--exclude-file", f"id={tmp_path}/ids.txt"
    run_command("prepare", source, *options, *versions, "--output", dataset)
    assert list(read_manifest(dataset).excluded_ranges) == [(expected_index, expected_index + 1)]
