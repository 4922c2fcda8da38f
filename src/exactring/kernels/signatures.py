"""Field types that carry their Numba type, so a NamedTuple can be a kernel's argument."""

from typing import Annotated, Any, get_type_hints

import numpy as np
from numba import types
from numpy.typing import NDArray

Integer = Annotated[int, types.int64]
Bytes1D = Annotated[NDArray[np.uint8], types.uint8[::1]]
Bytes2D = Annotated[NDArray[np.uint8], types.uint8[:, ::1]]
Bytes3D = Annotated[NDArray[np.uint8], types.uint8[:, :, ::1]]
Bytes4D = Annotated[NDArray[np.uint8], types.uint8[:, :, :, ::1]]
Int8s2D = Annotated[NDArray[np.int8], types.int8[:, ::1]]
Int8s3D = Annotated[NDArray[np.int8], types.int8[:, :, ::1]]
Int16s1D = Annotated[NDArray[np.int16], types.int16[::1]]
Int32s1D = Annotated[NDArray[np.int32], types.int32[::1]]
Int32s2D = Annotated[NDArray[np.int32], types.int32[:, ::1]]
Int32s3D = Annotated[NDArray[np.int32], types.int32[:, :, ::1]]
Int64s1D = Annotated[NDArray[np.int64], types.int64[::1]]
Int64s2D = Annotated[NDArray[np.int64], types.int64[:, ::1]]
Int64s3D = Annotated[NDArray[np.int64], types.int64[:, :, ::1]]


def describe_input(element_type: Any, dimension_count: int) -> Any:
    """Return the type of a contiguous array that may be read-only."""
    return types.Array(element_type, dimension_count, "C", readonly=True)


# The fields of a Batch as a kernel's arguments, with the labels as view_target_bytes gives them.
BATCH_TYPES = (
    describe_input(types.int8, 2),
    describe_input(types.int32, 2),
    describe_input(types.uint8, 2),
    describe_input(types.int32, 1),
)


def describe_tuple(tuple_class: Any) -> Any:
    """Return the Numba type of a NamedTuple whose fields are all Annotated with theirs."""
    hints = get_type_hints(tuple_class, include_extras=True).values()
    return types.BaseTuple.from_types([hint.__metadata__[0] for hint in hints], tuple_class)
