"""A leaving machine without copies exits with 0 only if the whole cluster shuts down."""

import socket
import time
from contextlib import ExitStack, nullcontext
from types import SimpleNamespace

import pytest

from exactring.cluster.machine.handover import final_attempts
from exactring.cluster.machine.handover.final_attempts import HANDOVER_TIMEOUT_S, finish_handover
from exactring.cluster.machine.handover.receiver import CopyReceiver
from exactring.cluster.machine.peer_registry import read_peers, write_peers
from exactring.cluster.protocol import Peer, Peers
from exactring.errors import IncompleteCopyError
from exactring.storage.commit_record import MachineId
from exactring.storage.directories.history import HistoryStore
from exactring.storage.directories.run_switch import finish_switch, request_switch
from tests.support.cluster.handover_copies import DataDirectory


def leave_with_other_addresses(tmp_path, is_listening):
    """One peer leaves too. The known addresses of two running ones are silent, or refuse."""
    with ExitStack() as stack:
        leaver, other, *staying = (DataDirectory(tmp_path / name, None, stack) for name in "abcd")
        leaver.write_chunk(1, 0)
        other.receiver.is_leaving, peers = True, [other.peer]
        for directory in staying:
            listener = stack.enter_context(socket.socket())
            listener.bind(("127.0.0.1", 0))
            if is_listening:
                listener.listen()
            peers.append(Peer(directory.peer.machine, listener.getsockname(), None))
        write_peers(leaver.path, Peers(peers, 0, 1.0))
        finish_handover(leaver.path, None, time.monotonic() - HANDOVER_TIMEOUT_S)


def test_silent_peers_are_no_shutdown(tmp_path):
    with pytest.raises(IncompleteCopyError):
        leave_with_other_addresses(tmp_path, is_listening=True)


def test_peers_with_new_addresses_are_no_shutdown(tmp_path):
    with pytest.raises(IncompleteCopyError):
        leave_with_other_addresses(tmp_path, is_listening=False)


@pytest.mark.parametrize("has_restarted", [False, True])
@pytest.mark.parametrize("is_silent", [False, True])
def test_notices_show_a_shutdown_until_the_peers_restart(tmp_path, is_silent, has_restarted):
    with ExitStack() as stack:
        leaver, *others = (DataDirectory(tmp_path / name, None, stack) for name in "abc")
        leaver.write_chunk(1, 0)
        (listener := stack.enter_context(socket.socket())).bind(("127.0.0.1", 0))
        if is_silent:
            listener.listen()
        peers = [Peer(other.peer.machine, listener.getsockname(), None) for other in others]
        write_peers(leaver.path, Peers(peers, 0, 1.0))
        for other, peer in zip(others, peers, strict=True):
            for is_leaving in (True, not has_restarted):
                other.peer_registry.is_leaving = is_leaving
                assert other.peer_registry.send_notices(peer, [leaver.peer], 60) == []
        with pytest.raises(IncompleteCopyError) if has_restarted else nullcontext():
            finish_handover(leaver.path, None, time.monotonic() - HANDOVER_TIMEOUT_S)


def test_notice_for_another_disk_at_the_same_address_adds_no_peer(tmp_path):
    with ExitStack() as stack:
        sender, other = (DataDirectory(tmp_path / name, None, stack) for name in "ab")
        peers = [Peer(MachineId("b", "another-disk"), other.peer.address, None)]
        assert sender.peer_registry.send_notices(sender.peer, peers, 60) == peers
        assert read_peers(other.path).machines == []


def test_handover_continues_after_its_receivers_switch_runs(tmp_path, monkeypatch):
    with ExitStack() as stack:
        leaver, *others = (DataDirectory(tmp_path / name, None, stack) for name in "abc")
        leaver.write_chunk(1, 0)
        write_peers(leaver.path, Peers(peers := [other.peer for other in others], 0, 60.0))
        leaver.peer_registry.is_leaving = True
        assert leaver.peer_registry.send_notices(leaver.peer, peers, 60) == []
        for other in others:
            other.receiver.serve_request = lambda *_: None  # it closes the connection

        def finish_restarts(_duration_s):
            for other in others:
                request_switch(other.path, other.peer.machine.disk_id, None)
                finish_switch(other.path)
                other.receiver = CopyReceiver(
                    other.path, HistoryStore(other.path).open_for_writing()
                )
            monkeypatch.undo()

        clock = SimpleNamespace(monotonic=time.monotonic, sleep=finish_restarts)
        monkeypatch.setattr(final_attempts, "time", clock)
        finish_handover(leaver.path, None, time.monotonic())
        assert len(list(tmp_path.glob("[bc]/runs/*/checkpoints/step-*1/*.chunks"))) == 2


def test_list_of_a_short_term_erases_no_running_peer(tmp_path):
    with ExitStack() as stack:
        leaver, other, *staying = (DataDirectory(tmp_path / name, None, stack) for name in "abcd")
        leaver.write_chunk(1, 0)
        other.receiver.is_leaving = True
        for machines in ([other, *staying], [other]):
            leaver.peer_registry.store_leader_list(Peers([item.peer for item in machines], 0, 60.0))
        finish_handover(leaver.path, None, time.monotonic())
        assert all(directory.has_chunk(1, 0) for directory in staying)
        leaver.peer_registry.store_leader_list(Peers([other.peer], 0, 60.0), is_complete=True)
        assert read_peers(leaver.path).machines == [other.peer]


@pytest.mark.xfail(strict=True, raises=IncompleteCopyError, reason="they may have crashed")
def test_peers_that_the_last_leader_never_saw_do_not_prevent_a_shutdown(tmp_path, caplog):
    with ExitStack() as stack:
        leaver = DataDirectory(tmp_path, None, stack)
        leaver.write_chunk(1, 0)
        peers = [Peer(MachineId(name, name), leaver.peer.address, None) for name in "xy"]
        for machines in (peers, []):
            leaver.peer_registry.store_leader_list(Peers(machines, 0, 6.0))
        finish_handover(leaver.path, None, time.monotonic() - HANDOVER_TIMEOUT_S)
        assert "no other machine runs" in caplog.text


def test_crashed_peers_that_a_short_term_omits_are_awaited(tmp_path, monkeypatch):
    with ExitStack() as stack:
        leaver, *others = (DataDirectory(tmp_path / name, None, stack) for name in "abc")
        leaver.write_chunk(1, 0)
        for peers in ([other.peer for other in others], []):
            leaver.peer_registry.store_leader_list(Peers(peers, 0, 60.0))
        for other in others:  # they close each connection until the first retry
            monkeypatch.setattr(other.receiver, "serve_request", lambda *_: None)
        clock = SimpleNamespace(monotonic=time.monotonic, sleep=lambda _: monkeypatch.undo())
        monkeypatch.setattr(final_attempts, "time", clock)
        finish_handover(leaver.path, None, time.monotonic())
        assert all(other.has_chunk(1, 0) for other in others)


def test_silent_peers_with_another_coordinator_url_are_no_shutdown(tmp_path):
    with ExitStack() as stack:
        leaver, *others = (DataDirectory(tmp_path / name, None, stack) for name in "abc")
        leaver.write_chunk(1, 0)
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        peers = [Peer(other.peer.machine, listener.getsockname(), None) for other in others]
        write_peers(leaver.path, Peers(peers, 0, 1.0))
        for other, peer in zip(others, peers, strict=True):
            other.peer_registry.has_moved = True
            assert other.peer_registry.send_notices(peer, [leaver.peer], 60) == []
        with pytest.raises(IncompleteCopyError):
            finish_handover(leaver.path, None, time.monotonic() - HANDOVER_TIMEOUT_S)


@pytest.mark.parametrize("staying_count", [0, 1, 2])
def test_only_two_copies_release_a_machine_that_has_lost_its_leader(tmp_path, staying_count):
    with ExitStack() as stack:
        leaver, *others = (DataDirectory(tmp_path / name, None, stack) for name in "abc")
        leaver.write_chunk(1, 0)
        leaver.peer_registry.store_leader_list(Peers([other.peer for other in others], 0, 60.0))
        for other in others[staying_count:]:
            other.receiver.is_leaving = True
        if staying_count < 2:
            stack.enter_context(pytest.raises(IncompleteCopyError, match="lost without notice"))
        finish_handover(leaver.path, None, time.monotonic(), has_lost_leader=True)
    assert all(other.has_chunk(1, 0) for other in others[:staying_count])
