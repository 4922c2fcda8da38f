"""Time DuckDB and Polars on the part of `prepare` that they can do: quantiles, counts, encoding.

python -m benchmarks.prepare_peers INPUT_DIRECTORY ERASURE_FILE OUTPUT_DIRECTORY

The input is that of benchmarks.wide_loans. Nothing is validated, hashed or synced.
"""

import os
import sys
import time
from pathlib import Path

import duckdb
import numpy as np
import polars as pl

OTHER_NAMES = "loan_id", "opened", "default"
SAMPLE_SIZE = 1 << 17


def main() -> None:
    inputs, erasures, output = map(Path, sys.argv[1:])
    start_s, paths = time.monotonic(), sorted(inputs.glob("*.parquet"))
    erased = pl.read_csv(erasures, has_header=False).to_series()
    names = [name for name in pl.read_parquet_schema(paths[0]) if name not in OTHER_NAMES]
    categorical = [name for name in names if name.startswith("category")]
    numeric = [name for name in names if name not in categorical]
    database = duckdb.connect(config={"threads": len(os.sched_getaffinity(0))})
    database.register("erased", erased.to_frame("loan_id").to_arrow())
    rows = f"FROM read_parquet({[*map(str, paths)]}) ANTI JOIN erased USING (loan_id)"
    sample = database.sql(f"SELECT {', '.join(numeric)} {rows} USING SAMPLE {SAMPLE_SIZE}").pl()
    columns = []
    for name in numeric:
        edges = np.unique(np.quantile(sample[name].drop_nulls(), np.arange(1, 255) / 255))
        levels = pl.lit(pl.Series(edges)).search_sorted(pl.col(name).cast(pl.Float64))
        columns.append(levels.cast(pl.UInt8).alias(name))
    for name in categorical:
        query = f"SELECT {name} {rows} GROUP BY 1 HAVING count(*) > 1 ORDER BY count(*) DESC, 1"
        keys = pl.Enum(database.sql(query).pl().to_series())
        columns.append(pl.col(name).cast(keys, strict=False).to_physical())
    output.mkdir()
    for path in paths:
        table = pl.read_parquet(path).filter(~pl.col("loan_id").is_in(erased.implode()))
        table.select(*columns, *OTHER_NAMES).write_ipc(output / f"{path.stem}.arrow")
    print(f"{time.monotonic() - start_s:.1f} s, {time.process_time():.1f} s of processor time")


if __name__ == "__main__":
    main()
