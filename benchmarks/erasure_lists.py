"""What a long erasure list costs `prepare`: when it is given, and in the week after."""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from exactring.ingest.sources.lines import join_lines


def format_keys(numbers: np.ndarray) -> pa.Array:
    digits = pc.utf8_lpad(pa.array(numbers).cast(pa.large_string()), 12, "0")
    return pc.utf8_replace_slice(digits, 0, 0, "L")


def measure_prepare(directory: Path, name: str, options: str) -> None:
    arguments = f"prepare loans.parquet --label default --workers 4 --output {name} {options}"
    start = time.perf_counter()
    command = [sys.executable, "-m", "exactring", *arguments.split()]
    process = subprocess.Popen(command, cwd=directory, stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    process.returncode = os.waitstatus_to_exitcode(status)
    byte_count = sum(path.stat().st_size for path in (directory / name).glob("exclusions*"))
    print(
        f"{name}: exit code {process.returncode}, {time.perf_counter() - start:.1f} s, "
        f"{usage.ru_utime + usage.ru_stime:.1f} CPU s, {usage.ru_maxrss / 1e3:.0f} MB of memory, "
        f"{byte_count / 1e6:.0f} MB stored"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--values", type=int, default=2_000_000)
    parser.add_argument("--rows", type=int, default=4_000_000)
    parser.add_argument("--reader-version", type=int, default=5)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory, numbers = Path(name), np.arange(arguments.rows)
        columns = {"id": format_keys(numbers), "age": numbers % 61, "default": numbers % 7 == 0}
        pq.write_table(pa.table(columns), directory / "loans.parquet")
        for week, count in (1, arguments.values), (2, 2_000_000):
            with (directory / f"{week}.txt").open("wb") as file:
                for start in range(0, count, 1 << 18):  # a child inherits this peak of memory
                    indices = np.arange(start, min(count, start + (1 << 18)))
                    file.write(join_lines(format_keys(100 * indices + week)))
        options = f"--key id --reader-version {arguments.reader_version}"
        measure_prepare(directory, "without", options)
        measure_prepare(directory, "given", f"{options} --exclude-file id=1.txt")
        options += " --preprocessing given"
        measure_prepare(directory, "carried", options)
        measure_prepare(directory, "extended", f"{options} --exclude-file id=2.txt")


if __name__ == "__main__":
    main()
