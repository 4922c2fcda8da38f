"""`scripts/test` does not install requirements-peer.txt, although CI does."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]


@pytest.mark.slow
def test_every_test_is_collected_without_the_peer_packages(tmp_path, monkeypatch):
    names = re.findall(r"^(\w+)==", (ROOT / "requirements-peer.txt").read_text(), re.MULTILINE)
    assert "torch" in names
    for name in names:
        (tmp_path / f"{name}.py").write_text(f"raise ModuleNotFoundError(name={name!r})")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    command = [sys.executable, "-m", "pytest", "--collect-only", "-qq", "-p", "no:cacheprovider"]
    result = subprocess.run(command, cwd=ROOT, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout[-3000:]
