"""The job key model.columns, and the ranking from which `init` fills it."""

import random
from decimal import Decimal

import numpy as np
import pytest
from msgspec import json

from exactring.audit.monotonic_proof import prove_constraints
from exactring.audit.selection_proof import prove_selection
from exactring.errors import InputError, MismatchError
from exactring.job.arrays import MAX_SAMPLE_WEIGHT, MISSING_LEVEL, UNIT_SAMPLE_WEIGHT, Batch
from exactring.job.hashes import hash_job
from exactring.job.layout import Layout
from exactring.job.spec import OptimizerSpec
from exactring.numerics.model.checks.bounds import prove_bounds
from exactring.numerics.model.inference import Predictor
from exactring.numerics.optimizers.initialization import initialize_master
from exactring.numerics.optimizers.quantization import get_master_limit
from exactring.tuning.column_ranking import rank_columns
from exactring.tuning.settings import choose_settings
from exactring.tuning.trials import CrossValidation
from tests.support.jobs import build_job
from tests.support.network import draw_batch
from tests.support.numerics.monotonic import list_masters
from tests.support.training_runs import build_trainer

NAMES = [*(f"numeric_{index}" for index in range(8)), "category_0", "category_1"]


@pytest.mark.parametrize("seed", range(12))
def test_only_selected_columns_change_a_logit(seed):
    generator = random.Random(seed)
    names = generator.sample(NAMES, generator.randint(1, 9))
    constraints = {name: "increasing" for name in names[: seed % 3] if name in NAMES[:8]}
    job = build_job(
        numerics_version=2,
        steps=30,
        hidden_sizes=generator.choice([(24,), (300, 9)]),
        level_table_width=generator.randint(2, 4),
        embedding_size=generator.choice([3, 200]),
        column_dropout=generator.choice([Decimal(0), Decimal("0.2")]),
        columns=tuple(names),
        monotonic=constraints,
        optimizer=OptimizerSpec(learning_rate=Decimal("0.01"), warmup_steps=3),
    )
    trainer, _ = build_trainer(job)
    for _ in range(job.steps):
        trainer.run_step()
    prove_selection(trainer.layout, list_masters(trainer), "the test")
    if job.model.monotonic:
        prove_constraints(job, trainer.layout, list_masters(trainer), "the test")
    predictor = Predictor(job, trainer.layout, trainer.weights)
    rows = draw_batch(job, np.random.default_rng(seed), 200)
    logits = predictor.compute_logits(rows, None)
    for index, name in enumerate(NAMES):
        changed = Batch._make(array.copy() for array in rows)
        values = changed.levels[:, index] if index < 8 else changed.categories[:, index - 8]
        values[:] = np.roll(values, 1)
        if name not in constraints:  # a constraint against the data can make a column flat
            assert (predictor.compute_logits(changed, None) != logits).any() == (name in names)


def test_one_weight_of_an_omitted_column_breaks_the_proof():
    job = build_job(numerics_version=2, hidden_sizes=(300,), columns=("numeric_1",))
    layout = Layout(job)
    masters = [initialize_master(job, layout, index) for index in range(layout.chunk_count)]
    prove_selection(layout, masters, "the test")
    masters[1][-1] = 1
    with pytest.raises(MismatchError, match=r"read a column that model\.columns omits"):
        prove_selection(layout, masters, "the test")


@pytest.mark.parametrize("selected_count", [1, 2, 3, 7, 8, 31, 127, 128, 511])
def test_initial_weights_keep_the_limits_that_the_overflow_proof_assumes(selected_count):
    job = build_job(
        numerics_version=2,
        numeric_column_count=16_384,
        hidden_sizes=(8,),
        columns=tuple(f"numeric_{32 * index}" for index in range(selected_count)),
        monotonic={"numeric_0": "decreasing"},
    )
    layout = Layout(job)
    assert min(prove_bounds(job, layout).values()) >= 0
    masters = [initialize_master(job, layout, i) for i in range(layout.tensor_chunk_starts[1])]
    limit = get_master_limit(layout.tensors[0])
    assert limit // 64 < abs(np.concatenate(masters)).max() <= limit


def test_key_is_canonical_and_absent_by_default():
    plain = build_job(numerics_version=2)
    assert b'"columns"' not in json.encode(plain)
    assert build_job(numerics_version=2, columns=tuple(NAMES)) == plain
    first, second = (
        build_job(numerics_version=2, columns=names)
        for names in (("numeric_2", "category_0"), ("category_0", "numeric_2", "numeric_2"))
    )
    assert hash_job(first) == hash_job(second) != hash_job(plain)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"columns": ("income",)}, "names 'income', which is not a numeric or categorical column"),
        ({"numerics_version": 1}, r"model\.columns = .* needs numerics_version = 2"),
        ({"monotonic": {"numeric_1": "increasing"}}, r"\['numeric_1'\], which model.columns omits"),
    ],
)
def test_invalid_selections_are_refused(options, message):
    with pytest.raises(InputError, match=message):
        build_job(**{"numerics_version": 2, "columns": ("numeric_0",)} | options)


def draw_records(seed, row_count=6000):
    """Return 60 numeric and 3 categorical columns. 0 to 4 and 61 matter, and 5 to 24 copy 0."""
    generator = np.random.default_rng(seed)
    levels = generator.integers(-127, 128, (row_count, 60), np.int8)
    levels[:, 5:25] = levels[:, :1]
    levels[generator.random(row_count) < 0.2, 2] = MISSING_LEVEL
    categories = generator.integers((3, 200, 100_000), size=(row_count, 3), dtype=np.int32)
    logits = levels[:, 0] / 80 + (abs(levels[:, 1]) < 40) + (levels[:, 2] == MISSING_LEVEL)
    logits += (levels[:, 3] > 0) * (1 + levels[:, 4] / 80) + categories[:, 1] % 2 - 2
    labels = (generator.logistic(size=row_count) < logits).astype(np.uint8)
    return Batch(levels, categories, labels, np.full(row_count, UNIT_SAMPLE_WEIGHT, np.int32))


@pytest.mark.parametrize("seed", range(3))
def test_ranking_finds_a_peak_missing_values_an_interaction_and_a_key(seed):
    ranking = rank_columns(draw_records(seed)).tolist()
    assert sorted(ranking) == list(range(63))
    assert set(ranking[:12]) > {1, 2, 3, 4, 61}
    assert set(ranking[:6]) & {0, *range(5, 25)}
    assert 62 not in ranking[:12]


def test_ranking_follows_the_sample_weights():
    records = draw_records(0)
    records.levels[:4000, 40] = 100 * records.labels[:4000]
    assert rank_columns(records)[0] == 40
    records.weights[:4000], records.weights[4000:] = 0, MAX_SAMPLE_WEIGHT
    assert 40 not in rank_columns(records)[:6]


@pytest.mark.parametrize("array_name", ["labels", "weights", "levels"])
def test_ranking_accepts_constant_arrays(array_name):
    records = draw_records(0, 50)
    getattr(records, array_name)[:] = 0
    assert sorted(rank_columns(records)) == list(range(63))


def test_a_trial_selects_without_its_validation_records():
    """Selecting 5 of 2,000 useless columns on all records would give an AUC well above 1/2."""
    options = {"record_count": 200, "numeric_column_count": 2000, "categorical_cardinalities": ()}
    job, generator = build_job(numerics_version=2, **options), np.random.default_rng(0)
    records = draw_batch(job, generator, 200)
    records.labels[:], records.weights[:] = np.arange(200) % 2, UNIT_SAMPLE_WEIGHT
    settings = choose_settings(job.data)._replace(steps=60, column_count=5)
    assert CrossValidation(job.data, records).measure_score(settings).auc < 0.6
