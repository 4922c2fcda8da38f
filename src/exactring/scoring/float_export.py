"""The saved model in float32, for other runtimes (docs/reference/float-export.md)."""

import json
from collections.abc import Sequence
from pathlib import Path

import msgspec
import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from exactring.datasets.manifest import Target
from exactring.errors import InputError
from exactring.job.layout import ACTIVATION_FRACTION, INPUT_FRACTION, Layout
from exactring.numerics.model.formats import describe_hidden_layers
from exactring.numerics.model.level_tables import compute_level_inputs
from exactring.saved_state.outputs import check_output_file, write_output_file
from exactring.saved_state.sources import Step, open_saved_run
from exactring.scoring.loaded_model import require_dataset_hash
from exactring.scoring.metrics import Float64Array
from exactring.scoring.raw_columns import RawColumns, read_raw_columns
from exactring.scoring.saved_model import SavedModel, load_model, read_targets
from exactring.system.files import hash_file

Float32Array = NDArray[np.float32]


class FloatExport(msgspec.Struct, frozen=True):
    step: int
    weights_hash: str
    sha256: str  # of the written file


def export_float_model(
    run: str | Path,
    output_path: Path,
    credentials: Path | None = None,
    *,
    step: Step = None,
    has_raw_columns: bool = False,
) -> FloatExport:
    """Write safetensors or ONNX, by the suffix of output_path.

    If has_raw_columns, the ONNX graph includes the preprocessing.
    """
    suffixes = (".onnx",) if has_raw_columns else (".safetensors", ".onnx")
    check_output_file(output_path, suffixes, rb"(?s)\A.{0,32}exactring")  # as producer or key
    source, raw_columns = open_saved_run(run, credentials, step), None
    model = load_model(source)
    tensors, metadata = convert_tensors(model), _describe_model(model)
    if targets := read_targets(source, model.job):
        metadata |= {"format_version": 3, "targets": list(map(_describe_target, targets))}
    if has_raw_columns:
        dataset_hash = require_dataset_hash(model.job)
        with source.open_preprocessing(model.job) as directory:
            raw_columns = read_raw_columns(directory, dataset_hash)
        metadata["are_keys_hashed"] = raw_columns.are_keys_hashed
    if output_path.suffix.lower() == ".onnx":
        content = _encode_onnx(model, tensors, metadata, raw_columns, targets)
    else:
        if model.layout.level_tensors or targets:
            # The shapes can equal those of an earlier format, whose readers would then compute
            # wrong probabilities. Another name makes them fail.
            name = "targets" if targets else "logit"
            for kind in ("weight", "bias"):
                tensors[f"{name}.{kind}"] = tensors.pop(f"output.{kind}")
        # One key, because the library writes several in an order that varies between runs.
        content = safetensors.numpy.save(tensors, {"exactring": json.dumps(metadata)})
    with write_output_file(output_path) as file:
        file.write(content)
    head = model.entries[-1]
    return FloatExport(head.step, head.weights_hash, hash_file(output_path))


def convert_tensors(model: SavedModel) -> dict[str, Float32Array]:
    """Return the compute weights, which `predict` uses, in the shapes of torch.nn modules."""
    layout = model.layout
    arrays = [np.empty((t.row_count, t.column_count), np.float32) for t in layout.tensors]
    for chunk_index, chunk in enumerate(layout.chunks):
        tensor = layout.tensors[chunk.tensor_index]
        values = model.weights.get_chunks(np.array([chunk_index])).view(f"<i{tensor.compute_width}")
        scaled = values.reshape(chunk.row_count, -1) / (1 << tensor.compute_fraction)
        if tensor.kind == "bias":
            scaled = _round_bias(layout, chunk.tensor_index, scaled)
        arrays[chunk.tensor_index][chunk.slices] = scaled
    tensors = {}
    for tensor, array in zip(layout.tensors, arrays, strict=True):
        name = f"{tensor.name}.weight" if tensor.kind == "embedding" else tensor.name
        if tensor not in (*layout.level_tensors, *layout.pilot_tensors):
            tensors[name] = array[0] if tensor.kind == "bias" else array
    if layout.level_tensors:
        inputs = compute_level_inputs(*model.weights.level_weights)
        tensors["levels.weight"] = inputs.astype(np.float32) / np.float32(1 << INPUT_FRACTION)
    return tensors


def _round_bias(layout: Layout, tensor_index: int, bias: Float64Array) -> Float64Array:
    """Round to the scale of the layer's products, as the integer forward pass does."""
    weight = layout.tensors[tensor_index - 1]
    input_fraction = ACTIVATION_FRACTION if weight.layer_index else INPUT_FRACTION
    scale = float(1 << (weight.compute_fraction + input_fraction))
    return np.floor(bias * scale + 0.5) / scale


def _describe_model(model: SavedModel) -> dict[str, object]:
    head, layers = model.entries[-1], describe_hidden_layers(model.job, model.layout)
    return {
        "format_version": 2 if model.layout.level_tensors else 1,
        "step": head.step,
        "weights_hash": head.weights_hash,
        "chain_hash": head.chain_hash,
        "dataset_hash": model.job.data.dataset_hash,
        "residual_layers": [index for index, layer in enumerate(layers) if layer.is_residual],
    }


def _describe_target(target: Target) -> dict[str, object]:
    fields: dict[str, object] = {"name": target.name, "kind": target.kind}
    return fields | (
        {"event": target.event, "horizon": target.interval[1]} if target.interval else {}
    )


def _encode_onnx(
    model: SavedModel,
    tensors: dict[str, Float32Array],
    metadata: dict[str, object],
    raw_columns: RawColumns | None,
    targets: Sequence[Target],
) -> bytes:
    try:
        from exactring.scoring.onnx_graph import encode_onnx_model
    except ModuleNotFoundError as error:
        raise InputError(f"ONNX export needs `pip install onnx`: {error}") from error
    properties = {"exactring": json.dumps(metadata)}
    return encode_onnx_model(model.job, model.layout, tensors, properties, raw_columns, targets)
