"""The forward pass of numerics.md as a float32 ONNX graph. Needs the `onnx` extra."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray
from onnx import NodeProto, TensorProto, ValueInfoProto, helper, numpy_helper

from exactring.datasets.manifest import OTHER_CATEGORY, NumericColumn, Target
from exactring.errors import InputError
from exactring.job.arrays import MISSING_LEVEL
from exactring.job.layout import ACTIVATION_FRACTION, INPUT_FRACTION, LEVEL_COUNT, Layout
from exactring.job.spec import Job
from exactring.numerics.model.formats import (
    ACTIVATION_LIMIT,
    LOGIT_FRACTION,
    LOGIT_LIMIT,
    describe_hidden_layers,
)
from exactring.numerics.model.inference import compute_probabilities
from exactring.scoring.raw_columns import MissingRange, RawColumns
from exactring.scoring.target_outputs import PROBABILITY_COLUMN, list_hazards, list_prediction_names

OPSET_VERSION = 17
ML_DOMAIN, ML_OPSET_VERSION = "ai.onnx.ml", 3
RAW_INPUT_PREFIX = "column:"  # keeps a column's name apart from those of the graph's other values
MAX_FILE_BYTES = (1 << 31) - (1 << 24)
IR_VERSION = 8
MAX_PARAMETER_COUNT = 500_000_000  # a protobuf message has at most 2 GiB
_INCIDENCE_SCALE = 2.0**24  # all sums of its multiples are exact in float32
_KEY_OVERHEAD_BYTES = 8  # the tags, the length and the category of a key in a LabelEncoder


class _GraphBuilder:
    def __init__(self) -> None:
        self.nodes: list[NodeProto] = []
        self.initializers: list[TensorProto] = []

    def add_constant(self, value: ArrayLike, dtype: type = np.float32) -> str:
        name = f"constant_{len(self.initializers)}"
        self.initializers.append(numpy_helper.from_array(np.array(value, dtype), name))
        return name

    def add_node(self, operator: str, *inputs: str, output: str = "", **attributes: Any) -> str:
        output = output or f"value_{len(self.nodes)}"
        self.nodes.append(helper.make_node(operator, inputs, [output], **attributes))
        return output

    def add_layer(self, name: str, values: str) -> str:
        return self.add_node("Gemm", values, f"{name}.weight", f"{name}.bias", transB=1)

    def add_rounding(self, values: str, fraction: int, minimum: int, maximum: int) -> str:
        """Round to fraction bits with ties upward, and clip to those integer bounds."""
        scaled = self.add_node("Mul", values, self.add_constant(2.0**fraction))
        rounded = self.add_node("Floor", self.add_node("Add", scaled, self.add_constant(0.5)))
        clipped = self.add_node("Clip", rounded, *map(self.add_constant, (minimum, maximum)))
        return self.add_node("Mul", clipped, self.add_constant(2.0**-fraction))


def encode_onnx_model(
    job: Job,
    layout: Layout,
    tensors: dict[str, NDArray[np.float32]],
    metadata: dict[str, str],
    raw_columns: RawColumns | None = None,
    targets: Sequence[Target] = (),
) -> bytes:
    """Return the file's content. tensors is emptied, so that its memory is released early.

    With raw_columns, the graph has one input for each column, and encodes them itself.
    """
    if layout.parameter_count > MAX_PARAMETER_COUNT:
        raise InputError(
            f"the model has {layout.parameter_count} parameters, but an ONNX file holds at most "
            f"{MAX_PARAMETER_COUNT}; export to .safetensors"
        )
    builder, opsets = _GraphBuilder(), [helper.make_opsetid("", OPSET_VERSION)]
    inputs = [
        helper.make_tensor_value_info(name, element_type, ["rows", width])
        for name, element_type, width in (
            ("levels", TensorProto.INT8, job.data.numeric_column_count),
            ("categories", TensorProto.INT32, len(job.data.categorical_names)),
        )
        if width
    ]
    if raw_columns is not None:
        _check_file_size(layout, raw_columns)
        inputs = _add_encoders(builder, raw_columns)
        opsets.append(helper.make_opsetid(ML_DOMAIN, ML_OPSET_VERSION))
    logits = _add_layers(builder, job, layout, _add_inputs(builder, job, layout))
    if targets:
        _add_predictions(builder, targets, logits)
    else:
        _add_probability(builder, job, logits)
    outputs = [
        helper.make_tensor_value_info(name, TensorProto.FLOAT, ["rows"])
        for name in list_prediction_names(targets)
    ]
    model = helper.make_model(
        helper.make_graph(builder.nodes, "exactring", inputs, outputs, builder.initializers),
        opset_imports=opsets,
        ir_version=IR_VERSION,
        producer_name="exactring",
    )
    for name in list(tensors):  # added last, because each helper above copies the whole graph
        model.graph.initializer.add(
            name=name,
            data_type=TensorProto.FLOAT,
            dims=tensors[name].shape,
            raw_data=tensors.pop(name).tobytes(),
        )
    helper.set_model_props(model, metadata)
    return bytes(model.SerializeToString())


def _check_file_size(layout: Layout, columns: RawColumns) -> None:
    keys = (key for categories in columns.categorical.values() for key in categories)
    key_bytes = sum(len(key.encode()) + _KEY_OVERHEAD_BYTES for key in keys)
    if (byte_count := 4 * layout.parameter_count + key_bytes) > MAX_FILE_BYTES:
        raise InputError(
            f"weights and vocabularies take {byte_count} bytes, but an ONNX file holds at most "
            f"{MAX_FILE_BYTES}; export without --raw-columns"
        )


def _add_encoders(builder: _GraphBuilder, columns: RawColumns) -> list[ValueInfoProto]:
    """Compute the values "levels" and "categories", and return the inputs that they need."""
    levels = [_add_quantizer(builder, column, ranges) for column, ranges in columns.numeric]
    categories = [
        builder.add_node(
            "LabelEncoder",
            RAW_INPUT_PREFIX + name,
            domain=ML_DOMAIN,
            keys_strings=list(table),
            values_int64s=list(table.values()),
            default_int64=OTHER_CATEGORY,
        )
        for name, table in columns.categorical.items()
    ]
    axes = builder.add_constant([1], np.int64)
    for output, vectors in (("levels", levels), ("categories", categories)):
        if parts := [builder.add_node("Unsqueeze", vector, axes) for vector in vectors]:
            builder.add_node("Concat", *parts, axis=1, output=output)
    types = {column.name: TensorProto.DOUBLE for column, _ in columns.numeric}
    types |= dict.fromkeys(columns.categorical, TensorProto.STRING)
    return [
        helper.make_tensor_value_info(RAW_INPUT_PREFIX + name, element_type, ["rows"])
        for name, element_type in types.items()
    ]


def _add_quantizer(
    builder: _GraphBuilder, column: NumericColumn, missing_ranges: list[MissingRange]
) -> str:
    """Return the levels of one column: those of the count of edges up to its float32 values."""
    name, axes = RAW_INPUT_PREFIX + column.name, builder.add_constant([1], np.int64)
    values = builder.add_node("Cast", name, to=TensorProto.FLOAT)
    is_missing = builder.add_node("IsNaN", values)
    for low, high, is_float32 in missing_ranges:
        operand, dtype = (values, np.float32) if is_float32 else (name, np.float64)
        is_above = builder.add_node("GreaterOrEqual", operand, builder.add_constant(low, dtype))
        is_below = builder.add_node("LessOrEqual", operand, builder.add_constant(high, dtype))
        is_missing = builder.add_node("Or", is_missing, builder.add_node("And", is_above, is_below))
    edges = builder.add_constant([*column.edges, np.nan])  # never empty, and NaN is never reached
    is_reached = builder.add_node(
        "GreaterOrEqual", builder.add_node("Unsqueeze", values, axes), edges
    )
    ones = builder.add_node("Cast", is_reached, to=TensorProto.INT32)
    counts = builder.add_node("ReduceSum", ones, axes, keepdims=0)
    levels = builder.add_node("Gather", builder.add_constant(column.levels, np.int64), counts)
    return builder.add_node(
        "Where", is_missing, builder.add_constant(MISSING_LEVEL, np.int64), levels
    )


def _add_level_lookup(builder: _GraphBuilder, layout: Layout) -> str:
    column_count = layout.level_tensors[0].row_count
    zero_rows = builder.add_constant(
        np.arange(column_count) * LEVEL_COUNT - MISSING_LEVEL, np.int64
    )
    rows = builder.add_node(
        "Add", builder.add_node("Cast", "levels", to=TensorProto.INT64), zero_rows
    )
    table = builder.add_node("Flatten", "levels.weight", axis=2)
    return builder.add_node("Flatten", builder.add_node("Gather", table, rows), axis=1)


def _add_inputs(builder: _GraphBuilder, job: Job, layout: Layout) -> str:
    parts = []
    if layout.level_tensors:
        parts.append(_add_level_lookup(builder, layout))
    elif job.data.numeric_column_count:
        levels = builder.add_node("Cast", "levels", to=TensorProto.FLOAT)
        is_missing = builder.add_node("Equal", levels, builder.add_constant(MISSING_LEVEL))
        scaled = builder.add_node("Mul", levels, builder.add_constant(2.0**-INPUT_FRACTION))
        parts.append(builder.add_node("Where", is_missing, builder.add_constant(0), scaled))
        parts.append(builder.add_node("Cast", is_missing, to=TensorProto.FLOAT))
    for index in range(len(job.data.categorical_names)):
        column = builder.add_constant(index, np.int64)
        rows = builder.add_node("Gather", "categories", column, axis=1)
        parts.append(builder.add_node("Gather", f"embedding.{index}.weight", rows))
    return builder.add_node("Concat", *parts, axis=1)


def _add_layers(builder: _GraphBuilder, job: Job, layout: Layout, values: str) -> str:
    for index, layer in enumerate(describe_hidden_layers(job, layout)):
        totals = builder.add_layer(f"hidden.{index}", values)
        if layer.is_residual:
            totals = builder.add_node("Add", totals, values)
        values = builder.add_rounding(totals, ACTIVATION_FRACTION, 0, ACTIVATION_LIMIT)
    totals = builder.add_layer("output", values)
    return builder.add_rounding(totals, LOGIT_FRACTION, -LOGIT_LIMIT, LOGIT_LIMIT)


def _add_probability(builder: _GraphBuilder, job: Job, logits: str) -> None:
    column = builder.add_node("Gather", logits, builder.add_constant(0, np.int64), axis=1)
    if job.model.monotonic:
        _add_sigmoid_lookup(builder, column, PROBABILITY_COLUMN)
    else:
        builder.add_node("Sigmoid", column, output=PROBABILITY_COLUMN)


def _add_sigmoid_lookup(builder: _GraphBuilder, logits: str, output: str = "") -> str:
    """A runtime's sigmoid is an approximation, whose last bit can fall where the logit rises."""
    table = compute_probabilities(np.arange(-LOGIT_LIMIT, LOGIT_LIMIT + 1, dtype=np.int32))
    scaled = builder.add_node("Mul", logits, builder.add_constant(1 << LOGIT_FRACTION))
    shifted = builder.add_node("Add", scaled, builder.add_constant(LOGIT_LIMIT))
    indices = builder.add_node("Cast", shifted, to=TensorProto.INT64)
    return builder.add_node("Gather", builder.add_constant(table), indices, output=output)


def _add_predictions(builder: _GraphBuilder, targets: Sequence[Target], logits: str) -> None:
    """Follow compute_predictions, at the resolution of float32."""
    probabilities = _add_sigmoid_lookup(builder, logits)
    values = [
        builder.add_node("Gather", probabilities, builder.add_constant(index, np.int64), axis=1)
        for index in range(len(targets))
    ]
    incidences: dict[str | None, str] = {}
    survivors = scale = builder.add_constant(_INCIDENCE_SCALE) if list_hazards(targets) else ""
    for index, target in list_hazards(targets):
        events = builder.add_node("Round", builder.add_node("Mul", survivors, values[index]))
        survivors = builder.add_node("Sub", survivors, events)
        if target.event in incidences:
            events = builder.add_node("Add", events, incidences[target.event])
        incidences[target.event] = events
        values[index] = builder.add_node("Div", events, scale)
    for value, name in zip(values, list_prediction_names(targets), strict=True):
        builder.add_node("Identity", value, output=name)
