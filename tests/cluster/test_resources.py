import os

import pytest

from exactring.cluster.launch.kernel_cache import PROCESS_MEMORY_BYTES, choose_process_count
from exactring.system import resources
from tests.support.commands import run_command, write_job_file


@pytest.fixture
def create_cgroups(tmp_path, monkeypatch):
    """Return a function that writes a mock of /proc, and of a cgroup mount with files."""
    monkeypatch.setattr(resources, "PROC_DIRECTORY", tmp_path)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(8)))

    def write_files(membership, mount_root, file_system, files):
        mount = f"30 20 0:26 {mount_root} {tmp_path}/mount rw shared:4 - {file_system}\n"
        contents = {"self/cgroup": membership, "self/mountinfo": mount}
        for name, content in (contents | {f"mount/{k}": v for k, v in files.items()}).items():
            (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / name).write_text(content)

    return write_files


def test_the_smallest_v2_limit_among_the_ancestors_applies(create_cgroups):
    files = {
        "job/cpu.max": "250000 100000\n",
        "job/task/cpu.max": "max 100000\n",
        "job/memory.max": "max\n",
        "job/task/memory.max": f"{2 * PROCESS_MEMORY_BYTES}\n",
    }
    create_cgroups("0::/job/task\n", "/", "cgroup2 cgroup2 rw", files)
    assert resources.count_available_cores() == 3
    assert resources.read_available_memory_bytes() == 2 * PROCESS_MEMORY_BYTES
    assert choose_process_count() == 2


@pytest.mark.parametrize(("quota_us", "core_count"), [(-1, 8), (50_000, 1), (6_400_000, 8)])
def test_v1_limits_of_a_container_that_mounts_its_own_cgroup(create_cgroups, quota_us, core_count):
    files = {
        "cpu.cfs_quota_us": f"{quota_us}\n",
        "cpu.cfs_period_us": "100000\n",
        "memory.limit_in_bytes": "1000000\n",
    }
    create_cgroups("3:cpu,memory:/docker/a\n", "/docker/a", "cgroup cgroup rw,cpu,memory", files)
    assert resources.count_available_cores() == core_count
    assert resources.read_available_memory_bytes() == 1_000_000
    assert choose_process_count() == 1


def test_a_job_that_exceeds_the_memory_is_refused_before_anything_is_written(tmp_path):
    job, run = write_job_file(tmp_path / "job.toml"), tmp_path / "run"
    job.write_text(job.read_text().replace("5000]", "16_000_000]"))
    options = ["--workers", 4096, "--replicas", "all"]
    result = run_command("train", job, "--run-dir", run, *options, exit_code=2)
    assert "MiB of memory, but this host or its cgroup has" in result.stderr
    assert not run.exists()


def test_more_min_workers_than_workers_are_refused(tmp_path):
    job, options = write_job_file(tmp_path / "job.toml"), ["--workers", 2, "--min-workers", 9]
    result = run_command("train", job, "--run-dir", tmp_path / "run", *options, exit_code=2)
    assert "min_workers = 9 exceeds workers = 2" in result.stderr


@pytest.mark.parametrize(
    ("worker_count", "limit", "expected"),
    [
        (1, "", 8),
        (3, "", 2),
        (9, "", 1),
        (1, "3", 3),
        (1, "2,1", 2),
        (4, "6", 2),
        (1, "0", 8),
        (1, "x", 8),
    ],
)
def test_worker_shares_the_cores_by_default(
    create_cgroups, monkeypatch, worker_count, limit, expected
):
    monkeypatch.setenv("OMP_NUM_THREADS", limit)
    assert resources.choose_worker_threads(worker_count) == expected
