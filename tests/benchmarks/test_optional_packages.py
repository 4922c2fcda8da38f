"""`scripts/test` does not install requirements-peer.txt, although CI does."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]


@pytest.mark.slow
def test_every_test_is_collected_without_the_peer_packages():
    names = re.findall(r"^(\w+)==", (ROOT / "requirements-peer.txt").read_text(), re.MULTILINE)
    assert "torch" in names
    program = (
        f"import sys, pytest; sys.modules.update(dict.fromkeys({names}));"
        "sys.exit(pytest.main(['--collect-only', '-qq', '-p', 'no:cacheprovider']))"
    )
    result = subprocess.run(
        [sys.executable, "-c", program], cwd=ROOT, capture_output=True, text=True, check=False
    )
    assert result.returncode == 0, result.stdout[-3000:]
