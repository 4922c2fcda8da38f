"""Prepare generated loans that no disk could hold as files, and report time, memory and size.

python -m benchmarks.prepare_stream --rows 2000000000 --output /data/loans.dataset

Each pass generates the rows again, so the times include generating them once or twice. Like any
table in memory, the input has no file hash: the command cannot resume, nor can `rebuild` repeat it.
"""

import argparse
import json
import resource
import time
from dataclasses import dataclass, replace
from pathlib import Path

import pyarrow as pa

from exactring.data.synthetic_files import LABEL_NAME, build_synthetic_loans
from exactring.datasets.synthetic import SyntheticSource
from exactring.ingest.options import ColumnFilter, PrepareOptions
from exactring.ingest.prepare import prepare_dataset
from exactring.ingest.tables.sources import Source
from exactring.job.spec import SyntheticSpec


@dataclass(frozen=True)
class GeneratedTable:
    """The part of pa.Table that the reader uses. A slice is generated when it is taken."""

    source: SyntheticSource
    num_rows: int
    schema: pa.Schema

    @property
    def num_columns(self) -> int:
        return len(self.schema)

    def select(self, indices: list[int]) -> "GeneratedTable":
        return replace(self, schema=pa.schema(map(self.schema.field, indices)))

    def get_total_buffer_size(self) -> int:
        return 8 * self.num_rows * self.num_columns

    def slice(self, start: int, row_count: int) -> pa.Table:
        table = build_synthetic_loans(self.source, start, min(start + row_count, self.num_rows))
        return table.select(self.schema.names)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, required=True)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--numeric-columns", type=int, default=4)
    parser.add_argument("--cardinalities", type=int, nargs="*", default=[50, 50_000])
    parser.add_argument("--exclude", nargs="*", default=[], help="keys of category_0, such as K7")
    parser.add_argument("--key", nargs="*", default=[], help="as prepare --key")
    parser.add_argument("--workers", type=int, default=16)
    arguments = parser.parse_args()
    spec = SyntheticSpec(
        record_count=arguments.rows,
        numeric_column_count=arguments.numeric_columns,
        categorical_cardinalities=tuple(arguments.cardinalities),
    )
    source = SyntheticSource(spec, 2)
    table = GeneratedTable(source, arguments.rows, build_synthetic_loans(source, 0, 1).schema)
    filters = [ColumnFilter(column="category_0", values=arguments.exclude)]
    options = PrepareOptions(
        label=LABEL_NAME,
        keys=arguments.key,
        categorical=arguments.key,
        excluded_filters=filters if arguments.exclude else [],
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
