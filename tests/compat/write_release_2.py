"""Write release-2.tar.xz. Run it as a module, with the package of commit 38c67b3 on PYTHONPATH.

Never regenerate the archive with later code: it stands for what users of that release stored.
All its rows are made up. Arguments: EMPTY_DIRECTORY ARCHIVE DOCS_OF_THE_RELEASE
"""

import json
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pyarrow.csv
import pyarrow.parquet

from tests.compat.archives import write_archive
from tests.compat.write_fixtures import (
    JOB,
    PREPARE_OPTIONS,
    WARM_JOB,
    build_loans,
    run_command,
)

MACHINE_COUNT = 17  # two more than the voters
# At this batch size, only a sample of the records runs backward.
SAMPLED_JOB = JOB.replace("= 64", "= 2048").replace("[16]", "[16, 8]")


def write_examples(docs):
    for page in ("python-api", "audit"):
        blocks = re.findall(r"```python\n(.*?)```", (docs / f"{page}.md").read_text(), re.S)
        Path(f"{page}.py").write_text("\n".join(blocks))


def write_key_pair():
    subprocess.run(["openssl", "genpkey", "-algorithm", "ed25519", "-out", "key"], check=True)
    subprocess.run(["openssl", "pkey", "-in", "key", "-pubout", "-out", "lender.pub"], check=True)


def write_fixtures(docs):
    write_examples(docs)
    pyarrow.csv.write_csv(build_loans(1, 400), "loans.csv")
    pyarrow.parquet.write_table(build_loans(2, 200), "week-2.parquet")
    Path("job.toml").write_text(SAMPLED_JOB)
    Path("warm.toml").write_text(WARM_JOB.replace("[16]", "[16, 8]"))
    write_key_pair()
    expected = {"prepare_options": PREPARE_OPTIONS}
    run_command("prepare", "loans.csv", *PREPARE_OPTIONS, "--output", "loans.dataset")
    for run, count in (("run", "3"), ("wide-run", str(MACHINE_COUNT))):
        options = ["--workers", count, "--machines", count, "--min-workers", count]
        options += ["--archive-interval", "4", "--until-step", "6"]
        run_command("train", "job.toml", "--run-dir", run, *options)
    run_command("export", "run", "--output", "partial-bundle")
    shutil.copytree("run", "finished")
    options = ["--run-dir", "finished", "--archive-interval", "4"]
    expected["finished"] = run_command("train", "job.toml", *options)
    expected["bundle"] = run_command(
        "export", "finished", "--output", "bundle", "--signing-key", "key"
    )
    run_command("replay", "bundle", "--run-dir", "partial-replay", "--until-step", "5")
    expected["metrics"] = run_command("evaluate", "bundle", "week-2.parquet", "--weighted")
    run_command("predict", "bundle", "week-2.parquet", "--output", "scores.parquet")
    options = [*PREPARE_OPTIONS[:6], "--key", "loan_id", "--preprocessing", "bundle"]
    run_command("prepare", "week-2.parquet", *options, "--output", "week-2.dataset")
    expected["warm"] = run_command("train", "warm.toml", "--run-dir", "warm")
    run_command("export", "warm", "--output", "warm-bundle")
    shutil.rmtree("finished")
    shutil.rmtree("warm")
    for path in [Path("key"), *Path().glob("*/log.jsonl")]:
        path.unlink()
    Path("expected.json").write_text(json.dumps(expected, indent=1))


if __name__ == "__main__":
    directory, archive_path, docs = (Path(argument).resolve() for argument in sys.argv[1:])
    write_archive(lambda: write_fixtures(docs), directory, archive_path)
