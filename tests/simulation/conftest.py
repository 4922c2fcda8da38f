"""Fixtures of the simulator."""

import pytest

from tests.simulation import world as world_module
from tests.support.jobs import build_job


@pytest.fixture
def many_chunks(monkeypatch):
    """One chunk of the default job has most of its state."""

    def build_reference(step_count):
        job = build_job(steps=step_count, categorical_cardinalities=(50, 160_000))
        return job, world_module.build_ledger(job)

    monkeypatch.setattr(world_module, "build_reference", build_reference)
