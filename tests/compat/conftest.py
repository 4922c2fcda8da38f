import json
from pathlib import Path

import pytest

from tests.compat.archives import extract_archive


@pytest.fixture
def release(request):
    """The name of the archive, unless a test has it as a parameter."""
    return request.module.RELEASE


@pytest.fixture
def expected(release, tmp_path, monkeypatch):
    """Extract the archive into the working directory, and return the release's results."""
    extract_archive(release, tmp_path)
    monkeypatch.chdir(tmp_path)
    return json.loads(Path("expected.json").read_text())
