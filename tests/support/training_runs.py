"""Local trainers on synthetic records, optionally with sample weights."""

import msgspec
import numpy as np

from exactring.datasets.source import open_source
from exactring.job.arrays import MASKED_TARGET
from exactring.job.spec import TargetCounts
from exactring.kernels.threads import ThreadPool
from exactring.step.local_trainer import LocalTrainer


def derive_targets(batch, target_count):
    """Return a matrix that repeats: a rare label, a fraction of the defaults, a masked label."""
    columns = []
    for index in range(target_count):
        levels = batch.levels[:, index % batch.levels.shape[1]].astype(np.int64)
        values, is_present = [
            ((batch.labels != 0) * 2**15, levels >= index - 128),
            ((levels + 128) * 128, batch.labels != 0),
            ((levels > 120 - index % 9) * 2**15, levels % 3 > 0),
        ][index % 3]
        columns.append(np.where(is_present, values, MASKED_TARGET))
    return np.column_stack(columns).astype(np.uint16)


def summarize_records(job, max_weight=None, target_count=0):
    """Return job with the totals of WeightedSource, as a dataset would record them."""
    batch = WeightedSource(job, max_weight).read_batch(np.arange(job.data.record_count))
    targets = []
    for index, values in enumerate(derive_targets(batch, target_count or 1).T):
        weights, values = (array[values != MASKED_TARGET] for array in (batch.weights, values))
        positive_sum = int(weights.astype(np.int64) @ values) >> 15
        weight_sums = int(weights.sum()) - positive_sum, positive_sum
        targets.append(
            TargetCounts(
                is_fraction=index % 3 == 1,
                record_count=len(values),
                positive_count=int(values.sum()) >> 15,
                weight_sums=msgspec.UNSET if max_weight is None else weight_sums,
            )
        )
    fields = (
        {"targets": tuple(targets)} if target_count else {"weight_sums": targets[0].weight_sums}
    )
    data = msgspec.structs.replace(job.data, has_weights=max_weight is not None, **fields)
    return msgspec.structs.replace(job, data=data)


class WeightedSource:
    """The job's synthetic records, with weights of 0 to max_weight (Q8) if that is set."""

    def __init__(self, job, max_weight=None):
        self._source, self._max_weight = open_source(job, None), max_weight
        self._targets = job.data.targets

    def read_batch(self, indices, *thread_state_address):
        batch = self._source.read_batch(indices, *thread_state_address)
        if self._targets:
            batch = batch._replace(labels=derive_targets(batch, len(self._targets)))
        if self._max_weight is None:
            return batch
        weights = (indices * 7919 % 17 * self._max_weight // 16).astype(np.int32)
        return batch._replace(weights=weights)


def build_trainer(job, max_weight=None, thread_count=1):
    """Return (trainer, source)."""
    source = WeightedSource(job, max_weight)
    data = msgspec.structs.replace(job.data, has_weights=max_weight is not None)
    job = msgspec.structs.replace(job, data=data)
    return LocalTrainer(job, source, ThreadPool(thread_count)), source
