"""The records of a job, whether prepared or synthetic."""

from pathlib import Path
from typing import Protocol

from exactring.datasets.dataset import DatasetSource, PageReader
from exactring.datasets.remote_dataset import RemoteDataset
from exactring.datasets.synthetic import SyntheticSource
from exactring.errors import InputError
from exactring.job.arrays import Batch, Int64Array
from exactring.job.spec import Job
from exactring.kernels.task_queue import NO_THREAD_STATE
from exactring.object_store import S3Path


class RecordSource(Protocol):
    def read_batch(self, indices: Int64Array, thread_state_address: int = NO_THREAD_STATE) -> Batch:
        """Return the records with these global indices. Thread-safe.

        thread_state_address is that of a ThreadPool whose threads may share the work.
        Raises InputError if a stored byte differs from the dataset hash.
        """


def open_source(job: Job, dataset_path: Path | None) -> RecordSource:
    """Open the data of job. Raises InputError if dataset_path has another dataset hash."""
    if job.synthetic is not None:
        return SyntheticSource(job.synthetic, job.numerics_version)
    if dataset_path is None:
        raise InputError(f"the job needs dataset {job.data.dataset_hash}: pass --data DATASET")
    if isinstance(dataset_path, S3Path):
        return RemoteDataset(dataset_path, PageReader(dataset_path, job.data.dataset_hash))
    return DatasetSource(dataset_path, job.data.dataset_hash)
