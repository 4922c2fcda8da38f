"""Collecting what a report states about a run."""

from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from exactring.audit.lineage import Lineage, decode_lineage
from exactring.audit.monotonic_proof import prove_constraints
from exactring.audit.report.holdout import Holdout, Quality, measure_holdout
from exactring.audit.report.model_facts import ModelFacts, collect_model_facts
from exactring.audit.report.replay_evidence import ReplayEvidence, read_replay_evidence
from exactring.audit.verify import Verification, check_bundle
from exactring.cluster.status import Status
from exactring.cluster.validation_log import (
    VALIDATION_STARTED_EVENT,
    decode_results,
    select_results,
)
from exactring.datasets.manifest import hash_manifest, read_manifest
from exactring.datasets.source import open_source
from exactring.datasets.stored_lineage import SourceRecord
from exactring.datasets.synthetic import SyntheticSource
from exactring.errors import ExactringError, InputError, MismatchError
from exactring.ingest.distributions.sample_indices import choose_sample_indices
from exactring.job.arrays import Batch, Int64Array
from exactring.job.spec import Job
from exactring.numerics.sampling.excluded_records import collect_excluded_records
from exactring.object_store import parse_path
from exactring.saved_state.sources import BundleSource, Source, open_saved_run
from exactring.scoring.loaded_model import require_dataset_hash
from exactring.scoring.metrics import Curves, Evaluation, Metrics
from exactring.scoring.prediction import Model
from exactring.scoring.saved_model import SavedModel, evaluate_batches, load_model, read_targets
from exactring.storage.ledger.entry import LedgerEntry, find_broken_link
from exactring.system.decoding import DECODE_ERRORS

SAMPLE_ROW_COUNT = 20_000


class Event(msgspec.Struct, frozen=True):
    """The fields of the event log that the report shows."""

    time: float
    event: str
    step: int | None = None
    state: str | None = None
    reason: str | None = None
    machine: str | None = None
    worker_count: int | None = None
    machine_count: int | None = None
    log_loss: float | None = None


class _ValidationEvent(Metrics, frozen=True, kw_only=True):
    curves: Curves


class _ValidationStartedEvent(msgspec.Struct, frozen=True):
    sources: list[SourceRecord]


class Facts(NamedTuple):
    status: Status
    job: Job
    entries: list[LedgerEntry]
    verification: Verification | None  # None unless the run is a bundle
    versions: dict[str, str]
    lineage: Lineage
    replays: list[ReplayEvidence]
    events: list[Event]
    quality: Quality | None
    model_facts: ModelFacts
    trusted_signers: frozenset[str]  # the fingerprints of --public-key


def collect_facts(
    run: str | Path,
    holdout: Holdout | None,
    dataset: Path | None,
    replay_directories: list[Path],
    credentials: Path | None,
    trusted_signers: frozenset[str],
) -> Facts:
    """Raises MismatchError if the ledger, the weights or any file of a bundle is altered."""
    source = open_saved_run(run, credentials)
    bundle = source.bundle if isinstance(source, BundleSource) else None
    if trusted_signers and bundle is None:
        raise InputError(f"--public-key needs a bundle, but {run} is a run, which has no signature")
    verification = check_bundle(bundle, None, trusted_signers) if bundle else None
    model = load_model(source)
    if bundle is None and (step := find_broken_link(None, model.entries)) is not None:
        raise MismatchError(f"the ledger's hash chain breaks at step {step}")
    if bundle is None and model.job.model.monotonic:  # check_bundle proves those of a bundle
        source.read_snapshot(
            lambda item: prove_constraints(item.job, item.layout, item.masters, "the run")
        )
    event_log = source.read_events()
    quality = _measure_quality(source, model, holdout, dataset, event_log)
    return Facts(
        status=source.read_status(),
        job=model.job,
        entries=model.entries,
        verification=verification,
        versions=bundle.summary.versions if bundle else {},
        lineage=decode_lineage(source.read_lineage(model.job), model.job),
        replays=[
            read_replay_evidence(path, model.job, model.entries, bundle)
            for path in replay_directories
        ],
        events=[event for event, _ in _decode_events(event_log)],
        quality=quality,
        model_facts=collect_model_facts(source, model, quality.sample if quality else None),
        trusted_signers=trusted_signers,
    )


def _decode_events(event_log: bytes) -> Iterator[tuple[Event, bytes]]:
    for line in event_log.splitlines():
        try:
            yield msgspec.json.decode(line, type=Event), line
        except DECODE_ERRORS:
            continue  # a line that a crash has torn


def _measure_quality(
    source: Source, model: SavedModel, holdout: Holdout | None, dataset: Path | None, log: bytes
) -> Quality | None:
    """Use the best labelled rows that are available."""
    job = model.job
    if dataset is not None and job.data.dataset_hash is not None:
        actual_hash = hash_manifest(read_manifest(dataset))
        if actual_hash != job.data.dataset_hash:
            raise MismatchError(
                f"the data differs from the job's: {dataset} has dataset hash {actual_hash}, "
                f"expected {job.data.dataset_hash}"
            )
    if holdout is not None:
        with Model(source, saved_model=model) as scorer:
            return measure_holdout(scorer, holdout, _sample_training(source, job, dataset))
    if job.synthetic is None and (validation := _find_validation(log, model.entries[-1])):
        return validation._replace(sample=_sample_training(source, job, dataset))
    if job.synthetic is not None:
        count = job.synthetic.record_count
        extended = msgspec.structs.replace(job.synthetic, record_count=count + SAMPLE_ROW_COUNT)
        batch = SyntheticSource(extended, job.numerics_version).read_batch(
            count + np.arange(SAMPLE_ROW_COUNT)
        )
        return Quality(
            "On synthetic records not used in training.",
            evaluate_batches(model, [batch]),
            sample=batch,
        )
    if (sample := _sample_training(source, job, dataset)) is None:
        return None
    return Quality(
        "On TRAINING records, which overstates the quality on new rows; give `report` a holdout "
        "file instead.",
        evaluate_batches(model, [sample], targets=read_targets(source, job)),
        sample=sample,
    )


def _sample_training(source: Source, job: Job, dataset: Path | None) -> Batch | None:
    """Read from dataset, or else from the path that the run recorded if that still has it."""
    path = source.read_dataset_path(require_dataset_hash(job))
    try:
        records = open_source(job, dataset or (parse_path(path) if path else None))
        return records.read_batch(_sample_indices(source, job))
    except (ExactringError, OSError):
        if dataset is not None:
            raise
        return None  # a bundle stands alone, so its dataset may be absent


def _sample_indices(source: Source, job: Job) -> Int64Array:
    """Return up to SAMPLE_ROW_COUNT indices among the records that no exclusion covers."""
    excluded = collect_excluded_records(job, source.open_bitmaps(job))
    count = excluded.included_count
    return excluded.find_included(choose_sample_indices(count, -(-count // SAMPLE_ROW_COUNT)))


def _find_validation(event_log: bytes, entry: LedgerEntry) -> Quality | None:
    """Return the last intact result of entry, with the files that the preceding start named."""
    result_lines = [*select_results(decode_results(event_log), [entry])][-1:]
    quality, sources = None, list[SourceRecord]()
    for event, line in _decode_events(event_log):
        try:
            if event.event == VALIDATION_STARTED_EVENT:
                sources = []
                with suppress(*DECODE_ERRORS):  # that line has no checksum
                    sources = msgspec.json.decode(line, type=_ValidationStartedEvent).sources
            elif line + b"\n" in result_lines:
                metrics = msgspec.json.decode(line, type=_ValidationEvent)
                description = (
                    "On the rows of --validate, from the event log. "
                    "They were NOT checked for this report."
                )
                quality = Quality(description, Evaluation(metrics, metrics.curves), sources)
        except DECODE_ERRORS as error:
            raise InputError(f"the event log has a malformed validation: {error}") from error
    return quality
