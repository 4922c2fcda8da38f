"""Converts the product's objects to the inputs of tests/support/reference."""

import msgspec
import numpy as np

from exactring.job.arrays import MASKED_TARGET
from tests.support.reference.data import MASKED, Records
from tests.support.reference.model import Model
from tests.support.reference.training import ReferenceRun


def build_reference_model(job):
    return Model(msgspec.json.decode(msgspec.json.encode(job)))


def build_reference_run(job):
    return ReferenceRun(build_reference_model(job).job)


def convert_batch(batch):
    levels, categories, labels, weights = (array.astype(np.int64) for array in batch)
    targets = (
        np.where(labels == MASKED_TARGET, MASKED, labels)
        if labels.ndim > 1
        else labels[:, None] << 15
    )
    return Records(levels, categories, targets, weights)
