"""What `init` writes for exclusions, shared names, added targets and many targets."""

import math

import numpy as np
import pyarrow as pa
import pytest

from exactring import api
from exactring.audit.run_settings import load_job_or_bundle
from exactring.datasets.source import open_source
from exactring.errors import InputError, OverflowRefusal
from exactring.job.constraints import list_target_signs
from exactring.job.hashes import hash_job
from exactring.kernels.threads import ThreadPool
from exactring.step.local_trainer import LocalTrainer
from exactring.tuning.trials import CrossValidation, Score
from tests.support.bundles import train_and_export

HAZARDS = {"duration": "months", "event": "outcome", "horizons": [12]}


def prepare_loans(output, *label_names, **fields):
    generator = np.random.default_rng(0)
    columns = {name: generator.integers(0, 2, 400) for name in label_names}
    columns["score"] = generator.random(400)
    if "event" in fields:
        columns["months"] = generator.integers(1, 20, 400)
        columns["outcome"] = generator.choice(["", "closed", "default"], 400)
    options = api.PrepareOptions(label=list(label_names), **fields)
    api.prepare(pa.table(columns), output, label=options)
    return output


@pytest.mark.parametrize("label_names", ["a", "ab"])
def test_the_job_hash_is_that_of_the_file_with_excluded_records(tmp_path, label_names):
    dataset = prepare_loans(tmp_path / "dataset", *label_names, excluded_rows=[(3, 9)])
    result = api.init(dataset, tmp_path / "job.toml", trials=0)
    assert result.job_hash == hash_job(load_job_or_bundle(tmp_path / "job.toml")[0])


@pytest.mark.parametrize("label_names", [["default"], ["closed"], ["closed", "default"]])
def test_a_label_with_the_name_of_an_event_is_constrained(tmp_path, label_names):
    dataset = prepare_loans(tmp_path / "dataset", *label_names, **HAZARDS)
    api.init(dataset, tmp_path / "job.toml", trials=0, decreasing=["score"])
    job = load_job_or_bundle(tmp_path / "job.toml")[0]
    assert list_target_signs(job) == [*[1] * len(label_names), 1, -1]


def test_a_job_file_must_say_whether_such_a_label_is_constrained(tmp_path):
    prepare_loans(tmp_path / "dataset", "default", **HAZARDS)
    text = 'steps = 1\nglobal_batch_size = 16\ndata.path = "dataset"\nmodel.hidden_sizes = [4]\n'
    (path := tmp_path / "job.toml").write_text(text)
    load_job_or_bundle(path)
    path.write_text(text := f'{text}model.monotonic.score = "decreasing"\n')
    with pytest.raises(InputError, match=r"Write \['closed', 'default'\]"):
        load_job_or_bundle(path)
    path.write_text(f'{text}model.monotonic_targets = ["closed"]')
    assert list_target_signs(load_job_or_bundle(path)[0]) == [0, 1, -1]


@pytest.mark.parametrize(
    ("names", "labels", "expected"),
    [([], "abc", [1, 1, 1]), (["a"], "abc", [1, 0, 0]), (["a"], "ac", [1, 0])],
)
def test_an_added_label_follows_the_default_constraints(tmp_path, names, labels, expected):
    dataset = prepare_loans(tmp_path / "dataset", "a", "b")
    api.init(
        dataset,
        path := tmp_path / "job.toml",
        trials=0,
        decreasing=["score"],
        monotonic_targets=names,
    )
    bundle = train_and_export(path, tmp_path, until_step=2).bundle
    dataset = prepare_loans(tmp_path / "next", *labels, preprocessing=bundle)
    api.init(dataset, tmp_path / "next.toml", warm_start=bundle)
    assert list_target_signs(load_job_or_bundle(tmp_path / "next.toml")[0]) == expected


def test_init_fails_if_every_trial_overflows(tmp_path, monkeypatch):
    monkeypatch.setattr(CrossValidation, "measure_score", lambda *_: Score(math.inf, 0))
    with pytest.raises(OverflowRefusal, match="trials"):
        api.init(prepare_loans(tmp_path / "dataset", "a"), tmp_path / "job.toml", trials=2)
    assert not (tmp_path / "job.toml").exists()


@pytest.mark.slow
def test_the_job_of_256_correlated_labels_does_not_overflow(tmp_path):
    generator = np.random.default_rng(1)
    features = generator.normal(size=(6, 40_000))
    risks = 2 * features[0] + features[1] * features[2]
    labels = {
        f"label_{index}": risks + 0.3 * generator.logistic(size=len(risks)) > 1 + index / 128
        for index in range(256)
    }
    table = pa.table({f"x{index}": item for index, item in enumerate(features)} | labels)
    api.prepare(table, tmp_path / "dataset", label=api.PrepareOptions(label=list(labels)))
    api.init(tmp_path / "dataset", tmp_path / "job.toml", trials=0)
    job, paths = load_job_or_bundle(tmp_path / "job.toml")
    trainer = LocalTrainer(job, open_source(job, paths.dataset), ThreadPool(1))
    for _ in range(job.steps):
        summary = trainer.run_step()
    assert summary.loss < 256 * 0.2  # constant predictions have about 0.5 for each label
