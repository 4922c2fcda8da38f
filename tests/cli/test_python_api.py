import json
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest

from exactring import api
from exactring.errors import InputError
from tests.support.commands import (
    COMMAND_TIMEOUT_S,
    ENDLESS_STEP_COUNT,
    is_alive,
    run_command,
    write_job_file,
)
from tests.support.waiting import wait_until

ROOT = Path(__file__).parents[2]


def run_script(path, working_directory):
    result = subprocess.run(
        [sys.executable, path],
        cwd=working_directory,
        capture_output=True,
        text=True,
        timeout=COMMAND_TIMEOUT_S,
    )
    assert result.returncode == 0, result.stderr
    return result.stdout


def test_documented_example_runs_as_a_script_without_a_main_guard(tmp_path):
    example = re.search(
        r"```python\n(.*?)```", (ROOT / "docs/reference/python-api.md").read_text(), re.S
    )[1]
    (tmp_path / "script.py").write_text(example)
    assert run_script("script.py", tmp_path).split() == ["finished", "(2000,)", "complete", "True"]


def test_exception_in_a_thread_ends_the_cluster(tmp_path):
    job, pids = write_job_file(tmp_path / "job.toml", steps=ENDLESS_STEP_COUNT), []

    def interrupt_when_running(status):
        if status.state == "running":
            children = psutil.Process().children(recursive=True)
            pids.extend(child.pid for child in children if "launcher" in "".join(child.cmdline()))
            raise InterruptedError

    with ThreadPoolExecutor(1) as executor, pytest.raises(InterruptedError):
        executor.submit(api.train, job, tmp_path / "run", on_status=interrupt_when_running).result()
    assert len(pids) == 5  # the launcher, its fork server, the coordinator and two workers
    wait_until(lambda: not any(map(is_alive, pids)))


def test_train_and_replay_use_tls_with_credentials(tmp_path):
    credentials, url_schemes = tmp_path / "credentials", {}
    run_command("credentials", "--output", credentials)

    def record_url_schemes(status):
        for path in tmp_path.glob("*/cluster.json"):
            url_schemes[path.parent.name] = json.loads(path.read_text())["url"].split(":")[0]

    arguments = {"credentials": credentials, "on_status": record_url_schemes}
    api.train(write_job_file(tmp_path / "job.toml"), tmp_path / "run", **arguments)
    api.export(tmp_path / "run", tmp_path / "bundle")
    assert api.replay(tmp_path / "bundle", tmp_path / "replay", **arguments).complete
    assert url_schemes == {"run": "https", "replay": "https"}


@pytest.mark.parametrize("options", [{"workers": 0}, {"threads": 1.5}, {"machines": 1}])
def test_bad_argument_is_refused_by_name(tmp_path, options):
    with pytest.raises(InputError, match=next(iter(options))):
        api.train(write_job_file(tmp_path / "job.toml"), tmp_path / "run", **options)
    assert not (tmp_path / "run").exists()


@pytest.mark.slow
def test_demo_shows_equal_hashes(tmp_path):
    output = run_script(ROOT / "examples/demo.py", tmp_path)
    first_hash, second_hash = re.findall(r"\b[0-9a-f]{64}\b", output)
    assert re.search(r"killed worker process \d+ at saved step \d+", output)
    assert first_hash == second_hash
