"""LightGBM, and the true probabilities, on the held-out rows of benchmarks.wide_loans.

    python -m benchmarks.wide_loans_peer --rows 20000000 --parameters '{"num_leaves": 63}'

The rows are generated in memory. Those of the fit are the table's first, and those that
stop it follow them. The held-out rows follow --table-rows, as in held-out.parquet.
"""

import argparse
import json
import math
import os
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from typing import Any, NamedTuple

import lightgbm
import numpy as np
from sklearn.metrics import log_loss, roc_auc_score

from benchmarks.lightgbm_peer import build_fixed_parameters
from benchmarks.wide_loans import (
    BLOCK_ROW_COUNT,
    CARDINALITIES,
    NUMERIC_COLUMN_COUNT,
    generate_block_with_logits,
)

SEED = 1
EVALUATION_ROW_COUNT = 1_000_000
FOLD_COUNT = 10
PRIOR_DEFAULT_COUNT = 20  # shrinks a key's default rate toward that of all rows
MAX_NATIVE_KEY_COUNT = 20_000  # of a column that LightGBM splits by its keys
THREAD_COUNT = int(os.environ.get("OMP_NUM_THREADS", len(os.sched_getaffinity(0))))
FIXED_PARAMETERS = build_fixed_parameters(THREAD_COUNT) | {"metric": "binary_logloss"}


class Rows(NamedTuple):
    features: np.ndarray  # the categorical columns come last, and hold their keys' numbers
    labels: np.ndarray
    true_logits: np.ndarray


def select_rows(start: int, row_count: int, negative_share: float, block_index: int) -> Rows:
    table, logits = generate_block_with_logits(SEED, block_index)
    labels = table["default"].to_numpy()
    indices = block_index * BLOCK_ROW_COUNT + np.arange(BLOCK_ROW_COUNT) - start
    is_used = labels | (np.random.default_rng(block_index).random(len(table)) < negative_share)
    is_used &= (indices >= 0) & (indices < row_count)
    columns = [item.to_numpy()[is_used] for item in table.columns[2 : 2 + NUMERIC_COLUMN_COUNT]]
    for column in table.columns[2 + NUMERIC_COLUMN_COUNT : -1]:
        keys = np.frombuffer(column.chunk(0).buffers()[2], np.uint8).reshape(len(table), -1)
        columns.append((keys[is_used, 2:] - ord("0")) @ 10 ** np.arange(7, -1, -1))
    features = np.ascontiguousarray(np.array(columns, np.float32).T)
    return Rows(features, labels[is_used].astype(np.float32), logits[is_used])


def generate_rows(start: int, row_count: int, negative_share: float = 1.0) -> Rows:
    """Of row_count rows from start, return all defaults and a random negative_share of the rest."""
    blocks = range(start // BLOCK_ROW_COUNT, -(-(start + row_count) // BLOCK_ROW_COUNT))
    with ProcessPoolExecutor(THREAD_COUNT) as executor:
        parts = executor.map(partial(select_rows, start, row_count, negative_share), blocks)
        return Rows(*map(np.concatenate, zip(*parts, strict=True)))


def encode_keys(training: Rows, others: list[Rows], encoding: str) -> None:
    """Replace each key in place: by its rank in frequency, or by its out-of-fold default rate."""
    mean = float(training.labels.mean(dtype=np.float64))

    def encode_column(index: int) -> None:
        column, size = NUMERIC_COLUMN_COUNT + index, CARDINALITIES[index]
        keys = training.features[:, column].astype(np.int32)
        counts = np.bincount(keys, minlength=size)
        if encoding == "native":
            values = np.argsort(np.argsort(-counts, kind="stable")).astype(np.float32)
            values[values >= MAX_NATIVE_KEY_COUNT] = np.nan
            training.features[:, column] = values[keys]
        else:
            counts = counts + PRIOR_DEFAULT_COUNT / mean
            sums = np.bincount(keys, training.labels, size) + PRIOR_DEFAULT_COUNT
            values = sums / counts
            for fold in (slice(first, None, FOLD_COUNT) for first in range(FOLD_COUNT)):
                other_sums = sums - np.bincount(keys[fold], training.labels[fold], size)
                other_counts = counts - np.bincount(keys[fold], minlength=size)
                training.features[fold, column] = (other_sums / other_counts)[keys[fold]]
        for rows in others:
            rows.features[:, column] = values[rows.features[:, column].astype(np.int32)]

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(encode_column, range(len(CARDINALITIES))))


def build_datasets(options: argparse.Namespace, held_out: Rows) -> list[lightgbm.Dataset]:
    """Return the datasets of the fit and of its early stopping, and encode held_out like them."""
    share, encoding = options.negative_share, options.encoding
    training = generate_rows(0, options.rows, share)
    stopping = generate_rows(options.rows, round(EVALUATION_ROW_COUNT / share**0.5), share)
    print(f"fitting {len(training.labels)} of {options.rows} rows", flush=True)
    encode_keys(training, [stopping, held_out], encoding)
    columns = range(NUMERIC_COLUMN_COUNT, training.features.shape[1])
    settings: dict[str, Any] = {
        "categorical_feature": list(columns) if encoding == "native" else [],
        "params": FIXED_PARAMETERS,
    }
    dataset = lightgbm.Dataset(training.features, training.labels, **settings).construct()
    return [dataset, lightgbm.Dataset(stopping.features, stopping.labels, dataset, **settings)]


def print_quality(name: str, labels: np.ndarray, logits: np.ndarray) -> None:
    loss = log_loss(labels, 1 / (1 + np.exp(-logits.astype(np.float64))))
    print(f"{name}: AUC {roc_auc_score(labels, logits):.5f}, log loss {loss:.5f}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--table-rows", type=int, default=2_000_000_000)
    parser.add_argument("--rows", type=int, default=20_000_000)
    parser.add_argument("--encoding", choices=("rate", "native"), default="rate")
    parser.add_argument("--parameters", type=json.loads, default={}, help="of LightGBM, as JSON")
    parser.add_argument("--rounds", type=int, default=3000, help="at most")
    parser.add_argument("--seconds", type=float, default=math.inf, help="of the fit, at most")
    parser.add_argument("--negative-share", type=float, default=1.0, help="of rows without default")
    options = parser.parse_args()
    held_out = generate_rows(options.table_rows, EVALUATION_ROW_COUNT)
    print_quality("true probabilities", held_out.labels, held_out.true_logits)
    training, stopping = build_datasets(options, held_out)
    start_s, start_processor_s = time.perf_counter(), time.process_time()

    def stop_at_deadline(state: lightgbm.callback.CallbackEnv) -> None:
        if time.perf_counter() > start_s + options.seconds:
            raise lightgbm.EarlyStopException(state.iteration, state.evaluation_result_list)

    booster = lightgbm.train(
        FIXED_PARAMETERS | options.parameters,
        training,
        options.rounds,
        [stopping],
        callbacks=[
            lightgbm.early_stopping(50, verbose=False),
            lightgbm.log_evaluation(100),
            stop_at_deadline,
        ],
    )
    print(
        f"{booster.best_iteration} rounds in {time.perf_counter() - start_s:.0f} s, with "
        f"{time.process_time() - start_processor_s:.0f} s of processor time; log loss of the "
        f"stopping rows {booster.best_score['valid_0']['binary_logloss']:.5f}"
    )
    logits = booster.predict(held_out.features, raw_score=True, num_threads=THREAD_COUNT)
    print_quality("LightGBM", held_out.labels, logits + math.log(options.negative_share))


if __name__ == "__main__":
    main()
