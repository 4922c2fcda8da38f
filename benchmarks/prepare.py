"""Time `prepare` and measure its peak memory on synthetic loans, of 50 features by default.

python -m benchmarks.prepare --directory /tmp/prepare 2000000.parquet 20000000.parquet

A case is [SHAPE-]ROWS.FORMAT, such as wide-200000.csv.gz. FORMAT is parquet, csv or csv.gz.
"""

import argparse
import gzip
import io
import json
import os
import re
import shutil
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import Any

from exactring.job.spec import SyntheticSpec

SHAPES = {
    "files": "files of 10,000 rows",
    "group": "one Parquet row group",
    "keys": "four of the string columns are uniform over half as many 32-byte keys as rows",
    "text": "four columns have dates, non-ASCII keys, amounts like $1,234.50, and NA for missing",
    "wide": "400 numeric and 100 string columns",
}
DEFAULT_CASES = ["2000000.parquet", "20000000.parquet", "1000000.csv", "10000000.csv"]
CARDINALITIES = (5, 12, 50, 50, 300, 1000, 1000, 10_000, 100_000, 1_000_000)
NUMERIC_COLUMN_COUNT = 40
_CASE = re.compile(rf"(?:({'|'.join(SHAPES)})-)?(\d+)\.(parquet|csv|csv\.gz)")
# As for an input whose parsed rows exceed a quarter of the memory.
_UNCACHED_PROGRAM = """
import runpy
from exactring.system.imports import shorten_imports
with shorten_imports():
    from exactring.ingest.scan import parsed_rows
parsed_rows.MAX_CACHE_BYTES = 0
runpy.run_module("exactring", run_name="__main__")
"""
_API_PROGRAM = """
import json, sys, time
import pyarrow.parquet
from exactring import api
table = pyarrow.parquet.read_table(sys.argv[1])
start_s = time.perf_counter()
result = api.prepare(table, sys.argv[2], label="default", workers=int(sys.argv[3]))
summary = {"record_count": result.manifest.record_count, "dataset_hash": result.dataset_hash}
print(json.dumps(summary | {"wall_s": time.perf_counter() - start_s}))
"""


def build_table(shape: str | None, row_count: int, start: int, stop: int) -> Any:
    import numpy as np
    import pyarrow as pa

    from exactring.data.synthetic_files import build_synthetic_loans
    from exactring.datasets.synthetic import SyntheticSource

    factor = 10 if shape == "wide" else 1
    spec = SyntheticSpec(
        record_count=row_count,
        numeric_column_count=NUMERIC_COLUMN_COUNT * factor,
        categorical_cardinalities=CARDINALITIES * factor,
    )
    table = build_synthetic_loans(SyntheticSource(spec), start, min(stop, row_count))
    columns = dict(zip(table.column_names, table.columns, strict=True))
    generator = np.random.default_rng(start)
    if shape == "keys":
        for index in range(4):
            keys = generator.integers(row_count // 2, size=len(table)).tolist()
            columns[f"category_{index}"] = [f"k{key * 0x9E3779B97F4A7C15:031x}" for key in keys]
    if shape == "text":
        days = np.datetime64("2010-01-01") + generator.integers(5000, size=len(table))
        amounts = [table[f"numeric_{index}"].to_pylist() for index in (1, 2)]
        columns["numeric_0"] = [f"{day:%d/%m/%Y}" for day in days.tolist()]
        columns["numeric_1"] = [None if value is None else f"${value:,.2f}" for value in amounts[0]]
        columns["numeric_2"] = [str(value or "NA") for value in amounts[1]]
        columns["category_7"] = [f"Zürich {key}" for key in table["category_7"].to_pylist()]
    return pa.table(columns)


def write_input(path: Path, shape: str | None, row_count: int, suffix: str) -> None:
    import pyarrow as pa
    import pyarrow.csv
    import pyarrow.parquet as pq

    part_size = 10_000 if shape == "files" else 1 << 16

    def build_part(start: int) -> Any:
        table, buffer = build_table(shape, row_count, start, start + part_size), io.BytesIO()
        if suffix != "parquet":
            options = pyarrow.csv.WriteOptions(include_header=start == 0 or shape == "files")
            pyarrow.csv.write_csv(table, buffer, options)
        elif shape == "files":
            pq.write_table(table, buffer)
        else:
            return table
        return gzip.compress(buffer.getvalue(), 6) if suffix == "csv.gz" else buffer.getvalue()

    with ThreadPoolExecutor() as executor:
        parts = executor.map(build_part, range(0, row_count, part_size))
        if shape == "files":
            path.mkdir()
            for index, content in enumerate(parts):
                (path / f"part-{index}.{suffix}").write_bytes(content)
        elif suffix == "parquet":
            group_size = row_count if shape == "group" else part_size
            pq.write_table(pa.concat_tables(parts), path, row_group_size=group_size)
        else:
            with path.open("wb") as file:
                file.writelines(parts)
    os.sync()  # or the timed fsync would wait for the input


def time_prepare(
    path: Path, worker_count: int, uses_api: bool, uses_cache: bool
) -> dict[str, object]:
    """Run the command in a new process, so that start-up, fsync and peak memory all count."""
    output = path.with_name("benchmark.dataset")
    shutil.rmtree(output, ignore_errors=True)
    command = ["-m", "exactring", "prepare", str(path), "--label", "default"]
    command += ["--output", str(output), "--workers", str(worker_count), "--json"]
    if not uses_cache:
        command[:2] = ["-c", _UNCACHED_PROGRAM]
    if uses_api:
        command = ["-c", _API_PROGRAM, str(path), str(output), str(worker_count)]
    start_s = time.perf_counter()
    with subprocess.Popen([sys.executable, *command], stdout=subprocess.PIPE) as process:
        assert process.stdout is not None
        summary = json.loads(process.stdout.read())
        usage = os.wait4(process.pid, 0)[2]
    wall_s = summary.get("wall_s", time.perf_counter() - start_s)
    return {
        "case": path.name,
        "rows_per_second": round(summary["record_count"] / wall_s),
        "wall_s": round(wall_s, 2),
        "cpu_s": round(usage.ru_utime + usage.ru_stime, 1),
        "peak_mib": usage.ru_maxrss >> 10,
        "dataset_hash": summary["dataset_hash"][:12],
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="; ".join(map(": ".join, SHAPES.items()))
    )
    parser.add_argument("cases", nargs="*", default=DEFAULT_CASES)
    parser.add_argument("--directory", type=Path, required=True, help="keeps the input files")
    parser.add_argument("--api", action="store_true", help="time api.prepare on a loaded table")
    parser.add_argument("--no-row-cache", action="store_true", help="parse the input twice")
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    for case in arguments.cases:
        if (match := _CASE.fullmatch(case)) is None:
            parser.error(f"case {case!r} does not match {_CASE.pattern}")
        path = arguments.directory / case
        if not path.exists():
            # A child inherits its parent's peak memory, so this process has to stay small.
            with ProcessPoolExecutor(1) as executor:
                executor.submit(write_input, path, match[1], int(match[2]), match[3]).result()
        for _ in range(arguments.repeats):
            modes = arguments.api, not arguments.no_row_cache
            print(json.dumps(time_prepare(path, arguments.workers, *modes)), flush=True)


if __name__ == "__main__":
    main()
