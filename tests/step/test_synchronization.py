"""The check of the compute weights at a save."""

import pytest

from exactring.step.rows import routes as sparse_routes
from exactring.transport.errors import ChecksumError
from tests.support.jobs import build_job
from tests.support.rings import start_cluster

JOB = build_job(hidden_sizes=(300, 40))


def flip_forward_copy(weights):
    weights.forward_panels[1][0, 0, 0] ^= 1


def flip_bias(weights):
    weights.biases[0][3] ^= 1


def flip_table(weights):
    weights.storage[weights.embedding_offsets[1] + 5] ^= 1


@pytest.mark.parametrize(
    ("flip_bit", "ranks"),
    [(flip_forward_copy, [2]), (flip_table, [2]), (flip_bias, [2]), (flip_bias, [0, 2, 3])],
)
def test_a_flipped_bit_fails_the_check_everywhere(monkeypatch, flip_bit, ranks):
    monkeypatch.setattr(sparse_routes, "MAX_FETCHING_SLICE_SIZE", 0)  # workers copy the tables
    with start_cluster(JOB, ["c", "h", "c", "c"]) as cluster:
        cluster.run_all(lambda worker: worker.run_step(1))
        cluster.run_all(lambda worker: worker.ring.synchronize_weights(1))
        for rank in ranks:
            flip_bit(cluster.workers[rank].weights)
        for future in cluster.submit_all(lambda worker: worker.ring.synchronize_weights(1)):
            with pytest.raises(ChecksumError) as error:
                future.result(timeout=120)
            assert f"ranks {ranks} differ" in str(error.value)
