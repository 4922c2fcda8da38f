"""What a report states about the model's inputs: response curves and the training window."""

import re
from collections.abc import Sequence
from contextlib import closing
from typing import NamedTuple

import numpy as np
from msgspec import UNSET

from exactring.datasets.manifest import NumericColumn, Target, read_manifest
from exactring.datasets.stored_distributions import read_distributions
from exactring.datasets.stored_lineage import SourceRecord, list_time_partitions
from exactring.ingest.distributions.histograms import read_histograms
from exactring.ingest.distributions.sample_indices import choose_sample_indices
from exactring.ingest.distributions.time_window import format_column_value
from exactring.job.arrays import Batch
from exactring.job.constraints import index_synthetic_columns
from exactring.job.layout import INT8_LIMIT
from exactring.saved_state.sources import Source
from exactring.scoring.baseline import build_baseline
from exactring.scoring.metrics import Float64Array
from exactring.scoring.saved_model import SavedModel, Scorer, read_targets
from exactring.scoring.target_outputs import compute_predictions, select_plotted_targets

CURVE_ROW_COUNT = 64
MAX_CURVE_COUNT = 24  # of a model without constraints; every constrained column has a curve
_MAX_CURVE_PRODUCTS = 10**12  # a few core-seconds; a larger model averages fewer rows
# The time partitions that have a year, and then the others by decreasing length of their period.
_PERIOD_PATTERNS = r"(?:year|vintage|cohort|y+m+d*)=|=.*\d{4}", "quarter=", "month=", "week=", ""
# 122022 or 31122022, but not 202012
_PACKED_YEAR_LAST = re.compile(r"=(?!(?:19|20)\d{4}\b)(\d\d)(\d\d)?((?:19|20)\d\d)(?=/|$)")
_SYNTHETIC_LEVELS = tuple(range(-INT8_LIMIT, INT8_LIMIT + 1))


class ResponseCurve(NamedTuple):
    column: str
    direction: str | None  # None if the column is not constrained
    labels: list[str]  # the lowest value of each level
    probabilities: Float64Array  # by level; or by level and one of select_plotted_targets


class ModelFacts(NamedTuple):
    curves: list[ResponseCurve]
    curve_row_count: int  # 0 if the curves are those of the typical row
    time_ranges: dict[str, tuple[str, str]]  # by column
    targets: Sequence[Target]


def collect_model_facts(source: Source, model: SavedModel, sample: Batch | None) -> ModelFacts:
    """The curves are means over some rows of sample, or else of the typical row."""
    job, targets = model.job, read_targets(source, model.job)
    with closing(Scorer(model)) as scorer:
        if job.synthetic is not None:
            assert sample is not None
            time_ranges: dict[str, tuple[str, str]] = {}
            columns: Sequence[NumericColumn] = [
                NumericColumn(
                    name=name,
                    kind="number",
                    edges=tuple(map(float, _SYNTHETIC_LEVELS[1:])),
                    levels=_SYNTHETIC_LEVELS,
                )
                for name in index_synthetic_columns(job.data.numeric_column_count)
            ]
            rows = sample
        else:
            with source.open_preprocessing(job) as directory:
                manifest = read_manifest(directory, job.data.dataset_hash)
                histograms = read_histograms(directory, manifest)
                stored = read_distributions(directory, job.data.dataset_hash or "")
            columns = manifest.preprocessing.numeric_columns
            time_ranges = stored.time_ranges if stored else {}
            if stored and stored.values is UNSET:
                time_ranges = {
                    name: (_describe_rounded_time(first), _describe_rounded_time(last))
                    for name, (first, last) in time_ranges.items()
                }
            rows = sample or (
                build_baseline(
                    scorer.predictor, manifest.preprocessing, histograms, scorer.pool
                ).row
            )
        directions = {item.index: item.direction for item in job.model.monotonic or ()}
        selected = [item.index for item in job.model.columns or ()] or range(len(columns))
        others = [index for index in selected if index < len(columns) and index not in directions]
        indices = [*directions, *others][: max(MAX_CURVE_COUNT, len(directions))]
        row_cost = model.layout.dense_parameter_count * sum(len(columns[i].levels) for i in indices)
        row_count = min(CURVE_ROW_COUNT, max(1, _MAX_CURVE_PRODUCTS // max(1, row_cost)))
        row_indices = choose_sample_indices(len(rows.levels), -(-len(rows.levels) // row_count))
        rows = Batch._make(array[row_indices] for array in rows)
        curves = [
            ResponseCurve(
                columns[index].name,
                directions.get(index),
                _label_levels(columns[index]),
                _compute_response(scorer, targets, rows, index, columns[index].levels),
            )
            for index in indices
        ]
    return ModelFacts(curves, 0 if sample is None else len(rows.levels), time_ranges, targets)


def _describe_rounded_time(text: str) -> str:
    """Return the times that text stands for. Commit e7e2432 stored their common float32."""
    if re.fullmatch(r"\d{4}-\d\d-\d\d", text):
        return f"{text}, or the last minutes of the day before"
    if not re.fullmatch(r"\d{8,14}", text):
        return text
    value = np.float32(text)
    radius = int(np.spacing(value)) // 2
    radius -= int(np.float32(int(value) + radius) != value)  # a tie rounds to the even float32
    low, high = int(value) - radius, int(value) + radius
    if len(text) == 8:  # such as 20230332, for March 31
        days = [day for day in range(low, high + 1) if 1 <= day % 100 <= 31] or [int(text)]
        low, high = days[0], days[-1]
    return str(low) if low == high else f"between {low} and {high}"


def _compute_response(
    scorer: Scorer, targets: Sequence[Target], rows: Batch, column_index: int, levels: Sequence[int]
) -> Float64Array:
    """Return the mean prediction of rows with each of levels in the column."""
    swept = Batch._make(np.repeat(array, len(levels), axis=0) for array in rows)
    swept.levels[:, column_index] = np.tile(levels, len(rows.levels))
    predictions = compute_predictions(targets, scorer.score_batch(swept))
    means: Float64Array = predictions.reshape(len(rows.levels), len(levels), -1).mean(axis=0)
    return means[:, select_plotted_targets(targets)] if targets else means[:, 0]


def _label_levels(column: NumericColumn) -> list[str]:
    def format_value(value: float) -> str:
        is_exact = column.kind == "date" or (value.is_integer() and abs(value) < 1e9)
        return format_column_value(column, value) if is_exact else f"{value:.4g}"

    lowest = format_value(column.value_range[0]) if column.value_range else "lowest"
    return [lowest, *map(format_value, column.edges)]


def find_partition_window(sources: Sequence[SourceRecord]) -> tuple[str, str] | None:
    """Return the first and last of the sources' time partitions, such as year=2024/month=3."""
    partitions = sorted({"/".join(list_time_partitions(source)) for source in sources} - {""})
    texts = {item: _PACKED_YEAR_LAST.sub(r"=\1-\2-\3", item) for item in partitions}
    is_month_first = any(re.search(r"=\d\d?[-._](?:1[3-9]|[23]\d)[-._]", x) for x in texts.values())
    partitions.sort(key=lambda partition: _list_time_numbers(texts[partition], is_month_first))
    return (partitions[0], partitions[-1]) if partitions else None


def _list_time_numbers(partition: str, is_month_first: bool) -> list[int]:
    """Return the numbers of partition, the year first. is_month_first applies to 01-02-2023."""

    def rank_period(part: str) -> int:
        return next(i for i, item in enumerate(_PERIOD_PATTERNS) if re.search(item, part))

    parts, numbers = partition.lower().split("/"), []
    # A second year, such as a vintage, starts another date, which is less significant.
    year_indices = [index for index, part in enumerate(parts) if rank_period(part) == 0]
    stop = year_indices[1] if len(year_indices) > 1 else len(parts)
    for part in sorted(parts[:stop], key=rank_period) + parts[stop:]:
        items = re.findall(r"\d+", part.partition("=")[2])
        if len(items[0]) <= 2 and len(items[-1]) == 4:
            items = [items[-1], *items[:-1]] if is_month_first else items[::-1]
        numbers += [int(item) for item in items]
    return numbers
