"""A replay whose workers, bundle or checkpoints are gone."""

import errno
import shutil
import subprocess
import sys
from contextlib import ExitStack, suppress
from pathlib import Path
from types import SimpleNamespace

import pytest
from aiohttp import web
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from msgspec.structs import replace

from exactring.audit.replay import replay_bundle
from exactring.cluster.client import UnavailableError
from exactring.cluster.status import Status
from exactring.errors import InputError
from exactring.replay.intervals.client import IntervalClient
from exactring.replay.intervals.messages import MachineReport, Snapshot, TaskReport
from exactring.replay.intervals.server import _Server
from exactring.replay.result import RESULT_NAME, read_replay_result
from exactring.storage.checkpoints.store import CheckpointStore
from exactring.storage.commit_record import CheckpointId, MachineId
from exactring.storage.directories.history import HistoryStore
from exactring.storage.directories.run_directory import read_cluster_info
from exactring.system import files
from tests.support.backups import flip_bit
from tests.support.commands import (
    COMMAND_TIMEOUT_S,
    list_events,
    run_command,
    start_coordinator,
    wait_for_status,
    write_job_file,
)
from tests.support.waiting import wait_until

FAILING_STORE_CODE = """
from exactring.replay.intervals.progress import ProgressStore
from exactring.object_store import StoreUnavailableError
def raise_outage(*_):
    raise StoreUnavailableError("status 503")
ProgressStore._build_history = raise_outage
import exactring.__main__
"""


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


@pytest.mark.parametrize("suffix", [".chunks", ".manifest"])
def test_a_failed_read_of_the_bundle_is_an_outage(bundle, monkeypatch, suffix):
    [path] = bundle.glob("checkpoints/step-000000004/*.manifest")
    server, directory, open_file = object.__new__(_Server), bundle / "checkpoints", Path.open
    checkpoints = (CheckpointId(4, path.stem),)
    server._intervals = SimpleNamespace(checkpoints=checkpoints, checkpoint_directory=directory)
    server._bundle_store = CheckpointStore(directory, is_read_only=True)

    def open_failing_file(path, *arguments, **options):
        if path.suffix == suffix:
            raise OSError(errno.EIO, "Input/output error")
        return open_file(path, *arguments, **options)

    with monkeypatch.context() as context, pytest.raises(web.HTTPServiceUnavailable):
        context.setattr(Path, "open", open_failing_file)
        server._read_chunks(4, 0)
    assert server._read_chunks(4, 0)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("pattern", "is_deleted", "first_stop", "second_stop", "repaired_starts"),
    [
        ("step-000000004/*.chunks", False, 8, None, [0]),
        ("step-000000006/*.chunks", False, 6, 6, [4]),
        ("step-000000006/*.manifest", False, 6, 6, [4]),
        ("step-*/*", True, 8, 8, [0, 4]),
    ],
)
def test_a_parallel_replay_repairs_its_checkpoints(
    bundle, tmp_path, pattern, is_deleted, first_stop, second_stop, repaired_starts
):
    directory, options = tmp_path / "audit", {"parallel_interval_count": 2, "thread_count": 1}
    replay_bundle(bundle, directory, until_step=first_stop, **options)
    for path in list(directory.rglob(pattern)):
        path.unlink() if is_deleted else flip_bit(path)
    for _ in range(2):  # the second replay has nothing to repair
        replay_bundle(bundle, directory, until_step=second_stop, **options)
        run_command("report", bundle, "--replay", directory, "--output", tmp_path / "report.html")
    starts = [e["start_step"] for e in list_events(directory / "coordinator", "interval_matched")]
    assert sorted(start for start in starts if start < first_stop) == sorted(
        [0, 4, *repaired_starts]
    )


def write_signing_key(directory):
    encoding = Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()
    (directory / "key.pem").write_bytes(Ed25519PrivateKey.generate().private_bytes(*encoding))
    return directory / "key.pem"


@pytest.mark.slow
def test_a_crash_leaves_no_result_with_a_bad_signature(bundle, tmp_path, monkeypatch):
    key_path, directory = write_signing_key(tmp_path), tmp_path / "audit"
    sync_file, signers = files.sync_file, []

    def read_signer_and_sync(file):
        """Each sync precedes a rename, so it sees a state that a crash may leave."""
        with suppress(InputError):
            signers.append(read_replay_result(directory)[1])
        sync_file(file)

    monkeypatch.setattr(files, "sync_file", read_signer_and_sync)
    for until_step, path in ((4, key_path), (6, key_path), (8, None)):
        replay_bundle(
            bundle, directory, until_step=until_step, signing_key_path=path, thread_count=1
        )
        result, signer = read_replay_result(directory)
        assert (result.saved_step, signer is None) == (until_step, path is None)
    assert None not in signers


@pytest.mark.slow
def test_an_unsigned_result_deletes_no_signed_one(bundle, tmp_path):
    key_path, directory = write_signing_key(tmp_path), tmp_path / "audit"
    replay_bundle(bundle, directory, until_step=4, signing_key_path=key_path, thread_count=1)
    expected = [(directory / f"{RESULT_NAME}{suffix}").read_bytes() for suffix in ("", ".sig")]
    assert replay_bundle(bundle, directory, thread_count=1) == read_replay_result(directory)[0]
    kept_paths = sorted(directory.glob("replay-result.signed.json*"))
    assert [path.read_bytes() for path in kept_paths] == expected


def report_matched_intervals(client, bundle):
    """Report the bundle's own checkpoints as the results of all intervals, the last one first."""
    report = MachineReport(
        machine=MachineId("m", "m"), worker_count=1, thread_count=3, memory_bytes=1 << 40, tasks=[]
    )
    tasks = [item.task for item in client.send_report(report).assignments]
    assert [task.stop_step for task in tasks] == [4, 8, 12]
    for task in reversed(tasks):
        [path] = bundle.glob(f"checkpoints/step-{task.stop_step:09d}/*.manifest")
        snapshot = Snapshot(task.stop_step, path.read_bytes())
        client.send_report(replace(report, tasks=[TaskReport(task, task.stop_step, snapshot)]))


def test_matched_intervals_are_stored_without_the_bundle(bundle, tmp_path):
    mounted, directory = shutil.copytree(bundle, tmp_path / "mounted"), tmp_path / "audit"
    with ExitStack() as stack:
        _, url = start_coordinator(stack, mounted, directory)
        wait_for_status(url, lambda status: status.state == "starting")
        shutil.rmtree(mounted)
        report_matched_intervals(IntervalClient(url), bundle)
    history = HistoryStore(directory).read_history(is_published=True)
    assert [item.step for item in history.record.archives] == [4, 8, 12]
    assert history.manifests.keys() == {item.manifest_hash for item in history.record.archives}


def test_progress_that_is_not_stored_gives_no_verdict(bundle, tmp_path):
    command = sys.executable, "-c", FAILING_STORE_CODE, "coordinator", bundle, "--exit-when-done"
    with subprocess.Popen([*command, "--run-dir", tmp_path, "--listen", "127.0.0.1:0"]) as process:
        try:
            url = wait_until(lambda: read_cluster_info(tmp_path), COMMAND_TIMEOUT_S).url
            wait_for_status(url, lambda status: status.state == "starting")
            with pytest.raises(UnavailableError):
                report_matched_intervals(IntervalClient(url), bundle)
            assert process.wait(COMMAND_TIMEOUT_S) == 1
        finally:
            process.kill()
    assert not (tmp_path / RESULT_NAME).exists()
