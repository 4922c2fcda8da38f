"""Reading an audit bundle (docs/reference/bundle-format.md). Imports neither NumPy nor Numba."""

import functools
from collections.abc import Iterator
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from exactring.cluster.status import State, Status
from exactring.cluster.validation_log import add_logged_results
from exactring.datasets.bundle_files import JOB_NAME, BundleFiles
from exactring.datasets.bundle_files import PREPROCESSING_NAME as PREPROCESSING_NAME
from exactring.datasets.bundle_files import SUMMARY_NAME as SUMMARY_NAME
from exactring.datasets.bundle_files import is_bundle as is_bundle
from exactring.datasets.manifest import MANIFEST_NAME
from exactring.datasets.package import PACKAGE_NAME, Package, hash_package, read_bundle_package
from exactring.datasets.stored_lineage import LINEAGE_NAME
from exactring.errors import InputError, MismatchError
from exactring.job.constraints import index_constraints
from exactring.job.hashes import hash_job
from exactring.job.job_file import JobFile, describe_job_file, resolve_job
from exactring.job.spec import Job, check_numerics_version
from exactring.storage.checkpoints.store import CheckpointStore
from exactring.storage.commit_record import CheckpointId, Failure, Hash, Natural
from exactring.storage.ledger.entry import (
    LedgerEntry,
    compute_chain_hash,
    decode_entries,
    hash_job_input,
)
from exactring.system.decoding import DECODE_ERRORS

BUNDLE_FORMAT_VERSION = 2  # format 1 has no package_hash, so that is computed from its files
LEDGER_NAME = "ledger.jsonl"
EVENTS_NAME = "events.jsonl"
CHECKPOINTS_NAME = "checkpoints"
MAX_EVENT_LOG_BYTES = 4 << 30  # as in a backup
_MAX_MANIFEST_BYTES = 32 << 20
_MAX_ENTRY_BYTES = 1 << 20

Document = TypeVar("Document")


class BundleSummary(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format_version: int = BUNDLE_FORMAT_VERSION
    numerics_version: int
    run_id: str
    job_hash: Hash
    package_hash: Hash | None = None  # None for synthetic data
    step: Natural  # of the last ledger entry and of the model file
    total_steps: Natural
    weights_hash: Hash
    chain_hash: Hash
    loss: float
    failure: Failure | None
    checkpoints: tuple[CheckpointId, ...]  # in step order; the last is at step
    dataset_path: str | None  # where the run read its data: the default of --data
    versions: dict[str, str]  # of the software that exported


class _Versions(msgspec.Struct):
    format_version: int
    numerics_version: int


class _PackedSet(msgspec.Struct):
    packed_ranges: bytes = b""


class _PackedExclusion(msgspec.Struct):
    reason: str = ""
    records: _PackedSet | None = None


class _PackedExclusions(msgspec.Struct):
    """The part of a job that expands. Unlike a Job, it is decoded without unpacking any range."""

    exclusions: tuple[_PackedExclusion, ...] = ()


def get_chunks_name(step: int) -> str:
    return f"{CHECKPOINTS_NAME}/step-{step:09d}/all.chunks"


def get_manifest_name(checkpoint: CheckpointId) -> str:
    return f"{CHECKPOINTS_NAME}/step-{checkpoint.step:09d}/{checkpoint.manifest_hash}.manifest"


class Bundle(BundleFiles):
    """Every accessor checks what it reads and raises MismatchError; verify_bundle checks all."""

    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self.checkpoints = CheckpointStore(directory / CHECKPOINTS_NAME, is_read_only=True)
        content = self.read_file(SUMMARY_NAME)
        versions = self._decode_document(SUMMARY_NAME, content, _Versions)
        if not 1 <= versions.format_version <= BUNDLE_FORMAT_VERSION:
            raise InputError(
                f"{directory} has format_version {versions.format_version}; this release reads "
                f"1 to {BUNDLE_FORMAT_VERSION}"
            )
        check_numerics_version(versions.numerics_version, directory)
        self.summary = self._decode_document(SUMMARY_NAME, content, BundleSummary)

    @property
    def status(self) -> Status:
        summary, failure = self.summary, self.summary.failure
        state: State = "finished" if summary.step == summary.total_steps else "stopped"
        return Status(
            state="failed" if failure else state,
            reason=failure.message if failure else None,
            exit_code=failure.exit_code if failure else 0,
            run_id=summary.run_id,
            job_hash=summary.job_hash,
            package_hash=summary.package_hash or self.compute_package_hash(),
            numerics_version=summary.numerics_version,
            saved_step=summary.step,
            total_steps=summary.total_steps,
            weights_hash=summary.weights_hash,
            chain_hash=summary.chain_hash,
            loss=summary.loss,
        )

    def read_full_status(self) -> Status:
        """Return status with the validation results of the event log, which are only claims."""
        events = self.read_file(EVENTS_NAME, MAX_EVENT_LOG_BYTES)
        return add_logged_results(
            self.status, events, self.summary.checkpoints, self._decode_ledger
        )

    @functools.cached_property
    def job(self) -> Job:
        """The job, whose settings are tied to the ledger by read_entries."""
        content = self.read_file(JOB_NAME)
        items = self._decode_document(JOB_NAME, content, _PackedExclusions).exclusions
        try:
            if sets := [(x.records.packed_ranges, x.reason) for x in items if x.records]:
                from exactring.job.record_sets import check_listed_size  # loads NumPy

                check_listed_size(sets)
            job = self._decode_document(JOB_NAME, content, Job)
            if _resolve_again(job) != job:
                raise InputError("it is not in canonical form")
        except (InputError, ValueError, msgspec.ValidationError) as error:
            raise MismatchError(f"{self.directory / JOB_NAME} is invalid: {error}") from error
        expected = self.summary.job_hash, self.summary.total_steps, self.summary.numerics_version
        if (hash_job(job), job.steps, job.numerics_version) != expected:
            raise MismatchError(f"the job differs: {JOB_NAME} is not the job of {SUMMARY_NAME}")
        return job

    def read_package(self) -> Package:
        """Return the package of a job with a dataset, and check its sidecars."""
        package, expected_hash = read_bundle_package(self), self.summary.package_hash
        is_recorded = expected_hash or self.summary.format_version > 1
        if is_recorded:
            self.read_size(f"{PREPROCESSING_NAME}/{PACKAGE_NAME}")
        if is_recorded and hash_package(package) != expected_hash:
            raise MismatchError(
                f"{self.directory / PREPROCESSING_NAME} has the package hash "
                f"{hash_package(package)}, but {SUMMARY_NAME} has {expected_hash}"
            )
        return package

    def compute_package_hash(self) -> str | None:
        has_package = f"{PREPROCESSING_NAME}/{MANIFEST_NAME}" in self.checksums
        return (
            hash_package(self.read_package()) if has_package or self.summary.package_hash else None
        )

    def read_entries(self) -> Iterator[LedgerEntry]:
        """Yield the ledger, checking the chain, its tie to the job and, at the end, its head."""
        job, summary = self.job, self.summary
        input_steps = {0, *(exclusion.from_step for exclusion in job.exclusions)}
        head = None
        for step, entry in enumerate(self._decode_ledger()):
            chain_hash = compute_chain_hash(head.chain_hash if head else "", entry)
            if (entry.step, entry.chain_hash) != (step, chain_hash):
                raise MismatchError(f"the hash chain of {LEDGER_NAME} breaks at step {step}")
            if entry.job_input_hash != (hash_job_input(job, step) if step in input_steps else ""):
                cause = "the job's exclusions differ" if step else "the job differs"
                raise MismatchError(f"step {step} does not match the ledger: {cause}")
            yield (head := entry)
        expected = summary.step, summary.chain_hash, summary.weights_hash, summary.loss
        if head is None or (head.step, head.chain_hash, head.weights_hash, head.loss) != expected:
            raise MismatchError(
                f"{LEDGER_NAME} does not end with step {summary.step} and the hashes of "
                f"{SUMMARY_NAME}"
            )

    def read_manifest(self, step: int) -> bytes:
        """Return the manifest of the checkpoint at step."""
        hashes = {item.step: item.manifest_hash for item in self.summary.checkpoints}
        if step not in hashes:
            raise InputError(
                f"{self.directory} has no checkpoint at step {step}; it has steps {list(hashes)}"
            )
        name = get_manifest_name(CheckpointId(step, hashes[step]))
        if self.checksums.get(name) != hashes[step]:
            raise MismatchError(f"the checkpoint manifest of step {step} is missing or altered")
        return self.read_file(name, _MAX_MANIFEST_BYTES)

    def read_lineage(self) -> bytes:
        """Return the content of LINEAGE_NAME, or no bytes if the bundle has none."""
        return self.read_optional_file(LINEAGE_NAME)

    def _decode_document(
        self, name: str, content: bytes, document_type: type[Document]
    ) -> Document:
        try:
            return msgspec.json.decode(content, type=document_type)
        except DECODE_ERRORS as error:
            raise MismatchError(f"{self.directory / name} is malformed: {error}") from error

    def _decode_ledger(self) -> Iterator[LedgerEntry]:
        path = self.directory / LEDGER_NAME
        with self.open_file(LEDGER_NAME, None) as file:  # each line is limited and checked
            for step, line in enumerate(iter(lambda: file.readline(_MAX_ENTRY_BYTES), b"")):
                try:
                    (entry,) = decode_entries(line)
                except (ValueError, *DECODE_ERRORS) as error:
                    raise MismatchError(f"{path} is malformed at step {step}: {error}") from error
                yield entry


def _resolve_again(job: Job) -> Job:
    """Apply the validation of a job file, because a bundle is untrusted input."""
    if len(job.data.categorical_cardinalities) != len(job.data.categorical_names):
        raise InputError("categorical_cardinalities and categorical_names differ in length")
    job_file, model = msgspec.convert(describe_job_file(job), JobFile), job.model
    indices = index_constraints(model.monotonic or ())  # `verify` checks them against the manifest
    indices |= {item.column: item.index for item in model.columns or ()}
    job = resolve_job(
        job_file, job.data, job.exclusions, model.warm_start_hash, indices, job.training_counts
    )
    parent = {name: getattr(model, name) for name in ("parent_weights_hash", "parent_targets")}
    return replace(job, model=replace(job.model, **parent))
