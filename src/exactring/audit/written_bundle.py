"""A finished job whose bundle is at --output, and whose backup remains to be completed."""

import dataclasses

from exactring.cluster.settings import Origin, RunSettings
from exactring.job.hashes import hash_job
from exactring.job.spec import JobPaths
from exactring.saved_state.bundle import CHECKPOINTS_NAME, PREPROCESSING_NAME, Bundle


def resume_written_bundle(run: RunSettings, bundle: Bundle) -> RunSettings:
    """Make the verified bundle run's origin, so that empty machines load it and train nothing."""
    step = bundle.summary.step
    manifests = {item.step: bundle.read_manifest(item.step) for item in bundle.summary.checkpoints}
    manifest, directory = manifests.pop(step), bundle.directory / CHECKPOINTS_NAME
    origin = Origin(step, manifest, directory, manifests, run_id=bundle.status.run_id)
    entries = tuple(bundle.read_entries())
    if hash_job(run.job) != bundle.summary.job_hash:  # the run was edited after it was resumed
        paths = JobPaths(run.paths.dataset, bitmap_directory=bundle.directory / PREPROCESSING_NAME)
        run = dataclasses.replace(run, job=bundle.job, paths=paths, lineage=bundle.read_lineage())
        run = dataclasses.replace(run, loaded_job_hash=bundle.summary.job_hash)
    return dataclasses.replace(run, origin=origin, expected_ledger=entries, required_step=None)
