"""Prepare generated loans that no disk could hold as files, and report time, memory and size.

python -m benchmarks.prepare_stream --rows 2000000000 --output s3://loans/dataset --exclude A B

Beside its features, each row has the key column `servicer`: one of the letters A to Z, scattered
evenly. Each pass generates the rows again, so the times include generating them once or twice.
Like any table in memory, the input has no file hash: the command cannot resume, nor can `rebuild`
repeat it.
"""

import argparse
import json
import resource
import time
from dataclasses import dataclass, replace

import numpy as np
import pyarrow as pa

from exactring.compat.dispatch import prepare_dataset
from exactring.data.synthetic_files import LABEL_NAME, build_synthetic_loans
from exactring.datasets.synthetic import SyntheticSource
from exactring.ingest.options import ColumnFilter, PrepareOptions
from exactring.ingest.scan import parsed_rows
from exactring.ingest.sources.listing import Source
from exactring.job.spec import SyntheticSpec
from exactring.object_store import parse_path

KEY_NAME = "servicer"
_SERVICER_COUNT = 26


def generate_servicers(start: int, stop: int) -> pa.Array:
    """Return the letter of each row from start to stop, which is a hash of its index."""
    bits = np.arange(start, stop, dtype=np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    bits = (bits ^ bits >> 30) * np.uint64(0xBF58476D1CE4E5B9) >> 32
    letters = (bits * _SERVICER_COUNT >> 32).astype(np.uint8) + ord("A")
    offsets = np.arange(len(letters) + 1, dtype=np.int32)
    return pa.StringArray.from_buffers(len(letters), pa.py_buffer(offsets), pa.py_buffer(letters))


def generate_rows(source: SyntheticSource, start: int, stop: int) -> pa.Table:
    table = build_synthetic_loans(source, start, stop)
    return table.append_column(KEY_NAME, generate_servicers(start, stop))


@dataclass(frozen=True)
class GeneratedTable:
    """The part of pa.Table that the reader uses. A slice is generated when it is taken."""

    source: SyntheticSource
    num_rows: int
    schema: pa.Schema

    @property
    def num_columns(self) -> int:
        return len(self.schema)

    @property
    def nbytes(self) -> int:
        return 8 * self.num_rows * self.num_columns

    def get_total_buffer_size(self) -> int:
        return self.nbytes

    def select(self, indices: list[int]) -> "GeneratedTable":
        return replace(self, schema=pa.schema(map(self.schema.field, indices)))

    def slice(self, start: int, row_count: int) -> pa.Table:
        table = generate_rows(self.source, start, min(start + row_count, self.num_rows))
        return table.select(self.schema.names)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, required=True)
    parser.add_argument("--output", type=parse_path, required=True)
    parser.add_argument("--numeric-columns", type=int, default=4)
    parser.add_argument("--cardinalities", type=int, nargs="*", default=[50, 50_000])
    parser.add_argument("--exclude", nargs="*", default=[], help="servicers, such as A")
    parser.add_argument("--no-row-cache", action="store_true", help="generate every row twice")
    parser.add_argument("--workers", type=int, default=16)
    arguments = parser.parse_args()
    if arguments.no_row_cache:
        parsed_rows.MAX_CACHE_BYTES = 0
    spec = SyntheticSpec(
        record_count=arguments.rows,
        numeric_column_count=arguments.numeric_columns,
        categorical_cardinalities=tuple(arguments.cardinalities),
    )
    source = SyntheticSource(spec, 2)
    table = GeneratedTable(source, arguments.rows, generate_rows(source, 0, 1).schema)
    filters = [ColumnFilter(column=KEY_NAME, values=arguments.exclude)]
    options = PrepareOptions(
        label=LABEL_NAME, keys=[KEY_NAME], excluded_filters=filters if arguments.exclude else []
    )
    start_s = time.perf_counter()
    result = prepare_dataset(
        [Source("generated", "table", table)], arguments.output, options, None, arguments.workers
    )
    wall_s = time.perf_counter() - start_s
    summary = {
        "rows_per_second": round(arguments.rows / wall_s),
        "wall_s": round(wall_s, 1),
        "cpu_s": round(time.process_time(), 1),
        "peak_mib": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10,
        "dataset_bytes": sum(path.stat().st_size for path in arguments.output.iterdir()),
        "included_count": result.manifest.included_count,
        "dataset_hash": result.dataset_hash,
    }
    print(json.dumps(summary))


if __name__ == "__main__":
    main()
