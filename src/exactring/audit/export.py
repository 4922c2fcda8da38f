"""Writing a run's audit bundle."""

import importlib.metadata
import logging
import platform
import shutil
from concurrent.futures import Future
from contextlib import closing
from functools import partial
from pathlib import Path

import msgspec

import exactring
from exactring.audit.archive_export import COPY_THREAD_COUNT, ArchiveExporter
from exactring.audit.bundle_check import (
    ExpectedBundle,
    build_omission_error,
    confirm_bundle,
    encode_omission,
    find_bundle_problem,
    sync_bundle,
)
from exactring.audit.verify import Verification, check_bundle, verify_bundle
from exactring.cluster.settings import ExportReported
from exactring.cluster.status import Status
from exactring.cluster.validation_log import add_logged_results
from exactring.datasets.bundle_files import CHECKSUMS_NAME, JOB_NAME, SIGNATURE_SUFFIX, SIGNER_NAME
from exactring.datasets.record_set_files import get_bitmap_name
from exactring.datasets.regular_files import open_regular_file
from exactring.datasets.stored_lineage import LINEAGE_NAME
from exactring.engines.parallel import OrderedPool
from exactring.errors import ExactringError, InputError, MismatchError
from exactring.job.hashes import hash_job
from exactring.job.spec import hash_json
from exactring.saved_state.bundle import (
    EVENTS_NAME,
    LEDGER_NAME,
    PREPROCESSING_NAME,
    SUMMARY_NAME,
    Bundle,
    BundleSummary,
)
from exactring.saved_state.bundle_writer import BundleWriter
from exactring.saved_state.checksums import write_checksums
from exactring.saved_state.outputs import find_written_bundle, write_bundle_directory
from exactring.saved_state.signatures import (
    SigningKey,
    compute_signer,
    encode_public_key,
    load_signing_key,
    sign_file,
)
from exactring.saved_state.sources import (
    BundleSource,
    ClusterSource,
    Source,
    Step,
    open_saved_run,
)
from exactring.storage.commit_record import EMPTY_HASH, CheckpointId, History
from exactring.storage.directories.blobs import is_media_error
from exactring.storage.ledger.entry import encode_entries
from exactring.system.files import create_directory, hash_file, replace_durably, write_durably
from exactring.system.version import VERSION

_RECORDED_PACKAGES = ("llvmlite", "msgspec", "numba", "numpy", "pyarrow")
_logger = logging.getLogger(__name__)


def export_bundle(
    run: str | Path,
    output_directory: Path,
    credentials: Path | None = None,
    signing_key_path: Path | None = None,
    step: Step = None,
) -> Verification:
    """Write the bundle of step, by default the saved one. It is verified before it is named."""
    signing_key = load_signing_key(signing_key_path)
    return export_signed_bundle(run, output_directory, credentials, signing_key, step)


def export_signed_bundle(
    run: str | Path,
    output_directory: Path,
    credentials: Path | None,
    signing_key: SigningKey | None,
    step: Step = None,
    *,
    requires_validation: bool = False,
) -> Verification:
    """With requires_validation, no bundle that lacks a result of --validate is written."""
    source = open_saved_run(run, credentials, step)
    if isinstance(source, BundleSource) and source.step != source.bundle.summary.step:
        raise InputError(f"--step {step}: a bundle is copied whole; export that step from the run")
    signer = compute_signer(signing_key)
    if earlier := _find_equal_bundle(source, output_directory, signer, requires_validation):
        return _report_export(source, *earlier)
    with write_bundle_directory(output_directory) as writer:
        directory, expected, omission = writer.directory, None, None
        if isinstance(source, BundleSource):
            original = check_bundle(source.bundle)
            _copy_files(source.bundle, directory)
            copy = verify_bundle(directory, original.bundle_hash)
            if signing_key is None:
                return copy
        else:
            expected, omission = _write_bundle(source, writer, signer, requires_validation, step)
        _seal_bundle(writer, signing_key)
        bundle = Bundle(directory)
        verification = check_bundle(bundle, streamed_names=writer.checksums.keys())
        if expected and (problem := find_bundle_problem(bundle, verification, expected)):
            raise ExactringError(f"the run would give a bundle {problem}")
    if omission:
        raise build_omission_error(output_directory, *omission)
    return _report_export(source, bundle, verification)


def _find_equal_bundle(
    source: Source, directory: Path, signer: str | None, requires_validation: bool
) -> tuple[Bundle, Verification] | None:
    """Return the bundle in directory, if any. Refuse one that this export would not write."""
    refusal = f"--output {directory} exists and is not an empty directory: it has a"
    try:
        if (bundle := find_written_bundle(directory)) is None:
            return None
        verification = check_bundle(bundle)
    except MismatchError as error:
        raise InputError(f"{refusal} damaged bundle: {error}") from error
    if isinstance(source, BundleSource):
        original = check_bundle(source.bundle)
        names = (source.bundle.checksums.keys() | bundle.checksums.keys()) - {SIGNER_NAME}
        if any(source.bundle.checksums.get(name) != bundle.checksums.get(name) for name in names):
            raise InputError(f"{refusal} bundle with other files")
        if verification.signer != (signer or original.signer):
            raise InputError(f"{refusal} bundle whose signer is {verification.signer or 'nobody'}")
        sync_bundle(bundle)
        return bundle, verification
    history = source.read_newest(lambda history: history)
    expected, _ = _describe_bundle(source, history, signer, requires_validation)
    if problem := find_bundle_problem(bundle, verification, expected):
        raise InputError(f"{refusal} bundle {problem}")
    confirm_bundle(bundle)
    return bundle, verification


def _describe_bundle(
    source: ClusterSource, history: History, signer: str | None, requires_validation: bool
) -> tuple[ExpectedBundle, bytes]:
    """Return what the bundle of history must have, and its event log.

    A bundle is never replaced, so that of the last step waits for the validation results.
    """
    record, job, best_step = history.record, history.job, None
    lineage, is_final = source.read_lineage(job), record.step == job.steps
    status = source.wait_for_results() if is_final else None
    if requires_validation and status and (steps := list(status.pending_validation_steps)):
        cause = status.validation_error or "interrupted"
        raise ExactringError(f"steps {steps} were not validated: {cause}")
    try:
        events = source.read_events()
    except OSError as error:
        if not is_media_error(error):
            raise
        _logger.warning("the run's event log is unreadable, and is left out: %s", error)
        events = b""
    if is_final:
        if status is None or status.best_step is None:
            status = Status(state="finished", saved_step=record.step, total_steps=job.steps)
            status = add_logged_results(status, events, record.archives, lambda: history.entries)
        best_step = None if status.pending_validation_steps else status.best_step
        if status.validation_error and (steps := list(status.pending_validation_steps)):
            _logger.warning("steps %s are not validated: %s", steps, status.validation_error)
    expected = ExpectedBundle(
        job_hash=hash_job(job),
        step=record.step,
        signer=signer,
        package_hash=record.package_hash,
        chain_hash=history.entries[-1].chain_hash,
        lineage=lineage,
        archive_steps=[item.step for item in record.archives],
        best_step=best_step,
        requires_validation=requires_validation,
    )
    return expected, events


def describe_export(bundle: Bundle) -> ExportReported:
    summary, lineage_hash = bundle.summary, bundle.checksums.get(LINEAGE_NAME, EMPTY_HASH)
    steps = tuple(item.step for item in summary.checkpoints)
    return ExportReported(summary.run_id, summary.job_hash, lineage_hash, steps)


def _report_export(source: Source, bundle: Bundle, verification: Verification) -> Verification:
    if isinstance(source, ClusterSource):
        report = describe_export(bundle)
        source.report_export(
            report.run_id, report.job_hash, report.lineage_hash, verification.checkpoint_steps
        )
    return verification


def _write_bundle(
    source: ClusterSource,
    writer: BundleWriter,
    signer: str | None,
    requires_validation: bool,
    step: Step,
) -> tuple[ExpectedBundle, tuple[list[int], str] | None]:
    """Return what the bundle must have, and the steps and a cause of the archives that it lacks."""
    directory, file_copies = writer.directory, dict[str, Future[None]]()

    def start_copies(history: History) -> None:
        exporter.start_copies(history)
        if history.job.data.dataset_hash is not None:
            for name, blob_hash in source.files.list_bundle_files(history.job).items():
                if name not in file_copies:
                    # check_bundle reads the bitmaps and the JSON files.
                    is_staged = name.endswith(".json") or name == get_bitmap_name(blob_hash)
                    path = f"{PREPROCESSING_NAME}/{name}"
                    write_file = partial(writer.write_file, path, is_staged=is_staged)
                    arguments = name, blob_hash, write_file
                    file_copies[name] = pool.submit_task(source.files.stream_file, *arguments)

    def copy_head(history: History) -> History:
        if step is not None and history.record.checkpoints[-1] in history.record.archives:
            exporter.start_copies(history, includes_head=True)  # so that it can be recomputed
            return history
        if history.record.step == history.job.steps:
            start_copies(history)
        exporter.copy_checkpoint(history, history.record.checkpoints[-1])
        return history

    with (
        closing(ArchiveExporter(source, writer)) as exporter,
        OrderedPool(COPY_THREAD_COUNT) as pool,
    ):
        # The head of an unfinished run comes first, because it is the only part that gets deleted.
        history = source.read_newest(copy_head)
        start_copies(history)
        archives, problems = exporter.finish_archives(history)
        for file_copy in file_copies.values():
            file_copy.result()
    job, head = history.job, history.record.checkpoints[-1]
    checkpoints = (*(item for item in archives if item != head), head)
    if job.model.warm_start_hash is not None and checkpoints[0].step != 0:
        raise InputError(
            "the run has no checkpoint of step 0, which the bundle of a warm start needs; for a "
            "replay, export the replayed bundle instead"
        )
    dataset_path = None
    if job.data.dataset_hash is not None:
        dataset_path = source.read_dataset_path(job.data.dataset_hash)
    expected, events = _describe_bundle(source, history, signer, requires_validation)
    if expected.lineage:
        write_durably(directory / LINEAGE_NAME, expected.lineage)
    write_durably(directory / JOB_NAME, _encode_document(job))
    write_durably(directory / LEDGER_NAME, encode_entries(history.entries))
    omitted_steps = sorted({*expected.archive_steps} - {item.step for item in checkpoints})
    omission = (omitted_steps, problems[0]) if problems else None
    write_durably(
        directory / EVENTS_NAME, events + (encode_omission(*omission) if omission else b"")
    )
    summary = _summarize_history(history, checkpoints, dataset_path)
    write_durably(directory / SUMMARY_NAME, _encode_document(summary))
    return expected, omission


def _seal_bundle(writer: BundleWriter, signing_key: SigningKey | None) -> None:
    directory = writer.directory
    if signing_key is not None:
        write_durably(directory / SIGNER_NAME, encode_public_key(signing_key))
    write_checksums(directory, writer.checksums)
    if signing_key is not None:
        sign_file(directory / CHECKSUMS_NAME, signing_key)


def _summarize_history(
    history: History, checkpoints: tuple[CheckpointId, ...], dataset_path: str | None
) -> BundleSummary:
    head = history.entries[-1]
    return BundleSummary(
        numerics_version=history.job.numerics_version,
        run_id=history.record.public_run_id,
        job_hash=hash_job(history.job),
        package_hash=history.record.package_hash,
        step=head.step,
        total_steps=history.job.steps,
        weights_hash=head.weights_hash,
        chain_hash=head.chain_hash,
        loss=head.loss,
        failure=history.record.failure,
        checkpoints=checkpoints,
        dataset_path=dataset_path,
        versions=_collect_versions(),
    )


def _collect_versions() -> dict[str, str]:
    package = Path(exactring.__file__).parent
    sources = {str(path.relative_to(package)): hash_file(path) for path in package.rglob("*.py")}
    return {
        "exactring": VERSION,
        "exactring_source_hash": hash_json(sources),
        "python": platform.python_version(),
        "platform": f"{platform.system()} {platform.machine()}",
        **{name: importlib.metadata.version(name) for name in _RECORDED_PACKAGES},
    }


def _encode_document(document: object) -> bytes:
    return msgspec.json.format(msgspec.json.encode(document, order="sorted")) + b"\n"


def _copy_files(bundle: Bundle, directory: Path) -> None:
    """Copy by the verified names, and never by a listing. The caller verifies the copy."""
    signature_names = [CHECKSUMS_NAME + SIGNATURE_SUFFIX] if SIGNER_NAME in bundle.checksums else []
    for name in (*bundle.checksums, CHECKSUMS_NAME, *signature_names):
        create_directory((directory / name).parent)
        source_file, _ = open_regular_file(bundle.directory / name)
        with source_file, replace_durably(directory / name) as target_file:
            shutil.copyfileobj(source_file, target_file)
