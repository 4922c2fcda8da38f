"""A table, an exclusion file and a job file give one result however Windows programs save them."""

import csv
import io

import pytest

from tests.support.commands import run_json_command

ROWS = [("loan_id", "income", "default")] + [
    (f"Zürich-{index}", f"{index % 97}.25", index % 7 // 6) for index in range(200)
]
JOB = """steps = 4
global_batch_size = 128
model.hidden_sizes = [8]
data.path = "dataset"
[[data.exclusions]]
column = "loan_id"
values = ["Zürich-9"]
from_step = 2
"""


def train_files(directory, table, excluded_values, encoding="utf-8", newline="\n"):
    directory.mkdir()
    for name, text in (("loans.csv", table), ("ids.csv", excluded_values), ("job.toml", JOB)):
        (directory / name).write_text(text, encoding, newline=newline)
    options = "--label", "default", "--key", "loan_id", "--output", directory / "dataset"
    options += "--exclude-file", f"loan_id={directory}/ids.csv"
    assert run_json_command("prepare", directory / "loans.csv", *options)["excluded_count"] == 3
    status = run_json_command("train", directory / "job.toml", "--run-dir", directory / "run")
    return status["job_hash"], status["chain_hash"]


def format_table(**dialect):
    csv.writer(text := io.StringIO(), lineterminator="\n", **dialect).writerows(ROWS)
    return text.getvalue()


@pytest.mark.slow
def test_byte_order_marks_line_ends_quotes_and_semicolons_change_no_hash(tmp_path):
    expected = train_files(tmp_path / "clean", format_table(), "Zürich-1\nZürich-50\nZürich-199\n")
    variants = [
        (format_table(delimiter=";").replace(".", ","), "Zürich-1\nZürich-50\n\nZürich-199"),
        (format_table(quoting=csv.QUOTE_ALL), '"Zürich-1"\n"Zürich-50"\n"Zürich-199"\n\n'),
    ]
    for index, texts in enumerate(variants):
        assert train_files(tmp_path / str(index), *texts, "utf-8-sig", "\r\n") == expected
