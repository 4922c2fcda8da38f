"""The built wheel works outside the checkout, and the documented files are valid."""

import os
import re
import subprocess
import sys
import tomllib
import zipfile
from pathlib import Path

import pyarrow.csv
import pytest

from exactring.cli.main import app
from tests.support.commands import run_command, run_json_command
from tests.support.loan_runs import LOAN_JOB, build_loans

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


def test_version_is_that_of_the_installed_package(tmp_path, monkeypatch):
    metadata_directory = tmp_path / "exactring-7.8.9.dist-info"
    metadata_directory.mkdir()
    (metadata_directory / "METADATA").write_text("Name: exactring\nVersion: 7.8.9\n")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    assert run_command("--version").stdout == "exactring 7.8.9\n"


@pytest.mark.slow
@pytest.mark.parametrize("releases", ["pinned", "lowest"])
def test_wheel_trains_with_only_its_declared_dependencies(tmp_path, releases):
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
    assert run("venv/bin/exactring", "--version") == f"exactring {project['version']}\n"
    loans, job = tmp_path / "loans.csv", tmp_path / "job.toml"
    table = build_loans(2000, 0).append_column("loan_id", [[f"L{i}" for i in range(2000)]])
    pyarrow.csv.write_csv(table, loans)
    job.write_text(LOAN_JOB)
    prepare = "prepare", loans, "--label=default", "--key=loan_id", "--exclude-value=loan_id=L7"
    expected = run_json_command(*prepare, "--output", tmp_path / "expected.dataset")
    assert expected["dataset_hash"] in run("venv/bin/exactring", *prepare, "--output=loans.dataset")
    expected_hash = run_json_command("train", job, "--run-dir", tmp_path / "source")["chain_hash"]
    run("venv/bin/exactring", "credentials", "--output", "credentials")
    run(
        "venv/bin/exactring",
        "train",
        job,
        "--run-dir=run",
        "--workers=2",
        "--credentials=credentials",
    )
    run("venv/bin/exactring", "export", "run", "--output", "bundle")
    run("venv/bin/exactring", "verify", "bundle", "--expect", expected_hash)
    run("venv/bin/exactring", "rebuild", "bundle", loans, "--output", "rebuilt.dataset")
    run("venv/bin/exactring", "predict", "bundle", loans, "--output", "scores.parquet")
    run("venv/bin/exactring", "report", "bundle", "--output", "report.html")
