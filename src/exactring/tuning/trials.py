"""The cross-validated score of some settings. It is the same on every machine."""

import hashlib
import math
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from exactring.errors import OverflowRefusal
from exactring.job.arrays import Batch, Int32Array, Int64Array
from exactring.job.layout import Layout
from exactring.job.spec import DataSummary, Job
from exactring.kernels.task_queue import NO_THREAD_STATE
from exactring.kernels.threads import ThreadPool
from exactring.numerics.model.formats import LOGIT_LIMIT, LOSS_FRACTION
from exactring.numerics.model.inference import compute_logits, compute_probabilities
from exactring.numerics.model.loss import SOFTPLUS_TABLE
from exactring.resources import count_available_cores
from exactring.scoring.metrics import ScoreHistogram
from exactring.step.local_trainer import LocalTrainer
from exactring.tuning.settings import Settings, build_job

FOLD_COUNT = 5
_VALIDATION_MINORITY_COUNT = 1500  # records of the rarer class that make further folds needless
_SMALLEST_RANKING_ERROR = 0.001  # lets the log loss decide if the classes are separable
_STEP_OVERHEAD_PRODUCTS = 25_000_000  # what a step's fixed costs are worth
_PRODUCTS_PER_UPDATE = 100  # the same for updating one dense parameter


class Score(NamedTuple):
    log_loss: float
    auc: float

    @property
    def error(self) -> float:
        """What the search minimizes. Relative gains in calibration and in ranking count alike."""
        return self.log_loss * (1 - self.auc + _SMALLEST_RANKING_ERROR)


class _MemorySource(NamedTuple):
    records: Batch

    def read_batch(self, indices: Int64Array, thread_state_address: int = NO_THREAD_STATE) -> Batch:
        return _select_records(self.records, indices)


def _select_records(records: Batch, indices: Int64Array) -> Batch:
    return Batch._make(array.take(indices, axis=0) for array in records)


class CrossValidation:
    """Trains on all folds but one, and scores that one; on as many folds as the data needs."""

    def __init__(self, data: DataSummary, records: Batch) -> None:
        """records are the included records of the dataset that data describes."""
        self._data, self._records = data, records
        # Dealing out each class in a random order gives every fold the same base rate.
        order = np.lexsort((_draw_sort_keys(len(records.labels)), records.labels))
        self._folds = np.empty(len(order), np.int64)
        self._folds[order] = np.arange(len(order)) % FOLD_COUNT
        minority_count = max(1, int(np.bincount(records.labels, minlength=2).min()))
        self._fold_count = min(
            FOLD_COUNT, math.ceil(FOLD_COUNT * _VALIDATION_MINORITY_COUNT / minority_count)
        )
        self._weight_sum = max(1, int(records.weights[self._folds < self._fold_count].sum()))

    def estimate_cost(self, settings: Settings) -> int:
        """Return the work of measure_score, in products of a forward pass."""
        parameter_count = Layout(build_job(settings, self._data)).dense_parameter_count
        step_cost = parameter_count * (settings.batch_size + _PRODUCTS_PER_UPDATE)
        return self._fold_count * settings.steps * (step_cost + _STEP_OVERHEAD_PRODUCTS)

    def measure_score(self, settings: Settings) -> Score:
        """Return the weighted score of the held-out records; an overflow has infinite loss."""
        folds = range(self._fold_count)
        with ThreadPoolExecutor(min(len(folds), count_available_cores())) as executor:
            try:
                results = list(executor.map(lambda fold: self._run_fold(settings, fold), folds))
            except OverflowRefusal:
                return Score(math.inf, 0)
        loss_sums, aucs = zip(*results, strict=True)
        log_loss = sum(loss_sums) / (self._weight_sum << LOSS_FRACTION)
        return Score(log_loss, math.fsum(aucs) / len(aucs))

    def _run_fold(self, settings: Settings, fold: int) -> tuple[int, float]:
        """Return the integer loss sum and the AUC of fold."""
        training, validation = (
            _select_records(self._records, np.flatnonzero(mask))
            for mask in (self._folds != fold, self._folds == fold)
        )
        job, pool = self._build_fold_job(settings, training, fold), ThreadPool(1)
        trainer = LocalTrainer(job, _MemorySource(training), pool)
        for _ in range(job.steps):
            trainer.run_step()
        logits = compute_logits(job, trainer.layout, trainer.weights, validation, pool)
        auc = _compute_auc(logits, validation)
        logits = np.where(validation.labels, -logits, logits).clip(-LOGIT_LIMIT, LOGIT_LIMIT)
        return int(SOFTPLUS_TABLE[LOGIT_LIMIT + logits] @ validation.weights.astype(np.int64)), auc

    def _build_fold_job(self, settings: Settings, training: Batch, fold: int) -> Job:
        """The batch shrinks with the data, so that the steps and the epochs stay the same."""
        data = replace(
            self._data,
            record_count=len(training.labels),
            positive_count=int(training.labels.sum()),
            excluded_ranges=(),
            excluded_records=UNSET,
        )
        if data.weight_sums:
            sums = (int(training.weights[training.labels == label].sum()) for label in (0, 1))
            data = replace(data, weight_sums=tuple(sums))
        batch_size = settings.batch_size * (FOLD_COUNT - 1) // FOLD_COUNT
        return replace(build_job(settings._replace(batch_size=batch_size), data), seed=fold)


def _compute_auc(logits: Int32Array, records: Batch) -> float:
    """Return 1/2 unless both classes have a positive weight."""
    if not records.weights.any():
        return 0.5
    histogram = ScoreHistogram()
    histogram.add_rows(compute_probabilities(logits), records.labels, records.weights)
    auc = histogram.compute_evaluation(0, "").metrics.auc
    return 0.5 if auc is None else auc


def _draw_sort_keys(count: int) -> Int64Array:
    """Return random keys that do not depend on a library's random streams."""
    return np.frombuffer(hashlib.shake_128().digest(8 * count), "<i8")
