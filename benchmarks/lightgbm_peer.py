"""Tune LightGBM on the training rows of a table, then fit it to all of them and score the rest."""

import time
from collections.abc import Sequence
from typing import Any, NamedTuple

import lightgbm
import numpy as np
import optuna
import pandas as pd
from numpy.typing import NDArray

FOLD_COUNT = 4
MAX_CROSS_VALIDATED_ROW_COUNT = 10_000  # larger tables are tuned on one fold
MAX_TUNING_ROW_COUNT = 1_000_000  # larger tables are tuned on their first rows
STOPPING_ROW_COUNT = 400_000  # and their final fit holds these out, to choose its rounds again
MAX_ROUND_COUNT = 3000
EARLY_STOPPING_ROUND_COUNT = 40


class Tuning(NamedTuple):
    parameters: dict[str, Any]
    round_count: int
    validation_auc: float


class Fit(NamedTuple):
    logits: NDArray[np.float64]
    duration_s: float


def suggest_parameters(trial: optuna.Trial, row_count: int) -> dict[str, Any]:
    min_learning_rate = 0.01 if row_count < 100_000 else 0.03
    return {
        "learning_rate": trial.suggest_float("learning_rate", min_learning_rate, 0.2, log=True),
        "num_leaves": trial.suggest_int("num_leaves", 4, 256, log=True),
        "min_data_in_leaf": trial.suggest_int(
            "min_data_in_leaf", 3, min(2000, row_count // 10), log=True
        ),
        "feature_fraction": trial.suggest_float("feature_fraction", 0.2, 1),
        "bagging_fraction": trial.suggest_float("bagging_fraction", 0.5, 1),
        "bagging_freq": 1,
        "lambda_l2": trial.suggest_float("lambda_l2", 0.001, 100, log=True),
        "cat_smooth": trial.suggest_float("cat_smooth", 1, 300, log=True),
        "cat_l2": trial.suggest_float("cat_l2", 1, 100, log=True),
        "min_data_per_group": trial.suggest_int("min_data_per_group", 10, 1000, log=True),
    }


def build_fixed_parameters(thread_count: int) -> dict[str, Any]:
    return {
        "objective": "binary",
        "metric": "auc",
        "num_threads": thread_count,
        "feature_pre_filter": False,
        "verbosity": -1,
    }


def tune_parameters(
    features: pd.DataFrame,
    labels: NDArray,
    trial_count: int,
    thread_count: int,
    constraints: Sequence[int] = (),
    is_fraction: bool = False,
) -> Tuning:
    """Return the best of trial_count trials by validation AUC, with its early-stopped rounds.

    constraints has 1, -1 or 0 for each column: increasing, decreasing or free. If is_fraction,
    the negated squared error stands for the AUC.
    """
    features, labels = features[:MAX_TUNING_ROW_COUNT], labels[:MAX_TUNING_ROW_COUNT]
    fixed = build_fixed_parameters(thread_count)
    dataset = lightgbm.Dataset(features, labels, params=fixed, free_raw_data=False)
    row_folds = np.arange(len(labels)) % FOLD_COUNT
    fold_count = FOLD_COUNT if len(labels) <= MAX_CROSS_VALIDATED_ROW_COUNT else 1
    folds = [
        (np.flatnonzero(row_folds != fold), np.flatnonzero(row_folds == fold))
        for fold in range(fold_count)
    ]
    tunings = []

    def run_trial(trial: optuna.Trial) -> float:
        parameters = suggest_parameters(trial, len(labels))
        if constraints:
            parameters["monotone_constraints"] = list(constraints)
        if is_fraction:
            parameters |= {"objective": "cross_entropy", "metric": "l2"}
        stopping = lightgbm.early_stopping(EARLY_STOPPING_ROUND_COUNT, verbose=False)
        history = lightgbm.cv(
            fixed | parameters, dataset, MAX_ROUND_COUNT, folds=folds, callbacks=[stopping]
        )
        aucs = -np.array(history["valid l2-mean"]) if is_fraction else history["valid auc-mean"]
        tunings.append(Tuning(parameters, len(aucs), float(aucs[-1])))
        return tunings[-1].validation_auc

    optuna.logging.set_verbosity(optuna.logging.WARNING)
    study = optuna.create_study(direction="maximize", sampler=optuna.samplers.TPESampler(seed=0))
    study.optimize(run_trial, trial_count)
    return max(tunings, key=lambda tuning: tuning.validation_auc)


def fit_and_score(
    features: pd.DataFrame,
    labels: NDArray,
    test_features: pd.DataFrame,
    tuning: Tuning,
    thread_count: int,
) -> Fit:
    """Fit all rows. The duration leaves out binning, as that of `train` leaves out `prepare`."""
    parameters = build_fixed_parameters(thread_count) | tuning.parameters
    is_large = len(labels) > 2 * MAX_TUNING_ROW_COUNT
    count = len(labels) - STOPPING_ROW_COUNT * is_large
    dataset = lightgbm.Dataset(features[:count], labels[:count], params=parameters).construct()
    rounds: dict[str, Any] = {"num_boost_round": tuning.round_count}
    if is_large:
        rounds = {
            "num_boost_round": MAX_ROUND_COUNT,
            "valid_sets": [dataset.create_valid(features[count:], labels[count:]).construct()],
            "callbacks": [lightgbm.early_stopping(EARLY_STOPPING_ROUND_COUNT, verbose=False)],
        }
    start_s = time.perf_counter()
    booster = lightgbm.train(parameters, dataset, **rounds)
    duration_s = time.perf_counter() - start_s
    logits = booster.predict(test_features, raw_score=True, num_threads=thread_count)
    return Fit(np.asarray(logits), duration_s)
