"""Finding a feature that alone predicts the label, which usually was recorded after it."""

import itertools
from collections.abc import Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from exactring.datasets.manifest import TARGET_SCALE, Target
from exactring.ingest.sources.listing import Warn
from exactring.job.arrays import MASKED_TARGET, Batch, Bytes

SAMPLE_ROW_COUNT = 8192
_MIN_AUC = 0.95
_MIN_CLASS_COUNT = 10
_MAX_LABEL_COUNT = 32  # that are checked
_LEVEL_SHIFT = 3  # 32 groups of levels


def report_label_leaks(
    sample: Batch, spellings: list[str], warn: Warn, targets: Sequence[Target] = ()
) -> None:
    """spellings has the name of each feature, numeric ones first."""
    samples = _split_by_label(sample, targets) if targets else [("the label", sample)]
    for description, labelled in itertools.islice(samples, _MAX_LABEL_COUNT):
        for index, auc in find_label_leaks(labelled).items():
            warn(
                f"column {spellings[index]!r} alone predicts {description} (AUC {auc:.2f}); if it "
                "is recorded after the outcome, pass --ignore COLUMN"
            )


def _split_by_label(sample: Batch, targets: Sequence[Target]) -> Iterator[tuple[str, Batch]]:
    """Yield the sample with one label for each event, up to any horizon, and each binary target."""
    groups: dict[str, list[int]] = {}
    for index, item in reversed(list(enumerate(targets))):
        if item.kind != "fraction":
            name = f"event {item.event!r}" if item.event else f"label {item.name!r}"
            groups.setdefault(name, []).append(index)
    for name, indices in groups.items():
        values = sample.labels[:, indices]
        labelled = sample._replace(labels=(values == TARGET_SCALE).any(axis=1).astype(np.uint8))
        has_value = (values != MASKED_TARGET).any(axis=1)
        yield name, Batch._make(array[has_value] for array in labelled)


def find_label_leaks(sample: Batch) -> dict[int, float]:
    """Return the AUC of each such feature, by its index among levels and then categories."""
    labels = sample.labels
    if min(np.bincount(labels, minlength=2)) < _MIN_CLASS_COUNT:
        return {}
    aucs = []
    for levels in sample.levels.T.astype(np.int64) + 128:
        auc = _compute_auc(*_count_classes(levels, labels))
        aucs.append(max(auc, 1 - auc, _compute_group_auc(levels + 7 >> _LEVEL_SHIFT, labels)))
    for categories in sample.categories.T:
        aucs.append(_compute_group_auc(np.unique(categories, return_inverse=True)[1], labels))
    return {index: auc for index, auc in enumerate(aucs) if auc >= _MIN_AUC}


def _count_classes(groups: NDArray[np.integer], labels: Bytes) -> NDArray[np.int64]:
    """Return the counts of negatives, and of positives, in each group."""
    return np.bincount(2 * groups + labels, minlength=2 * int(groups.max()) + 2).reshape(-1, 2).T


def _compute_group_auc(groups: NDArray[np.integer], labels: Bytes) -> float:
    """Score each row by the label rate of the other rows of its group."""
    negatives, positives = _count_classes(groups, labels)
    sizes, base_rate = np.maximum(negatives + positives, 1), labels.mean()
    scores = np.r_[positives + base_rate, positives - 1 + base_rate] / np.tile(sizes, 2)
    ranks = np.unique(scores, return_inverse=True)[1].reshape(2, -1)
    counts = (
        np.bincount(*item, ranks.size) for item in zip(ranks, (negatives, positives), strict=True)
    )
    return _compute_auc(*counts)


def _compute_auc(negatives: NDArray[np.number], positives: NDArray[np.number]) -> float:
    """The arguments are counts by increasing score."""
    pair_count = (positives * (np.cumsum(negatives) - negatives / 2)).sum()
    return float(pair_count / (positives.sum() * negatives.sum()))
