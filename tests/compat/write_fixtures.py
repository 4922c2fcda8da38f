"""Write release-1.tar.xz. Run it with the Python of an installation of commit 2dec89c.

Never regenerate the archive with later code: it stands for what users of that release stored.
All its rows are made up. Usage: python write_fixtures.py EMPTY_DIRECTORY ARCHIVE
"""

import json
import os
import shutil
import subprocess
import sys
import tarfile
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

PREPARE_OPTIONS = [
    *("--label", "status", "--positive-label", "default", "--weight", "exposure"),
    *("--key", "loan_id", "--key", "opened", "--numeric", "opened", "--categorical", "zip"),
    *("--missing-value", "score=-999", "--exclude-rows", "10:20"),
    *("--exclude-value", "loan_id=L77", "--exclude-range", "opened=2020-03-01..2020-03-20"),
]
JOB = """seed = 7
steps = 12
global_batch_size = 64
model.hidden_sizes = [16]
model.embedding_size = 4
data.path = "loans.dataset"

[[data.exclusions]]
column = "loan_id"
values = ["L3", "L203"]
from_step = 9
reason = "fraud"
"""
WARM_JOB = """steps = 6
global_batch_size = 64
model.hidden_sizes = [16]
model.embedding_size = 4
model.warm_start = "bundle"
data.path = "week-2.dataset"
"""


def build_loans(seed, row_count):
    random = np.random.default_rng(seed)
    income = random.lognormal(10, 1, row_count).round(2)
    is_default = income * random.random(row_count) < 5000
    return pa.table(
        {
            "loan_id": [f"L{index}" for index in range(row_count)],
            "opened": np.datetime64("2020-01-01") + random.integers(0, 365, row_count),
            "income": pa.array(income, mask=random.random(row_count) < 0.1),
            "score": random.choice([-999, *range(600, 620)], row_count),
            "zip": random.choice(["01234", "10001", "94105"], row_count),
            "region": random.choice(["north", "south", "Zürich"], row_count),
            "exposure": random.choice([0.5, 1, 2], row_count),
            "status": np.where(is_default, "default", "paid"),
        }
    )


def run_command(*arguments):
    command = [sys.executable, "-m", "exactring", *arguments, "--json"]
    return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)


def write_fixtures():
    pyarrow.csv.write_csv(build_loans(1, 400), "loans.csv")
    pyarrow.parquet.write_table(build_loans(2, 200), "week-2.parquet")
    Path("job.toml").write_text(JOB)
    Path("warm.toml").write_text(WARM_JOB)
    expected = {"prepare_options": PREPARE_OPTIONS}
    run_command("prepare", "loans.csv", *PREPARE_OPTIONS, "--output", "loans.dataset")
    run_command("train", "job.toml", "--run-dir", "run", "--machines", "3", "--until-step", "6")
    run_command("export", "run", "--output", "partial-bundle")
    shutil.copytree("run", "finished")
    expected["finished"] = run_command("train", "job.toml", "--run-dir", "finished")
    run_command("export", "finished", "--output", "bundle")
    expected["metrics"] = run_command("evaluate", "bundle", "week-2.parquet", "--weighted")
    run_command("predict", "bundle", "week-2.parquet", "--output", "scores.parquet")
    expected["warm_options"] = [
        *PREPARE_OPTIONS[:6],
        "--key",
        "loan_id",
        "--preprocessing",
        "bundle",
    ]
    run_command(
        "prepare", "week-2.parquet", *expected["warm_options"], "--output", "week-2.dataset"
    )
    expected["warm"] = run_command("train", "warm.toml", "--run-dir", "warm")
    run_command("export", "warm", "--output", "warm-bundle")
    shutil.rmtree("finished")
    shutil.rmtree("warm")
    Path("expected.json").write_text(json.dumps(expected, indent=1))


if __name__ == "__main__":
    archive_path = Path(sys.argv[2]).resolve()
    os.chdir(sys.argv[1])
    write_fixtures()
    with tarfile.open(archive_path, "w:xz") as archive:
        archive.add(".")
