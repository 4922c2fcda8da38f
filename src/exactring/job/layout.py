"""The tensors of a job in canonical order, their number formats, and their fixed chunks."""

import itertools
from collections.abc import Iterator
from typing import Literal, NamedTuple

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace
from numpy.typing import NDArray

from exactring.errors import InputError
from exactring.job.arrays import Int64Array
from exactring.job.spec import Job, ModelSpec

CHUNK_VALUE_COUNT = 1 << 16
TILE_SIZE = 256
STATE_BYTES_PER_VALUE = 8  # int32 master weight and two 16-bit moments
MAX_PARAMETER_COUNT = 1 << 32

MASTER_FRACTION = 28
INPUT_FRACTION = 6
ACTIVATION_FRACTION = 5
ERROR_FRACTION = 14
DELTA_FRACTION = 12
INT8_LIMIT = 127
INT16_LIMIT = 127 * 256 + 127  # the largest magnitude of two signed 8-bit limbs
INT32_LIMIT = 2**31 - 1

LEVEL_COUNT = 256  # the missing level included
LEVEL_SEGMENT_COUNT = 32
LEVEL_WEIGHT_FRACTION = 7
LEVEL_DELTA_FRACTION = 14
_RAMP_FRACTION = 3

PILOT_LAG = 2  # the pilot that chooses a step's records lacks the updates of this many steps


class Tensor(NamedTuple):
    name: str
    kind: Literal["weight", "bias", "increments", "offsets", "embedding", "pilot", "history"]
    layer_index: int  # the output layer is len(hidden_sizes); 0 for a tensor of no layer
    row_count: int
    column_count: int
    compute_fraction: int  # fraction bits of a compute value
    compute_limit: int  # largest magnitude of a compute value
    compute_width: int  # bytes of a compute value
    sum_fraction: int  # fraction bits of the gradient sum
    ignored_input_count: int = 0  # inputs of layer 0 whose column model.columns omits

    @property
    def fan_in(self) -> int:
        """The inputs of a weight tensor that can have a weight other than zero."""
        return self.column_count - self.ignored_input_count


class Chunk(NamedTuple):
    """A rectangle of one tensor, stored row-major."""

    tensor_index: int
    row_start: int
    row_count: int
    column_start: int
    column_count: int

    @property
    def slices(self) -> tuple[slice, slice]:
        """The index of this chunk into its tensor."""
        return (
            slice(self.row_start, self.row_start + self.row_count),
            slice(self.column_start, self.column_start + self.column_count),
        )


class Layout:
    """Shapes and chunk boundaries. They depend on the job alone, never on the worker count."""

    def __init__(self, job: Job) -> None:
        self.global_batch_size = job.global_batch_size
        self.numeric_input_size = (job.model.level_table_width or 2) * job.data.numeric_column_count
        self.input_size = self.numeric_input_size + sum(job.model.embedding_sizes)
        self.layer_count = len(job.model.hidden_sizes) + 1
        self.is_input_ignored = _mark_ignored_inputs(job)
        self.target_count = len(job.data.targets or ()) or 1
        self.target_byte_count = 2 * len(job.data.targets or ()) or 1  # of a record in a Batch
        widths = [self.input_size, *job.model.hidden_sizes, self.target_count]
        dense_tensors = list(_describe_layers(widths, int(self.is_input_ignored.sum())))
        self.level_tensors = _describe_level_tables(job)
        dense_tensors += self.level_tensors
        # The pilot as a network of its own. Its tensors and their history end the dense tensors.
        self.pilot = Layout(reduce_to_pilot(job)) if job.optimizer.pilot else None
        self.pilot_tensors = _describe_pilot(self.pilot) if self.pilot else ()
        dense_tensors += self.pilot_tensors
        tables = list(_describe_embeddings(job))
        self.tensors = (*dense_tensors, *tables)
        self.dense_tensor_count = len(dense_tensors)
        self.dense_parameter_count = sum(t.row_count * t.column_count for t in dense_tensors)
        self.parameter_count = sum(t.row_count * t.column_count for t in self.tensors)
        if self.parameter_count > MAX_PARAMETER_COUNT:
            raise InputError(
                f"the model has {self.parameter_count} parameters; "
                f"the limit is {MAX_PARAMETER_COUNT}"
            )

        self.chunks = tuple(
            chunk
            for index, tensor in enumerate(self.tensors)
            for chunk in _cut_chunks(index, tensor)
        )
        self.chunk_count = len(self.chunks)
        # The same data as an int64 matrix for kernels: one row per chunk, columns as in Chunk.
        self.chunk_table: Int64Array = np.array(self.chunks, np.int64)
        tensor_indices, _, row_counts, _, column_counts = self.chunk_table.T
        byte_widths = np.array([tensor.compute_width for tensor in self.tensors], np.int64)
        self.chunk_value_counts: Int64Array = row_counts * column_counts
        self.chunk_compute_byte_counts: Int64Array = (
            self.chunk_value_counts * byte_widths[tensor_indices]
        )
        # Tensor i owns chunks tensor_chunk_starts[i] to tensor_chunk_starts[i + 1].
        self.tensor_chunk_starts: Int64Array = np.searchsorted(
            tensor_indices, np.arange(len(self.tensors) + 1)
        )
        self.dense_chunk_count = int(self.tensor_chunk_starts[self.dense_tensor_count])
        first_pilot_tensor = self.dense_tensor_count - len(self.pilot_tensors)
        # Those of self.pilot in the same order, and then those of the history.
        self.pilot_chunks: Int64Array = np.arange(
            self.tensor_chunk_starts[first_pilot_tensor], self.dense_chunk_count
        )
        self.pilot_value_count = int(self.chunk_value_counts[self.pilot_chunks].sum())

        self.embedding_widths: Int64Array = np.array(job.model.embedding_sizes, np.int64)
        # Global number of each table's first row, then the total row count.
        self.embedding_row_starts: Int64Array = np.cumsum([0, *(t.row_count for t in tables)])
        # The same for each embedding chunk, from chunk dense_chunk_count on.
        self.embedding_chunk_row_starts: Int64Array = np.cumsum(
            [0, *row_counts[self.dense_chunk_count :]]
        )


def reduce_to_pilot(job: Job) -> Job:
    """Return job with its pilot as the model."""
    pilot, data = job.optimizer.pilot, job.data
    assert pilot
    row_counts = tuple(min(count, pilot.max_row_count) for count in data.categorical_cardinalities)
    model = ModelSpec(
        hidden_sizes=pilot.hidden_sizes,
        embedding_sizes=(pilot.embedding_size,) * len(row_counts),
        level_table_width=2,
        columns=job.model.columns,
        objective=job.model.objective,
    )
    return replace(
        job,
        data=replace(data, categorical_cardinalities=row_counts),
        model=model,
        optimizer=replace(job.optimizer, forward_sampling=False, pilot=UNSET),
    )


def _describe_pilot(pilot: Layout) -> tuple[Tensor, ...]:
    """The history has the compute bytes of PILOT_LAG earlier pilots, four in each value."""
    word_count = PILOT_LAG * -(-int(pilot.chunk_compute_byte_counts.sum()) // 4)
    word_format = MASTER_FRACTION, INT32_LIMIT + 1, 4, MASTER_FRACTION
    return (
        *(t._replace(name=f"pilot.{t.name}", kind="pilot", layer_index=0) for t in pilot.tensors),
        Tensor("pilot.history", "history", 0, 1, word_count, *word_format),
    )


def _mark_ignored_inputs(job: Job) -> NDArray[np.bool_]:
    """Return for each input of layer 0 whether model.columns omits its column."""
    widths = [job.model.level_table_width or 2] * job.data.numeric_column_count
    widths += job.model.embedding_sizes
    is_ignored = np.full(len(widths), bool(job.model.columns))
    is_ignored[[item.index for item in job.model.columns or ()]] = False
    return is_ignored.repeat(widths)


def _describe_layers(widths: list[int], ignored_input_count: int) -> Iterator[Tensor]:
    for index, (fan_in, fan_out) in enumerate(itertools.pairwise(widths)):
        is_output = index == len(widths) - 2
        name = "output" if is_output else f"hidden.{index}"
        delta_fraction = ERROR_FRACTION if is_output else DELTA_FRACTION
        input_fraction = ACTIVATION_FRACTION if index else INPUT_FRACTION
        ignored_count = 0 if index else ignored_input_count
        fraction = ((fan_in - ignored_count).bit_length() - 1) // 2 + (12 if is_output else 4)
        limit, width = (INT16_LIMIT, 2) if is_output else (INT8_LIMIT, 1)
        weight_format = fraction, limit, width, delta_fraction + input_fraction, ignored_count
        yield Tensor(f"{name}.weight", "weight", index, fan_out, fan_in, *weight_format)
        bias_format = MASTER_FRACTION, INT32_LIMIT, 4, delta_fraction
        yield Tensor(f"{name}.bias", "bias", index, 1, fan_out, *bias_format)


def _describe_level_tables(job: Job) -> tuple[Tensor, ...]:
    """Both tensors are at most TILE_SIZE wide, so each of their chunks consists of whole rows."""
    width, row_count = job.model.level_table_width, job.data.numeric_column_count
    if not width or not row_count:
        return ()
    weight_format = LEVEL_WEIGHT_FRACTION, INT8_LIMIT, 1
    increments = row_count, (LEVEL_SEGMENT_COUNT + 1) * width, *weight_format
    offsets = row_count, LEVEL_COUNT, *weight_format
    ramp_sum_fraction = LEVEL_DELTA_FRACTION + _RAMP_FRACTION
    return (
        Tensor("levels.increments", "increments", 0, *increments, ramp_sum_fraction),
        Tensor("levels.offsets", "offsets", 0, *offsets, LEVEL_DELTA_FRACTION),
    )


def _describe_embeddings(job: Job) -> Iterator[Tensor]:
    shapes = zip(job.data.categorical_cardinalities, job.model.embedding_sizes, strict=True)
    table_format = INPUT_FRACTION, INT8_LIMIT, 1, DELTA_FRACTION
    for index, (row_count, column_count) in enumerate(shapes):
        yield Tensor(f"embedding.{index}", "embedding", 0, row_count, column_count, *table_format)


def _cut_chunks(tensor_index: int, tensor: Tensor) -> Iterator[Chunk]:
    # Square tiles give the weight-gradient GEMM the most operations per byte of operands.
    name = tensor.name.removeprefix("pilot.")
    if tensor.row_count == 1 or name.startswith(("embedding", "output")):
        width = min(tensor.column_count, CHUNK_VALUE_COUNT)
        height = CHUNK_VALUE_COUNT // width
    else:
        height, width = TILE_SIZE, TILE_SIZE
    for row in range(0, tensor.row_count, height):
        for column in range(0, tensor.column_count, width):
            row_count = min(height, tensor.row_count - row)
            column_count = min(width, tensor.column_count - column)
            yield Chunk(tensor_index, row, row_count, column, column_count)
