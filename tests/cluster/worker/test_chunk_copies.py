"""A repair spreads its copies over duration_s, until the pacing ends."""

import time
from types import SimpleNamespace

import pytest

from exactring.cluster.protocol import CopyChunks, Fetch
from exactring.cluster.worker.state import loading


@pytest.mark.parametrize(
    ("duration_s", "is_ended", "is_cancelled"),
    [(0.4, False, False), (3600, True, False), (0, True, True)],
)
def test_copies_are_paced_across_fetches(monkeypatch, duration_s, is_ended, is_cancelled):
    monkeypatch.setattr(loading, "_fetch_copies", lambda _, __, fetch: iter(fetch.chunk_indices))
    times_s, control, started_at_s = {}, loading.CopyControl(), time.monotonic()

    def write_chunks(_, chunks):
        for chunk in chunks:
            times_s[chunk] = time.monotonic() - started_at_s
            if is_ended:
                control.end_pacing(is_cancelled)

    checkpoints = SimpleNamespace(write_chunks=write_chunks)
    resources = SimpleNamespace(history=SimpleNamespace(checkpoints=checkpoints))
    fetches = [(5, Fetch("disk", ("", 0), chunks, b"")) for chunks in ([0, 1], [2, 3])]
    loading.copy_chunks(resources, CopyChunks(fetches, duration_s), control)
    assert list(times_s) == ([0] if is_cancelled else [0, 1, 2, 3])
    assert is_ended or all(time_s >= chunk * duration_s / 4 for chunk, time_s in times_s.items())
