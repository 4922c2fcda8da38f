"""Run a command with the fastest of the image's kernel targets that this processor supports.

By default, kernels are compiled for the exact processor, which differs between the machine that
builds an image and those that run it. So `entrypoint.py --compile` fills the cache for a few
instruction sets instead (journal/kubernetes.md).
"""

import os
import platform
import subprocess
import sys
from typing import NamedTuple

from llvmlite import binding


class Target(NamedTuple):
    cpu_name: str
    features: str  # LLVM's names, separated by spaces

    def build_environment(self) -> dict[str, str]:
        features = ",".join(f"+{name}" for name in self.features.split())
        return os.environ | {"NUMBA_CPU_NAME": self.cpu_name, "NUMBA_CPU_FEATURES": features}


_V3 = "avx avx2 bmi bmi2 f16c fma lzcnt movbe"
_V4_VNNI = f"{_V3} avx512f avx512bw avx512cd avx512dq avx512vl avx512vnni"
_V4_VBMI = f"{_V4_VNNI} avx512vbmi avx512vbmi2 avx512bitalg avx512vpopcntdq sha"
GENERIC_TARGET = Target("generic", "")
TARGETS = (  # fastest first
    Target("x86-64-v4", f"{_V4_VBMI} sse4a"),  # Zen 4 and later
    Target("x86-64-v4", _V4_VBMI),  # Ice Lake and later
    Target("x86-64-v4", _V4_VNNI),  # Cascade Lake
    Target("x86-64-v3", f"{_V3} sha"),  # Zen 1 to 3
    Target("x86-64-v3", _V3),  # Haswell to Skylake
    GENERIC_TARGET,
)


def choose_target(host_features: dict[str, bool]) -> Target:
    return next(item for item in TARGETS if all(map(host_features.get, item.features.split())))


def main(arguments: list[str]) -> None:
    if arguments == ["--compile"]:
        for target in TARGETS if platform.machine() == "x86_64" else [GENERIC_TARGET]:
            subprocess.run(["exactring", "compile"], env=target.build_environment(), check=True)
    elif "NUMBA_CPU_NAME" in os.environ:  # the caller has a cache for its own target
        os.execvp(arguments[0], arguments)
    else:
        target = choose_target(binding.get_host_cpu_features())
        os.execvpe(arguments[0], arguments, target.build_environment())


if __name__ == "__main__":
    main(sys.argv[1:])
