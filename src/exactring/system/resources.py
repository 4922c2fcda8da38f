"""The cores and the memory that this process may use, under cgroup v1 and v2 limits."""

import math
import os
import resource
from collections.abc import Iterator
from pathlib import Path, PurePosixPath

PROC_DIRECTORY = Path("/proc")


def count_available_cores() -> int:
    """Return the cores in the affinity mask, or the CPU quota rounded up if that is smaller."""
    counts = [len(os.sched_getaffinity(0))]
    for directory in _list_cgroup_directories("cpu"):
        names = ("cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us")
        quota_and_period = [word for name in names for word in _read_words(directory / name)]
        if quota_and_period and quota_and_period[0].isdigit():  # else "max" or -1
            counts.append(math.ceil(int(quota_and_period[0]) / int(quota_and_period[1])))
    return min(counts)


def choose_worker_threads(worker_count: int) -> int:
    """Return one worker's share of the cores. OMP_NUM_THREADS, or its first level, limits it."""
    thread_count = max(1, count_available_cores() // worker_count)
    limit = os.environ.get("OMP_NUM_THREADS", "").partition(",")[0].strip()
    return min(thread_count, int(limit)) if limit.isdecimal() and int(limit) else thread_count


def read_available_memory_bytes() -> int:
    """Return the physical memory, or the cgroup's limit if that is smaller.

    This is a capacity, shared with the other processes of the cgroup. Their current use is not
    subtracted, so the value does not change with the load.
    """
    limits = [os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")]
    for directory in _list_cgroup_directories("memory"):
        for name in ("memory.max", "memory.limit_in_bytes"):
            limits += [int(word) for word in _read_words(directory / name) if word.isdigit()]
    return min(limits)


def read_address_space_limit() -> int | None:
    """Return the bytes that `ulimit -v` allows each process, or None without a limit."""
    limit, _ = resource.getrlimit(resource.RLIMIT_AS)
    return None if limit == resource.RLIM_INFINITY else limit


def raise_open_file_limit() -> None:
    """Allow a descriptor per worker or dataset part: the usual soft limit is 1,024."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def _list_cgroup_directories(controller: str) -> Iterator[Path]:
    """Yield this process's cgroup for controller and its visible ancestors, whose limits apply."""
    cgroups: dict[str, PurePosixPath] = {}  # by controller; the key of cgroup v2 is empty
    for line in _read_text(PROC_DIRECTORY / "self/cgroup").splitlines():
        _, controllers, path = line.split(":", 2)
        cgroups |= dict.fromkeys(controllers.split(","), PurePosixPath(path))
    for line in _read_text(PROC_DIRECTORY / "self/mountinfo").splitlines():
        fields = line.split(" ")
        root, mount_point, file_system, options = fields[3], fields[4], fields[-3], fields[-1]
        if file_system == "cgroup2":
            cgroup = cgroups.get("")
        elif file_system == "cgroup" and controller in options.split(","):
            cgroup = cgroups.get(controller)
        else:
            continue
        if cgroup is not None and cgroup.is_relative_to(root):
            relative_path = cgroup.relative_to(root)
            yield from (mount_point / Path(p) for p in (relative_path, *relative_path.parents))


def _read_words(path: Path) -> list[str]:
    return _read_text(path).split()


def _read_text(path: Path) -> str:
    try:
        return os.fsdecode(path.read_bytes())
    except OSError:  # the controller is not enabled at this level
        return ""
