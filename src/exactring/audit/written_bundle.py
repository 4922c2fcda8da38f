"""A finished job whose bundle is at --output, and whose backup or record remains to be written."""

import dataclasses
import logging

from exactring.audit.final_export import FinalBundle
from exactring.cluster.coordinator.finished_server import announce_finished_job
from exactring.cluster.coordinator.server import run_coordinator
from exactring.cluster.settings import BundleOutput, CoordinatorSettings, Origin, RunSettings
from exactring.errors import ExactringError
from exactring.job.hashes import hash_job
from exactring.job.spec import JobPaths
from exactring.saved_state.bundle import CHECKPOINTS_NAME, PREPROCESSING_NAME, Bundle

_logger = logging.getLogger(__name__)


def conclude_exported_job(
    settings: CoordinatorSettings,
    output: BundleOutput,
    final: FinalBundle,
    advertised_host: str | None,
) -> None:
    """Release the workers. If their record lacks the export, first lead one term to write it."""
    arguments = settings, final.status, final.read_ledger, advertised_host
    if announce_finished_job(*arguments, may_lead=True):
        return
    try:
        run = resume_written_bundle(settings.run, final.bundle)
        output = dataclasses.replace(output, is_backup_complete=True)
        settings = dataclasses.replace(settings, run=run, output=output, exit_when_done=True)
        status = run_coordinator(settings, advertised_host=advertised_host)
        if status.state == "finished" and not output.has_stop_signal.is_set():
            return
    except (ExactringError, OSError) as error:
        _logger.warning("the machines keep the run, because the export is not recorded: %s", error)
    announce_finished_job(*arguments)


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
