import socket
import subprocess
import sys

import pytest

from tests.support.commands import run_command, write_job_file

WORKER = "worker --data-dir out --coordinator http://127.0.0.1:{port}"


@pytest.mark.parametrize(
    ("command", "cause"),
    [
        ("train absent.toml --run-dir out", "absent.toml"),
        ("train unknown_key.toml --run-dir out", "hiden"),
        ("train wrong_type.toml --run-dir out", "steps"),
        ("train job.toml --run-dir out --workers 0", "--workers"),
        ("train job.toml --run-dir out --replicas 1", "replicas = 1"),
        ("train job.toml --run-dir out --replicas many", "replicas = 'many'"),
        ("train job.toml --run-dir out --failure-timeout nan", "failure_timeout = nan"),
        ("train job.toml --run-dir out --credentials absent", "absent"),
        ("train job.toml --run-dir job.toml", "cannot use job.toml"),
        ("train job.toml --run-dir out/\udce9", "not valid UTF-8"),
        ("coordinator job.toml --run-dir out --listen 127.0.0.1:0 --backup \udce9", "UTF-8"),
        ("train null_path.toml --run-dir out", "model.warm_start: embedded null"),
        ("coordinator job.toml --run-dir out --listen 0.0.0.0:0", "--credentials"),
        ("coordinator job.toml --run-dir out --listen 127.0.0.1:{port}", "cannot listen"),
        ("coordinator job.toml --run-dir out --listen 127.0.0.1:0 --store redis://a", "sqlite://"),
        (f"{WORKER} --listen 0.0.0.0:0", "--credentials"),
        (f"{WORKER} --listen 127.0.0.1:65535 --workers 2", "65536"),
        (f"{WORKER} --data absent", "absent"),
        ("status out", "not a run directory"),
        ("ledger ftp://127.0.0.1:{port}", "HOST:PORT"),
    ],
)
def test_bad_usage_names_the_cause_and_writes_nothing(tmp_path, monkeypatch, command, cause):
    monkeypatch.chdir(tmp_path)
    write_job_file(tmp_path / "job.toml")
    write_job_file(tmp_path / "unknown_key.toml", extra="hiden = 1")
    write_job_file(tmp_path / "wrong_type.toml", steps='"many"')
    write_job_file(tmp_path / "null_path.toml", extra='warm_start = "\\u0000"')
    with socket.create_server(("127.0.0.1", 0)) as listener:
        arguments = command.format(port=listener.getsockname()[1]).split()
        assert cause in run_command(*arguments, exit_code=2).stderr
    assert not (tmp_path / "out").exists()


@pytest.mark.parametrize("arguments", [["--help"], ["status", "."]])
def test_quick_commands_import_no_heavy_library(tmp_path, arguments):
    (tmp_path / "machines").mkdir()
    command = [sys.executable, "-X", "importtime", "-m", "exactring", *arguments]
    result = subprocess.run(command, capture_output=True, text=True, check=True, cwd=tmp_path)
    modules = {line.rpartition("|")[2].strip() for line in result.stderr.splitlines()}
    assert "typer" in modules
    assert not modules & {"aiohttp", "httpx", "numba", "numpy", "pyarrow"}
