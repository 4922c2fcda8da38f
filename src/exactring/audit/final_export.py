"""The bundle of `coordinator --output`: its check before training, and the exporting process."""

import dataclasses
import errno
import logging
import sys
import tempfile
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec

from exactring.audit.bundle_check import (
    ExpectedBundle,
    build_omission_error,
    confirm_bundle,
    find_bundle_problem,
)
from exactring.audit.export import describe_export, export_signed_bundle
from exactring.audit.verify import check_bundle
from exactring.cluster.coordinator.backup_check import (
    ExpectedBackup,
    find_backup_problem,
    find_manifests,
)
from exactring.cluster.coordinator.backups import get_backup_path
from exactring.cluster.coordinator.bundle_export import read_bundle_versions
from exactring.cluster.coordinator.output_records import OutputRecords, has_sibling
from exactring.cluster.logs import configure_logging
from exactring.cluster.processes import exit_with_parent
from exactring.cluster.settings import (
    BundleOutput,
    CoordinatorSettings,
    RunSettings,
    list_validation_steps,
)
from exactring.cluster.status import Status
from exactring.cluster.validation_log import decode_results, select_results
from exactring.datasets.package import hash_package
from exactring.datasets.stored_lineage import LINEAGE_NAME
from exactring.errors import ExactringError, IncompleteCopyError, InputError, MismatchError
from exactring.job.hashes import hash_job
from exactring.object_store import AccessDeniedError, RequestRefusedError, S3Path, parse_path
from exactring.object_store.streamed_upload import StreamedUpload
from exactring.object_store.transient_errors import is_transient_error
from exactring.saved_state.bundle import EVENTS_NAME, MAX_EVENT_LOG_BYTES, SUMMARY_NAME, Bundle
from exactring.saved_state.outputs import check_bundle_directory, find_written_bundle
from exactring.saved_state.signatures import compute_signer, decode_signing_key
from exactring.storage.backups.store import BackupStore
from exactring.storage.directories.history_reader import HistoryReader
from exactring.storage.ledger.entry import encode_entries
from exactring.system.files import create_directory, find_file
from exactring.system.path_probe import call_with_probes, resolve_path

_logger = logging.getLogger(__name__)


class FinalBundle(NamedTuple):
    bundle: Bundle
    status: Status

    def read_ledger(self, from_step: int) -> bytes:
        return encode_entries(list(self.bundle.read_entries())[from_step:])


def check_output(
    settings: CoordinatorSettings, output: BundleOutput, validates: bool
) -> tuple[BundleOutput, FinalBundle | None]:
    """Return output with what the check has found, and the job's complete bundle if it has that."""
    directory, backup_path = output.directory, get_backup_path(settings.run)
    for name, path in (
        ("--run-dir", resolve_path(settings.run_directory)),
        ("--backup", backup_path),
    ):
        if path and path.is_relative_to(directory):
            raise InputError(f"{name} {path} is, or is inside, --output {directory}")
    check_directory = partial(_find_bundle_or_check_directory, directory)
    try:
        bundle = call_with_probes([directory], check_directory)
    except RequestRefusedError:
        raise
    except (ExactringError, OSError) as error:
        if not is_transient_error(error):
            raise
        _logger.warning("--output %s is checked once it answers: %s", directory, error)
        return dataclasses.replace(output, deferred_check=check_directory), None
    if bundle is None:
        return output, None
    check_content = partial(_check_final_bundle, bundle, settings, output, validates)
    final = call_with_probes([directory], check_content)
    result_lines = call_with_probes([directory], partial(_describe_backup, bundle)).result_lines
    _delete_output_records(directory)
    output = dataclasses.replace(
        output, result_lines=tuple(result_lines), report=describe_export(bundle)
    )
    return dataclasses.replace(output, is_written=True), final


def confirm_outputs(settings: CoordinatorSettings, status: Status) -> FinalBundle:
    """Raise unless the bundle and the backup are complete. status is that of the process's end.

    Another coordinator may have written them, or another job, so only the check itself counts.
    """
    output = settings.output
    assert output is not None
    directory, run = output.directory, settings.run
    call_on_output = partial(call_with_probes, [directory])
    problem = f"the coordinator stopped before it wrote --output {directory}"
    try:
        if (bundle := call_on_output(partial(find_written_bundle, directory))) is None:
            raise ExactringError(problem)
        versions = output.verified_versions
        if not versions or versions != call_on_output(partial(read_bundle_versions, directory)):
            call_on_output(
                partial(_check_final_bundle, bundle, settings, output, bool(run.validation_inputs))
            )
    except (
        InputError,
        MismatchError,
    ) as error:  # the next start classifies it
        raise ExactringError(f"{problem}: {error}") from error
    _delete_output_records(directory)
    has_backup = status.state == "finished" and status.backup_step == run.job.steps
    if not has_backup and (backup_problem := complete_backup(run, bundle)):
        raise IncompleteCopyError(
            f"--output has the bundle, but --backup {get_backup_path(run)} is incomplete: "
            f"{backup_problem}. Repeat the command"
        )
    return FinalBundle(bundle, call_on_output(bundle.read_full_status))


def _delete_output_records(directory: Path) -> None:
    if has_sibling(directory):
        with suppress(ExactringError, OSError):
            call_with_probes([directory], OutputRecords(directory).delete_records)


def complete_backup(run: RunSettings, bundle: Bundle) -> str | None:
    """Give --backup the results of the job's final bundle, and return what else it lacks."""
    if (path := get_backup_path(run)) is None:
        return None
    expected = call_with_probes([bundle.directory], partial(_describe_backup, bundle))

    def check_backup() -> str | None:
        store = BackupStore(path)
        problem = find_backup_problem(store, expected)
        if problem and next(find_manifests(store, expected), None):
            store.write_results(expected.result_lines)
            problem = find_backup_problem(store, expected)
        if problem is None:
            store.sync_files()
        return problem

    try:
        return call_with_probes([path], check_backup)
    except (ExactringError, OSError) as error:
        return str(error)


def _describe_backup(bundle: Bundle) -> ExpectedBackup:
    summary, hashes = (
        bundle.summary,
        (bundle.status.package_hash, bundle.checksums.get(LINEAGE_NAME)),
    )
    results = decode_results(bundle.read_file(EVENTS_NAME, MAX_EVENT_LOG_BYTES))
    entries = list(bundle.read_entries()) if results else []
    return ExpectedBackup(
        step=summary.step,
        chain_hash=summary.chain_hash,
        job_hash=summary.job_hash,
        file_hashes=list(filter(None, hashes)),
        archives=summary.checkpoints,
        result_lines=list(select_results(results, entries)),
        entries=entries,
    )


def _find_final_job_hash(settings: CoordinatorSettings, bundle: Bundle) -> str:
    """A run that was resumed from a bundle or backup continues with its own later edits."""
    run, job_hash = settings.run, hash_job(settings.run.job)
    if not run.expected_ledger:
        return job_hash
    records = []
    with suppress(OSError):  # without a record, only the bundle of the unedited job is accepted
        records.append(HistoryReader(settings.run_directory).read_published_record())
    if bundle.summary.job_hash != job_hash and (path := get_backup_path(run)):
        manifests = BackupStore(path).read_manifests()
        with suppress(InputError):
            stored = call_with_probes([path], partial(next, manifests, None))
            records.append(stored.record if stored else None)
    revisions = [x.job_hashes for x in records if x and x.is_resumed and job_hash in x.job_hashes]
    return max(revisions, key=len)[-1] if revisions else job_hash


def _check_final_bundle(
    bundle: Bundle, settings: CoordinatorSettings, output: BundleOutput, validates: bool
) -> FinalBundle:
    run = settings.run
    expected = ExpectedBundle(
        job_hash=_find_final_job_hash(settings, bundle),
        step=run.job.steps,
        signer=compute_signer(decode_signing_key(output.signing_key)),
        package_hash=hash_package(run.package) if run.package else None,
        excluded_values=run.excluded_values,
        requires_validation=validates,
    )
    versions = read_bundle_versions(output.directory)
    try:
        problem = find_bundle_problem(bundle, check_bundle(bundle), expected)
    except MismatchError as error:
        raise _build_damage_error(output.directory, error) from error
    if problem:
        raise InputError(f"--output {output.directory} already has a bundle {problem}")
    confirm_bundle(bundle)
    if steps := _list_unrecorded_omissions(bundle, run):
        raise build_omission_error(bundle.directory, steps, f"the run has steps {steps}")
    output.verified_versions.clear()
    output.verified_versions.update(versions)
    status = msgspec.structs.replace(bundle.read_full_status(), validation_error=None)
    return FinalBundle(bundle, status)


def _list_unrecorded_omissions(bundle: Bundle, run: RunSettings) -> list[int]:
    """Releases before 0.3.0 did not record which archives a bundle lacks."""
    summary = bundle.summary
    if not summary.versions.get("exactring", "").startswith(("0.1.", "0.2.")):
        return []
    results = decode_results(b"".join(_describe_backup(bundle).result_lines)).values()
    steps = {item.step for item in results}.intersection(list_validation_steps(summary.total_steps))
    if path := get_backup_path(run):
        manifests = BackupStore(path).read_manifests(summary.step)
        with suppress(ExactringError, OSError):  # the check of the backup reports it
            stored = call_with_probes([path], partial(next, manifests, None))
            if stored and stored.record.public_run_id == summary.run_id:
                steps.update(item.step for item in stored.record.archives)
    return sorted(steps.difference(item.step for item in summary.checkpoints))


def _build_damage_error(directory: Path, error: MismatchError) -> InputError:
    return InputError(f"--output {directory} already has a bundle, which is damaged: {error}")


def _find_bundle_or_check_directory(directory: Path) -> Bundle | None:
    """A refusal has no cause, by which it could be taken for an outage."""
    try:
        return _probe_directory(directory)
    except MismatchError as error:
        raise _build_damage_error(directory, error) from None
    except RequestRefusedError as error:
        # Expired credentials have various error codes, and may be renewed before the next start.
        if isinstance(error, AccessDeniedError) or "NoSuchBucket" in str(error):
            raise InputError(f"cannot use --output {directory}: {error}") from None
        raise
    except InputError as error:
        if getattr(error.__cause__, "errno", None) in (errno.ENOSPC, errno.EDQUOT, errno.EROFS):
            raise InputError(str(error)) from None
        raise


def _probe_directory(directory: Path) -> Bundle | None:
    if (bundle := find_written_bundle(directory)) is not None:
        return bundle
    try:
        check_bundle_directory(directory)
    except InputError:
        if (bundle := find_written_bundle(directory)) is None:
            raise
        return bundle  # the leader has completed it meanwhile
    if isinstance(directory, S3Path):  # this needs the permission to write, and creates no object
        StreamedUpload((directory / SUMMARY_NAME).object_name, "probe").abort_upload()
        return None
    try:
        create_directory(parent := directory if find_file(directory) else directory.parent)
        tempfile.TemporaryFile(dir=parent).close()
    except OSError as error:
        raise InputError(f"cannot write --output {directory}: {error}") from error
    return None


def run_export(
    parent_pid: str, url: str, output_directory: str, credentials: str, validates: str = ""
) -> int:
    """Read the signing key, if any, from standard input. Print the bundle hash or the error."""
    exit_with_parent(int(parent_pid))
    configure_logging("export")
    signing_key = decode_signing_key(sys.stdin.buffer.read())
    credentials_path = Path(credentials) if credentials else None
    try:
        verification = export_signed_bundle(
            url,
            parse_path(output_directory),
            credentials_path,
            signing_key,
            requires_validation=bool(validates),
        )
    except (ExactringError, OSError) as error:
        sys.stdout.write(str(error))
        return error.exit_code if isinstance(error, ExactringError) else ExactringError.exit_code
    sys.stdout.write(verification.bundle_hash)
    return 0


if __name__ == "__main__":
    sys.exit(run_export(*sys.argv[1:]))
