"""Time what every step needs of the data: selecting its samples and reading them, on one core.

python benchmarks/data_reading.py DATASET
"""

import argparse
import json
import statistics
import time
from pathlib import Path

from exactring.datasets.manifest import read_data_summary
from exactring.datasets.source import open_source
from exactring.job.job_file import (
    DataSection,
    JobFile,
    ModelSection,
    resolve_job,
    summarize_synthetic,
)
from exactring.job.spec import DataSummary, Exclusion, Job, SyntheticSpec
from exactring.numerics.sampling.schedule import Schedule

BATCH_SIZES = (100, 4096, 65_536, 2_097_152)
WORKER_COUNT = 16
TIMED_STEP_COUNT = 31
JOB_STEP_COUNT = 40_000


def build_job(data: DataSummary, synthetic: SyntheticSpec | None, batch_size: int) -> Job:
    job_file = JobFile(
        steps=JOB_STEP_COUNT,
        global_batch_size=batch_size,
        data=DataSection(synthetic=synthetic),
        model=ModelSection(hidden_sizes=(64,)),
    )
    return resolve_job(job_file, data, [Exclusion(start=5, stop=data.record_count // 200)])


def time_steps(job: Job, dataset: Path | None) -> dict[str, float]:
    schedule, source = Schedule(job), open_source(job, dataset)
    slice_size, cursor = job.global_batch_size // WORKER_COUNT, 0
    select_times_s, read_times_s = [], []
    for step in range(1, TIMED_STEP_COUNT + 1):
        start_s = time.perf_counter()
        samples = schedule.select_samples(step, cursor)
        assert samples.samples_hash
        selected_s = time.perf_counter()
        source.read_batch(samples.get_indices(0, slice_size))
        read_times_s.append(time.perf_counter() - selected_s)
        select_times_s.append(selected_s - start_s)
        cursor = samples.next_cursor
    start_s = time.perf_counter()
    schedule.find_cursor(JOB_STEP_COUNT)
    return {
        "find_last_cursor_s": round(time.perf_counter() - start_s, 3),
        "select_us": round(statistics.median(select_times_s) * 1e6),
        "read_ns_per_record": round(statistics.median(read_times_s) / slice_size * 1e9),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset", type=Path, help="such as the output of benchmarks/prepare.py")
    dataset = parser.parse_args().dataset
    synthetic = SyntheticSpec(record_count=2 * 10**9, categorical_cardinalities=(10**6,) * 10)
    for name, data, spec in (
        ("synthetic", summarize_synthetic(synthetic), synthetic),
        ("dataset", read_data_summary(dataset), None),
    ):
        for batch_size in BATCH_SIZES:
            times = time_steps(build_job(data, spec, batch_size), dataset)
            print(json.dumps({"source": name, "batch_size": batch_size} | times), flush=True)


if __name__ == "__main__":
    main()
