"""The exclusions of `prepare` and of a job, through real runs and bundles."""

import shutil

import pyarrow.parquet as pq
import pytest

from exactring import api
from exactring.errors import InputError, MismatchError
from tests.support.commands import run_command
from tests.support.exclusions import write_job_file
from tests.support.ingest.weekly_keys import build_key_table, prepare_week

KEYS = range(4100, 4600)


def test_exclusions_reach_the_next_week_and_its_warm_start(preparer, tmp_path):
    pq.write_table(build_key_table(KEYS), source := tmp_path / "loans.parquet")
    first, bundle = tmp_path / "first", tmp_path / "bundle"
    options = "--label", "default", "--key", "id", "--exclude-value", "id=4107"
    run_command("prepare", source, *options, "--output", first)
    api.train(write_job_file(first, 'column = "id"\nvalues = [4109]'), tmp_path / "run")
    api.export(tmp_path / "run", bundle)
    result = run_command(
        "prepare", source, "--preprocessing", bundle, "--output", tmp_path / "next"
    )
    assert (
        f"carried exclusion 'values' on column 'id' selects 2 records: 2 in '{source}'"
        in result.stdout
    )
    assert "a record whose key is new counts as a new record" in result.stdout

    for parent, lifted, exit_code in (bundle, [], 0), (bundle, ["id=4107"], 0), (first, [], 2):
        prepare_week(preparer, [KEYS], 4300, preprocessing=parent, lifted_exclusions=lifted)
        arguments = "--warm-start", bundle, "--trials", 0, "--output", f"{preparer.output}.toml"
        run_command("init", preparer.output, *arguments, exit_code=exit_code)

    for index, pattern in enumerate(["lineage.json", "preprocessing/exclusions-*.bin"]):
        (path,) = (copy := shutil.copytree(bundle, tmp_path / f"copy-{index}")).glob(pattern)
        content = bytearray(path.read_bytes())
        content[content.find(b'"digests": "') + 13] ^= 1
        path.chmod(0o600)
        path.write_bytes(content)
        with pytest.raises((InputError, MismatchError), match=path.name):
            prepare_week(preparer, [KEYS], preprocessing=copy)
