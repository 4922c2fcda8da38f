"""One week from Python, logged to a local MLflow store. Needs mlflow, or mlflow-skinny and alembic.

    python examples/weekly_mlflow.py DIRECTORY

It prepares, trains with validation, gates the best step, and exports and replays its signed bundle.
Each stage can be repeated, so after any failure the same command completes the week.
"""

import os
import sys
from pathlib import Path

os.environ["MLFLOW_DISABLE_TELEMETRY"] = "true"  # MLflow reads it when it is imported

from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from mlflow import MlflowClient

from exactring import api
from exactring.data.synthetic_files import write_synthetic_loans
from exactring.job.spec import SyntheticSpec

LOANS = SyntheticSpec(
    record_count=16_000, numeric_column_count=10, categorical_cardinalities=(50, 1000)
)
# The best step is chosen on the validation rows, so the gate needs rows of its own.
ROW_RANGES = {"loans": (0, 10_000), "validation": (10_000, 13_000), "holdout": (13_000, 16_000)}
GATE_CONDITIONS = ["auc>=0.6"]
EXPERIMENT_NAME = "credit-default"


def write_example_inputs(directory: Path) -> None:
    """Stand in for the week's tables and for the release key."""
    directory.mkdir(parents=True, exist_ok=True)
    if (directory / "release.key").exists():
        return
    for name, (start, stop) in ROW_RANGES.items():
        write_synthetic_loans(directory / f"{name}.parquet", LOANS, start, stop)
    key = Ed25519PrivateKey.generate().private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    (draft_path := directory / "release.key.draft").touch(0o600)
    draft_path.write_bytes(key)
    draft_path.rename(directory / "release.key")


def run_week(directory: Path, client: MlflowClient, run_id: str) -> None:
    dataset, job, run, bundle = (directory / x for x in ("dataset", "job.toml", "run", "bundle"))
    validation = directory / "validation.parquet"
    prepared = api.prepare(directory / "loans.parquet", dataset, label="default")
    settings = api.init(dataset, job, trials=0)
    client.log_param(run_id, "dataset_hash", prepared.dataset_hash)
    for name in ("job_hash", "steps", "global_batch_size", "parameter_count"):
        client.log_param(run_id, name, getattr(settings, name))
    client.log_artifact(run_id, str(job))

    logged_values: set[tuple[str, int]] = set()

    def log_status(status: api.Status) -> None:
        for name, value, step in (
            ("loss", status.loss, status.saved_step),
            ("validation_log_loss", status.validation_log_loss, status.validation_step),
        ):
            if value is not None and step is not None and (name, step) not in logged_values:
                logged_values.add((name, step))
                client.log_metric(run_id, name, value, step=step)

    log_status(api.train(job, run, workers=2, validate=validation, on_status=log_status))

    # A failed condition raises MismatchError, so only a model that has passed gets a bundle.
    metrics = api.evaluate(run, directory / "holdout.parquet", step="best", require=GATE_CONDITIONS)
    for name in ("auc", "log_loss"):
        client.log_metric(run_id, f"holdout_{name}", getattr(metrics, name), step=metrics.step)
    exported = api.export(run, bundle, step="best", signing_key=directory / "release.key")
    replayed = api.replay(bundle, directory / "replay")
    for name in ("step", "weights_hash", "package_hash", "bundle_hash", "signer"):
        client.set_tag(run_id, name, getattr(exported, name))
    # Only the path: a bundle can hold record-level data, such as the keys of vocabularies.
    client.set_tag(run_id, "bundle", str(bundle))
    client.set_tag(run_id, "replay_verdict", replayed.verdict)
    print(f"step {exported.step} has holdout AUC {metrics.auc:.4f}, and is in {bundle}")


def main(directory: Path) -> None:
    write_example_inputs(directory)
    client = MlflowClient(uri := f"sqlite:///{directory / 'mlflow.db'}", registry_uri=uri)
    if experiment := client.get_experiment_by_name(EXPERIMENT_NAME):
        experiment_id = experiment.experiment_id
    else:
        artifact_uri = (directory / "artifacts").as_uri()
        experiment_id = client.create_experiment(EXPERIMENT_NAME, artifact_uri)
    run_id, outcome = client.create_run(experiment_id).info.run_id, "FAILED"
    try:
        run_week(directory, client, run_id)
        outcome = "FINISHED"
    finally:
        client.set_terminated(run_id, outcome)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(f"usage: {sys.argv[0]} DIRECTORY")
    main(Path(sys.argv[1]).resolve())
