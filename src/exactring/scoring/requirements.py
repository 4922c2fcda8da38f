"""`evaluate --require`: conditions on the metrics, as a gate for a model's promotion."""

import operator
import re
from collections.abc import Sequence
from typing import NamedTuple

from exactring.datasets.manifest import Target
from exactring.errors import InputError, MismatchError
from exactring.scoring.against import AgainstColumns, match_columns, match_targets
from exactring.scoring.loaded_model import ModelPackage
from exactring.scoring.metrics import Difference, Metrics, Scores
from exactring.scoring.target_outputs import find_target

_COMPARISONS = {">=": operator.ge, "<=": operator.le, ">": operator.gt, "<": operator.lt}
_RATES = "observed_rate", "predicted_rate"
_BINARY_METRICS = *Scores.__struct_fields__, *_RATES
_FRACTION_METRICS = "squared_error", "r_squared", "log_loss", "row_count", *_RATES
_METRICS = list(dict.fromkeys([*_BINARY_METRICS, *_FRACTION_METRICS]))
_COMPARED_METRICS = "auc", "log_loss", "brier_score", "ks_statistic", "squared_error"
_CONDITION = re.compile(
    rf"\s*(?:(.+)\.)?({'|'.join(_METRICS)})(?:\.(\w+))?"
    r"\s*([<>]=?)\s*([-+]?\d*\.?\d+(?:[eE][-+]?\d+)?)\s*"
)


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


def parse_requirements(texts: str | Sequence[str], has_comparison: bool) -> list[Requirement]:
    requirements = []
    for text in [texts] if isinstance(texts, str) else texts:
        if not (match := _CONDITION.fullmatch(str(text))):
            raise InputError(
                f"--require {text!r} is not like 'auc>=0.8' or 'TARGET.auc>=0.8' (quote it in a "
                f"shell); the metrics are {', '.join(_METRICS)}"
            )
        target, metric, field, comparison, limit = match.groups()
        if field and (field not in Difference.__struct_fields__ or metric not in _COMPARED_METRICS):
            raise InputError(
                f"--require {text!r}: {metric} has no field {field!r}; a compared metric has "
                + ", ".join(Difference.__struct_fields__)
            )
        if field and not has_comparison:
            raise InputError(f"--require {text!r} needs --against or --against-column")
        requirements.append(Requirement(text, target, metric, field, comparison, float(limit)))
    return requirements


def assign_targets(
    requirements: Sequence[Requirement],
    model: ModelPackage,
    other: ModelPackage | None,
    against_columns: AgainstColumns,
) -> list[Requirement]:
    """Repeat a requirement that names no target for each target that has its metric.

    Only the targets that are compared with other or against_columns have differences.
    """
    assigned = []
    for item in requirements:
        indices: Sequence[int] = range(len(model.target_names))
        if item.difference_field:
            matches = (
                match_targets(model, other) if other else match_columns(model, against_columns)
            )
            indices = sorted(matches) or indices
        if item.target is not None:
            indices = [find_target(model.target_names, item.target, "--require")]
        targets = [model.targets[index] if model.targets else None for index in indices]
        if not (targets := [target for target in targets if _has_metric(target, item)]):
            name = model.target_names[indices[0]]
            raise InputError(f"--require {item.text!r}: target {name!r} has no such metric")
        assigned += [item._replace(target=target.name if target else None) for target in targets]
    return assigned


def _has_metric(target: Target | None, requirement: Requirement) -> bool:
    if target is None or target.kind != "fraction":
        return requirement.metric in (_BINARY_METRICS if target else Scores.__struct_fields__)
    names = ("squared_error",) if requirement.difference_field else _FRACTION_METRICS
    return requirement.metric in names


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
