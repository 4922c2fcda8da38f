"""Destroy a local cluster and its coordinator, and time a new one that resumes from the backup.

    python -m benchmarks.backup_resume WORKLOAD [--machines 64] [--new-machines 48]

It starts SeaweedFS on loopback. The resumed run's ledger is compared with what the first published.
"""

import argparse
import json
import os
import shutil
import tempfile
import time
from pathlib import Path

from benchmarks.observation import read_events, start_training, wait_until
from benchmarks.workloads import WORKLOADS, write_job_file
from exactring.storage.directories.run_directory import read_event_log
from tests.support.s3_server import BUCKET, S3Server

BACKUP_URL = f"s3://{BUCKET}/backup"
BACKUP_COUNT = 3


def list_options(machine_count: int, interval_s: float) -> list[object]:
    layout = "--machines", machine_count, "--workers", machine_count, "--threads", 1
    backups = "--backup", BACKUP_URL, "--backup-interval", interval_s
    return [*layout, "--min-workers", machine_count, *backups]


def measure_resumption(arguments: argparse.Namespace, directory: Path) -> dict[str, object]:
    job = write_job_file(arguments.workload, directory, arguments.batch_size)
    options = list_options(arguments.machines, arguments.interval)
    with start_training(job, directory / "old", options) as (client, _):
        wait_until(lambda: len(read_events(client, "backup_completed")) >= BACKUP_COUNT)
        time.sleep(0.7 * arguments.interval)  # shortly before the next backup
        old_entries, destroyed_at_s = client.read_history().entries, time.time()
    events = list(map(json.loads, read_event_log(directory / "old/coordinator").splitlines()))
    saves, backups, failures = (
        [event for event in events if event["event"] == name]
        for name in ("saved", "backup_completed", "backup_failed")
    )
    shutil.rmtree(directory / "old")
    options, started_at_s = list_options(arguments.new_machines, arguments.interval), time.time()
    with start_training(job, directory / "new", options, BACKUP_URL) as (client, _):
        wait_until(
            lambda: any(s["step"] >= saves[-1]["step"] for s in read_events(client, "saved"))
        )
        new_saves, new_entries = read_events(client, "saved"), client.read_history().entries
    step = new_saves[0]["step"]
    return {
        "checkpoint_mb": round(backups[-1]["byte_count"] / 1e6),
        "upload_s": [round(backup["duration_s"], 1) for backup in backups],
        "failed_backup_count": len(failures),
        "resumed_step": step,
        "last_old_step": saves[-1]["step"],
        "lost_s": round(destroyed_at_s - min(s["time"] for s in saves if s["step"] >= step), 1),
        "first_save_s": round(new_saves[0]["time"] - started_at_s, 1),
        "first_new_step_s": round(new_saves[min(1, len(new_saves) - 1)]["time"] - started_at_s, 1),
        "has_same_ledger": all(a == b for a, b in zip(old_entries, new_entries, strict=False)),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", choices=WORKLOADS)
    parser.add_argument("--machines", type=int, default=64)
    parser.add_argument("--new-machines", type=int, default=48)
    parser.add_argument("--batch-size", type=int)
    parser.add_argument("--interval", type=float, default=30)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, S3Server(Path(name) / "s3") as server:
        os.environ |= server.environment | {"AWS_ENDPOINT_URL": server.client.meta.endpoint_url}
        print(json.dumps(measure_resumption(arguments, Path(name))))


if __name__ == "__main__":
    main()
