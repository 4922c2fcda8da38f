"""The bundle of `coordinator --output`: its check before training, and the exporting process."""

import logging
import sys
import tempfile
from functools import partial
from pathlib import Path

import msgspec

from exactring.audit.export import export_signed_bundle
from exactring.audit.verify import check_bundle
from exactring.cluster.client import CoordinatorClient
from exactring.cluster.logs import configure_logging
from exactring.cluster.processes import exit_with_parent
from exactring.cluster.settings import CoordinatorSettings
from exactring.cluster.status import Status
from exactring.cluster.validation_log import list_due_steps, list_logged_steps
from exactring.datasets.lineage_revisions import find_removed_column
from exactring.errors import ExactringError, InputError
from exactring.job.hashes import hash_job
from exactring.object_store import RequestRefusedError, S3Path, StoreUnavailableError, parse_path
from exactring.saved_state.best_step import wait_for_validation
from exactring.saved_state.outputs import check_bundle_directory, find_written_bundle
from exactring.saved_state.signatures import SigningKey, compute_signer, decode_signing_key
from exactring.storage.backups.store import BackupStore
from exactring.storage.commit_record import CommitRecord
from exactring.system.files import create_directory

_logger = logging.getLogger(__name__)


def find_exported_status(
    settings: CoordinatorSettings, output_directory: Path, signing_key: SigningKey | None
) -> Status | None:
    """Return the status of the job's complete bundle; None if output_directory can take it."""
    run = settings.run
    for name, path in ("--run-dir", settings.run_directory), ("--backup", run.options.backup_path):
        if path and parse_path(path).resolve().is_relative_to(output_directory.resolve()):
            raise InputError(f"{name} {path} is, or is inside, --output {output_directory}")
    try:
        if (bundle := find_written_bundle(output_directory)) is None:
            check_bundle_directory(output_directory)
            _check_writable(output_directory)
            return None
    except RequestRefusedError:
        raise
    except StoreUnavailableError as error:
        _logger.warning("--output %s is checked once it answers: %s", output_directory, error)
        return None
    status, values = bundle.status, run.excluded_values
    if status.job_hash != hash_job(run.job):
        problem = f"of another job, {status.job_hash}"
    elif status.state != "finished":
        problem = f"of step {status.saved_step}, before the job's last step {run.job.steps}"
    elif run.package and bundle.read_package() != run.package:
        problem = f"with another package hash, {status.package_hash}"
    elif values and (column := find_removed_column(values, bundle.read_lineage())):
        problem = f"without some of the excluded values of {column}"
    elif (signer := check_bundle(bundle).signer) != compute_signer(signing_key):
        problem = f"whose signer is {signer or 'nobody'}, unlike --signing-key"
    else:
        return msgspec.structs.replace(bundle.read_full_status(), validation_error=None)
    raise InputError(f"--output {output_directory} already has a bundle {problem}")


def is_backup_behind(backup_path: str | Path | None, exported: Status) -> bool:
    """Return whether --backup is unreadable, or lacks exported's step, an archive or a result."""
    if backup_path is None:
        return False
    store = BackupStore(parse_path(backup_path))
    try:
        record = next((item.record for item in store.read_manifests(exported.saved_step)), None)
        return (
            record is None
            or record.chain_hash != exported.chain_hash
            or not all(map(store.checkpoints.read_manifest, record.checkpoints))
            or _lacks_validation(store, record, exported)
        )
    except (ExactringError, OSError) as error:
        _logger.warning("cannot read --backup %s: %s", backup_path, error)
        return True


def _lacks_validation(store: BackupStore, record: CommitRecord, exported: Status) -> bool:
    if exported.best_step is None:
        return False
    steps = list_due_steps(exported.total_steps or 0, record.archives)
    return not steps <= {
        *exported.pending_validation_steps,
        *list_logged_steps(store.read_events()),
    }


def _check_writable(output_directory: Path) -> None:
    if not isinstance(output_directory, S3Path):
        directory = output_directory if output_directory.exists() else output_directory.parent
        try:
            create_directory(directory)
            tempfile.TemporaryFile(dir=directory).close()
        except OSError as error:
            raise InputError(f"cannot write --output {output_directory}: {error}") from error


def require_validation(client: CoordinatorClient) -> None:
    """A bundle is never replaced, so one that lacks a result would keep another best step."""
    status = wait_for_validation(client)
    if steps := list(status.pending_validation_steps):
        cause = status.validation_error or "interrupted"
        raise ExactringError(f"steps {steps} were not validated: {cause}")


def run_export(
    parent_pid: str, url: str, output_directory: str, credentials: str, validates: str = ""
) -> int:
    """Read the signing key, if any, from standard input. Print the bundle hash or the error."""
    exit_with_parent(int(parent_pid))
    configure_logging("export")
    signing_key = decode_signing_key(sys.stdin.buffer.read())
    credentials_path = Path(credentials) if credentials else None
    try:
        client = CoordinatorClient(url, credentials_path)
        verification = export_signed_bundle(
            url,
            parse_path(output_directory),
            credentials_path,
            signing_key,
            require_validation=partial(require_validation, client) if validates else None,
        )
    except (ExactringError, OSError) as error:
        sys.stdout.write(str(error))
        return error.exit_code if isinstance(error, ExactringError) else ExactringError.exit_code
    sys.stdout.write(verification.bundle_hash)
    return 0


if __name__ == "__main__":
    sys.exit(run_export(*sys.argv[1:]))
