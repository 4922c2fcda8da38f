"""What readers see of a run. It never contains an unsaved step number or hash."""

from typing import Literal

from msgspec import Struct

from exactring.errors import IncompleteCopyError, build_error

State = Literal["starting", "running", "recovering", "paused", "stopped", "finished", "failed"]
FINAL_STATES = ("stopped", "finished", "failed")


class Status(Struct, frozen=True, kw_only=True):
    state: State
    reason: str | None = None
    exit_code: int = 0  # of the failure, when state is "failed"
    run_id: str | None = None
    job_hash: str | None = None
    package_hash: str | None = None  # of all that scoring reads apart from the weights
    numerics_version: int | None = None
    saved_step: int | None = None
    recomputed_step: int | None = None  # how far the job is, while it recomputes lost chunks
    total_steps: int | None = None
    weights_hash: str | None = None
    chain_hash: str | None = None
    loss: float | None = None
    worker_count: int = 0  # computing workers; holder-only workers are not counted
    machine_count: int = 0
    samples_per_second: float = 0.0
    backup_step: int | None = None  # of the newest complete backup
    backup_error: str | None = None  # why the last backup failed
    # With --validate: the last validated step, and the one with the lowest log loss so far.
    validation_step: int | None = None
    validation_log_loss: float | None = None
    validation_auc: float | None = None
    best_step: int | None = None
    best_log_loss: float | None = None
    best_auc: float | None = None
    pending_validation_steps: tuple[int, ...] = ()  # saved, and not validated yet
    skipped_validation_steps: tuple[int, ...] = ()  # trained without --validate, and not archived
    validation_error: str | None = None  # why the last attempt failed
    missing_machines: tuple[str, ...] = ()
    slow_machines: tuple[str, ...] = ()
    quarantined_machines: tuple[str, ...] = ()


def check_final_status(status: Status) -> None:
    """Raise the failure of a job that has ended, or that of its last backup or validation."""
    if status.state == "failed":
        raise build_error(status.exit_code, status.reason or "the job failed")
    if status.backup_error is not None:
        raise IncompleteCopyError(
            f"the last backup is incomplete: {status.backup_error}. Keep the machines' disks, and "
            "start the job again to complete it"
        )
    if status.state == "finished" and status.validation_error is not None:
        steps = list(status.pending_validation_steps)
        problem = f"steps {steps} were not validated" if steps else "its validation is incomplete"
        raise IncompleteCopyError(f"the job has finished, but {problem}: {status.validation_error}")


class ChunkHolder(Struct, frozen=True):
    machine: str
    disk_id: str
    host: str  # a worker that serves this machine's chunks
    port: int
    chunk_indices: list[int]


class CheckpointHolders(Struct, frozen=True):
    """The answer to GET /v1/checkpoint."""

    step: int
    manifest_hash: str
    chunk_count: int
    machines: list[ChunkHolder]
    is_recomputable: bool = False  # the job does not train, and will recompute chunks that it lacks
    awaits_machines: bool = False  # the job waits, and absent machines may have more chunks
