"""A parallel replay waits through an outage of the dataset's mount."""

import errno
import os

import pytest

from exactring.cluster.intervals import loading
from exactring.errors import InputError


def build_failing_read(error_number):
    error_numbers = [error_number] * 3

    def read_records():
        if error_numbers:
            cause = OSError(error_numbers.pop(), os.strerror(error_number))
            raise InputError("cannot read records.bin") from cause
        return "records"

    return read_records


@pytest.mark.parametrize("error_number", [errno.EIO, errno.ESTALE])
def test_a_transient_read_error_is_retried(monkeypatch, error_number):
    monkeypatch.setattr(loading, "RETRY_INTERVAL_S", 0.0)
    assert loading.retry_while_unavailable(build_failing_read(error_number)) == "records"


def test_a_missing_file_is_bad_input():
    with pytest.raises(InputError):
        loading.retry_while_unavailable(build_failing_read(errno.ENOENT))
