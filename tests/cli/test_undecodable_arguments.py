"""Arguments with bytes that the locale cannot decode, as from a script saved in Latin-1."""

import os
import subprocess
import sys

import pytest

from exactring.datasets.manifest import read_manifest

LATIN_1_TEXT = os.fsdecode(b"K\xf6ln")


def run_prepare(directory, *options):
    path = directory / "loans.csv"
    path.write_text("city,default\nKöln,0\nBonn,1\nBonn,0\n", encoding="utf-8")
    command = [sys.executable, "-m", "exactring", "prepare", path, "--label", "default", *options]
    return subprocess.run(
        [*command, "--output", directory / "out"], capture_output=True, text=True, check=False
    )


@pytest.mark.parametrize("option", ["--exclude-value", "--missing-value"])
def test_an_undecodable_value_is_refused_with_its_bytes(tmp_path, option):
    result = run_prepare(tmp_path, option, f"city={LATIN_1_TEXT}")
    assert result.returncode == 2
    assert r"b'city=K\xf6ln' is not valid utf-8" in result.stderr
    assert not (tmp_path / "out").exists()


def test_an_undecodable_path_is_accepted(tmp_path):
    (path := tmp_path / LATIN_1_TEXT).write_text("Köln\n", encoding="utf-8")
    result = run_prepare(tmp_path, "--exclude-file", f"city={path}")
    assert result.returncode == 0, result.stderr
    assert read_manifest(tmp_path / "out").excluded_ranges == ((0, 1),)
