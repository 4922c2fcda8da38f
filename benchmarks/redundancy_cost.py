"""Time a cluster on this host with zones, spare copies and a backup, and without all three.

python -m benchmarks.redundancy_cost weekly:65536:600

Each machine is one worker. They and the backup share one disk, which overstates the cost.
"""

import argparse
import contextlib
import tempfile
from pathlib import Path

from benchmarks.fixed_steps import RunTiming, parse_case, run_command, summarize_run
from benchmarks.observation import create_credentials, start_command
from benchmarks.workloads import add_directory_option, write_job_file
from tests.support.ports import find_free_ports

ZONE_COUNT = 3


def time_cluster(job_path: Path, is_redundant: bool, options: argparse.Namespace) -> RunTiming:
    _, batch_size, step_count = options.case
    (port,) = find_free_ports(1)
    shared_options = ["--credentials", create_credentials(job_path.parent), "--exit-when-done"]
    with tempfile.TemporaryDirectory(dir=job_path.parent) as name, contextlib.ExitStack() as stack:
        for index in range(options.machines):
            machine = f"machine-{index}"
            arguments = ["worker", "--coordinator", f"https://127.0.0.1:{port}", *shared_options]
            arguments += ["--machine", machine, "--data-dir", Path(name, machine)]
            arguments += ["--listen", "127.0.0.1:0", "--workers", 1, "--threads", options.threads]
            arguments += ["--zone", f"zone-{index % ZONE_COUNT}"] if is_redundant else []
            stack.enter_context(start_command(arguments, Path(name, f"{machine}.log")))
        arguments = ["coordinator", job_path, "--run-dir", Path(name, "run"), *shared_options]
        arguments += ["--listen", f"127.0.0.1:{port}", "--min-workers", options.machines]
        arguments += ["--until-step", step_count, "--json"]
        if is_redundant:
            arguments += ["--backup", Path(name, "backup")]
            arguments += ["--backup-interval", options.backup_interval]
        else:
            arguments += ["--spare-copies", 0]
        return summarize_run(Path(name, "run"), batch_size, run_command(arguments))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", type=parse_case, help="WORKLOAD:BATCH:STEPS")
    parser.add_argument("--machines", type=int, default=9, help="spare copies need 6 or more")
    parser.add_argument("--threads", type=int, default=3, help="of each machine")
    parser.add_argument("--backup-interval", type=float, default=300, help="in seconds")
    parser.add_argument("--repeats", type=int, default=3)
    add_directory_option(parser)
    options = parser.parse_args()
    workload, batch_size, _ = options.case
    job_path = write_job_file(workload, options.directory, batch_size)
    for _ in range(options.repeats):
        for label, is_redundant in (("without", False), ("with", True)):
            timing = time_cluster(job_path, is_redundant, options)
            backup_count = timing.event_counts["backup_completed"]
            print(f"{label}: {timing.format_columns()}, {backup_count} backups", flush=True)


if __name__ == "__main__":
    main()
