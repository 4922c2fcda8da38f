"""The proof, from a model's weights alone, that it keeps the job's monotonic constraints.

Rounding at a fixed scale, clipping and the probability table never decrease. So it suffices to
follow which values can rise and which can fall when one column's level rises. The proof assumes
nothing about which units the optimizer reserved for the constrained columns.
"""

import itertools
from collections.abc import Iterable

import numpy as np

from exactring.datasets.manifest import Preprocessing
from exactring.errors import MismatchError
from exactring.job.arrays import Int32Array
from exactring.job.constraints import list_target_signs
from exactring.job.layout import Layout
from exactring.job.spec import Job
from exactring.numerics.model.formats import describe_hidden_layers
from exactring.numerics.model.level_tables import compute_level_inputs
from exactring.numerics.optimizers.quantization import get_master_limit, to_compute_bytes


def check_constrained_columns(job: Job, preprocessing: Preprocessing) -> None:
    """Raise MismatchError unless each constraint names its column, and the levels are sorted."""
    for item in job.model.monotonic or ():
        column = preprocessing.numeric_columns[item.index]
        if column.name != item.column:
            raise MismatchError(
                f"numeric column {item.index} is {column.name!r}, not {item.column!r}"
            )
        for values in (column.edges, column.levels):
            if not all(low <= high for low, high in itertools.pairwise(values)):
                raise MismatchError(f"the edges or levels of column {item.column!r} are not sorted")


def prove_constraints(job: Job, layout: Layout, masters: Iterable[Int32Array], name: str) -> None:
    """Raise MismatchError unless the constraints hold for all present values.

    masters has at least the dense chunks, in order. name describes them in the error.
    """
    assert job.model.monotonic
    *layers, increments, offsets = _assemble_dense_tensors(layout, masters, name)
    changes = np.diff(compute_level_inputs(increments, offsets)[:, 1:].astype(np.int16), axis=1)
    # By constraint and value of the layer, when the column moves towards a higher risk.
    can_rise, can_fall = np.zeros((2, len(job.model.monotonic), layout.input_size), np.bool_)
    for row, item in enumerate(job.model.monotonic):
        width = changes.shape[2]
        channels = slice(item.index * width, (item.index + 1) * width)
        can_rise[row, channels] = (item.sign * changes[item.index] > 0).any(axis=0)
        can_fall[row, channels] = (item.sign * changes[item.index] < 0).any(axis=0)
    residuals = [*(layer.is_residual for layer in describe_hidden_layers(job, layout)), False]
    for weights, is_residual in zip(layers[::2], residuals, strict=True):
        # float32 selects the fast product. A sum of zeros and ones is 0 only without a one.
        positive, negative = (mask.astype(np.float32) for mask in (weights.T > 0, weights.T < 0))
        rises = can_rise @ positive + can_fall @ negative > 0
        falls = can_fall @ positive + can_rise @ negative > 0
        can_rise, can_fall = (rises | can_rise, falls | can_fall) if is_residual else (rises, falls)
    signs = np.array(list_target_signs(job))
    is_violated = (can_fall & (signs > 0)) | (can_rise & (signs < 0))
    for item in itertools.compress(job.model.monotonic, is_violated.sum(axis=1)):
        raise MismatchError(
            f"the weights of {name} do not prove that column {item.column!r} is {item.direction}"
        )


def _assemble_dense_tensors(
    layout: Layout, masters: Iterable[Int32Array], name: str
) -> list[np.ndarray]:
    """Return the compute values, which a prediction uses."""
    arrays = [
        np.empty((tensor.row_count, tensor.column_count), f"<i{tensor.compute_width}")
        for tensor in layout.tensors[: layout.dense_tensor_count]
    ]
    for index, master in enumerate(itertools.islice(masters, layout.dense_chunk_count)):
        chunk = layout.chunks[index]
        tensor = layout.tensors[chunk.tensor_index]
        # Beyond the limit, a sum of the forward pass could wrap around, which the proof ignores.
        if max(int(master.max()), -int(master.min())) > (limit := get_master_limit(tensor)):
            raise MismatchError(
                f"the weights of {name} do not prove the constraints: {tensor.name} has a weight "
                f"of magnitude above {limit}"
            )
        values = to_compute_bytes(layout, index, master).view(arrays[chunk.tensor_index].dtype)
        arrays[chunk.tensor_index][chunk.slices] = values.reshape(chunk.row_count, -1)
    return arrays[: len(arrays) - len(layout.pilot_tensors)]
