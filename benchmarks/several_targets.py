"""Compare one model of nine targets with Aalen-Johansen, and with a LightGBM model for each.

Run: python -m benchmarks.several_targets DIRECTORY [--rows 200000] [--job JOB]. The LightGBM
scores in DIRECTORY are reused. The exit code is 1 if a target is outside its margin.
"""

import argparse
import shutil
import sys
import warnings
from pathlib import Path

import numpy as np
import pandas as pd
from lifelines import AalenJohansenFitter
from sklearn.metrics import roc_auc_score

from benchmarks import lightgbm_peer
from benchmarks.loan_outcomes import EVENTS, HORIZONS, TARGET_COLUMNS, generate_loans
from exactring import api
from exactring.ingest.options import PrepareOptions

TEST_ROW_COUNT, _TEST_SEED = 500_000, 2
AUC_MARGIN, SQUARED_ERROR_MARGIN = 0.002, 0.01


def build_options() -> PrepareOptions:
    return PrepareOptions(
        label=["fraud", "hardship"],
        fraction_labels=["lgd"],
        duration="months",
        event="outcome",
        horizons=HORIZONS,
    )


def estimate_incidences(rows: pd.DataFrame) -> dict[str, float]:
    """Return lifelines' estimates. It moves tied events at random, so censoring is put later."""
    codes = rows["outcome"].map({"": 0} | {name: i for i, name in enumerate(EVENTS, 1)})
    durations, estimates = rows["months"] + 0.5 * (codes == 0), {}
    for code, event in enumerate(EVENTS, 1):
        with warnings.catch_warnings(action="ignore"):
            fitter = AalenJohansenFitter(seed=0, calculate_variance=False)
            curve = fitter.fit(durations, codes, code).cumulative_density_.iloc[:, 0]
        estimates |= {f"{event}_{x}": float(curve.asof(x + 0.25)) for x in HORIZONS}
    return estimates


def derive_peer_labels(rows: pd.DataFrame, name: str) -> pd.Series:
    """Return the labels of the rows in which target name is known."""
    if name in rows:
        return rows[name].dropna()
    event, horizon = name.split("_")
    labels = (rows["outcome"] == event) & (rows["months"] <= int(horizon))
    return labels[(rows["outcome"] != "") | (rows["months"] >= int(horizon))].astype(int)


def score_peer(
    rows: pd.DataFrame, test: pd.DataFrame, name: str, trial_count: int, thread_count: int
) -> np.ndarray:
    labels = derive_peer_labels(rows, name)
    features, test = (x.drop(columns=list(TARGET_COLUMNS)) for x in (rows.loc[labels.index], test))
    tuning = lightgbm_peer.tune_parameters(
        features, labels.to_numpy(), trial_count, thread_count, is_fraction=name == "lgd"
    )
    fit = lightgbm_peer.fit_and_score(features, labels.to_numpy(), test, tuning, thread_count)
    return 1 / (1 + np.exp(-fit.logits))


def train_model(rows: pd.DataFrame, directory: Path, job: Path | None, thread_count: int) -> Path:
    for name in "dataset", "run":
        shutil.rmtree(directory / name, ignore_errors=True)
    api.prepare(rows, directory / "dataset", label=build_options())
    if job is None:
        (job := directory / "job.toml").unlink(missing_ok=True)
        api.init(directory / "dataset", job)
    api.train(job, directory / "run", threads=thread_count, dataset=directory / "dataset")
    return directory / "run"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--rows", type=int, default=200_000)
    parser.add_argument("--seed", type=int, default=1, help="Of the training rows.")
    parser.add_argument("--job", type=Path, help="Instead of the job of `init`.")
    parser.add_argument("--trials", type=int, default=15, help="Of each LightGBM model.")
    parser.add_argument("--threads", type=int, default=2)
    arguments = parser.parse_args()
    directory = arguments.directory / f"{arguments.rows}-{arguments.seed}"
    directory.mkdir(parents=True, exist_ok=True)
    rows, _ = generate_loans(arguments.rows, arguments.seed)
    test, truth = generate_loans(TEST_ROW_COUNT, _TEST_SEED)
    for name in truth:
        if not (path := directory / f"{name}.npy").exists():
            np.save(path, score_peer(rows, test, name, arguments.trials, arguments.threads))
    with api.load_model(train_model(rows, directory, arguments.job, arguments.threads)) as model:
        predictions = pd.DataFrame(model.predict(test), columns=model.target_names)
        metrics = model.evaluate(rows).metrics.targets
    is_met = True
    for name, values in truth.items():
        labels = values.dropna()
        scores = [x[labels.index] for x in (predictions[name], np.load(directory / f"{name}.npy"))]
        if name == "lgd":
            own, peer = (np.mean((item - labels) ** 2) for item in scores)
            is_met &= own <= peer * (1 + SQUARED_ERROR_MARGIN)
            print(f"{name}: squared error {own:.5f}, LightGBM {peer:.5f}, {own / peer - 1:+.1%}")
        else:
            own, peer = (roc_auc_score(labels, item) for item in scores)
            is_met &= own >= peer - AUC_MARGIN
            print(f"{name}: AUC {own:.4f}, LightGBM {peer:.4f}, {own - peer:+.4f}")
    for name, estimate in estimate_incidences(rows).items():
        print(
            f"{name} of the training rows: lifelines {estimate:.5f}, observed_rate "
            f"{metrics[name].observed_rate:.5f}, mean prediction {metrics[name].predicted_rate:.5f}"
        )
    sys.exit(not is_met)


if __name__ == "__main__":
    main()
