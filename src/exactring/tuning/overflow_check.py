"""Training a job of `init` in advance, since large sample weights may make it overflow."""

from collections.abc import Callable
from contextlib import closing

import numpy as np

from exactring.audit.verify import read_verified_model
from exactring.datasets.bitmaps import open_bitmaps
from exactring.datasets.source import open_source
from exactring.errors import InputError, OverflowRefusal
from exactring.job.arrays import UNIT_SAMPLE_WEIGHT, Int32Array
from exactring.job.layout import Layout
from exactring.job.spec import Job, JobPaths
from exactring.kernels.threads import ThreadPool
from exactring.numerics.sampling.excluded_records import collect_excluded_records
from exactring.saved_state.bundle import Bundle
from exactring.step.local_trainer import LocalTrainer
from exactring.storage.checkpoints.model_stream import ModelStream
from exactring.storage.checkpoints.parent_model import ParentModel
from exactring.system.resources import count_available_cores

_MAX_HALVING_COUNT = 8
_MAX_UNCHECKED_WEIGHT = 4 * UNIT_SAMPLE_WEIGHT
_SCAN_CELL_COUNT = 1 << 22


def has_large_weights(job: Job, paths: JobPaths) -> bool:
    """Scan the included records in bounded memory."""
    if not job.data.has_weights:
        return False
    excluded = collect_excluded_records(job, open_bitmaps(job, paths))
    source, count = open_source(job, paths.dataset), excluded.included_count
    batch_size = max(1, _SCAN_CELL_COUNT // job.data.column_count)
    for start in range(0, count, batch_size):
        indices = excluded.find_included(np.arange(start, min(start + batch_size, count)))
        if source.read_batch(indices).weights.max() > _MAX_UNCHECKED_WEIGHT:
            return True
    return False


def find_rate_divisor(build_job: Callable[[int], tuple[Job, JobPaths]]) -> int:
    """Return the least power of 2 for which the result of build_job trains to its last step.

    A delta is a sample's weight times a product of the model's weights, which grow with the rate.
    """
    for exponent in range(_MAX_HALVING_COUNT):
        job, paths = build_job(2**exponent)
        source, bitmaps = open_source(job, paths.dataset), open_bitmaps(job, paths)
        with closing(ThreadPool(count_available_cores())) as pool:
            trainer = LocalTrainer(job, source, pool, _load_parent(job, paths), bitmaps=bitmaps)
            try:
                for _ in range(job.steps):
                    trainer.run_step()
            except OverflowRefusal as error:
                cause = str(error)
            else:
                return 1 << exponent
    raise InputError(
        "no learning rate suits the sample weights; run `prepare` with a lower --weight-scale: "
        + cause
    )


def _load_parent(job: Job, paths: JobPaths) -> Callable[[int], Int32Array] | None:
    """Return the reader of each chunk of step 0, or None for a cold start."""
    if paths.warm_start is None:
        return None
    bundle, layout = Bundle(paths.warm_start), Layout(job)
    stream = ModelStream(Layout(bundle.job), read_verified_model(bundle))
    chunks = ParentModel(stream, job, layout, paths.row_maps).read_chunks(range(layout.chunk_count))
    return {index: chunk.copy() for index, chunk in enumerate(chunks)}.pop
