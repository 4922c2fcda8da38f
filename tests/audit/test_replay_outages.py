"""A replay whose workers, bundle or checkpoints are gone."""

from types import SimpleNamespace

import pytest
from aiohttp import web

from exactring.audit.replay import RESULT_NAME, replay_bundle
from exactring.cluster.intervals.server import _Server
from exactring.cluster.status import Status
from tests.support.backups import flip_bit
from tests.support.commands import run_command, write_job_file


@pytest.fixture(scope="module")
def bundle(tmp_path_factory):
    directory = tmp_path_factory.mktemp("replay_outages")
    options = "--run-dir", directory / "run", "--threads", 1, "--archive-interval", 4
    run_command("train", write_job_file(directory / "job.toml"), *options)
    run_command("export", directory / "run", "--output", directory / "bundle")
    return directory / "bundle"


@pytest.mark.slow
def test_the_verdict_needs_no_voters(bundle, tmp_path):
    options = {"until_step": 8, "parallel_interval_count": 1, "thread_count": 1}
    expected = replay_bundle(bundle, tmp_path, **options)
    (tmp_path / RESULT_NAME).unlink()
    options["run_cluster"] = lambda _: Status(state="stopped")
    assert replay_bundle(bundle, tmp_path, **options) == expected


@pytest.mark.parametrize(
    ("name", "error"), [(".", web.HTTPNotFound), ("unmounted", web.HTTPServiceUnavailable)]
)
def test_an_absent_bundle_is_an_outage(tmp_path, name, error):
    server = object.__new__(_Server)
    server._intervals = SimpleNamespace(checkpoints=(), checkpoint_directory=tmp_path / name)
    with pytest.raises(error):
        server._read_manifest(4)


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a matched interval is not checked")
def test_a_parallel_replay_repairs_its_checkpoints(bundle, tmp_path):
    directory, options = tmp_path / "audit", {"parallel_interval_count": 2, "thread_count": 1}
    replay_bundle(bundle, directory, until_step=8, **options)
    for path in directory.rglob("step-000000004/*.chunks"):
        flip_bit(path)
    replay_bundle(bundle, directory, **options)
    run_command("report", bundle, "--replay", directory, "--output", tmp_path / "report.html")
