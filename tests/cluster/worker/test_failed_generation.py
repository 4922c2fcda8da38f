"""Which errors make a worker discard the steps in its memory."""

import errno
from unittest.mock import Mock

import pytest

from exactring.cluster.worker import generation
from exactring.cluster.worker.state.loading import ChunksUnavailableError
from exactring.errors import CorruptionError, InputError
from exactring.transport.errors import LinkError


@pytest.mark.parametrize(
    ("error", "is_discarded"),
    [
        (ChunksUnavailableError("a holder has crashed"), False),
        (LinkError(1), False),
        (InputError("a record is damaged"), False),
        (OSError(errno.EIO, "read error"), False),
        (MemoryError(), False),
        (RuntimeError("can't start new thread"), False),
        (CorruptionError("a checksum differs"), True),
        (ValueError("a category is outside the cardinalities"), True),
        (IndexError("list index out of range"), True),
    ],
    ids=lambda value: type(value).__name__,
)
def test_only_a_sign_of_damage_discards_the_state(monkeypatch, error, is_discarded):
    monkeypatch.setattr(generation, "decode_plan", Mock())
    monkeypatch.setattr(generation.WorkerGeneration, "_run_training", Mock(side_effect=error))
    retained_state, send = Mock(), Mock()
    attempt = generation.WorkerGeneration(Mock(), Mock(generation=1), send, Mock())
    attempt.run(Mock(), retained_state, Mock())
    assert (retained_state.drop_state.called, send.call_count) == (is_discarded, 1)
