"""Parallel loops inside kernels, on the threads of a kernels.threads.ThreadPool."""

from collections.abc import Callable
from typing import Any

import numpy as np
from llvmlite import ir
from numba import carray, typeof, types
from numba.core import cgutils
from numba.extending import intrinsic

from exactring.job.arrays import Bytes
from exactring.kernels.ir.intrinsics import INT64, Value, to_pointer
from exactring.kernels.ir.memory import to_byte_pointer
from exactring.kernels.jit import helper_kernel, inline_kernel
from exactring.kernels.task_queue import TASK_FUNCTION_TYPE, THREAD_STATE_SCRATCH, run_parallel_loop

THREAD_STATE_BYTES = 2 << 20  # one huge page, so that scratch memory uses all sets of the L2 cache
SCRATCH_BYTES = THREAD_STATE_BYTES - THREAD_STATE_SCRATCH

_RUN_JOB_SIGNATURE = types.void(*[types.int64] * 4)


def parallel_kernel(run_task: Callable[..., None]) -> Callable[[int, int, tuple[Any, ...]], None]:
    """Turn run_task(address, index, *arguments) into run(address, task_count, arguments).

    Only kernels can call the result. It returns when the tasks of all indices have ended. Each
    task gets the thread state address of the thread that runs it.
    """
    task: Any = helper_kernel(run_task)

    def resolve_signature(typing_context: Any, context: Any, task_count: Any, bundle: Any) -> Any:
        bundle = types.BaseTuple.from_types([types.unliteral(member) for member in bundle])
        task_signature = typeof(task).get_call_type(
            typing_context, (types.int64, types.int64, *bundle), {}
        )

        def generate_code(target: Any, builder: Any, _signature: Any, values: Any) -> Value:
            compiled = task.overloads[task_signature.args]
            target.add_linking_libs([compiled.library])
            adapter = _emit_adapter(target, builder.module, compiled, values[2].type)
            arguments = cgutils.alloca_once_value(
                builder, _borrow(target, builder, bundle, values[2])
            )
            addresses = [builder.ptrtoint(pointer, INT64) for pointer in (adapter, arguments)]
            job_type = typeof(run_parallel_loop)
            job_type.get_call_type(typing_context, _RUN_JOB_SIGNATURE.args, {})
            target.get_function(job_type, _RUN_JOB_SIGNATURE)(builder, [*values[:2], *addresses])
            return target.get_dummy_value()

        return types.void(types.int64, types.int64, bundle), generate_code

    function: Callable[[int, int, tuple[Any, ...]], None] = intrinsic(resolve_signature)
    return function


def _borrow(target: Any, builder: Any, value_type: Any, value: Value) -> Value:
    """Return value with arrays that count no references, which all threads would contend for.

    The poster keeps them alive, so a task must not store them anywhere.
    """
    if isinstance(value_type, types.Array):
        array = target.make_array(value_type)(target, builder, value)
        array.meminfo = cgutils.get_null_value(array.meminfo.type)
        return array._getvalue()
    if isinstance(value_type, types.BaseTuple):
        members = zip(value_type, cgutils.unpack_tuple(builder, value), strict=True)
        return target.make_tuple(
            builder, value_type, [_borrow(target, builder, *m) for m in members]
        )
    return value


def _emit_adapter(target: Any, module: Any, compiled: Any, bundle_type: Any) -> Any:
    """Return a function of TASK_FUNCTION_TYPE that unpacks the arguments and calls compiled."""
    adapter = ir.Function(module, TASK_FUNCTION_TYPE, module.get_unique_name("run_task"))
    adapter.linkage = "internal"
    builder = ir.IRBuilder(adapter.append_basic_block())
    address, thread_state_address, index = adapter.args
    arguments = cgutils.unpack_tuple(
        builder, builder.load(to_pointer(builder, address, bundle_type))
    )
    status, _ = target.call_conv.call_function(
        builder,
        target.declare_function(module, compiled.fndesc),
        compiled.signature.return_type,
        compiled.signature.args,
        [thread_state_address, index, *arguments],
    )
    builder.ret(builder.zext(status.is_error, INT64))
    return adapter


@inline_kernel
def get_scratch(thread_state_address: int) -> Bytes:
    """Return the running thread's own memory. A task of a nested loop must not use it."""
    scratch: Bytes = carray(
        to_byte_pointer(thread_state_address + THREAD_STATE_SCRATCH), SCRATCH_BYTES, np.uint8
    )
    return scratch


@inline_kernel
def divide_up(count: int, size: int) -> int:
    """Return the number of tasks that cover count items, with size items each."""
    return (count + size - 1) // size
