"""Durations in another unit than the horizons, or than those of an earlier dataset."""

import math
from collections.abc import Collection, Mapping
from typing import NamedTuple

import numpy as np

from exactring.datasets.hazards import format_horizon, get_hazard_layout
from exactring.datasets.manifest import SEGMENT_COUNT, TARGET_SCALE, Manifest, hash_manifest
from exactring.datasets.stored_distributions import DurationSummary, read_distributions
from exactring.errors import InputError
from exactring.ingest.options import normalize_name
from exactring.ingest.parent_files import ParentFiles
from exactring.ingest.scan.target_parsing import TargetEvidence
from exactring.ingest.sources.listing import Warn

_MIN_EARLY_EVENT_SHARE = 1e-4  # horizons in days for durations in seconds give about 1e-5
_MAX_RATIO = 4.0
_MIN_UNIT_RATIO = 1.5  # half years for quarters give 2, or less if both are rounded up
_MIN_EVENT_COUNT = 30  # that one of two datasets must have, or predict for the other


class _Endings(NamedTuple):
    """How the records ended up to a horizon."""

    cumulative_hazard: float
    event_share: float
    survivor_share: float  # without an event, and not censored


def check_duration_unit(
    manifest: Manifest,
    evidence: TargetEvidence,
    parent: ParentFiles | None,
    allow_unknown: Collection[str],
    spellings: Mapping[str, str],
    warn: Warn,
) -> None:
    if (layout := get_hazard_layout(manifest.preprocessing.targets or ())) is None:
        return
    spelling = spellings[layout.duration_column]
    events = np.sum([evidence.weight_sums[event] for event in layout.events], axis=0)
    note = "A --horizon has the unit of the durations, which is seconds for a column of timedeltas"
    if parent is None and events[1:-1].sum() < _MIN_EARLY_EVENT_SHARE * events[-1]:
        raise InputError(
            f"nearly all events have a duration of about 0, or above the last --horizon "
            f"{format_horizon(layout.horizons[-1])}, in column {spelling!r}. {note}"
        )
    has_events = events[:-1].reshape(-1, SEGMENT_COUNT).any(axis=1)
    if empty := [format_horizon(x) for x in np.compress(~has_events, layout.horizons)]:
        warn(f"column {spelling!r} has no event in the intervals that end at {empty[:10]}. {note}")
    if parent and (change := _describe_change(parent, manifest, evidence)):
        message = f"column {spelling!r} may have another unit than in --preprocessing: {change}"
        if layout.duration_column not in map(normalize_name, allow_unknown):
            raise InputError(f"{message}. Convert it, or pass --allow-unknown {spelling}")
        warn(message)


def _describe_change(
    files: ParentFiles, manifest: Manifest, evidence: TargetEvidence
) -> str | None:
    """A change of the risk moves the events. Another unit moves the censored records too."""
    parent = files.manifest
    earlier, layout = (get_hazard_layout(x.preprocessing.targets or ()) for x in (parent, manifest))
    if not (earlier and layout and earlier[:2] == layout[:2]):
        return None
    stored = read_distributions(files.directory, hash_manifest(parent))
    summary = evidence.summarize_durations()
    if (
        stored
        and stored.durations
        and summary
        and (text := _describe_scale(stored.durations, summary))
    ):
        return text
    if (horizon := max({*earlier.horizons} & {*layout.horizons}, default=None)) is None:
        return None
    before, after = (_summarize_endings(item, horizon) for item in (parent, manifest))
    low, high = sorted((before, after))
    event_count = high.event_share * min(parent.included_count, manifest.included_count)
    if (
        event_count < _MIN_EVENT_COUNT
        or high.cumulative_hazard < _MAX_RATIO * low.cumulative_hazard
        or (
            1 - high.survivor_share < _MAX_RATIO * (1 - low.survivor_share)
            and low.survivor_share < _MAX_RATIO**2 * high.survivor_share
        )
    ):
        return None
    return (
        f"{after.event_share:.2%} of the records have an event up to --horizon "
        f"{format_horizon(horizon)}, and {before.event_share:.2%} did there"
    )


def _describe_scale(before: DurationSummary, after: DurationSummary) -> str | None:
    """A unit scales the durations alone. Another risk or follow-up time moves the events too."""
    summaries = before, after
    has_few_events = min(item.event_count for item in summaries) < _MIN_EVENT_COUNT
    has_few_censored = min(item.censored_count for item in summaries) < _MIN_EVENT_COUNT
    if (has_few_censored and not has_few_events) or not (before.magnitude and after.magnitude):
        return None
    # Few events give noisy odds, and _describe_change cannot compare their hazards.
    min_ratio = _MAX_RATIO if has_few_events else _MIN_UNIT_RATIO
    octaves = after.magnitude - before.magnitude
    if octaves < 0 and after.event_count < _MIN_EVENT_COUNT <= before.event_count:
        return None  # as in a file of young loans
    earlier_odds, odds = (max(x.event_count, 1) / max(x.censored_count, 1) for x in summaries)
    if abs(octaves) < max(math.log2(min_ratio), 2 * abs(math.log2(odds / earlier_odds))):
        return None
    return (
        f"the durations are on average about {2 ** abs(octaves):.1f} times "
        f"{'longer' if octaves > 0 else 'shorter'}, but about the same share of the records has an "
        "event"
    )


def _summarize_endings(manifest: Manifest, horizon: float) -> _Endings:
    pairs = zip(manifest.preprocessing.targets or (), manifest.target_totals or (), strict=True)
    totals = [item for target, item in pairs if target.interval and target.interval[1] <= horizon]
    counts = [(item.value_sum / TARGET_SCALE, item.record_count) for item in totals]
    survivor_count = counts[-1][1] - counts[-1][0]
    return _Endings(
        -sum(math.log1p(-events / (at_risk + 1)) for events, at_risk in counts),
        sum(events for events, _ in counts) / manifest.included_count,
        survivor_count / manifest.included_count,
    )
