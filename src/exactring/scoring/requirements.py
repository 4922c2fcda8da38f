"""`evaluate --require`: conditions on the metrics, as a gate for a model's promotion."""

import operator
import re
from collections.abc import Sequence
from typing import NamedTuple

from exactring.errors import InputError, MismatchError
from exactring.scoring.metrics import Difference, Metrics, Scores

_COMPARISONS = {">=": operator.ge, "<=": operator.le, ">": operator.gt, "<": operator.lt}
_CONDITION = re.compile(r"\s*(\w+)(?:\.(\w+))?\s*([<>]=?)\s*([-+]?\d*\.?\d+(?:[eE][-+]?\d+)?)\s*")


class Requirement(NamedTuple):
    text: str
    metric: str
    difference_field: str | None
    comparison: str
    limit: float

    def get_value(self, metrics: Metrics) -> float | None:
        if self.difference_field is None:
            return getattr(metrics, self.metric, None)
        return getattr(metrics.differences.get(self.metric), self.difference_field, None)


def parse_requirements(texts: str | Sequence[str], has_comparison: bool) -> list[Requirement]:
    requirements = []
    for text in [texts] if isinstance(texts, str) else texts:
        if (
            not (match := _CONDITION.fullmatch(str(text)))
            or match[1] not in Scores.__struct_fields__
        ):
            raise InputError(
                f"--require {text!r} is not like 'auc>=0.8' (quote it in a shell); the metrics are "
                + ", ".join(Scores.__struct_fields__)
            )
        metric, field, comparison, limit = match.groups()
        if field and (field not in Difference.__struct_fields__ or metric.endswith("_count")):
            raise InputError(
                f"--require {text!r}: {metric} has no field {field!r}; a compared metric has "
                + ", ".join(Difference.__struct_fields__)
            )
        if field and not has_comparison:
            raise InputError(f"--require {text!r} needs --against or --against-column")
        requirements.append(Requirement(text, metric, field, comparison, float(limit)))
    return requirements


def check_requirements(requirements: Sequence[Requirement], metrics: Metrics) -> None:
    """Raise MismatchError unless all hold. An undefined value, like one class's AUC, fails."""
    failures = [
        f"--require {item.text!r} fails: the value is {'undefined' if value is None else value}"
        for item in requirements
        if (value := item.get_value(metrics)) is None
        or not _COMPARISONS[item.comparison](value, item.limit)
    ]
    if failures:
        raise MismatchError("; ".join(failures))
