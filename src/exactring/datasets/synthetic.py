"""The synthetic source: each record is a pure integer function of (seed, index)."""

from typing import Annotated, NamedTuple

import numpy as np
from numba import types

from exactring.datasets.batches import RECORDS_PER_TASK, allocate_batch, check_indices
from exactring.datasets.synthetic_terms import (
    MAX_KEY_FACTOR_COUNT,
    MAX_NUMERIC_FACTOR_COUNT,
    Terms,
    add_term_scores,
    draw_terms,
    generate_levels,
)
from exactring.errors import CorruptionError
from exactring.job.arrays import MISSING_LEVEL, Batch, Int8Array, Int32Array, Int64Array
from exactring.job.numerics import get_numerics
from exactring.job.spec import SyntheticSpec
from exactring.kernels.jit import compile_kernel, helper_kernel, inline_kernel
from exactring.kernels.parallel import divide_up, parallel_kernel
from exactring.kernels.random import Stream, derive_key, draw_bits
from exactring.kernels.signatures import Int64s1D, Integer, describe_tuple
from exactring.kernels.task_queue import NO_THREAD_STATE

_CALIBRATION_RECORD_COUNT = 1 << 18
_CALIBRATION_BATCH_SIZE = 1 << 12
_LOG_FRACTION = 24
_SCORE_FRACTION = 8  # scores are base-2 log odds


class _Generator(NamedTuple):
    version: Integer
    key: Annotated[np.uint64, types.uint64]
    cardinalities: Int64s1D
    terms: Annotated[Terms, describe_tuple(Terms)]  # version 1 does not use them


@inline_kernel
def _approximate_log2(value: int) -> int:
    """Return log2(value), linear between powers of two, for 1 <= value < 2**32."""
    exponent = 0
    for shift in (16, 8, 4, 2, 1):
        exponent += shift * (value >> (exponent + shift) > 0)
    return ((exponent - 1) << _LOG_FRACTION) + ((value << _LOG_FRACTION) >> exponent)


@inline_kernel
def _draw_zipf_key(bits: np.uint64, log_limit: int) -> int:
    """Invert _approximate_log2 at a uniform point: each doubling of key + 1 is equally likely."""
    exponent = (int(np.int64(bits >> np.uint64(32))) * log_limit) >> 32
    mantissa = (1 << _LOG_FRACTION) + (exponent & ((1 << _LOG_FRACTION) - 1))
    return ((mantissa << (exponent >> _LOG_FRACTION)) >> _LOG_FRACTION) - 1


@inline_kernel
def _get_level(levels: Int8Array, row: int, column: int) -> int:
    return int(levels[row, column]) if column < levels.shape[1] else 0


@inline_kernel
def _score_levels(levels: Int8Array, row: int) -> int:
    sparse_level = _get_level(levels, row, 3)
    is_in_corner = (_get_level(levels, row, 5) > 64) & (_get_level(levels, row, 6) < 0)
    return (
        3 * _get_level(levels, row, 0)
        + ((_get_level(levels, row, 1) * _get_level(levels, row, 2)) >> 5)
        + (384 if sparse_level == MISSING_LEVEL else -sparse_level)
        + 4 * abs(_get_level(levels, row, 4))
        + 256 * is_in_corner
    )


@helper_kernel
def _generate_version_1_levels(
    level_key: np.uint64, indices: Int64Array, levels: Int8Array
) -> None:
    for row in range(len(indices)):
        record_key = draw_bits(level_key, indices[row])
        for column in range(levels.shape[1]):
            bits = int(np.int64(draw_bits(record_key, column) >> np.uint64(32)))
            is_missing = (column & 3 == 3) & (bits & 15 == 0)
            levels[row, column] = MISSING_LEVEL if is_missing else (bits * 255 >> 32) - 127


@helper_kernel
def _add_version_1_scores(
    effect_key: np.uint64, levels: Int8Array, categories: Int32Array, scores: Int32Array
) -> None:
    for row in range(len(scores)):
        scores[row] += _score_levels(levels, row)
    for column in range(min(categories.shape[1], MAX_KEY_FACTOR_COUNT)):
        column_key = draw_bits(effect_key, column)
        for row in range(len(scores)):
            effect_bits = draw_bits(column_key, categories[row, column])
            effect = int(np.int64(effect_bits >> np.uint64(55))) - 256
            interaction = (effect * _get_level(levels, row, 6)) >> 7 if column == 0 else 0
            scores[row] += effect + interaction


@helper_kernel
def _generate_records(
    generator: _Generator,
    indices: Int64Array,
    levels: Int8Array,
    categories: Int32Array,
    scores: Int32Array,
) -> None:
    key, cardinalities = generator.key, generator.cardinalities
    level_key, category_key = draw_bits(key, 0), draw_bits(key, 1)
    effect_key, noise_key = draw_bits(key, 2), draw_bits(key, 3)
    for row in range(len(indices)):
        uniform = int(np.int64(draw_bits(noise_key, indices[row]) >> np.uint64(32))) | 1
        noise = _approximate_log2(uniform) - _approximate_log2((1 << 32) - uniform)
        scores[row] = noise >> (_LOG_FRACTION - _SCORE_FRACTION)
    for column in range(categories.shape[1]):
        column_key = draw_bits(category_key, column)
        log_limit = _approximate_log2(cardinalities[column] + 1)
        for row in range(len(indices)):
            categories[row, column] = _draw_zipf_key(draw_bits(column_key, indices[row]), log_limit)
    if generator.version == 1:
        _generate_version_1_levels(level_key, indices, levels)
        _add_version_1_scores(effect_key, levels, categories, scores)
    else:
        generate_levels(level_key, indices, levels)
        add_term_scores(effect_key, generator.terms, levels, categories, scores)


@parallel_kernel
def _generate_part(
    _thread_state_address: int,
    part: int,
    generator: _Generator,
    indices: Int64Array,
    outputs: tuple[Int8Array, Int32Array, Int32Array],
) -> None:
    rows = slice(part * RECORDS_PER_TASK, (part + 1) * RECORDS_PER_TASK)
    levels, categories, scores = outputs
    _generate_records(generator, indices[rows], levels[rows], categories[rows], scores[rows])


@compile_kernel(
    types.void(
        types.int64,
        describe_tuple(_Generator),
        types.int64[::1],
        types.Tuple((types.int8[:, ::1], types.int32[:, ::1], types.int32[::1])),
    )
)
def _generate_parts(
    thread_state_address: int,
    generator: _Generator,
    indices: Int64Array,
    outputs: tuple[Int8Array, Int32Array, Int32Array],
) -> None:
    part_count = divide_up(len(indices), RECORDS_PER_TASK)
    _generate_part(thread_state_address, part_count, (generator, indices, outputs))


class SyntheticSource:
    """Generates records on demand. Thread-safe."""

    def __init__(self, spec: SyntheticSpec, numerics_version: int = 1) -> None:
        """numerics_version selects the definition of the levels and of the label."""
        definition = get_numerics(numerics_version, "the synthetic source").model
        self._spec, self.version = spec, definition.synthetic_version
        self._cardinalities = np.array(spec.categorical_cardinalities, np.int64)
        key, terms = derive_key(spec.seed, Stream.SYNTHETIC_DATA), draw_terms(spec)
        self._generator = _Generator(self.version, key, self._cardinalities, terms)
        self._table_bytes = self._copy_tables()
        self._threshold = self._calibrate_threshold()

    def read_batch(self, indices: Int64Array, thread_state_address: int = NO_THREAD_STATE) -> Batch:
        indices = check_indices(indices, self._spec.record_count)
        batch, scores = self._generate(
            indices, self._spec.numeric_column_count, len(self._cardinalities), thread_state_address
        )
        np.greater_equal(scores, self._threshold, out=batch.labels.view(np.bool_))
        if self._copy_tables() != self._table_bytes:
            raise CorruptionError("the tables of the synthetic source have changed in memory")
        return batch

    def _copy_tables(self) -> list[bytes]:
        return [table.tobytes() for table in (self._cardinalities, *self._generator.terms)]

    def _generate(
        self,
        indices: Int64Array,
        numeric_count: int,
        categorical_count: int,
        thread_state_address: int = NO_THREAD_STATE,
    ) -> tuple[Batch, Int32Array]:
        batch = allocate_batch(len(indices), numeric_count, categorical_count)
        scores = np.empty(len(indices), np.int32)
        outputs = batch.levels, batch.categories, scores
        _generate_parts(thread_state_address, self._generator, indices, outputs)
        return batch, scores

    def _calibrate_threshold(self) -> int:
        """Return the score that a share default_rate of the calibration records reaches."""
        numeric_count = min(self._spec.numeric_column_count, MAX_NUMERIC_FACTOR_COUNT)
        categorical_count = min(len(self._cardinalities), MAX_KEY_FACTOR_COUNT)
        scores = np.empty(_CALIBRATION_RECORD_COUNT, np.int32)
        for start in range(0, len(scores), _CALIBRATION_BATCH_SIZE):
            stop = start + _CALIBRATION_BATCH_SIZE
            indices = np.arange(start, stop)
            scores[start:stop] = self._generate(indices, numeric_count, categorical_count)[1]
        rank = len(scores) - int(len(scores) * self._spec.default_rate)
        scores.partition(rank)
        return int(scores[rank])
