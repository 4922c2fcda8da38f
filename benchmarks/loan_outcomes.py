"""Synthetic loans with two labels, a loss given default, and censored competing events."""

import numpy as np
import pandas as pd

HORIZONS = 12, 24, 36
EVENTS = "default", "prepaid"
TARGET_COLUMNS = "fraud", "hardship", "lgd", "months", "outcome"
_MONTH_COUNT = 48


def generate_loans(row_count: int, seed: int) -> tuple[pd.DataFrame, pd.DataFrame]:
    """Return the table, and for each row the uncensored outcome of each target."""
    generator = np.random.default_rng(seed)
    score, ltv, dti, rate, income, age, balance, usage, *noise = generator.normal(
        size=(12, row_count)
    )
    ltv, usage = 0.8 * ltv - 0.6 * score, 0.8 * usage + 0.6 * dti
    region = np.minimum(generator.zipf(1.3, row_count), 200) - 1
    channel, late_count = generator.integers(4, size=row_count), generator.poisson(0.3, row_count)
    effects = np.random.default_rng(0).normal(size=(3, 200))[:, region]

    def draw_labels(logits: np.ndarray) -> np.ndarray:
        return generator.logistic(size=row_count) < logits

    default = -6.6 - 0.7 * score + 0.6 * np.maximum(ltv, 0) + 0.3 * dti * (score < 0)
    default += 0.5 * np.minimum(late_count, 2) + 0.3 * effects[0] + 0.2 * usage
    prepaid = -4.9 + 0.9 * np.tanh(2 * rate) + 0.3 * score - 0.5 * (ltv > 1) + 0.2 * effects[1]
    prepaid += 0.3 * balance * (rate > 0)
    months, events = np.full(row_count, _MONTH_COUNT + 1), np.zeros(row_count, int)
    for month in range(1, _MONTH_COUNT + 1):
        seasoning = np.log(min(month, 18) / 12) * (1 - 0.6 * (channel == 3))
        for code, logits in enumerate([default + seasoning, prepaid + 0.5 * seasoning], 1):
            has_event = draw_labels(logits) & (events == 0)
            months[has_event], events[has_event] = month, code
    mean_loss = 1 / (1 + np.exp(0.8 - 0.9 * ltv + 0.4 * balance - 0.4 * effects[2] + ltv**2 / 8))
    truth = {
        "fraud": draw_labels(-4.6 + 0.7 * abs(income - balance) + (channel == 2) - 0.4 * age),
        "hardship": draw_labels(
            -2 + 0.6 * dti - 0.5 * income + 0.3 * usage * dti + 0.3 * late_count
        ),
        "lgd": np.where(events == 1, generator.beta(3 * mean_loss, 3 - 3 * mean_loss), np.nan),
    }
    for horizon in HORIZONS:
        for code, event in enumerate(EVENTS, 1):
            truth[f"{event}_{horizon}"] = (events == code) & (months <= horizon)
    observed_months = generator.integers(1, _MONTH_COUNT + 1, row_count)
    events = events * (months <= observed_months)
    table = {
        "score": np.round(700 + 50 * score),
        "ltv": np.round(75 + 12 * ltv, 1),
        "dti": np.round(np.exp(3.4 + 0.3 * dti), 1),
        "rate": np.round(5 + rate, 3),
        "income": np.round(np.exp(11 + 0.5 * income)),
        "age": np.round(45 + 9 * age),
        "balance": np.round(np.exp(12 + 0.6 * balance)),
        "usage": np.where(generator.random(row_count) < 0.15, np.nan, np.round(usage, 2)),
        "late_count": late_count,
        **{f"noise_{index}": np.round(values, 3) for index, values in enumerate(noise)},
        "region": pd.Categorical.from_codes(region, [f"r{index}" for index in range(200)]),
        "channel": pd.Categorical.from_codes(channel, ["branch", "web", "broker", "dealer"]),
        "fraud": truth["fraud"].astype(int),
        "hardship": np.where(generator.random(row_count) < 0.3, truth["hardship"], np.nan),
        "lgd": np.where(events == 1, truth["lgd"], np.nan),
        "months": np.minimum(months, observed_months),
        "outcome": np.array(["", *EVENTS])[events],
    }
    return pd.DataFrame(table), pd.DataFrame(truth)
