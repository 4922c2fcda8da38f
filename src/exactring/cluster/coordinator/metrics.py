"""The status and the event counts in the Prometheus text format."""

from collections.abc import Iterator, Mapping
from typing import get_args

from prometheus_client import generate_latest
from prometheus_client.core import (
    CounterMetricFamily,
    GaugeMetricFamily,
    Metric,
    UnknownMetricFamily,
)
from prometheus_client.registry import Collector

from exactring.cluster.status import State, Status

CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"
_GAUGES = {
    "saved_step": "The newest published step; absent while it is unknown.",
    "backup_step": "The step of the newest complete backup.",
    "total_steps": "The last step of the job.",
    "loss": "The mean loss of the saved step.",
    "validation_step": "The last validated step.",
    "validation_log_loss": "The log loss of the last validated step.",
    "validation_auc": "The AUC of the last validated step.",
    "best_step": "The validated step with the lowest log loss.",
    "best_log_loss": "The log loss of the best step.",
    "best_auc": "The AUC of the best step.",
    "worker_count": "Computing workers.",
    "machine_count": "Machines.",
    "samples_per_second": "Saved samples per second.",
}


def format_metrics(status: Status, event_counts: Mapping[str, int]) -> bytes:
    return generate_latest(_StatusCollector(status, event_counts))


class _StatusCollector(Collector):
    def __init__(self, status: Status, event_counts: Mapping[str, int]) -> None:
        self._status = status
        self._event_counts = event_counts

    def collect(self) -> Iterator[Metric]:
        status = self._status
        for name, description in _GAUGES.items():
            if (value := getattr(status, name)) is not None:
                # Prometheus reserves the suffix _count for histograms and untyped metrics.
                value_type = UnknownMetricFamily if name.endswith("_count") else GaugeMetricFamily
                yield value_type(f"exactring_{name}", description, value)
        states = {state: int(state == status.state) for state in get_args(State)}
        missing = dict.fromkeys(status.missing_machines, 1)
        slow = dict.fromkeys(status.slow_machines, 1)
        quarantined = dict.fromkeys(status.quarantined_machines, 1)
        for family_type, name, description, label, values in (
            (GaugeMetricFamily, "state", "1 for the current state.", "state", states),
            (GaugeMetricFamily, "machine_missing", "1 if missing.", "machine", missing),
            (GaugeMetricFamily, "machine_slow", "1 if slow.", "machine", slow),
            (GaugeMetricFamily, "machine_quarantined", "1 if quarantined.", "machine", quarantined),
            (CounterMetricFamily, "events", "Logged events.", "event", self._event_counts),
        ):
            family = family_type(f"exactring_{name}", description, labels=[label])
            for label_value, value in values.items():
                family.add_metric([label_value], value)
            yield family
