"""A leaving machine without copies exits with 0 only if the whole cluster shuts down."""

import socket
import time
from contextlib import ExitStack

import pytest

from exactring.cluster.handover.final_attempts import (
    HANDOVER_TIMEOUT_S,
    finish_handover,
    write_peers,
)
from exactring.cluster.protocol import Peer, Peers
from exactring.errors import IncompleteCopyError
from tests.cluster.test_handover_copies import DataDirectory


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


@pytest.mark.xfail(strict=True, reason="only a leader updates the addresses of the peers")
def test_peers_with_new_addresses_are_no_shutdown(tmp_path):
    with pytest.raises(IncompleteCopyError):
        leave_with_other_addresses(tmp_path, is_listening=False)
