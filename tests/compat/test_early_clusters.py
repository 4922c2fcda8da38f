"""Killed runs and the clusters of commits 2dec89c and 38c67b3 resume to those commits' results.

Neither had backups or runs/. write_early_clusters.py made the archives. Never regenerate them.
"""

import json
import shutil
from contextlib import ExitStack
from pathlib import Path

import pytest

from exactring import api
from tests.compat.archives import extract_archive, get_hashes
from tests.compat.write_release_4 import serve_job, start_machines
from tests.support.commands import run_command, run_json_command
from tests.support.compat.release_4 import assert_resumes_checkpoint
from tests.support.etcd_servers import EtcdServers, requires_etcd

pytestmark = [pytest.mark.slow, pytest.mark.parametrize("release", ["release-1", "release-2"])]


@pytest.fixture(autouse=True)
def extract_clusters(release, expected):
    extract_archive(f"{release}-clusters", Path())


def test_a_killed_run_resumes():
    killed, uninterrupted = json.loads(Path("killed.json").read_text()).values()
    # All voters had stored a later record than the one that the release's `status` named.
    assert run_json_command("status", "killed-run")["saved_step"] >= killed["saved_step"]
    line = run_command("ledger", "killed-run").stdout.splitlines()[killed["saved_step"]]
    assert json.loads(line)["chain_hash"] == killed["chain_hash"]
    options = "--run-dir", "killed-run", "--until-step", uninterrupted["saved_step"]
    with assert_resumes_checkpoint("killed-run/coordinator"):
        status = run_json_command("train", "endless.toml", *options)
    assert (get_hashes(status), status["run_id"]) == (get_hashes(uninterrupted), killed["run_id"])


@pytest.mark.parametrize("store", ["sqlite", pytest.param("etcd", marks=requires_etcd)])
def test_a_cluster_resumes_and_its_run_outlasts_the_next_job(expected, store):
    with ExitStack() as stack:
        options, run_directory = [], f"{store}-coordinator"
        if store == "etcd":
            shutil.rmtree(run_directory)  # as if a follower were started first
            etcd = stack.enter_context(EtcdServers(Path("etcd")))
            options = ["--store", etcd.store_url]
            for key, value in json.loads(Path("etcd.json").read_text()).items():
                etcd.post(0, "kv/put", {"key": key, "value": value})
        address = start_machines(stack, f"{store}-machines")
        arguments = address, "job.toml", run_directory, "finished", *options
        with assert_resumes_checkpoint(run_directory), serve_job(*arguments) as status:
            assert status.chain_hash == expected["finished"]["chain_hash"]
        with serve_job(address, "warm.toml", "next-coordinator", "finished", *options) as status:
            assert status.chain_hash == expected["warm"]["chain_hash"]
        with serve_job(*arguments) as status:
            assert status.run_id == Path(f"{store}-run-id.txt").read_text()
            assert set(api.export(f"http://{address}", "new").checkpoint_steps) >= {4, 8, 12}
    for name in ("model.safetensors", "ledger.jsonl"):
        assert Path("new", name).read_bytes() == Path("bundle", name).read_bytes()
    assert api.replay("new", "replay", dataset="loans.dataset").verdict == "complete"
