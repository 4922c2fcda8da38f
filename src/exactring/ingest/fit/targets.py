"""The stored targets from the evidence of the scans, and the checks of their values."""

from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace

from exactring.datasets.hazards import HazardLayout, fit_hazard_targets, format_horizon
from exactring.datasets.manifest import SEGMENT_COUNT, TARGET_SCALE, Manifest, Target
from exactring.errors import InputError
from exactring.ingest.scan.target_parsing import NO_EVENT, TargetEvidence, TargetPlan
from exactring.ingest.sources.listing import Warn
from exactring.job.arrays import Int64Array


def fit_targets(
    plan: TargetPlan, evidence: TargetEvidence, spellings: Mapping[str, str], warn: Warn
) -> tuple[Target, ...]:
    targets = []
    for item in plan.targets:
        stored = () if item.column in plan.redefined_names else item.negative_labels
        negatives = {*evidence.labels[item.column], *stored} - {*item.positive_labels}
        labels = tuple(sorted(negatives)) if item.positive_labels else ()
        targets.append(replace(item, negative_labels=labels))
    if (layout := plan.hazards) is None:
        return tuple(targets)
    # A hazard is conditional on the earlier events, so those of --preprocessing keep their order.
    new_events = sorted(evidence.record_counts.keys() - {*layout.events, NO_EVENT})
    layout = layout._replace(events=(*layout.events, *new_events))
    plan.check_event_count(layout.events, spellings[layout.event_column])
    counts = np.array([evidence.weight_sums[event] for event in (*layout.events, NO_EVENT)])
    _check_outcomes(layout, counts, spellings, warn)
    hazards, prefix = fit_hazard_targets(layout, counts), ""
    while {item.name for item in targets} & {prefix + item.name for item in hazards}:
        prefix += f"{layout.event_column}_"
    return *targets, *(replace(item, name=prefix + item.name) for item in hazards)


def check_target_values(
    manifest: Manifest, evidence: TargetEvidence, spellings: Mapping[str, str], warn: Warn
) -> None:
    for item, totals in zip(
        manifest.preprocessing.targets or (), manifest.target_totals or (), strict=True
    ):
        spelling, seen = spellings[item.column], evidence.labels.get(item.column, set())
        if item.kind == "hazard":
            continue
        if totals.record_count == 0:
            raise InputError(
                f"target column {spelling!r} has no value in any included row from 0 to "
                f"{manifest.record_count - 1}; pass the options of all the other targets, and "
                f"--ignore {spelling}"
            )
        for label in sorted({*item.positive_labels} - seen):
            message = f"no record has --positive-label {label!r} in column {spelling!r}"
            message += f"; its values include {sorted(seen)[:20]}"
            if totals.value_sum == 0:
                raise InputError(f"{message}. For one label, pass --positive-label COLUMN=VALUE")
            warn(message)
        if totals.value_sum in (0, totals.record_count * TARGET_SCALE):
            warn(f"all records with a value have the same label in column {spelling!r}")


def _check_outcomes(
    layout: HazardLayout, counts: Int64Array, spellings: Mapping[str, str], warn: Warn
) -> None:
    event, duration = spellings[layout.event_column], spellings[layout.duration_column]
    horizons = list(map(format_horizon, layout.horizons))
    if not counts[:-1, :-1].any():
        raise InputError(
            f"no record has an event in column {event!r} and a duration of at most {horizons[-1]} "
            f"in column {duration!r}. An empty event or 0 is censored, and a --horizon has the "
            "unit of the durations"
        )
    last_index, last_segment = divmod(int(np.flatnonzero(counts.any(axis=0))[-1]), SEGMENT_COUNT)
    if last_index + 1 < len(horizons):
        raise InputError(
            f"no record has a duration above {horizons[last_index]} in column {duration!r}, so "
            f"the targets of --horizon {horizons[last_index + 1]} have no value; pass all the "
            "target options without it"
        )
    if last_index < len(horizons) and last_segment + 1 < SEGMENT_COUNT:
        warn(
            f"no duration in column {duration!r} reaches --horizon {horizons[-1]}, so its "
            "incidences are those up to the longest duration"
        )
    if not counts[-1].any():
        warn(
            f"no record is censored, since each has one of the events {list(layout.events)} in "
            f"column {event!r}; if one means that nothing has happened yet, pass --missing-value "
            f"{event}=VALUE"
        )
