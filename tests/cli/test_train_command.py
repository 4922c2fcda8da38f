import json
import os
import shutil
import signal

import psutil
import pytest

from exactring.storage.directories.run_directory import read_cluster_info
from tests.support.commands import (
    ENDLESS_STEP_COUNT,
    is_alive,
    list_pids,
    run_command,
    run_json_command,
    start_command,
    wait_for_progress,
    wait_for_status,
    write_job_file,
)
from tests.support.waiting import wait_until


@pytest.fixture
def endless_job(tmp_path):
    return write_job_file(tmp_path / "job.toml", steps=ENDLESS_STEP_COUNT)


def test_resuming_on_fewer_machines_gives_the_ledger_of_one_run(tmp_path):
    job, resumed = write_job_file(tmp_path / "job.toml"), tmp_path / "resumed"
    expected = run_json_command("train", job, "--run-dir", tmp_path / "whole")
    assert (expected["state"], expected["saved_step"]) == ("finished", 12)
    options = ["--workers", 5, "--machines", 5, "--until-step", 5]
    status = run_json_command("train", job, "--run-dir", resumed, *options)
    assert (status["state"], status["saved_step"]) == ("stopped", 5)
    assert run_json_command("status", resumed)["chain_hash"] == status["chain_hash"]

    other_job = write_job_file(tmp_path / "other.toml", seed=8)
    refusal = run_command("train", other_job, "--run-dir", resumed, exit_code=2)
    assert "seed changed from 7 to 8" in refusal.stderr

    result = run_command("train", job, "--run-dir", resumed, "--json")
    assert "5 machines are separate directories" in result.stderr
    assert json.loads(result.stdout)["weights_hash"] == expected["weights_hash"]
    ledger = run_command("ledger", resumed).stdout
    assert ledger == run_command("ledger", tmp_path / "whole").stdout
    assert [json.loads(line)["step"] for line in ledger.splitlines()] == list(range(13))
    assert read_cluster_info(resumed).processes == []


def test_dead_processes_are_restarted_and_none_outlives_the_command(tmp_path, endless_job):
    run = tmp_path / "run"
    with start_command("train", endless_job, "--run-dir", run, "--workers", 3) as train:
        wait_for_progress(run)
        url = read_cluster_info(run).url
        assert "in use" in run_command("train", endless_job, "--run-dir", run, exit_code=2).stderr
        for role in ("worker", "coordinator"):
            pids = list_pids(run, role)
            os.kill(pids[0], signal.SIGKILL)
            wait_until(lambda role=role, pids=pids: set(list_pids(run, role)) - set(pids))
            wait_for_progress(url)

        worker = read_cluster_info(run).processes[-1]
        os.kill(worker.pid, signal.SIGSTOP)
        wait_until(lambda: psutil.Process(worker.pid).status() == psutil.STATUS_STOPPED)
        shutil.rmtree(worker.data_dir)
        os.kill(worker.pid, signal.SIGKILL)
        wait_until(lambda: os.path.exists(f"{worker.data_dir}/checkpoints"))
        step = wait_for_progress(url).saved_step

        descendants = [child.pid for child in psutil.Process(train.pid).children(recursive=True)]
        assert len(descendants) == 8  # 3 interpreters, the coordinator, its monitor, 3 workers
        train.kill()
        wait_until(lambda: not any(map(is_alive, descendants)))
    assert run_json_command("status", run)["saved_step"] >= step


@pytest.mark.slow
def test_lost_fork_servers_are_replaced_and_none_outlives_the_command(tmp_path, endless_job):
    run = tmp_path / "run"
    options = "--run-dir", run, "--workers", 3, "--min-workers", 3, "--threads", 1
    with start_command("train", endless_job, *options) as train:
        wait_for_progress(run)
        [launcher], pids = psutil.Process(train.pid).children(), list_pids(run, "worker")
        known_pids = {*pids, *list_pids(run, "coordinator")}
        servers = [child.pid for child in launcher.children() if child.pid not in known_pids]
        assert len(servers) == 2
        for pid in (*servers, *pids):
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: len(set(list_pids(run, "worker")) - set(pids)) == 3)
        wait_for_progress(run)
        descendants = launcher.children()
        train.terminate()
        assert train.wait() == 0 and not any(is_alive(child.pid) for child in descendants)


def patch_launcher(tmp_path, monkeypatch, code):
    condition = '"exactring.cluster.launch.launcher_process" in sys.orig_argv'
    (tmp_path / "sitecustomize.py").write_text(f"import os, signal, sys\nif {condition}: {code}")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")


@pytest.mark.slow
def test_workers_restart_although_the_caller_ignores_sigchld(tmp_path, monkeypatch, endless_job):
    patch_launcher(tmp_path, monkeypatch, "signal.signal(signal.SIGCHLD, signal.SIG_IGN)")
    with start_command("train", endless_job, "--run-dir", run := tmp_path / "run"):
        wait_for_progress(run)
        for _ in range(2):
            os.kill(pid := list_pids(run, "worker")[-1], signal.SIGKILL)
            wait_until(lambda pid=pid: len(set(list_pids(run, "worker")) - {pid}) == 2, 60)
        wait_for_progress(run)


@pytest.mark.slow
def test_train_exits_if_no_fork_server_can_start_again(tmp_path, monkeypatch, endless_job):
    marker = tmp_path / "removed"
    patch_launcher(tmp_path, monkeypatch, f"os.path.exists({str(marker)!r}) and os._exit(1)")
    with start_command("train", endless_job, "--run-dir", run := tmp_path / "run") as train:
        wait_for_progress(run)
        marker.touch()
        for child in psutil.Process(train.pid).children()[0].children():
            if "--fork-server" in child.cmdline():  # the server and its worker
                child.kill()
        assert train.wait(120) == 1


@pytest.mark.parametrize(
    "how", ["SIGTERM", "stop", pytest.param("SIGINT to all", marks=pytest.mark.slow)]
)
def test_stop_request_saves_and_exits_with_success(tmp_path, endless_job, how):
    run = tmp_path / "run"
    options = ["--run-dir", run, "--workers", 2, "--save-interval", 3600, "--json"]
    with start_command("train", endless_job, *options) as train:
        wait_for_status(run, lambda status: status.state == "running")
        if how == "stop":
            assert run_json_command("stop", run)["state"] == "stopped"
        elif how == "SIGTERM":
            train.terminate()
        else:
            parent = psutil.Process(train.pid)
            for process in [*parent.children(recursive=True), parent]:
                process.send_signal(signal.SIGINT)
        status = json.loads(train.communicate()[0])
    assert (train.returncode, status["state"]) == (0, "stopped")
    assert status["saved_step"] > 0
    assert run_json_command("status", run)["chain_hash"] == status["chain_hash"]


@pytest.mark.slow
def test_sigterm_before_the_coordinator_starts_succeeds_only_with_a_complete_backup(
    tmp_path, monkeypatch
):
    arguments = "train", write_job_file(tmp_path / "job.toml"), "--run-dir", tmp_path / "run"
    run_command(*arguments, "--backup", tmp_path / "complete")
    patch_launcher(tmp_path, monkeypatch, "os.kill(os.getpid(), signal.SIGTERM)")
    run_command(*arguments, "--backup", tmp_path / "complete")
    result = run_command(*arguments, "--backup", tmp_path / "empty", exit_code=5)
    assert "the last backup is incomplete: it has no intact step" in result.stderr
    write_job_file(tmp_path / "job.toml", 13)
    assert "other settings or data" in run_command(*arguments, exit_code=2).stderr
