"""Selection of the GEMM back end, and the known-answer test that a worker passes first."""

import os

import numpy as np

from exactring.errors import InputError, MismatchError
from exactring.job.arrays import Bytes, Int32Array, Int64Array
from exactring.kernels.gemm import (
    PANEL_WIDTH,
    TILE_ROWS,
    multiply_int16_tile,
    multiply_packed_tile,
    multiply_tile,
)
from exactring.kernels.instruction_sets import INSTRUCTION_SETS
from exactring.kernels.ir.memory import get_address
from exactring.kernels.jit import compile_kernel

BACKEND_VARIABLE = "EXACTRING_KERNEL"

_SUPPORTED_INDICES = {s.name: index for index, s in enumerate(INSTRUCTION_SETS) if s.is_supported()}
_TEST_QUAD_COUNT = 259  # odd, and deep enough that sums of extreme products pass 2**24
_TEST_SEGMENTS = np.array([[0, 2, 0], [2, _TEST_QUAD_COUNT, 11]], np.int64)


def list_backend_names() -> list[str]:
    """Return the back ends that this processor supports, fastest first."""
    return list(_SUPPORTED_INDICES)


def get_backend_name() -> str:
    """Return the back end that EXACTRING_KERNEL names, or else the fastest one."""
    names = list_backend_names()
    name = os.environ.get(BACKEND_VARIABLE) or names[0]
    if name not in names:
        raise InputError(
            f"{BACKEND_VARIABLE}={name} is not available; this processor has {', '.join(names)}"
        )
    return name


def get_backend_index() -> int:
    """Return the backend argument of the kernels."""
    return _SUPPORTED_INDICES[get_backend_name()]


def run_known_answer_test() -> None:
    """Compare each form of the GEMM tile with int64 arithmetic on extreme operands."""
    depth = 4 * _TEST_QUAD_COUNT
    left, right = _build_test_operand(PANEL_WIDTH, depth), _build_test_operand(PANEL_WIDTH, depth)
    left_panel, right_panel = (
        np.ascontiguousarray(m.view(np.int32).T[None]) for m in (left, right)
    )
    totals = np.zeros((4, TILE_ROWS, PANEL_WIDTH), np.int32)
    _multiply_test_tiles(get_backend_index(), left, left_panel, right_panel, _TEST_SEGMENTS, totals)

    signed_left = left[:TILE_ROWS].view(np.int8).astype(np.int64)
    exponents = np.repeat([11, 0], [8, depth - 8])
    expected = [
        left[:TILE_ROWS].astype(np.int64) @ right.view(np.int8).T,
        signed_left @ right.T,
        (signed_left << exponents) @ right.T,
        (left[:TILE_ROWS].view(np.int16).astype(np.int64) @ right.view(np.int16).T).astype(
            np.int32
        ),
    ]
    if not np.array_equal(totals, expected):
        raise MismatchError(
            f"the {get_backend_name()} GEMM back end failed its known-answer test on this processor"
        )


def _build_test_operand(row_count: int, depth: int) -> Bytes:
    """Return constant rows of 255, 127, 128 and 0, then rows that run through all bytes."""
    matrix = (np.arange(row_count * depth).reshape(row_count, depth) * 167 % 257).astype(np.uint8)
    matrix[:4] = np.array([[255], [127], [128], [0]])
    return matrix


@compile_kernel("void(i8, u1[:, ::1], i4[:, :, ::1], i4[:, :, ::1], i8[:, ::1], i4[:, :, ::1])")
def _multiply_test_tiles(
    backend: int,
    left: Bytes,
    left_panel: Int32Array,
    right_panel: Int32Array,
    segments: Int64Array,
    totals: Int32Array,
) -> None:
    right = get_address(right_panel, (0, 0, 0))
    for form in range(2):
        multiply_tile(
            backend,
            form == 1,
            left,
            (0, 0, TILE_ROWS),
            right,
            right,
            _TEST_QUAD_COUNT,
            get_address(totals, (form, 0, 0)),
            totals.strides[1],
        )
    left_address, tile = get_address(left_panel, (0, 0, 0)), get_address(totals, (3, 0, 0))
    multiply_int16_tile(backend, left_address, right, _TEST_QUAD_COUNT, tile)
    multiply_packed_tile(
        backend,
        left_address,
        right,
        get_address(segments, (0, 0)),
        len(segments),
        get_address(totals, (2, 0, 0)),
        right,
        0,
    )
