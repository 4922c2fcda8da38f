"""A bundle's lineage: the files and options of its dataset, and the parent of its warm start."""

from pathlib import Path

import msgspec
import numpy as np
from msgspec import UNSET, UnsetType

from exactring.datasets.bitmaps import open_bitmaps
from exactring.datasets.stored_exclusions import StoredExclusions
from exactring.datasets.stored_lineage import (
    LINEAGE_NAME,
    DatasetLineage,
    read_dataset_lineage,
    redact_source,
)
from exactring.errors import MismatchError
from exactring.ingest.options import normalize_name
from exactring.ingest.rebuild.exclusion_options import decode_exclusion_options
from exactring.job.numerics import get_numerics
from exactring.job.pilot import get_pilot_shape
from exactring.job.spec import MAX_INDEX, Job, JobPaths, PilotSpec
from exactring.numerics.sampling.excluded_records import ExcludedRecords, collect_excluded_records
from exactring.saved_state.bundle import PREPROCESSING_NAME, Bundle
from exactring.system.decoding import DECODE_ERRORS


class ParentBundle(msgspec.Struct, frozen=True, kw_only=True):
    bundle_hash: str
    weights_hash: str
    chain_hash: str
    dataset_hash: str | None
    run_id: str
    step: int
    pilot: PilotSpec | UnsetType = UNSET


class Lineage(msgspec.Struct, frozen=True, kw_only=True):
    dataset: DatasetLineage | None = None
    parent: ParentBundle | None = None
    exclusions: StoredExclusions | UnsetType = UNSET  # by value, of the dataset and the job


def collect_lineage(job: Job, paths: JobPaths, exclusions: StoredExclusions) -> bytes:
    """Return a bundle's LINEAGE_NAME for job, with no raw key; no bytes if nothing is known."""
    dataset = None if paths.dataset is None else read_dataset_lineage(paths.dataset)
    is_of_job = dataset is not None and dataset.dataset_hash == job.data.dataset_hash
    lineage = Lineage(
        dataset=_redact_dataset(dataset) if dataset and is_of_job else None,
        parent=None if paths.warm_start is None else _describe_parent(paths.warm_start),
        exclusions=UNSET if exclusions == StoredExclusions() else exclusions,
    )
    return (
        b"" if lineage == Lineage() else msgspec.json.format(msgspec.json.encode(lineage)) + b"\n"
    )


def decode_lineage(content: bytes, job: Job) -> Lineage:
    """Raises MismatchError unless content is empty, or names the dataset and parent of job."""
    try:
        lineage = msgspec.json.decode(content, type=Lineage) if content else Lineage()
    except DECODE_ERRORS as error:
        raise MismatchError(f"{LINEAGE_NAME} is malformed: {error}") from error
    parent_hash = job.model.parent_weights_hash or job.model.warm_start_hash
    for name, actual, expected in (
        ("dataset hash", lineage.dataset and lineage.dataset.dataset_hash, job.data.dataset_hash),
        ("parent", lineage.parent and lineage.parent.weights_hash, parent_hash),
    ):
        if actual not in (None, expected):
            raise MismatchError(f"{LINEAGE_NAME} has {name} {actual}, but the job has {expected}")
    # Step 0 differs from its parent only by its pilot or targets, or the keys of another dataset.
    has_other_pilot = (
        lineage.parent is not None
        and get_numerics(job.numerics_version).sampler.has_forward_sampling
        and get_pilot_shape(job, lineage.parent.pilot) != get_pilot_shape(job, job.optimizer.pilot)
    )
    has_parent_data = lineage.parent and lineage.parent.dataset_hash in (
        None,
        job.data.dataset_hash,
    )
    if (
        parent_hash != job.model.warm_start_hash
        and not (has_other_pilot or job.model.parent_targets)
        and (has_parent_data or not (job.model.warm_start_hash and job.data.categorical_names))
    ):
        raise MismatchError(
            f"the job names a parent with weights hash {parent_hash} and no other vocabularies, "
            f"but its warm start has {job.model.warm_start_hash}"
        )
    for item in lineage.exclusions.items if lineage.exclusions else ():
        if item.kind != "unrecorded" and item.column != normalize_name(item.column):
            raise MismatchError(
                f"{LINEAGE_NAME} is malformed: column {item.column!r} of an exclusion must be "
                f"stored as {normalize_name(item.column)!r}"
            )
    if lineage.dataset is not None:
        decode_exclusion_options(lineage.dataset)
    return lineage


def read_excluded_records(bundle: Bundle, step: int = MAX_INDEX) -> ExcludedRecords:
    """Return the records that step skips. Those of step 0 are the ones that `prepare` excluded."""
    paths = JobPaths(bitmap_directory=bundle.directory / PREPROCESSING_NAME)
    return collect_excluded_records(bundle.job, open_bitmaps(bundle.job, paths), step)


def check_excluded_rows(bundle: Bundle, lineage: DatasetLineage | None) -> None:
    """Raise MismatchError unless the dataset excludes each range of the recorded --exclude-rows."""
    rows = decode_exclusion_options(lineage).list_rows() if lineage else []
    if not rows:
        return
    excluded = read_excluded_records(bundle, 0)
    is_inside = all(start < stop <= excluded.record_count for start, stop in rows)
    ranges = np.vstack([excluded.ranges, rows])
    if not is_inside or excluded.included_count != (
        ExcludedRecords(excluded.record_count, ranges, excluded.bitmaps).included_count
    ):
        raise MismatchError(f"{LINEAGE_NAME} has excluded_rows that the dataset does not exclude")


def _redact_dataset(lineage: DatasetLineage) -> DatasetLineage:
    """Of the filters, only Lineage.exclusions has more than the column and a count."""
    filters = [
        {name: value for name, value in item.items() if name in ("column", "value_count")}
        for item in lineage.options.get("excluded_filters", ())
    ]
    return msgspec.structs.replace(
        lineage,
        sources=list(map(redact_source, lineage.sources)),
        options=lineage.options | {"excluded_filters": filters},
    )


def _describe_parent(directory: Path) -> ParentBundle:
    bundle = Bundle(directory)
    return ParentBundle(
        bundle_hash=bundle.compute_hash(),
        weights_hash=bundle.summary.weights_hash,
        chain_hash=bundle.summary.chain_hash,
        dataset_hash=bundle.job.data.dataset_hash,
        pilot=bundle.job.optimizer.pilot,
        run_id=bundle.summary.run_id,
        step=bundle.summary.step,
    )
