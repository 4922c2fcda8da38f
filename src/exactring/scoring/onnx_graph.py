"""The forward pass of docs/numerics.md as a float32 ONNX graph. Needs the `onnx` extra."""

from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray
from onnx import NodeProto, TensorProto, helper, numpy_helper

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

OPSET_VERSION = 17
IR_VERSION = 8
MAX_PARAMETER_COUNT = 500_000_000  # a protobuf message has at most 2 GiB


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
    job: Job, layout: Layout, tensors: dict[str, NDArray[np.float32]], metadata: dict[str, str]
) -> bytes:
    """Return the file's content. tensors is emptied, so that its memory is released early."""
    if layout.parameter_count > MAX_PARAMETER_COUNT:
        raise InputError(
            f"the model has {layout.parameter_count} parameters, but an ONNX file holds at most "
            f"{MAX_PARAMETER_COUNT}; export to .safetensors"
        )
    builder = _GraphBuilder()
    _add_layers(builder, job, layout, _add_inputs(builder, job, layout))
    inputs = [
        helper.make_tensor_value_info(name, element_type, ["rows", width])
        for name, element_type, width in (
            ("levels", TensorProto.INT8, job.data.numeric_column_count),
            ("categories", TensorProto.INT32, len(job.data.categorical_names)),
        )
        if width
    ]
    output = helper.make_tensor_value_info("probability", TensorProto.FLOAT, ["rows"])
    model = helper.make_model(
        helper.make_graph(builder.nodes, "exactring", inputs, [output], builder.initializers),
        opset_imports=[helper.make_opsetid("", OPSET_VERSION)],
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


def _add_layers(builder: _GraphBuilder, job: Job, layout: Layout, values: str) -> None:
    for index, layer in enumerate(describe_hidden_layers(job, layout)):
        totals = builder.add_layer(f"hidden.{index}", values)
        if layer.is_residual:
            totals = builder.add_node("Add", totals, values)
        values = builder.add_rounding(totals, ACTIVATION_FRACTION, 0, ACTIVATION_LIMIT)
    totals = builder.add_layer("output", values)
    logits = builder.add_rounding(totals, LOGIT_FRACTION, -LOGIT_LIMIT, LOGIT_LIMIT)
    column = builder.add_node("Gather", logits, builder.add_constant(0, np.int64), axis=1)
    builder.add_node("Sigmoid", column, output="probability")
