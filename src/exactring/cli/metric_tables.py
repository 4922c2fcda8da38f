"""The text output of `evaluate`."""

from collections.abc import Mapping, Sequence
from types import SimpleNamespace
from typing import TYPE_CHECKING, Any

from msgspec.structs import asdict, replace

from exactring.cli.output import print_result, print_table

if TYPE_CHECKING:
    from exactring.scoring.metrics import Metrics

_RATE_NAMES = "row_count", "observed_rate", "predicted_rate"
_DIFFERENCE_NAMES = "metric", "against", "difference", "low", "high"


def print_metrics(metrics: "Metrics") -> None:
    print_result(replace(metrics, segments=(), differences={}, targets={}), as_json=False)
    keys, names = ["target"] if metrics.targets else [], ["auc", "log_loss"]
    rows: list[dict[str, Any]] = [
        asdict(item) | {"target": name} for name, item in metrics.targets.items()
    ]
    kinds = {row["kind"] for row in rows}
    fraction_names = ["squared_error", "r_squared"] if "fraction" in kinds else []
    all_names = *names, "brier_score", "ks_statistic", *fraction_names
    _print_rows(rows, [*keys, "kind", *_RATE_NAMES, *all_names])
    _print_differences(rows := rows or [asdict(metrics)], keys)
    segments = [row | asdict(segment) for row in rows for segment in row["segments"]]
    _print_rows(segments, [*keys, "column", "value", *_RATE_NAMES, *names, *fraction_names[:1]])
    _print_differences(segments, [*keys, "column", "value"])


def _print_differences(rows: Sequence[dict[str, Any]], keys: Sequence[str]) -> None:
    differences = [
        row | asdict(item) | {"metric": name}
        for row in rows
        for name, item in row["differences"].items()
    ]
    _print_rows(differences, [*keys, *_DIFFERENCE_NAMES])


def _print_rows(rows: Sequence[Mapping[str, Any]], names: Sequence[str]) -> None:
    if rows:
        print_table([SimpleNamespace(**row) for row in rows], names)
