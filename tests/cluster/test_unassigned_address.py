"""A service manager restarts after exit code 1, and an address may be assigned by then."""

import errno
import os
from unittest.mock import Mock

import pytest

from exactring.cluster.network import addresses
from exactring.errors import ExactringError


@pytest.mark.parametrize(
    ("error_number", "exit_code"), [(errno.EADDRNOTAVAIL, 1), (errno.EADDRINUSE, 2)]
)
def test_only_an_unassigned_address_is_no_input_error(monkeypatch, error_number, exit_code):
    error = OSError(error_number, os.strerror(error_number))
    monkeypatch.setattr(addresses, "create_listener", Mock(side_effect=error))
    with pytest.raises(ExactringError, match=r"cannot listen on 127\.0\.0\.1:7400") as raised:
        addresses.open_listener("127.0.0.1", 7400)
    assert raised.value.exit_code == exit_code
