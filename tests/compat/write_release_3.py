"""Write release-3.tar.xz. Run it as a module, with the package of commit 8639098 on PYTHONPATH.

Never regenerate the archive with later code: it stands for what users of that commit stored.
All its rows are made up. Arguments: EMPTY_DIRECTORY ARCHIVE
"""

import json
import shutil
import sys
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

from tests.compat.archives import write_archive
from tests.compat.write_fixtures import PREPARE_OPTIONS, build_loans, run_command

MACHINE_COUNT = 7  # enough for spare copies
JOB = f"""seed = 7
steps = 12
global_batch_size = 2048
model.hidden_sizes = [16, 8]
model.embedding_size = 4
model.monotonic = {{ income = "decreasing" }}
model.columns = ["income", "score", "region"]
optimizer.input_learning_rate = 0.02
data.path = "loans.dataset"

[[data.exclusions]]
column = "loan_id"
values = {json.dumps([f"L{index}" for index in range(0, 2400, 2)])}
from_step = 9
reason = "so many ranges are packed"
"""
BITMAP_JOB = """steps = 3
global_batch_size = 256
model.hidden_sizes = [8]
data.path = "scattered.dataset"
"""
BITMAP_ROW_COUNT = 2_000_010  # every second one is excluded, which is too many for ranges


def write_runs():
    pyarrow.csv.write_csv(build_loans(1, 2400), "loans.csv")
    Path("job.toml").write_text(JOB)
    run_command("prepare", "loans.csv", *PREPARE_OPTIONS, "--output", "loans.dataset")
    options = ["job.toml", "--archive-interval", "4", "--threads", "1"]
    counts = [f"--{name}={MACHINE_COUNT}" for name in ("workers", "machines", "min-workers")]
    run_command("train", *options, *counts, "--run-dir=run", "--until-step=6", "--backup=backup")
    run_command("export", "run", "--output", "partial-bundle")
    shutil.copytree("run", "finished")
    expected = {"finished": run_command("train", *options, "--run-dir", "finished")}
    expected["bundle"] = run_command("export", "finished", "--output", "bundle")
    options = ["--run-dir", "partial-replay", "--until-step", "5", "--parallel-intervals", "2"]
    run_command("replay", "bundle", *options)
    return expected


def write_warm_start():
    """The second week has a new key, so step 0 differs from the parent's weights."""
    table = build_loans(2, 200)
    regions = [*table["region"].to_pylist()[:190], *["west"] * 10]
    table = table.drop_columns("region").append_column("region", pa.array(regions))
    pyarrow.parquet.write_table(table, "week-2.parquet")
    run_command("prepare", "week-2.parquet", "--preprocessing=bundle", "--output=week-2.dataset")
    run_command("init", "week-2.dataset", "--warm-start", "bundle", "--output", "warm.toml")
    expected = {"warm": run_command("train", "warm.toml", "--run-dir", "warm")}
    run_command("export", "warm", "--output", "warm-bundle")
    expected["metrics"] = run_command("evaluate", "bundle", "week-2.parquet", "--weighted")
    run_command("predict", "bundle", "week-2.parquet", "--output", "scores.parquet")
    return expected


def write_bitmap_bundle():
    indices = np.arange(BITMAP_ROW_COUNT)
    table = pa.table({"x": indices % 5, "parity": indices % 2, "default": indices % 3 == 0})
    pyarrow.parquet.write_table(table, "scattered.parquet")
    options = ["--label", "default", "--ignore", "parity", "--exclude-value", "parity=1"]
    run_command("prepare", "scattered.parquet", *options, "--output", "scattered.dataset")
    Path("bitmap.toml").write_text(BITMAP_JOB)
    expected = {"bitmap": run_command("train", "bitmap.toml", "--run-dir", "bitmap")}
    run_command("export", "bitmap", "--output", "bitmap-bundle")
    return expected


def write_fixtures():
    expected = write_runs() | write_warm_start() | write_bitmap_bundle()
    for name in ("finished", "warm", "bitmap", "scattered.dataset"):
        shutil.rmtree(name)
    for path in Path().glob("*/log.jsonl"):
        path.unlink()
    Path("expected.json").write_text(json.dumps(expected, indent=1))


if __name__ == "__main__":
    write_archive(write_fixtures, *map(Path, sys.argv[1:]))
