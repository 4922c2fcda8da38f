"""`predict` replaces its own earlier output, and no table that only resembles it."""

import errno
import os

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from exactring import api
from exactring.errors import ExactringError, InputError
from exactring.saved_state.outputs import check_own_file
from tests.support.loan_runs import build_loans

JOB = 'steps = 2\nglobal_batch_size = 32\ndata.path = "dataset"\nmodel.hidden_sizes = [8]\n'


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("replaced")
    pq.write_table(build_loans(150, 1), directory / "loans.parquet")
    api.prepare(directory / "loans.parquet", directory / "dataset", label="default")
    (directory / "job.toml").write_text(JOB)
    api.train(directory / "job.toml", directory / "run", threads=1)
    return directory


def write_predictions(directory, output_path, **options):
    api.write_predictions(directory / "run", directory / "loans.parquet", output_path, **options)


@pytest.mark.parametrize("suffix", [".csv", ".parquet"])
def test_own_output_is_replaced(directory, tmp_path, suffix):
    path, sizes = tmp_path / f"scores{suffix}", []
    for reason_count in (0, 2, 0):
        write_predictions(directory, path, reasons=reason_count)
        sizes.append(path.stat().st_size)
    assert sizes[0] == sizes[2] < sizes[1]


@pytest.mark.parametrize("suffix", [".csv", ".parquet"])
@pytest.mark.parametrize(
    "names", [("probability", "outcome"), ("prediction_date", "outcome"), ("weights_hash", "note")]
)
def test_table_of_the_user_is_kept(directory, tmp_path, suffix, names):
    path, table = tmp_path / f"table{suffix}", pa.table({name: ["a" * 64] for name in names})
    (pyarrow.csv.write_csv if suffix == ".csv" else pq.write_table)(table, path)
    content = path.read_bytes()
    with pytest.raises(InputError, match="this command did not write it"):
        write_predictions(directory, path)
    assert path.read_bytes() == content


@pytest.mark.parametrize("first_cell", [1, "L1"])
@pytest.mark.parametrize("last_cell", ["2024-01-31", 20240131])
def test_csv_file_that_ends_with_another_prediction_is_kept(
    directory, tmp_path, first_cell, last_cell
):
    table = pa.table({"id": [first_cell], "decision": ["denied"], "prediction_date": [last_cell]})
    pyarrow.csv.write_csv(table, path := tmp_path / "decisions.csv")
    with pytest.raises(InputError, match="this command did not write it"):
        write_predictions(directory, path)


@pytest.mark.parametrize("column_index", [0, 1])
def test_output_with_an_added_column_is_kept(directory, tmp_path, column_index):
    write_predictions(directory, path := tmp_path / "scores.parquet")
    table = pq.read_table(path)
    pq.write_table(table.add_column(column_index, "decision", [["denied"] * len(table)]), path)
    with pytest.raises(InputError, match="this command did not write it"):
        write_predictions(directory, path)


def test_own_csv_output_with_line_breaks_in_its_keys_is_replaced(directory, tmp_path):
    rows = pa.table(build_loans(150, 1)).append_column('loan\n"id"', [["a\nb", None, "1"] * 50])
    pq.write_table(rows, inputs := tmp_path / "loans.parquet")
    for _ in range(2):
        api.write_predictions(
            directory / "run", inputs, tmp_path / "scores.csv", keys=['loan\n"id"'], reasons=1
        )


def test_failed_stat_does_not_make_a_foreign_file_absent(tmp_path, monkeypatch):
    def fail_stat(*_, **__):
        raise OSError(errno.EIO, "injected")

    (path := tmp_path / "report.html").write_text("notes")
    with monkeypatch.context() as patch:
        patch.setattr(type(path), "is_file", os.path.isfile)  # as from Python 3.14 on
        patch.setattr(os, "stat", fail_stat)
        with pytest.raises(ExactringError, match="injected"):
            check_own_file(path, b"exactring")
