"""Synthetic tables with a few informative columns among hundreds of weak or useless ones."""

import numpy as np
import pandas as pd

LABEL = "label"
# Rows, columns, and the standard deviation of the logit that all weak columns add together.
SHAPES = {
    "sparse": (6000, 300, 0.0),
    "bureau": (20_000, 400, 0.4),
    "diffuse": (10_000, 200, 1.2),
}
_STRONG_COUNT = 10
_GROUP_SIZE = 10


def build_table(name: str, seed: int = 0) -> pd.DataFrame:
    """Return amounts, counts and flags, in correlated groups and with missing values."""
    row_count, column_count, weak_deviation = SHAPES[name]
    generator = np.random.default_rng(seed)
    factors = generator.normal(size=(row_count, column_count // _GROUP_SIZE))
    latents = 0.6 * factors.repeat(_GROUP_SIZE, axis=1)
    latents += 0.8 * generator.normal(size=latents.shape)
    values = np.exp(latents)
    values[:, 1::3] = np.floor(values[:, 1::3] / 2)
    values[:, 2::6] = latents[:, 2::6] > 1.3
    scaled = np.log1p(values)
    scaled = (scaled - scaled.mean(axis=0)) / scaled.std(axis=0)
    order = generator.permutation(column_count)
    strong, weak = scaled[:, order[:_STRONG_COUNT]].T, scaled[:, order[column_count // 2 :]]
    logits = 0.6 * strong[0] - 0.5 * strong[1] + 0.3 * strong[2] + 0.2 * strong[3] - 2.8
    logits += 0.9 * (strong[4] > 0.8) + 0.6 * np.abs(strong[5]) + 0.4 * np.sin(2 * strong[6])
    logits += 0.4 * strong[0] * (strong[7] > 0) + 0.4 * np.tanh(strong[8]) * strong[9]
    logits += weak @ generator.normal(size=weak.shape[1]) * weak_deviation / weak.shape[1] ** 0.5
    values[:, ::5][generator.random(values[:, ::5].shape) < 0.1] = np.nan
    table = pd.DataFrame(values).add_prefix("column_")
    return table.assign(**{LABEL: (generator.logistic(size=row_count) < logits).astype(int)})
