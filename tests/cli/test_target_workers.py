"""The large-batch rule of `init` and `plan`."""

import json
import random
from decimal import Decimal

import msgspec
import pytest

from exactring import api
from exactring.compat.job_loading import load_job
from exactring.errors import InputError
from exactring.job.hashes import hash_job
from exactring.job.job_file import JobFile, describe_job_file, resolve_job
from exactring.job.spec import OptimizerSpec
from exactring.tuning import job_writer, large_batch
from exactring.tuning.large_batch import scale_job
from tests.support.cli.init_command import build_loans
from tests.support.commands import run_command, run_json_command
from tests.support.jobs import build_job

WEEKLY_JOB = """
data.synthetic.record_count = 2_000_000_000
model.hidden_sizes = [2048, 2048, 2048, 512]
"""
WEEKLY_STEPS = "numerics_version = 2\nsteps = 40_000\nglobal_batch_size = 65_536\n"


def test_the_advised_keys_give_the_scaled_job_which_needs_no_further_change(tmp_path):
    (path := tmp_path / "job.toml").write_text(WEEKLY_JOB + WEEKLY_STEPS)
    job, _ = load_job(path)
    keys = run_json_command("plan", path, "--target-workers", 512)["advised_keys"]
    expected = {
        "numerics_version": 3,
        "steps": 1250,
        "global_batch_size": 2_097_152,
        "data.block_size": 256,
        "optimizer.algorithm": "muon",
        "optimizer.forward_sampling": True,
        "optimizer.learning_rate": 0.001,
        "optimizer.hidden_learning_rate": 0.008,
        "optimizer.embedding_learning_rate": 0.019,
        "optimizer.weight_decay": 0.125,
        "optimizer.warmup_steps": 125,
    }
    assert {name: keys[name] for name in expected} == expected
    assert [scale_job(job, count).steps for count in (8, 10, 16)] == [40_000, 40_000, 1250]
    path.write_text(
        WEEKLY_JOB + "".join(f"{name} = {json.dumps(value)}\n" for name, value in keys.items())
    )
    assert hash_job(load_job(path)[0]) == hash_job(scale_job(job, 512))
    assert "keep the batch" in run_command("plan", path, "--target-workers", 512).stdout


@pytest.mark.parametrize("seed", range(30))
def test_a_scaled_job_is_valid_keeps_its_samples_and_grows_with_the_workers(seed):
    generator = random.Random(seed)
    rate = generator.choice(["0.0000001", "0.00037", "0.02", "0.0625", "1"])
    job = build_job(
        numerics_version=2,
        steps=int(10 ** generator.uniform(3, 6)),
        global_batch_size=int(10 ** generator.uniform(0, 6.5)),
        hidden_sizes=[generator.choice([8, 256, 2048])] * 3,
        optimizer=OptimizerSpec(
            learning_rate=Decimal(rate), weight_decay=Decimal(1 if rate == "1" else 16)
        ),
    )
    jobs = [scale_job(job, count) for count in (1, 8, 9, 64, 512, 4096)]
    assert jobs[0] == jobs[1] == job
    assert [item.steps for item in jobs] == sorted((item.steps for item in jobs), reverse=True)
    for scaled in jobs:
        excess = scaled.steps * scaled.global_batch_size - job.steps * job.global_batch_size
        assert 0 <= excess < scaled.global_batch_size
        assert scaled.steps >= min(job.steps, large_batch.MIN_STEP_COUNT)
        assert scaled.global_batch_size <= max(job.global_batch_size, large_batch.MAX_BATCH_SIZE)
        sections = msgspec.convert(describe_job_file(scaled), JobFile)
        assert hash_job(resolve_job(sections, job.data, ())) == hash_job(scaled)


def test_init_writes_the_scaled_job(tmp_path, monkeypatch):
    api.prepare(build_loans(300), dataset := tmp_path / "dataset", label="default")
    choose_settings = job_writer.choose_settings
    monkeypatch.setattr(
        job_writer, "choose_settings", lambda data: choose_settings(data)._replace(steps=30_518)
    )
    plain, scaled = (
        api.init(dataset, tmp_path / f"{count}.toml", trials=0, target_workers=count)
        for count in (1, 512)
    )
    assert (scaled.steps, scaled.global_batch_size) == (1272, 24 * plain.global_batch_size)
    job = load_job(tmp_path / "512.toml")[0]
    assert hash_job(job) == scaled.job_hash
    assert job.optimizer.input_learning_rate > job.optimizer.learning_rate


def test_a_short_job_is_the_same_for_any_workers_and_bad_requests_are_refused(tmp_path):
    api.prepare(build_loans(300), dataset := tmp_path / "dataset", label="default")
    options = "--output", tmp_path / "many.toml", "--trials", 0, "--target-workers", 512
    expected = api.init(dataset, tmp_path / "one.toml", trials=0)
    assert run_json_command("init", dataset, *options)["job_hash"] == expected.job_hash
    with pytest.raises(InputError, match="target_workers = 0"):
        api.init(dataset, tmp_path / "none.toml", target_workers=0)
    with pytest.raises(InputError, match="needs numerics_version = 2"):
        scale_job(build_job(steps=40_000), 512)
