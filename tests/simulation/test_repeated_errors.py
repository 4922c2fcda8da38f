"""A step that always fails its check must fail the job."""

import pytest

from tests.simulation.world import run_for
from tests.support.simulation.correlated_faults import create_world
from tests.support.simulation.large_clusters import restart_coordinator

COUNTS_PER_TERM = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="each leader counts the errors anew"
)


@pytest.mark.parametrize("term_duration_s", [16, pytest.param(2, marks=COUNTS_PER_TERM)])
def test_persistent_error_fails_the_job_across_terms(term_duration_s):
    world = create_world(3)
    world.corrupted_steps = [10] * 400
    with pytest.raises(AssertionError, match=r"\Aerror"):  # World reads the failed status
        for _ in range(16 // term_duration_s):
            run_for(world, term_duration_s)
            restart_coordinator(world)
