"""A flipped bit in one worker's index table must fail a checked step, or change no hash."""

from contextlib import suppress

import pytest

from exactring.numerics.step_summary import summarize_step
from exactring.transport.errors import ChecksumError
from tests.support.jobs import build_job
from tests.support.rings import start_cluster

JOB = build_job(
    numerics_version=3,
    hidden_sizes=(40,),
    categorical_cardinalities=(50, 60_000),
    global_batch_size=300,
    optimizer={"forward_sampling": True, "algorithm": "muon", "warmup_steps": 1},
)
HAS_NO_CHECKSUM = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="neither a checksum nor a second computation covers this table of the layout",
)


@pytest.fixture
def fetch_small_tables():
    """Replaces that of conftest.py, so that the workers use the product's own thresholds."""


def compute_accepted_hash(flipped_index):
    """Return the weights hash of step 1, or None unless all workers accept it."""
    with start_cluster(JOB, ["c"] * 3, recompute_fraction=1) as cluster:
        if flipped_index is not None:
            cluster.workers[0].layout.embedding_row_starts[flipped_index] ^= 1
        with suppress(ChecksumError):
            results = cluster.run_all(lambda worker: worker.run_step(1))
            counts = results[1].statistics, results[1].update_counts
            summary = summarize_step(JOB, cluster.workers[1].layout, 1, *counts)
            if summary.overflow is None and len({result.digest for result in results}) == 1:
                return results[1].digest.weights_hash
    return None


def test_step_without_a_flipped_bit_has_one_hash():
    assert compute_accepted_hash(None) == compute_accepted_hash(None) is not None


@HAS_NO_CHECKSUM
def test_flipped_bit_in_the_first_row_of_a_table_gives_no_wrong_hash():
    assert compute_accepted_hash(1) in (None, compute_accepted_hash(None))
