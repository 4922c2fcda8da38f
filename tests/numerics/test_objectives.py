"""The registry of objectives."""

import pytest
from msgspec.structs import replace

from exactring.errors import InputError
from exactring.job.arrays import TARGET_FRACTION
from exactring.job.layout import ERROR_FRACTION, Layout
from exactring.numerics.model.checks.bounds import prove_bounds
from exactring.numerics.model.formats import LOGIT_LIMIT
from exactring.numerics.objectives.registry import OBJECTIVES, build_dispatcher
from tests.support.commands import run_json_command
from tests.support.jobs import build_job

JOB_FILE = """steps = 1
global_batch_size = 8
data.synthetic.record_count = 100
model.hidden_sizes = [4]
"""


def test_a_dispatcher_calls_the_function_at_its_index():
    dispatch = build_dispatcher([lambda a, b: a + b, lambda a, b: a - b, lambda a, b: a * b])
    assert [dispatch(index, 7, 3) for index in range(3)] == [10, 4, 21]


@pytest.mark.parametrize("name", OBJECTIVES)
def test_an_objective_stays_within_its_bounds(name):
    objective, one = OBJECTIVES[name], 1 << TARGET_FRACTION
    assert objective.MAX_ERROR <= 1 << ERROR_FRACTION
    max_derivative = objective.MAX_ERROR << TARGET_FRACTION - ERROR_FRACTION
    for target in (0, one // 3, one):
        for logit in range(-LOGIT_LIMIT, LOGIT_LIMIT + 1):
            assert 0 <= objective.compute_loss(logit, target) <= objective.MAX_LOSS * one
            assert abs(objective.compute_derivative(logit, target)) <= max_derivative


def test_naming_the_default_objective_keeps_the_job_hash(tmp_path):
    (tmp_path / "implicit.toml").write_text(JOB_FILE)
    (tmp_path / "explicit.toml").write_text(JOB_FILE + 'model.objective = "cross_entropy"')
    implicit, explicit = (
        run_json_command("plan", tmp_path / f"{name}.toml") for name in ("implicit", "explicit")
    )
    assert implicit["job_hash"] == explicit["job_hash"]


def test_an_unknown_objective_is_refused():
    job = build_job()
    job = replace(job, model=replace(job.model, objective="hinge"))
    with pytest.raises(InputError, match=r"model\.objective = 'hinge' must be one of"):
        prove_bounds(job, Layout(job))
