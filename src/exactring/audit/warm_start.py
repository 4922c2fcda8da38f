"""How a bundle's weights become step 0 of another job, and when they cannot."""

import logging
from collections import deque
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from exactring.audit.verify import read_verified_model
from exactring.datasets.manifest import (
    OTHER_CATEGORY,
    RESERVED_CATEGORY_COUNT,
    Manifest,
    read_manifest,
)
from exactring.datasets.stored_exclusions import (
    StoredExclusions,
    find_dropped_column,
    read_bundle_exclusions,
    read_dataset_exclusions,
)
from exactring.errors import InputError, MismatchError
from exactring.job.arrays import Int32Array, Int64Array
from exactring.job.column_selection import list_selected_names
from exactring.job.constraints import describe_constraints, list_target_signs
from exactring.job.layout import Layout
from exactring.job.numerics import get_numerics
from exactring.job.spec import Job, JobPaths, RowMap, WarmStart
from exactring.numerics.weights_hash import combine_digests, hash_master_chunk
from exactring.saved_state.bundle import PREPROCESSING_NAME, Bundle
from exactring.storage.checkpoints.model_stream import ModelStream
from exactring.storage.checkpoints.parent_model import (
    NEW_ROW,
    ParentModel,
    build_row_map,
    has_equal_pilot,
)

_logger = logging.getLogger(__name__)


def read_warm_start(directory: Path) -> WarmStart:
    """Return what a job takes from the bundle in directory."""
    summary = Bundle(directory).summary
    return WarmStart(summary.weights_hash, summary.numerics_version)


def resolve_warm_start(
    job: Job, paths: JobPaths, exclusions: StoredExclusions
) -> tuple[Job, JobPaths]:
    """Return job and paths with the step 0 that paths.warm_start gives for the job's vocabularies.

    exclusions are those by value of the job and its dataset. Raises InputError unless every
    weight of the bundle means the same in job, and the bundle's exclusions still apply.
    """
    assert paths.warm_start is not None
    bundle = Bundle(paths.warm_start)
    _check_inputs(bundle, job, paths.dataset)
    _check_model(bundle, job)
    if job.model.warm_start_hash != bundle.summary.weights_hash:
        raise MismatchError(f"{bundle.directory} was replaced while the job was being loaded")
    parent_masters = read_verified_model(bundle)
    if job.synthetic is None and paths.dataset is not None:
        _check_exclusions(bundle, exclusions, paths.dataset)
        column = find_dropped_column(exclusions, read_dataset_exclusions(paths.dataset))
        if column and job.data.categorical_names:
            _logger.warning(
                f"the job skips records by column {column!r}, but their keys keep the embedding "
                f"rows of {bundle.directory}; an exclusion of `prepare` also erases those rows"
            )
        paths = replace(paths, row_maps=_map_tables(bundle, paths.dataset))
        job = replace(
            job, model=replace(job.model, parent_targets=_map_targets(bundle, job, paths))
        )
    has_other_shapes = paths.row_maps or job.model.parent_targets
    if has_other_shapes or not has_equal_pilot(Layout(job), Layout(bundle.job)):
        job = _hash_mapped_model(bundle, parent_masters, job, paths.row_maps)
    deque(parent_masters, maxlen=0)  # checks the weights hash
    return job, paths


def _map_targets(bundle: Bundle, job: Job, paths: JobPaths) -> tuple[int, ...] | UnsetType:
    """A target continues that of the bundle with its name and its sign in the constraints."""
    if paths.dataset is None or not (job.data.targets or bundle.job.data.targets):
        return UNSET
    keys = []
    for item, directory in (
        (bundle.job, bundle.directory / PREPROCESSING_NAME),
        (job, paths.dataset),
    ):
        targets = read_manifest(directory).preprocessing.list_targets()
        signs = list_target_signs(item) if item.model.monotonic else [0] * len(targets)
        keys.append([(target.name, sign) for target, sign in zip(targets, signs, strict=True)])
    if (old := keys[0]) == (new := keys[1]):
        return UNSET
    if names := [name for name, sign in new if (name, sign) not in old]:
        _logger.warning(f"{bundle.directory} lacks the targets {names}; they start at their mean")
    return tuple(old.index(key) if key in old else NEW_ROW for key in new)


def _hash_mapped_model(
    bundle: Bundle, parent_masters: Iterator[Int32Array], job: Job, row_maps: tuple[RowMap, ...]
) -> Job:
    """Return job with the weights hash that step 0 has after row_maps are applied."""
    layout, stream = Layout(job), ModelStream(Layout(bundle.job), parent_masters)
    masters = ParentModel(stream, job, layout, row_maps).read_chunks(range(layout.chunk_count))
    digests = np.frombuffer(b"".join(map(hash_master_chunk, masters)), np.uint8)
    model = replace(
        job.model,
        warm_start_hash=combine_digests(layout, digests).weights_hash,
        parent_weights_hash=bundle.summary.weights_hash,
    )
    return replace(job, model=model)


def _check_inputs(bundle: Bundle, job: Job, dataset: Path | None) -> None:
    old = _describe_inputs(bundle.job, bundle.directory / PREPROCESSING_NAME)
    new = _describe_inputs(job, dataset)
    if names := sorted(name for name in old.keys() | new.keys() if old.get(name) != new.get(name)):
        raise _build_encoding_error(bundle, f"{', '.join(names[:5])} differ")


def _build_encoding_error(bundle: Bundle, cause: str) -> InputError:
    return InputError(
        f"model.warm_start: the data is not encoded as in {bundle.directory} ({cause}); "
        f"encode it with `prepare --preprocessing {bundle.directory}`. That carries only this "
        "bundle's exclusions, so pass those of later datasets and jobs again"
    )


def _describe_inputs(job: Job, dataset: Path | None) -> dict[str, object]:
    if job.synthetic is not None:
        return {
            "synthetic numeric_column_count": job.synthetic.numeric_column_count,
            "synthetic categorical_cardinalities": job.synthetic.categorical_cardinalities,
        }
    assert dataset is not None
    preprocessing = read_manifest(dataset, job.data.dataset_hash).preprocessing
    return {
        **{f"quantiles of {item.name!r}": item for item in preprocessing.numeric_columns},
        # `prepare --preprocessing` changes only a column's keys.
        **{
            f"vocabularies of {item.name!r}": replace(item, cardinality=0, vocabulary_hash="")
            for item in preprocessing.categorical_columns
        },
    }


def can_warm_start(parent_version: int, version: int) -> bool:
    """Return whether a model of the numerics parent_version predicts the same in version."""
    old, new = (get_numerics(item).model.has_level_tables for item in (parent_version, version))
    return old == new and parent_version <= version


def _check_model(bundle: Bundle, job: Job) -> None:
    if not can_warm_start(bundle.job.numerics_version, job.numerics_version):
        raise InputError(
            f"model.warm_start: numerics_version is {job.numerics_version}, but "
            f"{bundle.directory} has {bundle.job.numerics_version}"
        )
    for name in ("hidden_sizes", "embedding_sizes", "residual", "level_table_width"):
        actual, expected = getattr(job.model, name), getattr(bundle.job.model, name)
        if actual != expected:
            raise InputError(
                f"model.warm_start: model.{name} is {actual}, but {bundle.directory} has {expected}"
            )
    directions = [describe_constraints(item.model.monotonic or ()) for item in (job, bundle.job)]
    if directions[0] != directions[1]:
        raise InputError(
            f"model.warm_start: model.monotonic is {directions[0]}, but {bundle.directory} has "
            f"{directions[1]}; other constraints need a cold start"
        )
    names, parent_names = (set(list_selected_names(item)) for item in (job, bundle.job))
    if names != parent_names:
        raise InputError(
            f"model.warm_start: model.columns and that of {bundle.directory} differ in "
            f"{sorted(names ^ parent_names)}; another selection needs a cold start"
        )


def _check_exclusions(bundle: Bundle, exclusions: StoredExclusions, dataset: Path) -> None:
    parent = read_bundle_exclusions(bundle.directory)
    if parent.list_columns() and (parent.columns or exclusions.columns):
        from exactring.compat import exclusions as tables  # loads PyArrow

        directory = bundle.directory / PREPROCESSING_NAME
        column = tables.find_unrestated_column(parent, directory, exclusions, dataset)
    else:
        column = find_dropped_column(parent, exclusions)
    if column:
        raise InputError(
            f"model.warm_start: {bundle.directory} excludes values of column {column!r} that "
            "neither the dataset nor the job excludes from step 1; run `prepare --preprocessing "
            f"{bundle.directory}`, with --lift-exclusion {column} to include those records again"
        )


def _map_tables(bundle: Bundle, dataset: Path) -> tuple[RowMap, ...]:
    """Return no map if all vocabularies are the bundle's."""
    directories = bundle.directory / PREPROCESSING_NAME, dataset
    manifests = list(map(read_manifest, directories))
    old, new = (manifest.preprocessing.categorical_columns for manifest in manifests)
    if old == new:
        return ()
    row_maps = []
    for index, columns in enumerate(zip(old, new, strict=True)):
        parent_rows = np.arange(columns[0].cardinality)
        if columns[0] != columns[1]:
            parent_rows = _find_parent_rows(directories, manifests, index)
        if (np.diff(parent_rows[parent_rows != NEW_ROW]) <= 0).any():
            raise _build_encoding_error(bundle, f"vocabularies of {columns[0].name!r} differ")
        row_maps.append(build_row_map(parent_rows, columns[0].cardinality))
    return tuple(row_maps)


def _find_parent_rows(
    directories: Sequence[Path], manifests: Sequence[Manifest], index: int
) -> Int64Array:
    """Both sequences have the parent first."""
    # Imported here, so that only a job with other vocabularies loads PyArrow.
    from exactring.compat.dispatch import open_vocabularies
    from exactring.ingest.fit.vocabularies.vocabulary import Vocabularies

    vocabularies = map(open_vocabularies, directories, manifests)
    parent_keys, keys = (item.read_lines(index) for item in vocabularies)
    rows = Vocabularies([parent_keys]).find_categories(keys)
    rows[rows == OTHER_CATEGORY] = NEW_ROW
    return np.concatenate((np.arange(RESERVED_CATEGORY_COUNT), rows), dtype=np.int64)
