import pytest

from exactring.transport.errors import RingAborted
from tests.support.jobs import build_job
from tests.support.rings import start_cluster


def test_aborted_generation_ends_a_slice_at_its_next_micro_batch():
    with start_cluster(build_job(global_batch_size=2000), ["c"], replica_count=1) as cluster:
        [worker], row_counts = cluster.workers, []
        trainer, start_micro_batch = worker.trainer, worker.trainer._start_micro_batch

        def start_and_abort(step, rows, is_last):
            row_counts.append(len(rows.positions))
            start_micro_batch(step, rows, is_last)
            worker.ring.abort()

        trainer._max_micro_batch_size, trainer.keeps_factors = 100, False
        trainer._start_micro_batch = start_and_abort
        with pytest.raises(RingAborted):
            worker.run_step(1)
        assert row_counts == [100]
