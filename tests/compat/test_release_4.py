"""What users of commits e7e2432 and d4ffc713 stored opens, resumes and replays to their results.

Each run was edited after step 3. write_release_4.py and write_release_5.py made the archives with
those commits. Never regenerate them.
"""

import json
import shutil
from contextlib import ExitStack
from pathlib import Path

import pytest

from exactring import api
from exactring.audit.verify import verify_bundle
from exactring.datasets.manifest import read_manifest
from tests.compat.archives import get_hashes
from tests.compat.write_release_4 import ARCHIVE_OPTION, EDIT, serve_job, start_machines
from tests.support.commands import run_command, run_json_command
from tests.support.compat.release_4 import assert_resumes_checkpoint
from tests.support.etcd_servers import EtcdServers, requires_etcd

pytestmark = pytest.mark.parametrize("release", ["release-4", "release-5"])


def assert_exports_released_bundle(run):
    assert set(api.export(run, "new-bundle").checkpoint_steps) >= {4, 8, 12}
    checkpoint = "checkpoints/step-000000004/all.chunks"
    for name in ("model.safetensors", "ledger.jsonl", "job.json", checkpoint):
        assert Path("new-bundle", name).read_bytes() == Path("bundle", name).read_bytes()
    assert_exclusions_carry_over("new-bundle")


def assert_exclusions_carry_over(bundle):
    """They are the range and the value of prepare, and the values of the job and of its edit."""
    rows = [line.split(",") for line in Path("loans.csv").read_text().splitlines()[1:]]
    in_range = {index for index, row in enumerate(rows) if "2020-03-01" <= row[1] <= "2020-03-20"}
    run_command("prepare", "loans.csv", "--preprocessing", bundle, "--output", "next")
    ranges = read_manifest(Path("next")).excluded_ranges
    indices = {index for bounds in ranges for index in range(*bounds)}
    assert indices == in_range | {77, 3, 203, 5, 150, 399}


def test_the_bundle_verifies(expected):
    options = ["--expect", expected["bundle"]["bundle_hash"]]
    assert expected["bundle"].items() <= run_json_command("verify", "bundle", *options).items()


@pytest.mark.parametrize(
    ("job", "run"), [pytest.param("job.toml", "run", marks=pytest.mark.slow), ("backup", "new-run")]
)
def test_a_stopped_run_and_its_backup_resume(expected, job, run):
    for name in ("run", "backup"):
        assert run_command("ledger", name).stdout == Path("partial-bundle/ledger.jsonl").read_text()
    options = ["--data", "loans.dataset", ARCHIVE_OPTION, "--backup", "backup"]
    with assert_resumes_checkpoint(f"{run}/coordinator"):
        status = run_json_command("train", job, "--run-dir", run, *options)
    assert get_hashes(status) == get_hashes(expected["finished"])
    assert_exports_released_bundle("backup")


@pytest.mark.slow
def test_a_stopped_run_refuses_its_earlier_job_file_and_takes_another_edit(expected):
    run_command("train", "unedited.toml", "--run-dir", "run", exit_code=2)
    edit = EDIT.replace("from_step = 5", "from_step = 7").replace("L150", "L151")
    Path("job.toml").write_text(Path("job.toml").read_text() + edit)
    resumed, new = (run_json_command("train", "job.toml", "--run-dir", r) for r in ("run", "new"))
    assert get_hashes(resumed) == get_hashes(new) != get_hashes(expected["finished"])


def test_a_killed_run_resumes(expected):
    assert get_hashes(run_json_command("status", "killed-run")) == get_hashes(expected["killed"])
    options = ["--run-dir", "killed-run", "--until-step", expected["uninterrupted"]["saved_step"]]
    with assert_resumes_checkpoint("killed-run/coordinator"):
        status = run_json_command("train", "endless.toml", *options)
    assert get_hashes(status) == get_hashes(expected["uninterrupted"])
    assert status["run_id"] == expected["killed"]["run_id"]


@pytest.mark.parametrize(
    ("bundle", "source"), [("bundle", "loans.csv"), ("warm-bundle", "week-2.parquet")]
)
def test_rebuild_reproduces_a_dataset(expected, bundle, source):
    result = run_json_command("rebuild", bundle, source, "--output", "rebuilt")
    assert result["dataset_hash"] == verify_bundle(Path(bundle)).dataset_hash


def test_the_next_dataset_inherits_every_exclusion_by_value(expected):
    assert_exclusions_carry_over("bundle")


@requires_etcd
@pytest.mark.slow
@pytest.mark.parametrize("keeps_run_directory", [True, False])
def test_a_cluster_resumes_its_current_run_and_its_inactive_one(expected, keeps_run_directory):
    assert len(list(Path("machines").glob("*/runs/*/history"))) == 3
    if not keeps_run_directory:
        shutil.rmtree("etcd-coordinator")
    with ExitStack() as stack:
        for run_directory in ("sqlite-coordinator", "etcd-coordinator"):
            stack.enter_context(assert_resumes_checkpoint(run_directory))
        etcd, address = stack.enter_context(EtcdServers(Path("etcd"))), start_machines(stack)
        for key, value in json.loads(Path("etcd.json").read_text()).items():
            etcd.post(0, "kv/put", {"key": key, "value": value})
        with serve_job(address, "warm.toml", "sqlite-coordinator", "finished") as status:
            assert status.chain_hash == expected["warm"]["chain_hash"]
        options = "--store", etcd.store_url
        with serve_job(address, "job.toml", "etcd-coordinator", "finished", *options) as status:
            assert status.chain_hash == expected["finished"]["chain_hash"]
            assert_exports_released_bundle(f"http://{address}")
