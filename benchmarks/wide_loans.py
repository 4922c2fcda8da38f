"""Write synthetic loans of 40 numeric and 11 categorical features as a Delta Lake table.

    python -m benchmarks.wide_loans OUTPUT ROW_COUNT [--scheduler ADDRESS]
    exactring prepare OUTPUT/table --label default --key loan_id --key opened \\
        --exclude-file loan_id=OUTPUT/erasures.txt --output DATASET

OUTPUT is a directory or s3://BUCKET/PATH. erasures.txt has 0.1% of the identifiers, and
held-out.parquet the rows that follow the table's. A row depends only on the seed and its index.
An interrupted command keeps its files, and continues when it is repeated.
"""

import argparse
import itertools
import json
import multiprocessing
import os
import time
from collections.abc import Iterator
from concurrent.futures import Executor, ProcessPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from exactring.object_store import S3Path, parse_path
from exactring.object_store.client import open_client
from exactring.system.files import write_durably

ERASURE_INTERVAL = 1000  # each run of this many rows has one erased row
NUMERIC_COLUMN_COUNT = 40
CARDINALITIES = (
    *(50, 200, 1000, 5000, 20_000),
    *(100_000, 500_000, 1_500_000, 3_000_000, 5_000_000, 8_000_000),
)
BLOCK_ROW_COUNT = 1 << 17  # rows per random stream, and per row group
ROWS_PER_DAY = 1_430_000  # seven days are 0.5% of 2 billion rows
FIRST_DAY = np.datetime64("2021-01-01")
MISSING_SHARE = 0.05  # in every fourth numeric column
KEY_MULTIPLIER = 2_654_435_761  # a prime, so it permutes the ranks below each cardinality
DIGIT_GROUPS = np.array([b"%04d" % number for number in range(10_000)]).view(np.uint32)


def format_identifiers(prefix: bytes, numbers: np.ndarray, group_count: int) -> pa.Array:
    """Return prefix followed by each of numbers, padded to 4 * group_count digits."""
    digits = np.empty((len(numbers), group_count), np.uint32)
    for group_index in reversed(range(group_count)):
        quotients = numbers // 10_000
        digits[:, group_index] = DIGIT_GROUPS[numbers - quotients * 10_000]
        numbers = quotients
    prefixes = np.broadcast_to(np.frombuffer(prefix, np.uint8), (len(digits), len(prefix)))
    content = np.hstack([prefixes, digits.view(np.uint8)])
    offsets = np.arange(len(content) + 1, dtype=np.int32) * content.shape[1]
    return pa.StringArray.from_buffers(len(content), pa.py_buffer(offsets), pa.py_buffer(content))


def convert_factor(column_index: int, factor: np.ndarray) -> tuple[str, np.ndarray]:
    """Return a column kind and its values, which are monotonic in the standard normal factor."""
    match column_index % 5:
        case 0:
            return "amount", np.rint(np.exp(13 + 0.8 * factor)).astype(np.float64) / 100
        case 1:
            return "ratio", np.rint(1000 / (1 + np.exp(-factor))).astype(np.float64) / 1000
        case 2:
            return "score", np.clip(680 + 60 * factor, 300, 850).astype(np.int32)
        case 3:
            return "count", np.exp(factor).astype(np.int32)
        case _:
            return "rate", np.rint(np.exp(6.5 + 0.3 * factor)) / 100


def compute_key_effects(column_index: int, ranks: np.ndarray) -> np.ndarray:
    """Return a pseudorandom effect in [-1, 1) for each of ranks, the same for every seed."""
    bits = (ranks.astype(np.uint32) + np.uint32(column_index + 1 << 24)) * np.uint32(0x9E3779B1)
    bits = (bits ^ bits >> 15) * np.uint32(0x85EBCA6B)
    return (bits >> 16).astype(np.float32) / 32_768 - 1


def generate_block(seed: int, block_index: int) -> pa.Table:
    """Return the BLOCK_ROW_COUNT rows from index block_index * BLOCK_ROW_COUNT."""
    return generate_block_with_logits(seed, block_index)[0]


def generate_block_with_logits(seed: int, block_index: int) -> tuple[pa.Table, np.ndarray]:
    """Return the rows of generate_block, and the true log-odds of their defaults."""
    generator = np.random.default_rng([seed, block_index])
    indices = block_index * BLOCK_ROW_COUNT + np.arange(BLOCK_ROW_COUNT)
    columns = {
        "loan_id": format_identifiers(b"L", indices, 3),
        "opened": pa.array(FIRST_DAY + indices // ROWS_PER_DAY),
    }
    factors = generator.standard_normal((NUMERIC_COLUMN_COUNT, BLOCK_ROW_COUNT), np.float32)
    for column_index, factor in enumerate(factors):
        kind, values = convert_factor(column_index, factor)
        is_missing = None
        if column_index % 4 == 3:
            is_missing = generator.random(BLOCK_ROW_COUNT, np.float32) < MISSING_SHARE
        columns[f"{kind}_{column_index:02}"] = pa.array(values, mask=is_missing)

    logits = -4.6 + 0.4 * factors[0] + 0.6 * factors[1] - 0.8 * factors[2] + 0.3 * factors[3]
    logits += 0.5 * factors[4] * factors[5] + 0.1 * factors[8:20].sum(axis=0)
    logits += (factors[6] > 1) & (factors[7] < 0)
    for column_index, cardinality in enumerate(CARDINALITIES):
        # Zipf's law with exponent 1: rank k has a probability proportional to about 1 / (k + 1).
        exponents = generator.random(BLOCK_ROW_COUNT) * np.log(cardinality + 1)
        ranks = np.exp(exponents).astype(np.int64) - 1
        prefix = b"K%c" % (ord("A") + column_index)
        keys = format_identifiers(prefix, ranks * KEY_MULTIPLIER % cardinality, 2)
        columns[f"category_{column_index:02}"] = keys
        effects = compute_key_effects(column_index, ranks)
        logits += 0.35 * effects
        if column_index == 0:
            logits += 0.5 * effects * factors[1]
    columns["default"] = pa.array(logits > generator.logistic(size=BLOCK_ROW_COUNT))
    return pa.table(columns), logits


def write_content(name: str, content: bytes) -> None:
    """The file appears only when it is complete."""
    if isinstance(path := parse_path(name), S3Path):
        path.write_bytes(content)
    else:
        path.parent.mkdir(parents=True, exist_ok=True)
        write_durably(path, content)


def write_rows(name: str, seed: int, start: int, stop: int, keeps_existing: bool) -> int:
    """Write the rows with indices from start up to stop as Parquet. Return the file's size."""
    if keeps_existing and (path := parse_path(name)).is_file():
        return path.stat().st_size
    sink, writer = pa.BufferOutputStream(), None
    while start < stop:
        block_index, offset = divmod(start, BLOCK_ROW_COUNT)
        table = generate_block(seed, block_index).slice(offset, stop - start)
        if writer is None:
            names = [name for name in table.schema.names if not name.startswith(("loan", "amount"))]
            writer = pq.ParquetWriter(sink, table.schema, compression="zstd", use_dictionary=names)
        writer.write_table(table)
        start += table.num_rows
    writer.close()
    write_content(name, content := sink.getvalue().to_pybytes())
    return len(content)


def write_erasures(name: str, seed: int, row_count: int) -> None:
    starts = np.arange(0, row_count, ERASURE_INTERVAL)
    indices = starts + np.random.default_rng([seed, 0, 1]).integers(
        ERASURE_INTERVAL, size=len(starts)
    )
    identifiers = format_identifiers(b"L", indices[indices < row_count], 3).to_pylist()
    write_content(name, "".join(f"{identifier}\n" for identifier in identifiers).encode())


def build_storage_options(root: Path) -> dict[str, str]:
    """Give deltalake the endpoint and the credentials of boto3, so that it looks for no others."""
    if not isinstance(root, S3Path):
        return {}
    import boto3

    with open_client(str(root)) as client:
        options = {
            "aws_endpoint_url": client.meta.endpoint_url,
            "aws_region": client.meta.region_name,
            "allow_http": "true",
        }
        if bundle := os.environ.get("AWS_CA_BUNDLE"):
            options["certificate_path"] = bundle
        if (credentials := boto3.Session().get_credentials()) is None:
            return options | {"aws_skip_signature": "true"}
        keys = credentials.get_frozen_credentials()
    options |= {"aws_access_key_id": keys.access_key, "aws_secret_access_key": keys.secret_key}
    return options | ({"aws_session_token": keys.token} if keys.token else {})


def commit_table(location: str, files: list[tuple[str, int, int]]) -> None:
    """Make files the table's only ones. Each has a relative path, a size and a row count."""
    from deltalake import DeltaTable, Schema
    from deltalake.transaction import AddAction, create_table_with_add_actions

    actions = [
        AddAction(name, size, {}, time.time_ns() // 10**6, True, json.dumps({"numRecords": count}))
        for name, size, count in files
    ]
    schema = Schema.from_arrow(generate_block(0, 0).schema)
    options = build_storage_options(parse_path(location))
    if not DeltaTable.is_deltatable(location, options):
        create_table_with_add_actions(location, schema, actions, storage_options=options)
        return
    paths = DeltaTable(location, storage_options=options).get_add_actions()["path"].to_pylist()
    if sorted(paths) != [action.path for action in actions]:
        raise SystemExit(f"{location} is a table of other files; choose another output")


@contextmanager
def open_executor(scheduler: str | None, worker_count: int) -> Iterator[Executor]:
    if scheduler is None:
        with ProcessPoolExecutor(worker_count, multiprocessing.get_context("spawn")) as executor:
            yield executor
        return
    from distributed import Client

    with Client(scheduler) as client, client.get_executor(retries=3) as executor:
        yield executor


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("output")
    parser.add_argument("row_count", type=int)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--file-rows", type=int, default=4 * BLOCK_ROW_COUNT)
    parser.add_argument("--held-out-rows", type=int, default=1_000_000)
    parser.add_argument("--scheduler", help="the address of a Dask scheduler")
    parser.add_argument("--workers", type=int, default=len(os.sched_getaffinity(0)))
    options = parser.parse_args()
    if min(options.row_count, options.file_rows, options.held_out_rows) < 1:
        parser.error("row_count, --file-rows and --held-out-rows must be at least 1")
    output, seed, row_count = parse_path(options.output).absolute(), options.seed, options.row_count
    bounds = itertools.pairwise([*range(0, row_count, options.file_rows), row_count])
    ranges = {f"part-{start:012}-{stop}-{seed}.parquet": (start, stop) for start, stop in bounds}
    start_s = time.perf_counter()
    with open_executor(options.scheduler, options.workers) as executor:
        held_out = row_count, row_count + options.held_out_rows
        tasks = [(f"{output}/held-out.parquet", seed, *held_out, False)]
        tasks += [(f"{output}/table/{name}", seed, *rows, True) for name, rows in ranges.items()]
        results = executor.map(write_rows, *zip(*tasks, strict=True))
        write_erasures(f"{output}/erasures.txt", seed, row_count)
        _, *sizes = results
    files = zip(ranges, sizes, (stop - start for start, stop in ranges.values()), strict=True)
    commit_table(f"{output}/table", list(files))
    duration_s = time.perf_counter() - start_s
    print(f"{row_count} rows in {len(sizes)} files of {sum(sizes)} bytes, in {duration_s:.1f} s")


if __name__ == "__main__":
    main()
