"""Time each stage from a table to a signed bundle, or of that bundle's audit, on running machines.

    python -m benchmarks.whole_week week TABLE OUTPUT --erasures ids.txt --scheduler ADDRESS ...
    python -m benchmarks.whole_week audit TABLE OUTPUT --scheduler ADDRESS ...

Run it on the coordinator's host. Each other machine runs Dask workers and `exactring worker`, with
a copy of --credentials. OUTPUT is a directory or an s3:// prefix, and receives the dataset and the
bundle. A coordinator that is killed is restarted, as by a service manager.
"""

import argparse
import json
import os
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from benchmarks.observation import EXACTRING
from benchmarks.wide_loans import ROWS_PER_DAY
from benchmarks.workloads import EMBEDDING_SIZE, WORKLOADS

SAMPLES_PER_RECORD = 1.3
# `init` writes a smaller model, with other rates. See docs/reference/model-quality.md.
WEEKLY_SETTINGS = {
    "global_batch_size": 2_097_152,
    "block_size": 256,
    "hidden_sizes": list(WORKLOADS["weekly"].hidden_sizes),
    "embedding_size": EMBEDDING_SIZE,
    "algorithm": '"muon"',
    "forward_sampling": "true",
    "learning_rate": 0.001,
    "input_learning_rate": 0.016,
    "hidden_learning_rate": 0.008,
    "level_learning_rate": 0.016,
    "embedding_learning_rate": 0.019,
    "weight_decay": 0.125,
}
EXCLUDED_WEEK = """
[[data.exclusions]]
column = "opened"
minimum = 2021-01-02
maximum = 2021-01-08
reason = "a week with wrong balances"
"""


def run_stage(directory: Path, name: str, *arguments: object) -> dict[str, Any]:
    """Run exactring until it exits by itself, print its costs, and store its JSON output."""
    start_s, processor_s, peak_kib, exit_code = time.monotonic(), 0.0, 0, -1
    while exit_code < 0:
        command = [*EXACTRING, *map(str, arguments), "--json"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            output = process.stdout.read()
            _, wait_status, usage = os.wait4(process.pid, 0)
            exit_code = process.returncode = os.waitstatus_to_exitcode(wait_status)
        processor_s += usage.ru_utime + usage.ru_stime
        peak_kib = max(peak_kib, usage.ru_maxrss)
    print(
        f"{name:8} {time.monotonic() - start_s:7.1f} s; on this host {processor_s:7.1f} s of "
        f"processor time and {peak_kib / 2**20:.1f} GiB",
        flush=True,
    )
    if exit_code:
        raise SystemExit(f"{name} exited with {exit_code}: {output.decode()}")
    (directory / f"{name}.json").write_bytes(output)
    result = json.loads(output)
    for phase in result.get("phases", ()):
        print(f"  {phase['name']:12} {phase['wall_s']:7.1f} s; {phase['processor_s']:7.1f} s here")
        for tasks in phase.get("tasks", ()):
            print(f"    {tasks}", flush=True)
    return result


def edit_job(path: Path, record_count: int, assignments: list[str]) -> None:
    """Give the job of `init` the weekly model and, if that is a small share, an exclusion range."""
    sample_count = round(SAMPLES_PER_RECORD * record_count)
    text = path.read_text()
    values = WEEKLY_SETTINGS | dict(assignment.split("=", 1) for assignment in assignments)
    batch_size = int(values["global_batch_size"])
    values.setdefault("steps", -(-sample_count // batch_size))
    values.setdefault("warmup_steps", int(values["steps"]) // 10)
    for key, value in values.items():  # the first match precedes a key of the pilot
        text, match_count = re.subn(rf"(?m)^{key} = .*$", f"{key} = {value}", text, count=1)
        if not match_count:
            raise SystemExit(f"{path} has no key {key}")
    path.write_text(text + (EXCLUDED_WEEK if record_count > 100 * ROWS_PER_DAY else ""))


def list_coordinator_options(options: argparse.Namespace, run_name: str) -> list[object]:
    return [
        *("--run-dir", options.directory / run_name, "--listen", options.listen),
        *("--credentials", options.credentials, "--min-workers", options.min_workers),
        "--exit-when-done",
    ]


def run_week(options: argparse.Namespace) -> dict[str, Any]:
    dataset, job_path = f"{options.output}/dataset", options.directory / "job.toml"
    prepared = run_stage(
        options.directory,
        "prepare",
        *("prepare", options.table, "--label", "default", "--key", "loan_id", "--key", "opened"),
        *("--exclude-file", f"loan_id={options.erasures}", "--scheduler", options.scheduler),
        *("--output", dataset),
    )
    job_path.unlink(missing_ok=True)
    run_stage(
        options.directory,
        "init",
        "init",
        dataset,
        "--target-workers",
        options.cores,
        "--output",
        job_path,
    )
    edit_job(job_path, prepared["record_count"], options.set)
    return run_stage(
        options.directory,
        "train",
        *("coordinator", job_path, *list_coordinator_options(options, "run")),
        *("--output", f"{options.output}/bundle", "--signing-key", options.key),
    )


def run_audit(options: argparse.Namespace) -> dict[str, Any]:
    bundle, dataset = f"{options.output}/bundle", f"{options.output}/rebuilt"
    verify_arguments = "verify", bundle, "--public-key", options.key
    rebuild_options = "--scheduler", options.scheduler, "--output", dataset
    with ThreadPoolExecutor(1) as executor:  # `verify` uses this host, and `rebuild` the others
        verification = executor.submit(run_stage, options.directory, "verify", *verify_arguments)
        run_stage(options.directory, "rebuild", "rebuild", bundle, options.table, *rebuild_options)
        verification.result()
    replay_options = list_coordinator_options(options, "replay")
    return run_stage(
        options.directory, "replay", "coordinator", bundle, "--data", dataset, *replay_options
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("part", choices=("week", "audit"))
    parser.add_argument("table")
    parser.add_argument("output")
    parser.add_argument("--directory", type=Path, required=True, help="for the job and the run")
    parser.add_argument("--scheduler", required=True, help="the address of the Dask scheduler")
    parser.add_argument("--listen", default="0.0.0.0:7400", help="the coordinator's address")
    parser.add_argument("--credentials", required=True)
    parser.add_argument("--key", required=True, help="private for the week, public for the audit")
    parser.add_argument("--min-workers", type=int, required=True)
    parser.add_argument("--erasures", help="a file of loan_id values; the week needs it")
    parser.add_argument("--cores", type=int, default=512, help="--target-workers of `init`")
    parser.add_argument(
        "--set", action="append", default=[], metavar="KEY=VALUE", help="replaces a key of the job"
    )
    options = parser.parse_args()
    if options.part == "week" and not options.erasures:
        parser.error("the week needs --erasures")
    options.directory.mkdir(parents=True, exist_ok=True)
    start_s = time.monotonic()
    status = (run_week if options.part == "week" else run_audit)(options)
    print(f"{'total':8} {time.monotonic() - start_s:7.1f} s")
    print({name: status.get(name) for name in ("saved_step", "chain_hash", "verdict")})


if __name__ == "__main__":
    main()
