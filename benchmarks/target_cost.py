"""The processor time of a sample with twelve labels and with one, in alternating steps.

    python -m benchmarks.target_cost [--hidden-sizes 512 256] [--rounds 15]

Both jobs read a prepared dataset of the same features on one thread, and keep every sample.
"""

import argparse
import statistics
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa

from exactring import api
from exactring.compat.job_loading import load_job
from exactring.datasets.source import open_source
from exactring.kernels.threads import ThreadPool
from exactring.step.local_trainer import LocalTrainer

RECORD_COUNT, BATCH_SIZE = 200_000, 16_384
LABELS = [f"y{index}" for index in range(12)]


def build_table() -> pa.Table:
    generator = np.random.default_rng(0)
    features = generator.normal(size=(40, RECORD_COUNT)).astype(np.float32)
    columns = {f"x{index}": values for index, values in enumerate(features)}
    for index in range(11):
        columns[f"c{index}"] = np.char.add(
            "k", generator.integers(0, 300, RECORD_COUNT).astype(str)
        )
    for name, values in zip(LABELS, features, strict=False):
        columns[name] = values + features[-1] + generator.logistic(size=RECORD_COUNT) > 3
    return pa.table(columns)


def build_trainer(directory: Path, label_count: int, hidden_sizes: list[int]) -> LocalTrainer:
    if not (dataset := directory / str(label_count)).exists():
        options = api.PrepareOptions(label=LABELS[:label_count], ignore=LABELS[label_count:])
        api.prepare(build_table(), dataset, label=options)
    (path := directory / "job.toml").write_text(
        f"numerics_version = 3\nsteps = 1000\nglobal_batch_size = {BATCH_SIZE}\n"
        f'data = {{path = "{dataset.name}", block_size = 16}}\n'
        f"model = {{hidden_sizes = {hidden_sizes}, embedding_size = 8}}\n"
        "optimizer = {forward_sampling = false, backward_sampling = false}\n"
    )
    job, paths = load_job(path)
    return LocalTrainer(job, open_source(job, paths.dataset), ThreadPool(1))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hidden-sizes", type=int, nargs="+", default=[512, 256])
    parser.add_argument("--rounds", type=int, default=15)
    parser.add_argument("--directory", type=Path, help="keeps the datasets for the next run")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = arguments.directory or Path(name)
        trainers = [build_trainer(directory, count, arguments.hidden_sizes) for count in (1, 12)]
        times_ns: list[list[float]] = [[], []]
        for _ in range(3 + arguments.rounds):
            for trainer, results in zip(trainers, times_ns, strict=True):
                start_ns = time.process_time_ns()
                trainer.run_step()
                results.append((time.process_time_ns() - start_ns) / BATCH_SIZE)
    one, twelve = (statistics.median(results[3:]) for results in times_ns)
    ratio = statistics.median(b / a for a, b in list(zip(*times_ns, strict=True))[3:])
    print(f"one label {one:.0f} ns, twelve {twelve:.0f} ns, median ratio {ratio:.3f}")


if __name__ == "__main__":
    main()
