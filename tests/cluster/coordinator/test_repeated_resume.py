"""A repeated `coordinator BUNDLE --resume --output` knows the bundle of its edited run."""

import shutil
from contextlib import ExitStack

import pytest

from exactring import api
from tests.support.commands import run_command, run_json_command, start_machine, write_job_file
from tests.support.ports import find_free_ports

pytestmark = pytest.mark.slow


def test_a_resumed_and_edited_run_accepts_its_own_bundle(tmp_path):
    job, origin, run = (
        write_job_file(tmp_path / "job.toml", 60),
        tmp_path / "origin",
        tmp_path / "run",
    )
    run_command("train", job, "--run-dir", tmp_path / "first", "--threads", 1, "--until-step", 20)
    api.export(tmp_path / "first", origin)
    job.write_text(job.read_text() + "[[data.exclusions]]\nstart = 5\nstop = 9\nfrom_step = 35\n")
    address, backup = f"127.0.0.1:{find_free_ports(1)[0]}", tmp_path / "backup"
    options = "--run-dir", run, "--listen", address, "--exit-when-done"
    last_options = "--resume", "--output", tmp_path / "bundle", "--backup", backup
    with ExitStack() as stack:
        for name in "ab":
            start_machine(stack, f"http://{address}", tmp_path / name)
        run_command("coordinator", origin, *options, "--resume", "--until-step", 30)
        run_command("coordinator", job, *options, "--until-step", 40)
        expected = run_json_command("coordinator", origin, *options, *last_options)["chain_hash"]
        standby = "--run-dir", tmp_path / "standby", *options[2:], *last_options
        assert run_json_command("coordinator", origin, *standby)["chain_hash"] == expected
        for _ in range(2):
            status = run_json_command("coordinator", origin, *options, *last_options)
            assert (
                status["chain_hash"] == run_json_command("status", backup)["chain_hash"] == expected
            )
            shutil.rmtree(backup)
