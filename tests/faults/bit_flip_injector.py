"""`python -m tests.faults.bit_flip_injector DIRECTORY ARGUMENT...` runs the product with bit flips.

A thread in each worker of FAULTY_MACHINE waits for the file DIRECTORY/request, which holds a seed.
It flips one bit of one array that the step loop can reach, and names it in DIRECTORY/response.
The thread runs whenever a kernel releases the GIL, so flips land in every phase of a step.
The variable BIT_FLIP_MACHINE selects another machine, for a `worker` of a real cluster.
BIT_FLIP_MIN_BYTES admits smaller arrays, such as index tables that grow with the model.
"""

import functools
import os
import random
import runpy
import sys
import threading
import time
from collections import defaultdict, deque
from pathlib import Path

import numpy as np

FAULTY_MACHINE = os.environ.get("BIT_FLIP_MACHINE", "machine-0")
DIRECTORY_VARIABLE = "BIT_FLIP_DIRECTORY"
MIN_BUFFER_BYTES = int(os.environ.get("BIT_FLIP_MIN_BYTES", 1024))
POLL_INTERVAL_S = 0.005
MAX_DELAY_S = 0.02  # longer than a step


def list_members(value):
    """Return (name, getter) for what value contains; the items of a container have no name."""
    if hasattr(value, "_fields"):
        names = value._fields
    elif isinstance(value, dict | list | tuple):
        keys = list(value) if isinstance(value, dict) else range(len(value))
        return [(None, lambda parent, key=key: parent[key]) for key in keys]
    elif type(value).__module__.startswith("exactring") and not isinstance(value, type):
        names = list(getattr(value, "__dict__", ()))
    else:
        return []
    owner = type(value).__name__
    return [(f"{owner}.{name}", lambda parent, name=name: getattr(parent, name)) for name in names]


def follow_path(root, path):
    return functools.reduce(lambda parent, getter: getter(parent), path, root)


def find_buffers(root):
    """Return the paths to writable arrays, by the attribute that holds them."""
    paths, visited, queue = defaultdict(list), {}, deque([(root, "", ())])
    while queue:
        value, kind, path = queue.popleft()
        if id(value) in visited:
            continue
        visited[id(value)] = value
        if isinstance(value, np.ndarray):
            if value.nbytes >= MIN_BUFFER_BYTES and value.flags.writeable and value.flags.carray:
                paths[kind].append(path)
            continue
        for name, getter in list_members(value):
            queue.append((getter(value), name or kind, (*path, getter)))
    return paths


def flip_buffer_bit(root, generator):
    """Each kind of buffer is equally likely, and so is each bit in its used part."""
    paths = find_buffers(root)
    kind = generator.choice(sorted(paths))
    path = generator.choice(paths[kind])
    time.sleep(generator.uniform(0, MAX_DELAY_S))
    data = follow_path(root, path).reshape(-1).view(np.uint8)
    # A line of zeros is mostly spare capacity, where a flip would be harmless by construction.
    starts = [generator.randrange(len(data)) for _ in range(16)]
    index = next((start for start in starts if data[start : start + 64].any()), starts[0])
    data[index] ^= 1 << generator.randrange(8)
    return kind


def serve_requests(directory, loops):
    while True:
        time.sleep(POLL_INTERVAL_S)
        try:
            generator = random.Random((directory / "request").read_text())
            kind = flip_buffer_bit(loops[0], generator)
        except (FileNotFoundError, LookupError, AttributeError, TypeError, ValueError):
            continue  # no request or no generation, or the step has replaced a buffer meanwhile
        # The flip may crash this process at any line, so one rename both consumes and answers.
        (directory / "kind").write_text(kind)
        (directory / "request").rename(directory / "response")


def install_injector(directory):
    from exactring.cluster.control.health.quarantine_policy import RULES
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
