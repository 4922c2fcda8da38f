"""The image of deploy/Dockerfile as a root directory, without a Docker engine.

`python -m tests.support.deploy.image DIRECTORY` runs the Dockerfile's instructions on a Debian root
that debootstrap has put there. EXACTRING_TEST_IMAGE=DIRECTORY makes the tests use the result. By
default they use this host's installation and kernels, with the Dockerfile's other settings.
"""

import json
import os
import shlex
import shutil
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

from llvmlite import binding

from tests.faults.processes import PRODUCT, REPOSITORY_ROOT, run_command

DOCKERFILE = REPOSITORY_ROOT / "deploy/Dockerfile"
_PRINT_KERNEL_DIRECTORIES = """
from exactring.kernels.jit import defer_compilation
kernels = defer_compilation()
import exactring.api, exactring.cluster.worker.process
print(*{kernel.lock_path.parent for kernel in kernels}, sep="\\n")
"""


class Image(NamedTuple):
    mounts: dict  # from a path in the container to one on this host
    environment: dict
    entrypoint: list


def read_instructions():
    lines = DOCKERFILE.read_text().replace("\\\n", "").splitlines()
    return [line.split(maxsplit=1) for line in lines if line and not line.startswith("#")]


def load_image(directory):
    instructions = dict(read_instructions())
    environment = _parse_variables(instructions["ENV"])
    entrypoint = json.loads(instructions["ENTRYPOINT"])
    if root := os.environ.get("EXACTRING_TEST_IMAGE"):
        names = ("bin", "etc", "lib", "lib64", "opt", "sbin", "usr")
        return Image({f"/{name}": Path(root, name) for name in names}, environment, entrypoint)
    paths = ["/bin", "/etc", "/lib", "/lib64", "/sbin", "/usr", sys.base_prefix, sys.prefix]
    paths += [path for path in sys.path if path.endswith(("/src", "/site-packages"))]
    mounts = {path: Path(path) for path in paths if os.path.exists(path)}
    mounts["/opt/entrypoint.py"] = DOCKERFILE.with_name("entrypoint.py")
    mounts[environment["EXACTRING_CACHE_DIR"]] = _copy_kernels(directory / "kernels")
    environment["PATH"] = f"{Path(sys.executable).parent}:{environment['PATH']}"
    environment["NUMBA_CPU_NAME"] = binding.get_host_cpu_name()
    return Image(mounts, environment, entrypoint)


def build_image(root):
    # As for `docker build`: the host's resolver, and its authorities if a proxy signs the index.
    host_paths = ["/etc/resolv.conf", "/etc/hosts"]
    mounts = [item for path in host_paths for item in ("--ro-bind", path, path)]
    environment = {}
    if certificate := os.environ.get("PIP_CERT"):
        environment["PIP_CERT"] = "/run/pip.pem"
        mounts += ["--ro-bind", certificate, "/run/pip.pem"]
    sandbox = [shutil.which("bwrap"), "--bind", root, "/", "--proc", "/proc", "--dev", "/dev"]
    sandbox += ["--chdir", "/", "--unshare-pid", "--die-with-parent", *mounts]
    for name, argument in read_instructions():
        if name == "ENV":
            environment |= _parse_variables(argument)
        elif name == "RUN":
            subprocess.run([*sandbox, "/bin/sh", "-c", argument], env=environment, check=True)
        elif name == "COPY":
            *sources, destination = argument.split()
            target = root / destination.lstrip("/")
            (target if destination.endswith("/") else target.parent).mkdir(exist_ok=True)
            for source in (REPOSITORY_ROOT / source for source in sources):
                if source.is_dir():
                    shutil.copytree(source, target, ignore=shutil.ignore_patterns("__pycache__"))
                else:
                    shutil.copy(source, target)


def _parse_variables(text):
    return dict(item.split("=", 1) for item in shlex.split(text))


def _copy_kernels(directory):
    """Only its owner can read the host's cache."""
    run_command(*PRODUCT, "compile")
    output = run_command(sys.executable, "-c", _PRINT_KERNEL_DIRECTORIES).stdout.decode()
    for source in map(Path, output.splitlines()):
        shutil.copytree(source, directory / source.name)
    run_command("env", f"EXACTRING_CACHE_DIR={directory}", *PRODUCT, "compile")
    run_command("chmod", "--recursive", "a+rX", directory)
    return directory


if __name__ == "__main__":
    build_image(Path(sys.argv[1]).resolve())
