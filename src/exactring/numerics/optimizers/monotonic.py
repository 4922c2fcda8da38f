"""The bounds on single weights that make a model monotonic, as numerics.md specifies them.

Each value of the network has a sign: 1 if it rises with the risk that the constraints declare, -1
if it falls, and 0 if no constrained column reaches it. Weights must preserve these signs.
The same bounds keep the weights of a column at zero if model.columns omits it.
"""

from typing import NamedTuple

import numpy as np

from exactring.job.arrays import Bytes, Int8Array, Int32Array, Int64Array
from exactring.job.constraints import list_target_signs
from exactring.job.layout import (
    LEVEL_SEGMENT_COUNT,
    LEVEL_WEIGHT_FRACTION,
    MASTER_FRACTION,
    Chunk,
    Layout,
)
from exactring.job.pilot import build_pilot_job
from exactring.job.spec import Job

# The bits of a value's bound code
NON_NEGATIVE, NON_POSITIVE, ABOVE_RAMP = 1, 2, 4
# At this increment, channel 0 of a level table is flat: it cancels the fixed ramp.
MIN_RAMP_MASTER = -16 << MASTER_FRACTION - LEVEL_WEIGHT_FRACTION
NO_BOUNDS = -1
# Signed weights add up instead of cancelling, so their sums must not grow with a layer's width.
MAX_SIGNED_UNIT_COUNT = 256
_FIRST_LAYER_GAIN = 4
_INITIAL_SUM, _INITIAL_RESIDUAL_SUM = 4 << MASTER_FRACTION, 1 << MASTER_FRACTION


class BoundTable(NamedTuple):
    """The bound codes of all chunks. Chunks with equal codes share them, so they stay in cache."""

    offsets: Int64Array  # by chunk, into codes, or NO_BOUNDS
    codes: Bytes


def count_signed_units(width: int) -> int:
    """Return how many of a hidden layer's units see the constrained columns."""
    return min(width - width // 4, MAX_SIGNED_UNIT_COUNT)


def build_bound_table(job: Job, layout: Layout) -> BoundTable:
    offsets, size = np.full(layout.chunk_count, NO_BOUNDS, np.int64), 0
    offsets_by_codes: dict[bytes, int] = {}
    for index in range(layout.dense_chunk_count):
        if (codes := build_bound_codes(job, layout, index)) is not None:
            offsets[index] = offsets_by_codes.setdefault(codes.tobytes(), size)
            size += len(codes) * (offsets[index] == size)
    return BoundTable(offsets, np.frombuffer(bytearray().join(offsets_by_codes), np.uint8))


def build_bound_codes(job: Job, layout: Layout, chunk_index: int) -> Bytes | None:
    """Return the code of each value of the chunk, flat and row-major; None if all are free."""
    chunk = layout.chunks[chunk_index]
    tensor = layout.tensors[chunk.tensor_index]
    if layout.pilot and tensor.kind == "pilot":
        pilot_index = chunk_index - int(layout.pilot_chunks[0])
        return build_bound_codes(build_pilot_job(job), layout.pilot, pilot_index)
    if job.model.monotonic and tensor.kind in ("weight", "increments", "offsets"):
        build_codes = _build_weight_codes if tensor.kind == "weight" else _build_table_codes
        codes = build_codes(job, layout, chunk)
    elif tensor.ignored_input_count:
        codes = np.zeros((chunk.row_count, chunk.column_count), np.uint8)
    else:
        return None
    if tensor.ignored_input_count:
        codes[:, layout.is_input_ignored[chunk.slices[1]]] = NON_NEGATIVE | NON_POSITIVE
    return codes.reshape(-1) if codes.any() else None


def constrain_initial_weights(
    job: Job, layout: Layout, chunk: Chunk, master: Int32Array, bound: int
) -> Int32Array:
    """Return the weights of step 0 from master, the chunk's uniform draws of at most bound."""
    tensor, (inputs, products) = layout.tensors[chunk.tensor_index], _get_signs(job, layout, chunk)
    magnitudes = np.abs(master, dtype=np.int64)
    if tensor.layer_index == 0:
        # Units that started with all constrained columns would all compute the same sum.
        assert job.model.monotonic and job.model.level_table_width
        indices = np.array([item.index for item in job.model.monotonic])
        units, positions = np.ogrid[chunk.slices]
        is_own = positions // job.model.level_table_width == indices[units // 2 % len(indices)]
        magnitudes *= _FIRST_LAYER_GAIN * is_own
    else:
        total = _INITIAL_RESIDUAL_SUM if job.model.residual else _INITIAL_SUM
        signed_bound = min(bound, total // count_signed_units(tensor.column_count))
        magnitudes = magnitudes * signed_bound // bound
    return np.where(inputs == 0, master, products * magnitudes).astype(np.int32)


def _get_signs(job: Job, layout: Layout, chunk: Chunk) -> tuple[Int8Array, Int8Array]:
    """Return the signs of a weight chunk's inputs, and their products with those of its units."""
    layer_index, (rows, columns) = layout.tensors[chunk.tensor_index].layer_index, chunk.slices
    inputs = _list_signs(job, layout, layer_index)[columns]
    units = _list_signs(job, layout, layer_index + 1)[rows, None]
    if layer_index == layout.layer_count - 1:  # a target without a sign may use all its inputs
        inputs = inputs * abs(units)
    return inputs, units * inputs


def _build_weight_codes(job: Job, layout: Layout, chunk: Chunk) -> Bytes:
    inputs, products = _get_signs(job, layout, chunk)
    codes = NON_NEGATIVE * (products >= 0) + NON_POSITIVE * (products <= 0)
    return np.where(inputs == 0, 0, codes).astype(np.uint8)


def _list_signs(job: Job, layout: Layout, layer_index: int) -> Int8Array:
    """Return the signs of a layer's inputs. The layer after the output layer has the logits."""
    if layer_index == 0:
        signs, width = np.zeros(layout.input_size, np.int8), job.model.level_table_width or 0
        for item in job.model.monotonic or ():
            signs[item.index * width : (item.index + 1) * width] = item.sign
        return signs
    if layer_index == layout.layer_count:
        return np.array(list_target_signs(job), np.int8)
    unit_count = job.model.hidden_sizes[layer_index - 1]
    units = np.arange(unit_count)
    return np.where(units < count_signed_units(unit_count), 1 - units % 2 * 2, 0).astype(np.int8)


def _build_table_codes(job: Job, layout: Layout, chunk: Chunk) -> Bytes:
    tensor, width = layout.tensors[chunk.tensor_index], job.model.level_table_width or 0
    row = np.full(tensor.column_count, NON_NEGATIVE | NON_POSITIVE, np.uint8)
    if tensor.kind == "increments":
        row[:], row[::width] = NON_NEGATIVE, ABOVE_RAMP
        row[LEVEL_SEGMENT_COUNT * width :] = 0  # of the missing level
    rows = np.arange(tensor.row_count)[chunk.slices[0]]
    is_constrained = np.isin(rows, [item.index for item in job.model.monotonic or ()])
    codes: Bytes = is_constrained[:, None] * row
    return codes
