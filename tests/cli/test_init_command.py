import tomllib
from decimal import Decimal

import pyarrow as pa
import pytest

from exactring import api
from exactring.compat.job_loading import load_job
from exactring.datasets.manifest import read_data_summary
from exactring.errors import InputError
from exactring.job.hashes import hash_job
from exactring.job.job_file import ModelSection, OptimizerSection
from exactring.job.layout import Layout
from exactring.job.spec import DataSummary
from exactring.numerics.model.checks.bounds import prove_bounds
from exactring.tuning import job_writer, trials
from exactring.tuning.settings import build_job, choose_settings
from tests.support.cli.init_command import build_loans


def test_the_file_spells_out_every_setting_and_has_the_reported_hash(tmp_path):
    dataset, path = tmp_path / 'a "b" \\ é', tmp_path / "jobs" / "job.toml"
    api.prepare(build_loans(300), dataset, label="default")
    result = api.init(dataset, path, trials=0)
    job, paths = load_job(path)
    assert (hash_job(job), paths.dataset, result.trial_count) == (result.job_hash, dataset, 0)
    table = tomllib.loads(path.read_text())
    omitted_keys = set(OptimizerSection.__struct_fields__) ^ set(table["optimizer"])
    # A small job samples nothing. One target needs no headroom, a key that earlier releases refuse.
    assert omitted_keys == {"pilot", "sampling_threshold", "headroom_bits"}
    omitted_keys = set(ModelSection.__struct_fields__) - set(table["model"])
    assert omitted_keys == {"embedding_sizes", "warm_start"}


def test_an_existing_file_and_the_dataset_are_left_alone(tmp_path):
    api.prepare(build_loans(300), tmp_path / "dataset", label="default")
    (tmp_path / "job.toml").write_text("edited")
    for path, message in (("job.toml", "exists"), ("dataset/job.toml", "inside the dataset")):
        with pytest.raises(InputError, match=message):
            api.init(tmp_path / "dataset", tmp_path / path)
    assert (tmp_path / "job.toml").read_text() == "edited"
    assert not (tmp_path / "dataset" / "job.toml").exists()


@pytest.mark.slow
def test_trials_depend_on_neither_the_cores_nor_excluded_rows(tmp_path, monkeypatch):
    results = []
    for core_count in (1, 3):
        monkeypatch.setattr(trials, "count_available_cores", lambda count=core_count: count)
        table = pa.concat_tables([build_loans(40, core_count), build_loans(200)])
        options = api.PrepareOptions(label="default", weight="exposure", excluded_rows=[(0, 40)])
        api.prepare(table, tmp_path / f"{core_count}", label=options)
        result = api.init(tmp_path / f"{core_count}", tmp_path / f"{core_count}.toml", trials=2)
        results.append((result.trial_count, result.validation_log_loss, result.validation_auc))
    assert results[0] == results[1] and results[0][0] == 2


@pytest.mark.slow
def test_the_unedited_job_learns_a_peak_and_a_key(tmp_path):
    api.prepare(build_loans(3000), tmp_path / "dataset", label="default")
    api.init(tmp_path / "dataset", tmp_path / "job.toml", trials=2)
    assert api.train(tmp_path / "job.toml", tmp_path / "run").numerics_version == 3
    assert api.evaluate(tmp_path / "run", build_loans(5000, seed=1)).auc > 0.82


@pytest.mark.parametrize(
    ("record_count", "positive_share", "algorithm", "has_pilot"),
    [
        (10**4, 0.03, "adamw", False),
        (10**6, 0.03, "adamw", False),
        (10**9, 0.4, "muon", False),
        (10**9, 0.03, "muon", True),
    ],
)
def test_muon_and_forward_sampling_are_on_only_where_they_pay(
    record_count, positive_share, algorithm, has_pilot
):
    data = DataSummary(
        dataset_hash="",
        record_count=record_count,
        positive_count=int(positive_share * record_count),
        numeric_column_count=40,
        categorical_names=("key",),
        categorical_cardinalities=(1000,),
    )
    optimizer = build_job(choose_settings(data), data).optimizer
    assert (optimizer.algorithm, optimizer.forward_sampling) == (algorithm, has_pilot)


@pytest.mark.parametrize(
    ("record_count", "rates"),
    [(10**7, ["0.016", "0.064", "0.008"]), (10**8, ["0.000905", "0.02896", "0.00724"])],
)
def test_a_short_muon_job_keeps_the_rates_of_adamw_for_its_other_tensors(record_count, rates):
    data = DataSummary(
        dataset_hash="",
        record_count=record_count,
        positive_count=record_count // 30,
        numeric_column_count=40,
        categorical_names=("key",),
        categorical_cardinalities=(1000,),
    )
    optimizer = build_job(choose_settings(data), data).optimizer
    names = "learning_rate", "embedding_learning_rate", "hidden_learning_rate"
    assert [str(getattr(optimizer, name)) for name in names] == rates
    assert optimizer.input_learning_rate == 2 * optimizer.hidden_learning_rate


@pytest.mark.parametrize("record_count", [2, 499_999, 500_000, 2 * 10**9, 10**12])
@pytest.mark.parametrize(("numeric_count", "cardinalities"), [(0, (2,)), (16_384, (10**7,))])
def test_the_settings_are_valid_for_any_size(record_count, numeric_count, cardinalities):
    data = DataSummary(
        dataset_hash="",
        record_count=record_count,
        positive_count=1,
        numeric_column_count=numeric_count,
        categorical_names=("key",),
        categorical_cardinalities=cardinalities,
    )
    job = build_job(choose_settings(data), data)
    assert min(prove_bounds(job, Layout(job)).values()) >= 0
    assert job.steps * job.global_batch_size >= min(record_count, 6 * 10**10)


@pytest.mark.parametrize(
    ("record_count", "column_count", "trial_count"),
    [(499_999, 32, 20), (499_999, 33, 30), (500_000, 100, 0), (500_000, 101, 30), (10**7, 400, 0)],
)
def test_a_large_dataset_gets_trials_if_it_is_wide_and_fits_in_memory(
    record_count, column_count, trial_count
):
    data = DataSummary(
        dataset_hash="",
        record_count=record_count,
        positive_count=1000,
        numeric_column_count=column_count,
        categorical_names=(),
        categorical_cardinalities=(),
    )
    job = build_job(choose_settings(data), data)
    assert job_writer._choose_trial_count(job, None) == trial_count


def test_settings_whose_job_learns_nothing_are_replaced_by_the_next_best(tmp_path):
    api.prepare(build_loans(600), dataset := tmp_path / "dataset", label="default")
    data = read_data_summary(dataset)
    start = choose_settings(data)._replace(steps=100)
    second = start._replace(steps=120)
    collapsing = start._replace(
        hidden_sizes=(8, 8, 8), learning_rate=Decimal("0.06"), weight_decay=Decimal(16)
    )
    scores = {start: (0.6, 0.7), collapsing: (0.4, 0.8), second: (0.5, 0.75)}
    scores = {settings: trials.Score(*score) for settings, score in scores.items()}
    records = job_writer._read_included_records(build_job(start, data), dataset)
    validation = trials.CrossValidation(data, records)
    result = job_writer._confirm_settings(collapsing, scores, validation, dataset)
    assert result == (second, build_job(second, data))
