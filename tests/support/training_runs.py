"""Local trainers on synthetic records, optionally with sample weights."""

import msgspec
import numpy as np

from exactring.datasets.source import open_source
from exactring.kernels.threads import ThreadPool
from exactring.step.local_trainer import LocalTrainer


class WeightedSource:
    """The job's synthetic records, with weights of 0 to max_weight (Q8) if that is set."""

    def __init__(self, job, max_weight=None):
        self._source, self._max_weight = open_source(job, None), max_weight

    def read_batch(self, indices, *thread_state_address):
        batch = self._source.read_batch(indices, *thread_state_address)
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
