import json
import subprocess
from datetime import datetime, timedelta

import pyarrow as pa
import pytest

from exactring.compat.job_loading import load_job
from exactring.datasets.source import open_source
from exactring.errors import InputError
from tests.support.commands import COMMAND
from tests.support.stream_reference import iterate_steps
from tests.support.tables import build_loan_columns, format_csv

JOB = """steps = 6
global_batch_size = 32
[data]
path = "{path}"
[model]
hidden_sizes = [8]
embedding_sizes = {{ GRADE = 3 }}
"""


@pytest.fixture
def write_job(preparer):
    columns = build_loan_columns() | {
        "Loan ID": [2**62 + index for index in range(80)],
        "name": [f"L{index:02}" for index in range(80)],
        "opened": [datetime(2024, 1, 1) + timedelta(hours=12 * index) for index in range(80)],
        "rate": [None if index == 3 else index / 4 for index in range(80)],
    }
    keys = ["Loan ID", "name", "opened", "rate"]
    preparer.prepare_inputs(pa.table(columns), keys=keys, excluded_rows=[(78, 80)])

    def write(exclusion):
        path = preparer.directory / "job.toml"
        path.write_text(JOB.format(path=preparer.output.name) + f"[[data.exclusions]]\n{exclusion}")
        return path

    return write


@pytest.mark.parametrize(
    ("exclusion", "expected"),
    [
        ("start = 3\nstop = 9", [(3, 9)]),
        (f'column = "loan id"\nvalues = [{2**62 + 5}, "{2**62 + 6}", 1]', [(5, 7)]),
        (f'column = "loan id"\nminimum = {2**62 + 5}\nmaximum = {2**62 + 7}', [(5, 8)]),
        ('column = "name"\nvalues = ["L01", "L70"]', [(1, 2), (70, 71)]),
        ('column = "name"\nmaximum = "L04"', [(0, 5)]),
        ('column = "opened"\nminimum = 2024-01-02\nmaximum = 2024-01-03', [(2, 6)]),
        ('column = "opened"\nvalues = [2024-01-02, "2024-01-04 12:00"]', [(2, 4), (7, 8)]),
        ('column = "opened"\nmaximum = 2024-01-02T00:00:00', [(0, 3)]),
        ('column = "rate"\nminimum = 0.25\nmaximum = 1.25', [(1, 3), (4, 6)]),
        ('column = "rate"\nvalues = [0.50, 2.0]', [(2, 3), (8, 9)]),
    ],
)
def test_exclusion_resolves_to_index_ranges(write_job, exclusion, expected):
    job, _ = load_job(write_job(f'{exclusion}\nfrom_step = 2\nreason = "fraud"'))
    assert [(item.start, item.stop) for item in job.exclusions] == expected
    assert {(item.from_step, item.reason) for item in job.exclusions} == {(2, "fraud")}
    assert job.model.embedding_sizes == (16, 3)


@pytest.mark.parametrize(
    ("exclusion", "message"),
    [
        ("start = 3", "either start and stop"),
        ('start = 1\nstop = 2\ncolumn = "name"', "either start and stop"),
        ('column = "name"\nvalues = ["L01"]\nminimum = 1', "either start and stop"),
        ("start = 0\nstop = 78", "cover all 80 records"),
        ('column = "grade"\nvalues = ["A"]', "--key grade"),
        ('column = "name"\nvalues = ["L79"]', "matches no record"),
        ('column = "name"\nvalues = [[1]]', "not a string, number or date"),
        ('column = "name"\nminimum = 5', "'L00', which is not a number"),
    ],
)
def test_bad_exclusion_is_refused(write_job, exclusion, message):
    with pytest.raises(InputError, match=message):
        load_job(write_job(exclusion))


def test_values_that_match_no_record_are_named(write_job, caplog):
    load_job(write_job('column = "name"\nvalues = ["L01", "L100", "K02"]'))
    assert "no record for 2 of its 3 values: 'L100', 'K02'" in caplog.text


def test_altered_keys_and_another_dataset_are_refused(preparer, write_job):
    path = write_job('column = "name"\nvalues = ["L01"]')
    job, paths = load_job(path)
    keys_path = paths.dataset / "keys-1.txt"
    keys_path.write_text(keys_path.read_text().replace("L02", "L01"))
    with pytest.raises(InputError, match=r"keys-1\.txt was altered"):
        load_job(path)
    preparer.prepare_inputs(pa.table(build_loan_columns()))
    with pytest.raises(InputError, match="differs from the job's"):
        open_source(job, preparer.output)


def test_commands_prepare_and_list_samples(tmp_path):
    def run_command(arguments):
        command = [*COMMAND, *arguments.split()]
        return subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)

    columns = build_loan_columns() | {"id": list(range(80))}
    (tmp_path / "loans.csv").write_text(format_csv(columns))
    (tmp_path / "ids.txt").write_text("20\n21\n")
    (tmp_path / "job.toml").write_text(JOB.format(path="d"))
    prepared = run_command(
        "prepare loans.csv --label default --output d --key id --exclude-rows 0:5 --json "
        "--exclude-file id=ids.txt --exclude-value id=30 --exclude-range id=70.."
    )
    assert json.loads(prepared.stdout)["columns"]["grade"] == "categorical (3 keys)"
    job, _ = load_job(tmp_path / "job.toml")
    assert job.data.excluded_ranges == ((0, 5), (20, 22), (30, 31), (70, 80))
    steps = {step: indices for step, indices, _ in iterate_steps(job)}
    assert list(map(int, run_command("samples job.toml --step 5").stdout.split())) == steps[5]
    expected = [str(step) for step in steps for index in steps[step] if index == 9]
    assert run_command("samples job.toml --record 9").stdout.split() == expected
    assert run_command("samples job.toml --step 7").returncode == 2
