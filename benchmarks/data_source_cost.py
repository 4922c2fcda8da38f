"""Time training on the synthetic source, and on its records as a local and an s3:// dataset.

python -m benchmarks.data_source_cost 5m:65536:60

It starts SeaweedFS. Every run has a new run directory, so its shard caches are cold. The sources
have the same distribution, so backward sampling keeps the same share of the samples.
"""

import argparse
import shlex
import tempfile
from dataclasses import replace
from pathlib import Path

import pyarrow.parquet as pq

from benchmarks.fixed_steps import parse_case, run_command, time_training
from benchmarks.workloads import add_directory_option, build_job, get_workload, write_job_file
from exactring.data.synthetic_files import LABEL_NAME, build_synthetic_loans
from exactring.datasets.synthetic import SyntheticSource
from tests.support.s3_server import BUCKET, S3Server, build_client_environment

ROW_GROUP_SIZE = 1 << 16


def prepare_synthetic_records(name: str, record_count: int, dataset_path: Path) -> None:
    job = build_job(replace(get_workload(name), record_count=record_count))
    source, parquet_path = SyntheticSource(job.synthetic, 2), dataset_path.with_suffix(".parquet")
    with pq.ParquetWriter(parquet_path, build_synthetic_loans(source, 0, 1).schema) as writer:
        for start in range(0, record_count, ROW_GROUP_SIZE):
            stop = min(start + ROW_GROUP_SIZE, record_count)
            writer.write_table(build_synthetic_loans(source, start, stop))
    options = ["--label", LABEL_NAME, "--min-category-count", 1, "--output", dataset_path]
    run_command(["prepare", parquet_path, *options])
    parquet_path.unlink()


def write_dataset_job(synthetic_job_path: Path, source_name: str, dataset: str) -> Path:
    """Write a copy of the job file that reads dataset in place of the synthetic source."""
    text = synthetic_job_path.read_text()
    prefix, suffix = text[: text.index("[data.synthetic]")], text[text.index("[model]") :]
    path = synthetic_job_path.with_suffix(f".{source_name}.toml")
    path.write_text(f'{prefix}[data]\npath = "{dataset}"\n\n{suffix}')
    return path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", type=parse_case, help="WORKLOAD:BATCH:STEPS")
    parser.add_argument("--records", type=int, default=4_000_000)
    parser.add_argument("--train-options", default="--workers 4 --machines 4")
    parser.add_argument("--repeats", type=int, default=3)
    add_directory_option(parser)
    options = parser.parse_args()
    workload, batch_size, step_count = options.case
    job_path = write_job_file(workload, options.directory, batch_size)
    dataset_path = options.directory / f"{workload}-{options.records}.dataset"
    if not dataset_path.exists():
        prepare_synthetic_records(workload, options.records, dataset_path)
    job_paths = {
        "synthetic": job_path,
        "local": write_dataset_job(job_path, "local", dataset_path.name),
        "s3": write_dataset_job(job_path, "s3", f"s3://{BUCKET}/dataset"),
    }
    with tempfile.TemporaryDirectory(dir=options.directory) as name, S3Server(Path(name)) as server:
        for path in dataset_path.iterdir():
            server.client.upload_file(str(path), BUCKET, f"dataset/{path.name}")
        environment = build_client_environment(server.client.meta.endpoint_url)
        settings = batch_size, step_count, shlex.split(options.train_options), environment
        for _ in range(options.repeats):
            for source_name, path in job_paths.items():
                timing = time_training(path, *settings)
                print(f"{source_name}: {timing.format_columns()}", flush=True)


if __name__ == "__main__":
    main()
