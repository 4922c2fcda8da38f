"""Column dropout: in training, a sample's column is hidden by setting all its inputs to zero."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from exactring.kernels.jit import helper_kernel
from exactring.kernels.random import draw_bits
from exactring.numerics.model.formats import DROPOUT_FRACTION, UNIT_DROPOUT_SCALE
from exactring.numerics.model.network import Network

_KEY_INDEX = 64  # of the step's dropout key; the hidden layers have 0 to 63
_COLUMNS_PER_DRAW = 64 // DROPOUT_FRACTION


@helper_kernel
def fill_dropped_columns(
    network: Network, dropout_key: np.uint64, position: int, values: NDArray[Any], fill_value: int
) -> None:
    """Write fill_value to the dropped columns of values, which has an item per input of layer 0.

    dropout_key is the step's key, and position that of the sample in the step's batch.
    """
    sample_key = draw_bits(draw_bits(dropout_key, _KEY_INDEX), position)
    starts, bits = network.column_starts, np.uint64(0)
    for column in range(len(starts) - 1):
        if column % _COLUMNS_PER_DRAW == 0:
            bits = draw_bits(sample_key, column // _COLUMNS_PER_DRAW)
        if np.int64(bits % np.uint64(UNIT_DROPOUT_SCALE)) < network.column_drop_limit:
            for index in range(starts[column], starts[column + 1]):
                values[np.uint64(index)] = fill_value
        bits >>= np.uint64(DROPOUT_FRACTION)
