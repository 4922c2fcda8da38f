"""Helpers that cluster/test_access.py shares with other tests."""

import os
import socket
from contextlib import contextmanager

import pytest

OTHER_UID = 54_321
requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
requires_ipv6 = pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="IPv6 is disabled")


@contextmanager
def act_as_other_user():
    "".encode("idna")  # imports the codec, whose file that user may be unable to read
    os.seteuid(OTHER_UID)
    try:
        yield
    finally:
        os.seteuid(0)
