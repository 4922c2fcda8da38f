"""Histograms of encoded columns, and the population stability index (PSI) between two of them."""

import math
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec import UNSET
from numpy.typing import ArrayLike

from exactring.datasets.manifest import (
    MISSING_CATEGORY,
    OTHER_CATEGORY,
    RESERVED_CATEGORY_COUNT,
    Manifest,
    Preprocessing,
    hash_manifest,
)
from exactring.datasets.stored_distributions import (
    BIN_COUNT,
    DISTRIBUTIONS_NAME,
    ValueSummary,
    read_distributions,
)
from exactring.errors import InputError
from exactring.job.arrays import MISSING_LEVEL, Batch, Bytes, Int8Array, Int32Array, Int64Array
from exactring.kernels.jit import compile_kernel

QUANTILE_BIN_COUNT = 10
KEY_BIN_COUNT = 20  # the most frequent keys, whose bin is their category
MISSING_BIN = MISSING_CATEGORY  # of either kind of column
RARE_KEY_BIN = RESERVED_CATEGORY_COUNT + KEY_BIN_COUNT  # the other keys of the vocabulary
NEW_KEY_BIN = BIN_COUNT - 1  # the keys that `prepare --preprocessing` adds; it is never stored
_MIN_SAMPLED_COUNT = 4  # of a key of RARE_KEY_BIN that gets its own bin
_MIN_KEY_COUNT = 5  # in training; a rarer key's share is mostly sampling error
_MIN_REMAINDER_SHARE = 1 / 32
_SPIKE_DEVIATION_COUNT = 4.5  # chance explains that in under 1 of 1,000 columns of 255 levels
_PSEUDOCOUNT = 0.5  # keeps the index finite if only one set has values in a bin


@compile_kernel(
    "void(Array(int8, 2, 'A', readonly=True), Array(int32, 2, 'A', readonly=True), int64[:, ::1])"
)
def _count_bins(levels: Int8Array, categories: Int32Array, counts: Int64Array) -> None:
    numeric_count = levels.shape[1]
    for row in range(len(levels)):
        for column in range(numeric_count):
            counts[column, np.uint8(levels[row, column] - MISSING_LEVEL)] += 1
        for column in range(categories.shape[1]):
            category = min(categories[row, column], RARE_KEY_BIN)
            counts[numeric_count + column, np.uint8(category)] += 1


class Stability(NamedTuple):
    psi: float
    bin_count: int  # of the bins that either set has values in
    totals: list[int]  # the compared values of training and of the other set


class ColumnHistograms:
    """counts is indexed by column, numeric ones first, and by level - MISSING_LEVEL or key bin."""

    STATE_FIELDS = ("counts",)

    def __init__(self, numeric_count: int, categorical_count: int) -> None:
        self.numeric_count = numeric_count
        self.counts = np.zeros((numeric_count + categorical_count, BIN_COUNT), np.int64)
        # These fields of StoredDistributions, if the histograms were read from one
        self.values: dict[str, ValueSummary] = {}
        self.rare_keys: dict[str, tuple[int, ...]] = {}
        self.key_counts: list[dict[int, int]] | None = None  # by categorical column
        # By column with other than the stored bins: each category's bin. The last item repeats.
        self.key_bins: dict[int, Bytes] = {}

    def add_rows(self, batch: Batch) -> None:
        previous = {column: self.counts[column].copy() for column in self.key_bins}
        _count_bins(batch.levels, batch.categories, self.counts)
        for column, table in self.key_bins.items():
            bins = table.take(batch.categories[:, column - self.numeric_count], mode="clip")
            self.counts[column] = previous[column] + np.bincount(bins, minlength=BIN_COUNT)

    def copy_bins(self) -> "ColumnHistograms":
        """Return empty histograms with the same bins."""
        empty = ColumnHistograms(self.numeric_count, len(self.counts) - self.numeric_count)
        empty.key_bins = dict(self.key_bins)
        return empty

    def get_key_bins(self, column: int) -> Bytes:
        return self.key_bins.get(column, np.arange(RARE_KEY_BIN + 1, dtype=np.uint8))

    def split_frequent_keys(self, samples: Iterable[ArrayLike]) -> "ColumnHistograms":
        """Return a copy with a bin after RARE_KEY_BIN for each frequent key of that bin.

        `prepare --preprocessing` appends new keys to a vocabulary, whatever their frequency.
        Without key_counts, their counts are estimated from samples of each column's categories.
        """
        result = self.copy_bins()
        result.counts[:], result.key_counts = self.counts, self.key_counts
        for index, sample in enumerate(map(np.asarray, samples)):
            column = self.numeric_count + index
            counts = result.counts[column]
            by_key = self.key_counts[index] if self.key_counts else _estimate_counts(counts, sample)
            if by_key:
                bins = RARE_KEY_BIN + 1 + np.arange(len(by_key))
                table = self.get_key_bins(column).take(np.arange(max(by_key) + 2), mode="clip")
                table[[*by_key]], counts[bins] = bins, [*by_key.values()]
                counts[RARE_KEY_BIN] -= counts[bins].sum()
                result.key_bins[column] = table
        return result

    def list_frequent_keys(self, column: int, max_count: int) -> list[int]:
        """Return the most frequent categories among those with their own bin."""
        table = self.get_key_bins(column)
        keys = np.flatnonzero((table >= RESERVED_CATEGORY_COUNT) & (table != RARE_KEY_BIN))
        counts = self.counts[column, table[keys]]
        return [int(keys[i]) for i in np.argsort(-counts, kind="stable")[:max_count] if counts[i]]

    def compute_stability(self, training: "ColumnHistograms") -> list[float]:
        """Return each column's index against training."""
        return [self.compare_column(training, column).psi for column in range(len(self.counts))]

    def compare_column(
        self, training: "ColumnHistograms", column: int, ignored_bins: Sequence[int] = ()
    ) -> Stability:
        """The bins are the deciles or the frequent keys of training, and the missing value."""
        pair = np.array([training.counts[column], self.counts[column]])
        pair[:, list(ignored_bins)] = 0
        bins = (_assign_deciles if column < self.numeric_count else _assign_key_bins)(pair[0])
        totals = np.array([np.bincount(bins, counts) for counts in pair])
        totals = totals[:, totals.any(axis=0)] + _PSEUDOCOUNT
        expected, actual = totals / totals.sum(axis=1, keepdims=True)
        return Stability(
            math.fsum((actual - expected) * np.log(actual / expected)),
            len(actual),
            pair.sum(axis=1).tolist(),
        )


def select_key_counts(counts: Int64Array) -> dict[int, int]:
    """Return a column's key_counts, given the count of each line of its vocabulary."""
    first, later = np.split(counts, [KEY_BIN_COUNT])
    lines = KEY_BIN_COUNT + np.flatnonzero(later > first.min(initial=counts.sum()))
    lines = lines[np.argsort(-counts[lines], kind="stable")[:KEY_BIN_COUNT]]
    return {RESERVED_CATEGORY_COUNT + line: int(counts[line]) for line in lines.tolist()}


def _estimate_counts(counts: Int64Array, sample: Int64Array) -> dict[int, int]:
    keys, sampled = np.unique(sample[sample >= RARE_KEY_BIN], return_counts=True)
    estimates = sampled * counts[RARE_KEY_BIN] // max(1, sampled.sum())
    is_frequent = estimates > 2 * counts[RESERVED_CATEGORY_COUNT:RARE_KEY_BIN].min()
    is_frequent &= sampled >= _MIN_SAMPLED_COUNT
    order = np.argsort(-sampled, kind="stable")[: min(KEY_BIN_COUNT, is_frequent.sum())]
    return dict(zip(keys[order].tolist(), estimates[order].tolist(), strict=True))


def allocate_histograms(preprocessing: Preprocessing) -> ColumnHistograms:
    return ColumnHistograms(
        len(preprocessing.numeric_columns), len(preprocessing.categorical_columns)
    )


class Spike(NamedTuple):
    bin_index: int
    excess_count: float


def find_spike(training: Int64Array, counts: Int64Array, bins: Int64Array) -> Spike | None:
    """Return the one of bins whose odds among the present values rose most, if beyond chance.

    training and counts are histograms of one column. The other values must outnumber half of
    their expected count, which a constant column or one segment does not have.
    """
    training_total, total = (
        int(training[MISSING_BIN + 1 :].sum()),
        int(counts[MISSING_BIN + 1 :].sum()),
    )
    rest_counts, training_counts = total - counts[bins], training[bins] + _PSEUDOCOUNT
    training_rests = training_total - training[bins] + _PSEUDOCOUNT
    expected_counts = rest_counts * training_counts / training_rests
    index = int((counts[bins] - expected_counts).argmax())
    count, expected_count = int(counts[bins[index]]), float(expected_counts[index])
    rest_count, training_rest = int(rest_counts[index]), float(training_rests[index])
    if 2 * rest_count * int(training.sum()) < training_rest * counts.sum():
        return None
    # The variance of the log odds ratio
    variance = sum(
        1 / max(1, n) for n in (count, rest_count, training_counts[index], training_rest)
    )
    is_significant = count > expected_count * math.exp(_SPIKE_DEVIATION_COUNT * math.sqrt(variance))
    return Spike(int(bins[index]), count - expected_count) if is_significant else None


def read_histograms(directory: Path, manifest: Manifest) -> ColumnHistograms | None:
    """Return the histograms of training, or None if directory does not record them."""
    if (stored := read_distributions(directory, hash_manifest(manifest))) is None:
        return None
    names = manifest.preprocessing.list_feature_names()
    if stored.columns.keys() != set(names):
        raise InputError(f"{directory / DISTRIBUTIONS_NAME} has other columns than the manifest")
    histograms = allocate_histograms(manifest.preprocessing)
    histograms.values, histograms.rare_keys = stored.values or {}, stored.rare_keys or {}
    for counts, name in zip(histograms.counts, names, strict=True):
        counts[list(stored.columns[name])] = list(stored.columns[name].values())
    columns = manifest.preprocessing.categorical_columns
    key_counts = [(stored.key_counts or {}).get(column.name, {}) for column in columns]
    histograms.key_counts = None if stored.key_counts is UNSET else key_counts
    for counts, column, by_key in zip(
        histograms.counts[histograms.numeric_count :], columns, key_counts, strict=True
    ):
        last_key = max([*histograms.rare_keys.get(column.name, ()), *by_key], default=0)
        if (
            last_key >= column.cardinality
            or counts[min(column.cardinality, RARE_KEY_BIN + 1) :].any()
            or min(by_key, default=RARE_KEY_BIN) < RARE_KEY_BIN
            or sum(by_key.values()) > counts[RARE_KEY_BIN]
        ):
            raise InputError(
                f"{directory / DISTRIBUTIONS_NAME} counts keys that column {column.name!r} lacks"
            )
    return histograms


def _assign_deciles(counts: Int64Array) -> Int64Array:
    """Return bin 0 for the missing level, and for the others 1 + the decile of the middle rank."""
    present = counts[1:]
    doubled_ranks = 2 * present.cumsum() - present
    deciles = doubled_ranks * QUANTILE_BIN_COUNT // max(1, 2 * int(present.sum()))
    return np.concatenate([[0], 1 + np.minimum(deciles, QUANTILE_BIN_COUNT - 1)])


def _assign_key_bins(counts: Int64Array) -> Int64Array:
    bins = np.where(counts < _MIN_KEY_COUNT, RARE_KEY_BIN, np.arange(len(counts)))
    bins[MISSING_BIN], bins[NEW_KEY_BIN] = MISSING_BIN, bins[OTHER_CATEGORY]
    # A small remainder of split_frequent_keys is mostly sampling error, so it joins the last key.
    if counts[RARE_KEY_BIN] < _MIN_REMAINDER_SHARE * counts[RARE_KEY_BIN:].sum():
        bins[np.flatnonzero(counts)[-1]] = RARE_KEY_BIN
    return bins
