"""The image's choice of a kernel target."""

import os
import re
import subprocess
import sys

import pytest
from llvmlite import binding

from deploy.entrypoint import GENERIC_TARGET, TARGETS, choose_target
from tests.faults.processes import REPOSITORY_ROOT, run_command

ENTRYPOINT = REPOSITORY_ROOT / "deploy/entrypoint.py"


@pytest.mark.parametrize("target", TARGETS)
def test_a_processor_gets_no_target_with_a_feature_that_it_lacks(target):
    features = dict.fromkeys(target.features.split(), True)
    assert choose_target(features) == target
    for name in features:
        assert name not in choose_target(features | {name: False}).features.split()
    assert choose_target({"neon": True}) == GENERIC_TARGET


def test_the_first_target_has_every_feature_that_a_kernel_uses():
    source = "".join(path.read_text() for path in (REPOSITORY_ROOT / "src").rglob("*.py"))
    calls = re.findall(r"(?:has_features|_FEATURES = )\(([^)]*)\)", source)
    names = set(re.findall(r'"(\w+)"', "".join(calls)))
    assert {"avx512vnni", "sha"} <= names <= set(TARGETS[0].features.split())


def test_the_command_runs_with_the_target_unless_the_caller_has_one():
    command = [sys.executable, ENTRYPOINT, "printenv", "NUMBA_CPU_NAME"]
    target = choose_target(binding.get_host_cpu_features())
    assert run_command(*command).stdout.decode().strip() == target.cpu_name
    environment = os.environ | {"NUMBA_CPU_NAME": "znver4"}
    assert subprocess.check_output(command, env=environment) == b"znver4\n"


def test_compiling_runs_no_kernel():
    """The machine that builds the image may lack a target's instructions."""
    run_command(
        sys.executable,
        "-c",
        "from exactring.kernels import jit; jit.defer_compilation();"
        "del jit.PendingKernel.__call__; import exactring.api, exactring.cluster.worker.process",
    )
