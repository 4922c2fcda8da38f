"""The target matrix in a scan. Its hazards need the events and counts of the whole input."""

import functools
import threading
from collections.abc import Iterable
from typing import NamedTuple

import msgspec
import numpy as np

from exactring.datasets.hazards import (
    CENSORED,
    HazardLayout,
    Outcomes,
    count_outcomes,
    derive_hazards,
    get_hazard_layout,
)
from exactring.datasets.manifest import MAX_TARGET_COUNT, Preprocessing, Target, ValueRules
from exactring.datasets.stored_distributions import DurationSummary
from exactring.datasets.targets import TargetMatrix
from exactring.errors import InputError
from exactring.ingest.distributions.value_statistics import compute_magnitudes, measure_values
from exactring.ingest.fit.diagnosis import ColumnParser
from exactring.ingest.fit.labels import check_label_count, list_other_labels, read_positive_labels
from exactring.ingest.options import PrepareOptions, normalize_name
from exactring.ingest.scan.parsed_rows import ParsedRows
from exactring.ingest.sources.chunk import Chunk
from exactring.ingest.values.notation import Notation
from exactring.ingest.values.numbers import parse_numbers
from exactring.ingest.values.target_matrix import (
    parse_durations,
    parse_events,
    parse_outcomes,
    parse_target,
)
from exactring.job.arrays import Int32Array

NO_EVENT = ""  # the key of the censored records


class TargetPlan(NamedTuple):
    targets: tuple[Target, ...]  # the labels and fractions
    hazards: HazardLayout | None  # with the events of --preprocessing
    allowed_names: tuple[str, ...]  # the columns that may have new labels or events
    redefined_names: tuple[str, ...] = ()  # the labels with other positive values than stored

    def list_parsers(self) -> list[ColumnParser]:
        parsers: list[ColumnParser] = []
        for target in self.targets:
            allows_unknown = target.column in self.allowed_names
            parse = functools.partial(parse_target, target=target, allows_unknown=allows_unknown)
            parsers.append((target.column, parse))
        if layout := self.hazards:
            allows_unknown = layout.event_column in self.allowed_names
            parsers.append((layout.duration_column, lambda x: parse_durations(x, layout)))
            parsers.append((layout.event_column, lambda x: parse_events(x, layout, allows_unknown)))
        return parsers

    def check_event_count(self, events: Iterable[str], spelling: str) -> None:
        horizon_count, events = len(self.hazards.horizons) if self.hazards else 1, sorted(events)
        if len(events) > (limit := (MAX_TARGET_COUNT - len(self.targets)) // horizon_count):
            raise InputError(
                f"column {spelling!r} has more than {limit} events, such as {events[:5]}. Each "
                f"is a target at each of {horizon_count} horizons, and the limit is "
                f"{MAX_TARGET_COUNT} targets; merge events, or pass fewer horizons"
            )


class TargetEvidence(msgspec.Struct):
    labels: dict[str, set[str]] = {}  # by column
    record_counts: dict[str, int] = {}  # by event, or NO_EVENT
    weight_sums: dict[str, np.ndarray] = {}  # the same, by segment
    duration_statistics: np.ndarray | None = None  # from measure_values

    def summarize_durations(self) -> DurationSummary | None:
        if self.duration_statistics is None:
            return None
        censored_count = self.record_counts.get(NO_EVENT, 0)
        return DurationSummary(
            event_count=sum(self.record_counts.values()) - censored_count,
            censored_count=censored_count,
            magnitude=float(compute_magnitudes(self.duration_statistics)[0]),
        )

    def add_evidence(self, other: "TargetEvidence") -> None:
        if (statistics := other.duration_statistics) is not None:
            own = self.duration_statistics
            self.duration_statistics = statistics if own is None else own + statistics
        for name, texts in other.labels.items():
            self.labels.setdefault(name, set()).update(texts)
            check_label_count(self.labels[name], name)
        for event, count in other.record_counts.items():
            self.record_counts[event] = self.record_counts.get(event, 0) + count
            self.weight_sums[event] = self.weight_sums.get(event, 0) + other.weight_sums[event]


def plan_targets(
    options: PrepareOptions, rules: ValueRules, notation: Notation, parent: Preprocessing | None
) -> TargetPlan:
    """The labels and events that parent stored for the same columns are the only known ones."""
    stored, targets = parent.list_targets() if parent else (), []
    earlier_labels = {x.column: x for x in stored if x.kind == "binary" and x.positive_labels}
    redefined_names = []
    for spelling in options.list_labels():
        name, positives = normalize_name(spelling), options.list_positive_labels(spelling)
        labels = read_positive_labels(name, positives, rules, notation)
        target = Target(name=name, kind="binary", column=name, positive_labels=labels)
        if labels and (known := earlier_labels.get(name)):
            negatives = list_other_labels(known.positive_labels, known.negative_labels, labels)
            target = msgspec.structs.replace(target, negative_labels=negatives)
            redefined_names += [name] * (labels != known.positive_labels)
        targets.append(target)
    for name in map(normalize_name, options.fraction_labels):
        targets.append(Target(name=name, kind="fraction", column=name))
    allowed_names, hazards = set(map(normalize_name, options.allow_unknown)), None
    if options.event is not None and options.duration is not None:
        columns = normalize_name(options.event), normalize_name(options.duration)
        earlier = get_hazard_layout(stored)
        events = earlier.events if earlier and earlier.event_column == columns[0] else ()
        hazards = HazardLayout(*columns, tuple(options.horizons), events, len(targets))
        allowed_names |= set() if events else {columns[0]}
    return TargetPlan(tuple(targets), hazards, tuple(sorted(allowed_names)), (*redefined_names,))


class TargetParser:
    """Thread-safe."""

    def __init__(self, plan: TargetPlan, rules: ValueRules) -> None:
        self._plan, self._rules, self._lock = plan, rules, threading.Lock()
        self.evidence = TargetEvidence()

    def parse_chunk(
        self, chunk: Chunk, weights: Int32Array
    ) -> tuple[TargetMatrix, list[np.ndarray]]:
        """Return the fields targets and outcomes of ParsedRows."""
        plan, evidence, arrays = self._plan, TargetEvidence(), list[np.ndarray]()
        matrix = np.empty((chunk.row_count, len(plan.targets)), np.uint16)
        for index, item in enumerate(plan.targets):
            column = chunk.get_column(item.column, self._rules)
            matrix[:, index], texts = parse_target(column, item, item.column in plan.allowed_names)
            evidence.labels[item.column] = set(texts)
        if layout := plan.hazards:
            allows_unknown = layout.event_column in plan.allowed_names
            events, outcomes = parse_outcomes(chunk, self._rules, layout, allows_unknown)
            plan.check_event_count(events, chunk.spellings[layout.event_column])
            sums = count_outcomes(layout._replace(events=events), outcomes, weights)
            counts = np.bincount(outcomes.events % len(sums), minlength=len(sums)).tolist()
            evidence.weight_sums = dict(zip([*events, NO_EVENT], sums, strict=True))
            evidence.record_counts = dict(zip([*events, NO_EVENT], counts, strict=True))
            durations = parse_numbers(chunk.get_column(layout.duration_column, self._rules))
            values = durations.clip(max=np.finfo(np.float32).max).astype(np.float32)[None]
            evidence.duration_statistics = measure_values(values, np.zeros((1, 4), np.float32))
            arrays = [np.frombuffer("\n".join(events).encode(), np.uint8), *outcomes]
        with self._lock:
            self.evidence.add_evidence(evidence)
        return matrix, arrays


def complete_targets(preprocessing: Preprocessing, rows: ParsedRows) -> np.ndarray:
    """Return the labels of a Batch: the parsed ones, followed by the hazards."""
    targets = preprocessing.targets or ()
    if (layout := get_hazard_layout(targets)) is None:
        return rows.targets
    names, codes, segments = rows.outcomes
    events = filter(None, names.tobytes().decode().split("\n"))
    indices = np.array([*map(layout.events.index, events), CENSORED], np.int32)
    record_indices = rows.first_index + np.flatnonzero(rows.is_included)
    hazards = derive_hazards(targets, Outcomes(indices[codes], segments), record_indices)
    return np.hstack([rows.targets, hazards])
