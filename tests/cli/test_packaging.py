"""The built wheel works outside the checkout, and the documented files are valid."""

import json
import os
import re
import subprocess
import sys
import tomllib
import zipfile
from pathlib import Path

import pytest

from exactring.cli.main import app
from exactring.system.version import VERSION
from tests.support.commands import run_json_command
from tests.support.guides import run_both_guides, run_guide

ROOT = Path(__file__).parents[2]


def test_documented_job_file_is_valid(tmp_path):
    text = (ROOT / "docs/reference/job-file.md").read_text()
    (tmp_path / "job.toml").write_text(re.search(r"```toml\n(.*?)```", text, re.S)[1])
    assert run_json_command("plan", tmp_path / "job.toml")["parameter_count"] > 0


def test_every_command_is_documented():
    documented = re.findall(
        r"^\| `([a-z-]+)[ `]", (ROOT / "docs/reference/commands.md").read_text(), re.M
    )
    assert {command.name for command in app.registered_commands} <= set(documented)


@pytest.mark.slow
@pytest.mark.parametrize("releases", ["pinned", "lowest"])
def test_wheel_runs_both_guides_with_only_its_declared_dependencies(tmp_path, releases):
    def run(*command):
        environment = {"PYTHONPATH": ""}
        result = subprocess.run(
            command, cwd=tmp_path, env=os.environ | environment, capture_output=True, text=True
        )
        assert result.returncode == 0, result.stderr
        return result.stdout

    run(sys.executable, "-m", "build", "--wheel", "--outdir", tmp_path, ROOT)
    (wheel,) = tmp_path.glob("*.whl")
    with zipfile.ZipFile(wheel) as archive:
        assert "exactring/py.typed" in archive.namelist()
    run(sys.executable, "-m", "venv", "venv")
    project = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]
    requirements = {
        "pinned": ["--constraint", ROOT / "requirements-dev.txt"],
        "lowest": [item.replace(">=", "==") for item in project["dependencies"]],
    }
    run("venv/bin/pip", "install", *requirements[releases], wheel)
    assert run("venv/bin/exactring", "--version") == f"exactring {VERSION}\n"
    assert wheel.name.startswith(f"exactring-{VERSION}-")
    lender, auditor = run_both_guides(tmp_path / "wheel", tmp_path / "venv/bin")
    assert "steps replayed" in (auditor / "report.html").read_text()
    (reference := tmp_path / "checkout").mkdir()
    run_guide("weekly-job.md", reference, Path(sys.executable).parent)
    for name in ("week-1.bundle", "week-2.bundle"):
        expected = run_json_command("verify", reference / name)
        output = run(
            "venv/bin/exactring", "verify", lender / name, "--expect", expected["chain_hash"]
        )
        assert expected["dataset_hash"] in output
        assert expected["package_hash"] in output
    manifest = json.loads((lender / "week-2.dataset/manifest.json").read_text())
    assert manifest["excluded_ranges"] == [[index, index + 1] for index in (17, 903, 1500, 2141)]
    # The guides use no TLS, and audit only the first week.
    run("venv/bin/exactring", "credentials", "--output", "credentials")
    options = "--run-dir=replay", "--workers=2", "--credentials=credentials"
    run("venv/bin/exactring", "replay", lender / "week-2.bundle", *options)
    for directory in (auditor, tmp_path):
        result = json.loads((directory / "replay/replay-result.json").read_text())
        assert result["verdict"] == "complete"
