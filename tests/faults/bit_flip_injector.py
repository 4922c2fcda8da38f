"""`python -m tests.faults.bit_flip_injector DIRECTORY ARGUMENT...` runs the product with bit flips.

A thread in each worker of FAULTY_MACHINE waits for the file DIRECTORY/request, which holds a seed.
It flips one bit of one array that the step loop can reach, and names it in DIRECTORY/response.
The thread runs whenever a kernel releases the GIL, so flips land in every phase of a step.
The variable BIT_FLIP_MACHINE selects another machine, for a `worker` of a real cluster.
With BIT_FLIP_TARGET=small, it flips a low bit in a smaller array or in a Python number instead.
With BIT_FLIP_MACHINE=coordinator, the values are those that the leader can reach.
"""

import ctypes
import enum
import functools
import os
import random
import runpy
import sys
import threading
import time
from collections import defaultdict, deque
from pathlib import Path

import msgspec
import numpy as np

MACHINE_VARIABLE, COORDINATOR = "BIT_FLIP_MACHINE", "coordinator"
FAULTY_MACHINE = os.environ.get(MACHINE_VARIABLE, "machine-0")
DIRECTORY_VARIABLE = "BIT_FLIP_DIRECTORY"
TARGET_VARIABLE = "BIT_FLIP_TARGET"
MIN_BUFFER_BYTES = 1024
LOW_BIT_COUNT = 4  # a higher bit of an index nearly always crashes the process
FLOAT_EXPONENT_SHIFT = 52
POLL_INTERVAL_S = 0.005
MAX_DELAY_S = 0.02  # longer than a step


def list_members(value):
    """Return (name, key) for what value contains; the items of a container have no name."""
    owner = type(value).__name__
    if isinstance(value, tuple) and hasattr(value, "_fields"):
        return [(f"{owner}.{name}", index) for index, name in enumerate(value._fields)]
    if isinstance(value, dict | list | tuple):
        keys = list(value) if isinstance(value, dict) else range(len(value))
        return [(None, key) for key in keys]
    if isinstance(value, functools.partial):
        return [(None, "args")]
    if not type(value).__module__.startswith("exactring") or isinstance(value, type | enum.Enum):
        return []
    names = [*getattr(value, "__dict__", ()), *getattr(value, "__struct_fields__", ())]
    return [(f"{owner}.{name}", name) for name in names]


def get_member(parent, key):
    return parent[key] if isinstance(parent, dict | list | tuple) else getattr(parent, key)


def set_member(parent, key, value):
    """Change parent in place, even if it is immutable."""
    if isinstance(parent, tuple):
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(value))
        address = id(parent) + tuple.__basicsize__ + key * tuple.__itemsize__
        ctypes.c_void_p.from_address(address).value = id(value)
    elif isinstance(parent, dict | list):
        parent[key] = value
    elif isinstance(parent, msgspec.Struct):
        msgspec.structs.force_setattr(parent, key, value)
    else:
        vars(parent)[key] = value


def follow_path(root, path):
    return functools.reduce(get_member, path, root)


def is_buffer(value):
    is_array = isinstance(value, np.ndarray) and value.flags.writeable and value.flags.carray
    return is_array and value.nbytes >= MIN_BUFFER_BYTES


def is_small_value(value):
    if isinstance(value, np.ndarray):
        return value.flags.writeable and 0 < value.nbytes < MIN_BUFFER_BYTES
    return type(value) in (int, bool, float)


def find_values(root, is_selected):
    """Return the paths to the selected values, by the attribute that holds them."""
    paths, visited, queue = defaultdict(list), {}, deque([(root, "", ())])
    while queue:
        value, kind, path = queue.popleft()
        if id(value) in visited and not isinstance(value, int | float):
            continue
        visited[id(value)] = value
        if is_selected(value):
            paths[kind].append(path)
        for name, key in list_members(value):
            queue.append((get_member(value, key), name or kind, (*path, key)))
    return paths


def flip_buffer_bit(root, path, generator):
    """Each bit in the used part of the buffer is equally likely."""
    data = follow_path(root, path).reshape(-1).view(np.uint8)
    # A line of zeros is mostly spare capacity, where a flip would be harmless by construction.
    starts = [generator.randrange(len(data)) for _ in range(16)]
    index = next((start for start in starts if data[start : start + 64].any()), starts[0])
    data[index] ^= 1 << generator.randrange(8)


def flip_small_value_bit(root, path, generator):
    parent, mask = follow_path(root, path[:-1]), 1 << generator.randrange(LOW_BIT_COUNT)
    value = get_member(parent, path[-1])
    if isinstance(value, np.ndarray):
        words = value.view(np.int64 if value.dtype.names else f"i{value.itemsize}")
        words.flat[generator.randrange(words.size)] ^= 1 if value.dtype == bool else mask
    elif isinstance(value, float):  # a bit of its exponent, so that a time changes much
        bits = np.float64(value).view(np.int64) ^ mask << FLOAT_EXPONENT_SHIFT
        set_member(parent, path[-1], float(bits.view(np.float64)))
    else:
        set_member(parent, path[-1], not value if isinstance(value, bool) else value ^ mask)


TARGETS = {"buffer": (is_buffer, flip_buffer_bit), "small": (is_small_value, flip_small_value_bit)}


def flip_random_bit(root, generator):
    """Return the kind of the changed value. Each kind is equally likely."""
    is_selected, flip_bit = TARGETS[os.environ.get(TARGET_VARIABLE, "buffer")]
    paths = find_values(root, is_selected)
    kind = generator.choice(sorted(paths))
    path = generator.choice(paths[kind])
    time.sleep(generator.uniform(0, MAX_DELAY_S))
    flip_bit(root, path, generator)
    return kind


def serve_requests(directory, loops):
    while True:
        time.sleep(POLL_INTERVAL_S)
        try:
            generator = random.Random((directory / "request").read_text())
            kind = flip_random_bit(loops[0], generator)
        except (OSError, LookupError, AttributeError, TypeError, ValueError, RuntimeError):
            continue  # no request or no generation, or the step has replaced a buffer meanwhile
        # The flip may crash this process at any line, so one rename both consumes and answers.
        (directory / "kind").write_text(kind)
        (directory / "request").rename(directory / "response")


def install_injector(directory):
    from exactring.cluster.control.health.quarantine_policy import RULES
    from exactring.cluster.coordinator.driver import LeaderDriver
    from exactring.cluster.worker.step_loop import StepLoop

    # The machine must stay for the next flip.
    RULES["wrong_result"] = RULES["wrong_result"]._replace(tolerance=sys.maxsize)
    real_run_steps, loops = StepLoop.run_steps, []
    start_thread_once = functools.cache(
        lambda: threading.Thread(
            target=serve_requests, args=(directory, loops), daemon=True
        ).start()
    )

    def run_steps(self, timer):
        if self._resources.settings.machine == FAULTY_MACHINE:
            start_thread_once()
        loops.append(self)
        try:
            real_run_steps(self, timer)
        finally:
            loops.clear()

    def dispatch(self, event):
        loops[:] = [self]
        start_thread_once()
        real_dispatch(self, event)

    if FAULTY_MACHINE == COORDINATOR:
        real_dispatch, LeaderDriver.dispatch = LeaderDriver.dispatch, dispatch
    else:
        StepLoop.run_steps = run_steps


def run_product(directory):
    """`train` forks its workers from a new interpreter, so let that one run this module too."""
    from exactring.cli.main import main
    from exactring.cluster.launch import launcher

    if sys.argv[1] == "worker":  # it forks its workers itself
        install_injector(Path(directory))
    os.environ[DIRECTORY_VARIABLE], real_start_module = directory, launcher.start_module
    launcher.start_module = lambda _, *args, **kwargs: real_start_module(
        __spec__.name, *args, **kwargs
    )
    main()


def run_launcher(directory):
    install_injector(Path(directory))
    runpy.run_module("exactring.cluster.launch.launcher_process", run_name="__main__")


if __name__ == "__main__":
    if DIRECTORY_VARIABLE in os.environ:
        run_launcher(os.environ[DIRECTORY_VARIABLE])
    else:
        run_product(sys.argv.pop(1))
