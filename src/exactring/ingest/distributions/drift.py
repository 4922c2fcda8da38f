"""Comparing each column of new rows with its distribution in training (journal/drift.md).

A difference that a broken file explains best is refused: far more missing or unknown values, a
fill value instead of the missing ones, or another unit. Any other significant difference is a
warning, because a segment has one too.
"""

import copy
import functools
import math
import threading
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from exactring.datasets.manifest import OTHER_CATEGORY, RESERVED_CATEGORY_COUNT
from exactring.errors import InputError
from exactring.ingest.distributions.calendar_ranges import are_period_keys
from exactring.ingest.distributions.histograms import (
    MISSING_BIN,
    NEW_KEY_BIN,
    RARE_KEY_BIN,
    allocate_histograms,
    find_spike,
)
from exactring.ingest.distributions.value_statistics import (
    BELOW_MAXIMUM,
    FAR,
    NONZERO,
    OUTSIDE,
    allocate_statistics,
    compute_magnitudes,
    measure_values,
)
from exactring.ingest.features import Features, Float32Array
from exactring.ingest.fit.checks.sentinels import find_outside_code
from exactring.ingest.options import convert_to_builtin, normalize_name
from exactring.ingest.sources.listing import Warn
from exactring.ingest.sources.request import build_missing_column_error
from exactring.ingest.training_profile import MAX_CHECKED_SHARE, TrainingProfile
from exactring.job.arrays import MISSING_LEVEL, Batch, Int64Array

Float64Array = NDArray[np.float64]

MIN_REFUSED_COUNT = 10  # a few rows, such as one application, may all have a new key
LARGE_PSI = 0.25  # the customary limit
_SMALL_PSI = 0.1  # the customary limit of an unchanged population
_MIN_MATERIAL_SHARE = 0.05
_MIN_DIVERGENCE = math.log(1000)  # by Chernoff's bound, chance then explains under 1 in 1,000

_MIN_UNIT_OCTAVES = 3  # a factor of 8: a month for a year has 12
_MIN_ESTIMATED_UNIT_OCTAVES = 5  # without histograms, the magnitude of training is approximate
_MAX_INSPECTED_KEY_COUNT = 64


class DriftError(InputError):
    """problems describes each refused column, by its name."""

    def __init__(self, message: str, problems: dict[str, str] | None = None) -> None:
        super().__init__(message)
        self.problems = problems or {}


class _Finding(NamedTuple):
    text: str
    is_refused: bool = False


class _FillValue(NamedTuple):
    row_count: int
    excess_count: float  # over the count that training predicts
    state: str  # completes "values are"
    bin_index: int | None = None  # in the histogram, if training knows the value


class DriftCheck:
    """Collects the new rows of one input. Thread-safe.

    allowed_names are the columns of --allow-unknown, which are never refused; None allows all.
    are_keys_renumbered is true if the rows' categories may differ from those of profile.
    """

    # What a checkpoint of `prepare` keeps: all that add_rows changes.
    STATE_FIELDS = (
        *("_histograms", "_statistics", "_first_values", "_is_varied", "_has_only_new_periods"),
        *("_extremes", "_extreme_counts", "_row_count"),
    )

    def __init__(
        self,
        profile: TrainingProfile,
        allowed_names: Sequence[str] | None,
        are_keys_renumbered: bool = False,
    ) -> None:
        preprocessing, self._profile = profile.preprocessing, profile
        names = [*preprocessing.get_target_kinds(), *profile.names]
        if isinstance(allowed_names, str):
            raise InputError(f"allow_unknown = {allowed_names!r} must not be a single string")
        allowed_names = convert_to_builtin(allowed_names)
        for name in allowed_names or ():
            if normalize_name(name) not in names:
                source_name = "--allow-unknown: the model"
                raise build_missing_column_error(source_name, name, {n: n for n in names})
        self._allowed_names = set(
            names if allowed_names is None else map(normalize_name, allowed_names)
        )
        labels = preprocessing.negative_labels
        self.allowed_label_names = set(map(normalize_name, allowed_names or ()))
        allows_labels = preprocessing.label in self.allowed_label_names
        self.negative_labels = labels if isinstance(labels, tuple) and not allows_labels else None
        # Negative although they resemble a positive label. Format 1 did not store them.
        self.distinct_labels = (
            labels if isinstance(labels, tuple) else None if allows_labels else ()
        )
        training = profile.split_histograms
        self._histograms = training.copy_bins() if training else allocate_histograms(preprocessing)
        self._numeric_count = self._histograms.numeric_count
        self._compared_count = self._numeric_count if are_keys_renumbered else len(profile.names)
        self._mapped_count = self._compared_count  # of the columns with the bins of training
        self._reset_counts()

    def _reset_counts(self) -> None:
        numeric_count, preprocessing = self._numeric_count, self._profile.preprocessing
        self._statistics = allocate_statistics(numeric_count)
        self._first_values = np.full(numeric_count, np.nan, np.float32)
        self._is_varied = np.zeros(numeric_count, np.bool_)
        # Row 0 has each column's negated minimum and row 1 its maximum, if outside the known range
        # or of a sparse time.
        self._extremes = np.full((2, numeric_count), -np.inf, np.float32)
        self._extreme_counts = np.zeros((2, numeric_count), np.int64)
        self._has_only_new_periods = np.ones(len(preprocessing.categorical_columns), np.bool_)
        self._row_count = 0
        self._lock = threading.Lock()

    def copy_bins(self) -> "DriftCheck":
        """Return a check without rows, whose counts can be added to this one."""
        check = copy.copy(self)
        check._histograms = self._histograms.copy_bins()
        check._reset_counts()
        return check

    def export_counts(self) -> list[np.ndarray]:
        return [
            self._histograms.counts,
            *(np.asarray(getattr(self, x)) for x in self.STATE_FIELDS[1:]),
        ]

    def add_counts(self, exported: Sequence[np.ndarray]) -> None:
        """Add the rows of another check. Not thread-safe."""
        counts, statistics, minima, is_varied, has_periods, extremes, extreme_counts, total = (
            exported
        )
        self._histograms.counts += counts
        self._statistics += statistics
        self._is_varied |= is_varied | (minima < self._first_values) | (minima > self._first_values)
        self._first_values = np.fmin(self._first_values, minima)
        self._has_only_new_periods &= has_periods
        highest = np.maximum(self._extremes, extremes)
        self._extreme_counts *= self._extremes == highest
        self._extreme_counts += extreme_counts * (extremes == highest)
        self._extremes, self._row_count = highest, self._row_count + int(total)

    def map_categories(self, tables: Iterable[Int64Array]) -> None:
        """Compare the renumbered keys too. Call it before add_rows.

        tables has, by categorical column and category, that of profile, or -1 for a new key.
        """
        for column, table in enumerate(tables, self._numeric_count):
            bins = self._histograms.get_key_bins(column).take(table, mode="clip")
            bins[table < 0] = NEW_KEY_BIN
            self._histograms.key_bins[column] = bins
        self._mapped_count = len(self._profile.names)

    def add_rows(self, features: Features, batch: Batch) -> None:
        """batch has the records of features."""
        histograms, values = self._histograms.copy_bins(), features.values
        histograms.add_rows(batch)
        statistics = measure_values(values, self._profile.limits)
        unknown_counts = histograms.counts[self._numeric_count :, OTHER_CATEGORY]
        for column in np.flatnonzero(self._has_only_new_periods & (unknown_counts > 0)):
            codes = features.codes[column][batch.categories[:, column] == OTHER_CATEGORY]
            keys = features.keys.take(np.unique(codes)[:_MAX_INSPECTED_KEY_COUNT])
            if not are_period_keys(keys.to_pylist()):
                self._has_only_new_periods[column] = False
        for column in np.flatnonzero(self._profile.is_sparse_time | (statistics[OUTSIDE] > 0)):
            self._count_extremes(column, values[column])
        with self._lock:
            self._histograms.counts += histograms.counts
            self._statistics += statistics
            self._row_count += len(batch.levels)
            if len(batch.levels) > 0 and not self._is_varied.all():
                minima = np.fmin(self._first_values, np.fmin.reduce(values, axis=1))
                maxima = np.fmax(self._first_values, np.fmax.reduce(values, axis=1))
                self._first_values, self._is_varied = minima, self._is_varied | (minima < maxima)

    def report_findings(
        self, warn: Warn, excluded_counts: ArrayLike = 0, new_key_counts: ArrayLike = 0
    ) -> None:
        """Warn of each column that differs, and raise InputError for those that are refused.

        By categorical column, excluded_counts bounds the missing values that add_rows did not get,
        and new_key_counts has the rows of the most frequent key that map_categories calls new.
        """
        findings: dict[int, _Finding] = {}
        for column, finding in (
            *self._compare_missing_shares(),
            *self._find_fill_values(excluded_counts, new_key_counts),
            *self._find_new_sentinels(),
            *self._compare_unknown_shares(),
            *self._compare_magnitudes(),
            *self._compare_histograms(),
            *self._find_complete_times(),
        ):
            if column not in findings or finding.is_refused > findings[column].is_refused:
                findings[column] = finding
        problems = {}
        for column, (text, is_refused) in sorted(findings.items()):
            name = self._profile.names[column]
            if is_refused and self._profile.can_refuse and name not in self._allowed_names:
                problems[name] = f"column {name!r}: {text}"
            else:
                warn(f"column {name!r}: {text}")
        if problems:
            raise DriftError(
                f"{'. '.join(problems.values())}. Check the spelling, type and unit against "
                "the training files, or pass --allow-unknown COLUMN",
                problems,
            )

    def _count_extremes(self, column: np.intp, values: Float32Array) -> None:
        _, low, high, _ = self._profile.limits[column]
        if self._profile.is_sparse_time[column]:  # its range includes the future
            low, high = np.inf, -np.inf
        for side, (signed_values, limit) in enumerate(((-values, -low), (values, high))):
            if (extreme := np.fmax.reduce(signed_values, initial=-np.inf)) > limit:
                index, count = (side, column), np.count_nonzero(signed_values == extreme)
                with self._lock:
                    if extreme > self._extremes[index]:
                        self._extremes[index], self._extreme_counts[index] = extreme, 0
                    self._extreme_counts[index] += count * (extreme == self._extremes[index])

    def _find_fill_values(
        self, excluded_counts: ArrayLike, new_key_counts: ArrayLike
    ) -> Iterator[tuple[int, _Finding]]:
        """Find the columns whose missing values have become one value, as after fillna."""
        profile, counts, total = self._profile, self._histograms.counts, self._row_count
        if profile.histograms is None:
            return
        expected_counts = profile.missing_shares * total
        lacks_missing = 4 * counts[:, MISSING_BIN] < expected_counts
        columns = np.flatnonzero(lacks_missing & (expected_counts >= MIN_REFUSED_COUNT)).tolist()
        spikes = {column: self._find_known_value(column) for column in columns}
        is_same_population = functools.cache(functools.partial(self._is_same_population, spikes))
        for column in columns:
            expected_count = expected_counts[column]
            excluded_count, new_key_count = (
                self._get_key_item(items, column) for items in (excluded_counts, new_key_counts)
            )
            # Renumbered keys, such as a new period, do not excuse the fill value of a number.
            column_count = self._compared_count if column < self._compared_count else len(counts)
            max_missing_count = counts[column, MISSING_BIN] + excluded_count
            # A key's ordinary growth looks like a fill value if the missing values were excluded.
            is_explained = (
                column >= self._compared_count and 4 * max_missing_count >= expected_count
            )
            spike = None if is_explained else spikes[column]
            new_key = (
                None if is_explained else _FillValue(new_key_count, new_key_count, "one new key")
            )
            for fill in filter(None, (self._find_unknown_value(column), new_key, spike)):
                excess_count = fill.excess_count
                if max(expected_count / 2, MIN_REFUSED_COUNT) <= excess_count <= 2 * expected_count:
                    text = (
                        f"{_describe_count(fill.row_count, total, fill.state)}, and "
                        f"{counts[column, MISSING_BIN]} are missing; training expects "
                        f"{profile.missing_shares[column]:.1%} missing, so leave missing values "
                        "empty instead of filling them"
                    )
                    if fill.bin_index is None or is_same_population(column_count):
                        yield column, _Finding(text, is_refused=True)

    def _get_key_item(self, items: ArrayLike, column: int) -> int:
        """Return the item of a categorical column, or 0 for a numeric one."""
        index, count = column - self._numeric_count, len(self._has_only_new_periods)
        return int(np.broadcast_to(items, count)[index]) if index >= 0 else 0

    def _find_new_sentinels(self) -> Iterator[tuple[int, _Finding]]:
        """Find a repeated code like 9999 that training did not have, whatever its share."""
        for side, column in np.argwhere(self._extreme_counts >= MIN_REFUSED_COUNT).tolist():
            value = self._extremes[side, column] * (1 if side else -1) + 0
            _, low, high, _ = self._profile.limits[column].tolist()
            is_time = self._profile.is_calendar[column]
            if not is_time and (code := find_outside_code(value, low, high)):
                count = int(self._extreme_counts[side, column])
                state = f"{code}, outside the range of training"
                text = _describe_count(count, self._row_count, state)
                yield column, _Finding(f"{text}; leave a missing value empty", is_refused=True)

    def _find_unknown_value(self, column: int) -> _FillValue:
        """Return the unknown keys, or the more frequent of the column's two extremes."""
        if column >= self._numeric_count:
            count = int(self._histograms.counts[column, OTHER_CATEGORY])
            expected_count = self._profile.unknown_shares[column] * self._row_count
            return _FillValue(count, count - 2 * expected_count, "unknown keys")
        side = self._extreme_counts[:, column].argmax()
        count = int(self._extreme_counts[side, column])
        value = self._extremes[side, column] * (1 if side else -1) + 0
        is_date = self._profile.preprocessing.numeric_columns[column].kind == "date"
        state = "one date" if is_date else f"{value:g}"
        _, low, high, _ = self._profile.limits[column]
        if not low <= value <= high:
            return _FillValue(count, count, f"{state}, outside the range of training")
        # A snapshot of one day has no other values.
        rest_count = self._row_count - count - self._histograms.counts[column, MISSING_BIN]
        has_rest = 2 * rest_count >= (1 - self._profile.missing_shares[column]) * self._row_count
        return _FillValue(count, count * has_rest, state)

    def _find_known_value(self, column: int) -> _FillValue | None:
        """Return the level or frequent key that has become far more common, if there is one."""
        profile, counts = self._profile, self._histograms.counts[column]
        assert profile.split_histograms is not None
        training = profile.split_histograms.counts[column]
        if column >= self._numeric_count:
            # The error of an estimated bin may exceed a small share of filled values.
            rest_shares = 1 - training / max(1, training[MISSING_BIN + 1 :].sum())
            is_compared = profile.missing_shares[column] * rest_shares > _MIN_MATERIAL_SHARE
            is_compared |= profile.split_histograms.key_counts is not None
            bins = np.flatnonzero(is_compared & (training > 0))
            bins = np.append(
                range(RESERVED_CATEGORY_COUNT, RARE_KEY_BIN), bins[bins > RARE_KEY_BIN]
            )
        else:
            bins = np.array(profile.preprocessing.numeric_columns[column].levels) - MISSING_LEVEL
        spike = find_spike(training, counts, bins)
        if (
            not spike
            and column >= self._numeric_count
            and profile.split_histograms.key_counts is None
        ):
            # Formats 2 and 3 counted the keys that `prepare --preprocessing` added only together.
            assert profile.histograms is not None
            counts = np.append(counts[:RARE_KEY_BIN], counts[RARE_KEY_BIN:NEW_KEY_BIN].sum())
            training = profile.histograms.counts[column, : RARE_KEY_BIN + 1]
            spike = find_spike(training, counts, np.array([RARE_KEY_BIN]))
        if spike is None or column >= self._mapped_count:
            return None
        is_calendar = column < self._numeric_count and profile.is_calendar[column]
        if is_calendar and spike.bin_index in bins[[0, -1]]:  # another vintage
            return None
        excess_count, state = spike.excess_count, "one key"
        if column < self._numeric_count:
            rank = int(np.searchsorted(bins, spike.bin_index))
            # The first and last level also have the values outside the range.
            excess_count -= self._statistics[OUTSIDE, column] * (rank in (0, len(bins) - 1))
            starts = profile.limits[column, 1], *profile.preprocessing.numeric_columns[column].edges
            state = "about one time" if is_calendar else f"{starts[rank]:g} or slightly more"
        return _FillValue(int(counts[spike.bin_index]), excess_count, state, spike.bin_index)

    def _is_same_population(self, spikes: dict[int, _FillValue | None], column_count: int) -> bool:
        """A segment can have such a spike too, but it also shifts the other values or columns.

        spikes has an item for each column that lacks its missing values. The first column_count
        columns are compared.
        """
        for column in self._list_compared_columns(column_count):
            spike, ignored_bins = spikes.get(column), [MISSING_BIN] * (column in spikes)
            if spike is not None and spike.bin_index is not None:
                if self._measure_shift(column, _SMALL_PSI, [*ignored_bins, spike.bin_index]):
                    return False
            elif column in spikes and self._find_unknown_value(column).excess_count > 0:
                continue
            elif self._measure_shift(column, LARGE_PSI, ignored_bins):
                return False
        return True

    def _list_compared_columns(self, column_count: int) -> list[int]:
        is_calendar = self._profile.is_calendar
        return [i for i in range(column_count) if i >= len(is_calendar) or not is_calendar[i]]

    def _measure_shift(self, column: int, limit: float, ignored_bins: Sequence[int] = ()) -> float:
        """Return the stability index if it exceeds limit by more than chance explains, or 0."""
        training = self._profile.split_histograms
        assert training is not None
        psi, bin_count, totals = self._histograms.compare_column(training, column, ignored_bins)
        # Without a shift, the index is chi-squared times this sum. Laurent and Massart's bound
        # on that exceeds the limit with a probability below exp(-_MIN_DIVERGENCE).
        chi_squared = bin_count + 2 * (math.sqrt(bin_count * _MIN_DIVERGENCE) + _MIN_DIVERGENCE)
        return psi * (psi > limit + chi_squared * sum(1 / max(1, total) for total in totals))

    def _find_complete_times(self) -> Iterator[tuple[int, _Finding]]:
        """Calendar time has no stability index, which would show that missing values are gone."""
        profile, total = self._profile, self._row_count
        for column in np.flatnonzero(profile.is_calendar).tolist() if profile.histograms else ():
            count, share = (
                self._histograms.counts[column, MISSING_BIN],
                profile.missing_shares[column],
            )
            if 4 * count < share * total >= 2 * MIN_REFUSED_COUNT and share > _MIN_MATERIAL_SHARE:
                text = _describe_count(int(count), total, "missing")
                yield column, _Finding(f"{text}; training expects {share:.1%}")

    def _compare_missing_shares(self) -> Iterator[tuple[int, _Finding]]:
        profile, counts, total = self._profile, self._histograms.counts, self._row_count
        for column in np.flatnonzero(
            counts[:, MISSING_BIN] > profile.missing_shares * total
        ).tolist():
            count, share = int(counts[column, MISSING_BIN]), profile.missing_shares[column]
            state = "missing"
            if profile.histograms is None:
                if count >= MIN_REFUSED_COUNT:
                    text = _describe_count(count, total, state)
                    yield column, _Finding(f"{text}; the model does not record training's share")
            elif finding := self._compare_share(count, total, share, state):
                yield column, finding

    def _compare_unknown_shares(self) -> Iterator[tuple[int, _Finding]]:
        counts, statistics = self._histograms.counts, self._statistics
        unknown_counts = np.concatenate(
            [statistics[OUTSIDE], counts[self._numeric_count :, OTHER_CATEGORY]]
        )
        for column in np.flatnonzero(unknown_counts).tolist():
            count, share = int(unknown_counts[column]), self._profile.unknown_shares[column]
            total = self._row_count - int(counts[column, MISSING_BIN])
            if column >= self._numeric_count:
                is_later = self._has_only_new_periods[column - self._numeric_count]
                state = (
                    "unknown periods, scored like any unknown key" if is_later else "unknown keys"
                )
                finding = self._compare_share(count, total, share, state)
            else:
                # A count of periods, such as months 37 to 42 after 1 to 36
                far_count = int(statistics[FAR, column])
                is_later = not (far_count or statistics[BELOW_MAXIMUM, column])
                is_later &= bool(self._is_varied[column]) or self._has_unit_step(column)
                finding = self._compare_share(count, total, share, "outside the range of training")
                state = "far outside the range of training"
                finding = finding or self._compare_share(far_count, total, 0.0, state)
            if finding is not None:
                yield column, _Finding(finding.text) if is_later else finding

    def _has_unit_step(self, column: int) -> bool:
        """Return whether a constant column is just above training, unlike a code such as 999."""
        _, low, high, _ = self._profile.limits[column].tolist()
        return bool(self._first_values[column] - high <= max(1, (high - low) / 5))

    def _compare_share(self, count: int, total: int, share: float, state: str) -> _Finding | None:
        """Compare count of total values with the share that training expects."""
        text = _describe_count(count, total, state)
        text += f"; training expects {share:.1%}" if self._profile.can_refuse else ""
        if exceeds_refusal_limit(count, total, share) and share <= MAX_CHECKED_SHARE:
            return _Finding(text, is_refused=True)
        highest_share = share + 4 * math.sqrt(share * (1 - share) / self._profile.sample_count)
        is_material = count / total > max(highest_share, min(1.5 * share, (1 + share) / 2) + 0.01)
        if (
            is_material
            and total * _compute_divergence(count / total, highest_share) > _MIN_DIVERGENCE
        ):
            return _Finding(text)
        return None

    def _compare_magnitudes(self) -> Iterator[tuple[int, _Finding]]:
        """Compare the geometric means of the values other than 0, which a unit multiplies."""
        profile, counts = self._profile, np.maximum(1, self._statistics[NONZERO])
        octaves = compute_magnitudes(self._statistics)
        octaves -= np.clip(octaves, profile.min_magnitudes, profile.max_magnitudes)
        limits = 4 * profile.magnitude_deviations / np.sqrt(counts)
        limits += _MIN_UNIT_OCTAVES if profile.histograms else _MIN_ESTIMATED_UNIT_OCTAVES
        for column in np.flatnonzero((abs(octaves) > limits) & self._is_varied).tolist():
            count = int(self._statistics[NONZERO, column])
            ratio = float(f"{2 ** abs(octaves[column]):.2g}")
            text = (
                f"{count} of {self._row_count} values are on average about {ratio:g} times "
                f"{'larger' if octaves[column] > 0 else 'smaller'} than in training"
            )
            # A smaller unit also scales the largest values. An even sweep of a skewed column has
            # a far higher mean than training too, but stays inside its range.
            is_sweep = octaves[column] > 0 and not self._statistics[OUTSIDE, column]
            yield column, _Finding(text, count >= MIN_REFUSED_COUNT and not is_sweep)

    def _compare_histograms(self) -> Iterator[tuple[int, _Finding]]:
        if self._profile.histograms is None or self._row_count < MIN_REFUSED_COUNT:
            return
        for column in self._list_compared_columns(self._mapped_count):
            if psi := self._measure_shift(column, LARGE_PSI):
                text = f"the distribution differs from training's (stability index {psi:.2f})"
                yield column, _Finding(text)


def exceeds_refusal_limit(count: int, total: int, share: float) -> bool:
    """Return whether count of total values is far more than the share that training expects."""
    # The square root is at least two standard deviations of the count.
    limit = min(2 * share + 0.2, (1 + share) / 2) * total + math.sqrt(total)
    return count >= MIN_REFUSED_COUNT and count > limit


def _describe_count(count: int, total: int, state: str) -> str:
    return f"{count} of {total} values are {state} ({count / total:.1%})"


def _compute_divergence(actual_share: float, expected_share: float) -> float:
    """Return the Kullback-Leibler divergence of two Bernoulli distributions; actual is higher."""
    if expected_share == 0:
        return math.inf
    pairs = (actual_share, expected_share), (1 - actual_share, 1 - expected_share)
    return sum(actual * math.log(actual / expected) for actual, expected in pairs if actual)
