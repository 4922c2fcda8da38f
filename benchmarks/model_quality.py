"""Compare the unedited job of `exactring init` with tuned LightGBM, on the same split.

Rows whose index modulo 5 is 4 are test rows. Neither side sees them before it is finished.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pandas as pd
from sklearn.metrics import log_loss, roc_auc_score

from benchmarks import lightgbm_peer, weak_columns
from exactring import api
from exactring.data.synthetic_files import LABEL_NAME, write_synthetic_loans
from exactring.job.spec import SyntheticSpec

SHARED_DATA = Path(__file__).parents[2] / "shared/data"
SYNTHETIC_CARDINALITIES = (50, 1000, 100_000)
LABEL = "label"


def read_table(name: str, directory: Path) -> pd.DataFrame:
    """Return the table called name, with its 0 or 1 label in the column LABEL."""
    if name == "hmeq":
        return pd.read_csv(SHARED_DATA / "hmeq.csv").rename(columns={"BAD": LABEL})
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


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "tables",
        nargs="+",
        help=f"hmeq, cards, {', '.join(weak_columns.SHAPES)}, a count of synthetic rows, "
        f"or a Parquet file with a column {LABEL}",
    )
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--trials", type=int, default=30)
    parser.add_argument("--peer-tuning", help="as an earlier run printed it; skips the trials")
    parser.add_argument("--only", choices=("exactring", "lightgbm"))
    options = parser.parse_args()
    for name in options.tables:
        with tempfile.TemporaryDirectory() as directory:
            table = read_table(name, Path(directory))
            is_test = np.arange(len(table)) % 5 == 4
            result: dict[str, object] = {"table": name, "row_count": len(table)}
            if options.only != "lightgbm":
                result["exactring"] = measure_product(table, is_test, Path(directory), options)
            if options.only != "exactring":
                result["lightgbm"] = measure_peer(table, is_test, options)
        print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
