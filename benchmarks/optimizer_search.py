"""Tune Muon and AdamW on a scaled-down weekly job, with equally many trials.

A round has 16 trials of each: its center, the other beta1, and each other key times and divided by
its factor. The next center takes the best value of every key. Each call adds one round to STATE.
"""

import argparse
import json
import math
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from benchmarks.large_batch import run_trial

MIN_GAIN_PERCENT = 0.005
FACTORS = {
    "hidden_learning_rate": 2,
    "input_learning_rate": 2,
    "level_learning_rate": 2,
    "embedding_learning_rate": 3,
    "learning_rate": 3,
    "weight_decay": 2.5,
    "warmup_steps": 2.5,
}
FIRST_CENTERS = {  # the best of 16 trials each in float, in the order of FACTORS, and then beta1
    "muon": [0.016, 0.016, 0.016, 0.016, 0.001, 0.125, 125, 0.875],
    "adamw": [0.008, 0.016, 0.008, 0.0053, 0.001, 0.094, 125, 0.9375],
}


def list_moves(center: dict[str, float]) -> list[dict[str, float]]:
    moves = [{}, {"beta1": 0.875 + 0.9375 - center["beta1"]}]
    for name, factor in FACTORS.items():
        digit_count = None if name == "warmup_steps" else 5
        moves += [{name: round(center[name] * factor**power, digit_count)} for power in (-1, 1)]
    return moves


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("state", type=Path, help="a JSON file with the next centers")
    parser.add_argument("--trial", default="", help="settings of benchmarks.large_batch")
    parser.add_argument("--processes", type=int)
    options = parser.parse_args()
    centers = {
        algorithm: dict(zip([*FACTORS, "beta1"], values, strict=True))
        for algorithm, values in FIRST_CENTERS.items()
    }
    if options.state.exists():
        centers = json.loads(options.state.read_text())
    with ProcessPoolExecutor(options.processes) as executor:
        results = {}
        for algorithm, center in centers.items():
            settings = ({"algorithm": algorithm} | center | move for move in list_moves(center))
            trials = (" ".join(f"{key}={value!r}" for key, value in s.items()) for s in settings)
            results[algorithm] = executor.map(run_trial, [f"{options.trial} {t}" for t in trials])
    for algorithm, center in centers.items():
        metrics = list(results[algorithm])
        losses = [item.get("expected_percent_above_bayes", math.inf) for item in metrics]
        print(json.dumps({"losses": losses, "best": metrics[losses.index(min(losses))]}))
        ranking = sorted(zip(losses, list_moves(center), strict=True), key=lambda pair: -pair[0])
        for loss, move in ranking:
            center.update(move if loss < losses[0] - MIN_GAIN_PERCENT else {})
    options.state.write_text(json.dumps(centers))


if __name__ == "__main__":
    main()
