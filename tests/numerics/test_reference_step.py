"""The product against the reference that is written from the specification."""

from decimal import Decimal

import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from exactring.errors import OverflowRefusal
from exactring.job.arrays import MAX_SAMPLE_WEIGHT
from exactring.job.spec import OptimizerSpec
from exactring.kernels.backend import BACKEND_VARIABLE, list_backend_names
from exactring.numerics.sampling.schedule import Schedule
from tests.support.held_states import assert_equal_to_reference
from tests.support.jobs import build_job
from tests.support.reference.passes import StepOverflowError
from tests.support.reference_inputs import build_reference_run, convert_batch
from tests.support.training_runs import build_trainer, summarize_records

HIGH_RATE = OptimizerSpec(learning_rate=Decimal("0.3"), decay="constant", warmup_steps=0)
WARM_UP = OptimizerSpec(learning_rate=Decimal("0.02"), warmup_steps=3, weight_decay=Decimal(1))
MONOTONIC = {
    "numerics_version": 2,
    "monotonic": {"numeric_2": "increasing", "numeric_0": "decreasing"},
}

# name: (job options, largest sample weight)
CASES = {
    "defaults": ({}, None),
    "residual": ({"hidden_sizes": (24, 24, 24, 7), "residual": True, "optimizer": WARM_UP}, None),
    "dropout": ({"dropout": Decimal("0.3"), "optimizer": WARM_UP}, None),
    "sample_weights": ({}, MAX_SAMPLE_WEIGHT // 4),
    "all_options": ({"hidden_sizes": (17, 17), "residual": True, "dropout": Decimal("0.1")}, 999),
    "no_embeddings": ({"categorical_cardinalities": ()}, None),
    "no_numeric_columns": ({"numeric_column_count": 0, "embedding_size": 19}, None),
    "single_units": ({"hidden_sizes": (1, 1), "embedding_size": 1, "global_batch_size": 1}, None),
    "several_tiles": ({"hidden_sizes": (259, 3), "global_batch_size": 9, "steps": 3}, None),
    "bounds_reached": (
        {
            "optimizer": HIGH_RATE,
            "residual": True,
            "hidden_sizes": (40, 40),
            "numeric_column_count": 30,
        },
        None,
    ),
}
CASES |= {
    f"{name}_version_2": (options | {"numerics_version": 2}, max_weight)
    for name, (options, max_weight) in CASES.items()
    if name != "bounds_reached"
} | {
    "column_dropout": (
        {"numerics_version": 2, "level_table_width": 3, "column_dropout": Decimal("0.3")},
        999,
    ),
    "input_epsilon": (
        {"numerics_version": 2, "optimizer": OptimizerSpec(input_epsilon=Decimal("0.3"))},
        None,
    ),
    "headroom_bits": ({"numerics_version": 3, "optimizer": {"headroom_bits": 5}}, None),
    "monotonic": (MONOTONIC | {"optimizer": WARM_UP, "level_table_width": 3}, 999),
    "monotonic_residual": (
        MONOTONIC | {"hidden_sizes": (9, 9, 1), "residual": True, "optimizer": HIGH_RATE},
        None,
    ),
    "monotonic_several_tiles": (
        MONOTONIC | {"hidden_sizes": (345, 3), "global_batch_size": 9, "steps": 3},
        None,
    ),
    "monotonic_many_columns": (
        {
            "numerics_version": 2,
            "numeric_column_count": 259,
            "monotonic": {"numeric_127": "increasing", "numeric_258": "decreasing"},
            "hidden_sizes": (5,),
            "steps": 2,
            "optimizer": HIGH_RATE,
        },
        None,
    ),
    "columns": (
        {"numerics_version": 2, "level_table_width": 3, "columns": ("numeric_1", "category_1")},
        999,
    ),
    "columns_monotonic_several_tiles": (
        {
            "numerics_version": 2,
            "numeric_column_count": 259,
            "columns": tuple(f"numeric_{index}" for index in (*range(0, 259, 2), 127)),
            "monotonic": {"numeric_127": "increasing"},
            "hidden_sizes": (5,),
            "steps": 2,
            "optimizer": HIGH_RATE,
        },
        None,
    ),
    "input_learning_rate": (
        {"numerics_version": 2, "optimizer": OptimizerSpec(input_learning_rate=Decimal("0.07"))},
        None,
    ),
    "many_columns_unsampled": (
        {
            "numerics_version": 2,
            "numeric_column_count": 259,
            "level_table_width": 4,
            "column_dropout": Decimal("0.1"),
            "hidden_sizes": (5,),
            "steps": 2,
            "optimizer": OptimizerSpec(learning_rate=Decimal("0.2"), backward_sampling=False),
        },
        None,
    ),
}


def build_small_job(**options):
    defaults = {
        "steps": 8,
        "global_batch_size": 37,
        "numeric_column_count": 3,
        "categorical_cardinalities": (5, 300),
        "hidden_sizes": (21, 18),
        "embedding_size": 5,
    }
    return build_job(**defaults | options)


def read_step_batch(trainer, source):
    samples = Schedule(trainer.job).select_samples(trainer.step + 1, trainer.cursor)
    return convert_batch(source.read_batch(samples.get_indices(0, samples.sample_count)))


def compare_steps(trainer, source, reference=None):
    """Run both to the end of the job; return the bound counts of each step."""
    reference, bound_counts = reference or build_reference_run(trainer.job), []
    while trainer.step < trainer.job.steps:
        expected = reference.run_step(read_step_batch(trainer, source))
        summary = trainer.run_step()
        assert {name: getattr(summary, name) for name in expected} == expected, (
            f"step {trainer.step}"
        )
        bound_counts.append(summary.bound_counts)
    assert_equal_to_reference(trainer.held_state, trainer.layout, reference)
    return bound_counts


@pytest.mark.parametrize("backend", list_backend_names())
@pytest.mark.parametrize("case", CASES)
def test_steps_equal_the_reference(case, backend, monkeypatch):
    monkeypatch.setenv(BACKEND_VARIABLE, backend)
    options, max_weight = CASES[case]
    job = build_small_job(**options)
    bound_counts = compare_steps(*build_trainer(job, max_weight))
    if case == "bounds_reached":
        assert all(any(counts[name] for counts in bound_counts) for name in bound_counts[0])


@pytest.mark.parametrize("backend", list_backend_names())
@pytest.mark.parametrize(
    ("options", "max_weight", "target_count"),
    [
        ({}, None, 0),
        ({"dropout": Decimal("0.3"), "column_dropout": Decimal("0.2")}, MAX_SAMPLE_WEIGHT, 0),
        ({"columns": ("numeric_1", "category_1")}, 100, 1),
        ({"optimizer": {"backward_sampling": False}, "categorical_cardinalities": ()}, None, 3),
        ({"optimizer": {"forward_sampling": False}}, 3000, 12),
        ({"hidden_sizes": (3, 259), "global_batch_size": 5, "steps": 2}, None, 256),
    ],
)
def test_version_3_equals_the_reference(options, max_weight, target_count, backend, monkeypatch):
    monkeypatch.setenv(BACKEND_VARIABLE, backend)
    job = build_small_job(**options | {"numerics_version": 3})
    compare_steps(*build_trainer(summarize_records(job, max_weight, target_count), max_weight))


@pytest.mark.parametrize("backend", list_backend_names())
@pytest.mark.parametrize("names", [("0", "1", "default"), ("1",)])
def test_the_signs_of_several_targets_equal_the_reference(names, backend, monkeypatch):
    monkeypatch.setenv(BACKEND_VARIABLE, backend)
    job = summarize_records(build_small_job(**MONOTONIC | {"numerics_version": 3}), 999, 5)
    pairs = zip(job.data.targets, [UNSET, UNSET, UNSET, "default", "prepaid"], strict=True)
    targets = [replace(item, name=str(i), event=event) for i, (item, event) in enumerate(pairs)]
    data, model = (
        replace(job.data, targets=tuple(targets)),
        replace(job.model, monotonic_targets=names),
    )
    compare_steps(*build_trainer(replace(job, data=data, model=model), 999))


@pytest.mark.parametrize("backend", list_backend_names())
@pytest.mark.parametrize("width", [2, 3, 4])
@pytest.mark.parametrize("compute_limit", [40, 127])
def test_random_level_tables_equal_the_reference(compute_limit, width, backend, monkeypatch):
    """Offsets on both sides of their threshold, and tables inside and at the inputs' limits."""
    monkeypatch.setenv(BACKEND_VARIABLE, backend)
    options = {"numeric_column_count": 5, "global_batch_size": 300, "steps": 2}
    trainer, source = build_trainer(
        build_small_job(numerics_version=2, level_table_width=width, **options)
    )
    layout, reference = trainer.layout, build_reference_run(trainer.job)
    for tensor in layout.level_tensors:
        index, limit = layout.tensors.index(tensor), compute_limit << 21
        size = tensor.row_count * tensor.column_count
        masters = np.random.default_rng(width).integers(-limit, limit + 1, size, np.int32)
        chunks = layout.tensor_chunk_starts[index : index + 1]
        trainer.held_state.initialize_chunk(int(chunks[0]), masters)
        trainer.weights.set_chunks(chunks, trainer.held_state.get_compute_bytes(chunks))
        reference.masters[tensor.name].flat = masters
    compare_steps(trainer, source, reference)


@pytest.mark.slow
def test_run_past_the_bias_correction_equals_the_reference():
    job = build_small_job(steps=2200, global_batch_size=16, **CASES["all_options"][0])
    compare_steps(*build_trainer(job, 999))


@pytest.mark.parametrize("thread_count", [1, 3])
def test_overflow_stops_where_the_reference_does_and_keeps_the_step_before(thread_count):
    job = build_small_job(optimizer=HIGH_RATE, steps=50, global_batch_size=64)
    trainer, source = build_trainer(job, MAX_SAMPLE_WEIGHT, thread_count)
    reference, digest = build_reference_run(trainer.job), None
    with pytest.raises(StepOverflowError):
        while trainer.step < job.steps:
            digest = trainer.compute_weights_digest()
            reference.run_step(read_step_batch(trainer, source))
            trainer.run_step()
    for _ in range(2):
        with pytest.raises(OverflowRefusal, match=f"step {reference.step}: .*learning_rate"):
            trainer.run_step()
        assert trainer.compute_weights_digest() == digest
