import math
from decimal import Decimal

import msgspec
import numpy as np
import pytest

from exactring.job.layout import Layout
from exactring.job.spec import OptimizerSpec
from exactring.numerics.optimizers.initialization import initialize_master
from exactring.numerics.optimizers.schedule import (
    RATE_FRACTION,
    compute_learning_rate,
    compute_step_size,
)
from tests.support.jobs import build_job


@pytest.mark.parametrize(
    ("warmup_steps", "decay", "expected_eighths"),
    [
        (0, "linear", [8, 6, 4, 2]),
        (2, "linear", [4, 8, 8, 4]),
        (2, "constant", [4, 8, 8, 8]),
        (4, "linear", [2, 4, 6, 8]),
        (8, "linear", [1, 2, 3, 4]),
    ],
)
def test_learning_rate_warms_up_and_decays(warmup_steps, decay, expected_eighths):
    optimizer = OptimizerSpec(learning_rate=Decimal(1), warmup_steps=warmup_steps, decay=decay)
    job = build_job(steps=4, optimizer=optimizer)
    rates = [compute_learning_rate(job, step) for step in (1, 2, 3, 4)]
    assert rates == [eighths << (RATE_FRACTION - 3) for eighths in expected_eighths]


@pytest.mark.parametrize("step", [0, 5])
def test_step_outside_the_job_is_refused(step):
    with pytest.raises(ValueError, match=f"step = {step}"):
        compute_learning_rate(build_job(steps=4), step)


@pytest.mark.parametrize("step", [1, 2, 10, 500, 2048, 2049, 10**8])
def test_step_size_has_the_bias_correction_of_adam(step):
    expected = math.sqrt(1 - (127 / 128) ** step) / (1 - (7 / 8) ** step)
    assert compute_step_size(2**40, step, 3) / 2**40 == pytest.approx(expected, rel=1e-6)


def test_initial_weights_have_variance_one_over_fan_in_and_depend_on_the_seed():
    jobs = [build_job(seed=seed, hidden_sizes=(512, 256)) for seed in (1, 2)]
    layout = Layout(jobs[0])
    first_tile = layout.tensor_chunk_starts[2]
    tiles = [initialize_master(job, layout, first_tile + i) / 2**28 for job in jobs for i in (0, 1)]
    np.testing.assert_allclose(np.cov(tiles) * 512, np.eye(4), atol=0.02)


@pytest.mark.parametrize(
    ("positive_count", "record_count", "expected"),
    [(30_000, 10**6, math.log(3 / 97)), (5, 10, 0), (0, 2**62, -8), (10**9, 10**9, 8)],
)
def test_output_bias_starts_at_the_prior_logit(positive_count, record_count, expected):
    job = build_job()
    counts = {"positive_count": positive_count, "record_count": record_count}
    job = msgspec.structs.replace(job, data=msgspec.structs.replace(job.data, **counts))
    layout = Layout(job)
    (bias,) = initialize_master(job, layout, layout.dense_chunk_count - 1)
    assert bias / 2**28 == pytest.approx(expected, abs=0.003)
