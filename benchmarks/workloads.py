"""The benchmark workloads, and their job files."""

import argparse
import subprocess
import sys
import tempfile
from dataclasses import dataclass, replace
from decimal import Decimal
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from exactring.job import job_file
from exactring.job.spec import Job, SyntheticSpec

EMBEDDING_SIZE = 16
PREPARED_RECORD_COUNT = 4_000_000


@dataclass(frozen=True)
class Workload:
    hidden_sizes: tuple[int, ...]
    numeric_column_count: int = 40
    cardinalities: tuple[int, ...] = ()
    batch_size: int = 4096
    default_rate: str = "0.03"
    record_count: int = 2_000_000_000
    is_prepared: bool = False  # read from the output of `prepare`, not from the synthetic source


_DENSE = Workload((2048,) * 6, numeric_column_count=128)
_FIVE_MILLION = Workload((2048, 1024, 1024), cardinalities=(50, 1000, 100_000))
_SMALL_CARDINALITIES = (50, 200, 1000, 5000, 20_000)

WORKLOADS = {
    "dense": _DENSE,
    "embedding": Workload(
        (1024, 1024, 1024, 512),
        cardinalities=(*_SMALL_CARDINALITIES, 50_000, 100_000, 250_000, 500_000, 10**6, 10**6),
        record_count=PREPARED_RECORD_COUNT,
        is_prepared=True,
    ),
    "weekly": Workload(
        (2048, 2048, 2048, 512),
        cardinalities=(
            *_SMALL_CARDINALITIES,
            *(100_000, 500_000, 1_500_000, 3_000_000, 5_000_000, 8_000_000),
        ),
        batch_size=65_536,
    ),
    "small-step": Workload(
        (256, 128), cardinalities=(50, 1000, 5000, 100_000, 200_000), batch_size=100
    ),
    "5m": _FIVE_MILLION,
    "50m": Workload((512, 256), cardinalities=(*_SMALL_CARDINALITIES, *[10**6] * 3)),
    # Shapes that no kernel is tuned to.
    "odd-widths": Workload((1999, 1031, 777, 65), 37, (7, 1009, 65_537), batch_size=4099),
    "high-default-rate": replace(_DENSE, default_rate="0.2"),
    "tiny-batch": replace(_DENSE, batch_size=100),
    "huge-batch": replace(_FIVE_MILLION, batch_size=2_097_152),
}


def get_workload(name: str, batch_size: int | None = None) -> Workload:
    workload = WORKLOADS[name]
    return replace(workload, batch_size=batch_size or workload.batch_size)


def draw_zipf_keys(generator: np.random.Generator, cardinality: int, count: int) -> NDArray:
    """Return count keys below cardinality; key k has a probability near 1 / (k + 1)."""
    return ((cardinality + 1) ** generator.random(count)).astype(np.int64) - 1


def write_parquet(workload: Workload, path: Path) -> None:
    generator = np.random.default_rng(0)
    row_count = workload.record_count
    columns = {
        f"numeric_{index}": generator.standard_normal(row_count, np.float32)
        for index in range(workload.numeric_column_count)
    }
    for index, cardinality in enumerate(workload.cardinalities):
        keys = draw_zipf_keys(generator, cardinality, row_count)
        # Every key occurs at least once, so that the vocabulary has the stated cardinality.
        keys[:cardinality] = np.arange(cardinality)
        columns[f"category_{index}"] = generator.permutation(keys)
    score = columns["numeric_0"] * columns["numeric_1"] + columns["numeric_2"]
    score += columns["category_0"] % 5 / 4 + generator.logistic(size=row_count)
    columns["default"] = score > np.quantile(score, 1 - float(workload.default_rate))
    pq.write_table(pa.table(columns), path, row_group_size=1 << 17)


def prepare_dataset(workload: Workload, dataset_path: Path) -> None:
    parquet_path = dataset_path.with_suffix(".parquet")
    write_parquet(workload, parquet_path)
    command = [sys.executable, "-m", "exactring", "prepare", str(parquet_path)]
    command += ["--label", "default", "--output", str(dataset_path), "--min-category-count", "1"]
    for index in range(len(workload.cardinalities)):
        command += ["--categorical", f"category_{index}"]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    parquet_path.unlink()


def write_job_file(
    name: str,
    directory: Path,
    batch_size: int | None = None,
    step_count: int = 40_000,
    learning_rate: str | None = None,
    numerics_version: int = 2,
    backward_sampling: bool = True,
) -> Path:
    """Write the job file of workload name into directory, and its dataset if that is missing.

    A version 1 file for the synthetic source has no numerics_version, so every release reads it.
    """
    workload = get_workload(name, batch_size)
    directory.mkdir(parents=True, exist_ok=True)
    if workload.is_prepared:
        dataset_path = directory / f"{name}.dataset"
        if not dataset_path.exists():
            prepare_dataset(workload, dataset_path)
        data_section = f'[data]\npath = "{dataset_path.name}"'
    else:
        data_section = (
            f"[data.synthetic]\nrecord_count = {workload.record_count}\n"
            f"numeric_column_count = {workload.numeric_column_count}\n"
            f"categorical_cardinalities = {list(workload.cardinalities)}\n"
            f"default_rate = {workload.default_rate}"
        )
    job_path = directory / f"{name}-{workload.batch_size}.toml"
    has_version = numerics_version > 1 or workload.is_prepared
    optimizer_keys = [f"learning_rate = {learning_rate}\n"] if learning_rate else []
    if numerics_version > 1 and not backward_sampling:
        optimizer_keys.append("backward_sampling = false\n")
    job_path.write_text(
        (f"numerics_version = {numerics_version}\n" if has_version else "")
        + f"seed = 7\nsteps = {step_count}\nglobal_batch_size = {workload.batch_size}\n\n"
        f"{data_section}\n\n"
        f"[model]\nhidden_sizes = {list(workload.hidden_sizes)}\n"
        f"embedding_size = {EMBEDDING_SIZE}\n"
        + ("".join(["\n[optimizer]\n", *optimizer_keys]) if optimizer_keys else "")
    )
    return job_path


def build_job(
    workload: Workload,
    seed: int = 0,
    step_count: int = 40_000,
    numerics_version: int = 2,
    optimizer: dict[str, Any] | None = None,
) -> Job:
    """Return the job of workload on the synthetic source, without writing a file."""
    spec = SyntheticSpec(
        record_count=workload.record_count,
        seed=seed,
        numeric_column_count=workload.numeric_column_count,
        categorical_cardinalities=workload.cardinalities,
        default_rate=Decimal(workload.default_rate),
    )
    sections = job_file.JobFile(
        numerics_version=numerics_version,
        seed=seed,
        steps=step_count,
        global_batch_size=workload.batch_size,
        data=job_file.DataSection(synthetic=spec),
        model=job_file.ModelSection(hidden_sizes=workload.hidden_sizes),
        optimizer=msgspec.convert(optimizer or {}, job_file.OptimizerSection),
    )
    return job_file.resolve_job(sections, job_file.summarize_synthetic(spec), ())


def add_directory_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--directory",
        type=Path,
        default=Path(tempfile.gettempdir(), "exactring-benchmarks"),
        help="on a real disk; keeps datasets between calls",
    )


def add_job_options(parser: argparse.ArgumentParser) -> None:
    """Add the options that get_job_settings reads."""
    parser.add_argument("--numerics-version", type=int, choices=(1, 2, 3), default=2)
    parser.add_argument(
        "--backward-sampling",
        action=argparse.BooleanOptionalAction,
        default=True,
        help="version 2 only",
    )
    parser.add_argument(
        "--learning-rate", help="in version 1, 0.00001 keeps the units of wide layers active"
    )


def get_job_settings(options: argparse.Namespace) -> dict[str, Any]:
    """Return the keyword arguments of write_job_file for the options of add_job_options."""
    names = "learning_rate", "numerics_version", "backward_sampling"
    return {name: getattr(options, name) for name in names}


def main() -> None:
    parser = argparse.ArgumentParser(description="Write a workload's job file and print its path.")
    parser.add_argument("workload", choices=WORKLOADS)
    parser.add_argument("--output", type=Path, required=True, help="directory of the job file")
    parser.add_argument("--batch-size", type=int)
    parser.add_argument("--steps", type=int, default=40_000)
    add_job_options(parser)
    options = parser.parse_args()
    settings = options.batch_size, options.steps
    print(write_job_file(options.workload, options.output, *settings, **get_job_settings(options)))


if __name__ == "__main__":
    main()
