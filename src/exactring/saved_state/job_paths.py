"""Where a run last found its dataset and its parent. The job's hash covers what they hold."""

import msgspec

from exactring.cluster.run_reader import RunReader
from exactring.job.hashes import hash_job_settings
from exactring.job.spec import Job, JobPaths
from exactring.object_store import parse_path
from exactring.storage.directories.resolved_job import RESOLVED_JOB_KIND, decode_parent_paths


def read_job_paths(reader: RunReader, job: Job) -> JobPaths:
    paths = JobPaths()
    if job.model.warm_start_hash is not None:
        paths = decode_parent_paths(reader.read_sidecar(hash_job_settings(job), RESOLVED_JOB_KIND))
    dataset = job.data.dataset_hash and reader.read_dataset_path(job.data.dataset_hash)
    return msgspec.structs.replace(paths, dataset=parse_path(dataset) if dataset else None)
