"""Cells as the target matrix of datasets/targets.py."""

import re
from collections.abc import Collection, Sequence

import numpy as np

from exactring.datasets.hazards import (
    CENSORED,
    HazardLayout,
    Outcomes,
    derive_hazards,
    find_segments,
    get_hazard_layout,
)
from exactring.datasets.manifest import TARGET_SCALE, Target, ValueRules
from exactring.datasets.targets import TargetMatrix
from exactring.ingest.options import normalize_name
from exactring.ingest.sources.chunk import Chunk, Column
from exactring.ingest.values.numbers import parse_numbers
from exactring.ingest.values.targets import parse_labels
from exactring.ingest.values.text import encode_texts, list_missing_values
from exactring.job.arrays import MASKED_TARGET, Int32Array

_VALUES_BY_LABEL = np.array([0, TARGET_SCALE, MASKED_TARGET], np.uint16)
_NO_EVENT = re.compile(r"0+(,0+)?|false|no?")
_LEADING_ZEROS = re.compile(r"^0+(?=[0-9]+$)")  # which a spreadsheet or a typed column drops


def parse_targets(
    chunk: Chunk, rules: ValueRules, targets: Sequence[Target], allowed_names: Collection[str] = ()
) -> TargetMatrix:
    """Return the matrix of a dataset's targets, as `prepare` stored it for the same rows.

    In the columns allowed_names, an unknown label is negative, and an unknown event competes.
    """
    columns = [
        parse_target(chunk.get_column(item.column, rules), item, item.column in allowed_names)[0]
        for item in targets
        if item.kind != "hazard"
    ]
    if layout := get_hazard_layout(targets):
        _, outcomes = parse_outcomes(chunk, rules, layout, layout.event_column in allowed_names)
        rows = np.arange(chunk.row_count) if chunk.rows is None else chunk.rows
        columns.append(derive_hazards(targets, outcomes, chunk.first_index + rows))
    return np.column_stack(columns)


def parse_target(
    column: Column, target: Target, allows_unknown: bool = False
) -> tuple[TargetMatrix, list[str]]:
    """Return the entries of a binary target or a fraction, and the labels' texts that occur."""
    if target.kind == "binary":
        known = None if allows_unknown else target.negative_labels or None
        labels, texts = parse_labels(
            column, target.positive_labels, known, target.negative_labels, masks_missing=True
        )
        return _VALUES_BY_LABEL[labels], [text for text in texts if text is not None]
    with np.errstate(over="ignore"):
        values = parse_numbers(column).astype(np.float32)
    column.refuse_rows(
        (values < 0) | (values > 1),
        "but a --fraction-label must be 0 to 1, or empty; limit the values to that range, or "
        "pass --percent fraction to `prepare` to read 45% as 0.45",
    )
    scaled = np.where(np.isnan(values), MASKED_TARGET, np.rint(values * TARGET_SCALE))
    return scaled.astype(np.uint16), []


def parse_outcomes(
    chunk: Chunk, rules: ValueRules, layout: HazardLayout, allows_unknown: bool = False
) -> tuple[tuple[str, ...], Outcomes]:
    """Return the events of layout followed by the other ones of chunk, and the outcomes."""
    durations = parse_durations(chunk.get_column(layout.duration_column, rules), layout)
    events, codes = parse_events(
        chunk.get_column(layout.event_column, rules), layout, allows_unknown
    )
    return events, Outcomes(codes, durations)


def parse_durations(column: Column, layout: HazardLayout) -> Int32Array:
    """Return the segment of each duration."""
    durations = parse_numbers(column)
    column.refuse_rows(
        np.isnan(durations),
        "but every record needs a --duration: the time until its event, or until its observation "
        "ended; pass --exclude-value COLUMN= to leave such rows out",
    )
    column.refuse_rows(durations < 0, "but a --duration must not be negative")
    return find_segments(layout.horizons, durations)


def parse_events(
    column: Column, layout: HazardLayout, allows_unknown: bool = False
) -> tuple[tuple[str, ...], Int32Array]:
    texts, codes = encode_texts(column)
    missing_names = {*map(_fold_event, list_missing_values(column.rules, column.name))}
    missing_names -= {*map(_fold_event, column.rules.literal_values)}
    names = [_normalize_event(text or "", missing_names) for text in texts.to_pylist()]
    events = tuple(dict.fromkeys([*layout.events, *filter(None, names)]))
    indices = {"": CENSORED} | {name: index for index, name in enumerate(events)}
    codes = np.array([indices[name] for name in names], np.int32)[codes]
    if not allows_unknown:
        column.refuse_rows(
            codes >= len(layout.events),
            f"an event that `prepare` never saw. The events are {list(layout.events)}; correct "
            f"it, or pass --allow-unknown {column.spelling} if it is a further competing event",
        )
    return events, codes


def _fold_event(text: str) -> str:
    return _LEADING_ZEROS.sub("", normalize_name(text))


def _normalize_event(text: str, missing_names: Collection[str]) -> str:
    """Return an empty name for a censored record. A Boolean column has the event 1.

    PostgreSQL writes Booleans as f and t, whereas F and T are status codes.
    """
    name = {"f": "false", "t": "true"}.get(text) or _fold_event(text)
    if name in missing_names or _NO_EVENT.fullmatch(name):
        return ""
    return "1" if name in ("true", "yes", "y") else name
