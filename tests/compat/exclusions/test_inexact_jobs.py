"""Jobs on datasets of reader versions 1 to 3, which compare some numbers as floats or as text."""

import shutil

import pytest

from exactring import api
from exactring.compat.job_loading import load_job
from exactring.compat.readers.exclusions import exact_selection
from exactring.errors import InputError
from exactring.ingest.options import Dialect
from tests.support.exclusions import write_job_file
from tests.support.ingest.exact_exclusions import LONG_KEYS, select_rows

AMOUNTS = [100, 900, 20000, 100000]
REFUSAL = "as floats or as text, and so decides wrongly on the key"


def write_job(preparer, cells, selection):
    select_rows(preparer, cells, keys=["id"], dialect=Dialect(reader_version=3))
    return write_job_file(preparer.output, f'column = "id"\n{selection}')


@pytest.mark.parametrize(
    ("cells", "selection"),
    [
        ([*LONG_KEYS, "7"], f'values = ["{LONG_KEYS[5]}"]'),
        ([*LONG_KEYS, "7"], f'values = ["{LONG_KEYS[0]}"]'),
        (AMOUNTS, "minimum = 20000\nmaximum = inf"),
        (AMOUNTS, 'values = ["900", "+100"]'),
        ([*AMOUNTS, "007", "TEST"], "minimum = 20000\nmaximum = inf"),
    ],
)
def test_new_run_refuses_a_wrong_selection(preparer, tmp_path, cells, selection):
    with pytest.raises(InputError, match=REFUSAL):
        api.train(write_job(preparer, cells, selection), tmp_path / "run")


@pytest.mark.parametrize(
    ("cells", "selection"),
    [
        (AMOUNTS, "minimum = 20000"),
        (AMOUNTS, 'values = ["900.0", "1e2"]'),
        ([100, 200, 300, 400], "minimum = 300\nmaximum = inf"),
        ([2**60 + index for index in range(4)], f"values = [{2**60 + 1}]"),
        (["7", "007", "8", "9"], 'values = ["007"]'),
        (["5", "$5", "A", "B"], 'values = ["$5"]'),
        (["L1", "L2", "L3", "L4"], 'minimum = "L2"\nmaximum = "L3"'),
        (["100-A", "101-A", "102-A"], 'minimum = "101-A"'),
        (["2020-01-01", "2020-02-01", "2020-03-01"], 'minimum = "2020-02"'),
    ],
)
def test_right_selection_is_accepted(preparer, cells, selection):
    assert load_job(write_job(preparer, cells, selection))[1].wrong_selections == {}


def test_existing_run_keeps_its_selection_and_gains_no_other(preparer, tmp_path, monkeypatch):
    path = write_job(preparer, [*AMOUNTS, 5, 15, 19], "minimum = 20000\nmaximum = inf")
    path.write_text(path.read_text().replace("steps = 1", "steps = 4"))
    run = tmp_path / "run"
    with monkeypatch.context() as patch:  # as an earlier release began it
        patch.setattr(exact_selection, "describe_wrong_selection", lambda *_: None)
        expected = api.train(path, tmp_path / "whole")
        api.train(path, run, options=api.RunOptions(until_step=2))
    edited = path.with_name("edited.toml")
    section = '[[data.exclusions]]\ncolumn = "id"\nvalues = ["15", "+19"]\nfrom_step = 4\n'
    edited.write_text(path.read_text() + section)
    with pytest.raises(InputError, match=REFUSAL):
        api.train(edited, run)
    shutil.rmtree(run / "coordinator")
    assert api.train(path, run).weights_hash == expected.weights_hash
