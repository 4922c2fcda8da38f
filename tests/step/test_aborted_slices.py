"""Every slice stops at its next micro-batch after an abort, and reports each as progress."""

import pytest

from exactring.compat.job_loading import load_job
from exactring.datasets.source import open_source
from exactring.kernels.threads import ThreadPool
from exactring.numerics.sampling.schedule import Schedule
from exactring.numerics.slice_trainer import SliceTrainer
from exactring.step.local_trainer import LocalTrainer
from exactring.step.slice_pass import SlicePass
from exactring.transport.errors import RingAborted

JOB = """numerics_version = 3
steps = 4
global_batch_size = 4096
data.synthetic = {record_count = 10_000, numeric_column_count = 4, categorical_cardinalities = [9]}
model.hidden_sizes = [16]
"""


@pytest.mark.parametrize("is_check", [False, True])
@pytest.mark.parametrize("is_sampled", ["false", "true"])
def test_a_slice_stops_between_micro_batches(tmp_path, monkeypatch, is_sampled, is_check):
    monkeypatch.setattr("exactring.numerics.slice_trainer._MICRO_BATCH_SIZE_RANGE", (16, 16))
    (path := tmp_path / "job.toml").write_text(f"{JOB}optimizer.forward_sampling = {is_sampled}")
    job, pool, progress = load_job(path)[0], ThreadPool(1), []
    initial = LocalTrainer(job, source := open_source(job, None), pool)
    trainer = SliceTrainer(job, initial.layout, initial.weights, pool)
    trainer.count_progress = lambda: progress.append(None)

    def raise_if_aborted():
        if len(progress) == 3:
            raise RingAborted("a worker has exited")

    if trainer.selector:
        trainer.selector.load_pilots(1)
    samples, trainer = (
        Schedule(job).select_samples(1, 0),
        trainer.check_trainer if is_check else trainer,
    )
    slice_pass = SlicePass(trainer, 1, samples, range(4096), source.read_batch, raise_if_aborted)
    slice_pass.prefetch_records()
    with pytest.raises(RingAborted):
        slice_pass.compute_statistics()
    assert len(progress) == 3


@pytest.mark.parametrize("last_pass", ["forward", "backward"])
def test_a_slice_stops_between_the_passes_of_a_micro_batch(tmp_path, monkeypatch, last_pass):
    monkeypatch.setattr("exactring.numerics.slice_trainer._MICRO_BATCH_SIZE_RANGE", (16, 16))
    (path := tmp_path / "job.toml").write_text(f"{JOB}optimizer.forward_sampling = false")
    job, pool, passes = load_job(path)[0], ThreadPool(1), []
    initial = LocalTrainer(job, source := open_source(job, None), pool)
    trainer = SliceTrainer(job, initial.layout, initial.weights, pool)

    def record_pass(name, owner, method_name):
        run_pass = getattr(owner, method_name)
        setattr(owner, method_name, lambda *items: (run_pass(*items), passes.append(name)))

    def raise_if_aborted():
        is_full = trainer._sampler.row_count > 8  # the next pass is backward
        if is_full and last_pass in passes:
            passes.append("abort")
            raise RingAborted("a worker has exited")

    record_pass("forward", trainer._sampler, "run_forward")
    record_pass("backward", trainer._micro_batch, "start")
    record_pass("gradients", trainer, "_accumulate_micro_batch")
    samples = Schedule(job).select_samples(1, 0)
    slice_pass = SlicePass(trainer, 1, samples, range(4096), source.read_batch, raise_if_aborted)
    with pytest.raises(RingAborted):
        slice_pass.compute_statistics()
    assert passes[-2:] == [last_pass, "abort"] and "gradients" not in passes
