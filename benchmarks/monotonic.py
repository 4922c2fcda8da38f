"""Monotonic constraints: AUC beside LightGBM's, a sweep for violations, and the cost of a step.

python -m benchmarks.monotonic quality hmeq cards planted    # needs the peer requirements
python -m benchmarks.monotonic speed weekly 5m small-step
"""

import argparse
import json
import logging
import tempfile
import time
from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec
import numpy as np

from benchmarks.workloads import build_job, get_workload
from exactring import api
from exactring.datasets.source import open_source
from exactring.job.arrays import Batch
from exactring.job.spec import Constraint
from exactring.kernels.threads import ThreadPool
from exactring.saved_state.sources import open_saved_run
from exactring.scoring.saved_model import Scorer, load_model
from exactring.step.local_trainer import LocalTrainer

if TYPE_CHECKING:
    import pandas as pd

SWEEP_ROW_COUNT = 10_000
MAX_CARDINALITY = 100_000  # embedding rows have no bounds, so fewer only raise the measured share
MEASURED_S = 5
# By table: the increasing and the decreasing columns
CONSTRAINTS = {
    "hmeq": (["DEROG", "DELINQ", "NINQ", "DEBTINC"], ["CLAGE", "YOJ"]),
    "cards": (
        [f"PAY_{month}" for month in (0, 2, 3, 4, 5, 6)],
        ["LIMIT_BAL", *(f"PAY_AMT{month}" for month in range(1, 7))],
    ),
    "planted": (["x0", "x1", "x2", "x4", "x5", "x6", "x7"], ["x3"]),
}


def build_planted_table(row_count: int = 200_000) -> "pd.DataFrame":
    """Return a table whose constrained columns interact in convex, concave and stepped ways."""
    import pandas as pd

    generator = np.random.default_rng(0)
    x, keys = generator.normal(size=(row_count, 12)).T, generator.integers(0, 20, row_count)
    logits = 0.8 * (np.maximum(x[0], x[1]) + np.minimum(x[2], -x[3]) + (x[6] + x[7] > 1)) - 2.5
    logits += np.tanh(2 * x[4]) * (x[8] > 0) + 0.5 * (x[5] > 1) * (keys % 3)
    logits += 0.5 * np.sin(2 * x[9]) + 0.4 * x[10] * x[11]
    labels = generator.random(row_count) < 1 / (1 + np.exp(-logits))
    columns = {f"x{index}": values for index, values in enumerate(x)}
    return pd.DataFrame(columns | {"key": [f"k{key}" for key in keys], "label": labels.astype(int)})


def count_violations(run: Path, rows: Batch) -> int:
    """Sweep every level of each constrained column for each of rows."""
    model, levels = load_model(open_saved_run(run)), np.arange(-127, 128)
    scorer, count = Scorer(model, 1), 0
    for item in model.job.model.monotonic or ():
        swept = Batch._make(np.repeat(array, len(levels), axis=0) for array in rows)
        swept.levels[:, item.index] = np.tile(levels, len(rows.levels))
        probabilities = scorer.score_batch(swept).reshape(-1, len(levels))
        count += int((item.sign * np.diff(probabilities) < 0).sum())
    return count


def measure_quality(name: str, directory: Path, trial_count: int) -> dict[str, object]:
    """Rows whose index modulo 5 is 4 are test rows. Without trials, LightGBM is left out."""
    from benchmarks import lightgbm_peer
    from benchmarks.model_quality import LABEL, read_table, score_probabilities

    table = build_planted_table() if name == "planted" else read_table(name, directory)
    is_test, (increasing, decreasing) = np.arange(len(table)) % 5 == 4, CONSTRAINTS[name]
    training, test = (table[mask].reset_index(drop=True) for mask in (~is_test, is_test))
    dataset, job, run = (directory / item for item in ("dataset", "job.toml", "run"))
    api.prepare(training, dataset, label=LABEL)
    api.init(dataset, job, increasing=increasing, decreasing=decreasing)
    api.train(job, run, threads=1)
    with api.load_model(run) as model:
        scores = score_probabilities(test[LABEL], model.predict(test))
        parts = model.score_rows(table[:SWEEP_ROW_COUNT], with_labels=False)
        violation_count = sum(count_violations(run, rows.batch) for rows, _ in parts)
    result: dict[str, object] = {"exactring": scores, "violation_count": violation_count}
    if trial_count:
        features = table.drop(columns=LABEL)
        keys = features.select_dtypes(exclude="number")
        features = features.astype(dict.fromkeys(keys, "category"))
        signs = [(item in increasing) - (item in decreasing) for item in features]
        rows = features[~is_test], training[LABEL].to_numpy()
        tuning = lightgbm_peer.tune_parameters(*rows, trial_count, 1, signs)
        logits = lightgbm_peer.fit_and_score(*rows, features[is_test], tuning, 1).logits
        result["lightgbm"] = score_probabilities(test[LABEL], 1 / (1 + np.exp(-logits)))
    return result


def measure_speed(name: str, repeat_count: int) -> dict[str, object]:
    """Alternate steps of one thread without and with constraints on ten columns."""
    workload = get_workload(name)
    cardinalities = tuple(min(item, MAX_CARDINALITY) for item in workload.cardinalities)
    free = build_job(replace(workload, cardinalities=cardinalities))
    constraints = tuple(
        Constraint(column=f"numeric_{index}", index=index, direction="increasing")
        for index in range(10)
    )
    model = msgspec.structs.replace(free.model, monotonic=constraints)
    jobs = free, msgspec.structs.replace(free, model=model)
    trainers = [LocalTrainer(job, open_source(job, None), ThreadPool(1)) for job in jobs]
    ratios = []
    for _ in range(repeat_count):
        durations_s = [0.0, 0.0]
        while durations_s[0] < MEASURED_S:
            for index, trainer in enumerate(trainers):
                started_at_s = time.process_time()
                trainer.run_step()
                durations_s[index] += time.process_time() - started_at_s
        ratios.append(round(durations_s[1] / durations_s[0], 4))
    return {"processor_time_ratios": ratios, "step_count": trainers[0].step}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=["quality", "speed"])
    parser.add_argument("names", nargs="+", help="tables, or workloads")
    parser.add_argument("--trials", type=int, default=30, help="of LightGBM")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    logging.disable(logging.WARNING)
    for item_name in arguments.names:
        with tempfile.TemporaryDirectory() as directory_name:
            if arguments.measurement == "quality":
                figures = measure_quality(item_name, Path(directory_name), arguments.trials)
            else:
                figures = measure_speed(item_name, arguments.repeats)
        print(json.dumps({"name": item_name} | figures), flush=True)
