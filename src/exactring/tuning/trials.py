"""The cross-validated score of some settings. It is the same on every machine."""

import math
import statistics
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from exactring.datasets.bitmaps import Bitmaps
from exactring.datasets.manifest import TARGET_SCALE
from exactring.datasets.source import RecordSource
from exactring.errors import OverflowRefusal
from exactring.job.arrays import MASKED_TARGET, Batch, Bytes, Int32Array, Int64Array
from exactring.job.layout import Layout
from exactring.job.spec import DataSummary, Job
from exactring.kernels.task_queue import NO_THREAD_STATE
from exactring.kernels.threads import ThreadPool
from exactring.numerics.model.formats import LOGIT_LIMIT, LOSS_FRACTION
from exactring.numerics.model.inference import compute_logits, compute_probabilities
from exactring.numerics.objectives.cross_entropy import compute_loss
from exactring.scoring.metrics import ScoreHistogram
from exactring.step.local_trainer import LocalTrainer
from exactring.system.background import ThreadExecutor
from exactring.system.resources import count_available_cores
from exactring.tuning.column_ranking import rank_columns
from exactring.tuning.records import (
    count_minority,
    draw_sort_keys,
    select_columns,
    select_records,
    split_by_target,
    summarize_columns,
    summarize_records,
    view_targets,
)
from exactring.tuning.settings import FOLD_COUNT, Settings, build_job

_VALIDATION_MINORITY_COUNT = 1500  # records of the rarer class that make further folds needless
_SMALLEST_RANKING_ERROR = 0.001  # lets the log loss decide if the classes are separable
_STEP_OVERHEAD_PRODUCTS = 25_000_000  # what a step's fixed costs are worth
_PRODUCTS_PER_UPDATE = 100  # the same for updating one dense parameter
_MAX_AUC_SHORTFALL = 0.02  # of the training AUC, below the validation AUC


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
        return select_records(self.records, indices)


class CrossValidation:
    """Trains on all folds but one, and scores that one; on as many folds as the data needs."""

    def __init__(self, data: DataSummary, records: Batch) -> None:
        """records are the included records of the dataset that data describes."""
        self._data, self._records = data, records
        # Dealing out each class in a random order gives every fold the same base rate.
        keys = view_targets(records).T // TARGET_SCALE + (view_targets(records).T == MASKED_TARGET)
        order = np.lexsort((draw_sort_keys(len(records.labels)), *keys))
        self._folds = np.empty(len(order), np.int64)
        self._folds[order] = np.arange(len(order)) % FOLD_COUNT
        counts = [count_minority(labels) for _, labels in split_by_target(records)]
        self.minority_count = max(1, statistics.median_low(counts))
        self._fold_count = min(
            FOLD_COUNT, math.ceil(FOLD_COUNT * _VALIDATION_MINORITY_COUNT / self.minority_count)
        )
        self._weight_sum = max(1, int(records.weights[self._folds < self._fold_count].sum()))
        self._rankings: dict[int | None, Int64Array] = {}

    def choose_columns(self, settings: Settings, fold: int | None = None) -> Int64Array:
        """Return the sorted indices of the columns of settings, ranked without fold's records."""
        if settings.column_count is None:
            return np.arange(self._data.column_count)
        if fold not in self._rankings:
            indices = np.flatnonzero(self._folds != fold)
            self._rankings[fold] = rank_columns(select_records(self._records, indices))
        constrained = np.array([item.index for item in settings.monotonic], np.int64)
        return np.union1d(self._rankings[fold][: settings.column_count], constrained)

    def estimate_cost(self, settings: Settings) -> int:
        """Return the work of measure_score, in products of a forward pass."""
        job = _build_narrow_job(settings, self._data, self.choose_columns(settings, 0))
        parameter_count = Layout(job).dense_parameter_count
        step_cost = parameter_count * (settings.batch_size + _PRODUCTS_PER_UPDATE)
        return self._fold_count * settings.steps * (step_cost + _STEP_OVERHEAD_PRODUCTS)

    def measure_score(self, settings: Settings) -> Score:
        """Return the weighted score of the held-out records; an overflow has infinite loss."""
        folds = range(self._fold_count)
        with ThreadExecutor(min(len(folds), count_available_cores())) as executor:
            try:
                results = list(executor.map(lambda fold: self._run_fold(settings, fold), folds))
            except OverflowRefusal:
                return Score(math.inf, 0)
        loss_sums, aucs = zip(*results, strict=True)
        log_loss = sum(loss_sums) / (self._weight_sum << LOSS_FRACTION)
        return Score(log_loss, math.fsum(aucs) / len(aucs))

    def reaches_score(self, job: Job, source: RecordSource, bitmaps: Bitmaps, score: Score) -> bool:
        """Train job itself, and return whether it ranks its own records about as well as score.

        Near the weight decay at which all units turn off, the folds can succeed and job fail.
        """
        try:
            logits = _train_and_predict(job, source, self._records, bitmaps)
        except OverflowRefusal:
            return False
        return _compute_auc(logits, self._records) >= score.auc - _MAX_AUC_SHORTFALL

    def _run_fold(self, settings: Settings, fold: int) -> tuple[int, float]:
        """Return the integer loss sum and the AUC of fold."""
        columns = self.choose_columns(settings, fold)
        training, validation = (
            select_columns(select_records(self._records, np.flatnonzero(mask)), columns)
            for mask in (self._folds != fold, self._folds == fold)
        )
        job = self._build_fold_job(settings, training, fold)
        logits = _train_and_predict(job, _MemorySource(training), validation)
        auc = _compute_auc(logits, validation)
        targets = view_targets(validation).astype(np.int64)
        losses = compute_loss(logits.clip(-LOGIT_LIMIT, LOGIT_LIMIT).astype(np.int64), targets)
        losses = np.where(targets == MASKED_TARGET, 0, losses // TARGET_SCALE)
        return sum((validation.weights.astype(np.int64) @ losses).tolist()), auc

    def _build_fold_job(self, settings: Settings, training: Batch, fold: int) -> Job:
        """The batch shrinks with the data, so that the steps and the epochs stay the same."""
        data = summarize_records(self._data, training)
        settings = settings._replace(
            batch_size=settings.batch_size * (FOLD_COUNT - 1) // FOLD_COUNT
        )
        return replace(
            _build_narrow_job(settings, data, self.choose_columns(settings, fold)), seed=fold
        )


def _build_narrow_job(settings: Settings, data: DataSummary, columns: Int64Array) -> Job:
    """Return a job for data with only those columns. It trains like model.columns, but faster."""
    constraints = tuple(
        replace(item, index=int(columns.searchsorted(item.index))) for item in settings.monotonic
    )
    return build_job(settings._replace(monotonic=constraints), summarize_columns(data, columns))


def _train_and_predict(
    job: Job, source: RecordSource, records: Batch, bitmaps: Bitmaps | None = None
) -> Int32Array:
    pool = ThreadPool(1)
    trainer = LocalTrainer(job, source, pool, bitmaps=bitmaps)
    for _ in range(job.steps):
        trainer.run_step()
    logits = compute_logits(job, trainer.layout, trainer.weights, records, pool)
    return logits.reshape(len(logits), trainer.layout.target_count)


def _compute_auc(logits: Int32Array, records: Batch) -> float:
    """Return the mean over the targets, in which those with a rare class count less."""
    aucs, shares = [], []
    for column, (rows, labels) in zip(logits.T, split_by_target(records), strict=True):
        aucs.append(_compute_label_auc(column[rows], labels, records.weights[rows]))
        shares.append(math.sqrt(max(1, count_minority(labels))))
    total = math.fsum(shares)
    return math.fsum(auc * (share / total) for auc, share in zip(aucs, shares, strict=True))


def _compute_label_auc(logits: Int32Array, labels: Bytes, weights: Int32Array) -> float:
    """Return 1/2 unless both classes have a positive weight."""
    if not weights.any():
        return 0.5
    histogram = ScoreHistogram()
    histogram.add_rows(compute_probabilities(logits), labels, weights)
    auc = histogram.compute_evaluation(0, "").metrics.auc
    return 0.5 if auc is None else auc
