"""Collecting what a report states about a run."""

from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from exactring.audit.report.replay_evidence import ReplayEvidence, read_replay_evidence
from exactring.audit.verify import Verification, verify_bundle
from exactring.cluster.status import Status
from exactring.data.source import open_source
from exactring.data.synthetic import SyntheticSource
from exactring.decoding import DECODE_ERRORS
from exactring.errors import InputError, MismatchError
from exactring.ingest.options import Dialect
from exactring.ingest.tables.sources import Inputs
from exactring.job.arrays import Int64Array
from exactring.job.spec import Job
from exactring.ledger.entry import LedgerEntry, find_broken_link
from exactring.numerics.sampling.ranges import complement_ranges, merge_ranges
from exactring.object_store import parse_path
from exactring.saved_state.sources import BundleSource, Source, open_saved_run
from exactring.scoring.metrics import Curves, Evaluation, Metrics
from exactring.scoring.prediction import Model, require_dataset_hash
from exactring.scoring.saved_model import SavedModel, evaluate_batches, load_model
from exactring.scoring.validation import VALIDATION_EVENT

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


class Quality(NamedTuple):
    description: str  # of the evaluated rows
    evaluation: Evaluation


class Facts(NamedTuple):
    status: Status
    job: Job
    entries: list[LedgerEntry]
    verification: Verification | None  # None unless the run is a bundle
    versions: dict[str, str]
    replays: list[ReplayEvidence]
    events: list[Event]
    quality: Quality | None
    trusted_signers: frozenset[str]  # the fingerprints of --public-key


def collect_facts(
    run: str | Path,
    inputs: Inputs | None,
    replay_directories: list[Path],
    dialect: Dialect | None,
    credentials: Path | None,
    trusted_signers: frozenset[str],
    allow_unknown: Sequence[str] = (),
) -> Facts:
    """Raises MismatchError if the ledger, the weights or any file of a bundle is altered."""
    source = open_saved_run(run, credentials)
    bundle = source.bundle if isinstance(source, BundleSource) else None
    if trusted_signers and bundle is None:
        raise InputError(f"--public-key needs a bundle, but {run} is a run, which has no signature")
    verification = verify_bundle(bundle.directory, None, trusted_signers) if bundle else None
    model = load_model(source)
    if bundle is None and (step := find_broken_link(None, model.entries)) is not None:
        raise MismatchError(f"the ledger's hash chain breaks at step {step}")
    checkpoints = bundle.summary.checkpoints if bundle else ()
    event_log = source.read_events()
    return Facts(
        status=source.read_status(),
        job=model.job,
        entries=model.entries,
        verification=verification,
        versions=bundle.summary.versions if bundle else {},
        replays=[
            read_replay_evidence(path, model.job, model.entries, checkpoints)
            for path in replay_directories
        ],
        events=[event for event, _ in _decode_events(event_log)],
        quality=_measure_quality(source, model, inputs, dialect, allow_unknown, event_log),
        trusted_signers=trusted_signers,
    )


def _decode_events(event_log: bytes) -> Iterator[tuple[Event, bytes]]:
    for line in event_log.splitlines():
        try:
            yield msgspec.json.decode(line, type=Event), line
        except DECODE_ERRORS:
            continue  # a line that a crash has torn


def _measure_quality(
    source: Source,
    model: SavedModel,
    inputs: Inputs | None,
    dialect: Dialect | None,
    allow_unknown: Sequence[str],
    log: bytes,
) -> Quality | None:
    """Use the best labelled rows that are available."""
    job = model.job
    if inputs is not None:
        with Model(source, saved_model=model) as scorer:
            evaluation = scorer.evaluate(inputs, dialect=dialect, allow_unknown=allow_unknown)
        return Quality("On the rows given to `report`.", evaluation)
    if validation := _find_validation(log, model.entries[-1].step):
        return Quality("On the rows of `train --validate`, from the event log.", validation)
    if job.synthetic is not None:
        count = job.synthetic.record_count
        extended = msgspec.structs.replace(job.synthetic, record_count=count + SAMPLE_ROW_COUNT)
        batch = SyntheticSource(extended, job.numerics_version).read_batch(
            count + np.arange(SAMPLE_ROW_COUNT)
        )
        return Quality(
            "On synthetic records not used in training.", evaluate_batches(model, [batch])
        )
    path = source.read_dataset_path(require_dataset_hash(job))
    try:
        batch = open_source(job, parse_path(path) if path else None).read_batch(
            _sample_indices(job)
        )
    except InputError:  # a bundle stands alone, so its dataset may be absent
        return None
    return Quality(
        "On TRAINING records, which overstates the quality on new rows; give `report` a holdout "
        "file instead.",
        evaluate_batches(model, [batch]),
    )


def _sample_indices(job: Job) -> Int64Array:
    """Return evenly spaced indices among the records that no exclusion covers."""
    excluded = [*job.data.excluded_ranges, *((item.start, item.stop) for item in job.exclusions)]
    included = complement_ranges(merge_ranges(excluded), job.data.record_count)
    totals = np.cumsum(included[:, 1] - included[:, 0])
    ranks = np.arange(0, totals[-1], -(-totals[-1] // SAMPLE_ROW_COUNT))
    rows = np.searchsorted(totals, ranks, side="right")
    indices: Int64Array = included[rows, 1] - (totals[rows] - ranks)
    return indices


def _find_validation(event_log: bytes, step: int) -> Evaluation | None:
    for event, line in _decode_events(event_log):
        if (event.event, event.step) == (VALIDATION_EVENT, step):
            try:
                validation = msgspec.json.decode(line, type=_ValidationEvent)
            except DECODE_ERRORS as error:
                raise InputError(f"the event log has a malformed validation: {error}") from error
            return Evaluation(validation, validation.curves)
    return None
