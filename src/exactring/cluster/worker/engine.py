"""The parts of a worker that compute its slice of a step. They last as long as the job."""

from pathlib import Path
from typing import NamedTuple

from exactring.cluster.protocol import Plan
from exactring.cluster.worker.resources import Resources
from exactring.data.source import RecordSource, open_source
from exactring.job.layout import Layout
from exactring.job.spec import Job
from exactring.numerics.model.compute_weights import ComputeWeights
from exactring.numerics.sampling.schedule import Schedule
from exactring.numerics.slice_trainer import SliceTrainer


class Engine(NamedTuple):
    job: Job
    schedule: Schedule
    source: RecordSource | None  # None for a holder-only worker, which needs no data
    weights: ComputeWeights
    trainer: SliceTrainer


def create_engine(resources: Resources, plan: Plan, layout: Layout) -> Engine:
    job, settings, source = plan.job, resources.settings, None
    if settings.computes:
        dataset = settings.dataset or (Path(plan.dataset_path) if plan.dataset_path else None)
        source = open_source(job, dataset)
    weights = ComputeWeights(layout)
    return Engine(
        job, Schedule(job), source, weights, SliceTrainer(job, layout, weights, resources.pool)
    )
