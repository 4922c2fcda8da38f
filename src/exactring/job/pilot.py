"""The job of the pilot network of forward sampling (journal/forward-sampling.md)."""

from decimal import Decimal

from msgspec import UnsetType
from msgspec.structs import replace

from exactring.job.layout import Layout, Tensor, reduce_to_pilot
from exactring.job.spec import Job, PilotSpec


def build_pilot_job(job: Job) -> Job:
    """Return the job whose network and updates are those of the pilot of job."""
    assert job.optimizer.pilot
    rate, pilot_job = job.optimizer.pilot.learning_rate, reduce_to_pilot(job)
    optimizer = replace(
        pilot_job.optimizer,
        algorithm="adamw",
        beta1=Decimal("0.875"),
        weight_decay=Decimal("0.125"),
        input_epsilon=Decimal(0),
        learning_rate=rate,
        input_learning_rate=rate,
        hidden_learning_rate=rate,
        level_learning_rate=rate,
        embedding_learning_rate=rate,
        backward_sampling=False,
        forward_sampling=True,  # it has no pilot of its own, but its sample weights are multiplied
    )
    return replace(pilot_job, optimizer=optimizer)


def get_pilot_shape(job: Job, pilot: PilotSpec | UnsetType) -> tuple[object, ...]:
    """Return a value that is equal for two pilots exactly if their tensors on job's data are."""
    if not pilot:
        return ()
    counts = job.data.categorical_cardinalities
    return pilot.hidden_sizes, *(
        (min(n, pilot.max_row_count), pilot.embedding_size) for n in counts
    )


def resolve_tensor(job: Job, layout: Layout, tensor: Tensor) -> tuple[Job, Tensor]:
    """Return job and tensor, or for a tensor of the pilot their counterparts in the pilot job."""
    if layout.pilot is None or tensor.kind != "pilot":
        return job, tensor
    return build_pilot_job(job), layout.pilot.tensors[layout.pilot_tensors.index(tensor)]
