"""Whether a bundle's weights can be step 0 of another job."""

from pathlib import Path

from exactring.audit.verify import verify_bundle
from exactring.data.manifest import read_manifest
from exactring.errors import InputError
from exactring.job.spec import Job, JobPaths, WarmStart
from exactring.saved_state.bundle import PREPROCESSING_NAME, Bundle


def read_warm_start(directory: Path) -> WarmStart:
    """Return what a job takes from the bundle in directory."""
    summary = Bundle(directory).summary
    return WarmStart(summary.weights_hash, summary.numerics_version)


def check_warm_start(job: Job, paths: JobPaths) -> None:
    """Raise InputError unless every weight of paths.warm_start means the same in job."""
    assert paths.warm_start is not None
    bundle = Bundle(paths.warm_start)
    old = _describe_inputs(bundle.job, bundle.directory / PREPROCESSING_NAME)
    new = _describe_inputs(job, paths.dataset)
    if names := sorted(name for name in old.keys() | new.keys() if old.get(name) != new.get(name)):
        raise InputError(
            f"model.warm_start: the data is not encoded as in {bundle.directory} "
            f"({', '.join(names[:5])} differ); encode it with "
            f"`prepare --preprocessing {bundle.directory}`"
        )
    if job.numerics_version != bundle.job.numerics_version:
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
    verify_bundle(bundle.directory, job.model.warm_start_hash)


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
        **{f"vocabularies of {item.name!r}": item for item in preprocessing.categorical_columns},
    }
