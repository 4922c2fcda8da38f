"""Train on 4 workers, kill one, replay on 3 workers, and compare the hashes."""

import json
import os
import signal
import sys
import tempfile
from pathlib import Path

from exactring import api
from exactring.data.synthetic_files import write_synthetic_loans
from exactring.job.spec import SyntheticSpec

LOANS = SyntheticSpec(
    record_count=120_000, numeric_column_count=20, categorical_cardinalities=(50, 1000)
)
TRAINING_ROW_COUNT = 100_000
STEP_COUNT = 300
JOB = f"""
seed = 7
steps = {STEP_COUNT}
global_batch_size = 1024

[data]
path = "loans.dataset"

[model]
hidden_sizes = [256, 128]
"""


def train_and_kill_worker(directory: Path) -> api.Status:
    killed_pids: list[int] = []

    def kill_worker_once(status: api.Status) -> None:
        if not killed_pids and status.state == "running" and status.saved_step is not None:
            processes = json.loads((directory / "run" / "cluster.json").read_text())["processes"]
            killed_pids.append(next(item["pid"] for item in processes if item["role"] == "worker"))
            os.kill(killed_pids[0], signal.SIGKILL)
            print(f"   killed worker process {killed_pids[0]} at saved step {status.saved_step}")

    status = api.train(
        directory / "job.toml", directory / "run", workers=4, on_status=kill_worker_once
    )
    if not killed_pids:
        sys.exit("training ended before a worker could be killed")
    return status


def run_demo(directory: Path) -> None:
    print(f"1. Preparing {TRAINING_ROW_COUNT:,} synthetic loans")
    write_synthetic_loans(directory / "loans.parquet", LOANS, 0, TRAINING_ROW_COUNT)
    write_synthetic_loans(directory / "holdout.parquet", LOANS, TRAINING_ROW_COUNT)
    api.prepare(directory / "loans.parquet", directory / "loans.dataset", label="default")
    (directory / "job.toml").write_text(JOB)

    print(f"2. Training {STEP_COUNT} steps on 4 workers")
    trained = train_and_kill_worker(directory)
    print(
        f"   holdout AUC {api.evaluate(directory / 'run', directory / 'holdout.parquet').auc:.4f}"
    )

    print("3. Exporting the audit bundle and replaying it on 3 workers")
    api.export(directory / "run", directory / "bundle")
    replayed = api.replay(
        directory / "bundle", directory / "replay", workers=3, parallel_intervals=1
    )
    print(f"   {replayed.message}\n")
    print(f"weights hash, 4 workers and a kill: {trained.weights_hash}")
    print(f"weights hash, 3 workers:            {replayed.weights_hash}")
    if not replayed.complete or replayed.chain_hash != trained.chain_hash:
        sys.exit("the replay does not match")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="exactring-demo-") as name:
        run_demo(Path(name))
