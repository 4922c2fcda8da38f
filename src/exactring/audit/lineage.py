"""A bundle's lineage: the files and options of its dataset, and the parent of its warm start."""

from pathlib import Path

import msgspec
from msgspec import UNSET, UnsetType

from exactring.datasets.stored_exclusions import StoredExclusions
from exactring.datasets.stored_lineage import (
    LINEAGE_NAME,
    DatasetLineage,
    read_dataset_lineage,
    redact_source,
)
from exactring.decoding import DECODE_ERRORS
from exactring.errors import MismatchError
from exactring.job.spec import Job, JobPaths
from exactring.saved_state.bundle import Bundle


class ParentBundle(msgspec.Struct, frozen=True, kw_only=True):
    bundle_hash: str
    weights_hash: str
    chain_hash: str
    dataset_hash: str | None
    run_id: str
    step: int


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
    return lineage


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
        run_id=bundle.summary.run_id,
        step=bundle.summary.step,
    )
