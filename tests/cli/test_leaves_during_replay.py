"""Machines that serve a parallel replay hand over the training run that is on their disks."""

from contextlib import ExitStack

import psutil
import pytest

from exactring.cluster.machine.peer_registry import read_peers
from exactring.cluster.protocol import Peer
from exactring.replay.intervals.messages import PeerReport
from exactring.replay.intervals.peer_directory import PeerDirectory
from exactring.storage.commit_record import MachineId
from tests.support.cli.planned_leaves import ProcessCluster, terminate_process
from tests.support.commands import (
    run_command,
    start_command,
    start_coordinator,
    start_machine,
    wait_for_status,
    write_job_file,
)
from tests.support.waiting import wait_until


@pytest.fixture
def bundle(tmp_path):
    job, run, bundle = write_job_file(tmp_path / "old.toml"), tmp_path / "old", tmp_path / "audited"
    run_command("train", job, "--run-dir", run, "--archive-interval", 4, "--threads", 1)
    run_command("export", run, "--output", bundle)
    return bundle


@pytest.mark.slow
def test_worker_exits_although_its_agent_and_handover_service_are_paused(tmp_path, bundle):
    with ExitStack() as stack:
        _, url = start_coordinator(stack, bundle, tmp_path / "audit", "--parallel-intervals", 3)
        machine = start_machine(stack, url, tmp_path / "a")
        wait_for_status(url, lambda status: status.state == "finished")
        process = psutil.Process(machine.pid)
        wait_until(lambda: len(process.children(recursive=True)) == 2)
        for child in process.children():
            child.suspend()
        machine.terminate()
        assert machine.wait(120) == 0


@pytest.mark.slow
def test_unexported_run_outlives_all_its_machines_during_a_parallel_replay(tmp_path, bundle):
    with ExitStack() as stack:
        cluster = ProcessCluster(tmp_path, stack)
        terminate_process(cluster.train_until_step(25, "abc"))
        options = "--listen", cluster.url.removeprefix("http://"), "--parallel-intervals", 3
        with start_command("coordinator", bundle, "--run-dir", tmp_path / "audit", *options):
            for name in "de":
                cluster.machines[name] = start_machine(stack, cluster.url, tmp_path / name)
            wait_for_status(cluster.url, lambda s: (s.state, s.machine_count) == ("finished", 5))
            wait_until(lambda: len(read_peers(tmp_path / "a").machines) == 4)
            for names in ("a", "bc"):
                cluster.remove_machines(names, exit_code=6)
            cluster.terminate_machines("de", exit_code=6)  # a shutdown of the whole cluster
        cluster.start_coordinator("--until-step", 25, "--archive-interval", 10)
        cluster.start_machines("de")
        wait_for_status(cluster.url, lambda status: status.missing_machines)
        run_command("retire", cluster.url, *"abc")
        wait_for_status(cluster.url, lambda status: status.saved_step == 25)
        assert cluster.export_steps() == [10, 20, 25]


@pytest.mark.slow
def test_machines_that_leave_before_the_first_peer_list_hand_over_to_new_ones(tmp_path, bundle):
    with ExitStack() as stack:
        cluster = ProcessCluster(tmp_path, stack)
        terminate_process(cluster.train_until_step(25, "ab"))
        options = "--listen", cluster.url.removeprefix("http://"), "--parallel-intervals", 3
        options += "--failure-timeout", 15  # the delay of the first list
        with start_command("coordinator", bundle, "--run-dir", tmp_path / "audit", *options):
            for name in "cd":
                cluster.machines[name] = start_machine(stack, cluster.url, tmp_path / name)
            wait_for_status(cluster.url, lambda status: status.machine_count == 4)
            cluster.remove_machines("ab", exit_code=6)
            for name in "cd":
                assert list((tmp_path / name).glob("**/step-000000025/*.chunks"))
            cluster.machines["e"] = start_machine(stack, cluster.url, tmp_path / "e")
            wait_until(lambda: "e" in {p.machine.name for p in read_peers(tmp_path / "c").machines})
            cluster.remove_machines("c", exit_code=0)  # it has data, but no vote


def test_peer_lists_wait_for_all_reports_and_name_silent_machines_but_no_leavers():
    directory = PeerDirectory(failure_timeout_s=5.0)

    def send_report(name, now_s, is_leaving=False):
        report = PeerReport(Peer(MachineId(name, name), (name, 1), None), is_leaving)
        peers = directory.handle_report(report, now_s).peers
        return peers and {peer.machine.name for peer in peers.machines}

    assert [send_report(name, 100.0) for name in "abc"] == [None] * 3
    assert send_report("a", 105.0) == {"b", "c"}
    assert send_report("b", 107.0, is_leaving=True) == {"a", "c"}
    assert send_report("a", 110.0) == {"c"}
    assert send_report("a", 170.0) == set()
