"""The monotonic clock, for kernels."""

import time

from llvmlite import ir
from numba import types
from numba.core import cgutils

from exactring.kernels.ir.intrinsics import (
    INT32,
    INT64,
    CallSite,
    Value,
    call_llvm,
    define_intrinsic,
)


@define_intrinsic(types.int64)
def read_clock_ns(site: CallSite) -> Value:
    builder = site.builder
    timespec = cgutils.alloca_once(builder, ir.LiteralStructType([INT64, INT64]))
    call_llvm(builder, "clock_gettime", INT32, INT32(time.CLOCK_MONOTONIC), timespec)
    seconds, nanoseconds = (builder.extract_value(builder.load(timespec), i) for i in range(2))
    return builder.add(builder.mul(seconds, INT64(10**9)), nanoseconds)
