"""Version 3's updates against the reference and real-valued Muon, and the proof of the bounds."""

import math
from decimal import Decimal

import numpy as np
import pytest

from exactring.errors import InputError, OverflowRefusal
from exactring.job.layout import Layout
from exactring.kernels.backend import BACKEND_VARIABLE, get_backend_index, list_backend_names
from exactring.kernels.int16_matrices import MAX_SIZE, PACKED_SHAPE
from exactring.kernels.threads import ThreadPool
from exactring.numerics.model.checks.bounds import prove_bounds
from exactring.numerics.optimizers import muon
from tests.support.held_states import (
    apply_totals,
    assert_equal_to_reference,
    build_held_state,
    draw_totals,
    export_tensors,
)
from tests.support.jobs import build_job
from tests.support.reference.optimizer import iterate_newton_schulz
from tests.support.reference_inputs import build_reference_run

MAX_SPECTRAL_NORM = 1.265
CONSTRAINED_MODEL = {
    "monotonic": {"numeric_0": "increasing", "numeric_3": "decreasing"},
    "columns": ("numeric_0", "numeric_3", "numeric_4", "category_0"),
}


def build_muon_job(optimizer=(), **options):
    optimizer = {
        "algorithm": "muon",
        "forward_sampling": False,
        "warmup_steps": 0,
        **dict(optimizer),
    }
    options = {"categorical_cardinalities": (5,), "hidden_sizes": (48, 33)} | options
    return build_job(numerics_version=3, optimizer=optimizer, **options)


def assert_updates_equal_the_reference(job, step_count):
    layout, generator = Layout(job), np.random.default_rng(0)
    state, reference = build_held_state(job, layout), build_reference_run(job)
    dense_chunks = np.arange(layout.dense_chunk_count)
    compute_bytes = state.get_compute_bytes(dense_chunks)
    for step in range(1, step_count + 1):
        totals = draw_totals(layout, generator)
        if job.optimizer.algorithm == "muon":
            totals[2] = draw_totals(layout, generator, bit_count=[3, 30, 58, 20][step % 4])[2]
        compute_bytes += apply_totals(state, layout, step, totals)[0]
        constrained_count = reference.apply_totals(step, totals)
        counts = state.get_pending_counts(state.chunk_indices)
        assert counts.sum(axis=0).tolist() == [0, constrained_count]
        state.commit()
    assert_equal_to_reference(state, layout, reference)
    np.testing.assert_array_equal(compute_bytes, state.get_compute_bytes(dense_chunks))
    state.verify_checksums(ThreadPool(1))


@pytest.mark.parametrize("backend", list_backend_names())
def test_full_tall_and_wide_chunks_equal_the_reference(monkeypatch, backend):
    monkeypatch.setenv(BACKEND_VARIABLE, backend)
    assert_updates_equal_the_reference(build_muon_job(hidden_sizes=(290, 257, 1, 2)), 2)


@pytest.mark.parametrize("model", [{}, CONSTRAINED_MODEL])
@pytest.mark.parametrize(
    "optimizer",
    [
        {"beta1": Decimal("0.9375")},
        {"input_epsilon": Decimal(1), "level_learning_rate": Decimal("0.3")},
        {"learning_rate": Decimal(1), "weight_decay": Decimal(0)},
        {"learning_rate": Decimal("1e-7"), "hidden_learning_rate": 1, "weight_decay": 1},
        {"algorithm": "adamw", "beta1": Decimal("0.9375"), "hidden_learning_rate": Decimal("0.5")},
    ],
)
def test_settings_and_constraints_equal_the_reference(optimizer, model):
    job = build_muon_job(optimizer, hidden_sizes=(40, 9, 3, 2), **model)
    assert_updates_equal_the_reference(job, 12)


def orthogonalize(values):
    matrix = np.full((MAX_SIZE, MAX_SIZE), -1, np.int16)
    matrix[: values.shape[0], : values.shape[1]] = values
    buffers = np.full((3, *PACKED_SHAPE), -1, np.int32)
    muon.orthogonalize_matrix(get_backend_index(), matrix, *values.shape, buffers)
    return matrix[: values.shape[0], : values.shape[1]]


@pytest.mark.parametrize("backend", list_backend_names())
def test_coherent_rounding_errors_stay_within_the_spectral_bound(monkeypatch, backend):
    """All entries of a constant matrix are rounded in the same direction."""
    monkeypatch.setenv(BACKEND_VARIABLE, backend)
    for value in range(1, 66, 4):
        result = orthogonalize(np.full((256, 256), value))
        assert 0.5 < np.linalg.norm(result / 2**14) <= MAX_SPECTRAL_NORM
    for value in range(-16384, 16385, 128):
        values = np.array([[value, 0, 1], [0, 1, 0]])
        np.testing.assert_array_equal(orthogonalize(values), iterate_newton_schulz(values))


def test_spectral_bound_is_inductive_for_any_rounding_errors():
    """The inequalities of optimizer.md. The slope is below 7, so the grid misses at most 1e-5."""
    error = MAX_SIZE / 2 ** (muon.FRACTION + 1)
    gram_offset, square_offset = muon.GRAM_OFFSET / 2**14, muon.SQUARE_OFFSET / 2**14
    values = np.linspace(0, MAX_SPECTRAL_NORM, 10**6)
    centered = values**2 + gram_offset
    factors = centered**2 + square_offset
    factor_error = 2 * abs(centered).max() * error + error**2 + error
    norm = (2 * factors * values).max() + 2 * factor_error * MAX_SPECTRAL_NORM + error
    assert 1 + error < norm + 1e-5 < MAX_SPECTRAL_NORM
    operand_norm = max(factors.max() + factor_error, abs(centered).max() + error)
    assert MAX_SPECTRAL_NORM < operand_norm < 2 and (operand_norm * 2**14) ** 2 < 2**30


def test_momentum_of_the_largest_totals_is_proven_or_refused():
    job = build_muon_job(global_batch_size=2**21)
    assert prove_bounds(job, Layout(job))["hidden.momentum"] > 0
    job = build_muon_job(global_batch_size=2**34, numeric_column_count=0)
    with pytest.raises(OverflowRefusal, match=r"hidden\.momentum"):
        prove_bounds(job, Layout(job))


@pytest.mark.parametrize("scale", [2**8, 2**45])
def test_weights_follow_real_valued_muon(scale):
    rates = {"hidden_learning_rate": Decimal("0.002"), "weight_decay": Decimal("0.5")}
    job = build_muon_job(rates | {"decay": "constant"}, steps=100)
    layout, generator = Layout(job), np.random.default_rng(0)
    state = build_held_state(job, layout)
    initial = export_tensors(state, layout)[2][..., 0] / 2**28
    weights, momentum, means = initial.copy(), 0, generator.normal(0, 0.2, initial.shape)
    for step in range(1, job.steps + 1):
        totals = draw_totals(layout, generator)
        totals[2][:] = scale * generator.normal(means)
        apply_totals(state, layout, step, totals)
        state.commit()
        momentum = 7 / 8 * momentum + totals[2]
        left, values, right = np.linalg.svd(7 / 8 * momentum + totals[2], full_matrices=False)
        values /= np.linalg.norm(values)
        for _ in range(5):
            values *= 2 * (values**2 - 19 / 16) ** 2 + 19 / 32
        assert 0.6 < values.min() < values.max() < 1.2
        weights -= 0.002 * (math.sqrt(48) / 4 * left * values @ right + 0.5 * weights)
    errors = export_tensors(state, layout)[2][..., 0] / 2**28 - weights
    assert np.abs(errors).max() < 0.005 * np.abs(weights - initial).max()


@pytest.mark.parametrize("total", [-(2**30), -1, 37])
def test_momentum_reaches_zero_without_gradients(total):
    """Orthogonalization would turn any residue into a full step."""
    job = build_muon_job(steps=200)
    layout = Layout(job)
    state = build_held_state(job, layout)
    for step in range(1, 201):
        totals = [np.zeros((t.row_count, t.column_count), np.int64) for t in layout.tensors]
        totals[2][:] = total * (step == 1)
        apply_totals(state, layout, step, totals)
        state.commit()
    assert not export_tensors(state, layout)[2][..., 1:].any()


@pytest.mark.parametrize(
    ("version", "optimizer", "message"),
    [
        (2, {"algorithm": "muon"}, "optimizer.algorithm = muon needs numerics_version = 3"),
        (1, {"level_learning_rate": 1}, "level_learning_rate = 1 needs numerics_version = 3"),
        (3, {"beta1": Decimal("0.9")}, "beta1 = 0.9 must be 0.875 or 0.9375"),
        (3, {"beta1": Decimal("nan")}, "beta1 = NaN must be"),
        (3, {"hidden_learning_rate": 1, "weight_decay": 2}, "hidden_learning_rate = 1 times"),
    ],
)
def test_invalid_keys_are_refused_by_name(version, optimizer, message):
    with pytest.raises(InputError, match=message):
        build_job(numerics_version=version, optimizer=optimizer)
