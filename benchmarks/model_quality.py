"""Compare the unedited job of `exactring init` with tuned LightGBM, on the same splits.

A fifth of the rows are a split's test rows. Both sides are tuned again on the other rows of each.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
from sklearn.metrics import log_loss, roc_auc_score

from benchmarks import lightgbm_peer, weak_columns
from benchmarks.public_data import HMEQ_PATH, SHARED_DATA
from exactring import api
from exactring.data.synthetic_files import LABEL_NAME, write_synthetic_loans
from exactring.job.spec import SyntheticSpec

SYNTHETIC_CARDINALITIES = (50, 1000, 100_000)
LABEL = "label"
FOLD_COUNT = 5


def read_table(name: str, directory: Path) -> pd.DataFrame:
    """Return the table called name, with its 0 or 1 label in the column LABEL."""
    if name == "hmeq":
        return pd.read_csv(HMEQ_PATH).rename(columns={"BAD": LABEL})
    if name == "cards":
        table = pd.read_csv(SHARED_DATA / "credit_cards.csv", header=1).drop(columns="ID")
        return table.rename(columns={"default payment next month": LABEL})
    if name in weak_columns.SHAPES:
        return weak_columns.build_table(name)
    if not name.isdigit():
        return pd.read_parquet(name)
    spec = SyntheticSpec(record_count=int(name), categorical_cardinalities=SYNTHETIC_CARDINALITIES)
    write_synthetic_loans(directory / "all.parquet", spec, numerics_version=2)
    return pd.read_parquet(directory / "all.parquet").rename(columns={LABEL_NAME: LABEL})


def choose_test_rows(row_count: int, split: int) -> np.ndarray:
    """Return a mask. Every FOLD_COUNT splits test each row once; split 0 tests every fifth row."""
    repetition, fold = divmod(split, FOLD_COUNT)
    indices = np.arange(row_count)
    if repetition:
        indices = np.random.default_rng(repetition).permutation(row_count)
    return indices % FOLD_COUNT == FOLD_COUNT - 1 - fold


def score_probabilities(labels: pd.Series, probabilities: np.ndarray) -> dict[str, float]:
    return {"auc": roc_auc_score(labels, probabilities), "loss": log_loss(labels, probabilities)}


def time_command(*arguments: object) -> float:
    start_s = time.perf_counter()
    command = [sys.executable, "-m", "exactring", *map(str, arguments)]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    return time.perf_counter() - start_s


def measure_product(
    table: pd.DataFrame, is_test: np.ndarray, directory: Path, options: argparse.Namespace
) -> dict[str, float]:
    dataset, job, run = (directory / name for name in ("dataset", "job.toml", "run"))
    api.prepare(table[~is_test].reset_index(drop=True), dataset, label=LABEL)
    time_command("compile")
    init_s = time_command("init", dataset, "--output", job)
    train_s = time_command("train", job, "--run-dir", run, "--threads", options.threads)
    probabilities = api.predict(run, table[is_test].reset_index(drop=True))
    scores = score_probabilities(table[LABEL][is_test], probabilities)
    return scores | {"tuning_s": init_s, "fit_s": train_s}


def measure_peer(
    table: pd.DataFrame, is_test: np.ndarray, options: argparse.Namespace
) -> dict[str, float]:
    features, labels = table.drop(columns=LABEL), table[LABEL].to_numpy()
    features = features.astype(dict.fromkeys(features.select_dtypes(exclude="number"), "category"))
    rows, start_s = (features[~is_test], labels[~is_test]), time.perf_counter()
    if options.peer_tuning:
        tuning = lightgbm_peer.Tuning(*json.loads(options.peer_tuning))
    else:
        tuning = lightgbm_peer.tune_parameters(*rows, options.trials, options.threads)
        print(f"--peer-tuning '{json.dumps(tuning)}'", file=sys.stderr)
    tuning_s = time.perf_counter() - start_s
    fit = lightgbm_peer.fit_and_score(*rows, features[is_test], tuning, options.threads)
    scores = score_probabilities(labels[is_test], 1 / (1 + np.exp(-fit.logits)))
    return scores | {"tuning_s": tuning_s, "fit_s": fit.duration_s}


def measure_split(name: str, split: int, options: argparse.Namespace) -> dict[str, Any]:
    with tempfile.TemporaryDirectory() as directory:
        table = read_table(name, Path(directory))
        is_test = choose_test_rows(len(table), split)
        result: dict[str, Any] = {"table": name, "row_count": len(table), "split": split}
        if options.only != "lightgbm":
            result["exactring"] = measure_product(table, is_test, Path(directory), options)
        if options.only != "exactring":
            result["lightgbm"] = measure_peer(table, is_test, options)
    return result


def summarize_splits(results: list[dict[str, Any]]) -> dict[str, float]:
    """Return the mean paired AUC difference. Splits share rows, so its error is optimistic."""
    differences = [item["exactring"]["auc"] - item["lightgbm"]["auc"] for item in results]
    return {
        "mean_difference": statistics.mean(differences),
        "standard_error": statistics.stdev(differences) / len(differences) ** 0.5,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "tables",
        nargs="+",
        help=f"hmeq, cards, {', '.join(weak_columns.SHAPES)}, a count of synthetic rows, "
        f"or a Parquet file with a column {LABEL}",
    )
    parser.add_argument("--splits", type=int, default=1)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--trials", type=int, default=30)
    parser.add_argument("--peer-tuning", help="as an earlier run printed it; skips the trials")
    parser.add_argument("--only", choices=("exactring", "lightgbm"))
    options = parser.parse_args()
    if options.peer_tuning and options.splits > 1:
        parser.error("--peer-tuning needs --splits 1: it was tuned on other splits' test rows")
    for name in options.tables:
        results = []
        for split in range(options.splits):
            results.append(measure_split(name, split, options))
            print(json.dumps(results[-1]), flush=True)
        if len(results) > 1 and not options.only:
            print(json.dumps({"table": name, **summarize_splits(results)}), flush=True)


if __name__ == "__main__":
    main()
