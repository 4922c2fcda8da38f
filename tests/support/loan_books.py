"""Loans with every kind of target."""

import numpy as np
import pyarrow as pa

HAZARD_OPTIONS = {"duration": "months", "event": "status", "horizons": [12, 24, 36]}
TARGET_OPTIONS = {"label": ["late", "cured"], "fraction_labels": ["lgd"], **HAZARD_OPTIONS}
TARGET_ARGUMENTS = [
    *("--label=late", "--label=cured", "--fraction-label=lgd", "--duration=months"),
    *("--event=status", "--horizon=12", "--horizon=24", "--horizon=36"),
]
TARGET_NAMES = ["late", "cured", "lgd"]
TARGET_NAMES += [f"{event}_{month}" for month in (12, 24, 36) for event in ("default", "prepaid")]


def build_loan_book(row_count, seed=0):
    """Defaults rise with a loan's age, and 30% of the loans at risk are censored in a year.

    cured has a value in 3% of the rows, and lgd in those of a default.
    """
    generator = np.random.default_rng(seed)
    score, ltv, rate, income = generator.normal(size=(4, row_count)).round(3)
    region = generator.integers(0, 12, row_count)
    risk = -0.9 * score + 0.5 * ltv + 0.4 * np.sin(region) + 0.3 * np.maximum(-income, 0) * ltv

    def draw_label(logits):
        return (generator.logistic(size=row_count) < logits).astype(np.int64)

    times = np.ceil(
        [
            90 * np.exp(-risk / 2) * generator.weibull(2, row_count),
            generator.exponential(55 * np.exp(-0.6 * rate - 0.3 * score)),
            generator.uniform(0, 48, row_count),
        ]
    ).astype(np.int64)
    outcome = times.argmin(axis=0)
    mean_loss = 1 / (1 + np.exp(0.4 - 0.8 * ltv + 0.4 * income))
    losses = generator.beta(4 * mean_loss, 4 * (1 - mean_loss)).round(4)
    return pa.table(
        {
            "score": score,
            "ltv": ltv,
            "rate": rate,
            "income": income,
            "region": np.char.add("r", region.astype(str)),
            "late": pa.array(draw_label(risk - 2), mask=generator.random(row_count) < 0.1),
            "cured": pa.array(draw_label(income - ltv), mask=generator.random(row_count) > 0.03),
            "lgd": pa.array(losses, mask=outcome != 0),
            "months": times.min(axis=0),
            "status": np.array(["default", "prepaid", None])[outcome],
        }
    )
