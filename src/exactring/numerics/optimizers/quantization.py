"""From master weights to the compute values that the network reads."""

import numpy as np

from exactring.job.arrays import Bytes, Int32Array
from exactring.job.layout import MASTER_FRACTION, Layout, Tensor


def get_compute_shift(tensor: Tensor) -> int:
    """Return the number of low bits of a master weight that its compute value rounds off."""
    return MASTER_FRACTION - tensor.compute_fraction


def get_master_limit(tensor: Tensor) -> int:
    """Return the weight constraint: the largest magnitude of a master weight of tensor."""
    return tensor.compute_limit << get_compute_shift(tensor)


def to_compute_bytes(layout: Layout, chunk_index: int, master: Int32Array) -> Bytes:
    """Round master, which is within the weight constraint, to nearest with ties upward."""
    tensor = layout.tensors[layout.chunks[chunk_index].tensor_index]
    shift = get_compute_shift(tensor)
    values = master.reshape(-1) + (1 << shift >> 1)
    values >>= shift
    return values.astype(f"<i{tensor.compute_width}").view(np.uint8)
