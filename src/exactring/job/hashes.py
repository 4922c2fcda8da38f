"""The hashes that identify a job."""

import msgspec
from msgspec import UNSET

from exactring.job.spec import Job, hash_json


def hash_job(job: Job) -> str:
    """Return the hash of one revision of job: all settings and all exclusions."""
    if job.data.excluded_records is UNSET and all(item.records is UNSET for item in job.exclusions):
        return hash_json(job)
    from exactring.job.record_sets import hash_listed_form  # loads NumPy

    return hash_listed_form(msgspec.json.encode(job))


def hash_job_settings(job: Job) -> str:
    """Return the hash of job without its exclusions, which enter the chain at their own steps."""
    return hash_job(msgspec.structs.replace(job, exclusions=()))
