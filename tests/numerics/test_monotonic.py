"""Monotonic constraints: the job key, the guarantee for every input, and its proof."""

import random
from decimal import Decimal

import numpy as np
import pytest
from msgspec import json

from exactring.audit.monotonic_proof import prove_constraints
from exactring.errors import InputError, MismatchError
from exactring.job.arrays import Batch
from exactring.job.hashes import hash_job
from exactring.job.layout import Layout
from exactring.job.spec import OptimizerSpec
from exactring.numerics.model.checks.bounds import prove_bounds
from exactring.numerics.model.inference import Predictor
from exactring.numerics.optimizers.initialization import initialize_master
from exactring.numerics.optimizers.quantization import get_compute_shift, get_master_limit
from tests.support.jobs import build_job
from tests.support.network import draw_batch
from tests.support.numerics.monotonic import list_masters
from tests.support.training_runs import build_trainer

LEVELS = np.arange(-127, 128)
CONSTRAINTS = {"numeric_1": "increasing", "numeric_4": "decreasing"}


def draw_job(seed):
    generator = random.Random(seed)
    columns = generator.sample(range(8), generator.randint(1, 8))
    muon_keys = {} if seed < 16 else {"algorithm": "muon", "forward_sampling": False}
    return build_job(
        numerics_version=2 if seed < 16 else 3,
        steps=60,
        seed=seed,
        hidden_sizes=generator.choice([(1,), (2, 5), (24,), (20, 20, 20), (300, 9), (6, 400, 30)]),
        residual=generator.random() < 0.5,
        dropout=generator.choice([Decimal(0), Decimal("0.2")]),
        column_dropout=generator.choice([Decimal(0), Decimal("0.2")]),
        level_table_width=generator.randint(2, 4),
        monotonic={f"numeric_{i}": generator.choice(["increasing", "decreasing"]) for i in columns},
        optimizer=OptimizerSpec(learning_rate=Decimal("0.03"), warmup_steps=3, **muon_keys),
    )


def sweep_column(predictor, rows, column):
    """Return the logits by row and level."""
    swept = Batch._make(np.repeat(array, len(LEVELS), axis=0) for array in rows)
    swept.levels[:, column] = np.tile(LEVELS, len(rows.levels))
    return predictor.compute_logits(swept, None).reshape(-1, len(LEVELS))


@pytest.mark.parametrize("seed", range(22))
def test_no_input_violates_a_constraint_at_any_step(seed):
    job = draw_job(seed)
    trainer, _ = build_trainer(job)
    rows, largest_change = draw_batch(job, np.random.default_rng(seed), 20), 0
    for step in range(job.steps + 1):
        if step % 20 == 0:
            prove_constraints(job, trainer.layout, list_masters(trainer), "the test")
            predictor = Predictor(job, trainer.layout, trainer.weights)
            for item in job.model.monotonic:
                changes = item.sign * np.diff(sweep_column(predictor, rows, item.index))
                assert changes.min() >= 0
                largest_change = max(largest_change, changes.max())
        if step < job.steps:
            trainer.run_step()
    assert largest_change > 0


def test_unconstrained_weights_are_not_proved():
    trainer, _ = build_trainer(build_job(numerics_version=2))
    job = build_job(numerics_version=2, monotonic=CONSTRAINTS)
    with pytest.raises(MismatchError, match="do not prove that column 'numeric_1' is increasing"):
        prove_constraints(job, trainer.layout, list_masters(trainer), "the test")


@pytest.mark.parametrize(
    ("name", "row", "column", "value"),
    [
        ("hidden.0.weight", 0, 2, -1),
        ("hidden.0.weight", 0, 2, -128),  # its negation is itself
        ("output.weight", 0, 0, -32768),
        ("hidden.0.weight", 47, 8, 1),  # a free unit
        ("hidden.1.weight", 1, 0, 1),
        ("output.weight", 0, 0, -1),
        ("levels.increments", 1, 40, -18),
        ("levels.increments", 4, 41, -2),
        ("levels.offsets", 4, 200, 33),
    ],
)
def test_one_wrong_weight_breaks_the_proof(name, row, column, value):
    job = build_job(numerics_version=2, monotonic=CONSTRAINTS)
    layout = Layout(job)
    masters = [initialize_master(job, layout, index) for index in range(layout.chunk_count)]
    prove_constraints(job, layout, masters, "the test")
    index, tensor = next(item for item in enumerate(layout.tensors) if item[1].name == name)
    master = masters[layout.tensor_chunk_starts[index]].reshape(tensor.row_count, -1)
    master[row, column] = value << get_compute_shift(tensor)
    with pytest.raises(MismatchError, match="do not prove"):
        prove_constraints(job, layout, masters, "the test")


@pytest.mark.parametrize("column_count", [1, 2, 3, 7, 8, 31, 127, 128, 511])
def test_initial_weights_keep_the_limits_that_the_overflow_proof_assumes(column_count):
    options = {"numerics_version": 2, "numeric_column_count": column_count}
    options |= {"categorical_cardinalities": (), "hidden_sizes": (600, 7)}
    job = build_job(**options, monotonic={"numeric_0": "decreasing"})
    layout = Layout(job)
    assert prove_bounds(job, layout) == prove_bounds(build_job(**options), layout)
    for index, chunk in enumerate(layout.chunks):
        limit = get_master_limit(layout.tensors[chunk.tensor_index])
        assert abs(initialize_master(job, layout, index)).max() <= limit


def test_key_is_canonical_and_absent_by_default():
    plain = build_job(numerics_version=2)
    assert b"monotonic" not in json.encode(plain)
    assert build_job(numerics_version=2, monotonic={}) == plain
    jobs = [
        build_job(numerics_version=2, monotonic=dict(order(CONSTRAINTS.items())))
        for order in (iter, reversed)
    ]
    assert hash_job(jobs[0]) == hash_job(jobs[1]) != hash_job(plain)


def test_invalid_constraints_are_refused():
    with pytest.raises(InputError, match="names 'category_0', which is not one of the numeric"):
        build_job(numerics_version=2, monotonic={"category_0": "increasing"})
    with pytest.raises(InputError, match=r"model\.monotonic = .* needs numerics_version = 2"):
        build_job(monotonic=CONSTRAINTS)
