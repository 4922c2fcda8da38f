"""Helpers that audit/test_rebuilt_exclusions.py shares with other tests."""

import json

from exactring.compat.job_loading import collect_value_exclusions
from exactring.datasets.stored_exclusions import encode_exclusions
from tests.support.exclusions import write_job_file


def collect_claims(dataset, *selections):
    """Return the exclusions of the lineage of a job that has selections on column id."""
    job_path = write_job_file(dataset, *(f'column = "id"\n{text}' for text in selections))
    return json.loads(encode_exclusions(collect_value_exclusions(job_path, dataset, [])))
