"""Commands import only the packages and kernels that they use."""

import subprocess
import sys

import pytest

from exactring import api
from tests.support.cli.init_command import build_loans

_PROGRAM = """
import atexit, sys
from exactring.cli.main import main
atexit.register(lambda: print(*sys.modules))
main()
"""


@pytest.mark.slow
def test_commands_import_no_unused_module(tmp_path):
    def check_imports(*arguments: str) -> None:
        command = [sys.executable, "-c", _PROGRAM, *arguments]
        result = subprocess.run(command, capture_output=True, text=True, check=True, cwd=tmp_path)
        modules = set(result.stdout.splitlines()[-1].split())
        assert "exactring.job.spec" in modules
        assert not modules & {"scipy", "pandas", "exactring.step.local_trainer"}

    api.prepare(build_loans(300), tmp_path / "dataset", label="default")
    check_imports("init", "dataset", "--output", "job.toml", "--trials", "0")
    options = api.RunOptions(until_step=1)
    api.train(tmp_path / "job.toml", tmp_path / "run", threads=1, options=options)
    check_imports("export", "run", "--output", "bundle")
    check_imports("verify", "bundle")
