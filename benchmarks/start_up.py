"""Time `train` from its start to the first step, and measure its memory, on one host.

Run from the checkout: python -m benchmarks.start_up 1 64 1000
"""

import math
import sys
import tempfile
import time
from pathlib import Path

import msgspec
import psutil

from exactring import api
from exactring.cluster.run_reader import open_run
from exactring.storage.directories.run_directory import read_cluster_info

JOB = """
steps = 3
global_batch_size = 4096
data.synthetic = { record_count = 1_000_000, categorical_cardinalities = [1000, 250_000] }
model.hidden_sizes = [1024, 512, 512]
"""


def measure_start_up(directory: Path, worker_count: int) -> str:
    (directory / "job.toml").write_text(JOB)
    run_directory = directory / "run"
    proportional_sizes: list[int] = []

    def measure_memory_once(status: api.Status) -> None:
        info = read_cluster_info(run_directory)
        if status.state == "running" and info and not proportional_sizes:
            for item in info.processes[1 :: max(1, worker_count // 8)]:
                proportional_sizes.append(psutil.Process(item.pid).memory_full_info().pss)

    start_s = time.time()
    status = api.train(
        directory / "job.toml", run_directory, workers=worker_count, on_status=measure_memory_once
    )
    end_s = time.time()
    events = list(map(msgspec.json.decode, open_run(run_directory).read_events().splitlines()))
    first_times_s = {event["event"]: event["time"] - start_s for event in reversed(events)}
    first_step_s = first_times_s.get("training_resumed", math.nan)
    return (
        f"{worker_count} workers: coordinator {first_times_s['term_started']:.1f} s, "
        f"ring planned {first_times_s['generation_started']:.1f} s, "
        f"first step {first_step_s:.1f} s, exit {end_s - start_s:.1f} s; "
        f"{sum(event['event'] == 'generation_started' for event in events)} generations; "
        f"largest sampled PSS {max(proportional_sizes, default=0) / 1e6:.0f} MB; "
        f"chain hash {status.chain_hash}"
    )


if __name__ == "__main__":
    for argument in sys.argv[1:]:
        with tempfile.TemporaryDirectory() as name:
            print(measure_start_up(Path(name), int(argument)), flush=True)
