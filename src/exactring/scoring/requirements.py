"""`evaluate --require`: conditions on the metrics, as a gate for a model's promotion."""

import operator
import re
from collections.abc import Sequence
from typing import NamedTuple

from exactring.datasets.manifest import Target
from exactring.errors import InputError, MismatchError
from exactring.scoring.metrics import Difference, Metrics, Scores
from exactring.scoring.target_outputs import find_target

_COMPARISONS = {">=": operator.ge, "<=": operator.le, ">": operator.gt, "<": operator.lt}
_CONDITION = re.compile(r"\s*(.+?)\s*([<>]=?)\s*([-+]?\d*\.?\d+(?:[eE][-+]?\d+)?)\s*")
_RATES = "observed_rate", "predicted_rate"
_BINARY_METRICS = *Scores.__struct_fields__, *_RATES
_FRACTION_METRICS = "squared_error", "r_squared", "log_loss", "row_count", *_RATES
_COMPARED_METRICS = "auc", "log_loss", "brier_score", "ks_statistic", "squared_error"


class Requirement(NamedTuple):
    text: str
    target: str | None  # None for one binary label
    metric: str
    difference_field: str | None
    comparison: str
    limit: float

    def get_value(self, metrics: Metrics) -> float | None:
        scores = metrics if self.target is None else metrics.targets[self.target]
        if self.difference_field is None:
            return getattr(scores, self.metric, None)
        return getattr(scores.differences.get(self.metric), self.difference_field, None)


def parse_requirements(
    texts: str | Sequence[str], has_comparison: bool, targets: Sequence[Target]
) -> list[Requirement]:
    """A condition that names none of targets applies to each one that has its metric."""
    texts = [texts] if isinstance(texts, str) else texts
    return [item for x in texts for item in _parse_condition(str(x), has_comparison, targets)]


def _parse_condition(
    text: str, has_comparison: bool, targets: Sequence[Target]
) -> list[Requirement]:
    metrics: dict[str | None, Sequence[str]] = {
        target.name: _FRACTION_METRICS if target.kind == "fraction" else _BINARY_METRICS
        for target in targets
    } or {None: Scores.__struct_fields__}
    known = list(dict.fromkeys(name for names in metrics.values() for name in names))
    prefix = r"(?:(.+)\.)?" if targets else "()"
    match = _CONDITION.fullmatch(text)
    if not match or not (
        parts := re.fullmatch(rf"{prefix}({'|'.join(known)})(?:\.(\w+))?", match[1])
    ):
        example = f" or '{targets[0].name}.log_loss<0.2'" if targets else ""
        raise InputError(
            f"--require {text!r} is not like 'auc>=0.8'{example} (quote it in a shell); the "
            f"metrics are {', '.join(known)}"
        )
    name, metric, field = parts.groups()
    if field and (field not in Difference.__struct_fields__ or metric not in _COMPARED_METRICS):
        raise InputError(
            f"--require {text!r}: {metric} has no field {field!r}; a compared metric has "
            + ", ".join(Difference.__struct_fields__)
        )
    if field and not has_comparison:
        raise InputError(f"--require {text!r} needs --against or --against-column")
    if name:
        targets = [targets[find_target([item.name for item in targets], name, "--require")]]
    if field and metric == "log_loss":  # a fraction is compared only by its squared error
        metrics |= {item.name: () for item in targets if item.kind == "fraction"}
    names: Sequence[str | None] = [item.name for item in targets] or [None]
    if not (names := [item for item in names if metric in metrics[item]]):
        raise InputError(f"--require {text!r}: target {targets[0].name!r} has no {match[1]}")
    return [Requirement(text, item, metric, field, match[2], float(match[3])) for item in names]


def check_requirements(requirements: Sequence[Requirement], metrics: Metrics) -> None:
    """Raise MismatchError unless all hold. An undefined value, like one class's AUC, fails."""
    failures = [
        f"--require {item.text!r} fails{f' for target {item.target!r}' if item.target else ''}: "
        f"the value is {'undefined' if value is None else value}"
        for item in requirements
        if (value := item.get_value(metrics)) is None
        or not _COMPARISONS[item.comparison](value, item.limit)
    ]
    if failures:
        raise MismatchError("; ".join(failures))
